//! The two samples that the newest reading was made from. Later samples can still show it to be wrong, and it is then
//! *withdrawn*: it is not sent while it could count, and its interval stays spent.

use crate::Sample;
use crate::time::DRIFT_PARTS;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, UnixMs};

/// How much later than expected the next sample may come. Telegrams are dated in whole seconds.
const LATE_SAMPLE_MS: u64 = 1000;

#[derive(Clone, Copy)]
pub(crate) struct LastReading {
    pub interval: Interval,
    /// It is not known after a restart.
    pub start: Option<Sample>,
    pub end: Sample,
    /// Whether the end's uptime can be compared with those of new samples.
    pub is_same_boot: bool,
    /// The pace of the samples, while the reading waits for the next. That would show if its end was too high.
    pub pace_ms: Option<u64>,
}

impl LastReading {
    /// Until when the reading is held back, if the next sample will come in the first half of the time to the cutoff.
    pub fn held_until(&self, schedule: &Schedule) -> UnixMs {
        let Some(pace_ms) = self.pace_ms else { return 0 };
        let limit_ms = schedule.close(self.interval).midpoint(schedule.cutoff(self.interval));
        let next_ms = self.end.at_ms.saturating_add(pace_ms);
        if next_ms > limit_ms {
            return 0;
        }
        next_ms.saturating_add(pace_ms).saturating_add(LATE_SAMPLE_MS).min(limit_ms)
    }

    /// Whether this later sample lies between the reading's two, so that the end may have been too high.
    pub fn is_undercut_by(&self, sample: &Sample) -> bool {
        sample.device == self.end.device
            && sample.at_ms >= self.end.at_ms
            && !sample.follows(&self.end)
            && self.start.is_none_or(|start| sample.follows(&start))
    }

    /// Whether the clock has been put back since the reading was made, and so may have been ahead then.
    pub fn is_predated_by(&self, sample: &Sample, tolerance_ms: u64) -> bool {
        let uptime_ms = sample.uptime_ms.wrapping_sub(self.end.uptime_ms).cast_signed();
        let passed_ms = if self.is_same_boot { uptime_ms - uptime_ms / DRIFT_PARTS.cast_signed() } else { 0 };
        // A recording that is played again takes its uptime back with it, and sets no clock.
        passed_ms >= 0
            && sample.at_ms.saturating_add(tolerance_ms.max(LATE_SAMPLE_MS))
                < self.end.at_ms.saturating_add_signed(passed_ms)
    }
}
