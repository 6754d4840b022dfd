//! Keeps the pace of samples from following the load. Whether and when a report leaves is public, and would show it.
//!
//! A source that speaks only when a register moves must also give *signs of life* at a fixed pace. Its last values are
//! sampled at each sign, and at no other time. A timer of this program's would not do, since a source that had hung would
//! then sign 0 Wh into totals.

use crate::daemon::clock::ClockReading;
use crate::daemon::error::DaemonError;
use crate::daemon::sample::SourceEvent;
use gridsum_meter::Sample;
use gridsum_protocol::UnixMs;

/// A source whose rows span so long without any sign gives none.
const FIRST_SIGN_MS_MAX: u64 = 60_000;
/// The pace is taken over so many samples, which evens out their delays.
const RUN_SAMPLES: u32 = 4;
/// A pause makes two changes of the pace. So many are no accident.
const CHANGES_MAX: u32 = 6;

/// Holds a source's last values between its signs of life.
#[derive(Default)]
pub(crate) struct Repeater {
    /// The last values, and whether they have been sampled.
    latest: Option<(Sample, bool)>,
    first_row_ms: Option<UnixMs>,
    has_had_sign: bool,
}

impl Repeater {
    pub fn hold(&mut self, sample: Sample) -> Result<(), DaemonError> {
        self.latest = Some((sample, false));
        let waited_ms = sample.at_ms.saturating_sub(*self.first_row_ms.get_or_insert(sample.at_ms));
        if waited_ms > FIRST_SIGN_MS_MAX { self.check_signs() } else { Ok(()) }
    }

    /// Notes that a row was unusable. It may have told of a movement.
    pub fn forget(&mut self) {
        self.latest = None;
    }

    /// What a sign of life for this time leads to.
    pub fn sample(&mut self, at_ms: UnixMs, arrival: ClockReading) -> Vec<SourceEvent> {
        self.has_had_sign = true;
        let Some((latest, was_sampled)) = &mut self.latest else {
            return vec![SourceEvent::Skipped("a sign of life has no usable row before it to repeat".into())];
        };
        let sample = Sample { at_ms, uptime_ms: arrival.uptime_at(at_ms), ..*latest };
        let repeat = std::mem::replace(was_sampled, true).then_some(SourceEvent::Repeat);
        repeat.into_iter().chain([SourceEvent::Sample(sample, arrival.until(at_ms))]).collect()
    }

    /// What a sign leads to that may have waited, so that its time is not known.
    pub fn skip(&mut self) -> SourceEvent {
        self.has_had_sign = true;
        SourceEvent::Skipped(
            "signs of life may have waited in the pipe, and count again once it has caught up".into(),
        )
    }

    /// Refuses a source that has given rows, and no sign.
    pub fn check_signs(&self) -> Result<(), DaemonError> {
        if self.has_had_sign || self.first_row_ms.is_none() { Ok(()) } else { Err(DaemonError::NoSignOfLife) }
    }
}

/// Finds out that a source speaks at each step of its register, though it was not said to.
///
/// Its samples then all move by the same, while their pace changes. Under a steady load nothing can show it.
#[derive(Default)]
pub(crate) struct PaceCheck {
    last: Option<Sample>,
    run: EqualSteps,
}

/// Consecutive samples that have each moved by the same.
#[derive(Default)]
struct EqualSteps {
    step_wh: u64,
    samples: u32,
    /// The uptime at which the pace was last taken, and what it was.
    since_ms: u64,
    span_ms: Option<u64>,
    changes: u32,
}

impl PaceCheck {
    /// A steady source's samples may be held up by `delay_ms_max`, which is no change of its pace.
    pub fn follows_load(&mut self, sample: Sample, delay_ms_max: u64) -> bool {
        let both = |it: Sample| it.import_wh.wrapping_add(it.export_wh);
        let step_wh = self.last.replace(sample).map_or(0, |last| both(sample).wrapping_sub(both(last)));
        let run = &mut self.run;
        if step_wh == 0 || step_wh != run.step_wh {
            *run = EqualSteps { step_wh, since_ms: sample.uptime_ms, ..EqualSteps::default() };
            return false;
        }
        run.samples = (run.samples + 1) % RUN_SAMPLES;
        if run.samples == 0 {
            let span_ms =
                sample.uptime_ms.wrapping_sub(std::mem::replace(&mut run.since_ms, sample.uptime_ms));
            let differs = |other_ms: u64| {
                other_ms.abs_diff(span_ms) > (2 * delay_ms_max).max(span_ms.min(other_ms) / 2)
            };
            run.changes += u32::from(run.span_ms.replace(span_ms).is_some_and(differs));
        }
        run.changes >= CHANGES_MAX
    }
}
