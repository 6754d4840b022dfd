//! The wait before a seal.

use crate::lanes::Lane;
use crate::params::{GRACES_TO_SETTLE, LAG_MS, LAG_MS_MAX, LAG_PARTS, LAGS_TO_SETTLE};
use crate::{Context, Lanes, Table, Uptime};
use gridsum_protocol::{Operator, OperatorSet};

#[derive(Default)]
pub(crate) struct SealWait {
    /// When a quorum of lanes was first found settled.
    settled_at: Option<Uptime>,
    /// How long after the cutoff this operator first asked whether it may seal. That is the lag of its own checks.
    own_lag_ms: Option<u64>,
    /// The lanes that had settled within a grace of that.
    prompt: OperatorSet,
}

impl SealWait {
    /// Whether a quorum of lanes has ended and settled, so that this operator may seal.
    ///
    /// A report that reached `f + 1` honest operators on time is in one of any `2f + 1` ended lanes. Waiting for those
    /// to settle therefore puts its certificate under this operator's seal, whatever the liars do.
    ///
    /// The lanes of other operators that are `alive` are given a grace, so that their last reports count too. Each comes
    /// with when it was last heard to be checking, or the end of its lane was last held up here, and its grace grows by that lag. A liar
    /// can keep up either for ever, so lags count only until a time that no peer can put off. That time is sooner once a lane has
    /// settled late: its author may be far away, and beside such a one the deadline has no room for a liar's lag as well.
    ///
    /// Nor do they count once `f + 1` lanes have sealed, as they must before any vote. Liars could otherwise keep some
    /// operators out of the first views, until one of their own leads and leaves a change out.
    pub fn may_seal(
        &mut self,
        mut alive: impl Iterator<Item = (Operator, Uptime)>,
        interval_ms: u64,
        lanes: &mut Lanes,
        table: &Table,
        cx: &Context,
    ) -> bool {
        let own_lag_ms = *self.own_lag_ms.get_or_insert(cx.clock.since_cutoff_ms());
        lanes.settle(table);
        let settled = lanes.those(Lane::is_settled);
        if cx.clock.since_cutoff_ms() <= own_lag_ms.saturating_add(cx.tuning.grace_ms) {
            self.prompt = settled;
        }
        if settled.len() < cx.threshold.quorum() {
            return false;
        }
        let since = *self.settled_at.get_or_insert(cx.now());
        let least_ms = if settled == self.prompt { LAG_MS } else { 0 };
        let limit_ms = own_lag_ms.saturating_mul(2).clamp(least_ms, LAG_MS_MAX).min(interval_ms / LAG_PARTS);
        let do_lags_count = cx.clock.since_cutoff_ms() < limit_ms
            && lanes.those(|lane| lane.sealed).len() < cx.threshold.witnesses();
        alive.all(|(peer, lagging_at)| {
            let lane = lanes.lane(peer);
            let lag_ms = if do_lags_count { lagging_at.max(since) - since } else { 0 };
            let (graces, lags) = if lane.has_ended() { (GRACES_TO_SETTLE, LAGS_TO_SETTLE) } else { (1, 1) };
            lane.is_settled()
                || lane.frozen
                || cx.now() >= since + graces * cx.tuning.grace_ms + lags * lag_ms
        })
    }
}

#[cfg(test)]
mod tests;
