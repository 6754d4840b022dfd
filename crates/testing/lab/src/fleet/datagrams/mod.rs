//! Meters that each send their own datagrams, keep their own timers and verify their own acks.
//!
//! A real meter has a processor to itself. Here millions share a few, and verifying five signatures costs ten times
//! as much as all the rest. So the work is split in two. [`Shard`]s send, receive and keep time, and never touch a
//! signature. When a meter holds enough verdicts to be done, its [`transmission`] goes to a verifier, where it may wait
//! for a core without holding up any send. Its answer is dated by when the datagram came.
//!
//! That plays one report's exchange, which is all that a meter sends in a burst on a wide link. On a shared link the rest
//! matters too, so honest meters there are whole [`Devices`].

mod cues;
mod devices;
mod links;
mod network;
mod shard;
mod transmission;
mod verifiers;
mod wire;

pub(crate) use links::Links;
pub use network::{Lossy, Network};
pub(crate) use wire::{Tally, Wire};

use super::Fleet;
use super::fates::Fates;
use super::plan::Send;
use crate::gauge::{self, Gauge, Sockets};
use anyhow::{Result, anyhow};
use devices::Devices;
use gridsum_os::udp::Socket;
use shard::Shard;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use verifiers::Verifiers;

/// Each core gets one, up to this many. Meters whose timers run late lose readings that real ones would not, and a sharp burst
/// before a short cutoff needs the whole machine for some seconds.
const SHARDS_MAX: usize = 32;
/// A fleet this small needs one thread of each kind.
const SENDS_A_THREAD: usize = 1000;
/// A node's kernel shares senders among its sockets by their ports, so it takes many to share them evenly.
const PORTS: usize = 512;
const PORTS_A_SHARD_MAX: usize = 64;

/// The threads that play a fleet's sends as datagrams.
pub(super) struct Datagrams {
    threads: Vec<JoinHandle<Result<Tally>>>,
    /// Kept open, since the kernel's count of what it dropped goes with the socket.
    _sockets: Vec<Socket>,
}

impl Datagrams {
    pub fn launch(fates: &Arc<Fates>, timetable: &[Send], network: &Network) -> Result<Self> {
        gauge::allow_many_files();
        fates.committee.prepare_keys();
        let (cores, sends) = (thread::available_parallelism()?.get(), timetable.len());
        // Enough for the receipts of several seconds, since the verifiers of two shards may be that far apart.
        fates.committee.remember_receipts(sends.min(1 << 20));
        let Fleet { readings, links, .. } = &fates.fleet;
        // No real meter sends its own datagram to each operator.
        let is_real = network.relayed || !network.gateways.is_empty();
        let (mut whole, bare): (Vec<Send>, Vec<_>) = timetable.iter().partition(|send| {
            is_real && send.is_plain && (network.whole || links.of(readings[send.reading].meter).is_some())
        });
        let (mut threads, mut sockets) = (Vec::new(), Vec::new());
        let mut open = |count: usize| {
            let wire = Wire::open(network, Ipv4Addr::UNSPECIFIED, (PORTS / count).min(PORTS_A_SHARD_MAX))?;
            sockets.extend_from_slice(wire.sockets());
            anyhow::Ok(wire.behind(links))
        };
        let needed = |most: usize, sends: &[Send]| most.min(sends.len() / SENDS_A_THREAD).max(1);
        let (most, builder) = (cores.min(SHARDS_MAX), || thread::Builder::new().name("meters".into()));
        // A small fleet costs the nodes nothing, and on a busy machine would only starve.
        let (count, niceness) = (needed(most, &bare), if bare.len() < SENDS_A_THREAD { 0 } else { 19 });
        for index in 0..count {
            let verifiers = Verifiers::start(fates, needed(cores, &bare).div_ceil(count), niceness)?;
            let sends = bare.iter().copied().skip(index).step_by(count).collect();
            let shard = Shard::new(fates.clone(), sends, open(count)?, verifiers);
            threads.push(builder().spawn(move || Ok(shard.run()))?);
        }
        whole.sort_by_key(|send| send.reading);
        let meters = whole.chunk_by(|a, b| readings[a.reading].meter == readings[b.reading].meter);
        let (count, first) = (needed(most, &whole), readings.iter().map(|it| it.interval).min().unwrap_or(0));
        for index in (0..count).filter(|_| !whole.is_empty()) {
            let devices = Devices::new(fates, meters.clone().skip(index).step_by(count), first, open(count)?);
            threads.push(builder().spawn(move || devices.run())?);
        }
        Ok(Self { threads, _sockets: sockets })
    }

    /// Waits for the threads of a running fleet that has been stopped.
    pub fn join(mut self) -> Result<Tally> {
        let mut tally = Tally::default();
        for thread in self.threads.drain(..) {
            tally = tally + thread.join().map_err(|_| anyhow!("a thread of the fleet panicked"))??;
        }
        let dropped = &mut tally.figures.datagrams.dropped;
        *dropped += Gauge::new(std::process::id()).read(&Sockets::sample()).datagrams_dropped;
        if *dropped > 0 {
            tracing::warn!(
                "the fleet's own sockets dropped {dropped} datagrams; give it more cores, or raise net.core.rmem_max"
            );
        }
        Ok(tally)
    }
}
