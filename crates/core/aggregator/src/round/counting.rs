//! From the decision to this worker's tally.

use super::Round;
use crate::job::Task;
use crate::message::{DistrictTally, Message, Tally};
use crate::table::{Key, Marks, Table};
use crate::tally::{Sheet, Sum};
use crate::{Action, Counted, List, Peer, reach};
use gridsum_protocol::lane::Proposal;
use gridsum_protocol::roster::vouched_among;
use gridsum_protocol::{Hash, UnixMs};
use std::sync::Arc;

const JOB_REPORTS: usize = 512;
/// How long before the cutoff drafting starts. Any earlier, and most of it would be done over.
const DRAFT_LEAD_MS: u64 = 2_000;

/// The inclusion list, and how far the running sums are from covering exactly it.
pub(super) struct Count {
    list: Arc<List>,
    amendment: Option<Hash>,
    sums: Sheet,
    /// By district, the sum of the listed meters' class shifts.
    shifts: Vec<i64>,
    /// How many candidates are listed but not summed, or summed but not listed.
    mismatched: usize,
    /// Those of them that are stored, and not yet in a job.
    queue: Vec<Key>,
    /// The tally, and when to send it to the lead worker again.
    tally: Option<(Tally, UnixMs)>,
}

impl Count {
    pub fn is_complete(&self) -> bool {
        self.tally.is_some()
    }

    pub fn enqueue(&mut self, key: Key, table: &Table) {
        if table.marks(key).disagree() {
            self.queue.push(key);
        }
    }
}

impl Round {
    /// Drafts a little more of the list, if there is nothing better to do.
    pub(super) fn draft_list(&mut self) {
        let cutoff = self.seat.committee.schedule().cutoff(self.scope.interval);
        let near = self.wall.is_some_and(|wall| wall + DRAFT_LEAD_MS >= cutoff);
        if near && self.count.is_none() && self.due == 0 && !self.vote.started {
            self.draft
                .step(&self.seat.roll, &mut self.table, |table, key| table[key].is_certified(self.threshold));
        }
    }

    fn listed_places(&self) -> Option<Vec<u32>> {
        let mut listed = vec![0; self.next_chunk as usize];
        for key in self.table.keys().filter(|&key| self.table.marks(key).listed) {
            let place = self.table[key].place?;
            listed[place.chunk() as usize] |= 1 << place.position();
        }
        Some(listed)
    }

    pub(super) fn advance_count(&mut self) {
        if self.count.is_none() {
            let decided = self.vote.decision.as_ref().and_then(|decision| self.resolved(&decision.proposal));
            let Some(proposal) = decided.cloned() else { return };
            let Some(sums) = self.sheets.gather() else { return };
            self.draw_up_list(&proposal, sums);
            self.request_reports();
        }
        if self.count.as_ref().is_some_and(|count| count.mismatched == 0 && count.tally.is_none()) {
            self.complete_tally();
        }
        // The lead may restart and forget, so it is reminded for as long as this round lives.
        if let Some(Count { tally: Some((tally, due)), .. }) = &mut self.count
            && self.opening.is_none()
            && self.now >= *due
        {
            *due = self.now + self.tuning.retry_ms;
            self.actions.push_back(Action::Send(
                vec![Peer { operator: self.me, slice: 0 }],
                Message::Tally(tally.clone()),
            ));
        }
    }

    /// Lists every report with a quorum of passers in the batches that the decided seals reach.
    fn draw_up_list(&mut self, proposal: &Proposal, sums: Sheet) {
        let passers =
            self.lanes.passers(proposal.seals.iter().flat_map(reach::heads).copied(), &mut self.table);
        let certified = |key: Key| passers[key.0 as usize].len() >= self.threshold.quorum();
        let (list, shifts) = self.draft.finish(&self.seat.roll, &mut self.table, certified);
        let (list, amendment, queue) = (Arc::new(list), proposal.amendment, Vec::new());
        self.count = Some(Count { list, amendment, sums, shifts, mismatched: 0, queue, tally: None });
        for key in self.mismatches() {
            self.want_from_all(passers[key.0 as usize], key);
        }
        self.plan_corrections();
        self.review_due = true;
    }

    fn mismatches(&self) -> Vec<Key> {
        self.table.keys().filter(|&key| self.table.marks(key).disagree()).collect()
    }

    fn plan_corrections(&mut self) {
        let mismatched = self.mismatches();
        if let Some(&stuck) = mismatched.iter().find(|&&key| self.is_stuck(key)) {
            return self.recount_if_stuck(stuck);
        }
        let Some(count) = &mut self.count else { return };
        count.mismatched = mismatched.len();
        count.queue = mismatched.into_iter().filter(|&key| self.table[key].is_stored()).collect();
        count.queue.sort_by_cached_key(|&key| self.table[key].place);
    }

    /// A report that must come out of the sums, but is unreadable and may exist nowhere else.
    fn is_stuck(&self, key: Key) -> bool {
        let Marks { summed, listed } = self.table.marks(key);
        self.count.is_some() && summed && !listed && !self.table[key].is_stored()
    }

    /// Starts the sums afresh if they cannot be corrected.
    pub(super) fn recount_if_stuck(&mut self, key: Key) {
        if self.is_stuck(key) {
            self.count.iter_mut().for_each(|count| count.sums.fill(Sum::default()));
            self.table.keys().for_each(|key| self.table.marks_mut(key).summed = false);
            self.plan_corrections();
        }
    }

    pub(super) fn next_weighing(&mut self) -> Option<Task> {
        let queue = &mut self.count.as_mut()?.queue;
        let keys = queue.split_off(queue.len().saturating_sub(JOB_REPORTS));
        (!keys.is_empty()).then(|| Task::Weigh(self.locate(keys)))
    }

    /// A listed report has `f + 1` honest passers, so every operator's share fits and needs no check here.
    pub(super) fn correct_sums(&mut self, weights: Vec<(Key, Option<Sum>)>) {
        let Some(count) = &mut self.count else { return };
        for (key, weight) in weights {
            let (slot, marks) = (self.table[key].slot, self.table.marks_mut(key));
            let Some(weight) = weight.filter(|_| marks.disagree()) else { continue };
            let sum = &mut count.sums[self.seat.roll.district_of(slot)];
            if marks.listed {
                *sum += &weight;
            } else {
                *sum -= &weight;
            }
            marks.summed = marks.listed;
            count.mismatched -= 1;
            self.counters.corrections += 1;
        }
    }

    /// The list is filed first, so whoever sees the totals can at once fetch it from any honest signer.
    fn complete_tally(&mut self) {
        let listed = self.listed_places();
        let Some(count) = &mut self.count else { return };
        self.actions.push_back(Action::Counted(Counted { list: count.list.clone(), listed }));
        let districts = count.list.districts().iter().zip(&count.shifts).zip(&count.sums);
        let districts = districts.zip(self.seat.roll.districts());
        let districts = districts.map(|((((part, listed), shift), sum), district)| DistrictTally {
            part: *part,
            vouched: vouched_among(listed, &district.unvouched),
            shift: *shift,
            share: sum.share.to_bytes(),
            commitments: sum.commitments.encode(self.threshold.witnesses()),
        });
        let tally = Tally(districts.collect());
        if let Some(opening) = &mut self.opening {
            opening.add_tally(0, tally.clone(), count.amendment);
        }
        count.tally = Some((tally, 0));
    }
}
