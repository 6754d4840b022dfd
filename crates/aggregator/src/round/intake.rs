//! From the door to the disk, and the verdicts that go back.

use super::Round;
use crate::chunk::{CHUNK_REPORTS, Place};
use crate::door::Arrival;
use crate::job::Task;
use crate::table::Key;
use crate::verdict::Stage;
use crate::waiters::Sender;
use crate::{Action, Chunk, ChunkId, Record, Source, Ticket};
use gridsum_protocol::answer::{Answer, Notice};
use gridsum_protocol::lane::{Entry, Slot};
use gridsum_protocol::report::Report;
use gridsum_protocol::upload::Upload;
use std::collections::BTreeSet;

impl Round {
    pub(super) fn receive_upload(&mut self, ticket: Ticket, source: Source, upload: Upload) {
        let interval = self.scope.interval;
        let (on_time, lag_ms) = (!self.door.is_shut() && !upload.late, 0);
        let screen = |report: &Option<Report>| {
            self.seat.screen(interval, report.as_ref().ok_or(Notice::Malformed)?.header())
        };
        let slots: Vec<_> = upload.reports.iter().map(screen).collect();
        self.table.prefetch(slots.iter().flatten().copied());
        for ((report, slot), position) in upload.reports.into_iter().zip(slots).zip(0..=u16::MAX) {
            let sender = Sender::new(ticket, position);
            let (Some(report), Ok(slot)) = (report, slot) else {
                self.waiters.answer(sender, Answer::Notice(slot.err().unwrap_or(Notice::Malformed)));
                continue;
            };
            let arrival = Arrival { sender, flow: self.door.flow(source, slot), slot, lag_ms, report };
            if !on_time {
                self.answer_or_wait(&arrival);
            } else if self.has_use_for(&arrival.entry()) {
                self.queue(arrival);
            } else {
                self.overtime.inflow.note_copy(self.now, lag_ms);
                self.answer_or_wait(&arrival);
            }
        }
    }

    fn queue(&mut self, arrival: Arrival) {
        let sender = arrival.sender;
        if !self.door.push(self.now, arrival) {
            self.waiters.answer(sender, Answer::Notice(Notice::Busy));
        }
    }

    pub(super) fn next_admission(&mut self) -> Option<Task> {
        let (arrivals, suspects) = self.door.take(self.now, self.tuning.linger_ms)?;
        Some(Task::Admit { arrivals, suspects })
    }

    pub(super) fn admit(&mut self, arrivals: Vec<Arrival>, signed: &[bool], suspects: bool) {
        self.door.release(arrivals.len());
        self.table.prefetch(arrivals.iter().map(|arrival| arrival.slot));
        let mut fresh = Vec::with_capacity(arrivals.len());
        let (mut meters, taken, admitted) = (BTreeSet::new(), arrivals.len() as u64, self.counters.admitted);
        for (arrival, &signed) in arrivals.into_iter().zip(signed) {
            if !signed {
                self.turn_away(&arrival);
                continue;
            }
            // A meter's second report in one job must see that its first is held.
            if !meters.insert(arrival.slot) && self.has_use_for(&arrival.entry()) {
                self.spool(std::mem::take(&mut fresh), true);
            }
            let key = self.has_use_for(&arrival.entry()).then(|| self.table.intern(&arrival.entry()));
            self.answer_or_wait(&arrival);
            if let Some(key) = key {
                self.counters.admitted += 1;
                self.door.note_fresh(arrival.flow);
                if !self.table.holds_any(arrival.slot) {
                    self.overtime.inflow.note_arrival(self.now, arrival.lag_ms);
                }
                fresh.push((key, arrival.report));
            }
        }
        self.spool(fresh, true);
        let wasted = taken - (self.counters.admitted - admitted);
        self.overtime.note_waste(wasted as usize);
        self.door_yields = 2 * wasted > taken;
        if suspects {
            for arrival in self.door.end_sample(self.now, self.counters.admitted == admitted) {
                self.waiters.answer(arrival.sender, Answer::Notice(Notice::Busy));
            }
        }
    }

    /// Writes signed reports to disk, and puts them on the agenda.
    pub(super) fn spool(&mut self, mut reports: Vec<(Key, Report)>, on_time: bool) {
        // Reports with the same line are judged together, so each chunk is read back about once.
        reports.sort_by_cached_key(|(key, _)| self.agenda.position(self.table[*key].slot));
        for reports in reports.chunks(CHUNK_REPORTS) {
            let chunk = self.next_chunk;
            self.next_chunk += 1;
            self.actions
                .push_back(Action::Spool(chunk, Chunk::new(reports.iter().map(|(_, report)| report))));
            let entries = reports.iter().map(|(key, _)| self.table[*key].entry()).collect();
            self.record(Record::Spooled { chunk, on_time, reports: entries });
            for ((key, _), position) in reports.iter().zip(0..) {
                self.hold(*key, Place::new(chunk, position), on_time);
                self.expose_conflict(*key);
            }
        }
    }

    pub(super) fn replay_chunk(&mut self, chunk: ChunkId, on_time: bool, reports: &[Entry]) {
        self.next_chunk = self.next_chunk.max(chunk.saturating_add(1));
        for (entry, position) in reports.iter().zip(0..CHUNK_REPORTS) {
            if (entry.slot as usize) < self.seat.roll.len() {
                let key = self.table.intern(entry);
                self.hold(key, Place::new(chunk, position), on_time);
            }
        }
    }

    /// Answers whoever waits on this meter, if they now can be.
    pub(super) fn review(&mut self, slot: Slot) {
        let stage = self.stage();
        self.waiters
            .review(slot, &mut self.table, |table, entry| stage.verdict(table, entry, self.threshold));
    }

    pub(super) fn review_all(&mut self) {
        self.waiters.slots(&self.table).into_iter().for_each(|slot| self.review(slot));
    }

    fn stage(&self) -> Stage {
        if self.count.is_some() {
            Stage::Listed
        } else if !self.recovered {
            Stage::Recovering
        } else if self.lanes.lane(self.me).sealed || self.vote.decision.is_some() {
            Stage::Sealed
        } else {
            Stage::Saving
        }
    }

    /// Two signed reports prove a conflict, so a meter cannot make this operator keep or judge a third.
    fn has_use_for(&self, entry: &Entry) -> bool {
        self.count.is_none()
            && match self.table.find(entry) {
                Some(key) => !self.table[key].is_held(),
                None => !self.table.has_conflict(entry.slot),
            }
    }

    fn answer_or_wait(&mut self, arrival: &Arrival) {
        match self.stage().verdict(&self.table, &arrival.entry(), self.threshold) {
            Some(verdict) => self.waiters.answer(arrival.sender, Answer::Verdict(verdict)),
            None => self.waiters.wait(arrival.sender, arrival.entry(), &mut self.table),
        }
    }

    fn turn_away(&mut self, forgery: &Arrival) {
        self.counters.forged += 1;
        self.waiters.answer(forgery.sender, Answer::Notice(Notice::BadSignature));
        for arrival in self.door.blame(forgery.flow, forgery.slot) {
            self.queue(arrival);
        }
    }
}
