//! A few HTTP/2 connections to one server, opened on first use and opened again when they break.
//!
//! This sits on `h2` directly. An upload is already in buffers, which `h2` queues without a copy or a task.

mod connection;
mod error;
mod server_clock;
mod traffic;

pub use error::LinkError;
pub(crate) use traffic::ByteCounter;
pub use traffic::Traffic;

use crate::access::{Access, AccessError};
use crate::server_text::detail;
use bytes::Bytes;
use connection::{Connection, Dialer};
use futures::future::{BoxFuture, FutureExt, Shared};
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
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Requests fail at once for this long after a failed connect, so a dead server costs next to nothing.
const RECONNECT_PAUSE: Duration = Duration::from_millis(100);
/// The most requests that may be waiting for a server to begin its response. A server would refuse more, so further
/// ones wait here.
const UNANSWERED_MAX: usize = 4096;

/// A pool of connections to one URL, which requests use in turn.
pub(crate) struct Link {
    dialer: Arc<Dialer>,
    token: Option<HeaderValue>,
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
        Self::with_tls(url, access, || access.tls(), connections, counter)
    }

    /// A link that takes only the token from `access`, and for an https URL these settings.
    pub fn with_tls(
        url: &str,
        access: &Access,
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
            dialer: Arc::new(Dialer { uri, tls, counter }),
            token: access.authorization()?,
            connections: (0..connections.max(1)).map(|_| Mutex::default()).collect(),
            turn: AtomicUsize::new(0),
            unanswered: Semaphore::new(UNANSWERED_MAX),
            clock: ServerClock::default(),
        })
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
        let mut request = self.request(length(body));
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
        let reason = problem.ok().and_then(|body| detail(&body.ok()?));
        Err(LinkError::Status(status, reason.unwrap_or_else(|| "no reason given".into())))
    }

    /// Posts `body`, and reads a response of at most `bytes_max`.
    pub async fn fetch(&self, body: Bytes, bytes_max: usize) -> Result<Vec<u8>, LinkError> {
        self.post(&[body]).await?.whole(bytes_max).await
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
            Some(Ok(connection)) => connection.is_spent(),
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

/// Roughly what a request costs in memory.
pub(crate) fn request_cost(body: &[Bytes]) -> usize {
    length(body) + 4096
}

fn length(body: &[Bytes]) -> usize {
    body.iter().map(Bytes::len).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::future::join_all;
    use tokio::net::TcpListener;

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
                    Response(request.into_body()).whole(usize::MAX).await.unwrap();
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
