//! Intervals as local hours and days.

use super::writer::Writer;
use gridsum_protocol::Interval;
use gridsum_protocol::billing::Calendar;
use gridsum_protocol::row::utc;
use gridsum_protocol::schedule::Schedule;
use jiff::ZonedDateTime;
use std::ops::Range;

const HOUR_MS: i64 = 3_600_000;
/// Raise it when labels are reckoned otherwise, so that the stored ones are made afresh.
const RULE: u8 = 3;

/// When each interval starts, and in which time zone it is shown.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Clock {
    zone: String,
    /// When interval 0 starts.
    start_ms: u64,
    interval_ms: u64,
}

impl Clock {
    /// Goes by the deployment's first calendar, which in a time lapse also says what times the intervals stand for.
    /// With neither a zone nor a calendar, local time is UTC.
    pub fn new(schedule: &Schedule, calendar: Option<&Calendar>, zone: Option<&str>) -> Self {
        let (start_ms, interval_ms) = calendar.map_or((schedule.start(0), schedule.interval_ms), |it| {
            (it.start_ms.saturating_sub(it.first.saturating_mul(it.interval_ms)), it.interval_ms)
        });
        let zone = zone.or(calendar.map(|calendar| calendar.time_zone.as_str())).unwrap_or("UTC");
        Self { zone: zone.into(), start_ms, interval_ms }
    }

    fn label(&self, interval: Interval) -> Result<Label, jiff::Error> {
        let start = utc(self.start_ms + interval * self.interval_ms).in_tz(&self.zone)?;
        // This time of day may not exist tomorrow.
        let tomorrow = start.date().tomorrow()?.to_zoned_datetime(start.time_zone().clone())?;
        let [day_ms, tomorrow_ms, own_ms] =
            [&start.start_of_day()?, &tomorrow, &start].map(|it| it.timestamp().as_millisecond());
        let hour_ms = own_ms
            - 60_000 * i64::from(start.minute())
            - 1000 * i64::from(start.second())
            - i64::from(start.millisecond());
        // How many intervals start in a span, which their length need not divide.
        let before = |ms: i64| (ms - self.start_ms as i64 - 1).div_euclid(self.interval_ms as i64);
        let hour_intervals = before(hour_ms + HOUR_MS) - before(hour_ms);
        Ok(Label { interval, start, hour_intervals, day_intervals: before(tomorrow_ms) - before(day_ms) })
    }
}

struct Label {
    interval: Interval,
    start: ZonedDateTime,
    hour_intervals: i64,
    day_intervals: i64,
}

impl Writer {
    /// Gives new intervals their local times. If the clock is not the last one used, all earlier ones get theirs afresh.
    pub(super) async fn label(&mut self, mut new: Range<Interval>, clock: &Clock) -> anyhow::Result<()> {
        let name = format!("{} from {} by {}, rule {RULE}", clock.zone, clock.start_ms, clock.interval_ms);
        if self.get("clock").await?.as_ref() != Some(&name) {
            sqlx::query("DELETE FROM intervals").execute(self.sql()).await?;
            self.set("clock", &name).await?;
            new.start = 0;
        }
        let labels = new.map(|interval| clock.label(interval)).collect::<Result<Vec<_>, _>>()?;
        let columns =
            "interval_number, start_utc, start_local, local_hour, local_day, hour_intervals, day_intervals";
        self.insert("intervals", columns, &labels, |query, label| {
            let local = |format| label.start.strftime(format).to_string();
            query
                .bind(label.interval as i64)
                .bind(label.start.timestamp().strftime("%FT%TZ").to_string())
                .bind(local("%FT%T%:z"))
                // The offset tells apart the two hours that have one name when the clocks go back.
                .bind(local("%FT%H:00%:z"))
                .bind(local("%F"))
                .bind(label.hour_intervals)
                .bind(label.day_intervals)
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_hour_and_a_day_are_whole_with_just_the_intervals_that_start_in_them() {
        for minutes in [7, 15, 25, 90] {
            let clock = Clock { zone: "UTC".into(), start_ms: 0, interval_ms: minutes * 60_000 };
            let labels = Vec::from_iter((0..1000).map(|interval| clock.label(interval).unwrap()));
            for own in &labels[..500] {
                let day = || labels.iter().filter(|it| it.start.date() == own.start.date());
                let hour = day().filter(|it| it.start.hour() == own.start.hour());
                assert_eq!(
                    (own.hour_intervals, own.day_intervals),
                    (hour.count() as i64, day().count() as i64)
                );
            }
        }
    }
}
