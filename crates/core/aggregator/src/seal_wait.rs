//! The wait before a seal.
//!
//! A seal needs a quorum of lanes to have ended and settled. A report that reached `f + 1` honest operators on time is in
//! one of those, so its certificate is under the seal, whatever the liars do.
//!
//! A report that reached fewer may be only in another lane. Its holder knows best when that needs no more time: it says
//! that it is *checking* until it has seen its own passes certified, however slow its cores, disk or link. So there is one
//! rule: **an operator is waited for while it says that it is checking, and a moment longer, but not once it is gone, nor
//! past a limit that its word cannot put off.** Only reports that it hands over can, and only into time that the deadline leaves.

use crate::lanes::Lane;
use crate::params::{
    AWAITED_STATUSES, DEADLINE_MS, GRACE_MOMENTS, GRACES_TO_SETTLE, LAG_MS, LAG_MS_MAX, LAG_PARTS,
    ROUND_TRIPS_TO_CLOSE, YIELD_MS, YIELD_PARTS, YIELD_RESERVE_MS,
};
use crate::{Context, Lanes, Uptime};
use gridsum_protocol::lane::Head;
use gridsum_protocol::{Operator, OperatorSet};

/// What the wait has seen of this close.
#[derive(Default)]
pub(crate) struct SealWait {
    interval_ms: u64,
    cutoff_ms: u64,
    /// How long after the cutoff this operator was done with its own checks.
    own_lag_ms: Option<u64>,
    /// How many reports were certified at the last look.
    certified: Option<usize>,
    /// How long after the cutoff that last grew.
    yielded_ms: Option<u64>,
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
    /// The least that it has taken to answer.
    pub round_trip_ms: u64,
}

impl Word<'_> {
    /// When its sender is taken to be gone, unless it says more.
    fn gone_at(&self, cx: &Context) -> Uptime {
        self.heard_at + AWAITED_STATUSES * cx.tuning.status_ms
    }
}

impl SealWait {
    pub fn new(interval_ms: u64, cutoff_ms: u64) -> Self {
        Self { interval_ms, cutoff_ms, ..Self::default() }
    }

    pub fn note_hung_up(&mut self, peers: OperatorSet) {
        self.hung_up = peers;
    }

    /// Notes which lanes have settled by now. It is due after every event, from the end of this operator's lane on.
    pub fn observe(&mut self, lanes: &Lanes, cx: &Context) {
        self.own_lag_ms.get_or_insert(cx.clock.since_cutoff_ms());
        if self.certified.replace(lanes.certified()).is_some_and(|before| before < lanes.certified()) {
            self.yielded_ms = Some(cx.clock.since_cutoff_ms());
        }
        let settled = lanes.those(Lane::is_settled);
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
        let (quorum_at, peers, grace_ms) = (self.quorum_at?, Vec::from_iter(peers), cx.tuning.grace_ms);
        let limit = self.limit(&peers, lanes, cx);
        let awaited_until = |word: Word| {
            let lane = lanes.lane(word.from);
            if lane.has_nothing_to_add() || lane.has_cheated() || self.hung_up.contains(word.from) {
                return quorum_at;
            }
            let graces = if lane.has_ended() { GRACES_TO_SETTLE } else { 1 };
            let latest = limit.max(quorum_at + graces * grace_ms).min(word.gone_at(cx));
            let after_ms = if self.has_heard_more(word, lanes, cx) {
                graces * grace_ms
            } else {
                grace_ms / GRACE_MOMENTS
            };
            word.done_at.map_or(latest, |done_at| latest.min(done_at.max(quorum_at) + after_ms))
        };
        let own = Word { from: cx.me, heard_at: cx.now(), done_at: None, heads: &[], round_trip_ms: 0 };
        peers.into_iter().chain([own]).map(awaited_until).max()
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
    /// It is later while the wait brings readings. It is sooner if a far operator may be needed, since the deadline has no
    /// room for that one's fetching and a liar's lag as well. It has passed once `f + 1` lanes have sealed, as they must before
    /// any vote. Liars could otherwise keep some operators out of the first views, until one of their own leads and leaves a
    /// change out.
    fn limit(&self, peers: &[Word], lanes: &Lanes, cx: &Context) -> Uptime {
        if lanes.those(|lane| lane.sealed).len() >= cx.threshold.witnesses() {
            return cx.now();
        }
        let is_settled = |word: &&Word| lanes.lane(word.from).is_settled();
        // A far holder must get its own time, so at first only those count that the seal already rests on.
        let for_word_ms = LAG_MS.min(self.room_ms(peers.iter().filter(is_settled)));
        let for_yield_ms = self
            .yielded_ms
            .map_or(0, |ms| ms + YIELD_MS)
            .min(self.room_ms(peers.iter().filter(|it| is_settled(it) || cx.now() < it.gone_at(cx))))
            .min(self.interval_ms / YIELD_PARTS)
            .min((DEADLINE_MS - YIELD_RESERVE_MS).saturating_sub(self.cutoff_ms));
        let for_own_lag_ms = self.own_lag_ms.unwrap_or(0).saturating_mul(2).min(LAG_MS_MAX);
        let limit_ms = for_word_ms.max(for_yield_ms).max(for_own_lag_ms);
        cx.now() + limit_ms.min(self.interval_ms / LAG_PARTS).saturating_sub(cx.clock.since_cutoff_ms())
    }

    /// How long after the cutoff the seals may come, if the totals will need the farthest of these.
    fn room_ms<'a>(&self, peers: impl Iterator<Item = &'a Word<'a>>) -> u64 {
        let left_ms = Some(DEADLINE_MS.saturating_sub(self.cutoff_ms)).filter(|ms| *ms > 0);
        let round_trip_ms = peers.map(|it| it.round_trip_ms).max().unwrap_or(0);
        left_ms
            .map_or(LAG_MS_MAX, |ms| ms.min(LAG_MS_MAX))
            .saturating_sub(round_trip_ms * ROUND_TRIPS_TO_CLOSE)
    }
}

#[cfg(test)]
mod tests;
