//! The wall clock, which the committee's schedule follows.

use gridsum_protocol::UnixMs;
use std::time::UNIX_EPOCH;

/// The time by this machine's clock.
pub fn now_ms() -> UnixMs {
    UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_millis() as UnixMs)
}
