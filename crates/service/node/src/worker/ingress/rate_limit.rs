//! Limits on what can be sent without end.

use gridsum_protocol::{MeterId, UnixMs};
use std::collections::BTreeSet;

/// So many a second, given out in tenths of a second.
pub(super) struct RateLimit {
    per_tenth: u32,
    tenth: u64,
    taken: u32,
}

impl RateLimit {
    pub fn new(per_s: u32) -> Self {
        Self { per_tenth: per_s / 10, tenth: 0, taken: 0 }
    }

    pub fn take(&mut self, now: UnixMs) -> bool {
        if std::mem::replace(&mut self.tenth, now / 100) != now / 100 {
            self.taken = 0;
        }
        self.taken = self.taken.saturating_add(1);
        self.taken <= self.per_tenth
    }
}

/// An allowance of which each meter gets one a second, so that replaying one meter's ticket does not use it up.
pub(super) struct PerMeterRateLimit {
    total: RateLimit,
    second: u64,
    /// The allowance bounds these.
    served: BTreeSet<MeterId>,
}

impl PerMeterRateLimit {
    pub fn new(per_s: u32) -> Self {
        Self { total: RateLimit::new(per_s), second: 0, served: BTreeSet::new() }
    }

    pub fn take(&mut self, meter: MeterId, now: UnixMs) -> bool {
        if std::mem::replace(&mut self.second, now / 1000) != now / 1000 {
            self.served.clear();
        }
        !self.served.contains(&meter) && self.total.take(now) && self.served.insert(meter)
    }
}
