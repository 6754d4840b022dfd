//! From the door to the disk, and the verdicts that go back.

use super::Round;
use crate::chunk::{CHUNK_REPORTS, Place};
use crate::door::Arrival;
use crate::job::Task;
use crate::table::Key;
use crate::{Action, Chunk, ChunkId, Record, Source, Ticket};
use gridsum_protocol::answer::{Answer, Notice, Verdict};
use gridsum_protocol::lane::{Entry, Slot};
use gridsum_protocol::report::Report;
use gridsum_protocol::upload::Upload;
use std::collections::BTreeSet;

impl Round {
    pub(super) fn receive_upload(&mut self, ticket: Ticket, source: Source, upload: Upload) {
        let interval = self.scope.interval;
        let on_time =
            !self.door.is_shut() && upload.sent_ms <= self.seat.committee.schedule().cutoff(interval);
        for (report, position) in upload.reports.into_iter().zip(0..=u16::MAX) {
            let screened = report
                .ok_or(Notice::Malformed)
                .and_then(|report| Ok((self.seat.screen(interval, report.header())?, report)));
            let (slot, report) = match screened {
                Ok(screened) => screened,
                Err(notice) => {
                    self.waiters.answer(ticket, position, Answer::Notice(notice));
                    continue;
                }
            };
            let arrival = Arrival { ticket, position, flow: self.door.flow(source, slot), slot, report };
            if !on_time || !self.has_use_for(&arrival.entry()) {
                self.answer_or_wait(&arrival);
            } else if !self.door.push(self.now, arrival) {
                self.waiters.answer(ticket, position, Answer::Notice(Notice::Busy));
            }
        }
    }

    pub(super) fn next_admission(&mut self) -> Option<Task> {
        let (arrivals, suspects) = self.door.take(self.now, self.tuning.linger_ms)?;
        Some(Task::Admit { arrivals, suspects })
    }

    pub(super) fn admit(&mut self, arrivals: Vec<Arrival>, signed: &[bool], suspects: bool) {
        self.door.release(arrivals.len(), suspects);
        let mut fresh = Vec::with_capacity(arrivals.len());
        let mut meters = BTreeSet::new();
        for (arrival, &signed) in arrivals.into_iter().zip(signed) {
            if !signed {
                self.turn_away(&arrival);
                continue;
            }
            self.door.credit(arrival.flow);
            // A meter's second report in one job must see that its first is held.
            if !meters.insert(arrival.slot) && self.has_use_for(&arrival.entry()) {
                self.spool(std::mem::take(&mut fresh), true);
            }
            self.answer_or_wait(&arrival);
            if self.has_use_for(&arrival.entry()) {
                self.counters.admitted += 1;
                self.door.note_fresh();
                fresh.push((self.table.intern(&arrival.entry()), arrival.report));
            }
        }
        self.spool(fresh, true);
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
                self.hold(*key, Place { chunk, position }, on_time);
                self.expose_conflict(*key);
            }
        }
    }

    pub(super) fn replay_chunk(&mut self, chunk: ChunkId, on_time: bool, reports: &[Entry]) {
        self.next_chunk = self.next_chunk.max(chunk.saturating_add(1));
        for (entry, position) in reports.iter().zip(0..CHUNK_REPORTS as u8) {
            if (entry.slot as usize) < self.seat.roll.len() {
                let key = self.table.intern(entry);
                self.hold(key, Place { chunk, position }, on_time);
            }
        }
    }

    /// Answers whoever waits on this meter, if they now can be.
    pub(super) fn review(&mut self, slot: Slot) {
        let mut waiters = std::mem::take(&mut self.waiters);
        waiters.review(slot, |entry| self.verdict(entry));
        self.waiters = waiters;
    }

    pub(super) fn review_all(&mut self) {
        self.waiters.slots().into_iter().for_each(|slot| self.review(slot));
    }

    /// The final answer on a report, if one can be given yet. A rejection is only for what can never count.
    fn verdict(&self, entry: &Entry) -> Option<Verdict> {
        let candidate = self.table.find(entry).map(|key| &self.table[key]);
        let invalid = candidate.is_some_and(|candidate| candidate.is_invalid(self.threshold));
        let mut rivals = self.table.of(entry.slot).filter(|rival| rival.id != entry.id);
        if self.count.is_some() {
            return Some(match candidate {
                Some(candidate) if candidate.listed => Verdict::Saved,
                _ if invalid => Verdict::Invalid,
                _ if rivals.any(|rival| rival.listed || rival.is_held()) => Verdict::Conflict,
                _ => Verdict::Late,
            });
        }
        // An ack promises that this operator's seal will reach the certificate, so none follows the seal.
        let may_ack = !self.lanes.lane(self.me).sealed && self.vote.decision.is_none();
        match candidate {
            _ if !self.recovered => None,
            Some(candidate) if candidate.is_certified(self.threshold) => may_ack.then_some(Verdict::Saved),
            _ if invalid => Some(Verdict::Invalid),
            _ => rivals.any(|rival| rival.is_certified(self.threshold)).then_some(Verdict::Conflict),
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
        match self.verdict(&arrival.entry()) {
            Some(verdict) => self.waiters.answer(arrival.ticket, arrival.position, Answer::Verdict(verdict)),
            None => self.waiters.wait(arrival.ticket, arrival.position, arrival.entry()),
        }
    }

    fn turn_away(&mut self, forgery: &Arrival) {
        self.counters.forged += 1;
        self.waiters.answer(forgery.ticket, forgery.position, Answer::Notice(Notice::BadSignature));
        for arrival in self.door.blame(forgery.flow, forgery.slot) {
            self.waiters.answer(arrival.ticket, arrival.position, Answer::Notice(Notice::Busy));
        }
    }
}
