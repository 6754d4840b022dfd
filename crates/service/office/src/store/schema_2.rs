//! Takes a database of schema 2 to schema 5, which adds checksums, a copy of the moves and a field to each statement.
//!
//! No figure changes, and no statement is judged again. Each keeps the signature that its meter made.

use super::writer::Writer;
use super::{checksum, periods};
use gridsum_protocol::billing::SignedStatement;
use gridsum_protocol::roster::Class;
use gridsum_protocol::wire;
use sqlx::any::AnyRow;
use sqlx::{AssertSqlSafe, Executor, FromRow};
use std::collections::HashMap;

/// So many meters' rows are in memory at a time.
const METERS_AT_ONCE: usize = 4096;

const MOVE_COPIES: &str = "CREATE TABLE move_copies
    (meter BIGINT NOT NULL, day TEXT NOT NULL, checksum BIGINT NOT NULL, PRIMARY KEY (meter, day))";
const ENROLMENTS: &str =
    "meter, from_interval, until_interval, district, class, signing_key, exchange_key, checksum";
const STATEMENTS: &str = "period, meter, from_day, until_day, metered_intervals, believed_intervals, over_class, \
                          import_kwh, export_kwh, statement, checksum";

type Enrolment = (i64, i64, Option<i64>, String, String, Vec<u8>, Vec<u8>);
type Statement = (i64, i64, i64, i64, i64, i64, i64, i64, i64, Vec<u8>);

impl Writer {
    pub(super) async fn upgrade_from_2(&mut self) -> anyhow::Result<()> {
        // The new column has no default, so an earlier office that still runs can write nothing, and gives no receipt.
        for table in ["settings", "enrolments", "moves", "statements"] {
            let sql = format!(
                "CREATE TABLE schema_2_{table} AS SELECT * FROM {table};
                 DELETE FROM {table};
                 ALTER TABLE {table} ADD COLUMN checksum BIGINT NOT NULL"
            );
            self.sql().execute(AssertSqlSafe(sql)).await?;
        }
        let settings = sqlx::query_as::<_, (String, String)>("SELECT * FROM schema_2_settings");
        for (name, value) in settings.fetch_all(self.sql()).await? {
            self.set(&name, &value).await?;
        }
        self.sql().execute("DROP TABLE schema_2_settings").await?;
        self.upgrade_enrolments().await?;
        self.upgrade_moves().await?;
        self.upgrade_statements().await
    }

    async fn upgrade_enrolments(&mut self) -> anyhow::Result<()> {
        let (mut pages, mut count) = (Pages::new(self, "enrolments", "from_interval").await?, 0);
        while let Some(page) = pages.next::<Enrolment>(self).await? {
            let mut rows = Vec::new();
            for own in page.chunk_by(|one, other| one.0 == other.0) {
                let checksum = enrolments_checksum(own);
                rows.extend(own.iter().map(|row| (row, checksum)));
            }
            count += rows.len();
            self.insert("enrolments", ENROLMENTS, &rows, |query, &(row, checksum)| {
                let (meter, from, until, district, class, signing, exchange) = row.clone();
                let query = query.bind(meter).bind(from).bind(until).bind(district).bind(class);
                query.bind(signing).bind(exchange).bind(checksum)
            })
            .await?;
        }
        self.set("enrolment rows", &count.to_string()).await
    }

    async fn upgrade_moves(&mut self) -> anyhow::Result<()> {
        let mut pages = Pages::new(self, "moves", "day").await?;
        while let Some(rows) = pages.next::<(i64, String)>(self).await? {
            self.insert("moves", "meter, day, checksum", &rows, |query, (meter, day)| {
                query.bind(*meter).bind(day.clone()).bind(checksum(&(meter, day)))
            })
            .await?;
        }
        self.sql().execute(MOVE_COPIES).await?;
        self.sql().execute("INSERT INTO move_copies SELECT * FROM moves").await?;
        Ok(())
    }

    async fn upgrade_statements(&mut self) -> anyhow::Result<()> {
        let periods = periods::all(self.sql()).await?;
        let periods: HashMap<_, _> = periods.iter().map(|period| (period.key(), period)).collect();
        let mut pages = Pages::new(self, "statements", "period").await?;
        while let Some(rows) = pages.next::<Statement>(self).await? {
            self.insert("statements", STATEMENTS, &rows, |query, row| {
                let (period, meter, from, until, metered, believed, over_class, import, export, early) =
                    row.clone();
                // A damaged row gets no checksum, so it stops the runs that bill from it, which name its meter.
                let (bytes, checksum) = match (periods.get(&period), with_carried(&early)) {
                    (Some(period), Some(bytes)) => (bytes.clone(), period.checksum(&bytes, believed)),
                    _ => (early, 0),
                };
                let numbers = [period, meter, from, until, metered, believed, over_class, import, export];
                numbers.into_iter().fold(query, |query, number| query.bind(number)).bind(bytes).bind(checksum)
            })
            .await?;
        }
        Ok(())
    }
}

/// Of one meter's rows, in order of time. A key of another length gives a checksum that will not hold.
fn enrolments_checksum(rows: &[Enrolment]) -> i64 {
    let row = |(_, from, until, district, class, signing, exchange): &Enrolment| {
        let class = if class == "industrial" { Class::Industrial } else { Class::Household };
        let keys = [signing, exchange].map(|key| <[u8; 32]>::try_from(&key[..]).unwrap_or_default());
        (*from, until.map_or(u64::MAX, i64::cast_unsigned), district.clone(), class, keys)
    };
    checksum(&(rows[0].0, Vec::from_iter(rows.iter().map(row))))
}

/// Statements then carried nothing from blank stays. That count now comes last, before the signature.
fn with_carried(early: &[u8]) -> Option<Vec<u8>> {
    let (statement, signature) = early.split_last_chunk::<64>()?;
    let bytes = [statement, &0u32.to_le_bytes(), signature].concat();
    wire::decode_versioned::<SignedStatement>(&bytes).is_ok().then_some(bytes)
}

/// Goes through the copy of a table in order of meter, and then drops it.
struct Pages {
    table: String,
    order: &'static str,
    from: Option<i64>,
}

impl Pages {
    async fn new(writer: &mut Writer, table: &str, order: &'static str) -> anyhow::Result<Self> {
        let table = format!("schema_2_{table}");
        writer.sql().execute(AssertSqlSafe(format!("CREATE INDEX {table}_meter ON {table} (meter)"))).await?;
        Ok(Self { table, order, from: Some(i64::MIN) })
    }

    async fn next<T>(&mut self, writer: &mut Writer) -> anyhow::Result<Option<Vec<T>>>
    where
        T: for<'row> FromRow<'row, AnyRow> + Send + Unpin,
    {
        let Self { table, order, from } = self;
        let sql = format!(
            "SELECT MAX(meter) FROM
             (SELECT DISTINCT meter FROM {table} WHERE meter >= $1 ORDER BY meter LIMIT {METERS_AT_ONCE}) AS page"
        );
        let last: Option<i64> =
            sqlx::query_scalar(AssertSqlSafe(sql)).bind(*from).fetch_one(writer.sql()).await?;
        let Some(last) = last else {
            writer.sql().execute(AssertSqlSafe(format!("DROP TABLE {table}"))).await?;
            return Ok(None);
        };
        let sql = format!("SELECT * FROM {table} WHERE meter BETWEEN $1 AND $2 ORDER BY meter, {order}");
        let rows = sqlx::query_as(AssertSqlSafe(sql)).bind(*from).bind(last).fetch_all(writer.sql()).await?;
        *from = last.checked_add(1);
        Ok(Some(rows))
    }
}
