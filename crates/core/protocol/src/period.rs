//! Hours, days and months by local time, and the intervals in them. An interval belongs where it starts.

use crate::Interval;
use crate::schedule::Schedule;
use alloc::string::{String, ToString};
use core::ops::Range;
use core::str::FromStr;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp, ToSpan};
use serde::{Deserialize, Serialize};

const HOUR_S: i64 = 3600;

/// How long a period is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(rename_all = "lowercase")]
pub enum Per {
    /// When the clocks go back, the hour that comes twice is two periods. A change within an hour cuts it short.
    Hour,
    /// From midnight to midnight, which may be 23 or 25 hours.
    Day,
    /// A calendar month.
    Month,
}

impl Per {
    /// The period that holds a moment. At the ends of the calendar it is cut short.
    pub fn around(self, moment: Timestamp, zone: &TimeZone) -> Range<Timestamp> {
        let date = zone.to_datetime(moment).date();
        let (first, length) = match self {
            Self::Day => (date, 1.day()),
            Self::Month => (date.first_of_month(), 1.month()),
            Self::Hour => {
                let offset = zone.to_offset(moment);
                let past_s = (moment.as_second() + i64::from(offset.seconds())).rem_euclid(HOUR_S);
                let start = Timestamp::from_second(moment.as_second() - past_s).unwrap_or(Timestamp::MIN);
                let end = start.checked_add(SignedDuration::from_secs(HOUR_S)).unwrap_or(Timestamp::MAX);
                let change = zone.following(start).map(|it| it.timestamp()).next().filter(|at| *at < end);
                return match change.filter(|at| zone.to_offset(*at) != zone.to_offset(start)) {
                    Some(at) if at <= moment => at..end,
                    Some(at) => start..at,
                    None => start..end,
                };
            }
        };
        let end = first.checked_add(length).and_then(|next| zone.to_timestamp(next.into()));
        zone.to_timestamp(first.into()).unwrap_or(Timestamp::MIN)..end.unwrap_or(Timestamp::MAX)
    }

    /// The whole periods that a stretch of time touches.
    pub fn widen(self, times: Range<Timestamp>, zone: &TimeZone) -> Range<Timestamp> {
        let last = self.around(times.end, zone);
        self.around(times.start, zone).start..if last.start == times.end { last.start } else { last.end }
    }

    /// As in `2027-01-31T18:00+01:00`, `2027-01-31` and `2027-01`.
    pub fn name(self, start: Timestamp, zone: &TimeZone) -> String {
        let format = match self {
            Self::Hour => "%Y-%m-%dT%H:%M%:z",
            Self::Day => "%Y-%m-%d",
            Self::Month => "%Y-%m",
        };
        start.to_zoned_datetime(zone.clone()).strftime(format).to_string()
    }
}

/// One end of a range, as a person gives it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", untagged)]
pub enum Moment {
    /// A time with its offset.
    Exact(Timestamp),
    /// A time without one, or a date, which stands for its midnight.
    Local(DateTime),
}

impl Moment {
    /// When this is in a zone. Of a time that comes twice, the first.
    pub fn at(self, zone: &TimeZone) -> Timestamp {
        match self {
            Self::Exact(moment) => moment,
            Self::Local(time) => zone.to_timestamp(time).unwrap_or(if time.year() < 0 {
                Timestamp::MIN
            } else {
                Timestamp::MAX
            }),
        }
    }
}

impl FromStr for Moment {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        // A local time would drop a zone in brackets.
        let local = || text.parse().ok().filter(|_| !text.contains('[')).map(Self::Local);
        let moment = text.parse().ok().map(Self::Exact).or_else(local);
        moment.ok_or("expected a date like 2027-01-31, or a time like 2027-01-31T18:00Z")
    }
}

impl TryFrom<String> for Moment {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl Schedule {
    /// The intervals that start in a stretch of time.
    pub fn intervals_in(&self, times: &Range<Timestamp>) -> Range<Interval> {
        let first_from = |moment| self.slot_from(moment).max(0).try_into().unwrap_or(Interval::MAX);
        first_from(times.start)..first_from(times.end)
    }

    /// How many there would be, had the timetable no beginning.
    pub fn slots_in(&self, times: &Range<Timestamp>) -> u64 {
        (self.slot_from(times.end) - self.slot_from(times.start)).try_into().unwrap_or(0)
    }

    fn slot_from(&self, moment: Timestamp) -> i128 {
        const NS_PER_MS: i128 = 1_000_000;
        let before_close_ns = i128::from(self.first_close_ms) * NS_PER_MS - moment.as_nanosecond();
        1 - before_close_ns.div_euclid(i128::from(self.interval_ms) * NS_PER_MS)
    }
}
