//! Judging reports, writing the judgements into this operator's lane, and following the other lanes.

use super::Round;
use crate::chunk::Place;
use crate::job::{Located, Task};
use crate::message::Message;
use crate::table::{Judgement, Key};
use crate::{Action, Record};
use gridsum_crypto::check::Outlook;
use gridsum_protocol::Operator;
use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Batch, Body, Entry, Head, Slot};

/// Each proof takes two reads, and a few make the point. Every such meter is still counted in `conflicts`.
const CONFLICTS_EXPOSED_MAX: u64 = 64;

impl Round {
    /// Notes that a signed report is on disk.
    pub(super) fn hold(&mut self, key: Key, place: Place, on_time: bool) {
        let open =
            self.table[key].judgement == Judgement::None && !self.table.has_passed(self.table[key].slot);
        let candidate = &mut self.table[key];
        candidate.place = Some(place);
        if let Some(count) = &mut self.count {
            count.enqueue(key, &self.table);
        } else if open {
            if on_time && !std::mem::replace(&mut candidate.due, true) {
                self.due += 1;
            }
            self.agenda.push(self.now, key, &self.table);
        }
    }

    /// If a report that was just spooled is its meter's second, has the pair turned into evidence.
    pub(super) fn expose_conflict(&mut self, key: Key) {
        let slot = self.table[key].slot;
        if self.table.has_conflict(slot) {
            self.counters.conflicts += 1;
            if self.counters.conflicts <= CONFLICTS_EXPOSED_MAX {
                self.errands.push_back(Task::Expose(self.locate(self.table.keys_of(slot))));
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

    /// Where those of these candidates are that are held.
    pub(super) fn locate(&self, keys: impl IntoIterator<Item = Key>) -> Vec<Located> {
        let located =
            |key: Key| Some(Located { key, entry: self.table[key].entry(), place: self.table[key].place? });
        keys.into_iter().filter_map(located).collect()
    }

    pub(super) fn take_judgements(&mut self, opinions: Vec<(Key, Option<bool>)>) {
        self.table.prefetch(opinions.iter().map(|(key, _)| key.0));
        for (key, good) in opinions {
            let slot = self.table[key].slot;
            self.table[key].judgement = Judgement::None;
            self.table.marks_mut(key).summed = good == Some(true);
            match good {
                None => {}
                Some(true) if self.table.has_passed(slot) => {}
                Some(true) => {
                    self.choose(key);
                    self.passes.push(self.table[key].entry());
                }
                Some(false) => {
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
        // Once the door is shut, a request for ids would delay the totals.
        if self.door.is_shut() {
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
            self.choose(key);
        }
        self.want_from(author, key);
        self.fail_if_passed(key);
        let candidate = &self.table[key];
        let passes = candidate.passes.len();
        if passes == self.threshold.witnesses() {
            if candidate.is_held() && candidate.judgement == Judgement::None {
                self.agenda.push(self.now, key, &self.table);
            }
            let is_first = self.table.of(slot).filter(|other| other.passes.len() >= passes).count() == 1;
            self.meters_passed += usize::from(is_first);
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
