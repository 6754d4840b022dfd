//! The set of intervals that a meter has signed a reading for. It takes a few bytes, however long the meter lives.

use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::Interval;

const RUNS_MAX: usize = 8;
/// A gap of so few intervals, as a reboot leaves, may be given up even if it has yet to come.
const SHORT_GAP_MAX: u64 = 4;

/// A set of intervals, stored as sorted runs, each with its first and last interval.
///
/// When there are too many runs, two are joined over a gap that has passed, or is short. The set may therefore hold
/// intervals that were never signed for, which is the safe error. A single high-water mark would be simpler, but a clock
/// that was once years ahead would then silence the meter for years.
///
/// So would joining a long gap that has yet to come. If there is no other, the farthest run is forgotten instead. None
/// of its readings has had a receipt or been dated, and a second one for its intervals would reveal only whether the two are equal.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Spent(Vec<(Interval, Interval)>);

impl Spent {
    pub fn contains(&self, interval: Interval) -> bool {
        self.0.iter().any(|&(first, last)| (first..=last).contains(&interval))
    }

    /// The last interval in it, or else 0.
    pub fn last(&self) -> Interval {
        self.0.last().map_or(0, |&(_, last)| last)
    }

    /// Forgets every interval after this one.
    pub fn end_at(&mut self, end: Interval) {
        self.0.retain_mut(|(first, last)| {
            *last = end.min(*last);
            *first <= end
        });
    }

    /// Adds intervals that are known to have passed.
    pub fn insert(&mut self, first: Interval, last: Interval) {
        self.add(first, last);
        self.fit(Interval::MAX, last);
    }

    /// Adds a run. There may then be too many, until [`Self::fit`] is called.
    pub fn add(&mut self, first: Interval, last: Interval) {
        self.0.insert(self.0.partition_point(|run| run.0 < first), (first, last));
        while let Some(at) = self.shortest_gap(|gap, _| gap <= 1) {
            self.join(at);
        }
    }

    /// Adds another's runs, as [`Self::add`] does.
    pub fn extend(&mut self, other: &Self) {
        other.0.iter().for_each(|&(first, last)| self.add(first, last));
    }

    /// Brings the runs down to their limit. All intervals up to `passed` have truly come. `kept` is not forgotten.
    pub fn fit(&mut self, passed: Interval, kept: Interval) {
        while self.0.len() > RUNS_MAX {
            let past = self.shortest_gap(|_, next| next <= passed);
            if let Some(at) = past.or_else(|| self.shortest_gap(|gap, _| gap <= SHORT_GAP_MAX + 1)) {
                self.join(at);
            } else {
                let farthest = self.0.iter().rposition(|&(first, last)| !(first..=last).contains(&kept));
                self.0.remove(farthest.unwrap_or(0));
            }
        }
    }

    /// The run after the shortest gap that is allowed, given its length plus one and the interval that follows it.
    fn shortest_gap(&self, is_allowed: impl Fn(u64, Interval) -> bool) -> Option<usize> {
        let gaps = (1..self.0.len()).map(|at| (self.0[at].0.saturating_sub(self.0[at - 1].1), at));
        gaps.filter(|&(gap, at)| is_allowed(gap, self.0[at].0)).min().map(|(_, at)| at)
    }

    fn join(&mut self, at: usize) {
        let (_, last) = self.0.remove(at);
        self.0[at - 1].1 = self.0[at - 1].1.max(last);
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
