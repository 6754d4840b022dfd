//! Telegrams from an MQTT broker, where a P1 dongle publishes them.

use crate::lull::UntilLull;
use crate::p1::Framer;
use gridsum_client::dial;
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
}

impl Topic {
    /// The session is clean, so the broker keeps nothing for a meter that is away: its age would be unknown.
    pub(crate) fn subscribe(&self) -> io::Result<impl Read + use<>> {
        // rumqttc takes no stream, so it is given the address that has answered.
        let address = dial::winner_blocking(&format!("{}:{}", self.host, self.port))?.to_string();
        let host = address.rsplit_once(':').map_or(&*address, |(host, _port)| host);
        // Two clients of one name would throw each other out.
        let mut options = MqttOptions::new(format!("gridsum{:016x}", rand::random::<u64>()), host, self.port);
        options.set_keep_alive(KEEP_ALIVE).set_max_packet_size(MESSAGE_BYTES_MAX, MESSAGE_BYTES_MAX);
        if let Some((user, file)) = &self.login {
            let password = gridsum_client::read_text(file)
                .map_err(|error| io::Error::other(format!("{}: {error}", file.display())))?;
            options.set_credentials(user, password.trim_end_matches(['\r', '\n']));
        }
        let (client, connection) = Client::new(options, 1);
        client.subscribe(&self.name, QoS::AtMostOnce).or(Err(io::Error::other("that is no topic's name")))?;
        let mut messages = Subscription { _client: client, connection, unread: VecDeque::new() };
        Ok(UntilLull::new(SILENCE_MAX, LULL_AFTER, move |buffer, patience| {
            messages.read_within(buffer, patience)
        }))
    }
}

/// The messages, one after another.
struct Subscription {
    /// Dropping it would end the connection.
    _client: Client,
    connection: Connection,
    unread: VecDeque<u8>,
}

impl Subscription {
    fn read_within(&mut self, buffer: &mut [u8], patience: Duration) -> io::Result<usize> {
        let began = Instant::now();
        while self.unread.is_empty() {
            let event = self.connection.recv_timeout(patience.saturating_sub(began.elapsed()));
            match event.or(Err(ErrorKind::TimedOut))?.map_err(io::Error::other)? {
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
        self.unread.read(buffer)
    }
}
