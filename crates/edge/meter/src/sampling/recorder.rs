//! Turns samples of the cumulative registers into each interval's net energy. Nothing here does I/O.
//!
//! A reading is the difference between two real samples, one at each boundary of its interval. Nothing is interpolated
//! or spread over a gap. The sample that ends one interval starts the next, so no Wh is lost or counted twice, wherever
//! near the boundary it was taken.
//!
//! The wall clock only says which interval it is. That a whole interval has passed is checked by the uptime, which
//! nobody can set. Otherwise an attacker who sets the neighbours' clocks could shrink their readings to nothing, and
//! the total would show one home's reading. Uptimes from two boots cannot be compared, so an interval in which the
//! machine booted has no reading.
//!
//! For the same reason there is none while the home is switched off, or from registers that count in coarse steps or lag
//! behind the power. Which values of the registers are believed is left to the [`RegisterHistory`].

use super::last_reading::LastReading;
use super::pulses::Pulses;
use super::register_history::{Before, RegisterHistory, at_most, looks_fine};
use super::sample::{Power, Sample, SampleNotes};
use super::steps::Steps;
use crate::Error;
use crate::billing::ProfilePoint;
use crate::time::DRIFT_PARTS;
use crate::time::clock_history::{ClockHistory, Word};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::roster::Class;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, UnixMs};

/// A reading may always cover this much less time than its interval, even with a tight tolerance, because tick counters
/// drift.
const SHORTFALL_MS_MIN: u64 = 2000;
/// A reading may never fall short by more than its interval divided by this number, even with a loose tolerance.
pub const SHORTFALL_PARTS_MIN: u64 = 4;
/// How far behind the true time the operators' word is, if it has just come.
const FLOOR_LAG_MS: u64 = 2000;
/// How old the registers in a sample may be without fault, as when a sensor is updated less often than it is read.
const REGISTERS_AGE_MS_MAX: u64 = 30_000;

/// Picks the sample that stands for each boundary, and subtracts consecutive ones.
#[derive(Clone)]
pub(crate) struct IntervalRecorder {
    /// It says only when intervals close. Its window and cutoff may be an earlier committee's.
    schedule: Schedule,
    pub(crate) class: Class,
    tolerance_ms: u64,
    /// The sample at the start of the interval that is under way, if there was one. It is called the mark.
    mark: Option<BoundarySample>,
    /// The latest sample. It stands for the next boundary if no sample comes soon enough after that.
    last: Option<Sample>,
    /// The latest sample that was no [repeat](SampleNotes::is_repeat).
    heard: Option<Sample>,
    /// The one before that. Until the first sample it may be [inherited](Self::inherit).
    before_last: Option<Sample>,
    /// The boundary whose mark was lost to a fall or a swap. A later sample would leave energy out of its interval.
    spoiled_ms: Option<UnixMs>,
    memory: RecorderMemory,
    /// It is not stored, since a longer outbox would cost a small meter an erase in each interval.
    pulses: Pulses,
    /// What was wrong with the latest sample, or has been since.
    last_flaw: Flaw,
    /// What its power said of it.
    last_power: Power,
    /// Whether a register has leapt since the mark: see [`Self::is_leap`].
    has_leapt: bool,
    /// Whether a leap has been counted against the earlier points, since the last boundary.
    is_leap_counted: bool,
    /// Whether the latest sample was the first of its device.
    is_last_first: bool,
    reading: Option<LastReading>,
    /// The boundaries that have been passed since [`Self::take_points`], for the load profile. One sample can add two.
    points: Vec<ProfilePoint>,
    /// The timed intervals since the last point. There are several while a register is in doubt and gives no points.
    timed: u32,
    /// See [`crate::Config::boot`].
    boot: Option<u64>,
    /// Whether the mark was taken since the last boot, so that its uptime can be compared with those of new samples.
    is_same_boot: bool,
}

/// What has to outlast a restart, beside the mark.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecorderMemory {
    pub registers: RegisterHistory,
    pub clock: ClockHistory,
    /// Whether the mark's registers were in doubt, or one has leapt since.
    pub is_mark_doubted: bool,
    /// What else was wrong with the mark, or has been since.
    pub flaw: Flaw,
    steps: Steps,
    /// Whether neither register moved between the last two marks, as when the reader has frozen, and no power explained that.
    has_stood_still: bool,
}

/// Why an interval gets no reading, though its registers follow each other.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Flaw {
    #[default]
    None,
    SwitchedOff,
    Lag,
}

impl Flaw {
    fn of(power: Power) -> Self {
        if matches!(power, Power::Uncounted | Power::NeverCounted) { Self::Lag } else { Self::None }
    }
}

/// The sample that stands for a boundary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BoundarySample {
    pub boundary_ms: UnixMs,
    pub sample: Sample,
    boot: Option<u64>,
}

/// What a sample led to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    /// An interval has its reading.
    Reading {
        /// The interval.
        interval: Interval,
        /// Its net energy.
        wh: i64,
    },
    /// An interval gets no reading.
    Lost(Loss),
    /// An interval has a reading that the meter will not sign.
    Refused(Interval, Error),
}

/// Why an interval's net energy is not known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Loss {
    /// Samples are missing.
    #[error("no sample came near its boundary")]
    Gap,
    /// Times cannot be compared, or the samples are too close together.
    #[error("the clock was changed, or its two samples are too close together")]
    Clock,
    /// Uptimes cannot be compared.
    #[error("the machine has booted since it began, so its length cannot be checked")]
    Boot,
    /// Registers cannot be compared.
    #[error("the meter was replaced, or its registers went backwards")]
    Swap,
    /// It is too high now, or was frozen or too low before.
    #[error(
        "a register rose faster than this meter's class or its power allows, so one of its values was wrong"
    )]
    Leap,
    /// See [`crate::Meter::interrupt`].
    #[error("the home's supply was off, so its reading would hide no neighbour's")]
    SwitchedOff,
    /// The energy is billed all the same.
    #[error(
        "the registers have not yet shown that they count in steps of 10 Wh or less, and coarser readings would not hide a \
         neighbour's; a meter that shows only whole kWh can be billed, but is never counted"
    )]
    Coarse,
    /// See [`Power::Uncounted`]. The energy is billed all the same, and the statement is marked.
    #[error(
        "a register stood still while the power showed energy that it should have counted. It is frozen, or is updated too \
         seldom, or one that the meter has is not read"
    )]
    Lag,
}

impl IntervalRecorder {
    #[inline(never)]
    pub fn new(
        schedule: Schedule,
        class: Class,
        tolerance_ms: u64,
        boot: Option<u64>,
        mark: Option<BoundarySample>,
        mut memory: RecorderMemory,
    ) -> Self {
        // One sample must never stand for two boundaries.
        let tolerance_ms = tolerance_ms.min(schedule.interval_ms.saturating_sub(1) / 2);
        let is_same_boot = boot.is_some() && mark.is_some_and(|mark| mark.boot == boot);
        if let Some(mark) = mark.filter(|_| memory.registers.is_blank()) {
            memory.registers.observe(&mark.sample, Before::Unexplained, true);
        }
        let reading = mark.and_then(|BoundarySample { boundary_ms, sample: end, .. }| {
            let interval = schedule.last_closed(boundary_ms)?;
            Some(LastReading { interval, start: None, end, is_same_boot, pace_ms: None })
        });
        Self {
            schedule,
            class,
            tolerance_ms,
            mark,
            last: None,
            heard: None,
            before_last: None,
            spoiled_ms: None,
            memory,
            pulses: Pulses::default(),
            last_flaw: Flaw::None,
            last_power: Power::Counted,
            has_leapt: false,
            is_leap_counted: false,
            is_last_first: false,
            reading,
            points: Vec::new(),
            timed: 0,
            boot,
            is_same_boot,
        }
    }

    pub fn memory(&self) -> &RecorderMemory {
        &self.memory
    }

    pub fn tolerance_ms(&self) -> u64 {
        self.tolerance_ms
    }

    pub fn last_sample(&self) -> Option<Sample> {
        self.last
    }

    pub fn last_reading(&self) -> Option<LastReading> {
        self.reading
    }

    /// The uptime of the last sample of a reading that [`Self::handle`] has just given. One sample can give two, and the
    /// second then starts where the first ends.
    pub fn end_uptime_ms(&self, interval: Interval) -> u64 {
        let end = self.reading.and_then(|it| if it.interval == interval { Some(it.end) } else { it.start });
        end.map_or(0, |sample| sample.uptime_ms)
    }

    /// Notes that the supply has been off since the latest sample.
    pub fn interrupt(&mut self) {
        (self.last_flaw, self.memory.flaw) = (Flaw::SwitchedOff, Flaw::SwitchedOff);
    }

    /// Takes the last sample of an earlier process of this boot. It serves only to notice a leap.
    #[cfg(feature = "std")]
    pub fn inherit(&mut self, sample: Sample) {
        if self.last.is_none() {
            self.before_last = Some(sample);
        }
    }

    #[cfg(feature = "std")]
    pub fn inherited(&self) -> Option<Sample> {
        self.before_last.filter(|_| self.last.is_none())
    }

    pub fn mark(&self) -> Option<BoundarySample> {
        self.mark
    }

    /// Takes the operators' word on the clock of the points that have not been taken yet. Returns whether it is in doubt.
    pub fn check_clock(&mut self, word: Word) -> bool {
        let RecorderMemory { clock, registers, .. } = &mut self.memory;
        let is_in_doubt = clock.check(&self.schedule, word, &mut registers.contradictions);
        self.points.iter_mut().for_each(|point| point.is_suspect |= is_in_doubt);
        is_in_doubt
    }

    pub fn take_points(&mut self) -> Vec<ProfilePoint> {
        core::mem::take(&mut self.points)
    }

    /// Forgets the mark and the last sample, because later samples cannot be compared with them. Reports the loss of
    /// the interval under way, if there was one.
    fn reset(&mut self, loss: Loss) -> Option<Entry> {
        self.last = None;
        self.mark.take().map(|_| Entry::Lost(loss))
    }

    pub fn handle(&mut self, sample: Sample, notes: SampleNotes) -> Vec<Entry> {
        if cfg!(feature = "std") && self.is_given_again(&sample) {
            return Vec::new();
        }
        let is_first = !self.memory.registers.knows(sample.device);
        let apart_ms_max = self.schedule.interval_ms.saturating_add(2 * self.tolerance_ms);
        let is_after_gap = self.earlier().is_none_or(|it| sample.at_ms.abs_diff(it.at_ms) > apart_ms_max);
        let (last, has_thawed) = (self.last, self.has_thawed(&sample, is_after_gap));
        let timed = self.earlier().filter(|_| last.is_some() || self.is_same_boot);
        let inherited = self.before_last.take_if(|_| cfg!(feature = "std") && last.is_none());
        let inherited = inherited.filter(|it| it.device == sample.device);
        let is_sudden = self.is_leap(timed.as_ref(), &sample)
            || inherited.is_some_and(|it| self.is_leap(Some(&it), &sample))
            || (cfg!(feature = "std") && notes.power == Power::Outrun && self.class == Class::Household);
        // Between samples that are far apart, a rise from a standstill is most likely the return from a dip to 0.
        let is_sudden_thaw = has_thawed && (is_sudden || last.is_none());
        let has_leapt = has_thawed || is_sudden;
        let mut is_energy = self.observe(&sample, is_after_gap || is_sudden_thaw, has_leapt && !is_first);
        let is_leap = is_energy && has_leapt;
        // A gap or a start may hide a leap. An attacker picks its moment, so a mark must not depend on the rise.
        let may_hide_leap = !is_first && (is_after_gap || (last.is_none() && inherited.is_none()));
        if may_hide_leap && self.is_same_boot && !is_after_gap {
            // After a boot or a gap, the interval is marked in any case.
            self.memory.registers.mark_next_point();
        }
        // This is kept after a leap from a first sample too, since the next may show that the second was the wrong one.
        let before_last = self.heard.filter(|_| is_energy);
        if self.is_last_first && is_leap {
            // Nothing vouches for a first sample, so the leap from it is not billed either.
            self.memory.registers.forget_all_but_latest(self.is_last_marked());
            is_energy = false;
        }
        match self.earlier() {
            _ if is_first => (self.memory.steps, self.pulses) = Default::default(),
            _ if !is_energy => self.memory.steps.doubt(),
            Some(earlier) if !notes.is_repeat => self.memory.steps.observe(&earlier, &sample),
            _ => {}
        }
        self.reading.iter_mut().for_each(|reading| reading.pace_ms = None);
        if notes.power == Power::NeverCounted && self.memory.flaw == Flaw::None {
            self.memory.flaw = Flaw::Lag;
        }
        let entries = self.place(sample, notes.power, is_energy, is_leap, is_sudden_thaw);
        if may_hide_leap {
            // This comes last, since the sample before a gap may only now have become a point.
            self.memory.registers.note_unseen_rise();
        }
        if let Some((reading, last)) = self.reading.as_mut().filter(|it| it.end == sample).zip(last) {
            reading.pace_ms = Some(sample.at_ms.saturating_sub(last.at_ms));
        }
        if !notes.is_repeat {
            (self.before_last, self.heard, self.is_last_first) = (before_last, Some(sample), is_first);
        }
        self.is_last_first |= is_first;
        (self.last_flaw, self.last_power) = (Flaw::of(notes.power), notes.power);
        entries
    }

    /// Whether it is from just before the sample that it would be compared with, as when an input starts again with a few rows
    /// that it has given. Its registers are then rightly lower. One from further back starts the recording anew.
    fn is_given_again(&self, sample: &Sample) -> bool {
        self.earlier().is_some_and(|earlier| {
            let has_uptime = self.last.is_some() || self.is_same_boot;
            earlier.device == sample.device
                && (1..=self.tolerance_ms).contains(&earlier.at_ms.saturating_sub(sample.at_ms))
                && (!has_uptime || sample.uptime_ms.wrapping_sub(earlier.uptime_ms).cast_signed() < 0)
        })
    }

    /// The interval that has started at the mark.
    pub fn under_way(&self) -> Option<Interval> {
        self.schedule.last_closed(self.mark.as_ref()?.boundary_ms.saturating_add(self.schedule.interval_ms))
    }

    /// If the latest sample could end the interval under way, when to stop waiting for a better one. `schedule` is that
    /// interval's own, and `latest` the moment at which its reading is wanted.
    ///
    /// One that is too early to be [dated](crate::time::floor) would give a reading that cannot count, so the wait goes on. One
    /// that only a very recent word would date is the last resort.
    pub fn deadline(&self, schedule: &Schedule, latest: UnixMs) -> Option<UnixMs> {
        let close = self.mark.as_ref()?.boundary_ms.saturating_add(schedule.interval_ms);
        let (cutoff_ms, slack_ms) = (schedule.cutoff_ms, schedule.slack_ms());
        let early_ms = close.checked_sub(self.last.as_ref()?.at_ms)?;
        let wait_ms = match early_ms <= slack_ms - FLOOR_LAG_MS {
            true => self
                .tolerance_ms
                .max(cutoff_ms / 2)
                .min(cutoff_ms - cutoff_ms / 4)
                .min(latest.saturating_sub(close)),
            false => cutoff_ms - cutoff_ms / 16,
        };
        (early_ms <= self.tolerance_ms.min(slack_ms)).then_some(close.saturating_add(wait_ms))
    }

    /// Lets the latest sample end the interval under way, since the [deadline](Self::deadline) has come.
    pub fn close_with_last(&mut self) -> Option<Entry> {
        let close = self.mark.as_ref()?.boundary_ms.saturating_add(self.schedule.interval_ms);
        self.advance(close, self.last?, self.last_flaw, self.last_power)
    }

    /// Whether the latest sample is the mark, or repeats the values that the mark has.
    fn is_last_marked(&self) -> bool {
        let since_ms = self.heard.as_ref().map(|it| it.at_ms);
        self.mark
            .as_ref()
            .map(|mark| &mark.sample)
            .zip(self.last.as_ref())
            .is_some_and(|(mark, last)| mark.follows(last) && Some(mark.at_ms) >= since_ms)
    }

    /// Whether the mark has yet to reach this boundary.
    fn is_before(&self, boundary_ms: UnixMs) -> bool {
        // Without a mark, the compiler would branch on whatever bytes lie in its place, which may be a secret's.
        self.mark.as_ref().is_none_or(|mark| core::hint::black_box(mark.boundary_ms) < boundary_ms)
    }

    /// The sample that the next one is compared with.
    fn earlier(&self) -> Option<Sample> {
        self.last.or(self.mark.map(|mark| mark.sample))
    }

    /// Says whether the difference from the sample before is energy.
    fn observe(&mut self, sample: &Sample, may_be_no_return: bool, has_leapt: bool) -> bool {
        // A recording that is played again goes back in its uptime too.
        let is_replay = self.earlier().is_some_and(|earlier| {
            (self.last.is_some() || self.is_same_boot)
                && sample.at_ms.saturating_add(self.tolerance_ms) < earlier.at_ms
                && sample.uptime_ms.wrapping_sub(earlier.uptime_ms).cast_signed() < 0
        });
        // If it fits a sample of a moment ago, it is at worst that moment old, which the tolerance allows.
        let fits_recent = self.before_last.is_some_and(|before| {
            sample.follows(&before) && sample.uptime_ms.wrapping_sub(before.uptime_ms) <= self.tolerance_ms
        });
        let before = match (is_replay, fits_recent) {
            (false, false) => Before::Unexplained,
            (false, true) if self.is_last_marked() => Before::OddMark,
            _ => Before::Odd,
        };
        let is_energy = self.memory.registers.observe(sample, before, may_be_no_return);
        // A leap that may be a dip's return is not taken for one, but may be a thaw, and so speaks against the points before.
        if has_leapt && !is_energy {
            self.memory.registers.contradictions.note();
        }
        is_energy
    }

    /// Whether this is a leap of a register that stood still before. It may hold the energy of any length of time.
    fn has_thawed(&self, sample: &Sample, is_after_gap: bool) -> bool {
        let RecorderMemory { registers, has_stood_still, .. } = &self.memory;
        let Some(last) = self.last.as_ref().filter(|_| !(is_after_gap && *has_stood_still)) else {
            // Nothing shows how lately the registers still stood, so no time is allowed for the rise.
            return registers.latest_wh().is_some_and(|&wh| self.outruns_class(wh, sample, 0))
                && *has_stood_still
                && (is_after_gap || !self.was_seen_to_move(sample.device));
        };
        let mark = self.mark.as_ref().map(|mark| &mark.sample);
        let mark = mark.filter(|mark| mark.at_ms != last.at_ms || *has_stood_still);
        let Some(before) = self.before_last.as_ref().or(mark) else {
            // With no earlier sample, it cannot be known that the register was moving.
            return self.is_leap(Some(last), sample);
        };
        let elapsed_ms = sample.uptime_ms.wrapping_sub(last.uptime_ms);
        self.outruns_class([last.import_wh, last.export_wh], sample, elapsed_ms)
            && ((before.import_wh == last.import_wh && last.import_wh != sample.import_wh)
                || (before.export_wh == last.export_wh && last.export_wh != sample.export_wh))
    }

    /// Whether the process before has seen the registers leave the mark, and so has judged any thaw itself.
    fn was_seen_to_move(&self, device: u64) -> bool {
        let inherited = self.before_last.filter(|it| cfg!(feature = "std") && it.device == device);
        inherited.zip(self.mark).is_some_and(|(last, BoundarySample { sample: mark, .. })| {
            last.at_ms > mark.at_ms && last.follows(&mark) && !mark.follows(&last)
        })
    }

    /// Whether a register has risen since an earlier sample with more power than the class allows on average.
    ///
    /// Where samples are far apart, the class's limit on the reading says as much.
    fn is_leap(&self, earlier: Option<&Sample>, sample: &Sample) -> bool {
        earlier.is_some_and(|last| {
            let elapsed_ms = sample.uptime_ms.wrapping_sub(last.uptime_ms);
            elapsed_ms.saturating_add(REGISTERS_AGE_MS_MAX) < self.schedule.interval_ms
                && self.outruns_class([last.import_wh, last.export_wh], sample, elapsed_ms)
        })
    }

    /// Whether a register has risen from this import or export by more than the class allows in so long.
    #[inline(never)]
    fn outruns_class(&self, [import_wh, export_wh]: [u64; 2], sample: &Sample, elapsed_ms: u64) -> bool {
        let span_ms = elapsed_ms.saturating_add(REGISTERS_AGE_MS_MAX);
        let most_wh =
            self.class.shift().unsigned_abs().saturating_mul(span_ms) / self.schedule.interval_ms.max(1);
        let rises = |from_wh: u64, to_wh: u64| to_wh > from_wh.saturating_add(most_wh);
        rises(import_wh, sample.import_wh) | rises(export_wh, sample.export_wh)
    }

    fn place(
        &mut self,
        sample: Sample,
        power: Power,
        is_energy: bool,
        is_leap: bool,
        is_sudden_thaw: bool,
    ) -> Vec<Entry> {
        let mut entries = Vec::new();
        if let Some(earlier) = self.earlier() {
            if sample.at_ms.saturating_add(self.tolerance_ms) < earlier.at_ms {
                self.spoiled_ms = None;
                entries.extend(self.reset(Loss::Clock));
            } else if !is_energy {
                self.spoiled_ms = self.mark.map(|mark| mark.boundary_ms).or(self.spoiled_ms);
                entries.extend(self.reset(Loss::Swap));
            } else if sample.at_ms < earlier.at_ms {
                // The meter has corrected its clock a little. It must not cross a boundary twice.
                return entries;
            }
        }
        let Some(boundary_ms) = self.boundary_before(sample.at_ms) else {
            self.last = Some(sample);
            return entries;
        };
        let is_near = sample.at_ms - boundary_ms <= self.tolerance_ms;
        // The first sample after a boundary stands for it. If that is too late, the last one before it may.
        if let Some(last) = self.last
            && let Some(passed_ms) = self.boundary_before(last.at_ms.saturating_add(self.tolerance_ms))
            && (passed_ms < boundary_ms || (passed_ms == boundary_ms && !is_near))
            && last.at_ms < passed_ms
            && self.is_before(passed_ms)
        {
            // An interruption since that sample may lie on either side of the boundary.
            entries.extend(self.advance(passed_ms, last, self.last_flaw, power));
        }
        self.has_leapt |= is_leap;
        self.memory.is_mark_doubted |= is_leap;
        // Leaps that fill a whole interval are a home beyond its class, which its statement is to say.
        let goes_on =
            is_leap && self.last.as_ref().is_some_and(|last| self.is_leap(self.before_last.as_ref(), last));
        if self.memory.is_mark_doubted && !goes_on {
            let is_first_leap = is_leap && !core::mem::replace(&mut self.is_leap_counted, true);
            self.memory.registers.note_leap(is_leap && is_sudden_thaw, is_first_leap);
        }
        if self.is_before(boundary_ms) {
            if is_near && self.spoiled_ms != Some(boundary_ms) {
                entries.extend(self.advance(boundary_ms, sample, Flaw::of(power), power));
            } else {
                entries.extend(self.reset(Loss::Gap));
            }
        }
        self.last = Some(sample);
        entries
    }

    /// Moves the mark to this boundary, and says what became of the interval that ends there. `flaw` is the new mark's.
    fn advance(&mut self, boundary_ms: UnixMs, sample: Sample, flaw: Flaw, power: Power) -> Option<Entry> {
        let (start, end) = (self.mark, BoundarySample { boundary_ms, sample, boot: self.boot });
        let checked = start.map(|start| self.check(&start, &end).map(|()| start.sample));
        let is_timed =
            matches!(checked, Some(Ok(_) | Err(Loss::Swap))) && self.memory.flaw != Flaw::SwitchedOff;
        self.timed = self.timed.saturating_add(is_timed.into());
        self.memory.has_stood_still = start.is_some_and(|BoundarySample { sample: first, .. }| {
            at_most((first.import_wh ^ sample.import_wh) | (first.export_wh ^ sample.export_wh), 0) == 1
        });
        if cfg!(feature = "std") && matches!(power, Power::Quiet { .. }) && self.memory.flaw != Flaw::Lag {
            self.memory.has_stood_still = false;
        }
        self.memory.clock.pass_boundary(&sample);
        if let Some(Ok(first)) = &checked {
            self.pulses.observe(first, &sample);
            self.memory.steps.pass_interval(self.schedule.interval_ms);
        }
        let is_fine = self.is_fine(&sample, power);
        // Coarse registers always lag, and their bills allow for that.
        let has_lagged = cfg!(feature = "std") && is_fine && [self.memory.flaw, flaw].contains(&Flaw::Lag);
        if has_lagged {
            self.memory.registers.mark_next_point();
        }
        let point = self.memory.registers.pass_boundary(&sample);
        (self.mark, self.is_same_boot, self.is_leap_counted) = (Some(end), true, false);
        (self.memory.is_mark_doubted, self.memory.flaw) = (point.is_none(), flaw);

        let closed = self.schedule.last_closed(boundary_ms);
        if let Some(point) = point {
            let (interval, timed) =
                (closed.map_or(0, |it| it.saturating_add(1)), core::mem::take(&mut self.timed));
            self.points.push(ProfilePoint { interval, timed, ..point });
        }

        let has_leapt = core::mem::take(&mut self.has_leapt);
        let net = |sample: Sample| i128::from(sample.import_wh) - i128::from(sample.export_wh);
        Some(match checked? {
            Ok(_) if !is_fine => Entry::Lost(Loss::Coarse),
            Ok(_) if has_lagged => Entry::Lost(Loss::Lag),
            Err(Loss::Swap) if has_leapt => Entry::Lost(Loss::Leap),
            Ok(first) => {
                let (interval, wh) = (closed?, (net(sample) - net(first)).try_into().ok()?);
                let start = Some(first);
                self.reading =
                    Some(LastReading { interval, start, end: sample, is_same_boot: true, pace_ms: None });
                Entry::Reading { interval, wh }
            }
            Err(loss) => Entry::Lost(loss),
        })
    }

    /// Whether the registers count in steps that hide a neighbour's reading, as far as is known.
    ///
    /// Until they move, their values, the power or the length of their standstill decide. A home that uses nothing would
    /// otherwise show by its silence.
    fn is_fine(&self, sample: &Sample, power: Power) -> bool {
        let RecorderMemory { registers, steps, .. } = &self.memory;
        let seems_fine = || {
            matches!(power, Power::Idle | Power::Quiet { is_idle: true })
                || looks_fine(sample.import_wh) | looks_fine(sample.export_wh)
                || steps.show_idle_home(sample)
        };
        (registers.is_fine || (steps.are_unknown() && seems_fine()))
            && !steps.are_coarse()
            && !self.pulses.are_coarse()
    }

    /// Checks that one interval lies between two marks, by the clock and by the uptime, and that the home was metered
    /// all through it.
    fn check(&self, start: &BoundarySample, end: &BoundarySample) -> Result<(), Loss> {
        let interval_ms = self.schedule.interval_ms;
        if start.boundary_ms.saturating_add(interval_ms) != end.boundary_ms {
            return Err(Loss::Gap);
        }
        if !self.is_same_boot {
            return Err(Loss::Boot);
        }
        // The first sample may be late and the last one early, or the other way round.
        let shortfall_ms =
            (2 * self.tolerance_ms).max(SHORTFALL_MS_MIN).min(interval_ms / SHORTFALL_PARTS_MIN);
        let elapsed_ms = end.sample.uptime_ms.wrapping_sub(start.sample.uptime_ms);
        let excess_ms = 2 * self.tolerance_ms + SHORTFALL_MS_MIN.max(interval_ms / DRIFT_PARTS);
        let allowed_ms = interval_ms - shortfall_ms..=interval_ms.saturating_add(excess_ms);
        if !allowed_ms.contains(&elapsed_ms) {
            return Err(Loss::Clock);
        }
        if self.memory.is_mark_doubted {
            return Err(Loss::Swap);
        }
        if self.memory.flaw == Flaw::SwitchedOff {
            return Err(Loss::SwitchedOff);
        }
        Ok(())
    }

    /// The last interval boundary at or before `at_ms`. There is none before the start of interval 0.
    fn boundary_before(&self, at_ms: UnixMs) -> Option<UnixMs> {
        let closed = self.schedule.last_closed(at_ms).map(|interval| self.schedule.close(interval));
        closed.or(Some(self.schedule.start(0)).filter(|&start| start <= at_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl IntervalRecorder {
        fn take(&mut self, sample: Sample) -> Vec<Entry> {
            self.handle(sample, SampleNotes::default())
        }
    }

    /// Interval 0 runs from second 900 to second 1800.
    fn recorder(mark: Option<BoundarySample>) -> IntervalRecorder {
        let schedule = Schedule::new(1_800_000, 900_000, 60_000);
        IntervalRecorder::new(schedule, Class::Household, 30_000, Some(1), mark, RecorderMemory::default())
    }

    fn sample(at_s: u64, import_wh: u64, export_wh: u64) -> Sample {
        Sample { at_ms: at_s * 1000, uptime_ms: at_s * 1000, import_wh, export_wh, device: 1 }
    }

    fn play(samples: &[(u64, u64)]) -> Vec<Entry> {
        let mut recorder = recorder(None);
        samples.iter().flat_map(|&(at_s, import_wh)| recorder.take(sample(at_s, import_wh, 0))).collect()
    }

    fn reading(interval: Interval, wh: i64) -> Entry {
        Entry::Reading { interval, wh }
    }

    #[test]
    fn readings_add_up_to_the_change_in_the_registers() {
        let mut recorder = recorder(None);
        let entries: Vec<_> =
            (3..3700).step_by(10).flat_map(|s| recorder.take(sample(s, s, s / 1000 * 1000))).collect();
        assert_eq!(entries, [reading(0, -100), reading(1, -100), reading(2, -100)]);
    }

    #[test]
    fn the_interval_in_which_reading_starts_is_left_out() {
        assert_eq!(play(&[(1000, 5), (1800, 10), (2700, 17)]), [reading(1, 7)]);
    }

    #[test]
    fn a_gap_over_a_boundary_costs_both_its_intervals() {
        let entries = play(&[(900, 0), (1700, 8), (1900, 11), (2700, 20), (3600, 24)]);
        assert_eq!(entries, [Entry::Lost(Loss::Gap), reading(2, 4)]);
        assert_eq!(play(&[(900, 0), (2700, 20), (3600, 24)]), [Entry::Lost(Loss::Gap), reading(2, 4)]);
    }

    #[test]
    fn the_sample_just_before_a_gap_may_stand_for_the_boundary() {
        assert_eq!(play(&[(900, 0), (1795, 8), (1900, 11), (2700, 20)]), [reading(0, 8), reading(1, 12)]);
        assert_eq!(play(&[(900, 0), (1795, 8), (2700, 20)]), [reading(0, 8), reading(1, 12)]);
    }

    #[test]
    fn a_restart_of_the_process_inside_an_interval_loses_nothing() {
        let mut before = recorder(None);
        before.take(sample(901, 100, 0));
        let mut after = recorder(before.mark());
        assert_eq!(after.take(sample(910, 101, 0)), []);
        assert_eq!(after.take(sample(1801, 130, 0)), [reading(0, 30)]);
    }

    #[test]
    fn a_swapped_meter_costs_its_interval_even_across_a_restart() {
        assert_eq!(
            play(&[(900, 500), (1200, 2), (1800, 600), (2700, 610)]),
            [Entry::Lost(Loss::Swap), reading(1, 10)]
        );
        let mut before = recorder(None);
        before.take(sample(900, 100, 0));
        let replacement = Sample { device: 2, ..sample(1800, 150, 0) };
        assert_eq!(recorder(before.mark()).take(replacement), [Entry::Lost(Loss::Swap)]);
    }

    #[test]
    fn a_clock_set_back_costs_its_interval_but_a_small_correction_does_not() {
        assert_eq!(
            play(&[(900, 0), (1500, 5), (1200, 6), (1800, 9), (2700, 12)]),
            [Entry::Lost(Loss::Clock), reading(1, 3)]
        );
        assert_eq!(
            play(&[(900, 0), (1801, 5), (1799, 6), (1802, 7), (2700, 9)]),
            [reading(0, 5), reading(1, 4)]
        );
    }

    #[test]
    fn rows_that_are_given_again_after_a_restart_cost_no_later_interval() {
        let rows = |from_s: u64, to_s: u64| (from_s..=to_s).step_by(10).map(|s| sample(s, s / 10, 0));
        let mut before = recorder(None);
        assert_eq!(Vec::from_iter(rows(900, 1800).flat_map(|it| before.take(it))), [reading(0, 90)]);
        let last_entry = |overlap_s: u64| {
            let mut after = recorder(before.mark());
            after.memory = before.memory().clone();
            Vec::from_iter(rows(1800 - overlap_s, 2700).flat_map(|it| after.take(it))).pop()
        };
        assert_eq!([0, 10, 30, 40].map(last_entry), [Some(reading(1, 90)); 4]);
    }
}
