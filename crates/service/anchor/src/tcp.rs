//! The connection between a node and its anchor.
//!
//! The anchor greets with a challenge, the node answers with its MAC, and the anchor says whether that was right. This
//! only keeps strangers from taking the anchor's room: every message has a MAC of its own. Requests and answers then
//! alternate, each behind its length.
//!
//! A request may take long on a thin link, and a copy would only make it take longer. So every timer here runs from the last
//! bytes that moved.

use crate::Transport;
use crate::key::{Key, MAC_BYTES, Purpose};
use crate::message::MESSAGE_BYTES_MAX;
use crate::pace::Pace;
use futures::future::BoxFuture;
use gridsum_connect::dial;
use parking_lot::Mutex;
use std::io::{self, ErrorKind};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, sleep_until, timeout};

/// Its last byte is the version of the messages.
const GREETING: [u8; 16] = *b"gridsum anchor\n\x04";
const CHALLENGE_BYTES: usize = 16;
/// How long one try lasts while nothing moves, and how long the anchor waits for a node to show its key.
pub(crate) const PATIENCE: Duration = Duration::from_secs(20);
/// A request that has stood still for this long is also sent on a new connection, since TCP would go on waiting for many seconds
/// after a network has come back. Each further copy waits twice as long.
const HEDGE: Duration = Duration::from_secs(1);
/// Bytes are handed to the kernel so many at a time, and it takes more only once it has sent them.
const STEP_BYTES: usize = 8 << 10;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const IDLE_CONNECTIONS_MAX: usize = 16;

/// Reaches an anchor over TCP. Each request has a connection to itself while it lasts.
pub struct Tcp {
    address: String,
    key: Key,
    idle: Mutex<Vec<Connection>>,
    pace: Pace,
}

/// When a request or its answer last moved.
pub(crate) struct Motion(Mutex<Instant>);

impl Default for Motion {
    fn default() -> Self {
        Self(Instant::now().into())
    }
}

impl Motion {
    fn note(&self) {
        *self.0.lock() = Instant::now();
    }

    fn is_still_for(&self, time: Duration) -> bool {
        self.0.lock().elapsed() >= time
    }

    async fn still_for(&self, time: Duration) {
        while !self.is_still_for(time) {
            let last = *self.0.lock();
            sleep_until(last + time).await;
        }
    }
}

impl Tcp {
    /// `address` is a host and a port. The name is looked up for each new connection.
    pub fn new(address: String, key: Key) -> Self {
        Self { address, key, idle: Mutex::default(), pace: Pace::default() }
    }

    async fn try_once(&self, request: Vec<u8>, failures: u32) -> io::Result<Vec<u8>> {
        if failures > 0 {
            sleep(RETRY_PAUSE).await;
        }
        let (first, copy) = (Motion::default(), Motion::default());
        let given_up = async {
            first.still_for(PATIENCE).await;
            copy.still_for(HEDGE).await;
        };
        tokio::select! {
            biased;
            answer = self.ask(&request, &first) => answer,
            () = given_up => Err(io::Error::other("it does not answer")),
            answer = self.hedge(&request, &first, &copy) => Ok(answer),
        }
    }

    async fn ask(&self, request: &[u8], motion: &Motion) -> io::Result<Vec<u8>> {
        let idle = self.idle.lock().pop();
        if let Some(connection) = idle {
            // If this fails, the anchor has restarted, and the other connections are dead too.
            match self.ask_on(connection, request, motion).await {
                Ok(answer) => return Ok(answer),
                Err(_) => self.idle.lock().clear(),
            }
        }
        self.ask_on(self.connect().await?, request, motion).await
    }

    /// A greeting takes two round trips through the same queues. So if the first try has not moved by its end, that is not for
    /// want of room on the link.
    async fn hedge(&self, request: &[u8], first: &Motion, copy: &Motion) -> Vec<u8> {
        let mut wait = HEDGE;
        loop {
            first.still_for(HEDGE).await;
            let Ok(greeted) = timeout(HEDGE, self.connect()).await else { continue };
            match greeted {
                Ok(connection) if first.is_still_for(HEDGE) => {
                    self.idle.lock().clear();
                    copy.note();
                    tokio::select! {
                        answer = self.ask_on(connection, request, copy) => if let Ok(answer) = answer { return answer },
                        () = copy.still_for(wait) => wait = PATIENCE.min(2 * wait),
                    }
                }
                Ok(connection) => self.keep(connection),
                Err(_) => {}
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn connect(&self) -> io::Result<Connection> {
        let greet = |stream| async {
            dial::queue_little(&stream, STEP_BYTES as u32)?;
            let mut connection = Connection::new(stream)?;
            connection.show_key(&self.key).await.map(|()| connection)
        };
        dial::tcp_then(&dial::resolve(&self.address).await?, greet).await
    }

    async fn ask_on(
        &self,
        mut connection: Connection,
        request: &[u8],
        motion: &Motion,
    ) -> io::Result<Vec<u8>> {
        connection.send(request, motion).await?;
        let answer = connection.receive(motion).await?;
        self.keep(connection);
        Ok(answer)
    }

    fn keep(&self, connection: Connection) {
        let mut idle = self.idle.lock();
        if idle.len() < IDLE_CONNECTIONS_MAX {
            idle.push(connection);
        }
    }
}

impl Transport for Tcp {
    fn exchange(&self, request: Vec<u8>, failures: u32) -> BoxFuture<'_, io::Result<Vec<u8>>> {
        Box::pin(self.pace.first(self.try_once(request, failures)))
    }

    fn exchange_for_shelf(&self, request: Vec<u8>, failures: u32) -> BoxFuture<'_, io::Result<Vec<u8>>> {
        Box::pin(self.pace.last(request.len(), self.try_once(request, failures)))
    }

    fn piece_bytes(&self) -> usize {
        self.pace.piece_bytes()
    }
}

pub(crate) struct Connection(BufReader<TcpStream>);

impl Connection {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self(BufReader::with_capacity(2048, stream)))
    }

    /// The anchor's half of the greeting.
    pub async fn demand_key(&mut self, key: &Key) -> io::Result<()> {
        let (challenge, mut mac) = (rand::random::<[u8; CHALLENGE_BYTES]>(), [0; MAC_BYTES]);
        self.0.write_all(&[GREETING, challenge].concat()).await?;
        self.0.read_exact(&mut mac).await?;
        let is_right = key.mac(Purpose::Connection, &[], &challenge) == mac;
        self.0.write_u8(is_right.into()).await?;
        if is_right { Ok(()) } else { Err(ErrorKind::PermissionDenied.into()) }
    }

    async fn show_key(&mut self, key: &Key) -> io::Result<()> {
        let (mut greeting, mut challenge) = ([0; GREETING.len()], [0; CHALLENGE_BYTES]);
        self.read(&mut greeting).await?;
        if greeting != GREETING {
            let is_anchor = greeting.starts_with(&GREETING[..GREETING.len() - 1]);
            return Err(io::Error::other(match is_anchor {
                true => "it is another version of gridsum; upgrade the older",
                false => "something else listens there",
            }));
        }
        self.read(&mut challenge).await?;
        self.0.write_all(key.mac(Purpose::Connection, &[], &challenge).as_bytes()).await?;
        let mut verdict = [0];
        self.read(&mut verdict).await?;
        if verdict != [1] {
            return Err(io::Error::other("it has another key; copy the node's anchor.key to it"));
        }
        Ok(())
    }

    pub async fn send(&mut self, message: &[u8], motion: &Motion) -> io::Result<()> {
        for step in [&(message.len() as u32).to_le_bytes(), message].concat().chunks(STEP_BYTES) {
            self.0.write_all(step).await?;
            motion.note();
        }
        Ok(())
    }

    pub async fn receive(&mut self, motion: &Motion) -> io::Result<Vec<u8>> {
        let mut length = [0; 4];
        self.read(&mut length).await?;
        let length = u32::from_le_bytes(length) as usize;
        if length > MESSAGE_BYTES_MAX {
            return Err(io::Error::other("its message is too long"));
        }
        let mut message = vec![0; length];
        for step in message.chunks_mut(STEP_BYTES) {
            self.read(step).await?;
            motion.note();
        }
        Ok(message)
    }

    async fn read(&mut self, bytes: &mut [u8]) -> io::Result<()> {
        match self.0.read_exact(bytes).await {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(io::Error::other("it hung up")),
            read => read.map(drop),
        }
    }
}
