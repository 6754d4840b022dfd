//! Rate limits for the kinds of datagram that anyone can send in any number.

use gridsum_protocol::{MeterId, UnixMs};
use std::collections::BTreeSet;

/// Allows a fixed number of events a second, counted in windows of a tenth of a second.
pub(super) struct RateLimit {
    per_tenth: u32,
    /// The current window, in tenths of a second since 1970.
    tenth: u64,
    taken: u32,
}

impl RateLimit {
    pub fn new(per_s: u32) -> Self {
        Self { per_tenth: per_s / 10, tenth: 0, taken: 0 }
    }

    /// Counts one event, and returns whether it is within the limit.
    pub fn take(&mut self, now: UnixMs) -> bool {
        let tenth = now / 100;
        if tenth != self.tenth {
            self.tenth = tenth;
            self.taken = 0;
        }
        self.taken = self.taken.saturating_add(1);
        self.taken <= self.per_tenth
    }
}

/// A rate limit that also allows each meter only one event a second, so that replaying one meter's ticket cannot use up
/// the limit for all.
pub(super) struct PerMeterRateLimit {
    total: RateLimit,
    second: u64,
    /// The meters that have been served in this second. The limit on the total bounds this set.
    served: BTreeSet<MeterId>,
}

impl PerMeterRateLimit {
    pub fn new(per_s: u32) -> Self {
        Self { total: RateLimit::new(per_s), second: 0, served: BTreeSet::new() }
    }

    /// Counts one event for a meter, and returns whether it is within both limits.
    pub fn take(&mut self, meter: MeterId, now: UnixMs) -> bool {
        let second = now / 1000;
        if second != self.second {
            self.second = second;
            self.served.clear();
        }
        !self.served.contains(&meter) && self.total.take(now) && self.served.insert(meter)
    }
}
