//! The set of intervals that a meter has signed a reading for. It takes a few bytes, however long the meter lives.

use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::Interval;

const RUNS_MAX: usize = 8;

/// A set of intervals that only grows, stored as sorted runs, each with its first and last interval.
///
/// When there are too many runs, the two that are closest are joined. The set may therefore hold intervals that were
/// never signed for, which is the safe error. A single high-water mark would be simpler, but a clock that was once
/// years ahead would then silence the meter for years.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Spent(Vec<(Interval, Interval)>);

impl Spent {
    pub fn contains(&self, interval: Interval) -> bool {
        self.0.iter().any(|&(first, last)| (first..=last).contains(&interval))
    }

    pub fn insert(&mut self, first: Interval, last: Interval) {
        let runs = &mut self.0;
        runs.insert(runs.partition_point(|run| run.0 < first), (first, last));
        while let Some((gap, at)) =
            (1..runs.len()).map(|at| (runs[at].0.saturating_sub(runs[at - 1].1), at)).min()
            && (gap <= 1 || runs.len() > RUNS_MAX)
        {
            let (_, last) = runs.remove(at);
            runs[at - 1].1 = runs[at - 1].1.max(last);
        }
    }

    pub fn extend(&mut self, other: &Self) {
        other.0.iter().for_each(|&(first, last)| self.insert(first, last));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng};

    #[test]
    fn it_forgets_nothing_and_stays_small() {
        let (mut spent, mut all, mut rng) =
            (Spent::default(), Vec::new(), rand::rngs::StdRng::seed_from_u64(0));
        for _ in 0..500 {
            let first = rng.random_range(0..100_000);
            all.extend([first, first + rng.random_range(0..300)]);
            spent.insert(first, all[all.len() - 1]);
            assert!(all.iter().all(|&interval| spent.contains(interval)) && spent.0.len() <= RUNS_MAX);
        }
    }

    #[test]
    fn a_spell_in_the_far_future_leaves_the_present_open() {
        let mut spent = Spent::default();
        (0..90).step_by(3).chain(50_000..51_000).chain([Interval::MAX]).for_each(|it| spent.insert(it, it));
        assert!(!spent.contains(88) && !spent.contains(49_999) && spent.contains(50_500));
    }
}
