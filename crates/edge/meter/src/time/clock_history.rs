//! What a meter remembers of its clock, so that no statement is exact by a time that is in doubt. It outlasts a reboot.
//!
//! In the load profile, a clock that is put forward looks like a gap. The uptime tells the two apart, though not which side
//! of the step was wrong. So the clock is *in doubt* from a step until that is undone or the operators confirm it, and from
//! their contradiction until they confirm it. Either also speaks against the points before, unless those were confirmed.
//! It is in doubt from every boot too, the first included, since a boot may hide any step.

use super::DRIFT_PARTS;
use super::floor::clock_off_ms_max;
use crate::Sample;
use crate::sampling::register_history::Contradictions;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::UnixMs;
use gridsum_protocol::schedule::Schedule;

/// The clock may move by this much against the uptime, beside its drift, and not count as having been set.
const JITTER_MS: u64 = 2000;

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ClockHistory {
    /// See [`crate::Config::boot`].
    boot: Option<u64>,
    /// The clock and the uptime at that boot's last boundary.
    last: Option<(UnixMs, u64)>,
    /// The sum of its steps since it was last known to be right.
    stepped_ms: i64,
    is_contradicted: bool,
    /// Whether the last boundary was neither confirmed nor in doubt.
    is_unchecked: bool,
    /// Whether it has been known to be right since that boot.
    was_confirmed: bool,
}

/// What the operators say of the clock at a boundary.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Word {
    Nothing,
    Contradicts,
    /// It fits what they said some time ago. That ends no doubt, since an old word sinks past a clock that is behind.
    Fits,
    Confirms,
}

impl ClockHistory {
    /// Notes that the program has started. Uptimes can be compared only within one boot, so another may hide any step.
    pub fn start(&mut self, boot: Option<u64>, is_vouched_for: bool) {
        if boot.is_none() || boot != self.boot {
            // The doubt that begins here does not speak against the points before.
            (self.last, self.was_confirmed, self.is_unchecked) =
                (None, false, self.is_unchecked && is_vouched_for);
            self.is_contradicted |= self.stepped_ms != 0;
        }
        (self.boot, self.was_confirmed) = (boot, self.was_confirmed || is_vouched_for);
    }

    pub fn pass_boundary(&mut self, sample: &Sample) {
        let Some((at_ms, uptime_ms)) = self.last.replace((sample.at_ms, sample.uptime_ms)) else { return };
        let elapsed_ms = sample.uptime_ms.wrapping_sub(uptime_ms);
        let step_ms = sample.at_ms.wrapping_sub(at_ms).wrapping_sub(elapsed_ms).cast_signed();
        if step_ms.unsigned_abs() > JITTER_MS + elapsed_ms.cast_signed().unsigned_abs() / DRIFT_PARTS {
            self.stepped_ms = self.stepped_ms.saturating_add(step_ms);
        }
    }

    /// Returns whether the clock is in doubt at the last boundary.
    pub fn check(&mut self, schedule: &Schedule, word: Word, contradictions: &mut Contradictions) -> bool {
        self.is_contradicted |= word == Word::Contradicts;
        let mut is_in_doubt = !self.was_confirmed
            || self.is_contradicted
            || self.stepped_ms.unsigned_abs() > clock_off_ms_max(schedule);
        if is_in_doubt && self.is_unchecked {
            contradictions.note();
        }
        if word == Word::Confirms || (word == Word::Fits && !is_in_doubt) {
            (self.stepped_ms, self.is_contradicted, is_in_doubt) = (0, false, false);
            self.was_confirmed = true;
        }
        self.is_unchecked = word == Word::Nothing && !is_in_doubt;
        is_in_doubt
    }
}
