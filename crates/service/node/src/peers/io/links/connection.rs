//! One authenticated, encrypted connection. The handshake and the records are Commonware's.
//!
//! Nothing here changes between versions, so that any two can tell their operators who must upgrade.

use super::LinkRuntime;
use super::cipher::LinkCipher;
use crate::peers::keys::{link_key, private_key, public_key};
use bytes::Bytes;
use commonware_codec::{Decode as _, Encode as _};
use commonware_cryptography::ed25519;
use commonware_runtime::{Clock, IoBuf, IoBufs, SinkOf, StreamOf};
use commonware_stream::Upgrader as _;
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use gridsum_aggregator::message::MESSAGE_BYTES_MAX;
use gridsum_protocol::keys::{PublicKey, SigningKey};
use rand::seq::SliceRandom as _;
use std::net::SocketAddr;
use std::time::Duration;

const NAMESPACE: &[u8] = b"gridsum/1 links_STREAM";
/// How far a handshake's timestamp may be from this worker's clock. There is no limit, since a node that starts with a
/// wrong clock needs its links in order to find that out. A replayed handshake still fails, as its sender lacks the
/// ephemeral key, and the rate limits bound its cost.
const CLOCK_SKEW_MAX: Duration = Duration::from_millis(u64::MAX);
/// A dial takes two round trips, which is eight seconds for the farthest peer that the deadline allows for.
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// The part after the connection takes one round trip, or one and a half if a proxy takes the call.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(7);
/// A record is either a ping, or this prefix and a message behind its length, as a varint.
const PING: &[u8] = &[1];
const MESSAGE_PREFIX: [u8; 2] = [0, 0];
const RECORD_BYTES_MAX: u32 = MESSAGE_BYTES_MAX as u32 + 16;

/// Makes connections in one worker's name.
#[derive(Clone)]
pub(super) struct Connector(Cups<Sake<ed25519::PrivateKey>, LinkCipher>);

pub(super) struct Connection<E: LinkRuntime> {
    pub writer: Writer<E>,
    pub reader: Reader<E>,
}

pub(super) struct Writer<E: LinkRuntime>(cups::Sender<LinkCipher, SinkOf<E>>);
pub(super) struct Reader<E: LinkRuntime>(cups::Receiver<LinkCipher, StreamOf<E>>);

/// Why a connection is of no more use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ended {
    /// The other end closed or reset it.
    HungUp,
    /// It stalled, or brought something that is no record.
    Failed,
    /// It has brought too much junk, and the peer is kept out for this long.
    Banned(Duration),
}

impl Connector {
    pub fn new(key: &SigningKey) -> Self {
        let handshake = Sake {
            signer: private_key(key),
            synchrony_bound: CLOCK_SKEW_MAX,
            max_handshake_age: CLOCK_SKEW_MAX,
            version: sake::Version::V1,
        };
        Self(Cups::new(handshake, cups::Version::V1))
    }

    /// Calls a peer at its `host:port`.
    pub async fn dial<E: LinkRuntime>(
        &self,
        context: &E,
        peer: &PublicKey,
        address: &str,
    ) -> Option<Connection<E>> {
        let dial = async {
            let (addresses, peer) = (resolve(context, address).await?, &public_key(peer)?);
            let connect = |address| async move { context.dial(address).await.map_err(drop) };
            let greet = |(sink, stream)| async move {
                let context = context.child("handshake");
                self.0
                    .clone()
                    .dial(context, NAMESPACE, RECORD_BYTES_MAX, peer.clone(), stream, sink)
                    .await
                    .map_err(drop)
            };
            gridsum_connect::dial::race(&addresses, |time| context.sleep(time), connect, greet).await.ok()
        };
        let (sender, receiver) = within(context, DIAL_TIMEOUT, dial).await??;
        Some(Connection { writer: Writer(sender), reader: Reader(receiver) })
    }

    /// Takes a call, and returns who has made it. No cryptography is spent on one whose claimed key is not `is_wanted`.
    pub async fn accept<E: LinkRuntime>(
        &self,
        context: &E,
        (sink, stream): (SinkOf<E>, StreamOf<E>),
        is_wanted: impl FnOnce(PublicKey) -> bool + Send,
    ) -> Option<(PublicKey, Connection<E>)> {
        let screen = |claimed: ed25519::PublicKey| std::future::ready(is_wanted(link_key(&claimed)));
        let listen = self.0.clone().listen(
            context.child("handshake"),
            NAMESPACE,
            RECORD_BYTES_MAX,
            screen,
            stream,
            sink,
        );
        let (peer, sender, receiver) = within(context, HANDSHAKE_TIMEOUT, listen).await?.ok()?;
        Some((link_key(&peer), Connection { writer: Writer(sender), reader: Reader(receiver) }))
    }
}

impl<E: LinkRuntime> Writer<E> {
    /// Copies messages into one buffer, encrypts them there, and writes that.
    pub async fn send(&mut self, messages: impl Iterator<Item = Bytes> + Send) -> Result<(), Ended> {
        Ok(self.0.send_many(messages.map(frame)).await?)
    }

    pub async fn ping(&mut self) -> Result<(), Ended> {
        Ok(self.0.send(PING).await?)
    }
}

impl<E: LinkRuntime> Reader<E> {
    /// The next message, in the buffer in which it was decrypted, or `None` for a ping.
    pub async fn receive(&mut self) -> Result<Option<Bytes>, Ended> {
        let record = self.0.recv().await?.coalesce();
        if record.as_ref() == PING {
            return Ok(None);
        }
        match <([u8; 2], IoBuf)>::decode_cfg(record, &((), (..=MESSAGE_BYTES_MAX).into())) {
            Ok((MESSAGE_PREFIX, message)) => Ok(Some(message.into())),
            _ => Err(Ended::Failed),
        }
    }
}

impl From<cups::Error> for Ended {
    fn from(error: cups::Error) -> Self {
        use commonware_runtime::Error::{RecvFailed, SendFailed};
        match error {
            cups::Error::RecvFailed(RecvFailed) | cups::Error::SendFailed(SendFailed) => Self::HungUp,
            _ => Self::Failed,
        }
    }
}

fn frame(message: Bytes) -> IoBufs {
    [IoBuf::from((MESSAGE_PREFIX, message.len()).encode()), message.into()].into()
}

/// The addresses of a `host:port`.
async fn resolve(context: &impl LinkRuntime, address: &str) -> Option<Vec<SocketAddr>> {
    if let Ok(socket) = address.parse() {
        return Some(vec![socket]);
    }
    let (host, port) = split_address(address)?;
    let mut found = context.resolve(host).await.ok()?;
    // An address can pass a handshake and then carry nothing long, so the next dial should try another.
    found.shuffle(&mut context.child("choice"));
    Some(gridsum_connect::dial::in_turn(found.into_iter().map(|ip| (ip, port).into()).collect()))
}

pub(super) fn split_address(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    Some((host, port.parse().ok()?))
}

async fn within<T>(clock: &impl Clock, time: Duration, work: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        result = work => Some(result),
        () = clock.sleep(time) => None,
    }
}
