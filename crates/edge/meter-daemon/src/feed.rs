//! Gives a source's events to the meter, with all that they show of each sample.

use crate::error::DaemonError;
use crate::pace::PaceCheck;
use crate::power_failures;
use crate::power_watch::PowerWatch;
use crate::sample::SourceEvent;
use gridsum_meter::home::{Home, Records};
use gridsum_meter::{Entry, Loss, Meter, Power, Sample, SampleNotes};
use gridsum_protocol::UnixMs;
use gridsum_protocol::schedule::Schedule;
use std::borrow::BorrowMut;
use std::time::Duration;

/// An older sample says too little of whether a digit is damaged. A restart loses two of the slowest dongle's.
const NEIGHBOUR_MS_MAX: u64 = 100_000;

pub(crate) struct Feed {
    watch: PowerWatch,
    pace: PaceCheck,
    /// A sample that is older than this is a recording's, whose pace shows nothing.
    tolerance_ms: u64,
    /// This and the next are what has been said of the sample that is to come.
    power_w: Option<i64>,
    is_repeat: bool,
}

impl Feed {
    pub fn new(schedule: &Schedule, tolerance_ms: u64) -> Self {
        let watch = PowerWatch::new(schedule.interval_ms, tolerance_ms);
        Self { watch, pace: PaceCheck::default(), tolerance_ms, power_w: None, is_repeat: false }
    }

    /// Returns what has become of the intervals that the event ends.
    pub fn handle<M: BorrowMut<Meter<Records>>>(
        &mut self,
        home: &Home<M>,
        now: UnixMs,
        event: SourceEvent,
    ) -> Result<Vec<Entry>, DaemonError> {
        match event {
            SourceEvent::Sample(sample, _) => {
                if now.abs_diff(sample.at_ms) <= self.tolerance_ms
                    && self.pace.follows_load(sample, self.tolerance_ms)
                {
                    return Err(DaemonError::PacedByUse);
                }
                let power = self.watch.observe(&sample, self.power_w.take());
                let notes = SampleNotes { is_repeat: std::mem::take(&mut self.is_repeat), power };
                let entries = home.with(|meter| meter.sample_with(now, sample, notes))?;
                let lags = matches!(power, Power::Uncounted | Power::NeverCounted);
                if lags && entries.contains(&Entry::Lost(Loss::Lag)) {
                    self.watch.distrust();
                }
                return Ok(entries);
            }
            SourceEvent::FirstUnchecked(sample) => {
                let is_neighbour = |last: Sample| {
                    sample.follows(&last) && sample.uptime_ms.wrapping_sub(last.uptime_ms) <= NEIGHBOUR_MS_MAX
                };
                if home.peek(|meter| meter.inherited()).is_some_and(is_neighbour) {
                    return self.handle(home, now, SourceEvent::Sample(sample, Duration::ZERO));
                }
            }
            SourceEvent::Power(power_w) => self.power_w = Some(power_w),
            SourceEvent::Repeat => self.is_repeat = true,
            SourceEvent::Interrupted => home.with(|meter| meter.interrupt(now))?,
            SourceEvent::PowerFailures(counts) => power_failures::note(home, counts, now)?,
            SourceEvent::Skipped(_) => {}
        }
        Ok(Vec::new())
    }
}
