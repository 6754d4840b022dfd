//! Which totals an archive has.

use gridsum_protocol::Interval;
use std::collections::BTreeSet;

/// The intervals whose totals are at hand.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Held {
    /// Every interval before this one.
    pub below: Interval,
    /// And these.
    pub others: BTreeSet<Interval>,
}

impl Held {
    /// Whether an interval's totals are at hand.
    pub fn contains(&self, interval: Interval) -> bool {
        interval < self.below || self.others.contains(&interval)
    }

    /// The newest of them.
    pub fn latest(&self) -> Option<Interval> {
        self.others.last().copied().or(self.below.checked_sub(1))
    }

    pub(super) fn insert(&mut self, interval: Interval) -> bool {
        let new = !self.contains(interval) && self.others.insert(interval);
        while self.others.remove(&self.below) {
            self.below += 1;
        }
        new
    }

    pub(super) fn remove(&mut self, interval: Interval) {
        self.others.extend(interval..self.below);
        self.others.remove(&interval);
        self.below = self.below.min(interval);
    }
}
