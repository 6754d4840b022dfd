//! The wait before a seal.
//!
//! A seal needs a quorum of lanes to have ended and settled. A report that reached `f + 1` honest operators on time is in
//! one of those, so its certificate is under the seal, whatever the liars do.
//!
//! A report that reached fewer may be only in another lane. Its holder knows best when that needs no more time: it says
//! that it is *checking* until it has seen its own passes certified, however slow its cores, disk or link. So there is one
//! rule: **an operator is waited for while it says that it is checking, and a moment longer, but not once it is gone, nor
//! past a limit that no peer can put off.**

use crate::lanes::Lane;
use crate::params::{AWAITED_STATUSES, GRACE_MOMENTS, GRACES_TO_SETTLE, LAG_MS, LAG_MS_MAX, LAG_PARTS};
use crate::{Context, Lanes, Uptime};
use gridsum_protocol::lane::Head;
use gridsum_protocol::{Operator, OperatorSet};

/// What the wait has seen of this close.
#[derive(Default)]
pub(crate) struct SealWait {
    interval_ms: u64,
    /// How long after the cutoff this operator was done with its own checks.
    own_lag_ms: Option<u64>,
    /// The lanes that had settled within a grace of that.
    prompt: OperatorSet,
    /// When a quorum of lanes was first found settled.
    quorum_at: Option<Uptime>,
    /// The peers that have closed their connections. Unlike silence, that is no sign of a slow disk or a long link.
    hung_up: OperatorSet,
}

/// What an operator last said of its checks.
#[derive(Clone, Copy)]
pub(crate) struct Word<'a> {
    pub from: Operator,
    pub heard_at: Uptime,
    /// When it stopped saying that it is checking. `None` while it says so.
    pub done_at: Option<Uptime>,
    /// How far it has followed each lane.
    pub heads: &'a [Head],
}

impl SealWait {
    pub fn new(interval_ms: u64) -> Self {
        Self { interval_ms, ..Self::default() }
    }

    pub fn note_hung_up(&mut self, peers: OperatorSet) {
        self.hung_up = peers;
    }

    /// Notes which lanes have settled by now. It is due after every event, from the end of this operator's lane on.
    pub fn observe(&mut self, lanes: &Lanes, cx: &Context) {
        let own_lag_ms = *self.own_lag_ms.get_or_insert(cx.clock.since_cutoff_ms());
        let settled = lanes.those(Lane::is_settled);
        if cx.clock.since_cutoff_ms() <= own_lag_ms.saturating_add(cx.tuning.grace_ms) {
            self.prompt = settled;
        }
        if settled.len() >= cx.threshold.quorum() {
            self.quorum_at.get_or_insert(cx.now());
        }
    }

    /// When this operator may seal, unless it hears more. `None` until a quorum of lanes has settled.
    pub fn deadline<'a>(
        &self,
        peers: impl Iterator<Item = Word<'a>>,
        lanes: &Lanes,
        cx: &Context,
    ) -> Option<Uptime> {
        let (quorum_at, limit, grace_ms) = (self.quorum_at?, self.limit(lanes, cx), cx.tuning.grace_ms);
        let awaited_until = |word: Word| {
            let lane = lanes.lane(word.from);
            if lane.has_nothing_to_add() || lane.has_cheated() || self.hung_up.contains(word.from) {
                return quorum_at;
            }
            let graces = if lane.has_ended() { GRACES_TO_SETTLE } else { 1 };
            let gone_at = word.heard_at + AWAITED_STATUSES * cx.tuning.status_ms;
            let latest = limit.max(quorum_at + graces * grace_ms).min(gone_at);
            let after_ms = if self.has_heard_more(word, lanes, cx) {
                graces * grace_ms
            } else {
                grace_ms / GRACE_MOMENTS
            };
            word.done_at.map_or(latest, |done_at| latest.min(done_at.max(quorum_at) + after_ms))
        };
        peers
            .chain([Word { from: cx.me, heard_at: cx.now(), done_at: None, heads: &[] }])
            .map(awaited_until)
            .max()
    }

    /// Whether a peer has more than this operator of some lane that is not waited for. It may then be done thanks to a pass that
    /// only it was sent, and to fetch that takes longer than a moment.
    fn has_heard_more(&self, word: Word, lanes: &Lanes, cx: &Context) -> bool {
        cx.threshold.operators().zip(word.heads).any(|(author, head)| {
            let lane = lanes.lane(author);
            head.entries > lane.head().entries && (lane.has_nothing_to_add() || self.hung_up.contains(author))
        })
    }

    /// From when an operator that is checking gets only its graces, or now if that has passed. A liar can say so for ever.
    ///
    /// It is sooner once a lane has settled late: its author may be far away, and beside such a one the deadline has no
    /// room for a liar's lag as well. It has passed once `f + 1` lanes have sealed, as they must before any vote. Liars could
    /// otherwise keep some operators out of the first views, until one of their own leads and leaves a change out.
    fn limit(&self, lanes: &Lanes, cx: &Context) -> Uptime {
        if lanes.those(|lane| lane.sealed).len() >= cx.threshold.witnesses() {
            return cx.now();
        }
        let least_ms = if lanes.those(Lane::is_settled) == self.prompt { LAG_MS } else { 0 };
        let limit_ms = self.own_lag_ms.unwrap_or(0).saturating_mul(2).clamp(least_ms, LAG_MS_MAX);
        cx.now() + limit_ms.min(self.interval_ms / LAG_PARTS).saturating_sub(cx.clock.since_cutoff_ms())
    }
}

#[cfg(test)]
mod tests;
