//! The committee's totals.

use super::{Clock, Store, storable};
use anyhow::{Context, ensure};
use gridsum_protocol::totals::{Outcome, Publication, Refusal};
use gridsum_protocol::{Interval, wire};
use sqlx::AssertSqlSafe;
use std::ops::Range;

const NEXT: &str = "SELECT COALESCE(MAX(interval_number) + 1, 0) FROM publications";
const COLUMNS: &str = "interval_number, district, net_wh, refusal, counted_meters, enrolled_meters";
/// About so many totals are held against their publications at a time.
const CHECKED_AT_ONCE: u64 = 16_000;

/// The values of [`COLUMNS`].
type Row = (i64, String, Option<i64>, Option<String>, i64, i64);

impl Store {
    /// The first interval whose totals are not stored. All before it are.
    pub async fn next_interval(&self) -> anyhow::Result<Interval> {
        Ok(sqlx::query_scalar::<_, i64>(NEXT).fetch_one(&self.pool).await? as Interval)
    }

    /// Stores consecutive publications, which the caller has verified. It passes over those that are stored.
    pub async fn add_totals(&self, publications: &[Publication], clock: &Clock) -> anyhow::Result<()> {
        let mut writer = self.writer().await?;
        let next = sqlx::query_scalar::<_, i64>(NEXT).fetch_one(writer.sql()).await? as Interval;
        let new = &publications[publications.partition_point(|it| it.interval() < next)..];
        let intervals = next..next + new.len() as u64;
        ensure!(new.iter().map(Publication::interval).eq(intervals.clone()), "totals must come in order");

        writer.label(intervals, clock).await?;
        writer
            .insert("publications", "interval_number, publication", new, |query, publication| {
                query.bind(publication.interval() as i64).bind(wire::encode_versioned(publication))
            })
            .await?;
        let totals = Vec::from_iter(new.iter().flat_map(rows));
        writer
            .insert("totals", COLUMNS, &totals, |query, row| {
                let (interval, district, wh, refusal, counted, enrolled) = row.clone();
                query.bind(interval).bind(district).bind(wh).bind(refusal).bind(counted).bind(enrolled)
            })
            .await?;
        writer.commit().await
    }

    /// Fails unless the totals that are stored of these intervals are those of their publications.
    pub(crate) async fn check_totals(&self, intervals: Range<Interval>) -> anyhow::Result<()> {
        let end = self.next_interval().await?.min(intervals.end);
        let (mut next, mut step) = (intervals.start, 1);
        while next < end {
            let (from, until) = (next, end.min(next + step));
            let damaged = || {
                format!("a stored total of intervals {from} to {} is damaged; restore a backup", until - 1)
            };
            let which = format!("WHERE interval_number >= {from} AND interval_number < {until}");
            let sql = format!("SELECT publication FROM publications {which}");
            let query = sqlx::query_scalar::<_, Vec<u8>>(AssertSqlSafe(sql)).persistent(false);
            let (publications, mut signed) = (query.fetch_all(&self.pool).await?, Vec::new());
            for bytes in &publications {
                signed.extend(rows(&wire::decode_versioned(bytes).with_context(damaged)?));
            }
            // Of two names that are stored alike, the first has the row.
            signed.sort_by(|one, other| (one.0, &one.1).cmp(&(other.0, &other.1)));
            signed.dedup_by(|one, other| (one.0, &one.1) == (other.0, &other.1));
            let sql = format!("SELECT {COLUMNS} FROM totals {which}");
            let query = sqlx::query_as::<_, Row>(AssertSqlSafe(sql)).persistent(false);
            let mut stored = query.fetch_all(&self.pool).await?;
            stored.sort_unstable();
            ensure!(publications.len() as u64 == until - from && stored == signed, damaged());
            (next, step) = (until, (CHECKED_AT_ONCE * step / signed.len().max(1) as u64).clamp(1, 32));
        }
        Ok(())
    }
}

fn rows(publication: &Publication) -> impl Iterator<Item = Row> {
    publication.statements.iter().map(|total| {
        let refusal = match total.outcome {
            Outcome::Published { .. } => None,
            Outcome::Refused { reason: Refusal::TooFewMeters } => Some("too_few_meters"),
            Outcome::Refused { reason: Refusal::LowCoverage } => Some("low_coverage"),
            Outcome::Refused { reason: Refusal::Disowned } => Some("disowned"),
        };
        let district = storable(total.district.as_deref().unwrap_or_default());
        let (counted, enrolled) = (total.counted as i64, total.enrolled as i64);
        (publication.interval() as i64, district, total.wh(), refusal.map(String::from), counted, enrolled)
    })
}
