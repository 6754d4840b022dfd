//! This machine's clocks.

use gridsum_meter::home::{Home, HomeError, Records};
use gridsum_meter::{Meter, Sample, SteadyClock};
use gridsum_protocol::UnixMs;
use rustix::time::{ClockId, clock_gettime};
use std::borrow::BorrowMut;
use std::sync::{LazyLock, Mutex, PoisonError};
use std::time::Duration;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
/// What a container adds to the uptime. Older kernels have no such file, and add nothing.
const UPTIME_OFFSETS: &str = "/proc/self/timens_offsets";
const PAUSE_MAX: Duration = Duration::from_millis(10);
/// The daemon reads the clocks every second. If nobody has for so long, the program was held up.
const UNREAD_MS_MAX: u64 = 3000;

static CLOCK: LazyLock<Mutex<Clock>> = LazyLock::new(Mutex::default);

/// What the readings of the clocks have shown so far.
#[derive(Default)]
pub(crate) struct Clock {
    steady: SteadyClock,
    last_ms: Option<u64>,
    resumed_ms: u64,
}

impl Clock {
    pub fn read(&mut self, wall_ms: UnixMs, uptime_ms: u64) -> ClockReading {
        if self
            .last_ms
            .replace(uptime_ms)
            .is_none_or(|last_ms| uptime_ms.saturating_sub(last_ms) > UNREAD_MS_MAX)
        {
            self.resumed_ms = uptime_ms;
        }
        let (now_ms, steady_ms) = (self.steady.read(wall_ms, uptime_ms), self.steady.steady_ms());
        ClockReading { now_ms, wall_ms, uptime_ms, steady_ms, resumed_ms: self.resumed_ms }
    }
}

/// Notes that the input has not been read for a while, though the clocks were.
pub(crate) fn note_hold_up() {
    CLOCK.lock().unwrap_or_else(PoisonError::into_inner).resumed_ms = uptime_ms();
}

/// The clocks at one moment.
#[derive(Clone, Copy, Default)]
pub(crate) struct ClockReading {
    /// The time to go by: see [`SteadyClock`].
    pub now_ms: UnixMs,
    /// What the wall clock says, and so other programs on this machine.
    pub wall_ms: UnixMs,
    pub uptime_ms: u64,
    /// How long the wall clock has gone without being set, as far as this process has seen.
    pub steady_ms: u64,
    /// The uptime at which the program started, or last went on after a pause, a suspend or a hung disk. Input may have
    /// been waiting then: see [`crate::daemon::backlog`].
    pub resumed_ms: u64,
}

impl ClockReading {
    pub fn now() -> Self {
        let mut clock = CLOCK.lock().unwrap_or_else(PoisonError::into_inner);
        clock.read(gridsum_client::now_ms(), uptime_ms())
    }

    /// How much later another time is.
    pub fn until(self, at_ms: UnixMs) -> Duration {
        Duration::from_millis(at_ms.saturating_sub(self.now_ms))
    }

    /// Converts a time into an uptime, by the present offset between the two clocks. A telegram that was delayed on the
    /// line thus does not look like a step of the clock.
    pub fn uptime_at(self, at_ms: UnixMs) -> u64 {
        self.uptime_ms.wrapping_add(at_ms).wrapping_sub(self.now_ms)
    }
}

/// The time to go by.
pub(crate) fn now_ms() -> UnixMs {
    ClockReading::now().now_ms
}

/// The time since the machine booted, by the one counter that NTP can neither step nor slew. All processes share it.
pub(crate) fn uptime_ms() -> u64 {
    uptime_by(|clock| Duration::try_from(clock_gettime(clock)).unwrap_or_default()).as_millis() as u64
}

/// That counter stands still in a suspend, so the time in suspends is added. A reading from before one would otherwise be
/// dated by what the operators say after it. If the thread was paused between two clocks, they are read again.
fn uptime_by(mut read: impl FnMut(ClockId) -> Duration) -> Duration {
    loop {
        let [before, raw, with_suspends, after] =
            [ClockId::Monotonic, ClockId::MonotonicRaw, ClockId::Boottime, ClockId::Monotonic].map(&mut read);
        if after.saturating_sub(before) <= PAUSE_MAX {
            return raw + with_suspends.saturating_sub(after);
        }
    }
}

/// An id of this boot, which differs from that of every other, and from that of a container with another uptime.
pub(crate) fn boot() -> Option<u64> {
    let complain = |error: &_| {
        tracing::warn!("cannot read {BOOT_ID}: {error}; each restart will cost the interval under way")
    };
    let id = std::fs::read_to_string(BOOT_ID).inspect_err(complain).ok()?;
    Some(Sample::device_of(&(id + &std::fs::read_to_string(UPTIME_OFFSETS).unwrap_or_default())))
}

/// [Ages](Home::age) a folder's readings by this machine's uptime.
pub fn age(home: &Home<impl BorrowMut<Meter<Records>>>) -> Result<(), HomeError> {
    static BOOT: LazyLock<Option<u64>> = LazyLock::new(boot);
    BOOT.map_or(Ok(()), |boot| home.age(boot, uptime_ms()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_uptime_counts_a_suspend_and_neither_a_slew_nor_a_pause() {
        for suspended_s in [0, 3600] {
            // The thread is paused for a second before its fourth read.
            let mut paused_s = [0, 0, 0].into_iter();
            let uptime = uptime_by(|clock| {
                let seconds = match clock {
                    ClockId::MonotonicRaw => 1000,
                    ClockId::Monotonic => 1100,
                    _ => 1100 + suspended_s,
                };
                Duration::from_secs(seconds + paused_s.next().unwrap_or(1))
            });
            assert_eq!(uptime.as_secs(), 1001 + suspended_s);
        }
    }
}
