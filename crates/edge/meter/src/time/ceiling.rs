//! What a meter can prove of the true time from above: that it is no later than this.
//!
//! Whoever holds a meter's clock back could have a later night taken for the evening. The cutoff keeps such a report from
//! counting, unless it is [long](Schedule::has_long_cutoff). Then, or if the floor says that it is late, a reading is *dated* only once `f + 1` operators have
//! signed the time with a nonce of the meter's, and that time, carried along the uptime, shows that the reading was complete
//! soon after its close. Holding the nonce or the answers back only raises the ceiling, and no old answer fits a new nonce.

use super::DRIFT_PARTS;
use super::floor::DECLARED_MS_MAX;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, UnixMs};

/// A time that had not passed at an uptime.
#[derive(Clone, Copy, Debug, PartialEq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct TimeCeiling {
    pub time_ms: UnixMs,
    pub uptime_ms: u64,
    /// The last interval that its signers may date, since retired keys may have leaked.
    pub last: Interval,
}

impl TimeCeiling {
    /// The time that had not passed at another uptime of this boot, however its counter drifts.
    #[inline(never)]
    pub fn at(&self, uptime_ms: u64) -> UnixMs {
        let passed_ms = uptime_ms.wrapping_sub(self.uptime_ms).cast_signed();
        self.time_ms
            .saturating_add_signed(passed_ms)
            .saturating_add(passed_ms.unsigned_abs() / (DRIFT_PARTS - 1))
    }

    /// The same for an earlier uptime, by a counter that is [declared](crate::Meter::declare_drift) to gain less. As with
    /// the floor, that reaches a day at most.
    pub fn declared_at(&self, uptime_ms: u64, drift_bits: u32) -> UnixMs {
        match self.uptime_ms.wrapping_sub(uptime_ms) {
            before_ms @ 0..=DECLARED_MS_MAX if drift_bits > DRIFT_PARTS.ilog2() => {
                self.time_ms.saturating_sub(before_ms - (before_ms >> drift_bits))
            }
            _ => self.at(uptime_ms),
        }
    }

    /// Takes the place of what is known, unless that shows more.
    pub fn lower(self, known: &mut Option<Self>) {
        if known
            .as_ref()
            .is_none_or(|known| known.last < self.last || known.at(self.uptime_ms) >= self.time_ms)
        {
            *known = Some(self);
        }
    }

    /// Whether an interval had closed at most so long before this uptime.
    pub fn dates(
        &self,
        schedule: &Schedule,
        interval: Interval,
        (uptime_ms, drift_bits): (u64, u32),
        lateness_ms: u64,
    ) -> bool {
        interval <= self.last
            && self.declared_at(uptime_ms, drift_bits).saturating_sub(schedule.close(interval)) <= lateness_ms
    }
}
