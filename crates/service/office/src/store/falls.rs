//! Meters that have forgotten that a register was too low.
//!
//! Such a meter takes the register's return for use. The statements that it made before are then the only record of the
//! fall. A new key counts as well, since a meter that has lost its folder gets one, and reads the same register.

use super::{Engine, Period, Store, list};
use anyhow::Context;
use gridsum_billing::civil;
use gridsum_protocol::MeterId;
use jiff::civil::Date;
use sqlx::AssertSqlSafe;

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
    /// The first day of each stay in these periods for which one of a range of meters had just forgotten a fall, in order.
    pub(crate) async fn forgotten_falls(
        &self,
        periods: &[Period],
        first: i64,
        last: i64,
    ) -> anyhow::Result<Vec<(MeterId, Date)>> {
        let sql = format!(
            "SELECT DISTINCT meter FROM statements WHERE {} AND meter BETWEEN $1 AND $2",
            self.engine.has_open_fall()
        );
        let meters: Vec<i64> =
            sqlx::query_scalar(AssertSqlSafe(sql)).bind(first).bind(last).fetch_all(&self.pool).await?;
        let (mut forgotten, mut watching) = (Vec::new(), None);
        if meters.is_empty() {
            return Ok(forgotten);
        }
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
            if watching == Some(meter) && !statement.falls.at_last_statement {
                forgotten.push((statement.meter, *civil::dates(&period.calendar, statement.stay)?.start()));
            }
            watching = statement.falls.now.then_some(meter);
        }
        Ok(forgotten)
    }
}
