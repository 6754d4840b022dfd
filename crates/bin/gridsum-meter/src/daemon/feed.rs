//! Gives a source's events to the meter, with all that they show of each sample.

use crate::daemon::error::DaemonError;
use crate::daemon::late_moves;
use crate::daemon::lateness::LateSamples;
use crate::daemon::pace::PaceCheck;
use crate::daemon::power_failures;
use crate::daemon::power_watch::PowerWatch;
use crate::daemon::sample::SourceEvent;
use crate::daemon::stand_ins::StandIns;
use gridsum_meter::home::{Home, Records};
use gridsum_meter::{Entry, Loss, Meter, Power, Sample, SampleNotes};
use gridsum_protocol::UnixMs;
use gridsum_protocol::schedule::Schedule;
use std::borrow::BorrowMut;
use std::path::Path;
use std::time::Duration;

/// An older sample says too little of whether a digit is damaged. A restart loses two of the slowest dongle's.
const NEIGHBOUR_MS_MAX: u64 = 100_000;

pub(crate) struct Feed {
    watch: PowerWatch,
    pace: PaceCheck,
    stand_ins: StandIns,
    late: LateSamples,
    /// Whether a stand-in that was no repeat has been left out, so that the meter has yet to hear its values.
    has_news: bool,
    /// Whether one of those outran the power.
    has_outrun: bool,
    has_had_sample: bool,
    /// A sample that is older than this is a recording's, whose pace shows nothing.
    tolerance_ms: u64,
    /// This and the next two are what has been said of the sample that is to come.
    power_w: Option<i64>,
    is_repeat: bool,
    taken_ms: Option<UnixMs>,
}

impl Feed {
    pub fn new(schedule: &Schedule, tolerance_ms: u64) -> Self {
        let watch = PowerWatch::new(schedule.interval_ms, tolerance_ms);
        Self {
            watch,
            pace: PaceCheck::default(),
            stand_ins: StandIns::new(*schedule, tolerance_ms),
            late: LateSamples::new(*schedule, tolerance_ms),
            has_news: false,
            has_outrun: false,
            has_had_sample: false,
            tolerance_ms,
            power_w: None,
            is_repeat: false,
            taken_ms: None,
        }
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
                let is_live = now.abs_diff(sample.at_ms) <= self.tolerance_ms;
                if is_live && self.pace.follows_load(sample, self.tolerance_ms) {
                    return Err(DaemonError::PacedByUse);
                }
                let power = self.watch(&sample, is_live.then(|| home.folder()));
                self.has_news |= !std::mem::take(&mut self.is_repeat);
                self.has_outrun |= power == Power::Outrun;
                let mark_ms = home.peek(|meter| meter.mark_ms());
                if let Some(taken_ms) = self.taken_ms.take()
                    && self.stand_ins.would_mislead(sample.at_ms, taken_ms, mark_ms)
                {
                    return Ok(Vec::new());
                }
                let sample = self.late.date(sample, mark_ms);
                let lags = matches!(power, Power::Uncounted | Power::NeverCounted);
                let power = if std::mem::take(&mut self.has_outrun) && !lags { Power::Outrun } else { power };
                let notes = SampleNotes { is_repeat: !std::mem::take(&mut self.has_news), power };
                let entries = home.with(|meter| meter.sample_with(now, sample, notes))?;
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
            SourceEvent::TakenAt(taken_ms) => self.taken_ms = Some(taken_ms),
            SourceEvent::Late { uptime_ms, late_ms } => self.late.note(uptime_ms, late_ms),
            SourceEvent::Interrupted => home.with(|meter| meter.interrupt(now))?,
            SourceEvent::PowerFailures(counts) => power_failures::note(home, counts, now)?,
            SourceEvent::Skipped(_) => {}
        }
        Ok(Vec::new())
    }

    /// Holds a sample to the power. A recording may be played again, so it has no `folder` in which findings are kept.
    fn watch(&mut self, sample: &Sample, folder: Option<&Path>) -> Power {
        let mut known = self.watch.late_moves();
        if !std::mem::replace(&mut self.has_had_sample, true) {
            known = folder.and_then(late_moves::load);
            self.watch.inherit(known);
        }
        let power = self.watch.observe(sample, self.power_w.take());
        if let Some(folder) = folder.filter(|_| self.watch.late_moves() != known) {
            late_moves::keep(folder, self.watch.late_moves());
        }
        power
    }
}
