//! Whole batches: pulling those that were missed, checking those that come, and serving them.

use super::{Local, Synchronizer};
use crate::message::{Message, RUN_BATCHES_MAX};
use crate::{Action, Handled, Misbehaviour, Record, ensure};
use gridsum_protocol::Operator;
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::lane::{Batch, Head, Link};

/// A liar chooses how slow its replies are, and its lane may be needed from another peer.
const REPLY_WAIT_MS_MAX: u64 = 5_000;

impl Synchronizer {
    /// Asks a peer for what this worker has missed of that peer's lane, or forgotten of its own.
    pub fn pull(&mut self, from: Operator, local: &mut Local) {
        let peer = &self.peers[from.index()];
        let is_due = peer.pulled_at.is_none_or(|at| local.cx.now() >= at + self.reply_wait_ms(from, local));
        let Some((status, _)) = peer.latest.as_ref().filter(|_| is_due) else { return };
        let behind = |author: &Operator| {
            self.may_follow(*author, local)
                && self.should_pull(from, *author, local)
                && local.lanes.lane(*author).head().batches < status.heads[author.index()].batches
        };
        for author in local.cx.threshold.operators().filter(behind).collect::<Vec<_>>() {
            self.request_lane(from, author, local);
        }
    }

    /// How long to wait for a peer's ids or batches. On a full link they are slow and not lost, and asking again fills it more.
    pub fn reply_wait_ms(&self, from: Operator, local: &Local) -> u64 {
        (2 * self.peers[from.index()].fetcher.reply_ms()).min(REPLY_WAIT_MS_MAX).max(local.cx.tuning.retry_ms)
    }

    pub fn request_lane(&mut self, from: Operator, author: Operator, local: &mut Local) {
        local.cx.counters.pulls += 1;
        self.peers[from.index()].pulled_at = Some(local.cx.now());
        local.cx.send(from, Message::Pull { author, after: local.lanes.lane(author).head().batches });
    }

    pub fn receive_batches(&mut self, from: Operator, batches: Vec<Batch>, local: &mut Local) -> Handled {
        let before = local.lanes.lane(from).head();
        let mine_before = local.lanes.lane(local.cx.me).head();
        let result = batches.into_iter().take(RUN_BATCHES_MAX).try_for_each(|batch| {
            let was_taken = self.receive_batch(&batch, local)?;
            if let (Err(why), false) = (self.keep_if_early(from, batch, local), was_taken) {
                local.cx.blame(why);
            }
            Ok(())
        });
        self.follow_all_waiting(local);
        if local.lanes.lane(from).head() != before || local.lanes.lane(local.cx.me).head() != mine_before {
            self.peers[from.index()].pulled_at = None;
            self.pull(from, local);
        }
        result
    }

    /// The signature is checked only if the batch is of use. Returns whether it was.
    pub fn receive_batch(&mut self, batch: &Batch, local: &mut Local) -> Result<bool, Misbehaviour> {
        ensure(local.lanes.is_well_formed(batch), Misbehaviour::MalformedBatch)?;
        let (head, lane) = (batch.head(&local.cx.scope), local.lanes.lane(batch.author));
        let extends = lane.head() == batch.previous && self.may_follow(batch.author, local);
        let rival = lane.head_after(head.batches).filter(|followed| *followed != head && !lane.convicted);
        let reached = self.backfill.lacks(&head) && self.may_backfill(batch.author, &head, local);
        if !extends && rival.is_none() && !reached {
            return Ok(false);
        }
        ensure(
            local.committee.signed_by(batch.author, &head.digest, &batch.signature),
            Misbehaviour::ForgedBatch,
        )?;
        if let Some(rival) = rival.and_then(|rival| local.lanes.get(&rival)) {
            local.convict(Box::new([
                rival.restore(local.table).link(&local.cx.scope),
                batch.link(&local.cx.scope),
            ]));
        }
        if extends {
            local.lanes.follow(head, batch.clone(), local.table, local.cx);
        } else if reached {
            local.cx.counters.batches_backfilled += 1;
            local.lanes.keep(head, batch);
            local.cx.record(Record::Backfilled(batch.clone()));
        }
        self.backfill.advance(local.lanes);
        Ok(true)
    }
}

impl Local<'_> {
    pub fn receive_fork(&mut self, links: Box<[Link; 2]>) -> Handled {
        let author = links[0].author;
        ensure(links[0].scope == self.cx.scope && self.cx.threshold.has(author), Misbehaviour::FalseFork)?;
        ensure(!self.lanes.lane(author).convicted, Misbehaviour::Unneeded)?;
        Evidence::Fork(links.clone()).verify(self.committee, None).ok_or(Misbehaviour::FalseFork)?;
        self.convict(links);
        Ok(())
    }

    fn convict(&mut self, links: Box<[Link; 2]>) {
        self.cx.counters.forks += 1;
        self.lanes.convict(links[0].author);
        self.cx.broadcast(Message::Fork(links.clone()));
        self.cx.act(Action::Accuse(Evidence::Fork(links)));
    }

    pub fn serve_pull(&mut self, to: Operator, author: Operator, after: u32) -> Handled {
        ensure(self.cx.threshold.has(author), Misbehaviour::MalformedRequest)?;
        self.send_batches(to, self.lanes.run_after(author, after, self.table))
    }

    pub fn serve_backfill(&mut self, to: Operator, head: Head, after: u32, skip: u8) -> Handled {
        self.send_batches(to, self.lanes.page_before(head, after, skip, self.table))
    }

    fn send_batches(&mut self, to: Operator, batches: Vec<Batch>) -> Handled {
        ensure(!batches.is_empty(), Misbehaviour::Unanswerable)?;
        self.cx.send(to, Message::Batches(batches));
        Ok(())
    }
}
