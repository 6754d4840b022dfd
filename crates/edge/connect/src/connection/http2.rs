//! One HTTP/2 connection, and when to give up on it.

use super::{Stream, request_cost};
use bytes::Bytes;
use h2::RecvStream;
use h2::client::SendRequest;
use http::{Request, Response};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, SetOnce};
use tokio::time::sleep;
use tokio_util::io::InspectReader;

const PING_INTERVAL: Duration = Duration::from_secs(5);
/// How long a server may say nothing at all. Its answer to a ping can take far longer, as that queues behind uploads.
const SILENCE_MAX: Duration = Duration::from_secs(20);
/// A connection is closed once requests of this size in all have been given up on.
const ABANDONED_BYTES_MAX: usize = 32 << 20;
/// How many request bodies `h2` is given at a time. It is enough that the socket never waits for the next.
///
/// `h2` sends a frame of each body in turn. Given a whole backlog, it would finish none until it had nearly finished
/// all. The server would see no uploads complete, and would fetch from its peers the very reports that are on their
/// way.
const SENDING_MAX: usize = 4;
/// The most response bytes that a server can make one connection buffer.
const CONNECTION_WINDOW: u32 = 16 << 20;
/// Fits the longest honest response.
const STREAM_WINDOW: u32 = 512 << 10;

#[derive(Clone)]
pub(super) struct Connection {
    sender: SendRequest<Bytes>,
    turns: Arc<Semaphore>,
    health: Arc<Health>,
}

#[derive(PartialEq)]
enum FirstWord {
    Http2,
    Other,
    HungUp,
}

impl Connection {
    /// Sends a request, and waits for the head of the response.
    pub async fn send(self, request: Request<()>, body: &[Bytes]) -> Result<Response<RecvStream>, h2::Error> {
        let mut unanswered = Unanswered { health: &self.health, bytes: request_cost(body) };
        let spent = |_: &h2::Error| self.health.spent.store(true, Relaxed);
        let response = {
            let turn = Arc::new(self.turns.acquire_owned().await.expect("it is never closed"));
            let mut sender = self.sender.ready().await.inspect_err(spent)?;
            let (response, mut stream) = sender.send_request(request, body.is_empty()).inspect_err(spent)?;
            for (piece, number) in body.iter().zip(1..) {
                let piece = Unsent { bytes: piece.clone(), _turn: turn.clone() };
                stream.send_data(Bytes::from_owner(piece), number == body.len())?;
            }
            response
        };
        let response = response.await;
        unanswered.bytes = 0;
        response
    }

    pub fn is_spent(&self) -> bool {
        self.health.spent.load(Relaxed)
    }

    /// Whether the server is taken to speak HTTP/2.
    pub fn is_understood(&self) -> bool {
        self.health.first_word.get() == Some(&FirstWord::Http2)
    }

    /// Whether it has shown that it does not.
    pub fn is_declined(&self) -> bool {
        self.health.first_word.initialized() && !self.is_understood()
    }

    /// Waits for the server's first word, and returns whether there was one.
    pub async fn speaks(&self) -> bool {
        *self.health.first_word.wait().await != FirstWord::HungUp
    }
}

/// A piece of a request's body. It holds one of the [`SENDING_MAX`] permits until `h2` has written it to the socket or
/// dropped it.
struct Unsent {
    bytes: Bytes,
    _turn: Arc<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// What decides whether a connection is still to be used.
#[derive(Default)]
pub(super) struct Health {
    /// Set once the connection takes no new requests. Those under way may still finish.
    spent: AtomicBool,
    abandoned_bytes: AtomicUsize,
    /// Whether any bytes have come since the last look.
    heard: AtomicBool,
    first_word: SetOnce<FirstWord>,
    hang_up: Notify,
}

impl Health {
    pub fn hear(&self) {
        self.heard.store(true, Relaxed);
    }

    fn read(&self, bytes: &[u8]) {
        // HTTP/2 begins with the length of a short frame, and no text begins with 0.
        if let Some(&first) = bytes.first().filter(|_| !self.first_word.initialized()) {
            let _ = self.first_word.set(if first == 0 { FirstWord::Http2 } else { FirstWord::Other });
        }
    }

    /// Returns once the server has been silent for too long.
    async fn silence(&self) {
        let mut silent = Duration::ZERO;
        while silent < SILENCE_MAX {
            sleep(PING_INTERVAL).await;
            silent = if self.heard.swap(false, Relaxed) { Duration::ZERO } else { silent + PING_INTERVAL };
        }
    }
}

/// Counts a request against its connection if it is dropped before the server responds.
///
/// `h2` frees a dropped request only when its turn comes, which a server that grants no streams can put off for
/// ever. Closing the connection frees them all.
struct Unanswered<'a> {
    health: &'a Health,
    bytes: usize,
}

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        if self.bytes > 0 && self.health.abandoned_bytes.fetch_add(self.bytes, Relaxed) > ABANDONED_BYTES_MAX
        {
            self.health.hang_up.notify_one();
        }
    }
}

impl Connection {
    /// `is_agreed` says that TLS has settled on HTTP/2.
    pub async fn open(
        socket: Box<dyn Stream>,
        health: Arc<Health>,
        is_agreed: bool,
    ) -> Result<Self, h2::Error> {
        if is_agreed {
            let _ = health.first_word.set(FirstWord::Http2);
        }
        let reader = health.clone();
        let socket = InspectReader::new(socket, move |bytes| reader.read(bytes));
        let (sender, mut connection) = h2::client::Builder::new()
            .enable_push(false)
            .max_header_list_size(16 << 10)
            .initial_window_size(STREAM_WINDOW)
            .initial_connection_window_size(CONNECTION_WINDOW)
            // Until the server names its limit, assume the least that the standard recommends.
            .initial_max_send_streams(100)
            .handshake(socket)
            .await?;
        let opened = Self { sender, turns: Arc::new(Semaphore::new(SENDING_MAX)), health: health.clone() };
        let pings = connection.ping_pong();
        let pinging = async move {
            let Some(mut pings) = pings else { return std::future::pending().await };
            while pings.ping(h2::Ping::opaque()).await.is_ok() {
                sleep(PING_INTERVAL).await;
            }
        };
        tokio::spawn(async move {
            // A server that is only stuck would be no better in HTTP/1.1.
            let word = tokio::select! {
                _ = &mut connection => FirstWord::HungUp,
                () = pinging => FirstWord::HungUp,
                () = health.silence() => FirstWord::Http2,
                () = health.hang_up.notified() => FirstWord::Http2,
            };
            let _ = health.first_word.set(word);
            health.spent.store(true, Relaxed);
        });
        Ok(opened)
    }
}

#[cfg(test)]
mod tests {
    use super::super::{ByteCounter, Dialer};
    use super::*;
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    /// HTTP/2's frame of settings, with none in it.
    const SETTINGS: [u8; 9] = [0, 0, 0, 4, 0, 0, 0, 0, 0];

    /// The clock is paused, and jumps whenever nothing is ready to run.
    #[tokio::test(start_paused = true)]
    async fn any_bytes_keep_a_connection_whose_ping_is_unanswered_and_silence_ends_it() -> std::io::Result<()>
    {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let uri = format!("http://{}", listener.local_addr()?).parse().expect("it is a URL");
        let counter = Arc::<ByteCounter>::default();
        let connection = Dialer::new(uri, None, counter.clone()).connect().await?;
        let (mut server, _) = listener.accept().await?;
        server.set_nodelay(true)?;

        for byte in SETTINGS {
            sleep(Duration::from_secs(19)).await;
            assert!(!connection.is_spent());
            let before = counter.traffic().received;
            server.write_all(&[byte]).await?;
            // Yielding keeps the clock still, however long the byte takes.
            while counter.traffic().received == before {
                tokio::task::yield_now().await;
            }
        }
        sleep(Duration::from_secs(26)).await;
        assert!(connection.is_spent());
        Ok(())
    }
}
