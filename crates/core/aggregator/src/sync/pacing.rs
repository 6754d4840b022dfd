//! How fast a lane may grow. These limits only delay: each gives way as time passes or peers move on.
//!
//! Whatever one honest operator takes from a liar, the others may have to fetch before they can vote.

use super::{Local, Synchronizer};
use crate::params::{DEBT_SHARE, LEAD_BATCHES_MAX, SKEW_BATCHES};
use crate::{Context, Stage};
use gridsum_protocol::Operator;
use gridsum_protocol::lane::Head;

impl Synchronizer {
    /// Once recovered, an operator extends its own lane only by writing to it.
    pub fn may_follow(&self, author: Operator, local: &Local) -> bool {
        if author == local.cx.me {
            !self.caught_up
        } else {
            !local.lanes.lane(author).frozen
                && !self.runs_ahead(author, local)
                && !self.owes_too_much(author, local)
                && self.is_in_time(author, local.lanes.lane(author).head().batches + 1, local)
        }
    }

    /// Whether this operator has followed a lane much further than any honest peer is known to have.
    ///
    /// Otherwise a liar could hand each operator a huge branch of its own just before the seals, and all of them
    /// would have to fetch all of those. The statuses that let a lane go on are the ones that expose a fork.
    fn runs_ahead(&self, author: Operator, local: &Local) -> bool {
        let mine = local.lanes.lane(author).head();
        let is_near = |theirs: &Head| {
            mine.batches.saturating_sub(theirs.batches) < LEAD_BATCHES_MAX
                && mine.entries.saturating_sub(theirs.entries) < local.cx.tuning.lead_entries
        };
        let theirs = self.statuses().map(|status| &status.heads[author.index()]);
        !is_near(&Head::default())
            && theirs.filter(|head| is_near(head)).count() < local.cx.threshold.witnesses()
    }

    /// Whether a lane names many reports that are not in hand, and no honest peer is known to have followed it further.
    ///
    /// An honest author can serve its reports. A liar is left with real ones to name, whose ids need not travel.
    /// A restarted operator verifies nothing yet, and what it must catch up with is bounded already.
    fn owes_too_much(&self, author: Operator, local: &Local) -> bool {
        let followed = local.lanes.lane(author).head().entries;
        self.peers[author.index()].fetcher.len() >= debt_max(local.cx)
            && local.stage != Stage::Recovering
            && followed >= self.witnessed(local.cx, |status| status.heads[author.index()].entries)
    }

    /// Strikes off the reports that have come, where that may let a lane go on. Larger debts shrink as they are fetched.
    pub(super) fn review_debts(&mut self, local: &Local) {
        let is_close = |owed: usize| (1..DEBT_SHARE).contains(&(owed / debt_max(local.cx)));
        for peer in self.peers.iter_mut().filter(|peer| is_close(peer.fetcher.len())) {
            peer.fetcher.prune(|key| local.needs(key));
        }
    }

    /// Whether to take a batch that a seal reaches. No honest seal reaches more than its author may follow.
    pub fn may_backfill(&self, author: Operator, head: &Head, local: &Local) -> bool {
        self.is_in_time(author, head.batches.saturating_sub(SKEW_BATCHES), local)
    }

    /// Whether this operator can write a batch between ticks, and still be followed at once.
    pub fn may_hurry(&self, local: &Local) -> bool {
        local.lanes.lane(local.cx.me).head().batches + SKEW_BATCHES < batches_by_now(local.cx)
    }

    /// Whether an honest lane could have this many batches yet. Each costs a signature check, however small it is.
    ///
    /// Peers have a say, in case this operator's clock is slow.
    fn is_in_time(&self, author: Operator, batches: u32, local: &Local) -> bool {
        batches <= batches_by_now(local.cx)
            || batches <= self.witnessed(local.cx, |status| status.heads[author.index()].batches)
    }
}

fn batches_by_now(cx: &Context) -> u32 {
    cx.tuning.batches_max(cx.clock.age_ms())
}

fn debt_max(cx: &Context) -> usize {
    (cx.tuning.lead_entries as usize).div_ceil(DEBT_SHARE)
}
