//! When intervals close.

use crate::{Interval, UnixMs};
use alloc::string::String;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The usual length of an interval, for which floors and defaults are chosen.
pub const QUARTER_HOUR_MS: u64 = 900_000;
/// Shorter intervals are a rehearsal's, and each stands for a quarter hour or more.
pub const REAL_INTERVAL_MS_MIN: u64 = 60_000;

/// How many intervals of this length last for so many quarter hours, rounded up. It is never fewer than that number, which
/// therefore holds for longer intervals, and for a rehearsal's.
pub fn intervals_in(quarter_hours: u8, interval_ms: u64) -> u64 {
    let is_short = (REAL_INTERVAL_MS_MIN..QUARTER_HOUR_MS).contains(&interval_ms);
    let interval_ms = if is_short { interval_ms } else { QUARTER_HOUR_MS };
    (u32::from(quarter_hours) * QUARTER_HOUR_MS as u32).div_ceil(interval_ms as u32).into()
}

/// The timetable. Intervals close at the same times in every epoch, but each committee has its own cutoff and window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Schedule {
    /// When interval 0 closes.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub first_close_ms: UnixMs,
    /// The length of an interval: 900,000 in production.
    pub interval_ms: u64,
    /// Readings that arrive up to this long after the close are on time: 60,000 in production.
    pub cutoff_ms: u64,
    /// Meters spread their first sends over this long after the close: 30,000 in production.
    ///
    /// A shorter window needs faster links. A longer one leaves the last meters less time to try again.
    pub window_ms: u64,
}

impl Schedule {
    /// Operators take reports this long before the close, for meters whose clocks run ahead.
    pub const EARLY_MS: u64 = 5_000;

    /// What the last meter to send needs before the cutoff, to get past two faulty relays.
    pub const MARGIN_MS: u64 = 14_000;

    /// A timetable with the usual window: half the time to the cutoff.
    pub const fn new(first_close_ms: UnixMs, interval_ms: u64, cutoff_ms: u64) -> Self {
        Self { first_close_ms, interval_ms, cutoff_ms, window_ms: cutoff_ms / 2 }
    }

    /// When the energy of this interval starts to be metered.
    pub fn start(&self, interval: Interval) -> UnixMs {
        self.close(interval).saturating_sub(self.interval_ms)
    }

    /// When the interval ends and meters report.
    #[cfg_attr(target_os = "none", inline(never))]
    pub fn close(&self, interval: Interval) -> UnixMs {
        self.first_close_ms.saturating_add(interval.saturating_mul(self.interval_ms))
    }

    /// When operators start to take reports.
    #[cfg_attr(target_os = "none", inline(never))]
    pub fn opening(&self, interval: Interval) -> UnixMs {
        self.close(interval).saturating_sub(Self::EARLY_MS)
    }

    /// When a meter first sends its report. `phase` is its own, and says how far through the window, in 2^32 parts.
    pub fn send_time(&self, interval: Interval, phase: u32) -> UnixMs {
        let offset_ms = (u128::from(self.window_ms) * u128::from(phase)) >> u32::BITS;
        self.close(interval).saturating_add(offset_ms as u64)
    }

    /// The same for a meter that waits for a sample from halfway to the cutoff. Its window shrinks to fit what is left.
    pub fn halfway_send_time(&self, interval: Interval, phase: u32) -> UnixMs {
        let wait_ms = self.cutoff_ms / 2 + self.cutoff_ms / 24;
        let room_ms = (self.cutoff_ms - wait_ms).saturating_sub(Self::MARGIN_MS);
        let window_ms = room_ms.clamp(self.window_ms / 8, self.window_ms);
        Self { window_ms, ..*self }.send_time(interval, phase).saturating_add(wait_ms)
    }

    /// The shortest cutoff that leaves such meters this window.
    pub fn halfway_cutoff_ms(window_ms: u64) -> u64 {
        window_ms.saturating_add(Self::MARGIN_MS).saturating_mul(24).div_ceil(11)
    }

    /// The last moment at which a report can arrive on time, if this is the schedule of the interval's committee.
    #[cfg_attr(target_os = "none", inline(never))]
    pub fn cutoff(&self, interval: Interval) -> UnixMs {
        self.close(interval).saturating_add(self.cutoff_ms)
    }

    /// How long before its close a reading may have been taken. That is enough for the last interval's receipt to date it,
    /// so a meter that gets its receipts in time need not ask for the time.
    #[cfg_attr(target_os = "none", inline(never))]
    pub fn slack_ms(&self) -> u64 {
        (2 * Self::EARLY_MS).max(self.interval_ms / 10)
    }

    /// Whether a reading that was taken much too late could still be on time, so that meters need
    /// [fresh times](crate::signed_time::FreshTimes).
    ///
    /// Two minutes are not long, if that is half an interval at most. Nor is what fresh times would allow in any case: the
    /// slack, and a sample's usual tolerance.
    #[cfg_attr(target_os = "none", inline(never))]
    pub fn has_long_cutoff(&self) -> bool {
        self.cutoff_ms > (self.interval_ms / 2).min(120_000).max(self.slack_ms() + 30_000)
    }

    /// The newest interval that has closed by `now`, if any has.
    #[cfg_attr(target_os = "none", inline(never))]
    pub fn last_closed(&self, now: UnixMs) -> Option<Interval> {
        now.checked_sub(self.first_close_ms)?.checked_div(self.interval_ms)
    }

    /// The newest interval for which operators take reports at `now`, if there is one.
    pub fn last_opened(&self, now: UnixMs) -> Option<Interval> {
        self.last_closed(now.saturating_add(Self::EARLY_MS))
    }
}

/// Which interval is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Which {
    /// The newest that is published.
    Latest,
    /// This one.
    Interval(Interval),
}

impl core::fmt::Display for Which {
    fn fmt(&self, f: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
        match self {
            Self::Latest => f.write_str("latest"),
            Self::Interval(interval) => interval.fmt(f),
        }
    }
}

impl core::str::FromStr for Which {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "latest" => Ok(Self::Latest),
            _ => text.parse().map(Self::Interval).map_err(|_| "expected an interval's number, or `latest`"),
        }
    }
}

impl TryFrom<String> for Which {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}
