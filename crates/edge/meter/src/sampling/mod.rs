//! From samples of the energy registers to readings in the outbox.

pub(crate) mod last_reading;
mod pulses;
pub(crate) mod recorder;
pub(crate) mod register_history;
pub(crate) mod sample;
mod steps;

use crate::report::outbox::Outbox;
use crate::{Entry, Error, Loss, Meter, Sample, SampleNotes, Storage};
use alloc::vec::Vec;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, UnixMs};
use recorder::{Flaw, IntervalRecorder};

/// Taking samples.
impl<S: Storage> Meter<S> {
    /// Takes the cumulative registers. It writes only at a boundary, and when something has gone wrong.
    ///
    /// Samples must come at a pace that does not follow the load, since whether and when a report leaves is public.
    ///
    /// Each [`Entry::Reading`] that it returns is in the outbox. If samples come often, it is not due until the next has
    /// confirmed it. A reading that a later sample puts in doubt is not sent while it could count. Nor is one of which
    /// the operators have not confirmed that it was taken at about its close.
    pub fn sample(&mut self, now: UnixMs, sample: Sample) -> Result<Vec<Entry>, Error> {
        self.sample_with(now, sample, SampleNotes::default())
    }

    /// Does what [`Self::sample`] does, for a source that knows more than the registers.
    pub fn sample_with(
        &mut self,
        now: UnixMs,
        sample: Sample,
        notes: SampleNotes,
    ) -> Result<Vec<Entry>, Error> {
        // The uptime of a sample that is dated ahead has yet to come.
        let ahead_ms = sample.at_ms.saturating_sub(now);
        self.note_clock(sample.at_ms - ahead_ms, sample.uptime_ms.wrapping_sub(ahead_ms));
        self.correct_format(now)?;
        if let Some(last) = self.recorder.last_reading() {
            let is_early = last.is_predated_by(&sample, self.recorder.tolerance_ms());
            self.is_clock_ahead &= !is_early;
            let is_high = last.is_undercut_by(&sample);
            self.withdraw(now, &|interval| is_early || (is_high && interval == last.interval))?;
        }
        self.withdraw_if_early(now)?;
        let mut recorder = self.recorder.clone();
        let entries = recorder.handle(sample, notes);
        if recorder.mark() != self.recorder.mark() {
            self.check_boundary(&mut recorder, &sample);
        }
        let entries = self.enter(now, recorder, entries)?;
        // The time says nothing of whether a recording has another sample to come.
        self.awaits_sample = now.abs_diff(sample.at_ms) <= self.recorder.tolerance_ms();
        Ok(entries)
    }

    /// Ends an interval with the last sample before its close, if none has come after it and the cutoff draws near. A
    /// [`crate::Device`] does this by itself.
    pub fn handle_timeout(&mut self, now: UnixMs) -> Result<Vec<Entry>, Error> {
        let Some((_, last)) = self.sample_deadline().filter(|it| *it <= now).zip(self.recorder.last_sample())
        else {
            return Ok(Vec::new());
        };
        self.awaits_sample = false;
        let mut recorder = self.recorder.clone();
        let mut entries = Vec::new();
        entries.extend(recorder.close_with_last());
        self.check_boundary(&mut recorder, &last);
        self.enter(now, recorder, entries)
    }

    /// Gives a meter that has just been opened the last sample of the process before, which must be of the same boot.
    /// Without it, a start marks the statements that a leap at that moment would have made wrong.
    #[cfg(feature = "std")]
    pub fn inherit(&mut self, sample: Sample) {
        self.recorder.inherit(sample);
    }

    /// What [`Self::inherit`] was given, until the first sample.
    #[cfg(feature = "std")]
    pub fn inherited(&self) -> Option<Sample> {
        self.recorder.inherited()
    }

    /// The time of the sample with which the interval under way has started, if it has one.
    #[cfg(feature = "std")]
    pub fn mark_ms(&self) -> Option<UnixMs> {
        self.recorder.mark().map(|mark| mark.sample.at_ms)
    }

    /// Says that the home's supply is off, or has been since the last sample. Call it again after each sample for as
    /// long as the supply stays off.
    ///
    /// The interval under way gets no reading, since whoever switched the home off would know it, and could subtract it
    /// from a total. Nor does it count as timed in a statement. Its energy is billed as usual.
    pub fn interrupt(&mut self, now: UnixMs) -> Result<(), Error> {
        // This holds even if the write fails.
        self.recorder.interrupt();
        self.enter(now, self.recorder.clone(), Vec::new()).map(drop)
    }

    /// Stores the readings that a sample has completed, and only then adopts the recorder's new state. If the write
    /// fails, the next sample therefore gives the same readings again.
    fn enter(
        &mut self,
        now: UnixMs,
        mut recorder: IntervalRecorder,
        mut entries: Vec<Entry>,
    ) -> Result<Vec<Entry>, Error> {
        let (memory, stored) = (recorder.memory(), &self.outbox.memory);
        // The rest of the memory can wait for the mark, so that a sensor which flickers does not wear the flash out.
        let has_news = (memory.registers.is_fine && !stored.registers.is_fine)
            || memory.registers.contradictions.count != stored.registers.contradictions.count
            || (memory.is_mark_doubted && !stored.is_mark_doubted)
            || (memory.flaw != stored.flaw && memory.flaw != Flaw::None);
        if recorder.mark() != self.recorder.mark() || has_news {
            let mut posted = Vec::new();
            self.change(now, &mut |meter, outbox| {
                for entry in &mut entries {
                    let Entry::Reading { interval, wh } = *entry else { continue };
                    if meter.leaves_hole(outbox, &recorder, interval) {
                        *entry = Entry::Lost(Loss::Clock);
                        continue;
                    }
                    // A clock that shows a whole interval twice was so wrong that one of the two readings cannot count.
                    let Schedule { interval_ms, cutoff_ms, .. } = meter.committee_at(interval).schedule();
                    if interval.wrapping_add(1) == outbox.loose_end.0 && *cutoff_ms <= interval_ms / 2 {
                        outbox.loose_end = (0, 0);
                    }
                    let state = meter.state_at(interval, recorder.end_uptime_ms(interval));
                    match meter
                        .check_reading(now, interval, wh)
                        .and_then(|()| outbox.post_dated(now, (interval, wh), state))
                    {
                        Ok(is_new) => posted.extend(is_new.then_some(interval)),
                        Err(refusal) => *entry = Entry::Refused(interval, refusal),
                    }
                }
                if recorder.mark() != meter.recorder.mark() {
                    meter.leave_mark(outbox, &posted);
                }
                (outbox.mark, outbox.memory) = (recorder.mark(), memory.clone());
                Ok(())
            })?;
            self.dating.inherited.retain(|other| !posted.contains(other));
            self.unsigned = posted.last().copied().or(self.unsigned);
        }
        let (bills, schedule) = (self.bills(), *self.schedule());
        for point in recorder.take_points().into_iter().filter(|_| bills) {
            // A failure here must not hold up the reading. A missing point is only a gap in the load profile, whose
            // energy is still billed.
            let _ = self.profile.push(&mut self.store, point, &schedule, self.config.class);
        }
        self.recorder = recorder;
        Ok(entries)
    }

    /// Whether a reading that `recorder` has just given starts at another sample than the one before it ended at.
    fn leaves_hole(&self, outbox: &Outbox, recorder: &IntervalRecorder, interval: Interval) -> bool {
        let is_same_sample = |tag: u64| {
            let mark = self.recorder.mark().filter(|it| it.boundary_ms == self.schedule().start(interval));
            let start = mark.map(|it| it.sample).or_else(|| recorder.last_reading()?.start);
            start.is_some_and(|it| it.tag().abs_diff(tag) <= recorder.tolerance_ms())
        };
        // Firmware plays no recordings.
        let (next, tag) = outbox.loose_end;
        next > 0 && next == interval && !(cfg!(feature = "std") && is_same_sample(tag))
    }

    /// Updates [`Outbox::loose_end`], as the mark moves on or is lost. `posted` are the intervals that have just got readings.
    fn leave_mark(&self, outbox: &mut Outbox, posted: &[Interval]) {
        let is_loose = |interval: Interval| {
            outbox.reading(interval).is_some()
                && !outbox.has_come(interval.wrapping_add(1))
                && posted.iter().all(|other| other.wrapping_sub(interval) > 1)
        };
        let mut end =
            Some(outbox.loose_end).filter(|(next, _)| is_loose(next.wrapping_sub(1))).unwrap_or_default();
        if let Some(mark) = &self.recorder.mark()
            && let Some(interval) = self.schedule().last_closed(mark.boundary_ms)
            && interval >= end.0
            && is_loose(interval)
        {
            end = (interval.wrapping_add(1), if cfg!(feature = "std") { mark.sample.tag() } else { 0 });
        }
        outbox.loose_end = end;
    }
}
