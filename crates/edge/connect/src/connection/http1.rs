//! HTTP/1.1 to one address, with a socket for each request under way.

use super::{Body, Broken, CONNECT_TIMEOUT, Dialer, Source, Stream};
use crate::dial;
use bytes::Bytes;
use http::{Request, Response, header};
use http_body_util::Full;
use hyper::client::conn::http1::{Builder, SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

/// Further requests wait for one of these.
const SOCKETS_MAX: usize = 256;
/// HTTP/2 is then tried again, since a server that hung up on it may only have been starting.
const LIFE: Duration = Duration::from_secs(60);
const HEAD_BYTES_MAX: usize = 64 << 10;

type Sender = SendRequest<Full<Bytes>>;

pub(super) struct Pool {
    dialer: Dialer,
    address: SocketAddr,
    /// One is ready once its last response has been read.
    senders: Mutex<Vec<Sender>>,
    places: Arc<Semaphore>,
    opened: Instant,
    has_failed: AtomicBool,
}

impl Pool {
    pub fn new(dialer: Dialer, address: SocketAddr) -> Self {
        let (places, (senders, has_failed)) = (Arc::new(Semaphore::new(SOCKETS_MAX)), Default::default());
        Self { dialer, address, senders, places, opened: Instant::now(), has_failed }
    }

    pub async fn add(&self, stream: Box<dyn Stream>) -> hyper::Result<()> {
        let mut sender = handshake(stream).await?;
        sender.ready().await.map(|()| self.senders.lock().push(sender))
    }

    pub fn is_spent(&self) -> bool {
        self.has_failed.load(Relaxed) || self.opened.elapsed() > LIFE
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
            Ok(response)
        };
        let ask_anew = async {
            let address = [self.address];
            let open = dial::tcp_then(&address, |socket| self.dialer.open(socket, || {}));
            ask(handshake(timeout(CONNECT_TIMEOUT, open).await??.0).await?).await
        };
        let response = async {
            // The server may have closed an idle socket just now.
            if let Some(sender) = self.idle()
                && let Ok(response) = ask(sender).await
            {
                return Ok(response);
            }
            ask_anew.await
        };
        let response = response.await.inspect_err(|_: &Broken| self.has_failed.store(true, Relaxed))?;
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
