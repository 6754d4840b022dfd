//! Admission: from arrival to the disk, and the answers that go back.
//!
//! Nothing is verified here, so admission keeps up with any link. The arrivals' tickets show that they came from
//! their meters, and each meter has one place, so the roster bounds what is stored.

use super::Round;
use crate::chunk::{CHUNK_REPORTS, Place};
use crate::table::Key;
use crate::verdict::Stage;
use crate::{Action, Arrival, Chunk, ChunkId, Origin, Record};
use bytes::Bytes;
use gridsum_protocol::answer::{Answer, Notice};
use gridsum_protocol::lane::{Entry, Slot};

impl Round {
    pub(super) fn admit(&mut self, arrivals: Vec<Arrival>) {
        self.table.prefetch(arrivals.iter().map(|arrival| arrival.entry.slot));
        let wanted = arrivals.iter().filter(|arrival| self.has_place_for(arrival));
        let mut wanted: Vec<_> = wanted.filter_map(|it| Some((it.entry, it.report.clone()?))).collect();
        wanted.sort_by_key(|(entry, _)| entry.slot);
        wanted.dedup_by_key(|(entry, _)| entry.slot);
        self.counters.admitted += wanted.len() as u64;
        let reports = wanted.into_iter().map(|(entry, report)| (self.table.intern(&entry), report)).collect();
        self.spool(reports, Origin::Meter);
        arrivals.iter().for_each(|arrival| self.answer_or_wait(arrival));
    }

    /// A meter that signs a second report is promised nothing, so that one is dealt with only if a lane mentions it.
    ///
    /// A copy that comes late is as good as one from a peer, if it would otherwise have to be fetched.
    fn has_place_for(&self, Arrival { entry, on_time, .. }: &Arrival) -> bool {
        let is_mentioned = || self.table.find(entry).is_some_and(|key| self.table[key].is_lacking());
        self.count.is_none()
            && !self.table.stores_any(entry.slot)
            && ((self.admitting && *on_time) || is_mentioned())
    }

    /// Writes reports to disk, and puts them on the agenda.
    pub(super) fn spool(&mut self, mut reports: Vec<(Key, Bytes)>, origin: Origin) {
        // A fetched report takes its meter's place, so it must be judged as the copy that may yet come on time would be.
        let due = self.admitting;
        // Reports with the same line are judged together, so each chunk is read back about once.
        reports.sort_by_cached_key(|(key, _)| self.agenda.position(self.table[*key].slot));
        for reports in reports.chunks(CHUNK_REPORTS) {
            let chunk = self.next_chunk;
            self.next_chunk += 1;
            self.actions
                .push_back(Action::Spool(chunk, Chunk::new(reports.iter().map(|(_, report)| &report[..]))));
            let entries = reports.iter().map(|(key, _)| self.table[*key].entry()).collect();
            self.record(Record::Spooled { chunk, origin, due, reports: entries });
            for ((key, _), position) in reports.iter().zip(0..) {
                self.table[*key].signed |= origin == Origin::Peer;
                self.store(*key, Place::new(chunk, position), due);
                self.expose_conflict(*key);
            }
        }
    }

    pub(super) fn replay_chunk(&mut self, chunk: ChunkId, origin: Origin, due: bool, reports: &[Entry]) {
        self.next_chunk = self.next_chunk.max(chunk.saturating_add(1));
        for (entry, position) in reports.iter().zip(0..CHUNK_REPORTS) {
            if (entry.slot as usize) < self.seat.roll.len() {
                let key = self.table.intern(entry);
                self.table[key].signed |= origin == Origin::Peer;
                self.store(key, Place::new(chunk, position), due);
            }
        }
    }

    /// Answers whoever waits on this meter, if they now can be.
    pub(super) fn review(&mut self, slot: Slot) {
        let stage = self.stage();
        self.waiters.review(slot, &mut self.table, |table, entry| stage.answer(table, entry, self.threshold));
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

    fn answer_or_wait(&mut self, &Arrival { asker, entry, on_time, waits, .. }: &Arrival) {
        let answer = match self.stage().answer(&self.table, &entry, self.threshold) {
            Some(answer) => answer,
            None if waits => return self.waiters.wait(asker, entry, &mut self.table),
            None if self.admitting && on_time && !self.table.stores_any(entry.slot) => {
                Answer::Notice(Notice::Missing)
            }
            None => Answer::Notice(Notice::Pending),
        };
        self.waiters.answer(asker, answer);
    }
}
