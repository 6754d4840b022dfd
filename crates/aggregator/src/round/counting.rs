//! From the decision to this worker's tally.

use super::Round;
use crate::job::Task;
use crate::message::{DistrictTally, Message, Tally};
use crate::table::{Candidate, Key};
use crate::tally::{Sheet, Sum};
use crate::{Action, Counted, List, Peer, reach};
use gridsum_protocol::lane::{Proposal, Slot};
use gridsum_protocol::list::Listed;
use gridsum_protocol::{Hash, OperatorSet, UnixMs};
use std::sync::Arc;

const JOB_REPORTS: usize = 512;

/// The inclusion list, and how far the running sums are from covering exactly it.
pub(super) struct Count {
    list: Arc<List>,
    amendment: Option<Hash>,
    sums: Sheet,
    /// By district, the sum of the listed meters' class shifts.
    shifts: Vec<i64>,
    /// How many candidates are listed but not summed, or summed but not listed.
    mismatched: usize,
    /// Those of them that are held, and not yet in a job.
    queue: Vec<Key>,
    /// The tally, and when to send it to the lead worker again.
    tally: Option<(Tally, UnixMs)>,
}

impl Count {
    pub fn is_complete(&self) -> bool {
        self.tally.is_some()
    }

    pub fn enqueue(&mut self, key: Key, candidate: &Candidate) {
        if candidate.listed != candidate.summed && candidate.is_held() {
            self.queue.push(key);
        }
    }
}

impl Round {
    pub(super) fn advance_count(&mut self) {
        if self.count.is_none() {
            let decided =
                self.vote.decision.as_ref().and_then(|decision| self.vote.resolved(&decision.proposal));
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
        let seat = self.seat.clone();
        let (mut list, mut shifts) = (List::default(), Vec::new());
        for district in seat.roll.districts() {
            let (mut entries, mut shift) = (Vec::with_capacity(district.slots.len()), 0);
            for slot in district.slots.clone() {
                let Some(key) = self.winner(slot, &passers) else { continue };
                self.table[key].listed = true;
                self.want_from_all(passers[key.0 as usize], key);
                let enrolment = seat.roll.meter(slot);
                entries.push(Listed { meter: enrolment.meter, report: self.table[key].id });
                shift += enrolment.class.shift();
            }
            list.push(entries);
            shifts.push(shift);
        }
        let (list, amendment) = (Arc::new(list), proposal.amendment);
        self.count =
            Some(Count { list, amendment, sums, shifts, mismatched: 0, queue: Vec::new(), tally: None });
        self.find_mismatches();
        self.review_due = true;
    }

    /// Only more than `f` faults can give a meter two such reports. Even then, everyone picks the same.
    fn winner(&self, slot: Slot, passers: &[OperatorSet]) -> Option<Key> {
        let certified =
            self.table.keys_of(slot).filter(|key| passers[key.0 as usize].len() >= self.threshold.quorum());
        certified.min_by_key(|&key| &self.table[key].id)
    }

    fn find_mismatches(&mut self) {
        let keys = self.table.keys();
        let mismatched: Vec<_> =
            keys.filter(|&key| self.table[key].listed != self.table[key].summed).collect();
        if let Some(&stuck) = mismatched.iter().find(|&&key| self.is_stuck(key)) {
            return self.recount_if_stuck(stuck);
        }
        let Some(count) = &mut self.count else { return };
        count.mismatched = mismatched.len();
        count.queue = mismatched.into_iter().filter(|&key| self.table[key].is_held()).collect();
        count.queue.sort_by_cached_key(|&key| self.table[key].place);
    }

    /// A report that must come out of the sums, but is unreadable and may exist nowhere else.
    fn is_stuck(&self, key: Key) -> bool {
        let candidate = &self.table[key];
        self.count.is_some() && candidate.summed && !candidate.listed && !candidate.is_held()
    }

    /// Starts the sums afresh if they cannot be corrected.
    pub(super) fn recount_if_stuck(&mut self, key: Key) {
        if self.is_stuck(key) {
            self.count.iter_mut().for_each(|count| count.sums.fill(Sum::default()));
            self.table.keys().for_each(|key| self.table[key].summed = false);
            self.find_mismatches();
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
            let candidate = &mut self.table[key];
            let Some(weight) = weight.filter(|_| candidate.listed != candidate.summed) else { continue };
            let sum = &mut count.sums[self.seat.roll.district_of(candidate.slot)];
            if candidate.listed {
                *sum += &weight;
            } else {
                *sum -= &weight;
            }
            candidate.summed = candidate.listed;
            count.mismatched -= 1;
            self.counters.corrections += 1;
        }
    }

    fn complete_tally(&mut self) {
        let Some(count) = &mut self.count else { return };
        let districts = count.list.districts().iter().zip(&count.shifts).zip(&count.sums);
        let district = |(((part, _), shift), sum): ((&(_, _), &i64), &Sum)| DistrictTally {
            part: *part,
            shift: *shift,
            share: sum.share.to_bytes(),
            commitments: sum.commitments.encode(self.threshold.witnesses()),
        };
        let tally = Tally(districts.map(district).collect());
        if let Some(opening) = &mut self.opening {
            opening.add_tally(0, tally.clone(), count.amendment);
        }
        count.tally = Some((tally, 0));

        let mut listed = vec![0; self.next_chunk as usize];
        let candidates = self.table.keys().map(|key| &self.table[key]);
        for place in candidates.filter(|candidate| candidate.listed).filter_map(|candidate| candidate.place) {
            listed[place.chunk() as usize] |= 1 << place.position();
        }
        self.actions.push_back(Action::Counted(Counted { list: count.list.clone(), listed }));
    }
}
