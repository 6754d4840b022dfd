//! The time by which a meter runs: its uptime, set by the wall clock only once that has proved steady.

use super::DRIFT_PARTS;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::UnixMs;

/// How long the wall clock must keep pace with the uptime before it is believed. A true correction waits as long.
const SETTLE_MS: u64 = 4_000;
/// The wall clock counts as having been set if it moves against the uptime by more than this, plus an allowance for
/// drift.
const STEP_MS: u64 = 1_000;

/// Gives the `now` for every call on a [`crate::Meter`] or a [`crate::Device`].
///
/// It runs on the uptime, so a wall clock that is wrong for a moment disturbs no timer and no sample. When the wall clock
/// is set and stays so, this follows it four seconds later.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct SteadyClock {
    /// How far the wall clock was ahead of the uptime when it was last believed.
    offset_ms: Option<u64>,
    last: Option<Observation>,
}

/// One reading of both clocks.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Observation {
    uptime_ms: u64,
    offset_ms: u64,
    /// How long the wall clock had by then gone without being set.
    steady_ms: u64,
}

impl SteadyClock {
    /// Takes the wall clock and the uptime at one moment, and returns the time to go by.
    ///
    /// Until the wall clock has settled for the first time there is nothing better, so it is returned as it is.
    pub fn read(&mut self, wall_ms: UnixMs, uptime_ms: u64) -> UnixMs {
        let offset_ms = wall_ms.wrapping_sub(uptime_ms);
        let steady_ms = self.last.map_or(0, |last| {
            let elapsed_ms = uptime_ms.saturating_sub(last.uptime_ms);
            let moved_ms = offset_ms.wrapping_sub(last.offset_ms).cast_signed().unsigned_abs();
            if moved_ms > STEP_MS + elapsed_ms / DRIFT_PARTS {
                0
            } else {
                last.steady_ms.saturating_add(elapsed_ms)
            }
        });
        self.last = Some(Observation { uptime_ms, offset_ms, steady_ms });
        if self.is_settled() {
            self.offset_ms = Some(offset_ms);
        }
        uptime_ms.wrapping_add(self.offset_ms.unwrap_or(offset_ms))
    }

    /// Whether the wall clock was believed at the last reading. While it is not, read it again every second.
    pub fn is_settled(&self) -> bool {
        self.steady_ms() >= SETTLE_MS
    }

    /// How long the wall clock had gone without being set, at the last reading.
    pub fn steady_ms(&self) -> u64 {
        self.last.map_or(0, |last| last.steady_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON_MS: UnixMs = 1_798_801_200_000;

    /// How far off it is in each second, given how far off the wall clock is.
    fn errors<const N: usize>(wall_errors_s: [i64; N]) -> [i64; N] {
        let (mut clock, mut uptime_ms) = (SteadyClock::default(), 0);
        wall_errors_s.map(|error_s| {
            uptime_ms += 1000;
            let now = clock.read((NOON_MS + uptime_ms).wrapping_add_signed(error_s * 1000), uptime_ms);
            now.wrapping_sub(NOON_MS + uptime_ms).cast_signed() / 1000
        })
    }

    #[test]
    fn a_clock_that_is_wrong_for_a_moment_is_ignored() {
        for wrong in [2, -2, 86_400, -1_000_000_000] {
            assert_eq!(errors([0, 0, 0, 0, 0, wrong, wrong, wrong, 0, 0, 0, 0, 0, 0]), [0; 14]);
        }
    }

    #[test]
    fn a_correction_that_lasts_is_followed() {
        assert_eq!(errors([60, 60, 60, 60, 60, 0, 0, 0, 0, 0])[8..], [60, 0]);
        assert_eq!(errors([3600, 0]), [3600, 0]);
    }

    #[test]
    fn drift_over_a_long_sleep_is_no_step() {
        let mut clock = SteadyClock::default();
        clock.read(NOON_MS, 0);
        assert_eq!((clock.read(NOON_MS + 900_000, 891_000), clock.is_settled()), (NOON_MS + 900_000, true));
    }
}
