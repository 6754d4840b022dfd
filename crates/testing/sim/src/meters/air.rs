//! The network between meters and workers. It loses, repeats and reorders datagrams, and an eavesdropper replays them.
//! In some plans all that meters send and receive also queues for one shared link.

use crate::plan::Plan;
use crate::stock::Pick;
use crate::{Rng, log};
use bytes::Bytes;
use gridsum_protocol::UnixMs;
use rand::{RngExt, SeedableRng};
use std::sync::Arc;

/// It stops losing datagrams this long after the last cutoff, or no deadline could be set for a meter's answer.
const STORM_MS: u64 = 4_000;
/// Long enough for a round to be over.
const REPLAY_LATE_MS: u64 = 14_000;
/// How long, and how often, the eavesdropper repeats a request that it hounds.
const HOUNDING_MS: u64 = 30_000;
const HOUNDING_PERIOD_MS: usize = 1_000;
/// IPv4's and UDP's.
const HEADER_BYTES: u64 = 28;

pub(crate) struct Air {
    plan: Arc<Plan>,
    rng: Rng,
    /// When the shared link will have sent all that waits for it.
    link_free_us: u64,
}

/// A request on its way to a host.
#[derive(Clone)]
pub(crate) struct Datagram {
    pub host: usize,
    pub origin: Origin,
    pub bytes: Bytes,
    /// Whether it holds the whole report, with this host's ticket.
    pub has_report: bool,
}

/// What a worker takes for a sender's address. It comes back with the response, and so tells the judge what was asked.
#[derive(Clone, Copy, Hash)]
pub(crate) struct Origin {
    /// A position in the fleet, or `None` for the eavesdropper.
    pub meter: Option<usize>,
    pub pick: Pick,
    pub request_bytes: usize,
}

impl Air {
    pub fn new(plan: Arc<Plan>) -> Self {
        Self { rng: Rng::seed_from_u64(plan.seed.rotate_left(32)), plan, link_free_us: 0 }
    }

    /// When each copy of a datagram arrives.
    pub fn carry(&mut self, now_ms: UnixMs, datagram: &[u8]) -> Vec<UnixMs> {
        let radio = self.plan.radio;
        let Some(now_ms) = self.queue(now_ms, datagram) else { return Vec::new() };
        let storms = now_ms < self.plan.schedule.cutoff(self.plan.intervals - 1) + STORM_MS;
        let (copies, name) = if storms && self.rng.random_ratio(radio.loss_percent, 100) {
            (0, "datagrams.lost")
        } else if self.rng.random_ratio(radio.duplicate_percent, 100) {
            (2, "datagrams.duplicated")
        } else {
            (1, "datagrams.delivered")
        };
        log::count(name, 1);
        (0..copies).map(|_| now_ms + self.rng.random_range(1..=radio.delay_ms)).collect()
    }

    /// When the shared link has sent a datagram, unless it drops it.
    fn queue(&mut self, now_ms: UnixMs, datagram: &[u8]) -> Option<UnixMs> {
        let Some((link, queue_ms)) = self.plan.radio.link else { return Some(now_ms) };
        if self.link_free_us > (now_ms + queue_ms) * 1000 {
            log::count("datagrams.overflowed", 1);
            return None;
        }
        let sending_us = (HEADER_BYTES + datagram.len() as u64) * 8_000 / u64::from(link.kbit_s);
        self.link_free_us = self.link_free_us.max(now_ms * 1000) + sending_us;
        Some(self.link_free_us / 1000)
    }

    /// When the copies arrive with which the eavesdropper tries to use up all that a relay will do for a meter.
    pub fn hound(&self, now_ms: UnixMs, request: &Datagram) -> Vec<(UnixMs, Datagram)> {
        let copy = Datagram { origin: Origin { meter: None, ..request.origin }, ..request.clone() };
        let later_ms = (now_ms..now_ms + HOUNDING_MS).step_by(HOUNDING_PERIOD_MS);
        let times = [now_ms].into_iter().chain(later_ms).filter(|_| self.plan.radio.is_hounded);
        times.map(|at_ms| (at_ms, copy.clone())).inspect(|_| log::count("datagrams.hounding", 1)).collect()
    }

    /// What the eavesdropper makes of a request, and when that arrives: the same, a part of it, or one for another host.
    pub fn overhear(&mut self, now_ms: UnixMs, request: &Datagram) -> Option<(UnixMs, Datagram)> {
        if !self.rng.random_ratio(self.plan.radio.replay_percent, 100) {
            return None;
        }
        let mut replay = request.clone();
        match self.rng.random_range(0..4) {
            0 => replay.bytes.truncate(self.rng.random_range(0..request.bytes.len().min(128))),
            1 => replay.host = self.rng.random_range(0..self.plan.hosts.len()),
            _ => {}
        }
        let hosts = &self.plan.hosts;
        replay.has_report &= replay.bytes == request.bytes && hosts[replay.host] == hosts[request.host];
        replay.origin = Origin { meter: None, request_bytes: replay.bytes.len(), ..request.origin };
        log::count("datagrams.replayed", 1);
        // Now and then it overtakes the request.
        let most_ms = [10, 500, 3_000, REPLAY_LATE_MS][self.rng.random_range(0..4)];
        Some((now_ms + self.rng.random_range(0..most_ms), replay))
    }
}
