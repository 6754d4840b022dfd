//! When a meter may sign a reading, by what the operators have said of the time. See [`TimeFloor`] and [`TimeCeiling`].

use super::ceiling::TimeCeiling;
use super::clock_history::Word;
use super::floor::{TimeFloor, signed_time_lasts_ms};
use crate::report::outbox::{Moment, OutboxEntry, ReadingState};
use crate::sampling::recorder::IntervalRecorder;
use crate::{Meter, Sample, Storage};
use alloc::vec::Vec;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, Shared, UnixMs};

/// No smaller drift is believed than the time divided by this.
const DRIFT_PARTS_MAX: u32 = 1_024;

/// What a meter knows of the time. Only the floor and the ceiling outlast the process, and only in a folder.
#[derive(Default)]
pub(crate) struct Dating {
    pub floor: Option<TimeFloor>,
    pub ceiling: Option<TimeCeiling>,
    /// The best word of the last day as it was heard, and the declared drift, as how often the time that passes is halved.
    /// They only date readings. All else goes by the floor, so a false declaration releases no withdrawn reading.
    pub word: Option<TimeFloor>,
    pub drift_bits: u32,
    /// The latest uptime that the meter has been told, and the clock then. One that was reckoned from the clock could be made
    /// to lie ahead.
    pub told: Option<(u64, UnixMs)>,
    /// Whether signed times have raised it since the last boundary. Those that a gateway has kept through an outage do not.
    pub is_fresh: bool,
    /// Whether the last boundary was misdated. The time is then asked for again, since the floor sinks with age.
    pub was_misdated: bool,
    /// How far the clock was ahead of the uptime at the last sample. It says when to ask, and proves nothing.
    pub offset_ms: Option<u64>,
    /// The readings that waited at the start, if the meter cannot tell one boot from another.
    pub inherited: Vec<Interval>,
}

impl<S: Storage> Meter<S> {
    /// Declares that the uptime gains at most so many millionths on the true time, as a crystal's does. A signed time then
    /// dates readings for up to 32 times as long. If that is false, whoever also sets the clock can have them signed early,
    /// or under a long cutoff late.
    pub fn declare_drift(&mut self, ppm: u32) {
        self.dating.drift_bits = (1_000_000 / ppm.max(1)).clamp(1, DRIFT_PARTS_MAX).ilog2();
    }

    fn declared_floor(&self, uptime_ms: u64) -> Option<TimeFloor> {
        self.dating.word?.declared_at(uptime_ms, self.dating.drift_bits)
    }

    /// The committee whose word on the time is asked for.
    pub(crate) fn timekeepers(&self, now: UnixMs) -> &Shared<Committee> {
        self.committee_at(self.schedule().last_opened(now).unwrap_or(0))
    }

    /// Takes the word of `f + 1` members of a committee. Retired keys may have leaked, so they are not believed beyond
    /// their own epoch. Returns whether it has overtaken an earlier floor.
    pub(crate) fn raise_floor(&mut self, committee: &Committee, mut floor: TimeFloor) -> bool {
        if committee.terms().epoch != self.epoch() {
            floor.time_ms = floor.time_ms.min(self.schedule().close(self.epochs.from));
        }
        if self.declared_floor(floor.uptime_ms).is_none_or(|known| floor.time_ms > known.time_ms) {
            self.dating.word = Some(floor);
        }
        let known_ms = self.dating.floor.map(|known| known.at(floor.uptime_ms));
        self.dating.floor = Some(TimeFloor { time_ms: floor.time_ms.max(known_ms.unwrap_or(0)), ..floor });
        known_ms.is_some_and(|known_ms| floor.time_ms > known_ms)
    }

    /// Keeps of the old committee's word on the time only what it would still be believed in, after a handover from it.
    pub(crate) fn retire_times(&mut self) {
        let (last, end_ms) = (self.epochs.from, self.schedule().close(self.epochs.from));
        self.dating.floor.take_if(|it| it.time_ms >= end_ms);
        self.dating.word.take_if(|it| it.time_ms >= end_ms);
        self.dating.ceiling.iter_mut().for_each(|it| it.last = it.last.min(last));
    }

    /// Notes the clock and the uptime of a sample, or of a reading that is posted.
    pub(crate) fn note_clock(&mut self, clock_ms: UnixMs, uptime_ms: u64) {
        (self.dating.offset_ms, self.dating.told) =
            (Some(clock_ms.wrapping_sub(uptime_ms)), Some((uptime_ms, clock_ms)));
    }

    /// For a simulated meter, which takes no samples and whose uptime is the true time: says what that is, and when the
    /// operators last told it, if they have.
    #[cfg(feature = "std")]
    #[doc(hidden)]
    pub fn rehearse_time(&mut self, now: UnixMs, heard: Option<UnixMs>) {
        self.note_clock(now, now);
        self.dating.floor = heard.map(|time_ms| TimeFloor { time_ms, uptime_ms: time_ms });
        self.dating.ceiling =
            heard.map(|_| TimeCeiling { time_ms: now, uptime_ms: now, last: Interval::MAX });
    }

    /// Whether a floor may not be enough, so that the time is asked for with a nonce.
    pub(crate) fn needs_fresh_times(&self, now: UnixMs) -> bool {
        let previous = self.previous().schedule();
        self.needs_ceiling(self.newest())
            || (self.needs_ceiling(self.previous()) && now < previous.cutoff(self.epochs.from))
            || self.doubts_format(now)
            || self.outbox.readings.iter().any(|it| self.awaits_ceiling(it))
    }

    /// How long after its close a reading may be complete, where that takes a ceiling to show.
    pub(crate) fn lateness_ms_max(&self) -> u64 {
        self.recorder.tolerance_ms() + self.schedule().slack_ms()
    }

    pub(crate) fn needs_ceiling(&self, committee: &Committee) -> bool {
        committee.schedule().has_long_cutoff() && !self.config.vouches_for_clock
    }

    /// Whether formatting has given up the next interval, and no tight ceiling has shown yet whether that was right.
    fn doubts_format(&self, now: UnixMs) -> bool {
        let (schedule, Dating { floor, ceiling, .. }) = (self.schedule(), &self.dating);
        let is_tight = |it: &TimeCeiling| {
            floor
                .is_some_and(|floor| it.time_ms.saturating_sub(floor.at(it.uptime_ms)) <= schedule.slack_ms())
        };
        self.outbox.is_spent_by_clock
            && self.outbox.spent.contains(schedule.last_opened(now).map_or(0, |it| it.saturating_add(1)))
            && !ceiling.as_ref().is_some_and(is_tight)
    }

    /// Notes that a sample has passed a boundary, and tells the recorder what the operators say of the clock that dated it.
    pub(crate) fn check_boundary(&mut self, recorder: &mut IntervalRecorder, sample: &Sample) {
        let (floor, is_fresh) = (self.dating.floor, core::mem::take(&mut self.dating.is_fresh));
        let contradicts = |is_fresh| {
            floor.map(|it| it.contradicts(self.schedule(), sample.at_ms, sample.uptime_ms, is_fresh))
        };
        let word = match (contradicts(is_fresh), contradicts(true)) {
            (Some(true), _) => Word::Contradicts,
            (_, Some(false)) if is_fresh => Word::Confirms,
            (_, Some(false)) => Word::Fits,
            _ => Word::Nothing,
        };
        self.dating.was_misdated = recorder.check_clock(word);
    }

    /// The time that the operators' word shows to have come by this uptime, if the meter has had any in this boot.
    pub fn proven_time(&self, uptime_ms: u64) -> Option<UnixMs> {
        self.dating.floor.map(|floor| floor.at(uptime_ms))
    }

    /// Whether the reading for an interval may not be signed until more is known of the time.
    pub(crate) fn lacks_time(&self, interval: Interval) -> bool {
        self.outbox.reading(interval).is_some_and(|reading| !self.may_sign(&reading))
    }

    /// Whether a reading has yet to be dated by a word that holds for the committee in charge of its interval.
    pub(crate) fn needs_dating(&self, reading: &OutboxEntry) -> bool {
        match reading.state {
            ReadingState::Dated(_, epoch) => {
                // A predecessor that comes to light may have a long cutoff, where the trusted committee has none.
                let committee = self.committee_at(reading.interval);
                let own = committee.terms().epoch;
                epoch < own || (epoch > own && self.needs_ceiling(committee))
            }
            _ => reading.is_undated(),
        }
    }

    /// Whether its report may leave, be it only a [void](Self::is_void) one.
    pub(crate) fn may_sign(&self, reading @ &OutboxEntry { interval, state, .. }: &OutboxEntry) -> bool {
        let schedule = self.committee_at(interval).schedule();
        let is_past = self.dating.floor.is_some_and(|floor| floor.is_past(schedule, interval));
        match state {
            ReadingState::Settled | ReadingState::Waiting => true,
            ReadingState::Withdrawn | ReadingState::Void => is_past,
            ReadingState::Retired => false,
            ReadingState::Dated(..) if !self.needs_dating(reading) => true,
            ReadingState::Undated(_) | ReadingState::Dated(..) => {
                (is_past && !self.awaits_ceiling(reading)) || self.is_datable(reading)
            }
        }
    }

    pub(crate) fn is_void(&self, reading: &OutboxEntry) -> bool {
        reading.state == ReadingState::Void || (reading.is_undated() && !self.is_datable(reading))
    }

    fn is_datable(&self, reading: &OutboxEntry) -> bool {
        self.uptime_of(reading).is_some_and(|uptime_ms| self.is_dated(reading.interval, uptime_ms, false))
    }

    /// When a reading was complete, if that was in this boot.
    #[inline(never)]
    fn uptime_of(&self, reading: &OutboxEntry) -> Option<u64> {
        let Moment { uptime_ms, boot } = reading.moment()?;
        (boot == self.config.boot && !self.dating.inherited.contains(&reading.interval)).then_some(uptime_ms)
    }

    /// Whether the floor says that a reading was complete too late, and the clock that it was not. The floor may come from
    /// operators whose clocks were ahead, so a recent ceiling must bear it out.
    #[inline(never)]
    fn awaits_ceiling(&self, reading: &OutboxEntry) -> bool {
        let schedule = self.committee_at(reading.interval).schedule();
        let Some((floor, uptime_ms)) = self.dating.floor.zip(self.uptime_of(reading)) else { return false };
        let bears_out = |it: &TimeCeiling| {
            it.uptime_ms.saturating_add(schedule.interval_ms) >= uptime_ms
                && it.time_ms >= floor.at(it.uptime_ms)
        };
        reading.is_undated()
            && self.dating.told.is_some_and(|(_, clock_ms)| clock_ms <= schedule.cutoff(reading.interval))
            && self.is_overtaken(floor, schedule, reading.interval, uptime_ms)
            && !self.dating.ceiling.as_ref().is_some_and(bears_out)
            && !self.is_datable(reading)
    }

    /// Whether an interval's cutoff had passed by this uptime, so that a reading which was complete then holds later energy.
    fn is_overtaken(
        &self,
        floor: TimeFloor,
        schedule: &Schedule,
        interval: Interval,
        uptime_ms: u64,
    ) -> bool {
        let then = TimeFloor { time_ms: floor.at(uptime_ms), uptime_ms };
        then.is_past(schedule, interval) && !self.config.vouches_for_clock
    }

    /// The state of a new reading that was complete at this uptime.
    pub(crate) fn state_at(&self, interval: Interval, uptime_ms: u64) -> ReadingState {
        let moment = Moment { uptime_ms, boot: self.config.boot };
        match self.is_dated(interval, uptime_ms, false) {
            true => ReadingState::Dated(moment, self.committee_at(interval).terms().epoch),
            false => ReadingState::Undated(moment),
        }
    }

    /// The uptime at which an interval will close, by the clock of the last sample.
    pub(crate) fn uptime_at_close(&self, interval: Interval) -> Option<u64> {
        Some(self.schedule().close(interval).wrapping_sub(self.dating.offset_ms?))
    }

    /// When to begin to ask for the time, if the next reading would otherwise have to wait for it.
    ///
    /// On a tight link, meters that have booted together must not go on asking together. So each renews its time in its own
    /// turn of the intervals that one lasts for, and leaves the moment to its budget.
    pub(crate) fn time_wanted_from(&self, now: UnixMs, is_link_tight: bool) -> Option<UnixMs> {
        let (next, asking_ms) = self.time_to_ask(now);
        let lasts = (signed_time_lasts_ms(self.schedule()) / self.schedule().interval_ms.max(1)).max(1);
        // A division would take a time that depends on the secret.
        let is_turn = is_link_tight && next % lasts == (lasts * u64::from(self.phase() as u16)) >> u16::BITS;
        let last = next.saturating_add(if is_turn { lasts - 1 } else { 0 });
        let is_dated = self.is_dated(last, self.uptime_at_close(last)?, true);
        let asking_ms = if is_link_tight { 0 } else { asking_ms };
        let is_in_doubt = self.dating.was_misdated && !self.dating.is_fresh;
        (!is_dated || is_in_doubt || self.doubts_format(now)).then_some(asking_ms)
    }

    /// The next interval to close, and when to ask for the time if its reading needs that.
    ///
    /// That is in the third quarter of the interval, at this meter's own moment. The last receipt has had time to come by
    /// then, and the links are idle.
    pub(crate) fn time_to_ask(&self, now: UnixMs) -> (Interval, UnixMs) {
        let schedule = self.schedule();
        let next = schedule.last_closed(now).map_or(0, |closed| closed.saturating_add(1));
        let (close, interval_ms) = (schedule.close(next), schedule.interval_ms);
        // A division would take a time that depends on the secret.
        let spread_ms =
            ((u128::from(interval_ms / 4) * u128::from(self.config.secret.phase())) >> u32::BITS) as u64;
        (next, close.saturating_sub(interval_ms / 2 - spread_ms))
    }

    fn is_dated(&self, interval: Interval, uptime_ms: u64, is_expected: bool) -> bool {
        let Dating { floor, ceiling, .. } = &self.dating;
        let committee = self.committee_at(interval);
        // A word that was too high lasts longer than its floor, and must not overtake the readings that the floor dates.
        let floor = &floor
            .filter(|it| it.dates(committee.schedule(), interval, uptime_ms))
            .or(self.declared_floor(uptime_ms));
        self.is_dated_by((floor, ceiling), committee, interval, uptime_ms, is_expected)
    }

    /// Whether these bounds date a reading for this committee. One that only `is_expected` at this uptime may end later.
    pub(crate) fn is_dated_by(
        &self,
        (floor, ceiling): (&Option<TimeFloor>, &Option<TimeCeiling>),
        committee: &Committee,
        interval: Interval,
        uptime_ms: u64,
        is_expected: bool,
    ) -> bool {
        let margin_ms = if is_expected { self.recorder.tolerance_ms() / 2 } else { 0 };
        let (schedule, lateness_ms) = (committee.schedule(), self.lateness_ms_max() - margin_ms);
        let Some(floor) = floor.filter(|it| it.dates(schedule, interval, uptime_ms)) else { return false };
        let is_overtaken = !is_expected && self.is_overtaken(floor, schedule, interval, uptime_ms);
        !(is_overtaken || self.needs_ceiling(committee))
            || ceiling.as_ref().is_some_and(|it| {
                it.dates(schedule, interval, (uptime_ms, self.dating.drift_bits), lateness_ms)
            })
    }
}
