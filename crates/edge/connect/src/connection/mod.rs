//! The HTTP connections that carry readings: HTTP/2, or HTTP/1.1 where a proxy speaks nothing else.
//!
//! TLS usually settles which it is. Otherwise HTTP/2 is tried first, and a request is repeated in HTTP/1.1 if the server answers
//! in anything else or hangs up. Every request may be repeated.

mod desertion;
mod http1;
mod http2;
mod traffic;

pub use traffic::{ByteCounter, Traffic};

use crate::{certificate_clock, dial};
use bytes::Bytes;
use http::{Request, Response, Uri, header};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use rustls::pki_types::ServerName;
use socket2::{SockRef, TcpKeepalive};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, SetOnce};
use tokio::time::{Instant, timeout};
use tokio_rustls::TlsConnector;
use tokio_util::io::{InspectReader, InspectWriter};

/// How long a connection may take to open.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// HTTP/1.1 has no pings, so the kernel must find a server that has gone while its answer is awaited.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(10))
    .with_interval(Duration::from_secs(5))
    .with_retries(2);

const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(30);
/// How long a request goes on at an address that has been deserted. A proxy would drop it if its sender hung up, and the node
/// behind that may only just have woken.
const LINGER: Duration = Duration::from_secs(10);

/// Why a request broke off.
pub type Broken = Box<dyn std::error::Error + Send + Sync>;

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Opens connections to the server of one URL.
#[derive(Clone)]
pub struct Dialer {
    /// Its host is the name that a certificate must have.
    pub uri: Uri,
    /// Whether its server may hold a request for long before it begins to answer.
    pub is_held: bool,
    tls: Option<TlsConnector>,
    counter: Arc<ByteCounter>,
    /// The address that one of its connections has last found silent, and when.
    deserted: Arc<Mutex<Option<(SocketAddr, Instant)>>>,
}

impl Dialer {
    /// `tls` is for an https URL. `counter` counts the bytes of all its connections.
    pub fn new(uri: Uri, tls: Option<TlsConnector>, counter: Arc<ByteCounter>) -> Self {
        Self { uri, is_held: false, tls, counter, deserted: Arc::default() }
    }

    /// Connects to whichever of the host's addresses answers.
    pub async fn connect(&self) -> io::Result<Connection> {
        let addresses = self.addresses().await?;
        if self.tls.is_some() || addresses.len() == 1 {
            return self.connect_to(&addresses).await;
        }
        // Only its first word shows that there is a server behind an address. That is worth a round trip if there are others.
        let greet = |socket| async {
            let connection = self.greet(socket, true).await?;
            let has_spoken = if let Some(http2) = &connection.http2 { http2.speaks().await } else { true };
            if has_spoken { Ok(connection) } else { Err(ErrorKind::ConnectionAborted.into()) }
        };
        match dial::tcp_then(&addresses, greet).await {
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => self.connect_to(&addresses).await,
            outcome => outcome,
        }
    }

    /// Connects to one of these.
    pub async fn connect_to(&self, addresses: &[SocketAddr]) -> io::Result<Connection> {
        dial::tcp_then(addresses, |socket| self.greet(socket, addresses.len() > 1)).await
    }

    async fn addresses(&self) -> io::Result<Vec<SocketAddr>> {
        let (_, authority) = crate::url::split(&self.uri.to_string()).map_err(io::Error::other)?;
        dial::resolve(&authority).await
    }

    async fn greet(&self, socket: TcpStream, has_rivals: bool) -> io::Result<Connection> {
        let (http1, health) =
            (http1::Pool::new(self.clone(), socket.peer_addr()?), Arc::<http2::Health>::default());
        let (record, clock) = (Arc::<Record>::default(), certificate_clock::offset_ms());
        let listeners = (health.clone(), record.clone());
        let hear = move || {
            listeners.0.hear();
            listeners.1.heard.fetch_add(1, Relaxed);
        };
        let (stream, is_http2) = self.open(socket, hear).await?;
        let http2 = if is_http2 == Some(false) {
            http1.add(stream).await.map(|()| None).map_err(io::Error::other)?
        } else {
            Some(
                http2::Connection::open(stream, health, is_http2.is_some())
                    .await
                    .map_err(io::Error::other)?,
            )
        };
        Ok(Connection { http2, http1: Arc::new(http1), record, has_rivals, clock })
    }

    /// Also says whether the protocol is HTTP/2, if TLS has settled that.
    async fn open(
        &self,
        socket: TcpStream,
        hear: impl Fn() + Send + Unpin + 'static,
    ) -> io::Result<(Box<dyn Stream>, Option<bool>)> {
        SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)?;
        SockRef::from(&socket).set_tcp_user_timeout(Some(UNACKNOWLEDGED_MAX))?;
        let (reads, writes) = (self.counter.clone(), self.counter.clone());
        let socket = InspectReader::new(socket, move |bytes| {
            reads.add_received(bytes);
            hear();
        });
        let socket = InspectWriter::new(socket, move |bytes| writes.add_sent(bytes));
        let Some(tls) = &self.tls else { return Ok((Box::new(socket), None)) };
        let host = self.uri.host().unwrap_or_default().trim_matches(['[', ']']);
        let host = host.split_once('%').map_or(host, |(address, _zone)| address);
        let stream =
            tls.connect(ServerName::try_from(host.to_owned()).map_err(io::Error::other)?, socket).await?;
        let is_http2 = stream.get_ref().1.alpn_protocol().map(|protocol| protocol == b"h2");
        Ok((Box::new(stream), is_http2))
    }
}

/// A way to one address of a server, for many requests at once. Clones are the same.
#[derive(Clone)]
pub struct Connection {
    http2: Option<http2::Connection>,
    http1: Arc<http1::Pool>,
    record: Arc<Record>,
    /// Whether the name has other addresses.
    has_rivals: bool,
    /// How the clock for certificates was set when it was opened.
    clock: Option<i64>,
}

/// How a connection's address has served.
#[derive(Default)]
struct Record {
    answers: AtomicU64,
    /// Counts the reads of its first socket, which has the answers to HTTP/2's pings.
    heard: AtomicU64,
    has_failed: AtomicBool,
    is_doubted: AtomicBool,
    deserted: SetOnce<()>,
}

impl Connection {
    /// Sends a request whose body is in pieces, and waits for the head of the response.
    pub async fn send(self, request: Request<()>, body: &[Bytes]) -> Result<Response<Body>, Broken> {
        let (this, head, body) = (self.clone(), request.clone(), body.to_vec());
        let mut sending = Box::pin(async move { this.send_in_either(head, &body).await });
        let response = tokio::select! {
            biased;
            response = &mut sending => response,
            () = self.desertion(&request) => {
                tokio::spawn(timeout(LINGER, sending));
                return Err("its connection has fallen silent, and another is answered".into());
            }
        };
        self.record.answers.fetch_add(response.is_ok().into(), Relaxed);
        if !is_served(&response) {
            self.record.has_failed.store(true, Relaxed);
            dial::demote(self.http1.address);
        }
        response
    }

    async fn send_in_either(&self, request: Request<()>, body: &[Bytes]) -> Result<Response<Body>, Broken> {
        if let Some(http2) = self.http2.as_ref().filter(|it| !it.is_declined()) {
            match http2.clone().send(request.clone(), body).await {
                Err(_) if !http2.is_understood() => {}
                response => return Ok(response?.map(|body| Body(Source::Http2(body)))),
            }
        }
        self.http1.send(request, body).await
    }

    /// Whether further requests need another.
    pub fn is_spent(&self) -> bool {
        let http2 = self.http2.as_ref().filter(|it| !it.is_declined());
        let has_failed = self.record.has_failed.load(Relaxed);
        // HTTP/2 knows by itself whether it is still of use, unless another address may do better.
        http2.map_or(has_failed || self.http1.is_old(), |it| it.is_spent() || (has_failed && self.has_rivals))
            || self.is_deserted()
            || self.clock != certificate_clock::offset_ms()
    }
}

/// Whether it came, and is not a proxy's word for a server that it cannot reach. Our servers' own errors are in JSON.
fn is_served(response: &Result<Response<Body>, Broken>) -> bool {
    let is_ours = |it: &Response<Body>| {
        it.headers().get(header::CONTENT_TYPE).is_some_and(|it| it == "application/problem+json")
    };
    response.as_ref().is_ok_and(|it| !it.status().is_server_error() || is_ours(it))
}

/// The body of a response.
pub struct Body(Source);

enum Source {
    Http2(h2::RecvStream),
    Http1 { body: hyper::body::Incoming, _place: OwnedSemaphorePermit },
}

impl From<h2::RecvStream> for Body {
    fn from(stream: h2::RecvStream) -> Self {
        Self(Source::Http2(stream))
    }
}

impl Body {
    /// The next bytes, or `None` at the end.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, Broken> {
        match &mut self.0 {
            Source::Http2(stream) => {
                let Some(chunk) = stream.data().await.transpose()? else { return Ok(None) };
                stream.flow_control().release_capacity(chunk.len())?;
                Ok(Some(chunk))
            }
            Source::Http1 { body, .. } => {
                Ok(body.frame().await.transpose()?.and_then(|it| it.into_data().ok()))
            }
        }
    }
}

/// Roughly what a request costs in memory.
pub fn request_cost(body: &[Bytes]) -> usize {
    body.iter().map(Bytes::len).sum::<usize>() + 4096
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::{OptionFuture, join_all};
    use hyper_util::rt::{TokioExecutor, TokioIo};
    use hyper_util::server::conn::auto::Builder;
    use tokio::net::TcpListener;

    async fn answering(status: u16) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(async move {
            let mut connection = h2::server::handshake(listener.accept().await.unwrap().0).await.unwrap();
            while let Some(Ok((_, mut reply))) = connection.accept().await {
                reply.send_response(Response::builder().status(status).body(()).unwrap(), true).unwrap();
            }
        });
        address
    }

    fn dialer() -> Dialer {
        Dialer::new(Uri::from_static("http://a.example/"), None, Arc::default())
    }

    #[tokio::test]
    async fn a_balancer_before_a_dead_server_wins_only_the_first_race() {
        let addresses = [answering(502).await, answering(503).await, answering(200).await];
        for (status, is_spent) in [(502, true), (503, true), (200, false)] {
            let connection = dialer().connect_to(&dial::in_turn(addresses.into())).await.unwrap();
            let response = connection.clone().send(Request::get(dialer().uri).body(()).unwrap(), &[]).await;
            assert_eq!((response.unwrap().status().as_u16(), connection.is_spent()), (status, is_spent));
        }
    }

    /// The methods whose requests a server holds for ever. It still greets, as a proxy does.
    type Ignored = Arc<Mutex<&'static [&'static str]>>;
    const ALL: &[&str] = &["GET", "POST"];

    /// Each POST that it holds has a clone of `held`.
    async fn ignoring(is_http2: bool, ignored: Ignored, held: &Arc<()>) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, held) = (listener.local_addr().unwrap(), Arc::downgrade(held));
        let answer = hyper::service::service_fn(move |request: Request<_>| {
            let is_ignored = ignored.lock().contains(&request.method().as_str());
            let held = held.upgrade().filter(|_| request.method() == "POST");
            async move {
                OptionFuture::from(is_ignored.then(std::future::pending::<()>)).await;
                drop(held);
                Response::builder().body(String::new())
            }
        });
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let (http, answer) = (Builder::new(TokioExecutor::new()), answer.clone());
                let http = if is_http2 { http.http2_only() } else { http.http1_only() };
                tokio::spawn(async move { http.serve_connection(TokioIo::new(socket), answer).await });
            }
        });
        address
    }

    /// A server begins to ignore `own`, and its name now leads to one that ignores `other`. Returns whether all connections
    /// leave, without hanging up.
    async fn is_deserted(
        is_http2: bool,
        own: &'static [&str],
        other: &'static [&str],
        patience_s: u64,
    ) -> bool {
        let (ignored, held) = (Ignored::default(), Arc::new(()));
        let first = [ignoring(is_http2, ignored.clone(), &held).await];
        let second = ignoring(is_http2, Arc::new(other.into()), &held).await;
        let dialer = Dialer::new(format!("http://{second}/").parse().unwrap(), None, Arc::default());
        let [used, idle] =
            [dialer.connect_to(&first).await.unwrap(), dialer.connect_to(&first).await.unwrap()];
        let post = || used.clone().send(Request::post(&dialer.uri).body(()).unwrap(), &[]);
        assert!(post().await.is_ok());
        *ignored.lock() = own;
        let has_failed = timeout(Duration::from_secs(patience_s), post()).await.is_ok_and(|it| it.is_err());
        assert_eq!([used.is_spent(), idle.is_spent()], [has_failed; 2]);
        tokio::time::sleep(Duration::from_millis(100)).await;
        has_failed && Arc::strong_count(&held) == 2
    }

    #[tokio::test]
    async fn a_connection_that_falls_silent_in_use_is_left_only_if_another_is_answered() {
        let outcomes = join_all([
            is_deserted(false, ALL, &[], 50),
            is_deserted(true, ALL, &[], 50),
            is_deserted(false, &["POST"], ALL, 50),
            // Its pings show that it lives.
            is_deserted(true, &["POST"], ALL, 14),
            is_deserted(false, ALL, ALL, 14),
        ]);
        assert_eq!(outcomes.await, [true, true, true, false, false]);
    }
}
