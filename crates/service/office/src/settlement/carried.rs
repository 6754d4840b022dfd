//! Energy that a meter has carried from blank stays into a later statement.
//!
//! Each of those stays is billed its share of that statement, in place of an estimate. So the energy is billed once,
//! and on the days on which it was used.

use super::Settlement;
use super::parts::{Figures, figures, total};
use crate::store::{Period, list};
use anyhow::Context;
use gridsum_billing::carried::{fill, place};
use gridsum_protocol::MeterId;
use gridsum_protocol::billing::{Statement, Stay};
use sqlx::AssertSqlSafe;
use std::collections::BTreeMap;

/// What a stay's share is taken from.
pub(super) struct Share {
    pub stay: Stay,
    /// The key of the period whose first statement has the energy.
    pub carrier: i64,
    /// All of that statement, in this period's bands.
    pub whole: Figures,
    /// How many figures of import and of export its meter gave.
    pub figures: [u64; 2],
    /// All the intervals that share it.
    pub intervals: u64,
}

impl Settlement {
    /// That of one of this period's statements in the `carrier`, which is of the same or a later `period`.
    pub(super) fn share(&self, statement: &Statement, carrier: &Statement, period: &Period) -> Share {
        let in_own_bands =
            |it: Vec<_>| if period.key() == self.period.key() { it } else { self.in_one_figure(total(&it)) };
        Share {
            stay: statement.stay,
            carrier: period.key(),
            whole: figures(carrier).map(in_own_bands),
            figures: [carrier.import.len() as u64, carrier.export.len() as u64],
            intervals: place(carrier, &period.calendar).end,
        }
    }

    /// Fills those of these blank statements that a later one carries. Each comes with its believed intervals.
    ///
    /// Only a period's last stay can be carried, and only into the next one's first, since all others border on a move.
    pub(super) async fn fill_blanks(
        &self,
        blanks: Vec<Statement>,
    ) -> anyhow::Result<Vec<(Statement, u64, Share)>> {
        let (calendar, mut filled) = (&self.period.calendar, Vec::new());
        // Each blank, and how many intervals the next statement must say that it carries.
        let mut open: BTreeMap<MeterId, (Statement, u64)> = (blanks.into_iter())
            .filter(|it| it.stay.until_day == self.whole().until_day && !place(it, calendar).is_empty())
            .map(|it| (it.meter, (it.clone(), place(&it, calendar).end)))
            .collect();
        let mut end = calendar.period().end;
        for period in self.periods.iter().filter(|it| it.key() > self.period.key()) {
            if open.is_empty()
                || std::mem::replace(&mut end, period.calendar.period().end) != period.calendar.first
            {
                break;
            }
            let meters = Vec::from_iter(open.keys().copied());
            let sql = format!(
                "SELECT meter, statement, believed_intervals, row_checksum FROM statements
                 WHERE period = {} AND from_day = 0 AND meter IN ({})",
                period.key(),
                list(meters.iter().copied())
            );
            let query = sqlx::query_as::<_, (i64, Vec<u8>, i64, i64)>(AssertSqlSafe(sql)).persistent(false);
            let (rows, mut waiting) = (self.store.enrolments(&meters).await?, std::mem::take(&mut open));
            for (meter, bytes, believed, checksum) in query.fetch_all(self.store.pool()).await? {
                let next = period.intact(&bytes, believed, checksum).with_context(|| {
                    let day = period.first_day;
                    format!("the stored statement of meter {meter} for {day} is damaged; restore a backup, or delete its row")
                })?;
                let Some((blank, _)) =
                    waiting.remove(&next.meter).filter(|it| it.1 == u64::from(next.carried))
                else {
                    continue;
                };
                if next.is_blank() && usize::from(next.stay.until_day) == period.calendar.days.len() {
                    open.insert(next.meter, (blank, place(&next, &period.calendar).end));
                } else if let Some(rows) = rows.get(&next.meter).filter(|_| !next.is_blank()) {
                    let statement = fill((&blank, calendar), (&next, &period.calendar));
                    let believed = rows.believes_filled(&self.period, &statement, period, &next);
                    let share = self.share(&blank, &next, period);
                    filled.extend((believed > 0).then_some((statement, believed, share)));
                }
            }
        }
        Ok(filled)
    }

    /// A share says nothing of when its energy was used, so all its intervals count as lying in a gap.
    pub(super) fn blur(&self, mut statement: Statement) -> Statement {
        let (sizes, metered) = (self.intervals(statement.stay), self.period.metered_intervals(&statement));
        let all: u64 = sizes.iter().sum();
        statement
            .spread
            .iter_mut()
            .zip(sizes)
            .for_each(|(spread, size)| *spread = (size * metered / all) as u16);
        statement
    }
}
