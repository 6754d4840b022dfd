//! Detects a congested link.
//!
//! A report is *overtaken* if a peer's pass for it arrives before the meter's own copy. If those come faster than the peak
//! arrival rate divided by [`CONGESTION_DIVISOR`], meters' datagrams are queueing on the link. To fetch those reports
//! from peers would then only bring them twice.

use crate::Uptime;
use crate::params::CONGESTION_DIVISOR;

/// Counts reports over periods of a fixed length.
#[derive(Default)]
pub(super) struct CongestionDetector {
    period_end: Uptime,
    /// How many reports have been stored in this period.
    stored: usize,
    /// The most that any period has brought. The link can carry at least that.
    stored_peak: usize,
    /// How many overtaken reports have come in this period.
    overtaken: usize,
    overtaken_last_period: usize,
}

impl CongestionDetector {
    /// Counts newly stored reports, of which some were overtaken.
    pub fn note(&mut self, stored: usize, overtaken: usize) {
        self.stored += stored;
        self.overtaken += overtaken;
    }

    pub fn tick(&mut self, now: Uptime, period_ms: u64) {
        if now >= self.period_end {
            self.period_end = now + period_ms;
            self.stored_peak = self.stored_peak.max(std::mem::take(&mut self.stored));
            self.overtaken_last_period = std::mem::take(&mut self.overtaken);
        }
    }

    pub fn is_congested(&self) -> bool {
        CONGESTION_DIVISOR * self.overtaken_last_period > self.stored_peak
    }
}
