//! Keeps a sample that was held up briefly from standing for a boundary that it is too old for. Nothing here does I/O.
//!
//! The rules for [backlogs](crate::daemon::backlog) let a sign or a telegram be somewhat late, and date it by its arrival. The
//! meter's core allows its tolerance on top of that. So the source says how long each may have waited, and one that may be
//! from before a boundary's tolerance is dated there. It is not left out, since merged movements can pass for coarse steps.
//! All of this goes by times alone, and never by the load.

use crate::daemon::backlog::BURST_GAP_MS;
use crate::daemon::sample::{SourceEvent, UNCONFIRMED_KEPT};
use gridsum_meter::Sample;
use gridsum_protocol::UnixMs;
use gridsum_protocol::schedule::Schedule;
use std::collections::VecDeque;

/// The pace is taken from so many gaps.
const GAPS_KEPT: usize = 64;
/// One gap in so many may be a stall, and counts for no more than the longest of the rest.
const STALL_PARTS: usize = 8;
/// A source's own times are no finer than this.
const LATE_MS_MIN: u64 = 1000;

/// The tolerance as the core applies it. That leaves a moment between two boundaries which stands for neither.
pub(crate) fn tolerance_in_force(interval_ms: u64, tolerance_ms: u64) -> u64 {
    tolerance_ms.min(interval_ms.saturating_sub(1) / 2)
}

/// The arrivals of one source's signs or telegrams.
pub(crate) struct Arrivals {
    tolerance_ms: u64,
    last_ms: Option<u64>,
    /// The newest comes first.
    gaps_ms: VecDeque<u64>,
}

impl Arrivals {
    pub fn new(tolerance_ms: u64) -> Self {
        Self { tolerance_ms, last_ms: None, gaps_ms: VecDeque::new() }
    }

    /// Takes an arrival that is known to have waited for `age_ms_max` at most. Says so if it is behind its pace.
    pub fn note(&mut self, uptime_ms: u64, age_ms_max: u64) -> Option<SourceEvent> {
        let gap_ms = self.last_ms.map(|last_ms| uptime_ms.saturating_sub(last_ms));
        if gap_ms.is_none_or(|gap_ms| gap_ms >= BURST_GAP_MS) {
            self.last_ms = Some(uptime_ms);
            gap_ms.into_iter().for_each(|gap_ms| self.gaps_ms.push_front(gap_ms));
            self.gaps_ms.truncate(GAPS_KEPT);
        }
        let late_ms = self.behind_ms().map_or(age_ms_max, |behind_ms| behind_ms.min(age_ms_max));
        (late_ms >= LATE_MS_MIN).then_some(SourceEvent::Late { uptime_ms, late_ms })
    }

    /// How far the last arrival is behind the pace, if that is known. A delay that has lasted for twice the tolerance is
    /// taken for the source's new phase.
    fn behind_ms(&self) -> Option<u64> {
        let mut sorted = Vec::from_iter(self.gaps_ms.iter().copied());
        sorted.sort_unstable();
        let median_ms = sorted[sorted.len().checked_sub(2)?.div_ceil(2)];
        // Of arrivals that come in pairs or threes, the median is the short gap.
        let longest_ms = sorted[(sorted.len() - 1) * (STALL_PARTS - 1) / STALL_PARTS];
        let mean_ms = sorted.iter().map(|it| *it.min(&longest_ms)).sum::<u64>() / sorted.len() as u64;
        let pace_ms = median_ms.max(mean_ms);
        let (mut span_ms, mut paced_ms, mut behind_ms) = (0, 0, 0);
        for gap_ms in &self.gaps_ms {
            if span_ms > 2 * self.tolerance_ms {
                break;
            }
            (span_ms, paced_ms) = (span_ms + gap_ms, paced_ms + pace_ms);
            behind_ms = span_ms.saturating_sub(paced_ms).max(behind_ms);
        }
        Some(behind_ms)
    }
}

/// Dates the samples that were late.
pub(crate) struct LateSamples {
    schedule: Schedule,
    tolerance_ms: u64,
    /// The uptimes of the last late arrivals, and how late each was. Without checksums, samples come some telegrams behind.
    late: VecDeque<(u64, u64)>,
    /// The uptime before which the last sample cannot have been taken, and so no later one.
    earliest_ms: u64,
}

impl LateSamples {
    pub fn new(schedule: Schedule, tolerance_ms: u64) -> Self {
        let tolerance_ms = tolerance_in_force(schedule.interval_ms, tolerance_ms);
        Self { schedule, tolerance_ms, late: VecDeque::new(), earliest_ms: 0 }
    }

    pub fn note(&mut self, uptime_ms: u64, late_ms: u64) {
        self.late.push_front((uptime_ms, late_ms));
        self.late.truncate(UNCONFIRMED_KEPT);
    }

    /// The sample as the core is to have it. `mark_ms` is the time of the one that stands for the last boundary.
    pub fn date(&mut self, sample: Sample, mark_ms: Option<UnixMs>) -> Sample {
        let late_ms = self.late.iter().find(|it| it.0 == sample.uptime_ms).map_or(0, |it| it.1);
        let late_ms = late_ms.min(sample.uptime_ms.saturating_sub(self.earliest_ms));
        self.earliest_ms = sample.uptime_ms - late_ms;

        let boundary_ms = crate::daemon::stand_ins::nearest_boundary(&self.schedule, sample.at_ms);
        let is_near = |at_ms: UnixMs| at_ms.abs_diff(boundary_ms) <= self.tolerance_ms;
        if !is_near(sample.at_ms)
            || is_near(sample.at_ms.saturating_sub(late_ms))
            || mark_ms.is_some_and(is_near)
        {
            return sample;
        }
        let moved_ms = sample.at_ms + self.tolerance_ms + 1 - boundary_ms;
        Sample { at_ms: sample.at_ms - moved_ms, uptime_ms: sample.uptime_ms - moved_ms, ..sample }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn punctual_signs_that_come_in_pairs_are_not_late() {
        let late_ms = |offsets_ms: &[u64]| {
            let mut arrivals = Arrivals::new(30_000);
            let times_ms = (0..100).flat_map(|n| offsets_ms.iter().map(move |it| n * 10_000 + it));
            let events = Vec::from_iter(times_ms.map(|it| arrivals.note(it, 30_000)));
            let latest = events.into_iter().rev().take(10).map(|event| match event {
                Some(SourceEvent::Late { late_ms, .. }) => late_ms,
                _ => 0,
            });
            latest.max().unwrap()
        };
        assert_eq!([late_ms(&[0]), late_ms(&[0, 20])], [0, 0]);
        // Half a period is allowed, so that the mean gap would do as the pace.
        let paired_ms = late_ms(&[0, 120]);
        assert!(paired_ms <= 5000, "{paired_ms} ms");
        assert!(late_ms(&[0, 700, 1400]) <= 6000);
    }
}
