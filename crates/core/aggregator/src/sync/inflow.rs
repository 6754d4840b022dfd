//! Whether the meters' own copies are still coming, and fill the link. Fetching them too would only add to that.

use super::Local;
use crate::Uptime;
use crate::params::BEHIND_SHARE;
use std::collections::VecDeque;

/// Counts the reports that are stored, over periods of `fetch_delay_ms`.
#[derive(Default)]
pub(super) struct Inflow {
    period_end: Uptime,
    stored: usize,
    /// The most that any period has brought, which the link can carry at least.
    best: usize,
    /// Those that came from their meters after a peer had passed them: in this period, and in the last.
    overtaken: [usize; 2],
}

impl Inflow {
    pub fn note(&mut self, stored: usize, overtaken: usize) {
        self.stored += stored;
        self.overtaken[0] += overtaken;
    }

    pub fn tick(&mut self, now: Uptime, period_ms: u64) {
        if now >= self.period_end {
            self.period_end = now + period_ms;
            self.best = self.best.max(std::mem::take(&mut self.stored));
            self.overtaken = [0, self.overtaken[0]];
        }
    }

    /// Never after the cutoff, so that no sender can delay the totals by it.
    pub fn is_behind(&self, local: &Local) -> bool {
        local.is_admitting && BEHIND_SHARE * self.overtaken[1] > self.best
    }
}

/// How many batches a peer's statuses have lately claimed for its own lane.
///
/// How late a lane is cannot be told from how many batches are missing, since a burst has more of them to the second.
#[derive(Default)]
pub(super) struct LaneLengths {
    /// The claim at each tick, until it is overdue.
    recent: VecDeque<(Uptime, u32)>,
    overdue: u32,
}

impl LaneLengths {
    /// Notes the peer's latest claim, whose batches have `delay_ms` to arrive.
    pub fn note(&mut self, now: Uptime, batches: u32, delay_ms: u64) {
        self.recent.push_back((now, batches));
        while let Some((_, batches)) = self.recent.pop_front_if(|(at, _)| *at + delay_ms <= now) {
            self.overdue = batches;
        }
    }

    /// How many batches should have arrived by now.
    pub fn overdue(&self) -> u32 {
        self.overdue
    }
}
