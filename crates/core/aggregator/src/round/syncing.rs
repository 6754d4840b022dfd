//! Keeping up with the other lanes over links that lose messages, and after a restart.

use super::Round;
use crate::fetcher::Fetcher;
use crate::message::{Message, RUN_BATCHES_MAX, Status};
use crate::opening::Opening;
use crate::supplier::Supplier;
use crate::waiting::Waiting;
use crate::{Action, Record};
use gridsum_protocol::evidence::Evidence;
use gridsum_protocol::lane::{Batch, Head, Link, Proposal};
use gridsum_protocol::{Operator, OperatorSet, UnixMs};

/// A liar chooses how slow its replies are, and its lane may be needed from another peer.
const REPLY_WAIT_MS_MAX: u64 = 5_000;

/// What is known of the same slice's worker at another operator.
#[derive(Default)]
pub(super) struct Counterpart {
    pub fetcher: Fetcher,
    pub supplier: Supplier,
    pub waiting: Waiting,
    /// The last proposal that it sent, in case the engine asks about it.
    pub proposal: Option<(gridsum_protocol::Hash, Proposal)>,
    /// The first status that it sent to this run: what a restarted worker has to catch up with.
    first: Option<Status>,
    latest: Option<(Status, UnixMs)>,
    /// When it was last asked for a lane, unless a lane has grown since.
    pulled_at: Option<UnixMs>,
    next_reminder: UnixMs,
}

impl Round {
    pub(super) fn send_status(&mut self) {
        if self.now < self.next_status {
            return;
        }
        self.next_status = self.now + self.tuning.status_ms;
        let (sums, endorsements) = self.opening.as_ref().map(Opening::heard).unwrap_or_default();
        let (heads, decided) = (self.lanes.heads(), self.vote.decision.is_some());
        let status = Status { heads, decided, sums, endorsements };
        self.broadcast(Message::Status(status));
    }

    pub(super) fn receive_status(&mut self, from: Operator, status: Status) {
        if status.heads.len() != self.threshold.size() {
            return;
        }
        let peer = &mut self.peers[from.index()];
        peer.first.get_or_insert_with(|| status.clone());
        peer.latest = Some((status.clone(), self.now));
        if self.now >= peer.next_reminder {
            let reminders = self.reminders(&status);
            if !reminders.is_empty() {
                self.peers[from.index()].next_reminder = self.now + self.tuning.retry_ms;
            }
            reminders.into_iter().for_each(|message| self.send(from, message));
        }
        self.pull(from);
        if !self.recovered && self.confirmers().len() >= self.threshold.quorum() {
            self.recovered = true;
            self.review_due = true;
        }
    }

    /// This operator, and the peers that knew nothing of their lane, its lane or the decision that it lacks.
    ///
    /// A node cannot tell an old disk from a good one, so it asks. A liar can only leave itself out.
    pub(super) fn confirmers(&self) -> OperatorSet {
        let confirms = |peer: &Operator| {
            self.peers[peer.index()].first.as_ref().is_some_and(|first| {
                let has = |author: Operator| self.lanes.lane(author).contains(&first.heads[author.index()]);
                let decision_known = !first.decided || self.vote.decision.is_some();
                has(self.me) && (has(*peer) || self.lanes.lane(*peer).frozen) && decision_known
            })
        };
        self.threshold.operators().filter(confirms).chain([self.me]).collect()
    }

    /// This operator, and the peers that it has heard from lately.
    pub(super) fn alive(&self) -> OperatorSet {
        let recent = |(_, heard): &(_, UnixMs)| self.now < heard + 10 * self.tuning.status_ms;
        let alive = |peer: &Operator| self.peers[peer.index()].latest.as_ref().is_some_and(recent);
        self.threshold.operators().filter(alive).chain([self.me]).collect()
    }

    /// What each peer last said.
    pub(super) fn statuses(&self) -> impl Iterator<Item = &Status> {
        self.peers.iter().filter_map(|peer| Some(&peer.latest.as_ref()?.0))
    }

    /// The most that `f + 1` peers claim. Some honest one has got that far.
    pub(super) fn witnessed(&self, claim: impl Fn(&Status) -> u32) -> u32 {
        let mut claims: Vec<_> = self.statuses().map(claim).collect();
        claims.sort_unstable();
        claims.into_iter().nth_back(self.threshold.faults()).unwrap_or(0)
    }

    /// What a peer's status shows that it has missed; and requests for batches that would prove a fork.
    fn reminders(&self, status: &Status) -> Vec<Message> {
        let decision = self.vote.decision.as_ref().filter(|_| !status.decided);
        let mut messages: Vec<_> =
            decision.map(|decision| Message::Certificate(decision.certificate.clone())).into_iter().collect();
        messages.extend(
            self.opening.iter().flat_map(|opening| opening.reminders(status.sums, status.endorsements)),
        );
        for (author, head) in self.threshold.operators().zip(&status.heads) {
            let lane = self.lanes.lane(author);
            if author != self.me
                && !lane.convicted
                && lane.head_after(head.batches).is_some_and(|followed| followed != *head)
            {
                messages.push(Message::Trace { head: *head, after: head.batches.saturating_sub(1), skip: 0 });
            }
        }
        messages
    }

    /// Asks a peer for what this worker has missed of that peer's lane, or forgotten of its own.
    fn pull(&mut self, from: Operator) {
        let peer = &self.peers[from.index()];
        let is_due = peer.pulled_at.is_none_or(|at| self.now >= at + self.reply_wait_ms(from));
        let Some((status, _)) = peer.latest.as_ref().filter(|_| is_due) else { return };
        let behind = |author: &Operator| {
            self.may_follow(*author)
                && self.should_pull(from, *author)
                && self.lanes.lane(*author).head().batches < status.heads[author.index()].batches
        };
        for author in self.threshold.operators().filter(behind).collect::<Vec<_>>() {
            self.request_lane(from, author);
        }
    }

    /// How long to wait for a peer's ids or batches. On a full link they are slow and not lost, and asking again fills it more.
    pub(super) fn reply_wait_ms(&self, from: Operator) -> u64 {
        (2 * self.peers[from.index()].fetcher.reply_ms()).min(REPLY_WAIT_MS_MAX).max(self.tuning.retry_ms)
    }

    pub(super) fn request_lane(&mut self, from: Operator, author: Operator) {
        self.counters.pulls += 1;
        self.peers[from.index()].pulled_at = Some(self.now);
        self.send(from, Message::Pull { author, after: self.lanes.lane(author).head().batches });
    }

    pub(super) fn receive_batches(&mut self, from: Operator, batches: Vec<Batch>) {
        let before = self.lanes.lane(from).head();
        let mine_before = self.lanes.lane(self.me).head();
        for batch in batches.into_iter().take(RUN_BATCHES_MAX) {
            if !self.lanes.is_well_formed(&batch) || !self.receive_batch(&batch) {
                break;
            }
            self.keep_if_early(from, batch);
        }
        self.threshold.operators().for_each(|author| self.follow_waiting(author));
        if self.lanes.lane(from).head() != before || self.lanes.lane(self.me).head() != mine_before {
            self.peers[from.index()].pulled_at = None;
            self.pull(from);
        }
    }

    /// Returns false if the batch was of use but not signed.
    pub(super) fn receive_batch(&mut self, batch: &Batch) -> bool {
        let (head, lane) = (batch.head(&self.scope), self.lanes.lane(batch.author));
        let extends = lane.head() == batch.previous && self.may_follow(batch.author);
        let rival = lane.head_after(head.batches).filter(|followed| *followed != head && !lane.convicted);
        let reached = self.reaches.lacks(&head) && self.may_trace(batch.author, &head);
        if !extends && rival.is_none() && !reached {
            return true;
        }
        if !self.seat.committee.signed_by(batch.author, &head.digest, &batch.signature) {
            return false;
        }
        if let Some(rival) = rival.and_then(|rival| self.lanes.get(&rival)) {
            self.convict(Box::new([rival.restore(&self.table).link(&self.scope), batch.link(&self.scope)]));
        }
        if extends {
            self.follow(head, batch.clone());
        } else if reached {
            self.counters.batches_traced += 1;
            self.lanes.keep(head, batch);
            self.record(Record::Reached(batch.clone()));
        }
        self.reaches.advance(&self.lanes);
        true
    }

    pub(super) fn receive_fork(&mut self, links: Box<[Link; 2]>) {
        let author = links[0].author;
        let news =
            links[0].scope == self.scope && self.threshold.has(author) && !self.lanes.lane(author).convicted;
        if news && Evidence::Fork(links.clone()).verify(&self.seat.committee, None).is_some() {
            self.convict(links);
        }
    }

    fn convict(&mut self, links: Box<[Link; 2]>) {
        self.counters.forks += 1;
        self.lanes.convict(links[0].author);
        self.broadcast(Message::Fork(links.clone()));
        self.actions.push_back(Action::Accuse(Evidence::Fork(links)));
    }

    pub(super) fn serve_pull(&mut self, to: Operator, author: Operator, after: u32) {
        if self.threshold.has(author) {
            self.send_batches(to, self.lanes.run_after(author, after, &self.table));
        }
    }

    pub(super) fn serve_trace(&mut self, to: Operator, head: Head, after: u32, skip: u8) {
        self.send_batches(to, self.lanes.page_before(head, after, skip, &self.table));
    }

    fn send_batches(&mut self, to: Operator, batches: Vec<Batch>) {
        if !batches.is_empty() {
            self.send(to, Message::Batches(batches));
        }
    }
}
