//! Time in a run. It is the wall clock's, because that is what the committee's schedule follows.

use gridsum_client::now_ms;
use gridsum_protocol::UnixMs;
use std::time::{Duration, UNIX_EPOCH};

/// Milliseconds from time zero, or from an interval's close. Before it, they are negative.
pub type Ms = i64;

/// No time in a scenario is further from zero (about three years), so sums of times cannot overflow.
pub(crate) const MS_MAX: Ms = 100_000_000_000;

/// Counts from time zero, the close of interval 0.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// When time zero is.
    pub zero: UnixMs,
}

impl Clock {
    /// The time now.
    pub fn now(self) -> Ms {
        self.at(now_ms())
    }

    /// Converts from the wall clock.
    pub fn at(self, time: UnixMs) -> Ms {
        time.wrapping_sub(self.zero).cast_signed()
    }

    /// How long it is until `time`: nothing, if that has passed.
    pub fn until(self, time: Ms) -> Duration {
        Duration::from_millis(self.zero.saturating_add_signed(time)).saturating_sub(since_epoch())
    }

    /// Returns at `time`, and never before it.
    pub async fn sleep_until(self, time: Ms) {
        while !self.until(time).is_zero() {
            tokio::time::sleep(self.until(time)).await;
        }
    }
}

/// Converts seconds as a scenario writes them.
pub(crate) fn ms_from_seconds(name: &str, seconds: f64) -> anyhow::Result<Ms> {
    let ms = (seconds * 1000.0).round();
    anyhow::ensure!(ms.abs() <= MS_MAX as f64, "{name} = {seconds} is not a usable time");
    Ok(ms as Ms)
}

/// Undoes [`ms_from_seconds`].
pub(crate) fn seconds(ms: Ms) -> f64 {
    ms as f64 / 1000.0
}

fn since_epoch() -> Duration {
    gridsum_os::clock::wall().duration_since(UNIX_EPOCH).unwrap_or_default()
}
