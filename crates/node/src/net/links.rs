//! Real links: Commonware's authenticated, encrypted connections.

use super::Transport;
use anyhow::Context as _;
use bytes::Bytes;
use commonware_codec::DecodeFixed;
use commonware_cryptography::{ChaCha20Poly1305, ed25519};
use commonware_p2p::authenticated::lookup;
use commonware_p2p::{Address, AddressableManager, Ingress, Receiver as _, Recipients, Sender as _};
use commonware_runtime::tokio::Context;
use commonware_runtime::{Handle, Quota};
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::ordered::Map;
use commonware_utils::{Hostname, NZU32, NZUsize};
use gridsum_aggregator::message::MESSAGE_BYTES_MAX;
use gridsum_protocol::committee::WORKERS_MAX;
use gridsum_protocol::keys::{PublicKey, SigningKey};
use parking_lot::Mutex;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

/// Handshakes carry the time, against replay. A clock this far off should not cost a node its links.
const CLOCK_SKEW_MAX: Duration = Duration::from_secs(3600);

/// A worker's connections to its peers.
pub(crate) struct Links {
    pub transport: Arc<dyn Transport>,
    receiver: lookup::Receiver<ed25519::PublicKey>,
    network: Handle<()>,
    /// The network stops if this is dropped.
    directory: lookup::Oracle<ed25519::PublicKey>,
    /// Counts the sets of peers that the directory has been given.
    editions: u64,
}

impl Links {
    /// Listens, for nobody so far.
    pub fn open(context: Context, key: &SigningKey, listen: SocketAddr) -> anyhow::Result<Self> {
        // The network only panics, and later, if its port is taken.
        drop(
            std::net::TcpListener::bind(listen)
                .with_context(|| format!("cannot listen for peers on {listen}; change peer_listen"))?,
        );
        let handshake = Sake {
            signer: private_key(key),
            synchrony_bound: CLOCK_SKEW_MAX,
            max_handshake_age: CLOCK_SKEW_MAX,
            version: sake::Version::V1,
        };
        let handshake = Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1);
        let config = lookup::Config {
            bypass_ip_check: true,
            dial_frequency: Duration::from_millis(50),
            dial_timeout: Duration::from_secs(3),
            // A peer that is being dialled cannot dial in, and the next dial comes one or two of these later. If a
            // handshake outlasts that, two peers turn each other away for ever.
            peer_connection_cooldown: Duration::from_millis(1000),
            ping_frequency: Duration::from_secs(1),
            block_duration: Duration::from_secs(5),
            allowed_handshake_rate_per_ip: Quota::per_second(NZU32!(128)),
            tracked_peer_sets: NZUsize!(1),
            ..lookup::Config::local(
                handshake,
                b"gridsum/1 links",
                listen,
                NZUsize!(2 * (WORKERS_MAX + 50)),
                MESSAGE_BYTES_MAX as u32,
                NZUsize!(256),
            )
        };
        let (mut network, directory) = lookup::Network::new(context, config);
        let (sender, receiver) =
            network.register(0, Quota::per_second(NZU32!(4000)).allow_burst(NZU32!(256)));
        Ok(Self {
            transport: Arc::new(Sender(Mutex::new(sender))),
            receiver,
            network: network.start(),
            directory,
            editions: 0,
        })
    }

    /// Listens for these peers and dials them, each at its `host:port`. Any other is cut off and kept out.
    pub fn admit<'a>(&mut self, peers: impl Iterator<Item = (&'a PublicKey, &'a String)>) {
        let entry = |(key, address): (_, &String)| {
            let parsed = parse_address(address).or_else(|| {
                tracing::error!(address, "a peer's address is not host:port, so it will have to dial us");
                parse_address("0.0.0.0:0")
            });
            public_key(key).zip(parsed)
        };
        self.directory.track(self.editions, Map::from_iter_dedup(peers.filter_map(entry)));
        self.editions += 1;
    }

    /// The next message from any peer, or `None` if the network has failed.
    pub async fn receive(&mut self) -> Option<(PublicKey, Bytes)> {
        tokio::select! {
            message = self.receiver.recv() => message.ok().map(|(from, bytes)| (link_key(&from), bytes.into())),
            _ = &mut self.network => None,
        }
    }
}

struct Sender(Mutex<lookup::Sender<ed25519::PublicKey, Context>>);

impl Transport for Sender {
    fn send(&self, to: &[PublicKey], bytes: Bytes, urgent: bool) {
        if bytes.len() <= MESSAGE_BYTES_MAX {
            let to = Recipients::Some(to.iter().filter_map(public_key).collect());
            self.0.lock().send(to, bytes, urgent);
        }
    }
}

fn parse_address(address: &str) -> Option<Address> {
    if let Ok(socket) = address.parse() {
        return Some(Address::Symmetric(socket));
    }
    let (host, port) = address.rsplit_once(':')?;
    let ingress = Ingress::Dns { host: Hostname::new(host).ok()?, port: port.parse().ok()? };
    Some(Address::Asymmetric { ingress, egress: (Ipv4Addr::UNSPECIFIED, 0).into() })
}

pub(crate) fn private_key(key: &SigningKey) -> ed25519::PrivateKey {
    ed25519::PrivateKey::decode_fixed(*key.seed()).expect("any 32 bytes are an Ed25519 seed")
}

pub(crate) fn public_key(key: &PublicKey) -> Option<ed25519::PublicKey> {
    ed25519::PublicKey::decode_fixed(key.0).ok()
}

pub(crate) fn link_key(key: &ed25519::PublicKey) -> PublicKey {
    PublicKey(std::array::from_fn(|i| key[i]))
}
