//! Faults of the network, without root: a TCP proxy on each link that some fault touches, and on no other.
//!
//! Meters' datagrams go around the proxies, and their senders act the faults out: see [`crate::fleet::Network`].

use super::Port;
use crate::scenario::{Fault, FaultKind};
use bytes::{Bytes, BytesMut};
use gridsum_protocol::{Operator, Slice};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

const CHUNK_BYTES: usize = 64 << 10;
/// So at most 64 MB are on their way in one direction of a connection.
const CHUNKS_IN_FLIGHT: usize = 1024;

/// The way to one worker from another, or with no `from` from meters and readers.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Link {
    pub from: Option<(Operator, Slice)>,
    pub to: (Operator, Slice),
    pub slices: Slice,
}

impl Link {
    pub fn is_touched(&self, fault: &Fault) -> bool {
        let hit = |(operator, slice)| fault.hits(operator, slice, self.slices);
        let either = hit(self.to) || self.from.is_some_and(hit);
        match (fault.kind, self.from) {
            (FaultKind::Partition, Some((from, _))) => {
                either && fault.nodes.contains(from) != fault.nodes.contains(self.to.0)
            }
            // A fault on a whole node leaves the links between its workers alone.
            (FaultKind::Isolate | FaultKind::Slow(_), from) => {
                either && (fault.worker.is_some() || from.is_none_or(|(from, _)| from != self.to.0))
            }
            _ => false,
        }
    }

    pub fn is_cut(&self, active: &[Fault]) -> bool {
        active.iter().any(|fault| !matches!(fault.kind, FaultKind::Slow(_)) && self.is_touched(fault))
    }

    pub fn delay(&self, active: &[Fault]) -> Duration {
        let delay = |fault: &Fault| match fault.kind {
            FaultKind::Slow(ms) if self.is_touched(fault) => Duration::from_millis(ms.cast_unsigned()),
            _ => Duration::ZERO,
        };
        active.iter().map(delay).sum()
    }
}

/// All the proxies of a testbed. Dropping it closes them.
pub(super) struct Proxies {
    active: watch::Receiver<Vec<Fault>>,
    tasks: JoinSet<()>,
    ports: Vec<Port>,
}

impl Proxies {
    /// `active` holds the faults that are in force.
    pub fn new(active: watch::Receiver<Vec<Fault>>) -> Self {
        Self { active, tasks: JoinSet::new(), ports: Vec::new() }
    }

    /// Returns the address that leads to `target` through this link.
    pub async fn open(&mut self, link: Link, target: SocketAddr) -> io::Result<SocketAddr> {
        // The way from meters becomes a worker's URL, to which datagrams are sent too. A port that the kernel picks for
        // TCP may be another program's for UDP.
        let port = link.from.is_none().then(Port::reserve).transpose().map_err(io::Error::other)?;
        let listener =
            TcpListener::bind(port.as_ref().map_or((Ipv4Addr::LOCALHOST, 0).into(), Port::address)).await?;
        let address = listener.local_addr()?;
        self.ports.extend(port);
        self.tasks.spawn(Proxy { link, target, active: self.active.clone() }.serve(listener));
        Ok(address)
    }
}

#[derive(Clone)]
struct Proxy {
    link: Link,
    target: SocketAddr,
    active: watch::Receiver<Vec<Fault>>,
}

impl Proxy {
    async fn serve(self, listener: TcpListener) {
        let mut connections = JoinSet::new();
        loop {
            match listener.accept().await {
                Ok(_) if self.link.is_cut(&self.active.borrow()) => {}
                Ok((near, _)) => _ = connections.spawn(self.clone().connect(near)),
                Err(_) => sleep(Duration::from_millis(50)).await,
            }
            while connections.try_join_next().is_some() {}
        }
    }

    async fn connect(self, near: TcpStream) -> io::Result<()> {
        let far = TcpStream::connect(self.target).await?;
        near.set_nodelay(true)?;
        far.set_nodelay(true)?;
        let ((near_in, near_out), (far_in, far_out)) = (near.into_split(), far.into_split());
        // Each way ends by itself: when one fails, so does the socket that the other reads.
        let (there, back) = tokio::join!(self.carry(near_in, far_out), self.carry(far_in, near_out));
        there.and(back)
    }

    /// A cut link goes silent, as a real one does: nobody is told, and what was sent arrives when it heals.
    async fn carry(&self, mut from: OwnedReadHalf, mut to: OwnedWriteHalf) -> io::Result<()> {
        let (sender, mut in_flight) = mpsc::channel::<(Instant, Bytes)>(CHUNKS_IN_FLIGHT);
        let read = async move {
            let mut buffer = BytesMut::new();
            loop {
                if buffer.capacity() < CHUNK_BYTES / 4 {
                    buffer.reserve(CHUNK_BYTES);
                }
                // An empty chunk stands for the end, which travels like the rest.
                let ended = from.read_buf(&mut buffer).await.unwrap_or(0) == 0;
                let due = Instant::now() + self.link.delay(&self.active.borrow());
                if sender.send((due, buffer.split().freeze())).await.is_err() || ended {
                    return Ok(());
                }
            }
        };
        let write = async {
            let mut active = self.active.clone();
            while let Some((due, chunk)) = in_flight.recv().await {
                if due > Instant::now() {
                    sleep_until(due).await;
                }
                active.wait_for(|active| !self.link.is_cut(active)).await.map_err(io::Error::other)?;
                to.write_all(&chunk).await?;
            }
            to.shutdown().await
        };
        tokio::try_join!(read, write).map(|_| ())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn link(from: Option<(u8, Slice)>, to: (u8, Slice)) -> Link {
        let worker = |(operator, slice)| (Operator(operator), slice);
        Link { from: from.map(worker), to: worker(to), slices: 2 }
    }

    fn fault(fields: &str) -> Fault {
        format!("at_s=0, nodes=[1,2], {fields}").parse().unwrap()
    }

    #[test]
    fn each_fault_touches_the_links_that_it_should() {
        let links = [
            link(None, (1, 0)),
            link(Some((1, 1)), (1, 0)),
            link(Some((2, 0)), (1, 0)),
            link(Some((3, 0)), (1, 0)),
            link(Some((1, 1)), (3, 1)),
            link(Some((4, 0)), (3, 0)),
        ];
        let touched = |fields| links.map(|link| u8::from(link.is_touched(&fault(fields))));
        assert_eq!(touched("kind='partition'"), [0, 0, 0, 1, 1, 0]);
        assert_eq!(touched("kind='isolate'"), [1, 0, 1, 1, 1, 0]);
        assert_eq!(touched("kind='isolate', worker=1"), [0, 1, 0, 0, 1, 0]);
        assert_eq!(touched("kind='slow', delay_ms=5"), [1, 0, 1, 1, 1, 0]);
        assert_eq!(touched("kind='kill'"), [0; 6]);
    }

    #[tokio::test]
    async fn a_cut_link_holds_its_bytes_until_it_heals_and_a_slow_one_delays_them() {
        let (faults, active) = watch::channel(Vec::new());
        let mut proxies = Proxies::new(active);
        let server = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let address = proxies.open(link(None, (1, 0)), server.local_addr().unwrap()).await.unwrap();
        let mut near = TcpStream::connect(address).await.unwrap();
        let (mut far, _) = server.accept().await.unwrap();

        faults.send_replace(vec![fault("kind='isolate'")]);
        near.write_u8(7).await.unwrap();
        assert!(tokio::time::timeout(Duration::from_millis(100), far.read_u8()).await.is_err());
        faults.send_replace(vec![fault("kind='slow', delay_ms=60")]);
        assert_eq!(far.read_u8().await.unwrap(), 7);

        let start = Instant::now();
        far.write_u8(8).await.unwrap();
        assert_eq!(near.read_u8().await.unwrap(), 8);
        assert!(start.elapsed() >= Duration::from_millis(60));
    }
}
