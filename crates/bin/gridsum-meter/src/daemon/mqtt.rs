//! Telegrams from an MQTT broker, where a P1 dongle publishes them.

use crate::daemon::lull::{UntilLull, is_timeout};
use crate::daemon::p1::Framer;
use bytes::BytesMut;
use gridsum_client::dial;
use rumqttc::{Connect, ConnectReturnCode, Packet, QoS, Subscribe, SubscribeReasonCode, mqttbytes};
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Dongles may be set to publish only once a minute. Pings notice a dead broker much sooner.
const SILENCE_MAX: Duration = Duration::from_secs(150);
const KEEP_ALIVE: Duration = Duration::from_secs(10);
/// Four times the longest telegram that is read.
const MESSAGE_BYTES_MAX: usize = 64 << 10;
/// The pieces of one telegram are closer together than this.
const LULL_AFTER: Duration = Duration::from_secs(2);

/// A topic whose messages are raw telegrams: each a whole one, or any piece of the serial stream.
#[derive(Clone, Debug)]
pub struct Topic {
    /// The broker's name or address.
    pub host: String,
    /// Its port.
    pub port: u16,
    /// The topic's name.
    pub name: String,
    /// A user's name, and the file that holds the password.
    pub login: Option<(String, PathBuf)>,
    /// Whom to trust, if the broker speaks TLS.
    pub tls: Option<Arc<ClientConfig>>,
}

impl Topic {
    /// The session is clean, so the broker keeps nothing for a meter that is away: its age would be unknown.
    pub(crate) fn subscribe(&self) -> io::Result<impl Read + use<>> {
        // Two clients of one name would throw each other out.
        let mut connect = Connect::new(format!("gridsum{:016x}", rand::random::<u64>()));
        (connect.keep_alive, connect.clean_session) = (KEEP_ALIVE.as_secs() as u16, true);
        if let Some((user, file)) = &self.login {
            let password = gridsum_client::read_text(file)
                .map_err(|error| io::Error::other(format!("{}: {error}", file.display())))?;
            connect.set_login(user, password.trim_end_matches(['\r', '\n']));
        }
        if !rumqttc::valid_filter(&self.name) {
            return Err(io::Error::other("that is no topic's name"));
        }
        let socket = dial::tcp_blocking(&format!("{}:{}", self.host, self.port))?;
        socket.set_read_timeout(Some(KEEP_ALIVE))?;
        socket.set_write_timeout(Some(KEEP_ALIVE))?;
        let mut messages = Subscription {
            stream: self.secure(socket.try_clone()?)?,
            socket,
            topic: self.name.clone(),
            ping_due: Instant::now() + KEEP_ALIVE,
            is_answer_due: true,
            received: BytesMut::new(),
            unread: VecDeque::new(),
        };
        messages.send(&Packet::Connect(connect))?;
        Ok(UntilLull::new(SILENCE_MAX, LULL_AFTER, move |buffer, patience| {
            messages.read_within(buffer, patience)
        }))
    }

    fn secure(&self, mut socket: TcpStream) -> io::Result<Box<dyn Stream>> {
        let Some(tls) = &self.tls else { return Ok(Box::new(socket)) };
        let name = self.host.clone().try_into().map_err(io::Error::other)?;
        let mut connection = ClientConnection::new(tls.clone(), name).map_err(io::Error::other)?;
        let failed = |error| io::Error::other(format!("TLS fails; see --mqtt-ca: {error}"));
        connection.complete_io(&mut socket).map_err(failed)?;
        Ok(Box::new(StreamOwned::new(connection, socket)))
    }
}

trait Stream: Read + Write {}
impl<T: Read + Write> Stream for T {}

/// The messages, one after another. rumqttc's own client takes no stream, so only its packets are used.
struct Subscription {
    stream: Box<dyn Stream>,
    /// What the stream runs on, for its timeout.
    socket: TcpStream,
    topic: String,
    ping_due: Instant,
    /// Whether nothing has come since the last ping, or the first packet.
    is_answer_due: bool,
    received: BytesMut,
    unread: VecDeque<u8>,
}

impl Subscription {
    fn read_within(&mut self, buffer: &mut [u8], patience: Duration) -> io::Result<usize> {
        let end = Instant::now() + patience;
        while self.unread.is_empty() {
            match self.receive(end)? {
                Packet::ConnAck(it) if it.code == ConnectReturnCode::Success => {
                    self.send(&Packet::Subscribe(Subscribe {
                        pkid: 1,
                        ..Subscribe::new(&self.topic, QoS::AtMostOnce)
                    }))?;
                }
                Packet::ConnAck(it) => {
                    return Err(io::Error::other(format!(
                        "the broker refuses the connection: {:?}",
                        it.code
                    )));
                }
                // A retained message may be days old.
                Packet::Publish(message) if !message.retain => {
                    self.unread.extend(&message.payload);
                    // Many dongles end a message with the checksum, or where an old meter sends none, with the `!`.
                    if Framer::lacks_last_line_break(&message.payload) {
                        self.unread.extend(b"\r\n");
                    }
                }
                Packet::SubAck(it) if it.return_codes.contains(&SubscribeReasonCode::Failure) => {
                    return Err(io::Error::other("the broker does not let this user read the topic"));
                }
                _ => {}
            }
        }
        self.unread.read(buffer)
    }

    fn receive(&mut self, end: Instant) -> io::Result<Packet> {
        let mut piece = [0; 4096];
        loop {
            match Packet::read(&mut self.received, MESSAGE_BYTES_MAX) {
                Err(mqttbytes::Error::InsufficientBytes(_)) => {}
                packet => return packet.map_err(io::Error::other),
            }
            let now = Instant::now();
            if now >= end {
                return Err(ErrorKind::TimedOut.into());
            } else if now >= self.ping_due {
                if std::mem::replace(&mut self.is_answer_due, true) {
                    return Err(io::Error::other("the broker has stopped answering"));
                }
                self.ping_due = now + KEEP_ALIVE;
                self.send(&Packet::PingReq)?;
            }
            self.socket.set_read_timeout(Some(end.min(self.ping_due) - now))?;
            match self.stream.read(&mut piece) {
                Ok(0) => return Err(io::Error::other("the broker has closed the connection")),
                Ok(count) => {
                    self.received.extend_from_slice(&piece[..count]);
                    self.is_answer_due = false;
                }
                Err(error) if is_timeout(&error) || error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
    }

    fn send(&mut self, packet: &Packet) -> io::Result<()> {
        let mut bytes = BytesMut::new();
        packet.write(&mut bytes, MESSAGE_BYTES_MAX).map_err(io::Error::other)?;
        self.stream.write_all(&bytes).and_then(|()| self.stream.flush())
    }
}
