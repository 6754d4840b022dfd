//! Meters that each send their own datagrams, keep their own timers and verify their own acks.
//!
//! A real meter has a processor to itself. Here millions share a few, and verifying five signatures costs ten times
//! as much as all the rest. So the work is split in two. [`Shard`]s send, receive and keep time, and never touch a
//! signature. When a meter holds enough verdicts to be done, its [`transmission`] goes to a verifier, where it may wait
//! for a core without holding up any send. Its answer is dated by when the datagram came.

mod links;
mod network;
mod shard;
mod transmission;
mod upkeep;
mod verifiers;
mod wire;

pub(crate) use links::Links;
pub use network::{Lossy, Network};
pub(crate) use wire::{Tally, Wire};

use super::fates::Fates;
use super::plan::Send;
use crate::gauge::{self, Gauge, Sockets};
use anyhow::{Result, anyhow};
use gridsum_udp::Socket;
use shard::Shard;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use upkeep::Upkeep;
use verifiers::Verifiers;

/// More than this many would only make batches smaller.
const SHARDS_MAX: usize = 16;
/// A fleet this small needs one thread of each kind.
const SENDS_A_THREAD: usize = 1000;
/// A node's kernel shares senders among its sockets by their ports, so it takes many to share them evenly.
const PORTS: usize = 512;
const PORTS_A_SHARD_MAX: usize = 64;

/// The threads that play a fleet's sends as datagrams.
pub(super) struct Datagrams {
    shards: Vec<JoinHandle<Tally>>,
    upkeep: Option<JoinHandle<Result<Tally>>>,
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
        let threads = |most: usize| most.min(sends / SENDS_A_THREAD).max(1);
        let count = threads((cores / 2).min(SHARDS_MAX));
        // A small fleet costs the nodes nothing, and on a busy machine would only starve.
        let niceness = if sends < SENDS_A_THREAD { 0 } else { 19 };
        let (mut shards, mut sockets) = (Vec::new(), Vec::new());
        for index in 0..count {
            let wire = Wire::open(network, Ipv4Addr::UNSPECIFIED, (PORTS / count).min(PORTS_A_SHARD_MAX))?;
            sockets.extend_from_slice(wire.sockets());
            let sends = timetable.iter().copied().skip(index).step_by(count).collect();
            let shard = Shard::new(
                fates.clone(),
                sends,
                wire.behind(&fates.fleet.links),
                Verifiers::start(threads(cores).div_ceil(count), niceness)?,
            );
            shards.push(thread::Builder::new().name("meters".into()).spawn(move || shard.run())?);
        }
        let upkeep = if fates.fleet.links.is_empty() { None } else { Upkeep::new(fates, network)? };
        let spawn = |upkeep: Upkeep| thread::Builder::new().name("upkeep".into()).spawn(move || upkeep.run());
        Ok(Self { shards, upkeep: upkeep.map(spawn).transpose()?, _sockets: sockets })
    }

    /// Waits for the threads of a running fleet that has been stopped.
    pub fn join(mut self) -> Result<Tally> {
        let mut tally = Tally::default();
        for shard in self.shards.drain(..) {
            tally = tally + shard.join().map_err(|_| anyhow!("a thread of the fleet panicked"))?;
        }
        if let Some(upkeep) = self.upkeep.take() {
            let Tally { figures, operators } =
                upkeep.join().map_err(|_| anyhow!("the meters' upkeep panicked"))??;
            tally = tally + Tally { operators, ..Tally::default() };
            tally.figures.followed_handover = figures.followed_handover;
            tally.figures.upkeep_bytes = figures.meter_bytes_out + figures.meter_bytes_in;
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
