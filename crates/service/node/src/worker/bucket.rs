//! The node's rate limiter.

use std::time::{Duration, SystemTime};

/// A leaky bucket, which is handed the time of a monotonic clock.
///
/// Each event costs a span of time, so a limit of 40 a second makes one cost 25 ms. Costs add up to a *debt*, which passing
/// time pays off. Events are within the limit while the debt is no more than the *burst*.
#[derive(Clone, Debug)]
pub(crate) struct Bucket {
    burst: Duration,
    /// When the debt will have been paid.
    paid_at: SystemTime,
}

impl Bucket {
    pub const fn new(burst: Duration) -> Self {
        Self { burst, paid_at: SystemTime::UNIX_EPOCH }
    }

    /// Charges an event that cannot be refused, and returns how long to wait before going on, if at all.
    pub fn charge(&mut self, now: SystemTime, cost: Duration) -> Option<Duration> {
        self.paid_at = self.paid_at.max(now) + cost;
        self.paid_at.duration_since(now + self.burst).ok().filter(|wait| !wait.is_zero())
    }

    /// Charges an event only if it is within the limit, and returns whether it is.
    pub fn take(&mut self, now: SystemTime, cost: Duration) -> bool {
        self.clone().charge(now, cost).is_none() && self.charge(now, cost).is_none()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_quiet_time_earns_one_burst_and_refused_events_cost_nothing() {
        let mut bucket = Bucket::new(SECOND);
        let taken = [1_000, 1_000, 1_500, 60_000].map(|ms| {
            let now = SystemTime::UNIX_EPOCH + Duration::from_millis(ms);
            (0..1000).filter(|_| bucket.take(now, SECOND / 40)).count()
        });
        assert_eq!(taken, [40, 0, 20, 40]);
    }

    #[test]
    fn the_wait_is_the_debt_beyond_the_burst() {
        let (mut bucket, now) = (Bucket::new(SECOND), SystemTime::UNIX_EPOCH + SECOND);
        let waits = [(now, SECOND), (now, 2 * SECOND), (now + SECOND, Duration::ZERO)];
        assert_eq!(waits.map(|(now, cost)| bucket.charge(now, cost)), [None, Some(2 * SECOND), Some(SECOND)]);
    }
}
