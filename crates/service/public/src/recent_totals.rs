//! The newest totals, kept decoded in memory.

use gridsum_protocol::Interval;
use gridsum_protocol::totals::Publication;
use std::collections::BTreeMap;
use std::sync::Arc;

const INTERVALS_MAX: usize = 32;
/// Beside the newest interval's, so many statements are kept. Each takes about 200 bytes.
const STATEMENTS_MAX: usize = 100_000;

/// A cache of the newest intervals' totals, with a bound on its memory.
#[derive(Default)]
pub struct RecentTotals(BTreeMap<Interval, Arc<Publication>>);

impl RecentTotals {
    /// An interval's totals, if they are kept.
    pub fn get(&self, interval: Interval) -> Option<Arc<Publication>> {
        self.0.get(&interval).cloned()
    }

    /// Adds totals, and forgets the oldest if there are then too many.
    pub fn insert(&mut self, totals: Arc<Publication>) {
        self.0.insert(totals.interval(), totals);
        while self.0.len() > INTERVALS_MAX
            || self.0.values().rev().skip(1).map(|it| it.statements.len()).sum::<usize>() > STATEMENTS_MAX
        {
            self.0.pop_first();
        }
    }
}
