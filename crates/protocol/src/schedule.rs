//! When intervals close.

use crate::{Interval, UnixMs};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The timetable. It is the same in every epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    /// When interval 0 closes.
    pub first_close_ms: UnixMs,
    /// The length of an interval: 900,000 in production.
    pub interval_ms: u64,
    /// Readings sent up to this long after the close are on time: 60,000 in production.
    pub cutoff_ms: u64,
}

impl Schedule {
    /// Operators take reports this long before the close, for meters whose clocks run ahead.
    pub const EARLY_MS: u64 = 5_000;

    /// When the energy of this interval starts to be metered.
    pub fn start(&self, interval: Interval) -> UnixMs {
        self.close(interval).saturating_sub(self.interval_ms)
    }

    /// When the interval ends and meters report.
    pub fn close(&self, interval: Interval) -> UnixMs {
        self.first_close_ms.saturating_add(interval.saturating_mul(self.interval_ms))
    }

    /// When operators start to take reports.
    pub fn opening(&self, interval: Interval) -> UnixMs {
        self.close(interval).saturating_sub(Self::EARLY_MS)
    }

    /// The last moment at which a report can be sent on time.
    pub fn cutoff(&self, interval: Interval) -> UnixMs {
        self.close(interval).saturating_add(self.cutoff_ms)
    }

    /// The newest interval that has closed by `now`, if any has.
    pub fn last_closed(&self, now: UnixMs) -> Option<Interval> {
        now.checked_sub(self.first_close_ms)?.checked_div(self.interval_ms)
    }

    /// The newest interval for which operators take reports at `now`, if there is one.
    pub fn last_opened(&self, now: UnixMs) -> Option<Interval> {
        self.last_closed(now.saturating_add(Self::EARLY_MS))
    }
}
