//! Lengths of time on the command line.

use jiff::{Span, SpanRelativeTo};
use std::time::Duration;

/// As in `90m`, `12h` or `3d`. A day is 24 hours.
pub fn parse(text: &str) -> Result<Duration, &'static str> {
    let length = text.parse::<Span>().and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()));
    length
        .ok()
        .and_then(|length| length.try_into().ok())
        .ok_or("expected a length of time like 90m, 12h or 3d")
}
