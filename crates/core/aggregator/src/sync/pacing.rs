//! How fast a lane may grow. These limits only delay: each gives way as time passes or peers move on.
//!
//! Whatever one honest operator takes from a liar, the others may have to fetch before they can vote.

use super::{Local, Synchronizer};
use crate::Context;
use gridsum_protocol::Operator;
use gridsum_protocol::lane::Head;

/// How far a lane is followed beyond what peers have reported: each is seconds of an honest lane's growth.
const LEAD_BATCHES_MAX: u32 = 128;
const LEAD_ENTRIES_MAX: u32 = 1 << 18;
/// A margin for clocks that differ by some seconds.
const SKEW_BATCHES: u32 = 512;

impl Synchronizer {
    /// Once recovered, an operator extends its own lane only by writing to it.
    pub fn may_follow(&self, author: Operator, local: &Local) -> bool {
        if author == local.cx.me {
            !self.caught_up
        } else {
            !local.lanes.lane(author).frozen
                && !self.runs_ahead(author, local)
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
                && mine.entries.saturating_sub(theirs.entries) < LEAD_ENTRIES_MAX
        };
        let theirs = self.statuses().map(|status| &status.heads[author.index()]);
        !is_near(&Head::default())
            && theirs.filter(|head| is_near(head)).count() < local.cx.threshold.witnesses()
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
