//! The themes of plans. Most seeds draw everything at random; the rest aim at one of the protocol's traps.

use super::{Draft, Start, weighted};
use crate::stock::SCHEDULE;
use rand::RngExt;

type Theme = (&'static str, fn(&mut Draft));

/// Each with its weight.
pub(super) const THEMES: &[(Theme, u32)] =
    &[(("plan.weather", Draft::weather), 80), (("plan.long_partition", Draft::long_partition), 2)];

impl Draft {
    /// Any mix of meters, faulty operators and passing faults.
    fn weather(&mut self) {
        self.add_faulty_operators();
        (0..self.plan.intervals).for_each(|interval| self.add_meters(interval));
        let faults = weighted(&mut self.rng, &[(0, 1), (1, 2), (2, 3), (4, 3), (8, 1)]);
        (0..faults).for_each(|_| self.add_passing_fault());
    }

    /// No side has a quorum for up to nine intervals, and all must be published once that heals.
    fn long_partition(&mut self) {
        self.plan.intervals = self.rng.random_range(4..=9);
        self.plan.tuning.tick_ms = 100;
        self.weather();
        let operators = self.shuffled(self.plan.threshold.operators().collect());
        let side = self.plan.hosts_of(operators.into_iter().take(self.plan.threshold.witnesses()).collect());
        let start_ms = SCHEDULE.close(0) + self.rng.random_range(0..2 * SCHEDULE.cutoff_ms);
        let lasts_ms = SCHEDULE.cutoff(self.plan.intervals - 1) - start_ms;
        self.partition(side, self.plan.everyone().without(side), Start::At(start_ms), Some(lasts_ms));
    }
}
