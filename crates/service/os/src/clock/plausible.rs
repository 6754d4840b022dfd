//! The time of day for a process that has nobody to confirm a jump of its wall clock.

use std::ops::RangeInclusive;
use std::sync::{Mutex, PoisonError};

/// How long a step must hold before the time that went before it is forgotten.
const HOLD_MS: u64 = 15 * 60_000;
/// Offsets this close count as the same.
const AGREEMENT_MS: u64 = 1_000;

/// The earliest and the latest that the time can be, in milliseconds since 1970.
///
/// Usually both are the wall clock. For a while after a step, one is what it would have shown without the step, since
/// either could be right. A caller takes the end that gives a reading the benefit of the doubt.
pub fn plausible_ms() -> RangeInclusive<u64> {
    static OFFSETS: Mutex<Offsets> = Mutex::new(Offsets::new());
    let mut offsets = OFFSETS.lock().unwrap_or_else(PoisonError::into_inner);
    offsets.read(crate::clock::monotonic_ms(), crate::clock::wall_ms())
}

/// How far the wall clock is ahead of the monotonic one. They start together.
struct Offsets {
    settled_ms: i64,
    latest_ms: i64,
    /// When the latest was first seen, by the monotonic clock.
    since_ms: Option<u64>,
}

impl Offsets {
    const fn new() -> Self {
        Self { settled_ms: 0, latest_ms: 0, since_ms: None }
    }

    fn read(&mut self, monotonic_ms: u64, wall_ms: u64) -> RangeInclusive<u64> {
        let offset_ms = wall_ms.wrapping_sub(monotonic_ms).cast_signed();
        if offset_ms.abs_diff(self.latest_ms) > AGREEMENT_MS {
            (self.latest_ms, self.since_ms) = (offset_ms, Some(monotonic_ms));
        }
        if self.since_ms.take_if(|since_ms| monotonic_ms >= *since_ms + HOLD_MS).is_some() {
            self.settled_ms = self.latest_ms;
        }
        if offset_ms.abs_diff(self.settled_ms) <= AGREEMENT_MS {
            return wall_ms..=wall_ms;
        }
        let unstepped_ms = monotonic_ms.saturating_add_signed(self.settled_ms);
        wall_ms.min(unstepped_ms)..=wall_ms.max(unstepped_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_times_are_plausible_until_a_step_is_undone_or_has_held() {
        const START: u64 = 1_800_000_000_000;
        for step_ms in [86_400_000, -86_400_000, 2_000] {
            let (mut offsets, stepped) = (Offsets::new(), |ms: u64| ms.saturating_add_signed(step_ms));
            let both = |ms: u64| ms.min(stepped(ms))..=ms.max(stepped(ms));
            assert_eq!(offsets.read(START, stepped(START)), both(START));
            assert_eq!(offsets.read(START + 1, START + 1), START + 1..=START + 1);

            let (again, held) = (START + HOLD_MS, START + 2 * HOLD_MS);
            assert_eq!(offsets.read(again, stepped(again)), both(again));
            assert_eq!(offsets.read(held - 1, stepped(held - 1)), both(held - 1));
            assert_eq!(offsets.read(held, stepped(held)), stepped(held)..=stepped(held));
        }
    }
}
