//! Correcting the running sums until they cover exactly the inclusion list.

use super::{Accumulator, OWNER, Sum};
use crate::message::{DistrictTally, Tally};
use crate::params::JOB_REPORTS;
use crate::reports::{Inclusion, Key, Table};
use crate::{ServedRoster, Task};
use gridsum_protocol::Threshold;
use gridsum_protocol::list::List;
use std::sync::Arc;

pub(super) struct Reconciliation {
    list: Arc<List>,
    /// By district, the sum of the listed meters' class shifts.
    shifts: Vec<i64>,
    sums: Accumulator,
    /// How many candidates are listed but not summed, or summed but not listed.
    mismatched: usize,
    /// Those of them that are stored, and not yet in a job.
    queue: Vec<Key>,
}

impl Reconciliation {
    pub fn new(list: List, shifts: Vec<i64>, sums: Accumulator, table: &mut Table) -> Self {
        let mut this = Self { list: Arc::new(list), shifts, sums, mismatched: 0, queue: Vec::new() };
        this.plan(table);
        this
    }

    pub fn list(&self) -> Arc<List> {
        self.list.clone()
    }

    pub fn is_complete(&self) -> bool {
        self.mismatched == 0
    }

    pub fn enqueue(&mut self, key: Key, table: &Table) {
        if table.inclusion(key).disagree() {
            self.queue.push(key);
        }
    }

    pub fn next_task(&mut self, table: &Table) -> Option<Task> {
        let keys = self.queue.split_off(self.queue.len().saturating_sub(JOB_REPORTS));
        (!keys.is_empty()).then(|| Task::Extract(table.locate(keys)))
    }

    /// Adds reports to the sums or takes them out, and returns how many.
    ///
    /// A listed report has `f + 1` honest passers, so every operator's share fits and needs no check here.
    pub fn correct(
        &mut self,
        weights: Vec<(Key, Option<Sum>)>,
        roster: &ServedRoster,
        table: &mut Table,
    ) -> u64 {
        let before = self.mismatched;
        for (key, weight) in weights {
            let (slot, inclusion) = (table.enrolled(table[key].slot), table.inclusion_mut(OWNER, key));
            let Some(weight) = weight.filter(|_| inclusion.disagree()) else { continue };
            let sum = &mut self.sums[roster.district_of(slot)];
            if inclusion.listed {
                *sum += &weight;
            } else {
                *sum -= &weight;
            }
            inclusion.summed = inclusion.listed;
            self.mismatched -= 1;
        }
        (before - self.mismatched) as u64
    }

    /// Starts the sums afresh if they cannot be corrected.
    pub fn restart_if_uncorrectable(&mut self, key: Key, table: &mut Table) {
        if is_uncorrectable(key, table) {
            self.sums.fill(Sum::default());
            table.keys().for_each(|key| table.inclusion_mut(OWNER, key).summed = false);
            self.plan(table);
        }
    }

    pub fn tally(&self, disowned: &[u32], threshold: Threshold) -> Tally {
        assert!(self.is_complete(), "sums over any other set than the list must never be opened");
        let districts = self.list.districts().iter().zip(&self.shifts).zip(&self.sums);
        let districts = districts.zip(disowned).map(|((((part, _), shift), sum), disowned)| DistrictTally {
            part: *part,
            shift: *shift,
            disowned: *disowned,
            share: sum.share.to_bytes(),
            commitments: sum.commitments.encode(threshold.witnesses()),
        });
        Tally(districts.collect())
    }

    fn plan(&mut self, table: &mut Table) {
        let mismatched: Vec<_> = table.mismatched().collect();
        if let Some(&stuck) = mismatched.iter().find(|&&key| is_uncorrectable(key, table)) {
            return self.restart_if_uncorrectable(stuck, table);
        }
        self.mismatched = mismatched.len();
        self.queue = mismatched.into_iter().filter(|&key| table[key].is_stored()).collect();
        self.queue.sort_by_cached_key(|&key| table[key].location);
    }
}

/// A report that must come out of the sums, but is unreadable and may exist nowhere else.
fn is_uncorrectable(key: Key, table: &Table) -> bool {
    let Inclusion { summed, listed } = table.inclusion(key);
    summed && !listed && !table[key].is_stored()
}
