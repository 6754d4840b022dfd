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

use crate::Error;
use crate::billing::ProfilePoint;
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, UnixMs};

/// A reading may always cover this much less time than its interval, even with a tight tolerance, because tick counters
/// drift.
const SHORTFALL_MS_MIN: u64 = 2000;
/// A reading may never fall short by more than its interval divided by this number, even with a loose tolerance.
const SHORTFALL_PARTS_MIN: u64 = 4;

/// Picks the sample that stands for each boundary, and subtracts consecutive ones.
#[derive(Clone)]
pub(crate) struct IntervalRecorder {
    schedule: Schedule,
    tolerance_ms: u64,
    /// The sample at the start of the interval that is under way, if there was one. It is called the mark.
    mark: Option<BoundarySample>,
    /// The latest sample. It stands for the next boundary if no sample comes soon enough after that.
    last: Option<Sample>,
    /// The boundaries that have been passed since [`Self::take_points`], for the load profile. One sample can add two.
    points: Vec<ProfilePoint>,
    /// See [`crate::Config::boot`].
    boot: Option<u64>,
    /// Whether the mark was taken since the last boot, so that its uptime can be compared with those of new samples.
    is_same_boot: bool,
}

/// The registers of one meter at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sample {
    /// When they were read.
    pub at_ms: UnixMs,
    /// The same moment by a counter that nobody can set. It may start anywhere, and anew at each [boot](crate::Config::boot).
    pub uptime_ms: u64,
    /// All the energy that has been taken from the grid.
    pub import_wh: u64,
    /// All that has been given to it.
    pub export_wh: u64,
    /// Any number that changes when the meter is replaced, since the registers of two meters must not be subtracted.
    pub device: u64,
}

impl Sample {
    /// Hashes a serial number into a value for [`Self::device`].
    pub fn device_of(serial: &str) -> u64 {
        let hash = gridsum_crypto::hash("gridsum/1 device", &[serial.as_bytes()]).0;
        u64::from_le_bytes(core::array::from_fn(|index| hash[index]))
    }

    /// Whether the same meter could have given this sample after `earlier`.
    pub fn follows(&self, earlier: &Self) -> bool {
        self.device == earlier.device
            && self.import_wh >= earlier.import_wh
            && self.export_wh >= earlier.export_wh
    }
}

/// The sample that stands for a boundary. It is all that has to outlast a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct BoundarySample {
    boundary_ms: UnixMs,
    sample: Sample,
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
}

impl IntervalRecorder {
    pub fn new(
        schedule: Schedule,
        tolerance_ms: u64,
        boot: Option<u64>,
        mark: Option<BoundarySample>,
    ) -> Self {
        // One sample must never stand for two boundaries.
        let tolerance_ms = tolerance_ms.min(schedule.interval_ms.saturating_sub(1) / 2);
        let is_same_boot = boot.is_some() && mark.is_some_and(|mark| mark.boot == boot);
        Self { schedule, tolerance_ms, last: None, mark, points: Vec::new(), boot, is_same_boot }
    }

    pub fn mark(&self) -> Option<BoundarySample> {
        self.mark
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

    pub fn handle(&mut self, sample: Sample) -> Vec<Entry> {
        let mut entries = Vec::new();
        if let Some(earlier) = self.last.as_ref().or(self.mark.as_ref().map(|mark| &mark.sample)) {
            if sample.at_ms.saturating_add(self.tolerance_ms) < earlier.at_ms {
                entries.extend(self.reset(Loss::Clock));
            } else if !sample.follows(earlier) {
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
        if let Some(last) = self.last.take() {
            let passed_ms = self
                .boundary_before(last.at_ms.saturating_add(self.tolerance_ms))
                .filter(|&b| b > last.at_ms);
            if let Some(passed_ms) = passed_ms.filter(|&b| b < boundary_ms || (b == boundary_ms && !is_near))
            {
                entries.extend(self.advance(passed_ms, last));
            }
        }
        if self.mark.as_ref().is_none_or(|mark| mark.boundary_ms < boundary_ms) {
            if is_near {
                entries.extend(self.advance(boundary_ms, sample));
            } else {
                entries.extend(self.reset(Loss::Gap));
            }
        }
        self.last = Some(sample);
        entries
    }

    /// Moves the mark to this boundary, and says what became of the interval that ends there.
    fn advance(&mut self, boundary_ms: UnixMs, sample: Sample) -> Option<Entry> {
        let (start, end) = (self.mark, BoundarySample { boundary_ms, sample, boot: self.boot });
        let checked = start.map(|start| self.check_length(&start, &end).map(|()| start.sample));
        (self.mark, self.is_same_boot) = (Some(end), true);

        let (closed, Sample { import_wh, export_wh, device, .. }) =
            (self.schedule.last_closed(boundary_ms), sample);
        let (interval, timed) =
            (closed.map_or(0, |it| it.saturating_add(1)), matches!(checked, Some(Ok(_))).into());
        self.points.push(ProfilePoint { interval, import_wh, export_wh, device, timed });

        let net = |sample: Sample| i128::from(sample.import_wh) - i128::from(sample.export_wh);
        Some(match checked? {
            Ok(first) => {
                Entry::Reading { interval: closed?, wh: (net(sample) - net(first)).try_into().ok()? }
            }
            Err(loss) => Entry::Lost(loss),
        })
    }

    /// Checks that one interval lies between two marks, by the clock and by the uptime.
    fn check_length(&self, start: &BoundarySample, end: &BoundarySample) -> Result<(), Loss> {
        let interval_ms = self.schedule.interval_ms;
        if start.boundary_ms.saturating_add(interval_ms) != end.boundary_ms {
            return Err(Loss::Gap);
        }
        if !self.is_same_boot {
            return Err(Loss::Boot);
        }
        // The first sample may be late and the last one early. A reading that covers too much gives nothing away.
        let shortfall_ms =
            (2 * self.tolerance_ms).max(SHORTFALL_MS_MIN).min(interval_ms / SHORTFALL_PARTS_MIN);
        let elapsed_ms = end.sample.uptime_ms.wrapping_sub(start.sample.uptime_ms).cast_signed();
        if elapsed_ms < (interval_ms - shortfall_ms).cast_signed() {
            return Err(Loss::Clock);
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

    /// Interval 0 runs from second 900 to second 1800.
    fn recorder(mark: Option<BoundarySample>) -> IntervalRecorder {
        IntervalRecorder::new(Schedule::new(1_800_000, 900_000, 60_000), 30_000, Some(1), mark)
    }

    fn sample(at_s: u64, import_wh: u64, export_wh: u64) -> Sample {
        Sample { at_ms: at_s * 1000, uptime_ms: at_s * 1000, import_wh, export_wh, device: 1 }
    }

    fn play(samples: &[(u64, u64)]) -> Vec<Entry> {
        let mut recorder = recorder(None);
        samples.iter().flat_map(|&(at_s, import_wh)| recorder.handle(sample(at_s, import_wh, 0))).collect()
    }

    fn reading(interval: Interval, wh: i64) -> Entry {
        Entry::Reading { interval, wh }
    }

    #[test]
    fn readings_add_up_to_the_change_in_the_registers() {
        let mut recorder = recorder(None);
        let entries: Vec<_> =
            (3..3700).step_by(10).flat_map(|s| recorder.handle(sample(s, s, s / 1000 * 1000))).collect();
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
        before.handle(sample(901, 100, 0));
        let mut after = recorder(before.mark());
        assert_eq!(after.handle(sample(910, 101, 0)), []);
        assert_eq!(after.handle(sample(1801, 130, 0)), [reading(0, 30)]);
    }

    #[test]
    fn a_swapped_meter_costs_its_interval_even_across_a_restart() {
        assert_eq!(
            play(&[(900, 500), (1200, 2), (1800, 600), (2700, 610)]),
            [Entry::Lost(Loss::Swap), reading(1, 10)]
        );
        let mut before = recorder(None);
        before.handle(sample(900, 100, 0));
        let replacement = Sample { device: 2, ..sample(1800, 150, 0) };
        assert_eq!(recorder(before.mark()).handle(replacement), [Entry::Lost(Loss::Swap)]);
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
}
