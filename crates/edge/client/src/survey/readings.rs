//! Whether readings are arriving. This part of a survey rests on signed totals, so no two operators can fake it.

use super::PATIENCE;
use crate::reader::{Reader, Which};
use crate::server_text::printable;
use gridsum_protocol::Interval;
use gridsum_protocol::outage::{Coverage, OVERALL_LOW_PERCENT};
use serde::Serialize;
use std::fmt;
use std::time::Duration;
use tokio::time::timeout;

/// How many districts are named in each condition.
const NAMED_MAX: usize = 5;

/// What one interval's totals show.
#[derive(Debug, Serialize)]
pub struct CoverageHealth {
    /// The interval.
    pub interval: Interval,
    /// How many meters they count, and whether that is an outage.
    #[serde(flatten)]
    pub coverage: Coverage,
}

impl CoverageHealth {
    pub(super) async fn fetch(reader: &Reader, interval: Interval) -> Option<Self> {
        let totals = reader.publication(Which::Interval(interval), Duration::ZERO);
        let totals = timeout(2 * PATIENCE, totals).await.ok()?.ok()?;
        let rule = reader.committee_chain().committee_at(interval).terms().rule();
        Some(Self { interval, coverage: Coverage::of(rule, totals.districts()) })
    }
}

impl fmt::Display for CoverageHealth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Coverage { outage, counted_meters, enrolled_meters, low, silenced, thin, too_small } =
            &self.coverage;
        if *outage {
            write!(f, "OUTAGE: readings are being lost. ")?;
        }
        write!(f, "Interval {} counted {counted_meters} of {enrolled_meters} meters", self.interval)?;
        if *low {
            write!(f, ", which is under {OVERALL_LOW_PERCENT}%")?;
        }
        writeln!(f, ".")?;
        name(f, "No total, for want of readings", silenced)?;
        name(f, "A total over less than half of the meters", thin)?;
        name(f, "Too small for a total, which is no outage", too_small)
    }
}

fn name(f: &mut fmt::Formatter<'_>, heading: &str, districts: &[String]) -> fmt::Result {
    let named: Vec<_> = districts.iter().take(NAMED_MAX).map(|name| printable(name)).collect();
    match districts.len() {
        0 => Ok(()),
        1..=NAMED_MAX => writeln!(f, "{heading}: {}.", named.join(", ")),
        all => writeln!(f, "{heading}: {} and {} more.", named.join(", "), all - NAMED_MAX),
    }
}
