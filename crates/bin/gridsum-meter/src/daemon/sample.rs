//! Turns telegrams into samples of the registers, after checking their time and, if they have no checksum, their
//! values.

use crate::daemon::clock::ClockReading;
use crate::daemon::lateness::Arrivals;
use crate::daemon::p1::{Telegram, Unusable};
use crate::daemon::power_failures::{self, Counts};
use gridsum_meter::Sample;
use gridsum_protocol::UnixMs;
use std::collections::VecDeque;
use std::time::Duration;

/// A sample without a checksum is judged by its two neighbours, and by one more if either is damaged.
pub(crate) const UNCONFIRMED_KEPT: usize = 4;

/// What a source passes on to the daemon.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum SourceEvent {
    /// A sample, and how far its time was ahead of this machine's when it arrived.
    Sample(Sample, Duration),
    /// The first of a live source without checksums. It is a sample only if it follows the last of the process before.
    FirstUnchecked(Sample),
    /// The net power in W, which is negative during export. It comes just before the sample that it was measured with.
    Power(i64),
    /// The next sample is a [repeat](gridsum_meter::SampleNotes::is_repeat).
    Repeat,
    /// The next sample is a [stand-in](crate::daemon::stand_ins), whose values are those of this time.
    TakenAt(UnixMs),
    /// The sample that is dated by its arrival at this uptime [may have waited](crate::daemon::lateness) so long.
    Late { uptime_ms: u64, late_ms: u64 },
    /// The home's supply is off, or has been since the last sample.
    Interrupted,
    /// The meter's counts of power failures, when they are first seen or have changed.
    PowerFailures(Counts),
    /// Something was passed over, for this reason.
    Skipped(String),
}

/// Which clock says when a telegram was measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeSource {
    /// The time in the telegram; in live telegrams that have none, this machine's.
    Meter,
    /// This machine's, when the telegram arrives.
    Host,
}

/// How samples are placed in time.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// Whose clock to go by.
    pub clock: TimeSource,
    /// How many hours the meter's winter time is ahead of UTC.
    pub winter_offset_hours: i8,
    /// How far from a boundary a sample may be and still stand for it, and how far the two clocks may differ.
    pub tolerance_ms: u64,
}

/// Turns telegrams into samples.
pub(crate) struct Sampler {
    timing: Timing,
    /// Those of the telegrams that are dated by their arrival. They outlast an input.
    pub arrivals: Arrivals,
    /// The last samples that came without a checksum.
    unconfirmed: VecDeque<Sample>,
    /// The meter's last counts of power failures.
    power_failures: Counts,
    /// Whether the last telegram told of an interruption, and its sample is still unconfirmed.
    is_interruption_held: bool,
    /// How many samples have come without a checksum, from the last interruption on.
    uninterrupted: usize,
}

impl Sampler {
    pub fn new(timing: Timing) -> Self {
        Self {
            timing,
            arrivals: Arrivals::new(timing.tolerance_ms),
            unconfirmed: VecDeque::new(),
            power_failures: [None; 2],
            is_interruption_held: false,
            uninterrupted: 0,
        }
    }

    pub fn power_failures(&self) -> Counts {
        self.power_failures
    }

    /// Says whether [`SourceEvent::Interrupted`] must come before this telegram's event, and whether after it.
    ///
    /// Every telegram is asked, also one whose time cannot be used: whoever opens the breaker can set the clock too.
    pub fn interruptions(&mut self, telegram: &Result<Telegram, Unusable>) -> [bool; 2] {
        let Ok(Telegram { is_switched_off, power_failures, checked, .. }) = *telegram else {
            return [matches!(telegram, Err(Unusable::Breaker(_))); 2];
        };
        let has_failed = power_failures::differ(self.power_failures, power_failures);
        for (known, count) in self.power_failures.iter_mut().zip(power_failures) {
            *known = count.or(*known);
        }
        // Without a checksum, the sample that comes of this telegram is that of the one before.
        let is_interrupted = is_switched_off || has_failed;
        if is_interrupted {
            self.uninterrupted = 0;
        }
        let was_held = std::mem::replace(&mut self.is_interruption_held, is_interrupted && !checked);
        [is_interrupted || was_held, is_switched_off || was_held || self.is_interruption_held]
    }

    /// The time that a telegram states, if it is to be dated by that.
    pub fn own_time(&self, telegram: &Telegram) -> Option<u64> {
        let stated = telegram.time.filter(|_| self.timing.clock == TimeSource::Meter)?;
        stated.instant(self.timing.winter_offset_hours)?.as_millisecond().try_into().ok()
    }

    /// Takes the next telegram. Those from a recording have no `arrival`.
    pub fn handle(
        &mut self,
        telegram: Result<Telegram, Unusable>,
        arrival: Option<ClockReading>,
    ) -> Option<SourceEvent> {
        let telegram = match telegram {
            Ok(telegram) => telegram,
            Err(unusable) => return Some(SourceEvent::Skipped(unusable.to_string())),
        };
        let at_ms = match (self.own_time(&telegram), arrival) {
            (Some(stated), Some(arrival)) if stated.abs_diff(arrival.now_ms) > self.timing.tolerance_ms => {
                return Some(SourceEvent::Skipped(format!(
                    "the meter's clock is {} s from this machine's; check this machine's time and --utc-offset, \
                     or use --clock host",
                    stated.abs_diff(arrival.now_ms) / 1000
                )));
            }
            (Some(stated), _) => stated,
            (None, Some(arrival)) => arrival.now_ms,
            (None, None) => {
                return Some(SourceEvent::Skipped(
                    "a recorded telegram must carry its own time, with S or W for summer or winter".into(),
                ));
            }
        };
        let Telegram { model, serial, import_wh, export_wh, checked, .. } = telegram;
        let uptime_ms = arrival.map_or(at_ms, |arrival| arrival.uptime_at(at_ms));
        let device = Sample::device_of(&serial.unwrap_or(model));
        let sample = Sample { at_ms, uptime_ms, import_wh, export_wh, device };
        let ahead = arrival.unwrap_or_else(ClockReading::now).until(at_ms);
        if checked {
            return Some(SourceEvent::Sample(sample, ahead));
        }
        let first = self.unconfirmed.front().filter(|it| self.unconfirmed.len() == 1 && sample.follows(it));
        let first = first.copied().filter(|_| arrival.is_some()).map(SourceEvent::FirstUnchecked);
        self.confirm(sample, ahead).or(first)
    }

    /// Checks telegrams that have no checksum, one behind. Registers only rise, so a sample that lies between its two
    /// neighbours cannot have been damaged by much. One that two others contradict is no neighbour.
    fn confirm(&mut self, sample: Sample, ahead: Duration) -> Option<SourceEvent> {
        self.unconfirmed.push_back(sample);
        self.unconfirmed.drain(..self.unconfirmed.len().saturating_sub(UNCONFIRMED_KEPT));
        self.uninterrupted = self.uninterrupted.saturating_add(1);
        let [earlier @ .., before, middle, after] = &*self.unconfirmed.make_contiguous() else { return None };
        let rise = |[one, two, three]: [&Sample; 3]| two.follows(one) && three.follows(two);
        // An interruption is told around the sample that is one behind, and no older one may come after it.
        let is_calm = self.uninterrupted >= UNCONFIRMED_KEPT;
        let sound = match earlier {
            _ if rise([before, middle, after]) => middle,
            [first] if rise([first, middle, after]) && !after.follows(before) => middle,
            [first] if rise([first, before, after]) && !middle.follows(first) && is_calm => before,
            _ => {
                let why = "a telegram without a checksum does not fit its neighbours";
                return Some(SourceEvent::Skipped(why.into()));
            }
        };
        Some(SourceEvent::Sample(*sound, ahead))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::daemon::p1::LocalTime;

    const NOON_MS: UnixMs = 1_798_801_200_000;

    fn sampler(clock: TimeSource) -> Sampler {
        Sampler::new(Timing { clock, winter_offset_hours: 1, tolerance_ms: 30_000 })
    }

    fn telegram(import_wh: u64) -> Telegram {
        let time = Some(LocalTime { wall: jiff::civil::date(2027, 1, 1).at(12, 0, 0, 0), summer: false });
        Telegram {
            model: "ABC5".into(),
            serial: None,
            time,
            import_wh,
            export_wh: 0,
            power_w: None,
            checked: true,
            period_ms: 1000,
            is_switched_off: false,
            power_failures: [None; 2],
        }
    }

    fn time_of(event: Option<SourceEvent>) -> Option<UnixMs> {
        if let Some(SourceEvent::Sample(sample, _)) = event { Some(sample.at_ms) } else { None }
    }

    #[test]
    fn a_live_meters_clock_is_used_only_while_this_machine_agrees() {
        let at = |now_ms| Some(ClockReading { now_ms, ..ClockReading::default() });
        let time = |clock, arrival| time_of(sampler(clock).handle(Ok(telegram(1)), arrival));
        assert_eq!(time(TimeSource::Meter, at(NOON_MS + 900)), Some(NOON_MS));
        assert_eq!(time(TimeSource::Meter, at(NOON_MS + 3_600_000)), None);
        assert_eq!(time(TimeSource::Host, at(NOON_MS + 3_600_000)), Some(NOON_MS + 3_600_000));
        assert_eq!(time(TimeSource::Meter, None), Some(NOON_MS));
    }

    #[test]
    fn setting_the_clocks_does_not_move_a_samples_uptime() {
        let arrival =
            Some(ClockReading { now_ms: NOON_MS + 900, uptime_ms: 5000, ..ClockReading::default() });
        for (clock, expected_ms) in [(TimeSource::Meter, 4100), (TimeSource::Host, 5000)] {
            let event = sampler(clock).handle(Ok(telegram(1)), arrival);
            assert!(
                matches!(event, Some(SourceEvent::Sample(it, _)) if it.uptime_ms == expected_ms),
                "{event:?}"
            );
        }
    }

    /// The values that are passed on, of telegrams without checksums. The supply is off in that with `off_wh`.
    fn passed(values_wh: &[u64], off_wh: Option<u64>) -> Vec<u64> {
        let mut sampler = sampler(TimeSource::Meter);
        let mut passed = Vec::new();
        for &import_wh in values_wh {
            let is_switched_off = Some(import_wh) == off_wh;
            let telegram = Ok(Telegram { checked: false, is_switched_off, ..telegram(import_wh) });
            sampler.interruptions(&telegram);
            if let Some(SourceEvent::Sample(sample, _)) = sampler.handle(telegram, None) {
                passed.push(sample.import_wh);
            }
        }
        passed
    }

    #[test]
    fn a_damaged_digit_costs_only_its_own_telegram() {
        let values_wh = [100, 101, 102, 903, 104, 105, 106, 7, 108, 109, 110];
        assert_eq!(passed(&values_wh, None), [101, 102, 104, 105, 106, 108, 109]);
    }

    #[test]
    fn but_no_sample_comes_after_its_interruption_has_been_told() {
        assert_eq!(passed(&[104, 105, 106, 7, 108, 109], Some(106)), [105, 108]);
    }

    /// Either 120 has become 128, or 135 has become 125.
    const IN_DOUBT_WH: [u64; 6] = [100, 110, 128, 125, 140, 150];

    /// Pins a limit: journal/bugs/bug-bad-digit-takes-neighbour.md.
    #[test]
    fn of_two_that_only_contradict_each_other_neither_is_passed_on() {
        assert_eq!(passed(&IN_DOUBT_WH, None), [110, 140]);
    }
}
