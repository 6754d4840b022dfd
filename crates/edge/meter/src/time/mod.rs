//! What a meter knows of the time: by its own clock, which others may set, and by the operators' word.

pub(crate) mod ceiling;
pub(crate) mod clock_history;
pub(crate) mod dating;
pub(crate) mod floor;
pub(crate) mod poller;
pub(crate) mod steady_clock;

/// The uptime may gain on a right clock by the time that has passed, divided by this number. That is enough for an RC
/// oscillator.
pub(crate) const DRIFT_PARTS: u64 = 32;
