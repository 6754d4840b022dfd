//! A few HTTP/2 connections to one server, opened on first use and opened again when they break.
//!
//! This sits on `h2` directly. An upload is already one buffer, which `h2` queues without a copy or a task.

use crate::access::{Access, AccessError};
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, Shared};
use h2::client::SendRequest;
use http::{HeaderValue, Request, StatusCode, Uri, header};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_util::io::{InspectReader, InspectWriter};
use tokio_util::sync::CancellationToken;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Requests fail at once for this long after a failed connect, so a dead server costs next to nothing.
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);
const PING_INTERVAL: Duration = Duration::from_secs(5);
/// Long, because a ping queues behind the uploads in the socket of an overloaded server.
const PING_TIMEOUT: Duration = Duration::from_secs(20);
/// The most response bytes that a server can make one connection buffer.
const CONNECTION_WINDOW: u32 = 16 << 20;
/// Fits the longest honest response.
const STREAM_WINDOW: u32 = 512 << 10;

/// The way to one endpoint of one server.
pub(crate) struct Link {
    dialer: Arc<Dialer>,
    token: Option<HeaderValue>,
    connections: Vec<Mutex<Option<Dial>>>,
    turn: AtomicUsize,
}

/// A connection that is open, is being opened, or failed to open at some moment.
type Dial = Shared<BoxFuture<'static, Result<Connection, (Instant, LinkError)>>>;

impl Link {
    pub fn new(
        url: &str,
        access: &Access,
        connections: usize,
        counter: Arc<ByteCounter>,
    ) -> Result<Self, LinkError> {
        let uri: Uri = url.parse().map_err(|_| LinkError::Url(url.into()))?;
        let tls = match (uri.scheme_str(), uri.host()) {
            (Some("http"), Some(_)) => None,
            (Some("https"), Some(_)) => Some(Arc::new(access.tls()?).into()),
            _ => return Err(LinkError::Url(url.into())),
        };
        Ok(Self {
            dialer: Arc::new(Dialer { uri, tls, counter }),
            token: access.authorization()?,
            connections: (0..connections.max(1)).map(|_| Mutex::default()).collect(),
            turn: AtomicUsize::new(0),
        })
    }

    /// Posts `body`, and returns once the server has begun a successful response.
    pub async fn post(&self, body: Bytes) -> Result<Response, LinkError> {
        let connection = self.dial().await.map_err(|(_, error)| error)?;
        let response = {
            let mut sender = connection.sender.ready().await.inspect_err(|_| connection.spent.cancel())?;
            let (response, mut stream) = sender
                .send_request(self.request(body.len()), false)
                .inspect_err(|_| connection.spent.cancel())?;
            stream.send_data(body, true)?;
            response
        };
        let response = response.await?;
        match response.status() {
            StatusCode::OK => Ok(Response(response.into_body())),
            status => Err(LinkError::Status(status)),
        }
    }

    fn request(&self, length: usize) -> Request<()> {
        let mut request = Request::new(());
        *request.method_mut() = http::Method::POST;
        *request.uri_mut() = self.dialer.uri.clone();
        request.headers_mut().insert(header::CONTENT_LENGTH, length.into());
        if let Some(token) = &self.token {
            request.headers_mut().insert(header::AUTHORIZATION, token.clone());
        }
        request
    }

    fn dial(&self) -> Dial {
        let mut slot = self.connections[self.turn.fetch_add(1, Relaxed) % self.connections.len()].lock();
        slot.take_if(|dial| match dial.peek() {
            Some(Ok(connection)) => connection.spent.is_cancelled(),
            Some(Err((failed, _))) => failed.elapsed() > RECONNECT_PAUSE,
            None => false,
        });
        let start = || {
            let dialer = self.dialer.clone();
            let connect = async move {
                let connected = timeout(CONNECT_TIMEOUT, dialer.connect()).await;
                connected.unwrap_or(Err(LinkError::Timeout)).map_err(|error| (Instant::now(), error))
            };
            let dial = connect.boxed().shared();
            // It must finish even if the request that started it is dropped.
            tokio::spawn(dial.clone());
            dial
        };
        slot.get_or_insert_with(start).clone()
    }
}

/// The body of a response.
pub(crate) struct Response(h2::RecvStream);

impl Response {
    /// The next bytes, or `None` at the end.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, LinkError> {
        let Some(chunk) = self.0.data().await.transpose()? else { return Ok(None) };
        self.0.flow_control().release_capacity(chunk.len())?;
        Ok(Some(chunk))
    }
}

#[derive(Clone)]
struct Connection {
    sender: SendRequest<Bytes>,
    /// Set once the connection takes no new requests. Those under way may still finish.
    spent: CancellationToken,
}

struct Dialer {
    uri: Uri,
    tls: Option<TlsConnector>,
    counter: Arc<ByteCounter>,
}

impl Dialer {
    async fn connect(&self) -> Result<Connection, LinkError> {
        let host = self.uri.host().unwrap_or_default().trim_matches(['[', ']']);
        let port = self.uri.port_u16().unwrap_or(if self.tls.is_some() { 443 } else { 80 });
        let socket = TcpStream::connect((host, port)).await?;
        socket.set_nodelay(true)?;
        let (reads, writes) = (self.counter.clone(), self.counter.clone());
        let socket = InspectReader::new(socket, move |bytes| count(&reads.received, bytes));
        let socket = InspectWriter::new(socket, move |bytes| count(&writes.sent, bytes));
        let Some(tls) = &self.tls else { return handshake(socket).await };
        let name = host.to_owned().try_into().map_err(|_| LinkError::Url(self.uri.to_string()))?;
        handshake(tls.connect(name, socket).await?).await
    }
}

async fn handshake(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) -> Result<Connection, LinkError> {
    let (sender, mut connection) = h2::client::Builder::new()
        .enable_push(false)
        .max_header_list_size(16 << 10)
        .initial_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        // Until the server names its limit, assume the least that the standard recommends.
        .initial_max_send_streams(100)
        .handshake(socket)
        .await?;
    let spent = CancellationToken::new();
    let guard = spent.clone().drop_guard();
    let pings = connection.ping_pong();
    let silence = async move {
        let Some(mut pings) = pings else { return std::future::pending().await };
        while let Ok(Ok(_)) = timeout(PING_TIMEOUT, pings.ping(h2::Ping::opaque())).await {
            sleep(PING_INTERVAL).await;
        }
    };
    tokio::spawn(async move {
        let _guard = guard;
        tokio::select! {
            _ = connection => {}
            () = silence => {}
        }
    });
    Ok(Connection { sender, spent })
}

/// Bytes on the wire, TLS and HTTP/2 framing included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Written to sockets.
    pub sent: u64,
    /// Read from sockets.
    pub received: u64,
}

#[derive(Default)]
pub(crate) struct ByteCounter {
    sent: AtomicU64,
    received: AtomicU64,
}

impl ByteCounter {
    pub fn traffic(&self) -> Traffic {
        Traffic { sent: self.sent.load(Relaxed), received: self.received.load(Relaxed) }
    }
}

fn count(total: &AtomicU64, bytes: &[u8]) {
    total.fetch_add(bytes.len() as u64, Relaxed);
}

/// Why a request brought no answer, or could never bring one.
#[derive(Clone, Debug, thiserror::Error)]
pub enum LinkError {
    /// Not a usable URL.
    #[error("{0:?} is not a URL of the form https://host:port")]
    Url(String),
    /// An unusable certificate or token.
    #[error(transparent)]
    Access(#[from] AccessError),
    /// No connection.
    #[error("cannot connect: {0}")]
    Connect(Arc<std::io::Error>),
    /// The connection broke, or the server broke the protocol.
    #[error("the request broke off: {0}")]
    Broken(Arc<h2::Error>),
    /// Silence.
    #[error("no answer in time")]
    Timeout,
    /// A response other than 200.
    #[error("it answered {0}")]
    Status(StatusCode),
    /// A response that no honest server gives.
    #[error(transparent)]
    Misconduct(#[from] gridsum_meter::Misconduct),
}

impl From<std::io::Error> for LinkError {
    fn from(error: std::io::Error) -> Self {
        Self::Connect(error.into())
    }
}

impl From<h2::Error> for LinkError {
    fn from(error: h2::Error) -> Self {
        Self::Broken(error.into())
    }
}
