//! Real links: Commonware's authenticated, encrypted connections.
//!
//! The library turns away a peer that it is itself dialling, so on a slow link two workers that both keep dialling
//! never connect. Of each pair, the one with the lower key dials. The other tries only now and then, in case it has
//! moved or cannot be reached at its address.

use super::Transport;
use super::screen::{HANDSHAKES_MAX, KnownAddresses};
use crate::Runtime;
use crate::runtime::Context;
use anyhow::Context as _;
use bytes::Bytes;
use commonware_codec::DecodeFixed;
use commonware_cryptography::{ChaCha20Poly1305, Signer as _, ed25519};
use commonware_p2p::authenticated::lookup;
use commonware_p2p::{Address, AddressableManager, AddressableTrackedPeers, Ingress, Recipients};
use commonware_p2p::{Receiver as _, Sender as _};
use commonware_runtime::{Handle, Network, Quota, Resolver};
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::ordered::Map;
use commonware_utils::{Hostname, NZU32, NZUsize};
use futures::future::BoxFuture;
use gridsum_aggregator::message::MESSAGE_BYTES_MAX;
use gridsum_protocol::committee::WORKERS_MAX;
use gridsum_protocol::keys::{PublicKey, SigningKey};
use parking_lot::Mutex;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

/// How far a handshake's timestamp may be from this worker's clock. There is no limit, since a node that starts with a
/// wrong clock needs its links in order to find that out. A replayed handshake still fails, as its sender lacks the
/// ephemeral key, and the rate limits bound its cost.
const CLOCK_SKEW_MAX: Duration = Duration::from_millis(u64::MAX);
/// A dial takes two round trips, which is eight seconds for the farthest peer that the deadline allows for.
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
/// The part after the connection takes one round trip, or one and a half if a proxy takes the call.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(7);
/// The phase in which only the worker with the lower key dials. It is long enough for the other's last dial to fail,
/// and for a whole handshake after that.
const ONE_DIALS: Duration = DIAL_TIMEOUT.saturating_mul(2);
/// The phase in which both dial. It is long enough to dial every peer once.
const BOTH_DIAL: Duration = Duration::from_secs(2);

/// A worker's connections to its peers.
pub struct Links<E> {
    /// The way out.
    pub transport: Arc<dyn Transport>,
    clock: E,
    receiver: lookup::Receiver<ed25519::PublicKey>,
    network: Handle<()>,
    /// The network stops if this is dropped.
    directory: lookup::Oracle<ed25519::PublicKey>,
    /// Counts the sets of peers that the directory has been given.
    editions: u64,
    me: ed25519::PublicKey,
    known_addresses: KnownAddresses,
    peers: Vec<(ed25519::PublicKey, Address)>,
    /// Whether peers with lower keys are being dialled too, and when that changes.
    dialling_all: bool,
    next_turn: BoxFuture<'static, ()>,
}

impl Links<Context> {
    /// Listens on a real socket. The listener is told the peers' addresses, so that it lets them through ahead of
    /// strangers.
    pub(crate) fn open(context: Context, key: &SigningKey, listen: SocketAddr) -> anyhow::Result<Self> {
        // The port is tried here first, because the library would only panic, and later, if it were taken.
        drop(
            std::net::TcpListener::bind(listen)
                .with_context(|| format!("cannot listen for peers on {listen}; change peer_listen"))?,
        );
        Ok(Self { known_addresses: context.known_addresses(), ..Self::new(context, key, listen) })
    }
}

impl<E: Runtime + Network + Resolver> Links<E> {
    /// Starts the network with no peers. It accepts no link until [`Self::admit`] names some.
    pub fn new(context: E, key: &SigningKey, listen: SocketAddr) -> Self {
        let signer = private_key(key);
        let me = signer.public_key();
        let handshake = Sake {
            signer,
            synchrony_bound: CLOCK_SKEW_MAX,
            max_handshake_age: CLOCK_SKEW_MAX,
            version: sake::Version::V1,
        };
        let handshake = Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1);
        let config = lookup::Config {
            bypass_ip_check: true,
            dial_frequency: Duration::from_millis(50),
            dial_timeout: DIAL_TIMEOUT,
            handshake_timeout: HANDSHAKE_TIMEOUT,
            peer_connection_cooldown: Duration::from_millis(500),
            ping_frequency: Duration::from_secs(1),
            block_duration: Duration::from_secs(5),
            allowed_handshake_rate_per_ip: Quota::per_second(NZU32!(128)),
            max_concurrent_handshakes: NZU32!(HANDSHAKES_MAX),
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
        let clock = context.child("turns");
        let (mut network, directory) = lookup::Network::new(context, config);
        let (sender, receiver) =
            network.register(0, Quota::per_second(NZU32!(4000)).allow_burst(NZU32!(256)));
        Self {
            transport: Arc::new(LinkSender(Mutex::new(sender))),
            receiver,
            network: network.start(),
            directory,
            editions: 0,
            me,
            known_addresses: KnownAddresses::default(),
            peers: Vec::new(),
            dialling_all: false,
            next_turn: Box::pin(clock.sleep(ONE_DIALS)),
            clock,
        }
    }

    /// Keeps links with these peers, each at its `host:port`. Any other is cut off and kept out.
    pub fn admit<'a>(&mut self, peers: impl Iterator<Item = (&'a PublicKey, &'a String)>) {
        let entry = |(key, address): (_, &String)| {
            if let Ok(socket) = address.parse::<SocketAddr>() {
                self.known_addresses.set(address, &[socket.ip()]);
            }
            let parsed = parse_address(address).or_else(|| {
                tracing::error!(address, "a peer's address is not host:port, so it will have to dial us");
                parse_address("0.0.0.0:0")
            });
            public_key(key).zip(parsed)
        };
        self.peers = peers.filter_map(entry).collect();
        self.tell_directory();
    }

    /// The next message from any peer, or `None` if the network has failed.
    pub async fn receive(&mut self) -> Option<(PublicKey, Bytes)> {
        loop {
            tokio::select! {
                // The fixed order makes a simulated run replay exactly, and keeps a flood of messages from delaying the
                // next phase of dialling.
                biased;
                _ = &mut self.network => return None,
                () = &mut self.next_turn => self.take_turn(),
                message = self.receiver.recv() => {
                    return message.ok().map(|(from, bytes)| (link_key(&from), bytes.into()));
                }
            }
        }
    }

    fn take_turn(&mut self) {
        self.dialling_all = !self.dialling_all;
        let turn = if self.dialling_all { BOTH_DIAL } else { ONE_DIALS };
        self.next_turn = Box::pin(self.clock.sleep(turn));
        self.tell_directory();
    }

    /// Tells the library which peers to dial, and which only to accept. Links that are up stay up, whoever dialled.
    fn tell_directory(&mut self) {
        let (dialled, awaited): (Vec<_>, _) =
            self.peers.iter().cloned().partition(|(key, _)| self.dialling_all || self.me < *key);
        let peers =
            AddressableTrackedPeers::new(Map::from_iter_dedup(dialled), Map::from_iter_dedup(awaited));
        self.directory.track(self.editions, peers);
        self.editions += 1;
    }
}

struct LinkSender<E: Runtime>(Mutex<lookup::Sender<ed25519::PublicKey, E>>);

impl<E: Runtime> Transport for LinkSender<E> {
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

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Runner as _, Supervisor as _, tokio as runtime};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
    use tokio::net::{TcpListener, TcpSocket, TcpStream};
    use tokio::time::{sleep, timeout};

    /// While this is held the kernel gives its port to nobody, but a listener that names the port can have it.
    fn reserve_port() -> TcpSocket {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind((Ipv4Addr::UNSPECIFIED, 0).into()).unwrap();
        socket
    }

    /// Returns an address that leads to `target`, with this delay each way. With none, it hangs up on callers.
    async fn road_to(target: SocketAddr, delay: Option<Duration>) -> String {
        async fn carry(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, delay: Duration) {
            let mut buffer = vec![0; 1 << 16];
            loop {
                let count = from.read(&mut buffer).await.unwrap_or(0);
                sleep(delay).await;
                if count == 0 || to.write_all(&buffer[..count]).await.is_err() {
                    return;
                }
            }
        }
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                if let (Some(delay), Ok(far)) = (delay, TcpStream::connect(target).await) {
                    let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
                    tokio::spawn(carry(near_in, far_out, delay));
                    tokio::spawn(carry(far_in, near_out, delay));
                }
            }
        });
        address
    }

    /// Fails unless two workers come to hear each other. The delays are on the way to the lower key, then the higher.
    fn assert_linked(delays: [Option<Duration>; 2]) {
        let folder = tempfile::tempdir().unwrap();
        let runner = runtime::Runner::new(runtime::Config::new().with_storage_directory(folder.path()));
        runner.start(async |context| {
            let mut keys = [1, 2].map(|seed| SigningKey::from_seed(&[seed; 32]));
            keys.sort_by_key(|key| private_key(key).public_key());
            let reserved = [reserve_port(), reserve_port()];
            let address =
                |socket: &TcpSocket| (Ipv4Addr::LOCALHOST, socket.local_addr().unwrap().port()).into();
            let ports = reserved.each_ref().map(address);
            let roads = [road_to(ports[0], delays[0]).await, road_to(ports[1], delays[1]).await];
            let hear = async |name, me: usize| {
                let mut links = Links::open(Context::new(context.child(name)), &keys[me], ports[me]).unwrap();
                let peer = keys[1 - me].public();
                links.admit([(&peer, &roads[1 - me])].into_iter());
                loop {
                    links.transport.send(&[peer], Bytes::from_static(b"hello"), false);
                    if timeout(Duration::from_millis(200), links.receive())
                        .await
                        .is_ok_and(|got| got.is_some())
                    {
                        return;
                    }
                }
            };
            let either = async {
                tokio::select! {
                    () = hear("lower", 0) => {}
                    () = hear("higher", 1) => {}
                }
            };
            timeout(Duration::from_secs(120), either).await.expect("the link never formed");
        });
    }

    #[test]
    fn two_workers_that_start_together_on_a_slow_link_connect() {
        assert_linked([Some(Duration::from_millis(1100)); 2]);
    }

    #[test]
    fn two_workers_that_are_two_seconds_apart_connect() {
        assert_linked([Some(Duration::from_secs(2)); 2]);
    }

    #[test]
    fn either_may_be_the_one_that_cannot_be_dialled() {
        assert_linked([None, Some(Duration::ZERO)]);
        assert_linked([Some(Duration::ZERO), None]);
    }
}
