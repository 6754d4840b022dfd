//! Reads a source on a thread that touches neither the disk nor the network, so that neither delays a sample's stamp.

use crate::daemon::clock;
use crate::daemon::complaints::Complaints;
use crate::daemon::coverage::{Coverage, Excuses};
use crate::daemon::error::DaemonError;
use crate::daemon::sample::{SourceEvent, Timing};
use crate::daemon::source::SampleSource;
use crate::daemon::transformers::Ratio;
use gridsum_meter::Sample;
use gridsum_protocol::schedule::{REAL_INTERVAL_MS_MIN, Schedule};
use std::time::{Duration, Instant};
use tokio::sync::mpsc;

/// In a trial, a recording may run this far ahead of the clock, and is then waited for. Further ahead, its times are wrong.
const AHEAD_MAX: Duration = Duration::from_secs(3600);
const QUEUE_EVENTS: usize = 64;

pub(crate) struct SampleReader {
    events: mpsc::Receiver<Result<SourceEvent, DaemonError>>,
    complaints: Complaints,
    coverage: Coverage,
    schedule: Schedule,
    is_piecemeal: bool,
}

impl SampleReader {
    pub fn start(source: SampleSource, timing: Timing, ratio: Ratio, schedule: Schedule) -> Self {
        let is_piecemeal = !matches!(source, SampleSource::File(_));
        let (sender, events) = mpsc::channel(QUEUE_EVENTS);
        std::thread::spawn(move || {
            let ended = source.read(timing, schedule.interval_ms, |event| {
                let event = skip_if_ahead(ratio.scale(event), &schedule, timing.tolerance_ms);
                let has_slept =
                    matches!(event, SourceEvent::Sample(sample, ahead) if wait_for(&schedule, sample, ahead));
                let is_full = sender.capacity() == 0;
                sender.blocking_send(Ok(event)).or(Err(DaemonError::Stopped))?;
                if has_slept || is_full {
                    clock::note_hold_up();
                }
                Ok(())
            });
            if let Err(error) = ended {
                let _ = sender.blocking_send(Err(error));
            }
        });
        Self {
            events,
            complaints: Complaints::default(),
            coverage: Coverage::default(),
            schedule,
            is_piecemeal,
        }
    }

    /// The next sample or interruption, unless the source has ended. Nothing is lost if this is dropped.
    ///
    /// What was passed over is logged here, and so only after every sample before it has been dealt with.
    pub async fn next(&mut self) -> Result<Option<SourceEvent>, DaemonError> {
        while let Some(event) = self.events.recv().await {
            match event? {
                SourceEvent::Skipped(reason) => {
                    self.complaints.note(reason, Instant::now()).inspect(|line| tracing::warn!("{line}"));
                }
                event => {
                    if let SourceEvent::Sample(sample, _) = &event {
                        self.coverage.note(sample.at_ms);
                    }
                    return Ok(Some(event));
                }
            }
        }
        Ok(None)
    }

    /// For a source that has ended without a reading: fails with the cause, unless none was to be expected.
    pub fn explain_no_reading(&self, bills: bool) -> Result<(), DaemonError> {
        let excuses = Excuses { is_piecemeal: self.is_piecemeal, bills };
        let fault = self.coverage.fault(&self.schedule, excuses, self.complaints.last());
        fault.map_or(Ok(()), |cause| Err(DaemonError::NoReading(cause)))
    }
}

/// A sample that comes before its own time was dated by a clock that is ahead, and holds another time's registers.
fn skip_if_ahead(event: SourceEvent, schedule: &Schedule, tolerance_ms: u64) -> SourceEvent {
    let ahead_max = Duration::from_millis(tolerance_ms.max(Schedule::EARLY_MS));
    match event {
        SourceEvent::Sample(_, ahead)
            if ahead > ahead_max && schedule.interval_ms >= REAL_INTERVAL_MS_MIN =>
        {
            SourceEvent::Skipped(
                "a sample is dated in the future; check its clock and time zone, and this machine's".into(),
            )
        }
        event => event,
    }
}

/// Sleeps until the last interval that a sample closes has opened for reports by this machine's clock, since the meter
/// would refuse to sign it earlier. This is what plays a recording in real time.
///
/// The wait is reckoned from the sample's arrival. A sample that this machine stamped never waits, so setting the clock
/// cannot stall the input. Returns whether it has slept.
fn wait_for(schedule: &Schedule, sample: Sample, ahead: Duration) -> bool {
    let opening = schedule.last_closed(sample.at_ms).map_or(0, |interval| schedule.opening(interval));
    let early = ahead.saturating_sub(Duration::from_millis(sample.at_ms.saturating_sub(opening)));
    let must_sleep = !early.is_zero() && early <= AHEAD_MAX;
    if must_sleep {
        std::thread::sleep(early);
    }
    must_sleep
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::daemon::clock::now_ms;
    use crate::daemon::csv;

    #[test]
    fn a_row_that_is_dated_ahead_is_skipped_except_in_a_trial() {
        let now_s = now_ms() / 1000;
        let text = format!("time,import_wh,export_wh\n{now_s},1,0\n{},2,0\n", now_s + 3000);
        for (interval_ms, expected) in [(900_000, [true, false]), (10_000, [true, true])] {
            let (schedule, mut taken) = (Schedule::new(0, interval_ms, 5000), Vec::new());
            let tell = |event| {
                taken.push(matches!(skip_if_ahead(event, &schedule, 30_000), SourceEvent::Sample(..)));
                Ok(())
            };
            csv::read(text.as_bytes(), tell).unwrap();
            assert_eq!(taken, expected);
        }
    }
}
