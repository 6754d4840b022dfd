//! When a reading first leaves, and how long it may wait for samples.
//!
//! Each committee has its own window and cutoff, and a handover can come to light at any time. So no moment is kept: each
//! is worked out when it is needed.

use crate::{Meter, Storage};
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, UnixMs};

/// A shorter cutoff leaves too little time for retries after its first half.
const ROOMY_CUTOFF_MS: u64 = 60_000;
/// Where time is scarce, a fixed moment comes no sooner after the close. A source that speaks every 10 s has then confirmed the
/// reading.
const EARLY_WAIT_MS: u64 = 21_000;

impl<S: Storage> Meter<S> {
    /// When a reading is first sent.
    pub(crate) fn send_time(&self, interval: Interval) -> UnixMs {
        #[cfg(feature = "std")]
        if let Some(prepared) = self.store.storage.prepared(interval) {
            return prepared.first_sent_ms;
        }
        let (schedule, latest) = (self.shortest_timetable(interval), self.latest_moment(interval));
        if cfg!(feature = "std") && self.config.has_repeats {
            return latest;
        }
        let last = self.recorder.last_reading().filter(|last| last.interval == interval);
        let held_until = last.map_or(0, |last| last.held_until(schedule).min(latest));
        schedule.send_time(interval, self.shifted_phase()).max(held_until)
    }

    /// When [`Self::handle_timeout`] ends the interval under way with the latest sample, if it could.
    #[inline(never)]
    pub(crate) fn sample_deadline(&self) -> Option<UnixMs> {
        let interval = self.recorder.under_way().filter(|_| self.awaits_sample)?;
        self.recorder.deadline(self.shortest_timetable(interval), self.latest_moment(interval))
    }

    /// The moment beyond which a reading waits for no sample.
    ///
    /// A head-end may come only once, at the window's end by a clock that is a little ahead. And where samples may follow the load, the reading leaves at just
    /// this moment, which does not depend on them.
    fn latest_moment(&self, interval: Interval) -> UnixMs {
        let schedule = self.shortest_timetable(interval);
        if self.is_being_read {
            schedule.close(interval).saturating_add(schedule.window_ms - schedule.window_ms / 16)
        } else if !(cfg!(feature = "std") && self.config.has_repeats) {
            UnixMs::MAX
        } else if self.shares_link || schedule.cutoff_ms < ROOMY_CUTOFF_MS {
            early_send_time(schedule, interval, self.shifted_phase())
        } else {
            schedule.halfway_send_time(interval, self.shifted_phase())
        }
    }

    fn shifted_phase(&self) -> u32 {
        self.phase().wrapping_add(self.phase_shift)
    }
}

/// A fixed moment for a meter that needs most of the time to the cutoff. The window moves back, as far as there is room.
fn early_send_time(schedule: &Schedule, interval: Interval, phase: u32) -> UnixMs {
    let Schedule { cutoff_ms, window_ms, .. } = *schedule;
    let wait_ms = EARLY_WAIT_MS.min(cutoff_ms / 20 * 7);
    let end_ms = cutoff_ms.saturating_sub(Schedule::MARGIN_MS).max(window_ms);
    let window_ms = end_ms.saturating_sub(wait_ms).clamp(window_ms / 2, window_ms);
    Schedule { window_ms, ..*schedule }.send_time(interval, phase).saturating_add(wait_ms)
}
