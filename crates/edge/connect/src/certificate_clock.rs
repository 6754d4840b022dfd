//! The time by which this process checks certificates' dates.
//!
//! It is the wall clock's, until a gateway has proof that this is wrong. Like that clock, it is one for the whole process.

use gridsum_os::clock::{monotonic_ms, wall_ms};
use gridsum_protocol::UnixMs;
use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

/// How far the time is ahead of the monotonic clock, once it has been set.
static OFFSET_MS: Mutex<Option<i64>> = Mutex::new(None);

/// How it is set. A connection that was opened under another setting may have taken a certificate that is out of date.
pub(crate) fn offset_ms() -> Option<i64> {
    *OFFSET_MS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// What it shows.
pub fn now_ms() -> UnixMs {
    offset_ms().map_or_else(wall_ms, |it| monotonic_ms().saturating_add_signed(it))
}

/// From now on it runs from this time, along the monotonic clock. Whoever chooses the time can revive expired certificates.
pub fn set(time_ms: UnixMs) {
    *OFFSET_MS.lock().unwrap_or_else(PoisonError::into_inner) = time_ms.checked_signed_diff(monotonic_ms());
}

/// What TLS asks for the time.
#[derive(Debug)]
pub(crate) struct Provider;

impl TimeProvider for Provider {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_millis(now_ms())))
    }
}
