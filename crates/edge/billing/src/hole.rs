//! Days between two calendars that have none. Their energy is on no bill.

use crate::civil;
use gridsum_protocol::Interval;
use gridsum_protocol::billing::{Calendar, STAY_DAYS_MIN};
use jiff::civil::Date;
use std::fmt;
use std::ops::{Range, RangeInclusive};

/// A run of days without a calendar.
pub struct Hole {
    /// Its intervals.
    pub intervals: Range<Interval>,
    /// Its days. A change of the time zone can leave just some hours of one.
    pub days: RangeInclusive<Date>,
}

impl Hole {
    /// What lies between two calendars, if anything does.
    pub fn between(before: &Calendar, after: &Calendar) -> Result<Option<Self>, jiff::Error> {
        let intervals = before.period().end..after.first;
        let first = civil::start(before, intervals.start)?.date();
        let days = first..=civil::start(after, after.first)?.date().yesterday()?.max(first);
        Ok((!intervals.is_empty()).then_some(Self { intervals, days }))
    }

    /// Whether it is long enough for a calendar.
    pub fn has_room(&self) -> bool {
        self.days.start().duration_until(*self.days.end()).as_hours() / 24 + 1 >= STAY_DAYS_MIN.into()
    }
}

impl fmt::Display for Hole {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} to {}", self.days.start(), self.days.end())
    }
}
