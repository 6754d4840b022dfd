//! Judging reports, writing the judgements into this operator's lane, and following the other lanes.

use super::Round;
use crate::chunk::Place;
use crate::job::{Located, Opinion, Task};
use crate::message::Message;
use crate::table::{Judgement, Key};
use crate::{Action, Record};
use gridsum_crypto::check::Outlook;
use gridsum_protocol::Operator;
use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Batch, Body, Entry, Head, Slot};

/// Each proof takes two reads, and a few make the point. Every such meter is still counted in `conflicts`.
const CONFLICTS_EXPOSED_MAX: u64 = 64;

impl Round {
    /// Notes that a report is on disk. If it is `due`, the lane may not end before it is judged.
    pub(super) fn store(&mut self, key: Key, place: Place, due: bool) {
        self.stored += usize::from(self.table[key].place.replace(place).is_none());
        if let Some(count) = &mut self.count {
            count.enqueue(key, &self.table);
        } else if self.table.needs_judging(key) {
            let due = due && !self.table.has_passed(self.table[key].slot);
            if due && !std::mem::replace(&mut self.table[key].due, true) {
                self.due += 1;
            }
            self.agenda.push(self.now, key, &self.table);
        }
    }

    fn note_signed(&mut self, key: Key) {
        // What the ledger replays was exposed the first time.
        if !std::mem::replace(&mut self.table[key].signed, true) && self.wall.is_some() {
            self.expose_conflict(key);
        }
    }

    /// If a report has just come to be held, and is its meter's second, has the pair turned into evidence.
    pub(super) fn expose_conflict(&mut self, key: Key) {
        let held = self.table.keys_of(self.table[key].slot).filter(|&key| self.table[key].is_held());
        if self.table[key].is_held() && held.clone().count() == 2 {
            self.counters.conflicts += 1;
            if self.counters.conflicts <= CONFLICTS_EXPOSED_MAX {
                self.errands.push_back(Task::Expose(self.locate(held)));
            }
        }
    }

    pub(super) fn next_judging(&mut self) -> Option<Task> {
        if !self.recovered || self.vote.decision.is_some() {
            return None;
        }
        let (keys, proofs) = self.agenda.take(self.now, &mut self.table, &self.tuning)?;
        let outlook = Outlook::after(self.counters.proofs_checked, self.counters.invalid);
        self.counters.proofs_checked += if proofs { keys.len() as u64 } else { 0 };
        Some(Task::Judge { reports: self.locate(keys), proofs, outlook, sheet: self.sheets.lend() })
    }

    /// Where those of these candidates are that are stored.
    pub(super) fn locate(&self, keys: impl IntoIterator<Item = Key>) -> Vec<Located> {
        let located = |key: Key| {
            let candidate = &self.table[key];
            Some(Located { key, entry: candidate.entry(), place: candidate.place?, signed: candidate.signed })
        };
        keys.into_iter().filter_map(located).collect()
    }

    pub(super) fn take_judgements(&mut self, opinions: Vec<(Key, Opinion)>) {
        self.table.prefetch(opinions.iter().map(|(key, _)| key.0));
        for (key, opinion) in opinions {
            let slot = self.table[key].slot;
            self.table[key].judgement = Judgement::None;
            self.table.marks_mut(key).summed = opinion == Opinion::Good;
            if matches!(opinion, Opinion::Good | Opinion::Bad) {
                self.note_signed(key);
            }
            match opinion {
                Opinion::Unreadable => {}
                Opinion::Forged => {
                    self.counters.forged += 1;
                    self.table[key].judgement = Judgement::Forged;
                    self.excuse(key);
                    self.review(slot);
                }
                Opinion::Good if self.table.has_passed(slot) => {}
                Opinion::Good => {
                    self.choose(key);
                    self.passes.push(self.table[key].entry());
                }
                Opinion::Bad => {
                    self.counters.invalid += 1;
                    self.table[key].judgement = Judgement::Bad;
                    self.excuse(key);
                    self.fail_if_passed(key);
                    self.review(slot);
                }
            }
        }
    }

    /// Writes the judgements made since the last tick into this operator's lane.
    pub(super) fn flush_judgements(&mut self) {
        while self.recovered && !(self.passes.is_empty() && self.fails.is_empty()) {
            let take = |entries: &mut Vec<Entry>| {
                entries.drain(..entries.len().min(BATCH_ENTRIES_MAX / 2)).collect()
            };
            let body = Body::Judged { passes: take(&mut self.passes), fails: take(&mut self.fails) };
            self.append(body);
        }
    }

    /// Adds a batch to this operator's lane.
    pub(super) fn append(&mut self, body: Body) {
        let previous = self.lanes.lane(self.me).head();
        let (batch, head) = Batch::sign(&self.scope, self.me, previous, body, &self.seat.secrets.signing);
        self.follow(head, batch.clone());
        // For the last batches, a request for ids would delay the totals.
        if !self.admitting && self.due == 0 {
            self.broadcast(Message::Batches(vec![batch]));
        } else {
            self.actions.push_back(Action::Announce(self.seat.counterparts().collect(), batch));
        }
    }

    /// Follows a verified batch that extends its lane.
    pub(super) fn follow(&mut self, head: Head, batch: Batch) {
        self.apply(head, &batch);
        self.record(Record::Followed(batch));
    }

    /// What following a batch does in memory, now or on replay.
    pub(super) fn apply(&mut self, head: Head, batch: &Batch) {
        let author = batch.author;
        let first_seal = matches!(batch.body, Body::Seal(_)) && !self.lanes.lane(author).sealed;
        self.lanes.follow(head, batch, &mut self.table);
        let Some((passes, fails)) =
            self.lanes.get(&head).map(|kept| (kept.passes.clone(), kept.fails.clone()))
        else {
            return;
        };
        passes.into_iter().for_each(|key| self.count_pass(author, key));
        fails.into_iter().for_each(|key| self.count_fail(author, key));
        if first_seal {
            // What a seal reaches is traced before any proposal names it, since liars can make that large.
            self.reaches.add(head, batch, &self.lanes);
        }
    }

    fn count_pass(&mut self, author: Operator, key: Key) {
        let slot = self.table[key].slot;
        if self.table.of(slot).any(|candidate| candidate.passes.contains(author)) {
            return self.lanes.freeze(author);
        }
        self.table[key].passes.insert(author);
        if author == self.me {
            self.note_signed(key);
            self.choose(key);
        }
        self.want_from(author, key);
        self.fail_if_passed(key);
        let passes = self.table[key].passes.len();
        if passes == self.threshold.witnesses() {
            self.note_signed(key);
            if self.table.needs_judging(key) {
                self.agenda.push(self.now, key, &self.table);
            }
        }
        if passes == self.threshold.quorum() {
            self.counters.certified += 1;
            self.draft.touch(self.seat.roll.district_of(slot));
            self.review(slot);
        }
    }

    fn count_fail(&mut self, author: Operator, key: Key) {
        let slot = self.table[key].slot;
        if author != self.me && self.has_failed(author, slot) {
            return self.lanes.freeze(author);
        }
        self.table[key].fails.insert(author);
        self.want_from(author, key);
        self.review(slot);
    }

    /// Uses this operator's one pass for a meter. Its other reports then need no judging: every peer will see
    /// this pass, fetch the report, and so have the conflict that settles them.
    fn choose(&mut self, key: Key) {
        self.table[key].judgement = Judgement::Passed;
        let mut next = self.table.keys_of(self.table[key].slot).next();
        while let Some(key) = next {
            self.excuse(key);
            next = self.table.after(key);
        }
    }

    /// The lane need no longer wait for this report to be judged.
    pub(super) fn excuse(&mut self, key: Key) {
        self.due -= usize::from(std::mem::take(&mut self.table[key].due));
    }

    /// Up to `f` shares can fit a bad report, and their holders need to hear from the others that it is bad.
    /// One fail for each meter is enough: if they passed another report, fetching this one shows the conflict.
    fn fail_if_passed(&mut self, key: Key) {
        let candidate = &self.table[key];
        if candidate.judgement == Judgement::Bad
            && !candidate.passes.is_empty()
            && !self.has_failed(self.me, candidate.slot)
        {
            self.fails.push(candidate.entry());
            self.table[key].fails.insert(self.me);
        }
    }

    fn has_failed(&self, operator: Operator, slot: Slot) -> bool {
        self.table.of(slot).any(|candidate| candidate.fails.contains(operator))
    }
}
