//! Real links: an authenticated, encrypted TCP `connection` with each peer.
//!
//! Each `link` is one task, with its own `queue` and its own limit on reading, so no peer can hold up another. A message
//! goes from its sender's thread straight into that queue, and from the socket straight into the receiver's inbox.

mod cipher;
mod connection;
mod link;
mod queue;
#[cfg(test)]
mod tests;

use super::screen::{HANDSHAKES_MAX, KnownAddresses};
use crate::Runtime;
use crate::peers::Transport;
use crate::worker::runtime::Context;
use anyhow::Context as _;
use bytes::Bytes;
use commonware_runtime::{Listener as _, Network, Resolver};
use connection::{Connection, Connector, split_address};
use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use gridsum_aggregator::message::MESSAGE_BYTES_MAX;
use gridsum_protocol::keys::{PublicKey, SigningKey};
use link::{Link, Outlet};
use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Semaphore, mpsc, watch};

/// How long to wait when no call can be taken, as when the process is out of files.
const ACCEPT_RETRY: Duration = Duration::from_millis(10);

/// A runtime that has sockets too.
pub trait LinkRuntime: Runtime + Network + Resolver {}

impl<E: Runtime + Network + Resolver> LinkRuntime for E {}

type Deliver = dyn Fn(PublicKey, Bytes) + Send + Sync;

/// A worker's connections to its peers.
pub struct Links<E: LinkRuntime> {
    me: PublicKey,
    listen: SocketAddr,
    connector: Connector,
    peers: Arc<Peers<E>>,
    known_addresses: KnownAddresses,
}

struct Peers<E: LinkRuntime>(RwLock<BTreeMap<PublicKey, Peer<E>>>);

/// The ways into a link's task, which ends when this is dropped.
struct Peer<E: LinkRuntime> {
    outlet: Arc<Outlet>,
    address: watch::Sender<String>,
    calls: mpsc::Sender<Connection<E>>,
}

impl Links<Context> {
    /// Links for a real socket. The runtime's listener is told the peers' addresses, so that it lets them through ahead
    /// of strangers.
    pub(crate) fn open(context: &Context, key: &SigningKey, listen: SocketAddr) -> anyhow::Result<Self> {
        // The port is tried here first, because the runtime would not say why it cannot be had.
        drop(
            gridsum_os::udp::listen(listen)
                .with_context(|| format!("cannot listen for peers on {listen}; change peer_listen"))?,
        );
        Ok(Self { known_addresses: context.known_addresses(), ..Self::new(key, listen) })
    }
}

impl<E: LinkRuntime> Links<E> {
    /// No link forms until [`Self::run`].
    pub fn new(key: &SigningKey, listen: SocketAddr) -> Self {
        let (peers, known_addresses) = (Arc::new(Peers(RwLock::default())), KnownAddresses::default());
        Self { me: key.public(), listen, connector: Connector::new(key), peers, known_addresses }
    }

    /// The way out.
    pub fn transport(&self) -> Arc<dyn Transport> {
        self.peers.clone()
    }

    /// Keeps links with the `wanted` peers, and cuts off any other. It ends only if it fails.
    ///
    /// `route` gives the `host:port` to dial for a peer's key and its listed address. `deliver` is called with each message
    /// in its link's own task, and must not wait.
    pub async fn run(
        self,
        context: E,
        mut wanted: watch::Receiver<BTreeMap<PublicKey, String>>,
        route: impl Fn(&PublicKey, &String) -> Option<String>,
        deliver: impl Fn(PublicKey, Bytes) + Send + Sync + 'static,
    ) -> anyhow::Result<Infallible> {
        let listener = context.bind(self.listen).await.context("cannot listen for peers")?;
        let (connector, peers, deliver) = (self.connector.clone(), self.peers.clone(), Arc::new(deliver));
        let mut tasks = FuturesUnordered::new();
        tasks
            .push(context.child("listener").spawn(|context| take_calls(context, listener, connector, peers)));
        wanted.mark_changed();
        loop {
            tokio::select! {
                biased;
                Some(ended) = tasks.next() => ended.context("a task has failed")?,
                Ok(()) = wanted.changed() => {
                    let wanted = wanted.borrow_and_update().clone();
                    self.peers.0.write().retain(|key, _| wanted.contains_key(key));
                    for (&key, listed) in wanted.iter().filter(|(key, _)| **key != self.me) {
                        if let Some(address) = route(&key, listed) {
                            tasks.extend(self.admit(&context, key, address, deliver.clone()));
                        }
                    }
                }
            }
        }
    }

    /// Notes where a peer is to be dialled. If it is new, this starts its link's task.
    fn admit(
        &self,
        context: &E,
        peer: PublicKey,
        address: String,
        deliver: Arc<Deliver>,
    ) -> Option<commonware_runtime::Handle<()>> {
        if let Ok(socket) = address.parse::<SocketAddr>() {
            self.known_addresses.set(&address, &[socket.ip()]);
        } else if split_address(&address).is_none() {
            tracing::error!(address, "a peer's address is not host:port, so it will have to dial us");
        }
        if let Some(known) = self.peers.0.read().get(&peer) {
            known.address.send_replace(address);
            return None;
        }
        let ((address, mut changes), (calls, incoming)) = (watch::channel(address), mpsc::channel(1));
        let (connector, outlet) = (self.connector.clone(), Arc::<Outlet>::default());
        self.peers.0.write().insert(peer, Peer { outlet: outlet.clone(), address, calls });
        let link = Link {
            peer,
            has_lower_key: self.me < peer,
            address: changes.clone(),
            connector,
            outlet,
            deliver,
        };
        Some(context.child("link").spawn(async move |context| {
            tokio::select! {
                biased;
                () = async { while changes.changed().await.is_ok() {} } => {}
                () = link.run(context, incoming) => {}
            }
        }))
    }
}

/// Shakes hands with each caller in a task of its own, and gives a peer's connection to its link.
async fn take_calls<E: LinkRuntime>(
    context: E,
    mut listener: E::Listener,
    connector: Connector,
    peers: Arc<Peers<E>>,
) {
    let places = Arc::new(Semaphore::new(HANDSHAKES_MAX as usize));
    loop {
        let Ok((_, sink, stream)) = listener.accept().await else {
            context.sleep(ACCEPT_RETRY).await;
            continue;
        };
        let Ok(place) = places.clone().try_acquire_owned() else { continue };
        let (connector, peers) = (connector.clone(), peers.clone());
        context.child("call").spawn(async move |context| {
            let is_wanted = |key| peers.0.read().get(&key).is_some_and(|peer| peer.outlet.takes_calls());
            if let Some((key, connection)) = connector.accept(&context, (sink, stream), is_wanted).await
                && let Some(peer) = peers.0.read().get(&key)
            {
                let _ = peer.calls.try_send(connection);
            }
            drop(place);
        });
    }
}

impl<E: LinkRuntime> Transport for Peers<E> {
    fn send(&self, to: &[PublicKey], bytes: Bytes, urgent: bool) {
        if bytes.len() <= MESSAGE_BYTES_MAX {
            let peers = self.0.read();
            to.iter().filter_map(|key| peers.get(key)).for_each(|peer| peer.outlet.send(&bytes, urgent));
        }
    }

    fn note_junk(&self, peer: &PublicKey, bytes: usize) {
        if let Some(peer) = self.0.read().get(peer) {
            peer.outlet.note_junk(bytes);
        }
    }

    fn has_hung_up(&self, peer: &PublicKey) -> bool {
        self.0.read().get(peer).is_some_and(|peer| peer.outlet.has_hung_up())
    }
}
