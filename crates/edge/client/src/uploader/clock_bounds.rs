//! What the operators' signed times prove about the time of day, whatever this machine's clock shows.
//!
//! Each bound is the `f + 1`th of its kind, so an honest clock lies beyond it, and `f` liars can correct no clock that is right.

use gridsum_protocol::{Operator, Threshold, UnixMs};
use std::collections::BTreeMap;

/// How far a signed time may lag its operator's clock. One signature serves for a second.
const LAG_MS: u64 = 2_000;
/// An answer is left out once another is so much newer, since clocks drift and are set.
const MEMORY_MS: u64 = 5 * 60_000;

/// An operator's signed time, with when it was asked for and when it came, by the monotonic clock.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub time_ms: UnixMs,
    pub asked_ms: u64,
    pub answered_ms: u64,
}

#[derive(Default)]
pub(super) struct ClockBounds {
    samples: BTreeMap<Operator, Sample>,
    /// The least and the most by which the time is ahead of the monotonic clock. They stand while too few operators answer.
    offsets_ms: Option<(i64, i64)>,
}

impl ClockBounds {
    pub fn note(&mut self, threshold: Threshold, operator: Operator, sample: Sample) {
        self.samples.insert(operator, sample);
        // An operator signs 0 while it doubts its clock.
        self.samples.retain(|_, it| it.time_ms > 0 && it.answered_ms + MEMORY_MS >= sample.answered_ms);
        let offset = |time_ms: u64, at_ms| time_ms.checked_signed_diff(at_ms).unwrap_or(i64::MAX);
        let (mut least, mut most): (Vec<_>, Vec<_>) = (self.samples.values())
            .map(|it| {
                (offset(it.time_ms, it.answered_ms), offset(it.time_ms.saturating_add(LAG_MS), it.asked_ms))
            })
            .unzip();
        least.sort_by(|a, b| b.cmp(a));
        most.sort();
        let faults = threshold.witnesses() - 1;
        self.offsets_ms = least.get(faults).copied().zip(most.get(faults).copied()).or(self.offsets_ms);
    }

    /// Of the times that it can be, the nearest to `own`.
    pub fn correct(&self, own: UnixMs, monotonic_ms: u64) -> Option<UnixMs> {
        let (least, most) = self.offsets_ms?;
        Some(own.min(monotonic_ms.saturating_add_signed(most)).max(monotonic_ms.saturating_add_signed(least)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: UnixMs = 1_800_000_000_000;

    /// What a slow, a right and a fast clock are corrected to, a second after these times have come.
    fn corrected(times: &[UnixMs]) -> [Option<UnixMs>; 3] {
        let (mut bounds, threshold) = (ClockBounds::default(), Threshold::new(7).unwrap());
        for (operator, &time_ms) in threshold.operators().zip(times) {
            bounds.note(threshold, operator, Sample { time_ms, asked_ms: 400, answered_ms: 500 });
        }
        [0, NOW + 1_500, u64::MAX].map(|own| bounds.correct(own, 1_500))
    }

    #[test]
    fn three_operators_correct_a_wrong_clock_and_two_liars_no_right_one() {
        let right = [NOW + 1_000, NOW + 1_500, NOW + 1_100 + LAG_MS].map(Some);
        for liars in [[1, 1], [1, u64::MAX], [u64::MAX; 2], [0; 2]] {
            assert_eq!(corrected(&liars), [None; 3]);
            assert_eq!(corrected(&[&liars[..], &[NOW; 3]].concat()), right);
            assert_eq!(corrected(&[&liars[..], &[NOW]].concat())[1].unwrap_or(NOW + 1_500), NOW + 1_500);
        }
        assert_eq!(corrected(&[0, 0, 0, 0, NOW, NOW, NOW]), right);
    }
}
