//! Decides whether a sample that shows another moment's values may stand for a boundary. Nothing here does I/O.
//!
//! Polls between two signs of life keep the pace of samples steady, but their values are a sign's. Such a sample is a
//! *stand-in*. The meter's core judges every sample by its time, so the same checks are made here by the time of its
//! values. They go by times alone, and never by the load.

use gridsum_meter::SHORTFALL_PARTS_MIN;
use gridsum_protocol::UnixMs;
use gridsum_protocol::schedule::Schedule;

pub(crate) struct StandIns {
    schedule: Schedule,
    tolerance_ms: u64,
}

impl StandIns {
    pub fn new(schedule: Schedule, tolerance_ms: u64) -> Self {
        Self { schedule, tolerance_ms: tolerance_ms.min(schedule.interval_ms / 2) }
    }

    /// Whether the core could take it for a boundary for which its values would not do. `mark_ms` is the time of the
    /// sample that stands for the last boundary.
    pub fn would_mislead(&self, at_ms: UnixMs, taken_ms: UnixMs, mark_ms: Option<UnixMs>) -> bool {
        let Self { schedule, tolerance_ms } = *self;
        let boundary_ms = nearest_boundary(&schedule, at_ms);
        let is_marked = mark_ms.is_some_and(|mark_ms| nearest_boundary(&schedule, mark_ms) == boundary_ms);
        if is_marked || at_ms.abs_diff(boundary_ms) > tolerance_ms {
            return false;
        }
        let shortfall_ms = schedule.interval_ms / SHORTFALL_PARTS_MIN;
        // The core will not see that the next reading starts late, and that may end early by the tolerance.
        let late_ms_max = tolerance_ms.min(shortfall_ms.saturating_sub(tolerance_ms));
        let is_short = |mark_ms: UnixMs| taken_ms.abs_diff(mark_ms) < schedule.interval_ms - shortfall_ms;
        !(boundary_ms.saturating_sub(tolerance_ms)..=boundary_ms + late_ms_max).contains(&taken_ms)
            || mark_ms.is_some_and(is_short)
    }
}

pub(crate) fn nearest_boundary(schedule: &Schedule, at_ms: UnixMs) -> UnixMs {
    let closed = schedule.last_closed(at_ms.saturating_add(schedule.interval_ms / 2));
    closed.map_or(schedule.start(0), |interval| schedule.close(interval))
}
