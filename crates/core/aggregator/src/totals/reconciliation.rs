//! Correcting the running sums until they cover exactly the inclusion list.

use super::draft::Finished;
use super::{OWNER, Step, Sum};
use crate::Task;
use crate::message::{DistrictTally, PIECE_DISTRICTS, Tally};
use crate::params::JOB_REPORTS;
use crate::reports::{Inclusion, Key, Table};
use gridsum_protocol::list::List;
use gridsum_protocol::slice_roster::SliceRoster;
use std::sync::Arc;

pub(super) struct Reconciliation {
    decided: Finished,
    sums: Vec<Sum>,
    /// How many candidates are listed but not summed, or summed but not listed.
    mismatched: usize,
    /// Those of them that are stored, and not yet in a job.
    queue: Vec<Key>,
}

impl Reconciliation {
    pub fn new(decided: Finished, sums: Vec<Sum>, table: &mut Table) -> Self {
        let mut this = Self { decided, sums, mismatched: 0, queue: Vec::new() };
        this.plan(table);
        this
    }

    pub fn list(&self) -> Arc<List> {
        self.decided.list.clone()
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
        roster: &SliceRoster,
        table: &mut Table,
    ) -> u64 {
        let before = self.mismatched;
        for (key, weight) in weights {
            let (slot, inclusion) = (table.enrolled(table.slot(key)), table.inclusion_mut(OWNER, key));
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

    /// The step that makes one piece of the tally.
    pub fn tally(&self, piece: usize, disowned: &[u32]) -> Step {
        assert!(self.is_complete(), "sums over any other set than the list must never be opened");
        let range = piece * PIECE_DISTRICTS..self.sums.len().min((piece + 1) * PIECE_DISTRICTS);
        let districts = range.clone().map(|index| DistrictTally {
            part: self.decided.list.districts()[index].0,
            shift: self.decided.shifts[index],
            disowned: disowned[index],
            share: self.sums[index].share.to_bytes(),
            commitments: Vec::new(),
        });
        let tally = Tally { piece: piece as u16, list: self.decided.whole, districts: districts.collect() };
        Step::Tally(tally, self.sums[range].iter().map(|sum| sum.commitments.clone()).collect())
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
