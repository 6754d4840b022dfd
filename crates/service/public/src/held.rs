//! A set of intervals that is mostly one unbroken run from interval 0.

use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::Interval;
use std::collections::BTreeSet;

/// The intervals whose totals are at hand.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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

    /// Those that `other` lacks, newest first.
    pub fn missing_from<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Interval> + 'a {
        let candidates = self.others.iter().rev().copied().chain((other.below..self.below).rev());
        candidates.filter(|interval| !other.contains(*interval))
    }

    /// Adds an interval, and returns whether it is new.
    pub fn insert(&mut self, interval: Interval) -> bool {
        let new = !self.contains(interval) && self.others.insert(interval);
        while self.others.remove(&self.below) {
            self.below += 1;
        }
        new
    }

    /// Takes an interval out.
    pub fn remove(&mut self, interval: Interval) {
        self.others.extend(interval..self.below);
        self.others.remove(&interval);
        self.below = self.below.min(interval);
    }
}
