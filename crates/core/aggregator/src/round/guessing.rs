//! Turning a peer's short batches back into whole ones, and asking it for the ids that cannot be worked out.
//!
//! All of this is a shortcut. Whatever goes wrong in it, the lane falls behind its author's status and is pulled.

use super::Round;
use crate::lanes::Kept;
use crate::message::Message;
use crate::short::{Guess, ShortBatch};
use crate::waiting::{Delay, Unread};
use gridsum_protocol::lane::Batch;
use gridsum_protocol::{Hash, Operator};

impl Round {
    pub(super) fn receive_short(&mut self, from: Operator, short: ShortBatch) {
        if !self.lanes.lane(from).frozen {
            self.peers[from.index()].waiting.add(Unread::Short(short));
            self.follow_waiting(from);
        }
    }

    /// Keeps a whole batch that cannot be followed yet. It may be the end or the seal, which must not need a pull.
    pub(super) fn keep_if_early(&mut self, from: Operator, batch: Batch) {
        let lane = self.lanes.lane(from);
        if batch.author == from && !lane.frozen && batch.previous.batches >= lane.head().batches {
            self.peers[from.index()].waiting.add(Unread::Whole(batch));
        }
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
        if let Some(guess) = self.peers[from.index()].waiting.guess_mut(after) {
            guess.fill(ids);
            self.follow_waiting(from);
        }
    }

    /// Hands on the batches whose turn has come, to be checked like any others, and reads further ones.
    pub(super) fn follow_waiting(&mut self, from: Operator) {
        while self.may_follow(from) {
            let followed = self.lanes.lane(from).head().batches;
            match self.peers[from.index()].waiting.take(self.now, followed) {
                Some(batch) => self.follow_guess(&batch),
                None if self.read_next(from, followed) => {}
                None => return,
            }
        }
    }

    fn follow_guess(&mut self, batch: &Batch) {
        if !self.lanes.is_well_formed(batch) || !self.receive_batch(batch) {
            self.counters.wrong_guesses += 1;
            self.request_lane(batch.author, batch.author);
        }
    }

    /// Every batch is asked about as it comes, so a lane that has gaps throughout is one round trip late, no more.
    /// Returns whether one was read.
    fn read_next(&mut self, from: Operator, followed: u32) -> bool {
        let guess = match self.peers[from.index()].waiting.next_unread(followed) {
            Some(Unread::Whole(batch)) => Some(Guess { batch: batch.clone(), gaps: Vec::new() }),
            Some(Unread::Short(short)) => self.guess(from, short),
            None => return false,
        };
        if let Some(Guess { batch, gaps }) = guess.as_ref().filter(|guess| !guess.gaps.is_empty()) {
            self.counters.ids_asked += gaps.len() as u64;
            self.send(from, Message::WantIds { after: batch.previous.batches, positions: gaps.clone() });
        }
        self.peers[from.index()].waiting.mark_read(self.now, guess);
        true
    }

    /// A wrong guess costs a pull. One is a sign of inventions, and those never get an honest operator's pass.
    fn guess(&self, author: Operator, short: &ShortBatch) -> Option<Guess> {
        let passes_min = if self.counters.wrong_guesses > 0 { self.threshold.witnesses() } else { 0 };
        short.guess(author, &self.table, passes_min)
    }

    /// Whether to pull a lane from a peer that has more of it.
    ///
    /// Not while ids are on their way. If the author has died without giving them, any peer will do:
    /// a report of a meter that signed two can depend on those last passes for its ack.
    pub(super) fn should_pull(&self, from: Operator, author: Operator) -> bool {
        match self.peers[author.index()].waiting.delay(self.lanes.lane(author).head().batches) {
            Delay::Unread => false,
            Delay::Asked(since) if self.now < since + self.reply_wait_ms(author) => false,
            Delay::Asked(_) => author == from || !self.alive().contains(author),
            Delay::Missing => author == from || author == self.me,
        }
    }
}
