//! Meters that have forgotten that a register was too low.
//!
//! Such a meter takes the register's return for use. The statements that it made before are then the only record of the
//! fall. A return may be of any size and come at any time, so the doubt lasts as long as the key.

use super::{Engine, Enrolments, Period, Store, list};
use anyhow::Context;
use gridsum_protocol::{Interval, MeterId};
use sqlx::AssertSqlSafe;
use std::collections::HashMap;

impl Engine {
    /// Whether a stored statement says that a fall is open. That is bit 6 of the byte before its signature.
    fn has_open_fall(self) -> String {
        let byte =
            |hex| if self == Self::Sqlite { format!("x'{hex}'") } else { format!("decode('{hex}', 'hex')") };
        format!(
            "substr(statement, length(statement) - 64, 1) IN ({})",
            ["40", "60", "c0", "e0"].map(byte).join(", ")
        )
    }

    /// It is apart from the schema, since a database that lacks it is only slower.
    pub(super) fn index_of_falls(self) -> String {
        format!(
            "CREATE INDEX IF NOT EXISTS statements_with_falls ON statements (meter) WHERE {}",
            self.has_open_fall()
        )
    }
}

impl Store {
    /// Those of a range of meters whose key for the last of these periods has forgotten a fall, each with the start of
    /// the first stay that it stated without it.
    pub(crate) async fn forgotten_falls(
        &self,
        periods: &[Period],
        (first, last): (i64, i64),
        enrolments: &HashMap<MeterId, Enrolments>,
    ) -> anyhow::Result<HashMap<MeterId, Interval>> {
        let sql = format!(
            "SELECT DISTINCT meter FROM statements WHERE {} AND meter BETWEEN $1 AND $2",
            self.engine.has_open_fall()
        );
        let meters: Vec<i64> =
            sqlx::query_scalar(AssertSqlSafe(sql)).bind(first).bind(last).fetch_all(&self.pool).await?;
        let (mut forgotten, mut watching) = (HashMap::new(), None);
        let Some(present) = periods.last().filter(|_| !meters.is_empty()) else { return Ok(forgotten) };
        let sql = format!(
            "SELECT meter, period, statement, believed_intervals, row_checksum FROM statements
             WHERE period IN ({}) AND meter IN ({}) ORDER BY meter, period, from_day",
            list(periods.iter().map(|it| it.calendar.first)),
            list(meters.into_iter().map(i64::cast_unsigned))
        );
        let query = sqlx::query_as::<_, (i64, i64, Vec<u8>, i64, i64)>(AssertSqlSafe(sql)).persistent(false);
        for (meter, period, bytes, believed, checksum) in query.fetch_all(&self.pool).await? {
            let Some(period) = periods.iter().find(|it| it.key() == period) else { continue };
            let statement = period.intact(&bytes, believed, checksum).with_context(|| {
                let day = period.first_day;
                format!("the stored statement of meter {meter} for {day} is damaged; restore a backup, or delete its row")
            })?;
            let key = |period| Some(enrolments.get(&statement.meter)?.stating(period)?.signing_key);
            if watching == Some(meter) && !statement.falls.at_last_statement {
                forgotten.entry(statement.meter).or_insert(period.calendar.intervals(statement.stay).start);
            }
            watching = (statement.falls.now && key(period) == key(present)).then_some(meter);
        }
        Ok(forgotten)
    }
}
