//! The connection between a node and its anchor.
//!
//! The anchor greets with a challenge, the node answers with its MAC, and the anchor says whether that was right. This
//! only keeps strangers from taking the anchor's room: every message has a MAC of its own. Requests and answers then
//! alternate, each behind its length.

use crate::Transport;
use crate::key::{Key, MAC_BYTES, Purpose};
use crate::message::MESSAGE_BYTES_MAX;
use futures::future::BoxFuture;
use gridsum_connect::dial;
use parking_lot::Mutex;
use std::io::{self, ErrorKind};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

/// Its last byte is the version of the messages.
const GREETING: [u8; 16] = *b"gridsum anchor\n\x04";
const CHALLENGE_BYTES: usize = 16;
/// How long one try lasts, and how long the anchor waits for a node to show its key.
pub(crate) const PATIENCE: Duration = Duration::from_secs(20);
/// A request that has had no answer for this long is also sent on a new connection, and so on, since TCP would go on
/// waiting for many seconds after a network has come back.
const HEDGE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const IDLE_CONNECTIONS_MAX: usize = 16;

/// Reaches an anchor over TCP. Each request has a connection to itself while it lasts.
pub struct Tcp {
    address: String,
    key: Key,
    idle: Mutex<Vec<Connection>>,
}

impl Tcp {
    /// `address` is a host and a port. The name is looked up for each new connection.
    pub fn new(address: String, key: Key) -> Self {
        Self { address, key, idle: Mutex::default() }
    }

    async fn ask(&self, request: &[u8]) -> io::Result<Vec<u8>> {
        let idle = self.idle.lock().pop();
        if let Some(connection) = idle {
            // If this fails, the anchor has restarted, and the other connections are dead too.
            match self.ask_on(connection, request).await {
                Ok(answer) => return Ok(answer),
                Err(_) => self.idle.lock().clear(),
            }
        }
        self.ask_anew(request).await
    }

    async fn hedge(&self, request: &[u8]) -> Vec<u8> {
        sleep(HEDGE).await;
        self.idle.lock().clear();
        loop {
            match timeout(HEDGE, self.ask_anew(request)).await {
                Ok(Ok(answer)) => return answer,
                Ok(Err(_)) => sleep(RETRY_PAUSE).await,
                Err(_) => {}
            }
        }
    }

    async fn ask_anew(&self, request: &[u8]) -> io::Result<Vec<u8>> {
        let greet = |stream| async {
            let mut connection = Connection::new(stream)?;
            connection.show_key(&self.key).await.map(|()| connection)
        };
        let connection = dial::tcp_then(&dial::resolve(&self.address).await?, greet).await?;
        self.ask_on(connection, request).await
    }

    async fn ask_on(&self, mut connection: Connection, request: &[u8]) -> io::Result<Vec<u8>> {
        connection.send(request).await?;
        let answer = connection.receive().await?;
        let mut idle = self.idle.lock();
        if idle.len() < IDLE_CONNECTIONS_MAX {
            idle.push(connection);
        }
        Ok(answer)
    }
}

impl Transport for Tcp {
    fn exchange(&self, request: Vec<u8>, failures: u32) -> BoxFuture<'_, io::Result<Vec<u8>>> {
        Box::pin(async move {
            if failures > 0 {
                sleep(RETRY_PAUSE).await;
            }
            tokio::select! {
                answer = timeout(PATIENCE, self.ask(&request)) => answer.map_err(|_| io::Error::other("it does not answer"))?,
                answer = self.hedge(&request) => Ok(answer),
            }
        })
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

    pub async fn send(&mut self, message: &[u8]) -> io::Result<()> {
        self.0.write_all(&[&(message.len() as u32).to_le_bytes(), message].concat()).await
    }

    pub async fn receive(&mut self) -> io::Result<Vec<u8>> {
        let mut length = [0; 4];
        self.read(&mut length).await?;
        let length = u32::from_le_bytes(length) as usize;
        if length > MESSAGE_BYTES_MAX {
            return Err(io::Error::other("its message is too long"));
        }
        let mut message = vec![0; length];
        self.read(&mut message).await.map(|()| message)
    }

    async fn read(&mut self, bytes: &mut [u8]) -> io::Result<()> {
        match self.0.read_exact(bytes).await {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(io::Error::other("it hung up")),
            read => read.map(drop),
        }
    }
}
