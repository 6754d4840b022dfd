//! From the cutoff to the seal.

use super::Round;
use crate::lanes::Lane;
use gridsum_protocol::UnixMs;
use gridsum_protocol::lane::Body;

impl Round {
    /// Admission ends at the cutoff, and nothing that a sender says or does comes into it.
    pub(super) fn end_admission_if_due(&mut self, arrived_until: UnixMs) {
        // Among `2f` ended lanes some are honest, so the cutoff has passed whatever this clock says.
        if self.lanes.those(Lane::has_ended).len() >= 2 * self.threshold.faults() {
            self.others_ended_at.get_or_insert(self.now);
        }
        let unread_ms = self.wall.unwrap_or_default().saturating_sub(arrived_until);
        let cutoff = self.seat.committee.schedule().cutoff(self.scope.interval);
        self.admitting &= self.schedule_time().unwrap_or_default().saturating_sub(unread_ms) <= cutoff;
    }

    /// The wall clock, unless the ends of other lanes show that it is slow.
    pub(super) fn schedule_time(&self) -> Option<UnixMs> {
        let cutoff = self.seat.committee.schedule().cutoff(self.scope.interval);
        self.wall.max(self.others_ended_at.map(|since| cutoff.saturating_add(self.now - since)))
    }

    pub(super) fn advance_close(&mut self) {
        let ended = self.lanes.those(Lane::has_ended);
        if ended.contains(self.me) || self.vote.decision.is_some() {
            self.admitting = false;
        }
        if self.admitting || !self.recovered || self.vote.decision.is_some() {
            return;
        }
        // Every message now lies on the way to the totals, so none waits for a tick.
        if self.due == 0 && (self.may_hurry() || !ended.contains(self.me)) {
            self.flush_judgements();
        }
        if !ended.contains(self.me) {
            if self.due > 0 {
                return;
            }
            self.append(Body::End);
        }
        if !self.lanes.lane(self.me).sealed && self.is_ready_to_seal() {
            self.append(Body::Seal(self.lanes.heads()));
        }
    }

    /// A report that reached `f + 1` honest operators on time is in one of any `2f + 1` ended lanes. Waiting
    /// for those to settle therefore puts its certificate under this seal, whatever the liars do.
    fn is_ready_to_seal(&mut self) -> bool {
        self.lanes.settle(&self.table);
        let settled = self.lanes.those(Lane::is_settled);
        if settled.len() < self.threshold.quorum() {
            return false;
        }
        let since = *self.settled_at.get_or_insert(self.now);
        let awaited =
            self.alive().iter().any(|peer| !settled.contains(peer) && !self.lanes.lane(peer).frozen);
        !awaited || self.now >= since + self.tuning.grace_ms
    }
}
