//! Totals added up by the hour, the day or the month, so that what is missing from a sum cannot be overlooked.

use crate::Interval;
use crate::period::Per;
use crate::row::utc;
use crate::schedule::Schedule;
use crate::totals::Statement;
use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;
use core::ops::Range;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::Serialize;

/// Coverage is kept in these parts of one, so that every implementation rounds it alike.
const MILLION: u64 = 1_000_000;

/// One district's energy in one period, or the system's.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Energy {
    /// By local time, as in `2027-01-31T18:00+01:00`, `2027-01-31` or `2027-01`.
    pub period: String,
    /// When the period starts.
    #[cfg_attr(feature = "openapi", schema(value_type = String, format = DateTime))]
    pub start_utc: Timestamp,
    /// When it ends.
    #[cfg_attr(feature = "openapi", schema(value_type = String, format = DateTime))]
    pub end_utc: Timestamp,
    /// The district's name; none for the system.
    pub district: Option<String>,
    /// Net energy in watt-hours, negative for export; none unless every interval of the period has a total.
    pub net_wh: Option<i64>,
    /// The sum of the totals that there are; none if there are none.
    pub partial_wh: Option<i64>,
    /// The share of the period's readings that are in that sum, from 0 to 1, rounded down.
    pub coverage: f64,
    /// How many intervals the period has.
    pub intervals: u64,
    /// How many of them have a total.
    pub published_intervals: u64,
    /// How many were refused. Any others are yet to come, or are missing.
    pub refused_intervals: u64,
}

impl Energy {
    /// The names of the fields, in order.
    pub const COLUMNS: [&str; 10] = [
        "period",
        "start_utc",
        "end_utc",
        "district",
        "net_wh",
        "partial_wh",
        "coverage",
        "intervals",
        "published_intervals",
        "refused_intervals",
    ];
}

/// Adds up intervals as they come, oldest first. It holds one period at a time.
#[derive(Debug)]
pub struct Adder {
    per: Per,
    zone: TimeZone,
    schedule: Schedule,
    period: Range<Timestamp>,
    districts: BTreeMap<String, Sum>,
    system: Option<Sum>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Sum {
    wh: i128,
    coverage_millionths: u64,
    published: u64,
    refused: u64,
}

impl Adder {
    /// Starts with nothing.
    pub fn new(per: Per, zone: TimeZone, schedule: Schedule) -> Self {
        let period = Timestamp::MIN..Timestamp::MIN;
        Self { per, zone, schedule, period, districts: BTreeMap::new(), system: None }
    }

    /// Takes some of an interval's statements. If it starts a new period, returns the rows of the one before.
    pub fn add<'a>(
        &mut self,
        interval: Interval,
        statements: impl Iterator<Item = &'a Statement>,
    ) -> Vec<Energy> {
        let (start, mut finished) = (utc(self.schedule.start(interval)), Vec::new());
        if !self.period.contains(&start) {
            finished = self.finish();
            self.period = self.per.around(start, &self.zone);
        }
        for statement in statements {
            let sum = match &statement.district {
                Some(name) => self.districts.entry(name.clone()).or_default(),
                None => self.system.get_or_insert_default(),
            };
            sum.add(statement);
        }
        finished
    }

    /// The rows of the period under way: the districts by name, then the system.
    pub fn finish(&mut self) -> Vec<Energy> {
        let districts = core::mem::take(&mut self.districts).into_iter().map(|(name, sum)| (Some(name), sum));
        let sums = districts.chain(self.system.take().map(|sum| (None, sum)));
        let (period, intervals) =
            (self.per.name(self.period.start, &self.zone), self.schedule.slots_in(&self.period));
        let row = |(district, sum): (_, Sum)| {
            let partial_wh = sum.wh.try_into().ok().filter(|_| sum.published > 0);
            Energy {
                period: period.clone(),
                start_utc: self.period.start,
                end_utc: self.period.end,
                district,
                net_wh: partial_wh.filter(|_| sum.published == intervals),
                partial_wh,
                coverage: (sum.coverage_millionths / intervals.max(1)) as f64 / MILLION as f64,
                intervals,
                published_intervals: sum.published,
                refused_intervals: sum.refused,
            }
        };
        sums.map(row).collect()
    }
}

impl Sum {
    fn add(&mut self, statement: &Statement) {
        let Some(wh) = statement.wh() else { return self.refused += 1 };
        self.wh += i128::from(wh);
        self.coverage_millionths +=
            (statement.counted.saturating_mul(MILLION) / statement.enrolled.max(1)).min(MILLION);
        self.published += 1;
    }
}
