//! A total as one row of a table, for people and spreadsheets. A row carries no proof.

use crate::estimate::{Classes, Estimate};
use crate::roster::DISTRICT_NAME_MAX;
use crate::schedule::Schedule;
use crate::totals::{Outcome, Publication, Refusal, Statement};
use crate::{Interval, UnixMs};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// One district's total in one interval, or the system's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Row {
    /// The interval's number.
    #[cfg_attr(feature = "openapi", schema(value_type = u64))]
    pub interval: Interval,
    /// When the interval starts.
    #[cfg_attr(feature = "openapi", schema(value_type = String, format = DateTime))]
    pub start_utc: Timestamp,
    /// When it ends.
    #[cfg_attr(feature = "openapi", schema(value_type = String, format = DateTime))]
    pub end_utc: Timestamp,
    /// The district's name; none for the system.
    pub district: Option<String>,
    /// Net energy in watt-hours, negative for export; none if the total was refused.
    pub net_wh: Option<i64>,
    /// Why the total was refused, if it was.
    pub refusal: Option<Refusal>,
    /// How many meters were counted.
    pub counted_meters: u64,
    /// How many are enrolled.
    pub enrolled_meters: u64,
    /// An estimate, which nobody has signed, of the net energy of all enrolled meters. It takes the missing ones to
    /// be like the others. None in an outage, or where the load is plainly not that of homes.
    pub estimate_wh: Option<i64>,
    /// The truth is then within so many watt-hours of the estimate, at least 9 times in 10. That holds only where no
    /// meter is industrial, which a total does not show. So if any are missing, it is given only with `homes_only`.
    pub estimate_margin_wh: Option<i64>,
}

impl Row {
    /// The names of the fields, in order.
    pub const COLUMNS: [&str; 10] = [
        "interval",
        "start_utc",
        "end_utc",
        "district",
        "net_wh",
        "refusal",
        "counted_meters",
        "enrolled_meters",
        "estimate_wh",
        "estimate_margin_wh",
    ];

    /// Flattens one of a publication's statements.
    pub fn new(
        schedule: &Schedule,
        publication: &Publication,
        statement: &Statement,
        classes: Classes,
    ) -> Self {
        let parts = if statement.district.is_none() { publication.districts() } else { &[] };
        Self::of_parts(schedule, publication.interval(), statement, parts, classes)
    }

    /// Flattens a total that covers these districts.
    pub fn of_parts<'a>(
        schedule: &Schedule,
        interval: Interval,
        statement: &Statement,
        parts: impl IntoIterator<Item = &'a Statement>,
        classes: Classes,
    ) -> Self {
        let estimate = Estimate::of(statement, parts, classes);
        Self {
            interval,
            start_utc: utc(schedule.start(interval)),
            end_utc: utc(schedule.close(interval)),
            district: statement.district.clone(),
            net_wh: statement.wh(),
            refusal: match statement.outcome {
                Outcome::Published { .. } => None,
                Outcome::Refused { reason } => Some(reason),
            },
            counted_meters: statement.counted,
            enrolled_meters: statement.enrolled,
            estimate_wh: estimate.map(|it| it.wh),
            estimate_margin_wh: estimate.and_then(|it| it.margin_wh),
        }
    }
}

/// A name that is no district's.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("there is no district {name:?}{}", nearest.as_ref().map_or(".".into(), |near| format!("; is it {near:?}?")))]
pub struct UnknownDistrict {
    name: String,
    nearest: Option<String>,
}

impl UnknownDistrict {
    /// Looks among an interval's districts for the one that was meant.
    pub fn new(name: &str, publication: &Publication) -> Self {
        let name: String = name.chars().take(DISTRICT_NAME_MAX).collect();
        let known = publication.districts().iter().flat_map(|statement| statement.district.as_deref());
        Self { nearest: nearest_district(&name, known).map(Into::into), name }
    }
}

/// The known name that another is most likely a slip for, if any is close.
pub fn nearest_district<'a>(name: &str, known: impl IntoIterator<Item = &'a str>) -> Option<&'a str> {
    let lowered = name.to_lowercase();
    let slips = |known: &'a str| (strsim::osa_distance(&lowered, &known.to_lowercase()), known);
    known.into_iter().map(slips).min().filter(|(slips, _)| 3 * slips <= name.len()).map(|(_, known)| known)
}

/// A moment as a date and time. Those after the year 9999 become its end.
pub fn utc(moment: UnixMs) -> Timestamp {
    i64::try_from(moment).ok().and_then(|ms| Timestamp::from_millisecond(ms).ok()).unwrap_or(Timestamp::MAX)
}
