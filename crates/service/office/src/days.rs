//! Days as files give them. A database or a spreadsheet often writes a day as the instant of its midnight, in any zone.

use crate::store::Store;
use jiff::civil::{Date, Time};
use jiff::fmt::temporal::Pieces;
use jiff::tz::TimeZone;

/// Reads days of the calendars' time zone. By default that is unknown, and only a day that needs none is read.
#[derive(Default)]
pub struct Days(Option<TimeZone>);

impl Days {
    /// Goes by the newest calendar.
    pub(crate) async fn of(store: &Store) -> anyhow::Result<Self> {
        let zone = store.periods().await?.pop().map(|period| TimeZone::get(&period.calendar.time_zone));
        Ok(Self(zone.transpose()?))
    }

    /// An instant is taken if it is a local midnight, or lies on the local day that it names. A time that gives no
    /// zone may be local or in UTC, and is taken if both give one day.
    pub fn parse(&self, text: &str) -> Result<Date, String> {
        let pieces = Pieces::parse(text).map_err(|_| format!("{text:?} is not a date like 2027-03-15"))?;
        let (written, time) = (pieces.date(), pieces.time().unwrap_or_default());
        let is_zoned = pieces.offset().is_some() || pieces.time_zone_annotation().is_some();
        if !is_zoned && time == Time::midnight() {
            return Ok(written);
        }
        let local = || {
            let own = match pieces.to_numeric_offset() {
                Some(offset) => offset.to_time_zone(),
                None => pieces.to_time_zone().ok()?.unwrap_or(TimeZone::UTC),
            };
            let local = own.to_timestamp(written.to_datetime(time)).ok()?.to_zoned_datetime(self.0.clone()?);
            let is_midnight = local.start_of_day().ok()? == local;
            (local.date() == written || (is_zoned && is_midnight)).then_some(local.date())
        };
        local().ok_or_else(|| {
            format!("{text:?} is a time whose local day is in doubt; give a date like 2027-03-15")
        })
    }
}
