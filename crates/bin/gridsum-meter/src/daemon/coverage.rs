//! Says why an input that has ended gave no reading.

use gridsum_protocol::UnixMs;
use gridsum_protocol::row::utc;
use gridsum_protocol::schedule::Schedule;

/// The times of an input's samples.
#[derive(Default)]
pub(crate) struct Coverage {
    count: u64,
    earliest_ms: Option<UnixMs>,
    latest_ms: UnixMs,
}

/// What an input may give in the place of a reading.
#[derive(Clone, Copy)]
pub(crate) struct Excuses {
    /// A script may hand in its rows a few at a time.
    pub is_piecemeal: bool,
    /// Samples that give no reading may still be billed.
    pub bills: bool,
}

impl Coverage {
    pub fn note(&mut self, at_ms: UnixMs) {
        self.count += 1;
        self.earliest_ms = Some(self.earliest_ms.map_or(at_ms, |earliest| earliest.min(at_ms)));
        self.latest_ms = self.latest_ms.max(at_ms);
    }

    /// The cause, unless nothing is wrong. `complaint` is the last reason for which something was passed over.
    pub fn fault(&self, schedule: &Schedule, excuses: Excuses, complaint: Option<&str>) -> Option<String> {
        let Some(earliest_ms) = self.earliest_ms else { return complaint.map(Into::into) };
        let (first, last, start) = (utc(earliest_ms), utc(self.latest_ms), utc(schedule.start(0)));
        let is_short = self.latest_ms - earliest_ms < schedule.interval_ms;
        if self.count > 2 && earliest_ms == self.latest_ms {
            Some(format!(
                "every sample has the time {first}; the meter's clock stands still, or was never set"
            ))
        } else if self.latest_ms.saturating_add(schedule.interval_ms) < schedule.start(0) {
            Some(format!(
                "its times end at {last}, and the committee's intervals start at {start}; check the clock"
            ))
        } else if excuses.bills || (excuses.is_piecemeal && is_short) {
            None
        } else if is_short {
            Some(format!("its usable samples, from {first} to {last}, cover no whole interval"))
        } else {
            Some(format!(
                "from {first} to {last}, no interval had usable samples within --tolerance of both its ends; \
                 see any warnings above"
            ))
        }
    }
}
