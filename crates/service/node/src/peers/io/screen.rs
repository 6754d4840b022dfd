//! Keeps strangers from using up the handshakes that peers need in order to link.
//!
//! Only so many handshakes may be under way. To accept only listed addresses would shut out a peer that dials from behind
//! a NAT, so the listener limits the rate of new connections instead. Each peer has a limit of its own, for the addresses
//! at which it is dialled, and all other addresses share one. A liar can make its name resolve to any addresses, and still
//! has only its own limit.

use crate::worker::bucket::Bucket;
use crate::worker::runtime::Unscreened;
use commonware_runtime::{Error, Listener};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

/// How many handshakes may be under way. Each is an open file, for 7 s at most.
pub(crate) const HANDSHAKES_MAX: u32 = 2048;
/// The limit that unknown addresses share. It keeps them to a third of [`HANDSHAKES_MAX`].
const STRANGER_CALLS_PER_S: u32 = HANDSHAKES_MAX / 3 / 8;
/// The limit for each peer's addresses. It keeps three liars to under half of [`HANDSHAKES_MAX`].
const PEER_CALLS_PER_S: u32 = 40;
/// How many of a name's addresses are remembered.
const ADDRESSES_PER_PEER_MAX: usize = 16;
const SECOND: Duration = Duration::from_secs(1);

/// The IP addresses of each peer, by the host in its committee file, which is a name or an address.
#[derive(Clone, Default)]
pub(crate) struct KnownAddresses(Arc<Mutex<BTreeMap<String, KnownPeer>>>);

struct KnownPeer {
    addresses: Vec<IpAddr>,
    calls: Bucket,
}

/// A listener that drops new connections beyond those limits.
pub(crate) struct Screen {
    /// One, or one for each family.
    inner: Vec<Unscreened>,
    known_addresses: KnownAddresses,
    stranger_calls: Bucket,
}

impl KnownAddresses {
    /// Replaces the addresses that are known for one peer.
    pub fn set(&self, peer: &str, addresses: &[IpAddr]) {
        let addresses = addresses.iter().take(ADDRESSES_PER_PEER_MAX).map(IpAddr::to_canonical).collect();
        let new = KnownPeer { addresses: Vec::new(), calls: Bucket::new(SECOND) };
        self.0.lock().entry(peer.into()).or_insert(new).addresses = addresses;
    }

    fn admit(&self, now: SystemTime, caller: IpAddr) -> bool {
        let admits = |peer: &mut KnownPeer| {
            peer.addresses.contains(&caller.to_canonical()) && peer.calls.take(now, SECOND / PEER_CALLS_PER_S)
        };
        self.0.lock().values_mut().any(admits)
    }
}

impl Screen {
    pub fn new(inner: Vec<Unscreened>, known_addresses: KnownAddresses) -> Self {
        Self { inner, known_addresses, stranger_calls: Bucket::new(SECOND) }
    }
}

impl Listener for Screen {
    type Sink = <Unscreened as Listener>::Sink;
    type Stream = <Unscreened as Listener>::Stream;

    async fn accept(&mut self) -> Result<(SocketAddr, Self::Sink, Self::Stream), Error> {
        loop {
            let call = futures::future::select_all(self.inner.iter_mut().map(|it| Box::pin(it.accept())));
            let (connection, now) = (call.await.0?, gridsum_os::clock::monotonic());
            if self.known_addresses.admit(now, connection.0.ip())
                || self.stranger_calls.take(now, SECOND / STRANGER_CALLS_PER_S)
            {
                return Ok(connection);
            }
        }
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        self.inner[0].local_addr()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use commonware_runtime::{Network, Resolver, Runner, tokio as runtime};
    use std::time::Instant;
    use tokio::net::TcpSocket;

    #[test]
    fn a_liar_whose_name_has_many_addresses_gets_one_peers_calls_and_pushes_nobody_out() {
        let (known_addresses, now, honest) =
            (KnownAddresses::default(), gridsum_os::clock::monotonic(), IpAddr::from([10, 0, 0, 1]));
        known_addresses.set("honest.example", &[honest]);
        let is_admitted = |host: &u32| {
            let address = IpAddr::from(host.to_be_bytes());
            known_addresses.set("liar.example", &[address, honest]);
            known_addresses.admit(now, address)
        };
        assert_eq!((0..2_000).filter(is_admitted).count(), PEER_CALLS_PER_S as usize);
        assert!(known_addresses.admit(now, honest));
    }

    #[test]
    fn a_crowd_of_strangers_gets_a_trickle_and_a_peer_always_gets_in() {
        let folder = tempfile::tempdir().unwrap();
        runtime::Runner::new(runtime::Config::new().with_storage_directory(folder.path())).start(
            async |inner| {
                let context = crate::worker::runtime::Context::new(inner);
                let mut screen = context.bind(([127, 0, 0, 1], 0).into()).await.unwrap();
                let (address, began) = (screen.local_addr().unwrap(), Instant::now());
                context.resolve("127.0.0.1").await.unwrap();
                let call = async {
                    for host in 0..1000u16 {
                        let (socket, [high, low]) = (TcpSocket::new_v4().unwrap(), host.to_be_bytes());
                        socket.bind(([127, 1, high, low], 0).into()).unwrap();
                        let _ = socket.connect(address).await;
                    }
                    context.dial(address).await.unwrap()
                };
                let answer = async {
                    let mut strangers = 0;
                    loop {
                        let connection = screen.accept().await.unwrap();
                        if connection.0.ip() == address.ip() {
                            // Dropping it resets it, which fails the dial if that has not yet seen its success.
                            break (strangers, connection);
                        }
                        strangers += 1;
                    }
                };
                let (_, (strangers, _)) = tokio::join!(call, answer);
                assert!(
                    (1..=STRANGER_CALLS_PER_S * (began.elapsed().as_secs() as u32 + 2)).contains(&strangers)
                );
            },
        );
    }
}
