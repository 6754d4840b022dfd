//! The calendars that the committee has published.

use super::Store;
use anyhow::{Context, ensure};
use gridsum_billing::civil;
use gridsum_protocol::billing::{BANDS_MAX, Calendar, SignedCalendar, Statement, Stay};
use gridsum_protocol::row::utc;
use gridsum_protocol::{Hash, Interval, wire};
use jiff::Timestamp;
use jiff::civil::Date;
use serde::Serialize;
use std::ops::Range;

/// A billing period.
#[derive(Clone, Debug)]
pub struct Period {
    /// Its days and bands.
    pub calendar: Calendar,
    /// The calendar's digest.
    pub digest: Hash,
    /// Its first day.
    pub first_day: Date,
    /// Its last day.
    pub last_day: Date,
    /// The signed calendar, as meters fetch it.
    pub(crate) encoded: Vec<u8>,
    /// How many intervals each band has before each day, and after the last.
    intervals_before: Vec<[u64; BANDS_MAX]>,
}

impl Period {
    fn new(signed: SignedCalendar) -> anyhow::Result<Self> {
        let (encoded, calendar) = (wire::encode_versioned(&signed), signed.calendar);
        let (first_day, last_day) = civil::dates(&calendar, civil::whole(&calendar))?.into_inner();
        let mut so_far = [0; BANDS_MAX];
        let before = |day: usize| {
            let yesterday = calendar.midnight(day.saturating_sub(1))..calendar.midnight(day);
            yesterday.filter_map(|interval| calendar.band(interval)).for_each(|band| so_far[band] += 1);
            so_far
        };
        let intervals_before = (0..=calendar.days.len()).map(before).collect();
        Ok(Self { digest: calendar.digest(), calendar, first_day, last_day, encoded, intervals_before })
    }

    /// The number of one of its days, counted from 0.
    pub fn day(&self, date: Date) -> Option<u8> {
        let number = self.first_day.duration_until(date).as_hours() / 24;
        (self.first_day..=self.last_day).contains(&date).then_some(number as u8)
    }

    /// When one of its intervals starts, by its calendar.
    pub fn start(&self, interval: Interval) -> Timestamp {
        let Calendar { first, start_ms, interval_ms, .. } = self.calendar;
        utc(start_ms.saturating_add(interval.saturating_sub(first).saturating_mul(interval_ms)))
    }

    /// How many intervals each band has in a stay, which must lie in the period.
    pub(crate) fn band_intervals(&self, stay: Stay) -> [u64; BANDS_MAX] {
        let [from, until] =
            [stay.from_day, stay.until_day].map(|day| &self.intervals_before[usize::from(day)]);
        std::array::from_fn(|band| until[band] - from[band])
    }

    /// How many intervals a statement's figures cover.
    pub(crate) fn metered_intervals(&self, statement: &Statement) -> u64 {
        let stay = self.calendar.intervals(statement.stay);
        if statement.is_blank() {
            0
        } else {
            (stay.end - stay.start).saturating_sub(statement.unmetered.into())
        }
    }

    /// What names it in the tables.
    pub(crate) fn key(&self) -> i64 {
        self.calendar.first as i64
    }
}

/// How much of a period is in the store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Progress {
    /// Its first day.
    pub first_day: Date,
    /// Its last day.
    pub last_day: Date,
    /// The names of its bands, with a space between.
    pub bands: String,
    /// How many intervals it has.
    pub intervals: u64,
    /// How many of those have their totals.
    pub stored_intervals: u64,
    /// How many meters were enrolled during it.
    pub meters: u64,
    /// How many meters have sent a statement.
    pub stating_meters: u64,
    /// Whether it is the period that is settled when none is named: the latest for which most meters have stated, or
    /// failing that the one with the most statements. A few hacked meters cannot choose it.
    pub is_default: bool,
}

impl Store {
    /// How far each period has come, in order.
    pub async fn progress(&self) -> anyhow::Result<Vec<Progress>> {
        let mut all = Vec::new();
        for period in self.periods().await? {
            all.push(self.progress_of(&period).await?);
        }
        let rank =
            |it: &&mut Progress| if 2 * it.stating_meters > it.meters { u64::MAX } else { it.stating_meters };
        if let Some(default) = all.iter_mut().filter(|it| it.stating_meters > 0).max_by_key(rank) {
            default.is_default = true;
        }
        Ok(all)
    }

    /// How far one period has come. It does not say whether that is the default.
    pub(crate) async fn progress_of(&self, period: &Period) -> anyhow::Result<Progress> {
        let sql = "SELECT (SELECT COUNT(DISTINCT meter) FROM statements WHERE period = $1),
                          (SELECT COUNT(DISTINCT meter) FROM enrolments
                           WHERE from_interval < $2 AND COALESCE(until_interval, $2) > $1)";
        let Range { start, end } = period.calendar.period();
        let query = sqlx::query_as::<_, (i64, i64)>(sql).bind(start as i64).bind(end as i64);
        let (stating_meters, meters) = query.fetch_one(&self.pool).await?;
        Ok(Progress {
            first_day: period.first_day,
            last_day: period.last_day,
            bands: period.calendar.names.join(" "),
            intervals: end - start,
            stored_intervals: self.next_interval().await?.clamp(start, end) - start,
            meters: meters as u64,
            stating_meters: stating_meters as u64,
            is_default: false,
        })
    }

    /// How many meters have sent a statement for a period that is not blank, and is believed at least in part.
    pub(crate) async fn believed_meters(&self, period: &Period) -> anyhow::Result<u64> {
        let sql = "SELECT COUNT(DISTINCT meter) FROM statements WHERE period = $1 AND believed_intervals > 0";
        Ok(sqlx::query_scalar::<_, i64>(sql).bind(period.key()).fetch_one(&self.pool).await? as u64)
    }

    /// Every period, in order.
    pub async fn periods(&self) -> anyhow::Result<Vec<Period>> {
        all(&self.pool).await
    }

    /// Stores a calendar that the caller has verified. A second copy replaces the first one's signatures.
    pub async fn add_calendar(&self, signed: SignedCalendar) -> anyhow::Result<()> {
        let (period, mut writer) = (Period::new(signed)?, self.writer().await?);
        let sql = "INSERT INTO periods VALUES ($1, $2, $3, $4, $5)
                   ON CONFLICT (period) DO UPDATE SET calendar = excluded.calendar WHERE periods.digest = excluded.digest";
        sqlx::query(sql)
            .bind(period.key())
            .bind(period.first_day.to_string())
            .bind(period.last_day.to_string())
            .bind(period.digest.to_string())
            .bind(period.encoded)
            .execute(writer.sql())
            .await?;
        writer.commit().await
    }
}

pub(super) async fn all(
    executor: impl sqlx::Executor<'_, Database = sqlx::Any>,
) -> anyhow::Result<Vec<Period>> {
    let query = sqlx::query_as("SELECT period, digest, calendar FROM periods ORDER BY period");
    let decode = |(key, digest, bytes): &(i64, String, Vec<u8>)| {
        let signed: SignedCalendar = wire::decode_versioned(bytes)?;
        let is_sound =
            signed.calendar.first as i64 == *key && signed.calendar.digest().to_string() == *digest;
        ensure!(is_sound, "that of period {key} does not match its row");
        Period::new(signed)
    };
    let periods: anyhow::Result<_> = query.fetch_all(executor).await?.iter().map(decode).collect();
    periods.context("a calendar in the database is damaged; restore a backup")
}
