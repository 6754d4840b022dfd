//! Telling peers where this worker stands, and acting on where they do.

use super::{Counterpart, Local, Synchronizer};
use crate::message::{Message, Order, Status};
use crate::totals::Opening;
use crate::{Context, Handled, Lanes, Misbehaviour, Uptime, ensure};
use gridsum_protocol::{Operator, OperatorSet};

impl Synchronizer {
    pub fn send_status(&mut self, local: &mut Local) {
        if local.cx.now() < self.next_status {
            return;
        }
        self.next_status = local.cx.now() + local.cx.tuning.status_ms;
        self.asked_proposal = None;
        self.review_debts(local);
        if local.cx.now() >= self.next_ageing {
            self.next_ageing = local.cx.now() + self.scheduler.patience_ms();
            for peer in &mut self.peers {
                peer.aged = [peer.aged[1].take(), peer.status().cloned()];
            }
        }
        let (sums, endorsements) = local.opening.map(Opening::heard).unwrap_or_default();
        let (heads, decided) = (local.lanes.heads(), local.decision.is_some());
        let status = Status { heads, decided, sums, endorsements };
        local.cx.broadcast(Message::Status(status));
    }

    pub fn receive_status(&mut self, from: Operator, status: Status, local: &mut Local) -> Handled {
        ensure(status.heads.len() == local.cx.threshold.size(), Misbehaviour::MalformedStatus)?;
        let peer = &mut self.peers[from.index()];
        peer.first.get_or_insert_with(|| status.clone());
        peer.latest = Some((status.clone(), local.cx.now()));
        if local.cx.now() >= peer.next_reminder {
            let reminders = self.reminders(&status, local);
            if !reminders.is_empty() {
                self.peers[from.index()].next_reminder = local.cx.now() + local.cx.tuning.retry_ms;
            }
            reminders.into_iter().for_each(|message| local.cx.send(from, message));
        }
        if !self.caught_up {
            let confirmers = self.confirmers(local.lanes, local.decision.is_some(), local.cx);
            self.caught_up = confirmers.len() >= local.cx.threshold.quorum();
        }
        Ok(())
    }

    /// Whether enough peers have confirmed, since a restart, that the disk has forgotten nothing.
    pub fn has_caught_up(&self) -> bool {
        self.caught_up
    }

    /// This operator, and the peers that knew nothing of their lane, its lane or the decision that it lacks.
    ///
    /// A node cannot tell an old disk from a good one, so it asks. A liar can only leave itself out.
    pub fn confirmers(&self, lanes: &Lanes, is_decided: bool, cx: &Context) -> OperatorSet {
        let confirms = |peer: &Operator| {
            self.peers[peer.index()].first.as_ref().is_some_and(|first| {
                let has = |author: Operator| lanes.lane(author).contains(&first.heads[author.index()]);
                let decision_known = !first.decided || is_decided;
                has(cx.me) && (has(*peer) || lanes.lane(*peer).frozen) && decision_known
            })
        };
        cx.threshold.operators().filter(confirms).chain([cx.me]).collect()
    }

    /// This operator, and the peers that it has heard from lately.
    pub fn alive(&self, cx: &Context) -> OperatorSet {
        let recent = |&(_, heard): &(_, Uptime)| cx.now() < heard + 10 * cx.tuning.status_ms;
        let alive = |peer: &Operator| self.peers[peer.index()].latest.as_ref().is_some_and(recent);
        cx.threshold.operators().filter(alive).chain([cx.me]).collect()
    }

    /// What each peer last said.
    pub fn statuses(&self) -> impl Iterator<Item = &Status> {
        self.peers.iter().filter_map(Counterpart::status)
    }

    /// The most that `f + 1` peers claim. Some honest one has got that far.
    pub fn witnessed(&self, cx: &Context, claim: impl Fn(&Status) -> u32) -> u32 {
        let mut claims: Vec<_> = self.statuses().map(claim).collect();
        claims.sort_unstable();
        claims.into_iter().nth_back(cx.threshold.faults()).unwrap_or(0)
    }

    /// How many entries of this operator's lane `f + 1` peers say that they have, if so many have ever been heard.
    pub fn own_entries_followed(&self, cx: &Context) -> Option<u32> {
        let are_enough = self.statuses().count() >= cx.threshold.witnesses();
        are_enough.then(|| self.witnessed(cx, |status| status.heads[cx.me.index()].entries))
    }

    /// How many peers wrote batches longer ago than a report may be late, which have still not been followed.
    pub(super) fn late_lanes(&self, local: &Local) -> usize {
        let is_late = |&peer: &Operator| {
            self.peers[peer.index()].lane_lengths.overdue() > local.lanes.lane(peer).head().batches
        };
        local.cx.others().filter(is_late).count()
    }

    /// What a peer's status shows that it has missed; and requests for batches that would prove a fork.
    fn reminders(&self, status: &Status, local: &Local) -> Vec<Message> {
        let decision = local.decision.filter(|_| !status.decided);
        let mut messages: Vec<_> =
            decision.map(|decision| Message::Certificate(decision.certificate.clone())).into_iter().collect();
        messages.extend(
            local.opening.iter().flat_map(|opening| opening.reminders(status.sums, status.endorsements)),
        );
        for (author, head) in local.cx.threshold.operators().zip(&status.heads) {
            let lane = local.lanes.lane(author);
            if author != local.cx.me
                && !lane.convicted
                && lane.head_after(head.batches).is_some_and(|followed| followed != *head)
            {
                let order = Order { request: 0, bytes: 0, whole: true };
                messages.push(Message::Backfill { head: *head, after: 0, order });
            }
        }
        messages
    }
}
