//! One thread's sockets, behind the faults and losses of its [`Network`] and the [`Links`] that meters share.

use super::links::{Crossings, Links, token};
use super::network::{Condition, Lossy, Network, Server};
use crate::record::{OwnFigures, Usage};
use anyhow::{Context, Result};
use foldhash::HashMap;
use gridsum_client::now_ms;
use gridsum_meter::exchange::{SharedLink, Token};
use gridsum_os::udp::{Peer, Receiver, Sender, Socket};
use gridsum_protocol::{MeterId, UnixMs};
use rand::rngs::SmallRng;
use rustix::event::{Timespec, epoll};
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

/// IPv4's and UDP's.
pub(super) const HEADER_BYTES: u64 = 28;
/// A delay holds no more than this for one thread. The rest is dropped and counted, as by a full router.
const HELD_DATAGRAMS_MAX: usize = 4 << 20;

/// Sends and receives for many meters, and counts what they would see.
pub(crate) struct Wire {
    pub network: Network,
    pub tally: Tally,
    addresses: Vec<Option<SocketAddr>>,
    conditions: Vec<Condition>,
    sockets: Vec<Socket>,
    /// Names each socket by its position.
    epoll: OwnedFd,
    senders: Vec<Sender>,
    receivers: Vec<Receiver>,
    /// Delayed datagrams, by when they are due and then in order.
    held: BTreeMap<(UnixMs, u64), Transit>,
    held_so_far: u64,
    crossings: Crossings<Transit>,
    sources: HashMap<Token, Ipv4Addr>,
    arrivals: Vec<Arrival>,
    rng: SmallRng,
}

/// A datagram that has reached a meter.
pub(crate) struct Arrival {
    pub from: Server,
    pub time: UnixMs,
    /// That of its request, as a number.
    pub asker: Option<usize>,
    pub bytes: Vec<u8>,
}

struct Transit {
    server: Server,
    /// The socket that it leaves from, or `None` if it is coming in.
    port: Option<usize>,
    token: Option<Token>,
    bytes: Vec<u8>,
    /// Whether a lossy path spares it. A full link does not.
    is_sure: bool,
}

/// What went over a wire.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tally {
    pub figures: OwnFigures,
    /// As each operator sees it, and without headers, like its bytes over TCP.
    pub operators: [Usage; 10],
}

impl Wire {
    pub fn open(network: &Network, source: Ipv4Addr, ports: usize) -> Result<Self> {
        let bind = |_| Socket::bind((source, 0).into());
        let sockets: Vec<_> =
            (0..ports).map(bind).collect::<Result<_, _>>().context("cannot open a UDP socket")?;
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        for (socket, position) in sockets.iter().zip(0..) {
            epoll::add(&epoll, socket, epoll::EventData::new_u64(position), epoll::EventFlags::IN)?;
        }
        let mut network = network.clone();
        let addresses = network.addresses().collect();
        Ok(Self {
            tally: Tally::default(),
            addresses,
            conditions: network.conditions(),
            senders: sockets.iter().map(Sender::new).collect(),
            receivers: sockets.iter().map(Receiver::new).collect(),
            held: BTreeMap::new(),
            held_so_far: 0,
            crossings: Crossings::new(Arc::default()),
            sources: HashMap::default(),
            arrivals: Vec::new(),
            rng: rand::make_rng(),
            sockets,
            epoll,
            network,
        })
    }

    /// Has the datagrams of the meters that are [attached](Self::attach) cross their links.
    pub fn behind(self, links: &Arc<Links>) -> Self {
        Self { crossings: Crossings::new(links.clone()), ..self }
    }

    /// Says whose the datagrams are whose tokens begin with this one.
    pub fn attach(&mut self, token: Token, meter: MeterId) {
        self.crossings.attach(token, meter);
        self.sources.extend(self.network.source(meter).map(|source| (token, source)));
    }

    /// A meter's gateway, if there are any.
    pub fn gateway(&self, meter: MeterId) -> Option<Server> {
        self.network.gateway(meter, self.crossings.links.of(meter).map(|link| link.number))
    }

    /// What a meter is told of its link.
    pub fn setting(&self, meter: MeterId) -> Option<SharedLink> {
        self.crossings.links.of(meter).filter(|_| !self.network.untold).map(|link| link.setting)
    }

    pub fn sockets(&self) -> &[Socket] {
        &self.sockets
    }

    /// Queues a datagram until [`Self::flush`]. Any number picks one of the ports.
    pub fn send(&mut self, port: usize, server: Server, bytes: Vec<u8>, now: UnixMs) {
        self.send_as(false, port, server, bytes, now);
    }

    fn send_as(&mut self, is_sure: bool, port: usize, server: Server, bytes: Vec<u8>, now: UnixMs) {
        self.tally.figures.datagrams.sent += 1;
        self.tally.figures.meter_bytes_out += bytes.len() as u64 + HEADER_BYTES;
        let port = Some(port % self.sockets.len());
        self.cross(Transit { server, port, token: token(&bytes), bytes, is_sure }, now);
    }

    /// The same, but chance does not lose it. A scenario says whom a dying meter reaches, and a checker relies on that.
    pub fn send_surely(&mut self, port: usize, server: Server, bytes: Vec<u8>, now: UnixMs) {
        self.send_as(true, port, server, bytes, now);
    }

    pub fn flush(&mut self) {
        self.senders.iter_mut().for_each(Sender::flush);
    }

    /// Waits at most this long for a datagram, and returns at most a batch from each port.
    pub fn receive(&mut self, timeout: Duration) -> Vec<Arrival> {
        let (mut ready, timeout) =
            (Vec::with_capacity(self.sockets.len()), Timespec::try_from(timeout).unwrap_or_default());
        // A signal only makes the wait shorter.
        let _ = epoll::wait(&self.epoll, rustix::buffer::spare_capacity(&mut ready), Some(&timeout));
        if self.network.faults.has_changed().is_ok_and(|changed| changed) {
            self.conditions = self.network.conditions();
        }
        let mut taken = Vec::new();
        for event in ready {
            for datagram in self.receivers[event.data.u64() as usize].read().into_iter().flatten() {
                let from = self.addresses.iter().position(|address| *address == Some(datagram.from.remote));
                let token = self.crossings.token_of(datagram.from.local, datagram.bytes);
                taken.extend(from.map(|it| (it, token, datagram.bytes.to_vec(), datagram.arrived_ms)));
            }
        }
        for (server, token, bytes, time) in taken {
            if let Some(operator) = self.network.operator(server) {
                self.tally.operators[operator.index()].bytes_out += bytes.len() as u64;
            }
            self.carry(Transit { server, port: None, token, bytes, is_sure: false }, time);
        }
        let now = now_ms();
        while let Some(entry) = self.held.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((due, _), transit) = entry.remove_entry();
            self.deliver(transit, due);
        }
        while let Some((due, transit)) = self.crossings.leave(now) {
            self.go_on(transit, due);
        }
        std::mem::take(&mut self.arrivals)
    }

    /// When a delayed datagram is due.
    pub fn next_due(&self) -> Option<UnixMs> {
        let held = self.held.first_key_value().map(|((due, _), _)| *due);
        held.into_iter().chain(self.crossings.next_due()).min()
    }

    pub fn close(mut self) -> Tally {
        self.flush();
        self.tally.figures.datagrams.dropped += self.senders.iter().map(Sender::unsent).sum::<u64>();
        self.tally
    }

    /// The meter's own link comes first on the way out, and last on the way in.
    fn cross(&mut self, transit: Transit, now: UnixMs) {
        let (bytes, is_up) = (transit.bytes.len() as u64 + HEADER_BYTES, transit.port.is_some());
        match self.crossings.link_of(transit.token) {
            Some(link) => self.crossings.enter(link, now, bytes, is_up, transit),
            None => self.go_on(transit, now),
        }
    }

    fn go_on(&mut self, transit: Transit, time: UnixMs) {
        let Transit { server, port: None, token, bytes, .. } = transit else {
            return self.carry(transit, time);
        };
        self.tally.figures.datagrams.received += 1;
        self.tally.figures.meter_bytes_in += bytes.len() as u64 + HEADER_BYTES;
        let asker = token.map(|it| u32::from_le_bytes(it) as usize);
        self.arrivals.push(Arrival { from: server, time, asker, bytes });
    }

    fn carry(&mut self, mut transit: Transit, now: UnixMs) {
        let Condition { is_cut: false, delay_ms, .. } = self.conditions[transit.server] else { return };
        let lossy = self.network.lossy;
        let lossy = if transit.is_sure { Lossy { lose: 0.0, ..lossy } } else { lossy };
        let mut copies = lossy.copies(&mut self.rng).peekable();
        self.tally.figures.datagrams.lost += u64::from(copies.peek().is_none());
        while let Some(added_ms) = copies.next() {
            let is_last = copies.peek().is_none();
            self.tally.figures.datagrams.duplicated += u64::from(!is_last);
            let bytes = if is_last { std::mem::take(&mut transit.bytes) } else { transit.bytes.clone() };
            let copy = Transit { bytes, ..transit };
            if delay_ms + added_ms == 0 {
                self.deliver(copy, now);
            } else if self.held.len() < HELD_DATAGRAMS_MAX {
                self.held_so_far += 1;
                self.held.insert((now + delay_ms + added_ms, self.held_so_far), copy);
            } else {
                self.tally.figures.datagrams.dropped += 1;
            }
        }
    }

    fn deliver(&mut self, transit: Transit, time: UnixMs) {
        let Condition { is_cut: false, is_down, .. } = self.conditions[transit.server] else { return };
        let Transit { server, port: Some(port), token, bytes, .. } = transit else {
            return self.cross(transit, time);
        };
        let operator = self.network.operator(server);
        if let Some(operator) = operator.filter(|_| !is_down) {
            self.tally.operators[operator.index()].bytes_in += bytes.len() as u64;
        }
        if let Some(remote) = self.addresses[server] {
            let local = if operator.is_none() { self.crossings.source_of(token, &bytes) } else { None };
            let own = || Some((*self.sources.get(&token?)?).into());
            self.senders[port].push(Peer { remote, local: local.or_else(own) }, bytes);
        }
    }
}

impl std::ops::Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let operators = std::array::from_fn(|index| self.operators[index] + other.operators[index]);
        Self { figures: self.figures + other.figures, operators }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_protocol::coap;
    use std::collections::HashSet;
    use std::net::UdpSocket;

    #[test]
    fn each_meter_sends_from_one_of_the_sources_and_is_answered_there() -> Result<()> {
        let keys = crate::keys::Keys { seed: 0, threshold: gridsum_protocol::Threshold::new(4)? };
        let node = UdpSocket::bind("127.0.0.1:0")?;
        node.set_read_timeout(Some(Duration::from_secs(60)))?;
        let url = format!("http://{}", node.local_addr()?);
        let committee =
            keys.rehearsal(Default::default(), 1, |_, _| ("127.0.0.1:1".into(), url.clone())).sign()?;
        let network = Network { sources: Some(5), ..Network::of(&committee)? };
        let (mut wire, mut seen) = (Wire::open(&network, Ipv4Addr::UNSPECIFIED, 1)?, HashSet::new());
        for number in 0..100u32 {
            let (meter, token, mut buffer) = (u64::from(number % 50), number.to_le_bytes(), [0; 100]);
            wire.attach(token, meter);
            wire.send(0, 0, coap::request(0, &token, Vec::new()), 0);
            wire.flush();
            let (length, from) = node.recv_from(&mut buffer)?;
            node.send_to(&buffer[..length], from)?;
            assert_eq!(wire.receive(Duration::from_secs(60)).len(), 1);
            seen.insert((meter, from.ip()));
        }
        assert_eq!((seen.len(), HashSet::<_>::from_iter(seen.iter().map(|it| it.1)).len()), (50, 5));
        Ok(())
    }
}
