//! Telegrams from an MQTT broker, where a P1 dongle publishes them.

use crate::p1::Framer;
use rumqttc::{Client, Connection, Event, MqttOptions, Packet, QoS, SubscribeReasonCode};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read};
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// Dongles may be set to publish only once a minute. Pings notice a dead broker much sooner.
const SILENCE_MAX: Duration = Duration::from_secs(150);
const KEEP_ALIVE: Duration = Duration::from_secs(10);
/// Four times the longest telegram that is read.
const MESSAGE_BYTES_MAX: usize = 64 << 10;
/// A message that was waited for so long is a slow dongle's.
const SLOW_WAIT_MIN: Duration = Duration::from_secs(12);
/// So much silence after it shows that its telegram is over.
const LULL_AFTER: Duration = Duration::from_secs(2);
/// The error that a subscription gives then. It is the moment to subscribe anew, so that the telegram after a lost one is
/// not taken to have waited.
pub(crate) const LULL: ErrorKind = ErrorKind::StaleNetworkFileHandle;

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
}

impl Topic {
    /// The session is clean, so the broker keeps nothing for a meter that is away: its age would be unknown.
    pub(crate) fn subscribe(&self) -> io::Result<impl Read + use<>> {
        // Two clients of one name would throw each other out.
        let mut options =
            MqttOptions::new(format!("gridsum{:016x}", rand::random::<u64>()), &self.host, self.port);
        options.set_keep_alive(KEEP_ALIVE).set_max_packet_size(MESSAGE_BYTES_MAX, MESSAGE_BYTES_MAX);
        if let Some((user, file)) = &self.login {
            let password = std::fs::read_to_string(file)
                .map_err(|error| io::Error::other(format!("{}: {error}", file.display())))?;
            options.set_credentials(user, password.trim_end_matches(['\r', '\n']));
        }
        let (client, connection) = Client::new(options, 1);
        client.subscribe(&self.name, QoS::AtMostOnce).or(Err(io::Error::other("that is no topic's name")))?;
        Ok(Subscription { _client: client, connection, unread: VecDeque::new(), is_slow: false })
    }
}

/// The messages, one after another.
struct Subscription {
    /// Dropping it would end the connection.
    _client: Client,
    connection: Connection,
    unread: VecDeque<u8>,
    is_slow: bool,
}

impl Read for Subscription {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (patience, silence) =
            if self.is_slow { (LULL_AFTER, LULL) } else { (SILENCE_MAX, ErrorKind::TimedOut) };
        let began = Instant::now();
        while self.unread.is_empty() {
            let event = self.connection.recv_timeout(patience.saturating_sub(began.elapsed()));
            match event.or(Err(silence))?.map_err(io::Error::other)? {
                // A retained message may be days old.
                Event::Incoming(Packet::Publish(message)) if !message.retain => {
                    self.unread.extend(&message.payload);
                    // Many dongles end a message with the checksum, or where an old meter sends none, with the `!`.
                    if Framer::lacks_last_line_break(&message.payload) {
                        self.unread.extend(b"\r\n");
                    }
                }
                Event::Incoming(Packet::SubAck(it))
                    if it.return_codes.contains(&SubscribeReasonCode::Failure) =>
                {
                    return Err(io::Error::other("the broker does not let this user read the topic"));
                }
                _ => {}
            }
        }
        self.is_slow |= began.elapsed() >= SLOW_WAIT_MIN;
        self.unread.read(buffer)
    }
}
