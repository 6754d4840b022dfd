//! Which meters the committee does not count, and since when. It shows who may be away, so it stays in the office.

use super::{Store, Writer, list, signed};
use futures::{Stream, TryStreamExt};
use gridsum_protocol::committee::Terms;
use gridsum_protocol::label::Label;
use gridsum_protocol::roster::Enrolment;
use gridsum_protocol::{Interval, MeterId};
use serde::Serialize;
use sqlx::AssertSqlSafe;
use std::collections::HashMap;

pub(super) const SCHEMA: &str = include_str!("silences.sql");
const METERS_AT_ONCE: usize = 4096;

/// One row of the view `silent_meters`, which `docs/runbooks.md` describes.
#[derive(Debug, Serialize)]
#[allow(missing_docs, reason = "they are the view's columns")]
pub struct Silent {
    pub meter: String,
    pub district: String,
    pub reason: String,
    pub since_interval: i64,
    pub since_utc: Option<String>,
    pub last_counted_interval: Option<i64>,
    pub silent_seconds: i64,
    pub unread_intervals: i64,
}

impl Store {
    /// The newest interval whose list has been read, and when that began.
    pub async fn newest_list(&self) -> anyhow::Result<Option<(Interval, String)>> {
        let query = sqlx::query_as(
            "SELECT newest, start_utc FROM newest_list JOIN intervals ON interval_number = newest",
        );
        Ok(query
            .fetch_optional(&self.pool)
            .await?
            .map(|(newest, start): (i64, _)| (newest as Interval, start)))
    }

    /// The meters that have been silent for so long, the longest first.
    pub fn silent<'a>(
        &'a self,
        seconds: u64,
        district: Option<&'a str>,
    ) -> impl Stream<Item = sqlx::Result<Silent>> + Unpin + 'a {
        let sql = "SELECT meter, district, reason, since_interval, since_utc, last_counted_interval, silent_seconds,
                          unread_intervals
                   FROM silent_meters WHERE silent_seconds >= $1 AND $2 IN (district, '') ORDER BY since_interval, meter";
        type Columns = (i64, String, String, i64, Option<String>, Option<i64>, i64, i64);
        let query = sqlx::query_as::<_, Columns>(sql).bind(seconds as i64).bind(district.unwrap_or_default());
        query.fetch(&self.pool).map_ok(|row| Silent {
            meter: Label(row.0.cast_unsigned()).to_string(),
            district: row.1,
            reason: row.2,
            since_interval: row.3,
            since_utc: row.4,
            last_counted_interval: row.5,
            silent_seconds: row.6,
            unread_intervals: row.7,
        })
    }

    /// The districts of the newest list.
    pub async fn listed_districts(&self) -> anyhow::Result<Vec<String>> {
        let sql = "SELECT district FROM totals WHERE interval_number = (SELECT newest FROM newest_list) AND district <> ''";
        Ok(sqlx::query_scalar(sql).fetch_all(&self.pool).await?)
    }

    /// How many meters have been silent for so long.
    pub(crate) async fn count_silent(&self, seconds: i64) -> anyhow::Result<u64> {
        let sql = "SELECT COUNT(*) FROM newest_list, silences WHERE (newest + 1 - since_interval) * interval_ms >= $1";
        Ok(sqlx::query_scalar::<_, i64>(sql).bind(seconds * 1000).fetch_one(&self.pool).await? as u64)
    }

    /// Of the newest totals: the meters that are enrolled, those that are counted, and how many districts that are
    /// large enough for a total have none or count under 90%.
    pub(crate) async fn coverage(&self) -> anyhow::Result<[u64; 3]> {
        let sql = "SELECT CAST(COALESCE(SUM(enrolled_meters), 0) AS BIGINT), CAST(COALESCE(SUM(counted_meters), 0) AS BIGINT),
                          COUNT(CASE WHEN enrolled_meters >= $1 AND (net_wh IS NULL OR 10 * counted_meters < 9 * enrolled_meters)
                                THEN 1 END)
                   FROM totals WHERE interval_number = (SELECT MAX(interval_number) FROM publications) AND district <> ''";
        let query = sqlx::query_as(sql).bind(i64::from(gridsum_protocol::cover::METERS_MIN));
        let (enrolled, counted, thin): (i64, i64, i64) = query.fetch_one(&self.pool).await?;
        Ok([enrolled, counted, thin].map(i64::cast_unsigned))
    }

    /// An interval's meters, in rising order.
    pub(crate) async fn enrolled(&self, interval: Interval) -> anyhow::Result<Vec<MeterId>> {
        let sql = "SELECT meter FROM enrolments WHERE from_interval <= $1 AND (until_interval IS NULL OR until_interval > $1)";
        let rows = sqlx::query_scalar(sql).bind(interval as i64).fetch(&self.pool);
        let mut meters: Vec<_> = rows.map_ok(i64::cast_unsigned).try_collect().await?;
        meters.sort_unstable();
        Ok(meters)
    }

    /// A meter's row in an interval.
    pub(crate) async fn enrolment(
        &self,
        meter: MeterId,
        interval: Interval,
    ) -> anyhow::Result<Option<Enrolment>> {
        let all = self.sound_enrolments(&[meter]).await?;
        Ok(all.get(&meter).and_then(|rows| rows.during(interval..interval + 1).next()).map(|row| Enrolment {
            meter,
            class: row.class,
            signing_key: row.signing_key,
            exchange_key: row.exchange_key,
        }))
    }

    /// Notes the meters that an interval's list lacks, in rising order, and the proven faults of any of them. Lists
    /// between the newest and this one count as unread.
    pub(crate) async fn add_list(
        &self,
        terms: &Terms,
        interval: Interval,
        missing: &[MeterId],
        faults: &HashMap<MeterId, &'static str>,
    ) -> anyhow::Result<()> {
        let (mut writer, now) = (self.writer().await?, interval as i64);
        let before: Option<i64> =
            sqlx::query_scalar("SELECT newest FROM newest_list").fetch_optional(writer.sql()).await?;
        if before >= Some(now) {
            return Ok(());
        }
        let rows = sqlx::query_scalar("SELECT meter FROM silences").fetch(writer.sql());
        let mut silent: Vec<_> = rows.map_ok(i64::cast_unsigned).try_collect().await?;
        silent.sort_unstable();
        for back in without(&silent, missing).chunks(METERS_AT_ONCE) {
            writer
                .run(format!("DELETE FROM silences WHERE meter IN ({})", list(back.iter().copied())))
                .await?;
        }
        let before = before.unwrap_or(-1);
        if let unread @ 1.. = now - before - 1 {
            writer.run(format!("UPDATE silences SET unread_intervals = unread_intervals + {unread}")).await?;
        }
        for fallen in without(missing, &silent).chunks(METERS_AT_ONCE) {
            // One that was enrolled at the list before, and has no row, was on that list.
            let sql = format!(
                "INSERT INTO silences
                 SELECT meter, {now}, CASE WHEN MIN(from_interval) <= {before} THEN {before} END,
                        {now} - CASE WHEN MIN(from_interval) <= {before} THEN {before} + 1 ELSE MIN(from_interval) END, NULL
                 FROM enrolments WHERE meter IN ({}) AND (until_interval IS NULL OR until_interval > {before}) GROUP BY meter",
                list(fallen.iter().copied())
            );
            writer.run(sql).await?;
        }
        for (meter, fault) in faults {
            let query = sqlx::query("UPDATE silences SET fault = $1 WHERE meter = $2");
            query.bind(*fault).bind(signed(*meter)).execute(writer.sql()).await?;
        }
        // In a rehearsal, a silence is dated by the first calendar, and so is measured by it too.
        let periods = super::periods::all(writer.sql()).await.unwrap_or_default();
        let interval_ms = periods.first().map_or(terms.schedule.interval_ms, |it| it.calendar.interval_ms);
        let notice = terms.notice_intervals;
        writer
            .run(format!(
                "DELETE FROM newest_list; INSERT INTO newest_list VALUES ({now}, {notice}, {interval_ms})"
            ))
            .await?;
        writer.commit().await
    }
}

impl Writer {
    /// For SQL with nothing but numbers written into it.
    async fn run(&mut self, sql: String) -> anyhow::Result<()> {
        Ok(sqlx::raw_sql(AssertSqlSafe(sql)).execute(self.sql()).await.map(drop)?)
    }
}

/// Those of `all` that are not among `others`. Both are in rising order.
pub(crate) fn without(all: &[MeterId], others: &[MeterId]) -> Vec<MeterId> {
    let mut others = others.iter().peekable();
    let is_absent = |meter: &&MeterId| {
        while others.next_if(|other| other < meter).is_some() {}
        others.peek() != Some(meter)
    };
    all.iter().filter(is_absent).copied().collect()
}
