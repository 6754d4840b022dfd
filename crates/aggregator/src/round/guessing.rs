//! Turning a peer's short batches back into whole ones, and asking it for the ids that cannot be worked out.
//!
//! All of this is a shortcut. Whatever goes wrong in it, the lane falls behind its author's status and is pulled.

use super::Round;
use crate::lanes::Kept;
use crate::message::{Message, RUN_BATCHES_MAX};
use crate::short::{Guess, ShortBatch};
use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Batch};
use gridsum_protocol::{Hash, Operator, UnixMs};
use std::collections::BTreeMap;

/// What one peer may have waiting: 9 MB, or two seconds of a lane at full speed.
const WAITING_ENTRIES_MAX: usize = 1 << 18;

/// A peer's batches that wait for ids, or for an earlier batch, by how many precede them in its lane.
#[derive(Default)]
pub(super) struct Waiting(BTreeMap<u32, (Guess, UnixMs)>);

impl Round {
    /// Every batch is asked about as it comes, so a lane that has gaps throughout is one round trip late, no more.
    pub(super) fn receive_short(&mut self, from: Operator, short: ShortBatch) {
        let after = short.previous.batches;
        if !self.has_room(from, after) {
            return;
        }
        let Some(guess) = short.guess(from, &self.table) else { return };
        if !guess.gaps.is_empty() {
            self.counters.ids_asked += guess.gaps.len() as u64;
            self.send(from, Message::WantIds { after, positions: guess.gaps.clone() });
        }
        self.peers[from.index()].waiting.0.insert(after, (guess, self.now));
        self.follow_waiting(from);
    }

    /// Keeps a whole batch that has overtaken short ones. It may be the end or the seal, which must not need a pull.
    pub(super) fn keep_if_early(&mut self, from: Operator, batch: &Batch) {
        let after = batch.previous.batches;
        let is_early = self.peers[from.index()].waiting.0.range(..after).next().is_some()
            && after > self.lanes.lane(from).head().batches;
        if batch.author == from && is_early && self.has_room(from, after) {
            let guess = Guess { batch: batch.clone(), gaps: Vec::new() };
            self.peers[from.index()].waiting.0.insert(after, (guess, self.now));
        }
    }

    fn has_room(&self, from: Operator, after: u32) -> bool {
        let waiting = &self.peers[from.index()].waiting.0;
        let entries: usize = waiting.values().map(|(guess, _)| guess.batch.body.entries()).sum();
        let lead = after.checked_sub(self.lanes.lane(from).head().batches);
        lead.is_some_and(|lead| (lead as usize) < RUN_BATCHES_MAX)
            && entries + BATCH_ENTRIES_MAX <= WAITING_ENTRIES_MAX
            && self.may_follow(from)
    }

    pub(super) fn serve_ids(&mut self, to: Operator, after: u32, positions: Vec<u16>) {
        let head = self.lanes.lane(self.me).head_after(after.saturating_add(1));
        let Some(Kept { passes, .. }) = head.and_then(|head| self.lanes.get(&head)) else { return };
        let id = |&position: &u16| Some(self.table[*passes.get(usize::from(position))?].id);
        if let Some(ids) = positions.iter().take(passes.len()).map(id).collect() {
            self.send(to, Message::Ids { after, ids });
        }
    }

    pub(super) fn receive_ids(&mut self, from: Operator, after: u32, ids: Vec<Hash>) {
        if let Some((guess, _)) = self.peers[from.index()].waiting.0.get_mut(&after) {
            guess.fill(ids);
            self.follow_waiting(from);
        }
    }

    /// Hands on the batches whose turn has come, to be checked like any others.
    pub(super) fn follow_waiting(&mut self, from: Operator) {
        while let Some(first) = self.peers[from.index()].waiting.0.first_entry() {
            let next = self.lanes.lane(from).head().batches;
            if *first.key() < next {
                first.remove();
                continue;
            }
            if *first.key() > next || !first.get().0.gaps.is_empty() {
                return;
            }
            let (Guess { batch, .. }, _) = first.remove();
            if !self.lanes.is_well_formed(&batch) || !self.receive_batch(batch) {
                self.counters.wrong_guesses += 1;
                return self.request_lane(from, from);
            }
        }
    }

    /// Whether to pull a lane from a peer that has more of it.
    ///
    /// Not while ids are on their way. If the author has died without giving them, any peer will do:
    /// a report of a meter that signed two can depend on those last passes for its ack.
    pub(super) fn should_pull(&self, from: Operator, author: Operator) -> bool {
        match self.peers[author.index()].waiting.0.get(&self.lanes.lane(author).head().batches) {
            Some((_, since)) if self.now < since + self.reply_wait_ms() => false,
            Some(_) => author == from || !self.alive().contains(author),
            None => author == from || author == self.me,
        }
    }
}
