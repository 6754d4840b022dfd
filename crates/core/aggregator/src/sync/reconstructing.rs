//! Turning a peer's compact batches back into whole ones, and asking it for the ids that cannot be worked out.
//!
//! All of this is a shortcut. Whatever goes wrong in it, the lane falls behind its author's status and is pulled.

use super::waiting::{Delay, Unread};
use super::{Local, Synchronizer};
use crate::lanes::{CompactBatch, Reconstruction};
use crate::{Handled, Message, Misbehaviour, ensure};
use gridsum_protocol::lane::Batch;
use gridsum_protocol::{Hash, Operator};

impl Synchronizer {
    pub fn receive_compact(&mut self, from: Operator, compact: CompactBatch, local: &mut Local) -> Handled {
        ensure(!local.lanes.lane(from).frozen, Misbehaviour::Unneeded)?;
        let added = self.peers[from.index()].waiting.add(Unread::Compact(compact));
        self.follow_waiting(from, local);
        added
    }

    /// Keeps a whole batch that cannot be followed yet. It may be the end or the seal, which must not need a pull.
    pub fn keep_if_early(&mut self, from: Operator, batch: Batch, local: &Local) -> Handled {
        let lane = local.lanes.lane(from);
        let is_early = batch.author == from && !lane.frozen && batch.previous.batches >= lane.head().batches;
        ensure(is_early, Misbehaviour::Unneeded)?;
        self.peers[from.index()].waiting.add(Unread::Whole(batch))
    }

    pub fn receive_ids(&mut self, from: Operator, after: u32, ids: Vec<Hash>, local: &mut Local) -> Handled {
        self.peers[from.index()].waiting.guess_mut(after).ok_or(Misbehaviour::Unneeded)?.fill(ids);
        self.follow_waiting(from, local);
        Ok(())
    }

    pub fn follow_all_waiting(&mut self, local: &mut Local) {
        local.cx.threshold.operators().for_each(|author| self.follow_waiting(author, local));
    }

    /// Hands on the batches whose turn has come, to be checked like any others, and reads further ones.
    pub fn follow_waiting(&mut self, from: Operator, local: &mut Local) {
        while self.may_follow(from, local) {
            let followed = local.lanes.lane(from).head().batches;
            match self.peers[from.index()].waiting.take(local.cx.now(), followed) {
                Some(batch) => self.follow_guess(&batch, local),
                None if self.read_next(from, followed, local) => {}
                None => return,
            }
        }
    }

    fn follow_guess(&mut self, batch: &Batch, local: &mut Local) {
        if self.receive_batch(batch, local).is_err() {
            self.wary = true;
            local.cx.counters.wrong_reconstructions += 1;
            self.request_lane(batch.author, batch.author, local);
        }
    }

    /// Every batch is asked about as it comes, so a lane that has gaps throughout is one round trip late, no more.
    /// Returns whether one was read.
    fn read_next(&mut self, from: Operator, followed: u32, local: &mut Local) -> bool {
        let guess = match self.peers[from.index()].waiting.next_unread(followed) {
            Some(Unread::Whole(batch)) => Some(Reconstruction { batch: batch.clone(), gaps: Vec::new() }),
            Some(Unread::Compact(compact)) => self.guess(from, compact, local),
            None => return false,
        };
        if guess.is_none() {
            local.cx.blame(Misbehaviour::MalformedBatch);
        }
        if let Some(Reconstruction { batch, gaps }) = guess.as_ref().filter(|guess| !guess.gaps.is_empty()) {
            local.cx.counters.ids_asked += gaps.len() as u64;
            local.cx.send(from, Message::WantIds { after: batch.previous.batches, positions: gaps.clone() });
        }
        self.peers[from.index()].waiting.mark_read(local.cx.now(), guess);
        true
    }

    /// A wrong guess costs a pull. One is a sign of inventions, and those never get an honest operator's pass.
    fn guess(&self, author: Operator, compact: &CompactBatch, local: &Local) -> Option<Reconstruction> {
        let passes_min = if self.wary { local.cx.threshold.witnesses() } else { 0 };
        compact.reconstruct(author, local.table, passes_min)
    }

    /// Whether to pull a lane from a peer that has more of it.
    ///
    /// Not while ids are on their way. If the author has died without giving them, any peer will do:
    /// a report of a meter that signed two can depend on those last passes for its ack.
    pub fn should_pull(&self, from: Operator, author: Operator, local: &Local) -> bool {
        match self.peers[author.index()].waiting.delay(local.lanes.lane(author).head().batches) {
            Delay::Unread => false,
            Delay::Asked(since) if local.cx.now() < since + self.reply_wait_ms(author, local) => false,
            Delay::Asked(_) => author == from || !self.alive(local.cx).contains(author),
            Delay::Missing => author == from || author == local.cx.me,
        }
    }
}

impl Local<'_> {
    pub fn serve_ids(&mut self, to: Operator, after: u32, positions: Vec<u16>) -> Handled {
        let head = self.lanes.lane(self.cx.me).head_after(after.saturating_add(1));
        let passes = &head.and_then(|head| self.lanes.get(&head)).ok_or(Misbehaviour::Unanswerable)?.passes;
        let id = |&position: &u16| Some(self.table[*passes.get(usize::from(position))?].id);
        let ids: Option<_> = positions.iter().take(passes.len()).map(id).collect();
        self.cx.send(to, Message::Ids { after, ids: ids.ok_or(Misbehaviour::MalformedRequest)? });
        Ok(())
    }
}
