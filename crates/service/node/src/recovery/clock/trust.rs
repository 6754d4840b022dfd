//! When a worker believes its wall clock.
//!
//! The **trusted time** is the wall clock as it was last believed, carried on by the monotonic clock. A wall clock
//! that leaves it by more than [`CLOCK_STEP_MS_MAX`] has **jumped**, and is ignored until it comes back or is confirmed:
//!
//! - by `f + 1` peers whose trusted time it shows, since one of them is honest;
//! - by showing a time that this worker offered, and left within [`HOLD_MS`] on such peers' word, which may have started during a jump; or
//! - by holding for [`HOLD_MS`], unless the wall clocks of `f + 1` peers disagree. So a committee whose clocks were
//!   all wrong can be corrected.
//!
//! A worker that starts has no trusted time, so it compares its wall clock with the newest interval on its disk.
//! After a long outage that is not enough, and it must hold too, unless a quorum's wall clocks agree and a quarter of
//! the meters have sent reports for the interval that they show. Such an interval has come, and is not empty.
//!
//! A start may fall within a jump. So a worker **offers** its trusted time to peers only once that is borne out: by
//! `2f` peers that agree and offer no other, or as a jump would be. The next process **inherits** the offered time. If its
//! wall clock has left that, it has jumped, and rounds open by the inherited time once `f + 1` peers offer the same.
//!
//! A boot has no such process, but it may **recall** the time from the uptime of an anchor that has run on. That is inherited too.
//! But an anchor may have been paused, so it makes no report earlier by itself, and is dropped unless peers soon offer the same.
//!
//! Until then its lane does not end before `2f` peers' clocks show the cutoff too, since `2f` ended lanes end admission for all.
//!
//! A jump from before the first interval may be the correction of clocks that were never set, and must then be followed at once.
//! So it is followed **on probation**: until meters or totals bear it out, or for [`HOLD_MS`], it ends no admission.
//!
//! Peers only ever confirm the worker's own clocks. No number of them can set its time.

use super::MonotonicMs;
use gridsum_protocol::UnixMs;

/// The largest step of the wall clock that is followed at once. A step ahead ends admission that much early, so this
/// must be a small part of the time to the cutoff.
pub const CLOCK_STEP_MS_MAX: u64 = 10_000;
/// Two clocks agree if they are this close. It covers a message's time on its way.
const AGREEMENT_MS: u64 = 5_000;
/// How long a jump that no peer can confirm must hold: time for NTP to undo it, or for a person to answer the alert.
pub(super) const HOLD_MS: u64 = 15 * 60_000;
/// How long `2f` peers are heard, without bearing out a time that was recalled, before that is dropped.
const RECALL_MS: u64 = 5_000;
/// At a start, a wall clock that shows an outage this short is believed at once.
const OUTAGE_MS_FREE: u64 = 2 * 60_000;
/// After a longer outage, the wall clock must hold steady for the excess divided by this. So a true outage is made only
/// a little longer.
const OUTAGE_PER_HOLD: u64 = 30;

/// Short of a restart, a time that peers have borne out passes for clocks that were never set only if it is this long
/// before the first interval.
const UNSET_LEAD_MS: u64 = 12 * 3_600_000;
/// A clock that no peer bears out passes for one that was set from so long before the first interval. That leaves the time
/// to write to the anchor, which can then vouch for that interval.
const SET_LEAD_MS: u64 = 2 * 60_000;

/// Both clocks at one moment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClockReading {
    pub wall_ms: UnixMs,
    pub monotonic_ms: MonotonicMs,
}

/// What a peer said of its clocks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PeerClock {
    pub wall_ms: UnixMs,
    /// The time that it offers.
    pub trusted_ms: Option<UnixMs>,
}

/// All that can confirm or contradict the wall clock.
pub(super) struct ClockEvidence {
    /// For each other operator that has spoken lately: what it said, and when by this worker's monotonic clock.
    pub peers: Vec<(PeerClock, MonotonicMs)>,
    /// `f + 1`.
    pub witnesses: usize,
    /// `2f + 1`.
    pub quorum: usize,
    /// Whether a quarter of the meters have sent ticketed reports for the interval that the wall clock shows.
    pub meters_agree: bool,
    /// How far the wall clock is from any time that the disk would lead one to expect.
    pub outage_ms: u64,
    /// When the first interval opens.
    pub first_opening_ms: UnixMs,
}

#[derive(Default)]
pub(super) struct Trust {
    /// The last reading that was believed.
    trusted: Option<ClockReading>,
    /// Whether that rests on more than the disk, and so is offered.
    is_borne_out: bool,
    /// The time that the last process offered. Alone it opens no round, since the machine may have stood still.
    inherited: Option<ClockReading>,
    /// Whether that came from the anchor, and no time is trusted yet.
    is_recalled: bool,
    /// Since when `2f` peers have been heard meanwhile.
    recall_heard_ms: Option<MonotonicMs>,
    /// The first reading since the wall clock last stepped. It shows how long the clock has held steady.
    holding: Option<ClockReading>,
    /// The last reading that `f + 1` wall clocks showed, this one among them.
    seconded: Option<ClockReading>,
    /// The time that was kept when peers last bore it out to this process.
    witnessed: Option<ClockReading>,
    /// The latest time that the clocks of `2f` peers have reached, if so many are heard.
    reached: Option<ClockReading>,
    /// The time that was offered when the first of the recent jumps was believed.
    former: Option<ClockReading>,
    /// Whether that is from before the first interval, which nothing but clocks has since shown to have come.
    is_former_early: bool,
}

impl Trust {
    pub fn inheriting(inherited: Option<ClockReading>) -> Self {
        Self { inherited, ..Self::default() }
    }

    /// Takes the time by the anchor's uptime, unless a process has left one.
    pub fn recall(&mut self, recalled: ClockReading) {
        self.is_recalled = self.inherited.is_none();
        self.inherited.get_or_insert(recalled);
    }

    /// The time of day, by which reports are stamped.
    pub fn time(&self, now: ClockReading) -> UnixMs {
        self.steady_time(now).max(if self.is_recalled { now.wall_ms } else { 0 })
    }

    /// The wall clock, unless it has jumped.
    fn steady_time(&self, now: ClockReading) -> UnixMs {
        self.kept_ms(now.monotonic_ms)
            .filter(|kept_ms| kept_ms.abs_diff(now.wall_ms) > CLOCK_STEP_MS_MAX)
            .unwrap_or(now.wall_ms)
    }

    pub fn trusted_ms(&self, now: MonotonicMs) -> Option<UnixMs> {
        self.trusted.map(|trusted| trusted.carried_to(now))
    }

    /// The time that may confirm a peer's clock.
    pub fn offered_ms(&self, now: MonotonicMs) -> Option<UnixMs> {
        self.kept_ms(now).filter(|_| self.is_borne_out || self.trusted.is_none())
    }

    /// Whether peers have borne the trusted time out to this process. Unlike an offer, that never rests on a clock alone.
    pub fn is_witnessed(&self) -> bool {
        self.trusted.zip(self.witnessed).is_some_and(|(trusted, witnessed)| trusted.agrees_with(witnessed))
    }

    /// Whether the trusted time may be that of a clock which was never set, and so show no interval although many have opened.
    pub fn may_be_unset(&self, now: MonotonicMs, first_opening_ms: UnixMs) -> bool {
        !self.is_witnessed()
            && self.trusted_ms(now).is_none_or(|ms| ms.saturating_add(SET_LEAD_MS) < first_opening_ms)
    }

    /// The latest time at which a cutoff may be taken to have passed, if enough peers are heard. `f` of them cannot hold it back.
    pub fn limit_ms(&self, now: MonotonicMs) -> Option<UnixMs> {
        self.offered_ms(now).map(|_| UnixMs::MAX).or(self.reached.map(|reached| reached.carried_to(now)))
    }

    /// Whether the trusted time rests only on a recent jump from before the first interval.
    pub fn is_on_probation(&self) -> bool {
        self.former.is_some() && self.is_former_early
    }

    /// Notes that the first interval has come, by more than clocks.
    pub fn end_probation(&mut self) {
        self.is_former_early = false;
    }

    /// The time from which a jump is measured.
    fn kept_ms(&self, now: MonotonicMs) -> Option<UnixMs> {
        self.trusted.or(self.inherited).map(|kept| kept.carried_to(now))
    }

    /// A time that has come, to be signed for meters. It is 0 while nothing bears the wall clock out.
    ///
    /// A signed time never expires, so those of operators whose clocks were wrong in different years would add up.
    pub fn vouched_ms(&self, now: ClockReading) -> UnixMs {
        let lead_ms =
            self.limit_ms(now.monotonic_ms).map(|limit_ms| self.steady_time(now).saturating_sub(limit_ms));
        match self.trusted.or(self.inherited) {
            Some(_) if lead_ms > Some(CLOCK_STEP_MS_MAX) => 0,
            Some(_) => self.steady_time(now),
            None => self.seconded.map_or(0, |seconded| seconded.carried_to(now.monotonic_ms)),
        }
    }

    /// The same, if it is an upper bound too. A wall clock that is ahead of it may be right, since the machine may have stood still.
    pub fn present_ms(&self, now: ClockReading) -> Option<UnixMs> {
        Some(self.vouched_ms(now)).filter(|&it| it > 0 && now.wall_ms.saturating_sub(it) <= CLOCK_STEP_MS_MAX)
    }

    /// Whether the wall clock is being followed.
    pub fn believes(&self, now: ClockReading) -> bool {
        self.trusted.is_some() && self.time(now) == now.wall_ms
    }

    /// Believes the wall clock, if it has been confirmed. This must be called often, to see whether the clock holds
    /// steady.
    ///
    /// Even a small step becomes part of the trusted time only once it has held. Otherwise many small steps could add
    /// up to a jump.
    pub fn review(&mut self, now: ClockReading, evidence: &ClockEvidence) {
        self.holding.take_if(|first| !now.agrees_with(*first));
        let held_ms = now.monotonic_ms.saturating_sub(self.holding.get_or_insert(now).monotonic_ms);
        let goes_by_disk = self.trusted.is_none() && self.steady_time(now) == now.wall_ms;
        let hold_ms = match goes_by_disk {
            false => HOLD_MS,
            true => (evidence.outage_ms.saturating_sub(OUTAGE_MS_FREE) / OUTAGE_PER_HOLD).min(HOLD_MS),
        };
        let (mut confirming, mut contradicting, mut times) = (0, 0, Vec::new());
        for &(peer, monotonic_ms) in &evidence.peers {
            times.push(ClockReading { wall_ms: peer.trusted_ms.unwrap_or(peer.wall_ms), monotonic_ms });
            let agrees = |wall_ms| now.agrees_with(ClockReading { wall_ms, monotonic_ms });
            confirming += usize::from(peer.trusted_ms.is_some_and(agrees));
            contradicting += usize::from(!agrees(peer.wall_ms));
        }
        times.sort_unstable_by_key(|time| time.carried_to(now.monotonic_ms));
        self.reached = times.len().checked_sub(evidence.quorum - 1).and_then(|at| times.get(at).copied());
        let is_confirmed = !self.believes(now) && confirming >= evidence.witnesses;
        let has_held = held_ms >= hold_ms && (hold_ms == 0 || contradicting < evidence.witnesses);
        // With an empty disk, a worker believes a clock that is far behind, since nothing contradicts it. So while the
        // trusted time is before the first interval, it gives way to any wall clock that would be believed at a start.
        let lead_ms = if self.trusted.is_some() && self.is_borne_out { UNSET_LEAD_MS } else { 0 };
        let is_too_early = self
            .kept_ms(now.monotonic_ms)
            .is_some_and(|ms| ms < evidence.first_opening_ms.saturating_sub(lead_ms));
        let is_corrected =
            is_too_early && evidence.outage_ms <= OUTAGE_MS_FREE && contradicting < evidence.witnesses;
        let agreeing = 1 + evidence.peers.len() - contradicting;
        self.seconded = (agreeing >= evidence.witnesses).then_some(now).or(self.seconded);
        let is_witnessed = goes_by_disk && evidence.meters_agree && agreeing >= evidence.quorum;
        self.former.take_if(|former| now.monotonic_ms.saturating_sub(former.monotonic_ms) > HOLD_MS);
        let has_returned = self.former.take_if(|former| now.agrees_with(*former)).is_some();
        if (is_confirmed || is_corrected && !self.believes(now)) && !has_returned && self.former.is_none() {
            // A time that nothing has borne out may be the mistake of a boot, and is not one to return to.
            self.bear_out(evidence);
            self.former = self.offered_ms(now.monotonic_ms).map(|wall_ms| ClockReading { wall_ms, ..now });
            self.is_former_early = self.former.is_some_and(|it| it.wall_ms < evidence.first_opening_ms);
        }
        if is_confirmed || has_returned || is_witnessed || has_held || is_corrected {
            let offered = self.offered_ms(now.monotonic_ms).map(|wall_ms| ClockReading { wall_ms, ..now });
            self.is_borne_out =
                has_returned || held_ms >= HOLD_MS || offered.is_some_and(|it| now.agrees_with(it));
            (self.trusted, self.holding) = (Some(now), Some(now));
        }
        self.bear_out(evidence);
        self.review_recall(now.monotonic_ms, evidence);
    }

    /// Otherwise one anchor that had lost time could keep five nodes from any time, after a blackout.
    fn review_recall(&mut self, now: MonotonicMs, evidence: &ClockEvidence) {
        self.is_recalled &= self.trusted.is_none();
        let is_heard = self.is_recalled && evidence.peers.len() + 1 >= evidence.quorum;
        if is_heard && now >= *self.recall_heard_ms.get_or_insert(now) + RECALL_MS {
            (self.inherited, self.is_recalled) = (None, false);
        }
    }

    /// Trusts and offers the time that is kept, if peers bear it out. Any `2f` include one of `f + 1` that saw a jump.
    fn bear_out(&mut self, evidence: &ClockEvidence) {
        let Some(kept) = self.trusted.or(self.inherited) else { return };
        let (mut offering, mut agreeing) = (0, 1);
        for &(peer, monotonic_ms) in &evidence.peers {
            let agrees = |wall_ms| kept.agrees_with(ClockReading { wall_ms, monotonic_ms });
            offering += usize::from(peer.trusted_ms.is_some_and(agrees));
            agreeing += usize::from(agrees(peer.trusted_ms.unwrap_or(peer.wall_ms)));
        }
        if offering >= evidence.witnesses || agreeing >= evidence.quorum {
            (self.trusted, self.is_borne_out, self.witnessed) = (Some(kept), true, Some(kept));
        }
    }
}

impl ClockReading {
    /// What the wall clock would show at another moment, if nothing had stepped it.
    fn carried_to(self, monotonic_ms: MonotonicMs) -> UnixMs {
        self.wall_ms.saturating_add_signed(monotonic_ms.wrapping_sub(self.monotonic_ms).cast_signed())
    }

    fn agrees_with(self, other: Self) -> bool {
        other.carried_to(self.monotonic_ms).abs_diff(self.wall_ms) <= AGREEMENT_MS
    }
}

#[cfg(test)]
mod tests;
