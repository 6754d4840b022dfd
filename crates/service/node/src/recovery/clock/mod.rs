//! A worker's time: a monotonic clock for durations, and the time of day for the schedule.
//!
//! Totals cannot be unsigned, so a wall clock that jumps ahead must not be believed at once. The time of day is
//! therefore the wall clock's only while that stays near the time that the worker trusts. `trust` has the rule, and
//! `keeper` applies it.

mod keeper;
mod trust;

pub(crate) use keeper::Timekeeper;
pub use trust::CLOCK_STEP_MS_MAX;
pub(crate) use trust::{ClockReading, PeerClock};

use super::participation::KeptTime;
use crate::{FaultHook, Participation, Runtime};
use gridsum_protocol::UnixMs;
use parking_lot::RwLock;
use std::sync::Arc;
use trust::{HOLD_MS, Trust};

/// Milliseconds by the monotonic clock. Only the difference of two has a meaning.
pub(crate) type MonotonicMs = u64;

pub(crate) struct WorkerClock<E> {
    context: E,
    hook: Arc<dyn FaultHook>,
    /// Only the [`Timekeeper`] writes this, but for the end of a probation.
    trust: RwLock<Trust>,
}

impl<E: Runtime> WorkerClock<E> {
    pub fn new(context: E, hook: Arc<dyn FaultHook>, record: &Participation) -> Self {
        let clock = Self { context, hook, trust: RwLock::default() };
        let (monotonic_ms, uptime_ms) = clock.with_uptime(record);
        let inherited = record.kept_time().and_then(|kept| carried(kept, uptime_ms, monotonic_ms));
        Self { trust: Trust::inheriting(inherited).into(), ..clock }
    }

    /// Leaves the offered time to the next process.
    fn bequeath(&self, record: &Participation) {
        let (monotonic_ms, uptime_ms) = self.with_uptime(record);
        if let Some(time) = self.heritable_ms(monotonic_ms) {
            record.keep_time(KeptTime { time, uptime_ms });
        }
    }

    /// The offered time. On probation the next process inherits the former time, and so the probation.
    pub fn heritable_ms(&self, at: MonotonicMs) -> Option<UnixMs> {
        Some(self.trust.read()).filter(|it| !it.is_on_probation()).and_then(|it| it.offered_ms(at))
    }

    /// Takes the time that was kept by the anchor's uptime, which is now as given.
    fn recall(&self, kept: KeptTime, uptime_ms: u64) {
        if let Some(recalled) = carried(kept, uptime_ms, self.monotonic_ms()) {
            self.trust.write().recall(recalled);
        }
    }

    /// The monotonic clock and the machine's uptime at one moment. Only the second means the same to another process.
    fn with_uptime(&self, record: &Participation) -> (MonotonicMs, u64) {
        self.at_one_moment(|| {
            let uptime_ms = record.uptime_ms(gridsum_os::clock::unix_ms(self.context.current()));
            uptime_ms.wrapping_add_signed(self.hook.skipped_ms())
        })
    }

    /// The time of day. It can still step, so it is only for comparing with the schedule.
    pub fn now(&self) -> UnixMs {
        self.time_of(self.read())
    }

    /// The time of day at a reading that has just been made.
    pub fn time_of(&self, reading: ClockReading) -> UnixMs {
        self.trust.read().time(reading)
    }

    /// See [`Trust::vouched_ms`].
    pub fn vouched_ms(&self) -> UnixMs {
        let reading = self.read();
        self.trust.read().vouched_ms(reading)
    }

    /// See [`Trust::present_ms`].
    pub fn present_ms(&self) -> Option<UnixMs> {
        let reading = self.read();
        self.trust.read().present_ms(reading)
    }

    pub fn monotonic_ms(&self) -> MonotonicMs {
        gridsum_os::clock::unix_ms(self.context.current()).saturating_add_signed(self.hook.skipped_ms())
    }

    /// The time that is trusted. There is none after a start, until the wall clock has been confirmed.
    pub fn trusted_ms(&self) -> Option<UnixMs> {
        self.trust.read().trusted_ms(self.monotonic_ms())
    }

    /// See [`Trust::offered_ms`].
    pub fn offered_ms(&self) -> Option<UnixMs> {
        self.trust.read().offered_ms(self.monotonic_ms())
    }

    /// Whether a cutoff that the time of day shows may end admission. See [`Trust::is_on_probation`].
    pub fn may_end_admission(&self, has_first_interval_come: impl FnOnce() -> bool) -> bool {
        if !self.trust.read().is_on_probation() {
            return true;
        }
        has_first_interval_come().then(|| self.trust.write().end_probation()).is_some()
    }

    /// See [`Trust::limit_ms`]. Once a machine has booted, the peers that it does not hear may be the ones that saw a jump.
    pub fn limit_ms(&self, record: &Participation) -> UnixMs {
        let now = self.monotonic_ms();
        let limit_ms = self.trust.read().limit_ms(now);
        limit_ms.unwrap_or_else(|| if record.assured_for_ms(now).is_some() { 0 } else { UnixMs::MAX })
    }

    /// See [`Trust::may_be_unset`].
    pub fn may_be_unset(&self, first_opening_ms: UnixMs) -> bool {
        self.trust.read().may_be_unset(self.monotonic_ms(), first_opening_ms)
    }

    /// The wall clock, unless peers have borne out the time from which it has jumped. Without them that time may go by an
    /// uptime that has stood still.
    pub fn witnessed_or_wall_ms(&self) -> UnixMs {
        let (reading, trust) = (self.read(), self.trust.read());
        if trust.is_witnessed() { trust.time(reading) } else { reading.wall_ms }
    }

    /// Reads both clocks.
    pub fn read(&self) -> ClockReading {
        let (monotonic_ms, wall_ms) = self.at_one_moment(|| {
            self.context.wall_ms().saturating_add_signed(self.hook.clock_offset_ms() + self.hook.skipped_ms())
        });
        ClockReading { wall_ms, monotonic_ms }
    }

    /// Reads the monotonic clock and another. If the thread was paused between the two, that would look like a jump, so it
    /// reads them again.
    fn at_one_moment(&self, other: impl Fn() -> u64) -> (MonotonicMs, u64) {
        loop {
            let (monotonic_ms, other_ms) = (self.monotonic_ms(), other());
            if self.monotonic_ms().abs_diff(monotonic_ms) <= 1 {
                return (monotonic_ms, other_ms);
            }
        }
    }
}

/// A kept time at a later uptime, unless it is too old to go by.
fn carried(kept: KeptTime, uptime_ms: u64, monotonic_ms: MonotonicMs) -> Option<ClockReading> {
    let age_ms = uptime_ms.checked_sub(kept.uptime_ms).filter(|age_ms| *age_ms < HOLD_MS)?;
    Some(ClockReading { wall_ms: kept.time.saturating_add(age_ms), monotonic_ms })
}

#[cfg(test)]
mod tests {
    use super::trust::ClockEvidence;
    use super::*;
    use crate::worker::tests::changes::wrong_clocks::Offset;
    use commonware_runtime::deterministic::Runner;
    use commonware_runtime::{Runner as _, Supervisor};

    const DAY_MS: u64 = 86_400_000;

    /// Each process finds the clock a day ahead of the time that the first left, and in the first interval.
    #[test]
    fn a_probation_outlasts_restarts_until_the_first_interval_is_known_to_have_come() {
        let folder = tempfile::tempdir().unwrap();
        let record =
            Participation::open(folder.path().join("record"), Some(&folder.path().join("run")), None)
                .unwrap();
        record.keep_time(KeptTime { time: 0, uptime_ms: record.uptime_ms(0) });
        Runner::default().start(async |context| {
            let run = |has_come: bool| {
                let hook = Arc::new(Offset(DAY_MS.cast_signed().into()));
                let clock = WorkerClock::new(context.child("clock"), hook, &record);
                let now = clock.read();
                let peers = vec![(PeerClock { wall_ms: now.wall_ms, trusted_ms: None }, now.monotonic_ms); 6];
                let (meters_agree, outage_ms, first_opening_ms) = (false, 0, DAY_MS);
                let evidence = ClockEvidence {
                    peers,
                    witnesses: 3,
                    quorum: 5,
                    meters_agree,
                    outage_ms,
                    first_opening_ms,
                };
                clock.trust.write().review(now, &evidence);
                let may_end = clock.may_end_admission(|| has_come);
                clock.bequeath(&record);
                may_end
            };
            assert_eq!([false, false, true, false].map(run), [false, false, true, true]);
        });
    }
}
