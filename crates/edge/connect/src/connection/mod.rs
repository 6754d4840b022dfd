//! The HTTP connections that carry readings: HTTP/2, or HTTP/1.1 where a proxy speaks nothing else.
//!
//! TLS usually settles which it is. Otherwise HTTP/2 is tried first, and a request is repeated in HTTP/1.1 if the server answers
//! in anything else or hangs up. Every request may be repeated.

mod http1;
mod http2;
mod traffic;

pub use traffic::{ByteCounter, Traffic};

use crate::dial;
use bytes::Bytes;
use http::{Request, Response, Uri};
use http_body_util::BodyExt;
use rustls::pki_types::ServerName;
use socket2::{SockRef, TcpKeepalive};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;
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
/// A request that is given up after this long counts against its address.
const STALL: Duration = Duration::from_secs(10);

/// Why a request broke off.
pub type Broken = Box<dyn std::error::Error + Send + Sync>;

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// Opens connections to the server of one URL.
#[derive(Clone)]
pub struct Dialer {
    /// Its host is the name that a certificate must have.
    pub uri: Uri,
    /// For an https URL.
    pub tls: Option<TlsConnector>,
    /// Counts the bytes of all its connections.
    pub counter: Arc<ByteCounter>,
}

impl Dialer {
    /// Connects to whichever of the host's addresses answers.
    pub async fn connect(&self) -> io::Result<Connection> {
        let (_, authority) = crate::url::split(&self.uri.to_string()).map_err(io::Error::other)?;
        let addresses = dial::resolve(&authority).await?;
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

    async fn greet(&self, socket: TcpStream, has_rivals: bool) -> io::Result<Connection> {
        let (http1, health) =
            (http1::Pool::new(self.clone(), socket.peer_addr()?), Arc::<http2::Health>::default());
        let listener = health.clone();
        let (stream, is_http2) = self.open(socket, move || listener.hear()).await?;
        let http2 = if is_http2 == Some(false) {
            http1.add(stream).await.map(|()| None).map_err(io::Error::other)?
        } else {
            Some(
                http2::Connection::open(stream, health, is_http2.is_some())
                    .await
                    .map_err(io::Error::other)?,
            )
        };
        Ok(Connection {
            http2,
            http1: Arc::new(http1),
            has_failed: Arc::default(),
            has_answered: Arc::default(),
            has_rivals,
        })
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
    has_failed: Arc<AtomicBool>,
    has_answered: Arc<AtomicBool>,
    /// Whether the name has other addresses.
    has_rivals: bool,
}

impl Connection {
    /// Sends a request whose body is in pieces, and waits for the head of the response.
    pub async fn send(self, request: Request<()>, body: &[Bytes]) -> Result<Response<Body>, Broken> {
        let mut verdict = Verdict { connection: &self, began: Instant::now(), has_failed: None };
        let response = self.send_in_either(request, body).await;
        // These are a proxy's words for a server that it cannot reach.
        let is_dead_end = |it: &Response<Body>| matches!(it.status().as_u16(), 502 | 504);
        self.has_answered.fetch_or(response.is_ok(), Relaxed);
        verdict.has_failed = Some(response.as_ref().map_or(true, is_dead_end));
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
        let has_failed = self.has_failed.load(Relaxed);
        // HTTP/2 knows by itself whether it is still of use, unless another address may do better.
        http2.map_or(has_failed || self.http1.is_old(), |it| it.is_spent() || (has_failed && self.has_rivals))
    }
}

/// Holds a request that fails against its address, or one that is dropped after a long wait for the first answer. Later ones may
/// only be queueing.
struct Verdict<'a> {
    connection: &'a Connection,
    began: Instant,
    has_failed: Option<bool>,
}

impl Drop for Verdict<'_> {
    fn drop(&mut self) {
        let is_mute = || self.began.elapsed() >= STALL && !self.connection.has_answered.load(Relaxed);
        if self.has_failed.unwrap_or_else(is_mute) {
            self.connection.has_failed.store(true, Relaxed);
            dial::demote(self.connection.http1.address);
        }
    }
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

    #[tokio::test]
    async fn a_balancer_before_a_dead_server_wins_only_the_first_race() {
        let addresses = [answering(502).await, answering(200).await];
        let dialer =
            Dialer { uri: Uri::from_static("http://a.example/"), tls: None, counter: Arc::default() };
        for (status, is_spent) in [(502, true), (200, false)] {
            let connection = dialer.connect_to(&dial::in_turn(addresses.into())).await.unwrap();
            let response = connection.clone().send(Request::get(&dialer.uri).body(()).unwrap(), &[]).await;
            assert_eq!((response.unwrap().status().as_u16(), connection.is_spent()), (status, is_spent));
        }
    }
}
