//! One report on one route, and how long it waits before it tries something else.
//!
//! Every wait is a share of the time left to the cutoff. A fixed short one would turn a whole fleet to TCP, or to its
//! next route, in each busy burst: just when a connection, which costs a server ten datagrams' work, is least welcome.

use super::Uplink;
use super::trouble::Trouble;
use crate::now_ms;
use gridsum_meter::Posted;
use gridsum_meter::exchange::head_start_ms;
use gridsum_protocol::UnixMs;
use gridsum_protocol::datagram::HOLD_MS;
use std::time::Duration;
use tokio::time::Instant;

/// A server may hold its answer for nearly this long, so a shorter silence means nothing.
const SILENCE_MS_MIN: u64 = HOLD_MS + 300;
/// Three or four datagrams have gone unanswered by then.
const SILENCE_MS_MAX: u64 = 15_000;

pub(super) struct Trip<'a> {
    pub uplink: &'a Uplink,
    pub posted: &'a Posted,
    pub trouble: &'a Trouble,
    pub timing: Timing,
    started: Instant,
}

impl<'a> Trip<'a> {
    pub fn new(
        uplink: &'a Uplink,
        posted: &'a Posted,
        trouble: &'a Trouble,
        routes_left: usize,
        patience: Duration,
    ) -> Self {
        let (began, cutoff) = (now_ms(), uplink.committee.schedule().cutoff(posted.report.header().interval));
        let share_ms = head_start_ms(cutoff, began, routes_left);
        let timing = Timing {
            began,
            share_ms,
            deadline: (began <= cutoff).then_some(began + share_ms),
            patience_ms: patience.as_millis() as u64 / uplink.routes.len() as u64,
            spread_ms: rand::random_range(0..SILENCE_MS_MAX),
        };
        Self { uplink, posted, trouble, timing, started: Instant::now() }
    }

    /// The wall clock, read once and carried on by the steady one, so that setting it disturbs no timer.
    pub fn now(&self) -> UnixMs {
        self.timing.began + self.started.elapsed().as_millis() as u64
    }

    /// Without a time it sleeps for ever.
    pub async fn sleep_until(&self, time: Option<UnixMs>) {
        let Some(time) = time else { return std::future::pending().await };
        tokio::time::sleep_until(
            self.started + Duration::from_millis(time.saturating_sub(self.timing.began)),
        )
        .await;
    }
}

#[derive(Clone, Copy)]
pub(super) struct Timing {
    began: UnixMs,
    /// How long this route has to itself.
    share_ms: u64,
    /// The end of this route's even share of the time to the cutoff, if there was any left.
    deadline: Option<UnixMs>,
    /// Its share of the meter's patience.
    patience_ms: u64,
    /// Keeps meters from acting together at a time that they all know.
    spread_ms: u64,
}

impl Timing {
    /// How long it is until the next route starts.
    pub fn head_start(&self) -> Duration {
        Duration::from_millis(self.share_ms.min(self.patience_ms))
    }

    /// When to turn to HTTP with a server that has been silent since this time. A report that is safe lacks only its
    /// receipt, and that can wait until the burst is over.
    pub fn fallback(&self, silent_since: UnixMs, is_safe: bool) -> UnixMs {
        let wait_ms = match self.deadline.and_then(|deadline| deadline.checked_sub(silent_since)) {
            Some(left) if is_safe => left + SILENCE_MS_MAX + self.spread_ms,
            Some(left) => (left / 2).clamp(SILENCE_MS_MIN, SILENCE_MS_MAX),
            None => SILENCE_MS_MAX,
        };
        silent_since + wait_ms.min(self.patience_ms / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn http_gets_half_of_the_time_that_is_left_or_more_and_never_competes_with_a_held_answer() {
        let timing = Timing {
            began: 0,
            share_ms: 60_000,
            deadline: Some(60_000),
            patience_ms: 180_000,
            spread_ms: 4_000,
        };
        let fallbacks =
            [0, 30_000, 50_000, 57_000, 59_900, 70_000].map(|since| timing.fallback(since, false));
        assert_eq!(fallbacks, [15_000, 45_000, 55_000, 58_500, 61_100, 85_000]);
        assert_eq!(timing.fallback(10_000, true), 79_000);
        assert_eq!(Timing { patience_ms: 10_000, ..timing }.fallback(0, true), 5_000);
    }
}
