//! What a meter can prove of the true time: that it is no earlier than this.
//!
//! Whoever sets a meter's clock could have a quiet night taken for a later evening, and hand the report in then. So a
//! reading is signed only once it is *dated*: `f + 1` operators' word, carried along the uptime to the moment of its last
//! sample, shows that its interval had about closed by then. Holding a word back or replaying it only lowers the floor.

use super::DRIFT_PARTS;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, UnixMs};

pub(super) const DECLARED_MS_MAX: u64 = 86_400_000;

/// A time that had come by an uptime.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct TimeFloor {
    pub time_ms: UnixMs,
    pub uptime_ms: u64,
}

impl TimeFloor {
    /// The time that had come by another uptime of this boot, however its counter drifts.
    pub fn at(self, uptime_ms: u64) -> UnixMs {
        self.carried(uptime_ms, DRIFT_PARTS.ilog2())
    }

    /// The same by a counter that is declared to drift less, for a day at most. A false declaration's error cannot then grow.
    #[inline(never)]
    pub fn declared_at(self, uptime_ms: u64, drift_bits: u32) -> Option<Self> {
        let is_near = uptime_ms.wrapping_sub(self.uptime_ms).cast_signed().unsigned_abs() <= DECLARED_MS_MAX;
        is_near.then(|| Self {
            time_ms: self.carried(uptime_ms, drift_bits.max(DRIFT_PARTS.ilog2())),
            uptime_ms,
        })
    }

    /// A division would take a time that depends on the meter's own moment, and so on its secret.
    fn carried(self, uptime_ms: u64, drift_bits: u32) -> UnixMs {
        let passed_ms = uptime_ms.wrapping_sub(self.uptime_ms).cast_signed();
        self.time_ms.saturating_add_signed(passed_ms).saturating_sub(passed_ms.unsigned_abs() >> drift_bits)
    }

    /// Whether it shows more than another does.
    pub fn is_above(self, other: Option<Self>) -> bool {
        other.is_none_or(|other| self.time_ms > other.at(self.uptime_ms))
    }

    /// Whether an interval had about closed by this uptime.
    pub fn dates(self, schedule: &Schedule, interval: Interval, uptime_ms: u64) -> bool {
        self.at(uptime_ms).saturating_add(schedule.slack_ms()) >= schedule.close(interval)
    }

    /// Whether a clock that shows this time at this uptime is too far from it to say in which interval energy flowed.
    ///
    /// Only a floor that is fresh can show that a clock is ahead.
    pub fn contradicts(self, schedule: &Schedule, clock_ms: UnixMs, uptime_ms: u64, is_fresh: bool) -> bool {
        let (floor_ms, off_ms) = (self.at(uptime_ms), clock_off_ms_max(schedule));
        floor_ms.saturating_sub(clock_ms) > off_ms || (is_fresh && clock_ms.saturating_sub(floor_ms) > off_ms)
    }

    /// Whether a report for this interval can no longer be on time.
    pub fn is_past(self, schedule: &Schedule, interval: Interval) -> bool {
        self.time_ms > schedule.cutoff(interval).saturating_add(schedule.slack_ms())
    }
}

/// The greatest value that so many operators' own reach. `value` gives each one's, by an index, if it has one.
#[inline(never)]
pub(crate) fn vouched(value: &dyn Fn(usize) -> Option<u64>, witnesses: usize) -> Option<u64> {
    let values = || (0..u16::BITS as usize).filter_map(value);
    values().filter(|&it| values().filter(|&other| other >= it).count() >= witnesses).max()
}

/// For how long the operators' signed times date a meter's readings, if no receipt tells it more.
pub fn signed_time_lasts_ms(schedule: &Schedule) -> u64 {
    schedule.slack_ms().saturating_mul(DRIFT_PARTS)
}

/// How far off a clock may be, and still say in which interval energy flowed.
pub(crate) fn clock_off_ms_max(schedule: &Schedule) -> u64 {
    2 * schedule.slack_ms()
}
