//! Many seeds, on many threads.

use crate::{Counts, Outcome, Plan, Violation, run};
use rayon::prelude::*;
use serde::Serialize;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

/// What came of a range of seeds. Summaries of ranges that were run apart add up, field by field.
#[derive(Debug, Default, Serialize)]
pub struct Summary {
    /// How many seeds were played.
    pub seeds: u64,
    /// Those that broke a promise, in rising order.
    pub failures: Vec<Failure>,
    /// How often each path was reached.
    pub counts: Counts,
}

/// A seed that broke a promise.
#[derive(Debug, Serialize)]
pub struct Failure {
    /// The seed.
    pub seed: u64,
    /// What it broke.
    #[serde(flatten)]
    pub violation: Violation,
}

/// Plays seeds on the current thread pool, lowest first, until `failures_max` of them have failed.
pub fn campaign(seeds: Range<u64>, failures_max: usize) -> Summary {
    campaign_of(Plan::from_seed, seeds, failures_max)
}

/// The same, with the plans that `draw` makes of the seeds.
pub fn campaign_of(draw: impl Fn(u64) -> Plan + Sync, seeds: Range<u64>, failures_max: usize) -> Summary {
    let failed = AtomicUsize::new(0);
    let play = |seed| {
        let summary = Summary::of(seed, run(&draw(seed), false));
        failed.fetch_add(summary.failures.len(), Ordering::Relaxed);
        summary
    };
    let seeds = seeds.take_while(|_| failed.load(Ordering::Relaxed) < failures_max);
    let mut summary = seeds.par_bridge().map(play).reduce(Summary::default, Summary::add);
    summary.failures.sort_by_key(|failure| failure.seed);
    summary
}

impl Summary {
    /// The summary of one seed.
    pub fn of(seed: u64, outcome: Outcome) -> Self {
        let failures = Vec::from_iter(outcome.violation.map(|violation| Failure { seed, violation }));
        Self { seeds: 1, failures, counts: outcome.counts }
    }

    fn add(mut self, other: Self) -> Self {
        self.seeds += other.seeds;
        self.failures.extend(other.failures);
        for (name, count) in other.counts {
            *self.counts.entry(name).or_default() += count;
        }
        self
    }
}
