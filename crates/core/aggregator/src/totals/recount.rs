//! Rebuilding the running sums after a restart.
//!
//! The sums are never written down. One may cover a single home so far, and a share of it would then be a share of that
//! reading. They are made again from the reports that this operator's lane has passed, which need no second check.

use crate::params::JOB_REPORTS;
use crate::reports::{Key, Location};

/// Reports that an earlier run passed, and that are in no sum and no job yet.
#[derive(Default)]
pub(super) struct Recount {
    unsorted: Vec<(Location, Key)>,
    /// By location, so that each chunk is read about once.
    sorted: Vec<(Location, Key)>,
}

impl Recount {
    pub fn push(&mut self, key: Key, location: Location) {
        self.unsorted.push((location, key));
    }

    /// The reports for one job. With `whole`, only if there are enough to fill it.
    pub fn take(&mut self, whole: bool) -> Option<Vec<Key>> {
        if self.sorted.is_empty() && (!whole || self.unsorted.len() >= JOB_REPORTS) {
            self.sorted = std::mem::take(&mut self.unsorted);
            self.sorted.sort_unstable();
        }
        let job = self.sorted.drain(self.sorted.len().saturating_sub(JOB_REPORTS)..);
        Some(job.map(|(_, key)| key).collect::<Vec<_>>()).filter(|keys| !keys.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_report_is_in_one_job_with_its_neighbours_on_disk() {
        let (mut recount, reports) = (Recount::default(), 2 * JOB_REPORTS as u32);
        recount.push(Key(0), Location::new(0, 0));
        assert_eq!(recount.take(true), None);
        (1..reports).for_each(|key| recount.push(Key(key), Location::new(key % 2, 0)));
        let jobs: Vec<_> = std::iter::from_fn(|| recount.take(false)).collect();
        let of_chunk = |chunk| (chunk..reports).step_by(2).map(Key).collect::<Vec<_>>();
        assert_eq!(jobs, [of_chunk(1), of_chunk(0)]);
    }
}
