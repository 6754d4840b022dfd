//! One thread's sockets, behind the faults and losses of its [`Network`].

use super::network::{Condition, Network, Server};
use crate::record::{OwnFigures, Usage};
use anyhow::{Context, Result};
use gridsum_client::now_ms;
use gridsum_protocol::UnixMs;
use gridsum_udp::{Receiver, Sender, Socket};
use rand::rngs::SmallRng;
use rustix::event::{Timespec, epoll};
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::OwnedFd;
use std::time::Duration;

/// IPv4's and UDP's.
const HEADER_BYTES: u64 = 28;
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
    arrivals: Vec<Arrival>,
    rng: SmallRng,
}

/// A datagram that has reached a meter.
pub(crate) struct Arrival {
    pub from: Server,
    pub time: UnixMs,
    pub bytes: Vec<u8>,
}

struct Transit {
    server: Server,
    /// The socket that it leaves from, or `None` if it is coming in.
    port: Option<usize>,
    bytes: Vec<u8>,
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
            arrivals: Vec::new(),
            rng: rand::make_rng(),
            sockets,
            epoll,
            network,
        })
    }

    pub fn sockets(&self) -> &[Socket] {
        &self.sockets
    }

    /// Queues a datagram until [`Self::flush`]. Any number picks one of the ports.
    pub fn send(&mut self, port: usize, server: Server, bytes: Vec<u8>, now: UnixMs) {
        self.tally.figures.datagrams.sent += 1;
        self.tally.figures.meter_bytes_out += bytes.len() as u64 + HEADER_BYTES;
        self.carry(Transit { server, port: Some(port % self.sockets.len()), bytes }, now);
    }

    /// The same, but chance does not lose it. A scenario says whom a dying meter reaches, and a checker relies on that.
    pub fn send_surely(&mut self, port: usize, server: Server, bytes: Vec<u8>, now: UnixMs) {
        let lose = std::mem::take(&mut self.network.lossy.lose);
        self.send(port, server, bytes, now);
        self.network.lossy.lose = lose;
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
                taken.extend(from.map(|server| (server, datagram.bytes.to_vec(), datagram.arrived_ms)));
            }
        }
        for (server, bytes, time) in taken {
            if let Some(operator) = self.network.operator(server) {
                self.tally.operators[operator.index()].bytes_out += bytes.len() as u64;
            }
            self.carry(Transit { server, port: None, bytes }, time);
        }
        let now = now_ms();
        while let Some(entry) = self.held.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((due, _), transit) = entry.remove_entry();
            self.deliver(transit, due);
        }
        std::mem::take(&mut self.arrivals)
    }

    /// When a delayed datagram is due.
    pub fn next_due(&self) -> Option<UnixMs> {
        self.held.first_key_value().map(|((due, _), _)| *due)
    }

    pub fn close(mut self) -> Tally {
        self.flush();
        self.tally.figures.datagrams.dropped += self.senders.iter().map(Sender::unsent).sum::<u64>();
        self.tally
    }

    fn carry(&mut self, mut transit: Transit, now: UnixMs) {
        let Condition { is_cut: false, delay_ms, .. } = self.conditions[transit.server] else { return };
        let mut copies = self.network.lossy.copies(&mut self.rng).peekable();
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

    fn deliver(&mut self, Transit { server, port, bytes }: Transit, time: UnixMs) {
        let Condition { is_cut: false, is_down, .. } = self.conditions[server] else { return };
        let Some(port) = port else {
            self.tally.figures.datagrams.received += 1;
            self.tally.figures.meter_bytes_in += bytes.len() as u64 + HEADER_BYTES;
            return self.arrivals.push(Arrival { from: server, time, bytes });
        };
        if let Some(operator) = self.network.operator(server).filter(|_| !is_down) {
            self.tally.operators[operator.index()].bytes_in += bytes.len() as u64;
        }
        if let Some(address) = self.addresses[server] {
            self.senders[port].push(address, bytes);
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
