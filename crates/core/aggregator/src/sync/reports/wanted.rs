//! The reports that one peer's lane mentions and this operator lacks, in the order in which to ask for them.
//!
//! Each peer is asked only for what it has mentioned itself. So the ids that a liar invents delay nothing but its own lane.

use crate::{Key, Table, Uptime};
use std::collections::VecDeque;

/// A sample of this size all but surely shows it if one report in a hundred has come.
const SAMPLE_REPORTS: usize = 512;

/// A report that arrives is not searched for here. It is dropped when its turn comes, by the caller's `is_needed`.
#[derive(Default)]
pub(super) struct WantedReports {
    /// Those that may still come from their meters, each with when it was mentioned.
    recent: VecDeque<(Key, Uptime)>,
    /// Those that have had time to come. The newest is asked for first: on a congested link the oldest are the next to
    /// arrive from their meters, so the two streams meet in the middle and bring few reports twice.
    overdue: Vec<Key>,
    /// Those that were asked for already, of this peer or another, each with when to try again.
    retries: VecDeque<(Key, Uptime)>,
}

impl WantedReports {
    pub fn add(&mut self, now: Uptime, key: Key) {
        self.recent.push_back((key, now));
    }

    /// Has these asked for again at the given time.
    pub fn retry(&mut self, at: Uptime, keys: impl Iterator<Item = Key>) {
        self.retries.extend(keys.map(|key| (key, at)));
    }

    /// How many reports there are, including any that have come since the last [`Self::retain`].
    pub fn len(&self) -> usize {
        self.recent.len() + self.overdue.len() + self.retries.len()
    }

    /// How many of those have had time to come from their meters.
    pub fn overdue(&self) -> usize {
        self.len() - self.recent.len()
    }

    /// Strikes off the reports that are no longer needed, unless a sample shows none. The ids that a liar has invented stay
    /// for the whole round, and would be gone through at every status.
    pub fn retain(&mut self, is_needed: impl Fn(Key) -> bool) {
        let step = self.len() / SAMPLE_REPORTS + 1;
        let timed = self.recent.iter().step_by(step).chain(self.retries.iter().step_by(step));
        if timed.map(|(key, _)| key).chain(self.overdue.iter().step_by(step)).all(|&key| is_needed(key)) {
            return;
        }
        self.recent.retain(|&(key, _)| is_needed(key));
        self.overdue.retain(|&key| is_needed(key));
        self.retries.retain(|&(key, _)| is_needed(key));
    }

    /// Stops waiting for the meters of the reports that were mentioned at least `delay_ms` ago.
    pub fn note_overdue(&mut self, now: Uptime, delay_ms: u64, is_needed: impl Fn(Key) -> bool) {
        while let Some((key, _)) = self.recent.pop_front_if(|(_, since)| *since + delay_ms <= now) {
            if is_needed(key) {
                self.overdue.push(key);
            }
        }
    }

    /// Up to `count` reports to ask for now.
    ///
    /// If another peer has been asked for a report of the same meter, that peer has until `patient_until` to deliver it. It
    /// gets only that one chance, since it may be a liar that never will. Those that are due by `retry_until` are asked for again.
    pub fn take(
        &mut self,
        [patient_until, retry_until]: [Uptime; 2],
        count: usize,
        table: &Table,
        is_needed: impl Fn(Key) -> bool,
    ) -> Vec<Key> {
        let mut keys = Vec::new();
        while keys.len() < count
            && let Some(key) = self.overdue.pop()
        {
            if !is_needed(key) {
                continue;
            }
            if table.of(table.slot(key)).any(|candidate| candidate.asked) {
                self.retries.push_back((key, patient_until));
            } else {
                keys.push(key);
            }
        }
        while keys.len() < count
            && let Some((key, _)) = self.retries.pop_front_if(|(_, at)| *at <= retry_until)
        {
            if is_needed(key) {
                keys.push(key);
            }
        }
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{METERS, entry};

    /// Meters 0 to 3 were mentioned, 100 ms apart.
    fn mentioned() -> (WantedReports, Table) {
        let (mut wanted, mut table) = (WantedReports::default(), Table::new(METERS));
        (0..4).for_each(|slot| wanted.add(Uptime(100 * u64::from(slot)), table.intern(&entry(slot, 1))));
        (wanted, table)
    }

    #[test]
    fn reports_that_have_had_their_time_are_asked_for_newest_first() {
        let (mut wanted, table) = mentioned();
        wanted.note_overdue(Uptime(1_200), 1_000, |_| true);
        let mut take = || wanted.take([1_450, 1_200].map(Uptime), 2, &table, |_| true);
        assert_eq!([take(), take(), take()], [vec![Key(2), Key(1)], vec![Key(0)], vec![]]);
    }

    #[test]
    fn reports_that_another_peer_was_asked_for_wait_once() {
        let (mut wanted, mut table) = mentioned();
        (0..4).for_each(|slot| table[Key(slot)].asked = true);
        wanted.note_overdue(Uptime(1_000), 0, |_| true);
        let taken =
            [1_000, 1_249, 1_250].map(|now| wanted.take([now + 250, now].map(Uptime), 2, &table, |_| true));
        assert_eq!(taken, [vec![], vec![], vec![Key(3), Key(2)]]);
    }

    #[test]
    fn a_long_debt_is_gone_through_only_once_some_of_it_has_come() {
        let (mut wanted, looked_at) = (WantedReports::default(), std::cell::Cell::new(0));
        (0..40_000).for_each(|key| wanted.add(Uptime(0), Key(key)));
        wanted.retain(|_| {
            looked_at.update(|count| count + 1);
            true
        });
        assert!(looked_at.get() <= SAMPLE_REPORTS);
        wanted.retain(|key| !(20_000..20_400).contains(&key.0));
        assert_eq!(wanted.len(), 39_600);
    }

    #[test]
    fn a_debt_is_all_that_waits_until_what_has_come_is_struck_off() {
        let (mut wanted, _) = mentioned();
        wanted.note_overdue(Uptime(100), 0, |_| true);
        wanted.retry(Uptime(0), [Key(4), Key(5), Key(7)].into_iter());
        assert_eq!(wanted.len(), 7);
        wanted.retain(|key| key.0 % 2 == 1);
        assert_eq!(wanted.len(), 4);
    }
}
