//! HTTP/1.1 to one address, with a socket for each request under way.

use super::{Body, Broken, CONNECT_TIMEOUT, Dialer, Source, Stream};
use crate::dial;
use bytes::Bytes;
use futures::future::OptionFuture;
use http::{Request, Response, header};
use http_body_util::Full;
use hyper::client::conn::http1::{Builder, SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

/// Further requests wait for one of these.
const SOCKETS_MAX: usize = 256;
/// HTTP/2 is then tried again, since a server that hung up on it may only have been starting.
const LIFE: Duration = Duration::from_secs(60);
const ROUND_TRIP_MAX: Duration = Duration::from_secs(2);
const HEAD_BYTES_MAX: usize = 64 << 10;

type Sender = SendRequest<Full<Bytes>>;

pub(super) struct Pool {
    pub dialer: Dialer,
    pub address: SocketAddr,
    /// One is ready once its last response has been read.
    senders: Mutex<Vec<Sender>>,
    places: Arc<Semaphore>,
    pub opened: Instant,
}

impl Pool {
    pub fn new(dialer: Dialer, address: SocketAddr) -> Self {
        let (places, senders) = (Arc::new(Semaphore::new(SOCKETS_MAX)), Default::default());
        Self { dialer, address, senders, places, opened: Instant::now() }
    }

    pub async fn add(&self, stream: Box<dyn Stream>) -> hyper::Result<()> {
        let mut sender = handshake(stream).await?;
        sender.ready().await.map(|()| self.senders.lock().push(sender))
    }

    pub fn is_old(&self) -> bool {
        self.opened.elapsed() > LIFE
    }

    pub async fn send(&self, mut request: Request<()>, body: &[Bytes]) -> Result<Response<Body>, Broken> {
        let _place = self.places.clone().acquire_owned().await?;
        let uri = std::mem::take(request.uri_mut()).into_parts();
        *request.uri_mut() = uri.path_and_query.map_or_else(Default::default, Into::into);
        request
            .headers_mut()
            .insert(header::HOST, uri.authority.as_ref().map_or("", |it| it.as_str()).parse()?);
        let request = request.map(|()| Full::from(body.concat()));
        let ask = async |mut sender: Sender| {
            let response = sender.send_request(request.clone()).await?;
            self.senders.lock().push(sender);
            Ok::<_, Broken>(response)
        };
        let ask_anew = async {
            let address = [self.address];
            let open = dial::tcp_then(&address, |socket| self.dialer.open(socket, || {}));
            ask(handshake(timeout(CONNECT_TIMEOUT, open).await??.0).await?).await
        };
        // The server may have closed an idle socket just now. After a longer wait the caller must judge anew what to send.
        let began = Instant::now();
        let response = match OptionFuture::from(self.idle().map(&ask)).await {
            Some(Ok(response)) => response,
            Some(Err(error)) if began.elapsed() > ROUND_TRIP_MAX => return Err(error),
            _ => ask_anew.await?,
        };
        Ok(response.map(|body| Body(Source::Http1 { body, _place })))
    }

    fn idle(&self) -> Option<Sender> {
        let mut senders = self.senders.lock();
        senders.retain(|sender| !sender.is_closed());
        senders.iter().rposition(Sender::is_ready).map(|index| senders.remove(index))
    }
}

async fn handshake(stream: Box<dyn Stream>) -> hyper::Result<Sender> {
    let (sender, connection) =
        Builder::new().max_buf_size(HEAD_BYTES_MAX).handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok(sender)
}
