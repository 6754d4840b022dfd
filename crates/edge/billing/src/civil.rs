//! A calendar's intervals as dates and times of day.

use gridsum_protocol::Interval;
use gridsum_protocol::billing::{Calendar, Stay};
use gridsum_protocol::row::utc;
use jiff::civil::Date;
use jiff::{ToSpan, ZonedDateTime};
use std::ops::RangeInclusive;

/// When an interval of the period starts, in the calendar's time zone.
pub fn start(calendar: &Calendar, interval: Interval) -> Result<ZonedDateTime, jiff::Error> {
    let since_ms = interval.saturating_sub(calendar.first).saturating_mul(calendar.interval_ms);
    utc(calendar.start_ms.saturating_add(since_ms)).in_tz(&calendar.time_zone)
}

/// The first and the last day of a stay.
pub fn dates(calendar: &Calendar, stay: Stay) -> Result<RangeInclusive<Date>, jiff::Error> {
    let first = start(calendar, calendar.first)?.date();
    let day = |number: u8| first.checked_add(i32::from(number).days());
    Ok(day(stay.from_day)?..=day(stay.until_day.saturating_sub(1))?)
}

/// The whole period as a stay.
pub fn whole(calendar: &Calendar) -> Stay {
    Stay { from_day: 0, until_day: calendar.days.len().try_into().unwrap_or(u8::MAX) }
}
