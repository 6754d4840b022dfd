//! A round's account of itself, for the status page and the metrics.

use super::Round;
use crate::lanes::Lane;
use crate::opening::Opening;
use crate::{Phase, Progress};
use gridsum_protocol::OperatorSet;

impl Round {
    /// Where the round stands, and whom it waits for.
    pub fn progress(&self) -> Progress {
        let (phase, done) = self.phase();
        Progress {
            phase,
            waiting_for: self.threshold.operators().filter(|&operator| !done.contains(operator)).collect(),
            backlog: self.due,
            unanswered: self.unanswered(),
            lane_entries: self.lanes.heads().iter().map(|head| head.entries).collect(),
            counters: self.counters,
        }
    }

    /// After the cutoff, any meter may be waiting to hear that it is late.
    fn unanswered(&self) -> usize {
        let asking = if self.admitting { self.stored } else { self.seat.roll.len() };
        asking.saturating_sub(self.counters.certified as usize)
    }

    /// The current step, and the operators that have done their part in it.
    fn phase(&self) -> (Phase, OperatorSet) {
        let others = self.seat.counterparts().map(|peer| peer.operator).collect();
        let everyone = self.threshold.operators().collect();
        let mine = self.lanes.lane(self.me);
        match &self.count {
            Some(count) if count.is_complete() => {
                self.opening.as_ref().map_or((Phase::Done, everyone), Opening::phase)
            }
            _ if self.vote.decision.is_some() => (Phase::Counting, others),
            _ if !self.recovered => (Phase::Recovering, self.confirmers()),
            _ if self.vote.started => (Phase::Deciding, self.alive()),
            _ if mine.sealed => (Phase::Sealed, self.lanes.those(|lane| lane.sealed)),
            _ if mine.has_ended() => (Phase::Settling, self.lanes.those(Lane::is_settled)),
            _ if !self.admitting => (Phase::Judging, others),
            _ => (Phase::Collecting, everyone),
        }
    }
}
