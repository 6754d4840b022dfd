//! A few connections to one server, opened on first use and opened again when they break.

mod error;
mod server_clock;

pub use error::LinkError;
pub use gridsum_connect::connection::Traffic;
pub(crate) use gridsum_connect::connection::{ByteCounter, request_cost};

use crate::Live;
use crate::access::{Access, AccessError, bearer};
use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, Shared};
use gridsum_connect::connection::{Body, CONNECT_TIMEOUT, Connection, Dialer};
use gridsum_protocol::upload::{TAGS_HEADER, TIME_HEADER};
use http::{HeaderValue, Request, StatusCode, Uri, header};
use parking_lot::Mutex;
use server_clock::ServerClock;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

const PROBLEM_BYTES_MAX: usize = 1024;
const PROBLEM_TIMEOUT: Duration = Duration::from_secs(1);
/// Requests fail at once for this long after a failed connect, so a dead server costs next to nothing.
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);
/// The most requests that may be waiting for a server to begin its response. A server would refuse more, so further
/// ones wait here.
const UNANSWERED_MAX: usize = 4096;

/// A pool of connections to one URL, which requests use in turn.
pub(crate) struct Link {
    dialer: Arc<Dialer>,
    token: Live<Option<String>>,
    connections: Vec<Mutex<Option<Dial>>>,
    turn: AtomicUsize,
    unanswered: Semaphore,
    pub clock: ServerClock,
}

/// A connection that is open, is being opened, or failed to open at some moment.
type Dial = Shared<BoxFuture<'static, Result<Connection, (Instant, LinkError)>>>;

impl Link {
    /// A link to a server that is no operator's.
    pub fn new(
        url: &str,
        access: &Access,
        connections: usize,
        counter: Arc<ByteCounter>,
    ) -> Result<Self, LinkError> {
        access.authorization()?;
        Self::with_tls(url, access.token.clone().into(), || access.tls(), connections, counter)
    }

    /// A link that shows the token as it is at each request, and has these settings for an https URL.
    pub fn with_tls(
        url: &str,
        token: Live<Option<String>>,
        tls: impl FnOnce() -> Result<rustls::ClientConfig, AccessError>,
        connections: usize,
        counter: Arc<ByteCounter>,
    ) -> Result<Self, LinkError> {
        let uri: Uri = url.parse().map_err(|_| LinkError::Url(url.into()))?;
        let tls = match (uri.scheme_str(), uri.host()) {
            (Some("http"), Some(_)) => None,
            (Some("https"), Some(_)) => Some(Arc::new(tls()?).into()),
            _ => return Err(LinkError::Url(url.into())),
        };
        Ok(Self {
            dialer: Arc::new(Dialer::new(uri, tls, counter)),
            token,
            connections: (0..connections.max(1)).map(|_| Mutex::default()).collect(),
            turn: AtomicUsize::new(0),
            unanswered: Semaphore::new(UNANSWERED_MAX),
            clock: ServerClock::default(),
        })
    }

    /// For a server that may hold a request for long before it begins to answer.
    pub fn held(mut self) -> Self {
        Arc::make_mut(&mut self.dialer).is_held = true;
        self
    }

    /// Posts a body that is in pieces, and returns once the server has begun a successful response.
    pub async fn post(&self, body: &[Bytes]) -> Result<Response, LinkError> {
        Ok(self.post_for_tags(body, false).await?.0)
    }

    /// The same for an upload, with the response's [`TAGS_HEADER`] if that is wanted.
    pub async fn post_for_tags(
        &self,
        body: &[Bytes],
        wants_tags: bool,
    ) -> Result<(Response, Option<HeaderValue>), LinkError> {
        let _place = self.unanswered.acquire().await;
        let connection = self.dial().await.map_err(|(_, error)| error)?;
        let asked = Instant::now();
        let mut request = self.request(http::Method::POST)?;
        request
            .headers_mut()
            .insert(header::CONTENT_LENGTH, body.iter().map(Bytes::len).sum::<usize>().into());
        if wants_tags {
            request.headers_mut().insert(TAGS_HEADER, 1.into());
        }
        let response = connection.send(request, body).await?;
        let tags = response.headers().get(TAGS_HEADER).cloned();
        let time = response.headers().get(TIME_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
        if let Some(time) = time {
            self.clock.note(time, asked, Instant::now());
        }
        let (status, response) = (response.status(), Response(response.into_body()));
        if status == StatusCode::OK {
            return Ok((response, tags));
        }
        let problem = Box::pin(timeout(PROBLEM_TIMEOUT, response.whole(PROBLEM_BYTES_MAX))).await;
        Err(LinkError::refusal(status, &problem.ok().and_then(Result::ok).unwrap_or_default()))
    }

    /// Posts `body`, and reads a response of at most `bytes_max`.
    pub async fn fetch(&self, body: Bytes, bytes_max: usize) -> Result<Vec<u8>, LinkError> {
        self.post(&[body]).await?.whole(bytes_max).await
    }

    /// Gets the URL, and reads a response of at most `bytes_max`, whatever its status.
    pub async fn get(&self, bytes_max: usize) -> Result<(StatusCode, Vec<u8>), LinkError> {
        let connection = self.dial().await.map_err(|(_, error)| error)?;
        let response = connection.send(self.request(http::Method::GET)?, &[]).await?;
        Ok((response.status(), Response(response.into_body()).whole(bytes_max).await?))
    }

    fn request(&self, method: http::Method) -> Result<Request<()>, AccessError> {
        let mut request = Request::new(());
        *request.method_mut() = method;
        *request.uri_mut() = self.dialer.uri.clone();
        if let Some(token) = self.token.get() {
            request.headers_mut().insert(header::AUTHORIZATION, bearer(&token)?);
        }
        Ok(request)
    }

    fn dial(&self) -> Dial {
        let mut slot = self.connections[self.turn.fetch_add(1, Relaxed) % self.connections.len()].lock();
        slot.take_if(|dial| match dial.peek() {
            Some(Ok(connection)) => connection.is_spent(),
            Some(Err((failed, _))) => failed.elapsed() > RECONNECT_PAUSE,
            None => false,
        });
        let start = || {
            let dialer = self.dialer.clone();
            let connect = async move {
                let connected = timeout(CONNECT_TIMEOUT, dialer.connect()).await;
                connected
                    .map_or(Err(LinkError::Timeout), |it| Ok(it?))
                    .map_err(|error| (Instant::now(), error))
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
pub(crate) struct Response(Body);

impl Response {
    /// The next bytes, or `None` at the end.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, LinkError> {
        Ok(self.0.chunk().await?)
    }

    /// Reads to the end, which must come within `bytes_max`.
    pub async fn whole(mut self, bytes_max: usize) -> Result<Vec<u8>, LinkError> {
        let mut body = Vec::new();
        while let Some(chunk) = self.chunk().await? {
            if body.len() + chunk.len() > bytes_max {
                return Err(LinkError::TooLong);
            }
            body.extend_from_slice(&chunk);
        }
        Ok(body)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use tokio::net::TcpListener;
    use tokio_util::either::Either;

    #[tokio::test]
    async fn requests_beyond_the_limit_wait_here_until_earlier_ones_are_answered() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        // It answers only when no more come.
        let server = tokio::spawn(async move {
            let mut connection = h2::server::handshake(listener.accept().await.unwrap().0).await.unwrap();
            let (mut held, mut most) = (Vec::new(), 0);
            loop {
                match timeout(Duration::from_millis(300), connection.accept()).await {
                    Ok(Some(Ok(request))) => held.push(request),
                    Ok(_) => return most,
                    Err(_) => held
                        .drain(..)
                        .for_each(|(_, mut reply)| drop(reply.send_response(http::Response::new(()), true))),
                }
                most = most.max(held.len());
            }
        });
        let link = Link::new(&url, &Access::default(), 1, Arc::default()).unwrap();
        let posts = (0..UNANSWERED_MAX + 100).map(|_| link.post(&[]));
        assert!(join_all(posts).await.iter().all(Result::is_ok));
        drop(link);
        assert!(server.await.unwrap() <= UNANSWERED_MAX);
    }

    /// Echoes bodies, in HTTP/1.1 alone. Returns its URL, and whom to trust.
    async fn old_proxy(has_tls: bool, has_alpn: bool) -> (String, Access) {
        let (listener, made) = (
            TcpListener::bind("127.0.0.1:0").await.unwrap(),
            rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap(),
        );
        let url = format!("http{}://{}/x", if has_tls { "s" } else { "" }, listener.local_addr().unwrap());
        let tls =
            rustls::ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
        let tls = tls.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let mut tls = tls.with_single_cert(vec![made.cert.der().clone()], made.signing_key.into()).unwrap();
        tls.alpn_protocols.extend(has_alpn.then(|| b"http/1.1".into()));
        let tls = tokio_rustls::TlsAcceptor::from(Arc::new(tls));
        let echo = async |request: Request<hyper::body::Incoming>| {
            assert!(request.uri() == "/x" && request.headers().contains_key(header::HOST));
            http::Response::builder().body(request.into_body())
        };
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let socket = if has_tls {
                    Either::Left(tls.accept(socket).await.unwrap())
                } else {
                    Either::Right(socket)
                };
                let socket = hyper_util::rt::TokioIo::new(socket);
                tokio::spawn(
                    hyper::server::conn::http1::Builder::new()
                        .serve_connection(socket, hyper::service::service_fn(echo)),
                );
            }
        });
        (url, Access { ca_pem: Some(made.cert.pem().into()), token: None })
    }

    #[tokio::test]
    async fn requests_get_through_a_proxy_that_speaks_only_http_1() {
        for (has_tls, has_alpn) in [(false, false), (true, false), (true, true)] {
            let (url, access) = old_proxy(has_tls, has_alpn).await;
            let link = Link::new(&url, &access, 1, Arc::default()).unwrap();
            for count in [1, 20, 1] {
                let echoes =
                    join_all((0..count).map(|byte| link.fetch(vec![byte; 5_000].into(), 5_000))).await;
                (0..count).zip(echoes).for_each(|(byte, echo)| assert_eq!(echo.unwrap(), [byte; 5_000]));
            }
        }
    }

    #[tokio::test]
    async fn a_backlog_of_bodies_arrives_a_few_at_a_time() {
        const POSTS: usize = 100;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        let unfinished = Arc::new(Mutex::new((0, 0)));
        let count = unfinished.clone();
        tokio::spawn(async move {
            let mut connection = h2::server::handshake(listener.accept().await.unwrap().0).await.unwrap();
            while let Some(Ok((request, mut reply))) = connection.accept().await {
                let count = count.clone();
                tokio::spawn(async move {
                    count.lock().0 += 1;
                    Response(request.into_body().into()).whole(usize::MAX).await.unwrap();
                    let (now, most) = &mut *count.lock();
                    (*now, *most) = (*now - 1, *now.max(most));
                    reply.send_response(http::Response::new(()), true).unwrap();
                });
            }
        });
        let link = Link::new(&url, &Access::default(), 1, Arc::default()).unwrap();
        let body = [vec![0; 100_000].into(), vec![0; 1_000].into()];
        assert!(join_all((0..POSTS).map(|_| link.post(&body))).await.iter().all(Result::is_ok));
        let (_, most) = *unfinished.lock();
        assert!(most < POSTS / 10, "{most} were unfinished at once");
    }
}
