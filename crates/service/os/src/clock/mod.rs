//! The machine's two clocks.
//!
//! The **wall clock** tells the time of day, which the committee's schedule follows. NTP or a person can step it
//! either way, so the difference of two readings is not a duration. Timers, rates and ages go by the **monotonic
//! clock**, which nobody sets: [`std::time::Instant`], or [`monotonic`] where a number is needed.
//!
//! `clippy.toml` refuses the other ways of reading the wall clock, so a search for this module finds every use of it.

mod plausible;

pub use plausible::plausible_ms;

use std::sync::LazyLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// The wall clock. One that is set before 1970 shows 1970.
#[allow(clippy::disallowed_methods, reason = "this is the one place that reads it")]
pub fn wall() -> SystemTime {
    SystemTime::now().max(UNIX_EPOCH)
}

/// The wall clock, in milliseconds since 1970.
pub fn wall_ms() -> u64 {
    unix_ms(wall())
}

/// The monotonic clock. It starts at what the wall clock shows when it is first read, and ignores every later step.
///
/// It has this type because Commonware's timers and rate limiters need it. On Linux it runs on while the machine is
/// suspended, so waking up does not look like a step of the wall clock.
pub fn monotonic() -> SystemTime {
    static ORIGIN: LazyLock<(SystemTime, Duration)> = LazyLock::new(|| (wall(), since_boot()));
    let (time, booted) = *ORIGIN;
    time + since_boot().saturating_sub(booted)
}

/// The monotonic clock in milliseconds. Only the difference of two readings has a meaning.
pub fn monotonic_ms() -> u64 {
    unix_ms(monotonic())
}

/// A reading of either clock, in milliseconds since 1970.
pub fn unix_ms(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

fn since_boot() -> Duration {
    #[cfg(target_os = "linux")]
    let clock = rustix::time::ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    let clock = rustix::time::ClockId::Monotonic;
    rustix::time::clock_gettime(clock).try_into().unwrap_or_default()
}
