//! How a device that runs only for each reading follows handovers on a tight link.
//!
//! Such a link carries handovers only in its quiet time, and a search that is cut short is wasted. So the meters take turns:
//! one run in every few *stays* after its answer, and asks whether there is a handover. If there is, it waits for a random
//! moment of the quiet time, and then makes the whole search without a rest.

use super::Device;
use crate::Storage;
use crate::exchange::{SharedLink, quiet_ms};
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, UnixMs};

/// Twice what a search carries, so that searches take half of the link.
const SEARCH_BYTES: u32 = 20_000;
/// Each meter stays at least so often within a handover's notice.
const STAYS_MIN: u64 = 2;
/// No search begins in the last of so many parts of the quiet time, which two dead operators' turns can take.
const QUIET_PARTS: u64 = 6;

impl<S: Storage> Device<S> {
    /// For a driver that is about to end, since the reading that it [sent](Self::send_only) has its outcome. If this returns a
    /// time, it should go on for as long as [`Self::is_staying`], but not beyond that time, which is before the next close.
    pub fn stay(&mut self, now: UnixMs, interval: Interval) -> Option<UnixMs> {
        let schedule = *self.meter.committee_at(interval).schedule();
        let (link, quiet_ms) = self.link_to_stay_on(&schedule)?;
        let cutoff = schedule.cutoff(interval);
        // Its caller must not be kept from sending anything that could still count.
        let is_over = self.receipt.is_some() || cutoff <= now;
        let searches_ms = link.time_ms(SEARCH_BYTES);
        let period_max = self.meter.newest().terms().notice_intervals / STAYS_MIN;
        let period = searches_ms.div_ceil(quiet_ms).min(period_max).max(1);
        // A turn that falls on an interval without a run passes to the next run.
        let turn = interval.saturating_sub(interval.wrapping_add(self.meter.phase().into()) % period);
        let has_turn = (turn..interval)
            .all(|it| self.meter.reading(it).is_none() && !self.meter.outbox.spent.contains(it));
        if !is_over || !has_turn || schedule.last_closed(now) > Some(interval) {
            return None;
        }
        let quiet_from = link.quiet_time(&schedule, cutoff, 0, 0);
        let receipts_ms = if link.takes_notes(&schedule) { link.receipts_ms() } else { 0 };
        let (first, end) = (now.max(quiet_from + receipts_ms.min(quiet_ms / 2)), quiet_from + quiet_ms);
        let spread_ms = (end - quiet_ms / QUIET_PARTS).saturating_sub(first).min(searches_ms);
        let random = u64::from(u32::from_le_bytes(self.tokens.draw()));
        if self.handover_poller.stay_moment.is_none() {
            self.handover_poller.stay_moment = Some(first + random % (spread_ms + 1));
            self.handover_poller.hurry();
        }
        Some(end)
    }

    /// Whether a [stay](Self::stay) may still bring a handover.
    pub fn is_staying(&self) -> bool {
        self.handover_poller.is_busy()
    }

    /// Begins the stay once haste has failed to save the reading, since no outcome may come for minutes.
    pub(super) fn begin_stay_after_failure(&mut self) {
        let missed = self.transmission.as_ref().filter(|it| (it.began()..self.now).contains(&it.cutoff()));
        let doubted = missed
            .filter(|it| self.awaits_stay() && it.is_doubted_by(it.committee().threshold().witnesses()));
        if let Some(interval) = doubted.map(|it| it.interval()) {
            self.stay(self.now, interval);
        }
    }

    /// Whether all but haste is left to a stay.
    pub(super) fn awaits_stay(&self) -> bool {
        !self.policy.is_agenda() && self.link_to_stay_on(self.meter.schedule()).is_some()
    }

    /// The link and the length of its quiet time, if it is one on which runs stay.
    fn link_to_stay_on(&self, schedule: &Schedule) -> Option<(SharedLink, u64)> {
        self.network.link.filter(|it| it.is_tight(schedule)).zip(quiet_ms(schedule))
    }
}
