//! The time zone in which a command reads times that name none.

use jiff::tz::TimeZone;

/// The zone that was given, or else this machine's. A machine that has none set keeps UTC, but a `TZ` that names no zone
/// was meant to be another.
pub fn or_local(given: Option<&TimeZone>) -> anyhow::Result<TimeZone> {
    given.cloned().map_or_else(TimeZone::try_system, Ok).or_else(|_| match std::env::var_os("TZ") {
        Some(name) => {
            anyhow::bail!("TZ is {name:?}, which is no time zone; correct it, or give one with --tz")
        }
        None => Ok(TimeZone::UTC),
    })
}
