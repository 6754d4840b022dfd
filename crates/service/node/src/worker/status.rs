//! A worker's account of itself.

use super::Worker;
use crate::Runtime;
use crate::membership::neighbours;
use crate::peers::heartbeats::SILENCE_MS;
use crate::storage::Held;
use gridsum_aggregator::{Peer, Phase, Progress};
use gridsum_protocol::committee_chain::PUBLISHING_MS;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::status::{Dropped, OpenInterval, PeerStatus, Status};
use gridsum_protocol::{Interval, Operator};

impl<E: Runtime> Worker<E> {
    /// This worker's public status. The caller fills in what only it knows: the counts of dropped traffic, and the
    /// certificate's expiry.
    pub fn status(&self) -> Status {
        let next = self.archive().held().borrow().below;
        let serving = self.membership.current_or_next_committee(self.archive().front());
        Status {
            operator: serving.as_ref().map_or(Operator(0), |(_, me)| me.operator),
            worker: self.membership.slice(),
            version: env!("CARGO_PKG_VERSION").into(),
            now_ms: self.now(),
            trouble: self.readiness().err().or_else(|| self.delay()),
            dropped: Dropped::default(),
            load: self.services.scheduler.loads.lock().median(),
            certificate_expires_ms: None,
            next,
            intervals: self
                .progress()
                .iter()
                .map(|(interval, round)| self.describe(*interval, round))
                .collect(),
            sitting_out: self.sitting_out(),
            peers: serving
                .iter()
                .flat_map(|(committee, me)| neighbours(committee, *me))
                .map(|(peer, worker)| self.describe_peer(peer, &worker.link_key))
                .collect(),
        }
    }

    /// Whether this worker can save readings now, or as soon as its epoch begins; if not, why.
    pub fn readiness(&self) -> Result<(), String> {
        if let Some(trouble) =
            self.services.round_alarm.failure().or_else(|| self.services.archive_alarm.failure())
        {
            return Err(trouble);
        }
        let below = self.membership.configuration().settled;
        let Some((committee, _)) = self.membership.current_or_next_committee(below) else {
            return Err(
                "retired: the committee no longer has this worker, which now only serves its archive".into(),
            );
        };
        let threshold = committee.threshold();
        let mut heartbeats = self.heartbeats.recent(below, self.services.monotonic_ms());
        heartbeats.retain(|(peer, _, heartbeat)| {
            peer.slice == self.membership.slice()
                && heartbeat.committee == self.membership.first_fingerprint()
        });
        if heartbeats.len() + 1 < threshold.quorum() {
            let (linked, needed) = (heartbeats.len(), threshold.quorum() - 1);
            let mut reasons = vec![format!("linked to {linked} of the {needed} peers that are needed")];
            reasons.extend(self.heartbeats.mismatches(below, self.services.monotonic_ms()));
            return Err(reasons.join("; "));
        }
        if self.services.clock.trusted_ms().is_none() {
            return Err(
                "its wall clock is far from the last interval on its disk, or has jumped, and waits to be confirmed; \
                        check NTP"
                    .into(),
            );
        }
        // A lag of one interval does not count, since two workers never learn of the same totals at quite the same
        // moment.
        let is_behind = |next| {
            heartbeats.iter().filter(|(.., it)| it.held.below > next + 1).count() >= threshold.witnesses()
        };
        if is_behind(below) {
            return Err(format!("catching up from interval {below}"));
        }
        if self.membership.place_in(&self.membership.committee_at(below)).is_some()
            && self.membership.seat(below).is_none()
        {
            return Err(format!("it lacks its keys or its roster for interval {below}; see the log"));
        }
        self.has_its_rounds()?;
        match self.archive().held().borrow().below {
            lacked if is_behind(lacked) => {
                Err(format!("catching up from interval {lacked}, and taking part meanwhile"))
            }
            _ => Ok(()),
        }
    }

    /// The intervals that this worker may be holding up, for whatever cause: those past their deadlines, whose totals it lacks.
    ///
    /// No worker can be sure that a delay is not its own. But an interval that a quorum have gone on past may stay for good,
    /// so that counts only while this worker takes no full part in it, or has something left to do there by itself.
    pub(crate) fn held_up(&self) -> Vec<Interval> {
        let (membership, configuration) = (&self.membership, self.membership.configuration());
        let (rounds, sitting_out, now) = (self.progress(), self.sitting_out(), self.now());
        let awaits_peers = |interval: &Interval| {
            !sitting_out.contains(interval) && rounds.get(interval).is_some_and(|it| awaits_others(it.phase))
        };
        (configuration.settled..configuration.horizon())
            .take_while(|it| now >= membership.cutoff(*it).saturating_add(PUBLISHING_MS))
            .filter(|it| !self.archive().is_published(*it))
            .filter(|it| !(configuration.stuck.contains(it) && awaits_peers(it)))
            .filter(|it| membership.place_in(&membership.committee_at(*it)).is_some())
            .collect()
    }

    /// What has become of the first of those here.
    fn delay(&self) -> Option<String> {
        let interval = *self.held_up().first()?;
        let here = match self.progress().get(&interval) {
            _ if self.sitting_out().contains(&interval) => {
                self.withheld.borrow().reason(interval, &self.services.lives, &self.membership)
            }
            Some(round) => format!("its round is in the phase `{}`", round.phase),
            None => "it has no round for it".into(),
        };
        Some(format!("interval {interval} is past its deadline, and {here}"))
    }

    /// The totals that this worker has, if `2f` peers claim no others and it has every change that they adopted. A liar
    /// that claims more than there is can only leave itself out.
    pub(crate) fn level_with_peers(&self) -> Option<Held> {
        let held = self.archive().held().borrow().clone();
        let heartbeats = self.heartbeats.recent(held.below, self.services.monotonic_ms());
        let level = heartbeats.iter().filter(|(peer, _, heartbeat)| {
            peer.slice == self.membership.slice()
                && heartbeat.committee == self.membership.first_fingerprint()
                && heartbeat.held.below <= held.below
                && heartbeat.held.others.iter().all(|interval| held.contains(*interval))
        });
        let needed = 2 * self.membership.committee_at(held.below).threshold().faults();
        (level.count() >= needed && self.membership.configuration().settled >= held.below).then_some(held)
    }

    /// Fails if any interval that is due a round has none. An operator takes `ready` to mean that the others can count
    /// on this worker.
    pub(crate) fn has_its_rounds(&self) -> Result<(), String> {
        if self.membership.awaits_confirmation() {
            return Err(crate::membership::io::disowner::UNCONFIRMED.into());
        }
        if self.membership.awaits_register() {
            return Err(crate::membership::io::disowner::UNREAD.into());
        }
        let (configuration, withheld) = (self.membership.configuration(), self.withheld.borrow());
        if withheld.settled + 1 < configuration.settled {
            return Err(format!("catching up from interval {}", withheld.settled));
        }
        let schedule = *self.membership.committee_at(configuration.settled).schedule();
        let horizon = configuration.horizon().min(withheld.first_without_place.unwrap_or(Interval::MAX));
        let horizon = horizon.min(configuration.first_unseated());
        // Under a cutoff that outlasts the notice, some interval always waits. That is a fault only once totals are late.
        let (full, cutoff) = (schedule.close(horizon), schedule.cutoff(configuration.settled));
        if self.now() >= if full > cutoff { full } else { cutoff.saturating_add(PUBLISHING_MS) } {
            let first = configuration.settled;
            let why = match withheld.sitting_out.contains(&first) {
                true => withheld.reason(first, &self.services.lives, &self.membership),
                false => "run `gridsum status`".into(),
            };
            return Err(format!("it can open no more intervals until interval {first} is published; {why}"));
        }
        if !self.membership.may_open(configuration.foreseen, true) {
            return Err(crate::membership::io::disowner::UNCHECKED.into());
        }
        if let Some(interval) = withheld.crowded_out.last() {
            return Err(format!(
                "the data folder has no room for interval {interval}, as what is left is kept for older ones"
            ));
        }
        // Totals have gone on past an interval that is stuck, and it takes no more readings.
        let matters = |interval: &&Interval| !configuration.stuck.contains(interval);
        let mut held_up = withheld.doubted.iter().chain(&withheld.restrained).chain(&withheld.sitting_out);
        if let Some(interval) = held_up.find(matters) {
            return Err(withheld.reason(*interval, &self.services.lives, &self.membership));
        }
        withheld.recovering.iter().find(matters).map_or(Ok(()), |interval| {
            Err(format!(
                "catching up in interval {interval}, until its log is read and its peers have confirmed it"
            ))
        })
    }

    /// An open interval's progress. It is given in whole percent, since exact counts would let anyone who polls time
    /// single reports, and so tie an address to a meter.
    fn describe(&self, interval: Interval, progress: &Progress) -> OpenInterval {
        let meters = self.membership.seat(interval).map_or(0, |seat| seat.roster.meters().len());
        let percent = |count: u64| (count * 100 / meters.max(1) as u64).min(100) as u8;
        OpenInterval {
            interval,
            phase: progress.phase,
            waiting_for: progress.waiting_for.iter().collect(),
            after_cutoff_ms: self.now().wrapping_sub(self.membership.cutoff(interval)) as i64,
            saved_percent: percent(progress.counters.certified),
            backlog_percent: percent(progress.backlog as u64),
            published: self.archive().is_published(interval),
        }
    }

    fn describe_peer(&self, peer: Peer, key: &PublicKey) -> PeerStatus {
        let heartbeat = self.heartbeats.get(key);
        let now = self.services.clock.read();
        let silent_ms =
            heartbeat.as_ref().map(|heartbeat| now.monotonic_ms.saturating_sub(heartbeat.heard_ms));
        let heard_wall_ms = now.wall_ms.saturating_sub(silent_ms.unwrap_or(0));
        PeerStatus {
            operator: peer.operator,
            worker: peer.slice,
            up: silent_ms.is_some_and(|silent| silent < SILENCE_MS),
            silent_ms,
            clock_offset_ms: heartbeat
                .as_ref()
                .map(|last| last.clock.wall_ms.wrapping_sub(heard_wall_ms) as i64),
            next: heartbeat.map(|heartbeat| heartbeat.held.below),
            other_protocol: self.heartbeats.other_protocol(key, now.monotonic_ms),
        }
    }
}

/// Whether a round in this phase can get no further by itself. With several workers, it may wait for another slice.
fn awaits_others(phase: Phase) -> bool {
    !matches!(phase, Phase::Collecting | Phase::Judging | Phase::Counting)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_whose_own_slice_is_decided_and_counted_does_not_hold_up_a_stuck_one() {
        assert!([Phase::Opening, Phase::Signing, Phase::Done].into_iter().all(awaits_others));
        assert!(!awaits_others(Phase::Counting));
    }
}
