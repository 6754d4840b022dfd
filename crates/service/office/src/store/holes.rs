//! Days between two periods that have no calendar.
//!
//! Whether one is still to come only the utility knows, and it may learn that after the next calendar is published.
//! So meters wait before a hole until the calendar comes, or the utility gives the days up.

use super::{Period, Store};
use anyhow::Context;
use gridsum_protocol::Interval;
use gridsum_protocol::billing::STAY_DAYS_MIN;
use jiff::civil::Date;
use std::fmt;
use std::ops::{Range, RangeInclusive};

/// A run of days without a calendar that is long enough for one.
pub struct Hole {
    /// Its intervals.
    pub intervals: Range<Interval>,
    /// Its days.
    pub days: RangeInclusive<Date>,
}

impl Hole {
    /// The setting that gives it up. A calendar that comes all the same leaves other holes, which are judged afresh.
    fn setting(&self) -> String {
        format!("given up {} to {}", self.intervals.start, self.intervals.end)
    }
}

impl fmt::Display for Hole {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} to {}", self.days.start(), self.days.end())
    }
}

impl Store {
    /// The holes between these periods that have not been given up, in order.
    pub async fn holes(&self, periods: &[Period]) -> anyhow::Result<Vec<Hole>> {
        let mut holes = Vec::new();
        for (before, after) in periods.iter().zip(periods.iter().skip(1)) {
            let hole = Hole {
                intervals: before.calendar.period().end..after.calendar.first,
                days: before.last_day.tomorrow()?..=after.first_day.yesterday()?,
            };
            let days = hole.days.start().duration_until(after.first_day).as_hours() / 24;
            let has_room = days >= STAY_DAYS_MIN.into() && !hole.intervals.is_empty();
            if has_room && self.setting(&hole.setting()).await?.is_none() {
                holes.push(hole);
            }
        }
        Ok(holes)
    }

    /// Lets meters pass the hole that includes this day. They can then never state its days.
    pub async fn give_up(&self, day: Date) -> anyhow::Result<Hole> {
        let hole = self.holes(&self.periods().await?).await?.into_iter().find(|it| it.days.contains(&day));
        let hole = hole.with_context(|| {
            format!("no meter waits for a calendar of {day}; `gridsum office status` names the days that they wait for")
        })?;
        let mut writer = self.level_writer().await?;
        writer.set_for_good(&[hole.setting()], hole.to_string()).await?;
        writer.commit().await?;
        Ok(hole)
    }
}
