//! Settles estimates by what a display has shown.
//!
//! A row of figures spans any number of periods. Its [`ledger`] has all that is billed in that time, and the energy
//! is [shared out](share_out) over that under one rule: none is made or lost. So a
//! household pays for just what its display showed. Only invoices and the export use this: no mean, balance or series
//! rests on a person's figures.

mod ledger;
mod network;
mod reach;
mod share_out;

use super::Settlement;
use super::accounts::Account;
use crate::displays::Display;
use gridsum_protocol::billing::{Statement, Stay};
use gridsum_protocol::roster::Class;
use jiff::civil::Date;
use ledger::Ledger;
use reach::{Timeline, reaches};
use serde::Serialize;
use std::collections::BTreeMap;
use std::ops::Range;

/// What has become of the display figures that bear on an invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Displayed {
    /// They have taken the estimate's place.
    Settled,
    /// Some of their days have no calendar, or lie before the meter was first enrolled or after it was last.
    DaysNotBilled,
    /// They begin or end among a statement's days, at neither a move nor a change of key.
    CutsStatement,
    /// The statements of their days come to more.
    BelowStatements,
    /// The statements of their days come to less, and leave no interval out.
    AboveStatements,
    /// They leave more energy than the meter's class allows.
    BeyondClass,
    /// They came without a ratio that the meter has stated, or an export that a statement of their days has.
    LacksFigure,
}

/// Some enrolled intervals that no statement covers.
#[derive(Clone, Copy)]
pub(super) struct Unstated {
    /// The period's key.
    period: i64,
    /// A day of the stay that has them.
    pub day: u8,
    /// A day of the stay that is billed for them.
    pub billed_on: u8,
    pub intervals: u64,
    /// How many of them share the display's energy. Those of the next household do not.
    pub weight: u64,
    /// How many others lie between the row's opening move and a change of key. A display may be read at either.
    spare: u64,
    /// Import and export, once they are settled.
    pub kwh: [u64; 2],
}

/// What one meter's displays settle in one period.
#[derive(Default)]
pub(super) struct Settled {
    /// The days that each row spans, and what became of it.
    pub rows: Vec<(Stay, Displayed)>,
    /// The import and export of [parts](super::parts::Part) of statements, by their first days.
    pub parts: BTreeMap<u8, [u64; 2]>,
    /// What that leaves for the other parts of those statements.
    pub rests: BTreeMap<u8, [u64; 2]>,
    /// What parts have gained or lost [across gaps](ledger::Gap), on top of all that.
    pub shifts: BTreeMap<u8, [i64; 2]>,
    pub unstated: Vec<Unstated>,
}

impl Settlement {
    pub(super) async fn settle_displays(&self, account: &Account) -> anyhow::Result<Settled> {
        // A row of other periods may take a part of a statement that this one shares, or of a gap.
        let is_open = !account.shares.is_empty() || account.statements.iter().any(has_spread);
        let mut rows = Vec::new();
        for display in &account.displays {
            rows.extend((is_open || reaches(&display.days()?, &self.period)).then_some(display));
        }
        if rows.is_empty() {
            return Ok(Settled::default());
        }
        let mut ledger = self.ledger(account, &rows).await?;
        // Rows that share a statement or a gap bear on each other, and every period must come to the same result.
        if rows.len() < account.displays.len() && ledger.is_shared() {
            rows = account.displays.iter().collect();
            ledger = self.ledger(account, &rows).await?;
        }
        let (verdicts, mut settled) = ledger.settle(self.period.key());
        for (display, displayed) in rows.iter().zip(verdicts) {
            settled.rows.extend(self.clip(&display.days()?).map(|days| (days, displayed)));
        }
        Ok(settled)
    }

    /// What becomes of a stored row, in whichever period it lies.
    pub(crate) async fn judge(&self, display: &Display) -> anyhow::Result<Displayed> {
        let days = display.days()?;
        for period in self.periods.iter().filter(|it| it.first_day < days.end && days.start <= it.last_day) {
            let settlement = self.other(period).await?;
            if let Some(account) = settlement.account(display.meter).await? {
                let rows = settlement.settle_displays(&account).await?.rows;
                let own = rows.into_iter().find(|it| Some(it.0) == settlement.clip(&days));
                return Ok(own.map_or(Displayed::Settled, |it| it.1));
            }
        }
        Ok(Displayed::DaysNotBilled)
    }

    /// Reads the periods that these rows reach, and those with which they share a statement or a gap.
    async fn ledger(&self, account: &Account, rows: &[&Display]) -> anyhow::Result<Ledger> {
        let days: Vec<_> = rows.iter().map(|it| it.days()).collect::<Result<_, _>>()?;
        let is_reached = |at: usize| days.iter().any(|days| reaches(days, &self.periods[at]));
        let mut wanted = Vec::from_iter((0..self.periods.len()).filter(|&at| is_reached(at)));
        // This period's own entry is `None`.
        let mut others = BTreeMap::new();
        while let Some(at) = wanted.pop() {
            let Some(period) = self.periods.get(at).filter(|_| !others.contains_key(&at)) else { continue };
            let mut other = None;
            if period.key() != self.period.key() {
                let settlement = self.other(period).await?;
                let Some(account) = settlement.account(account.meter).await? else { continue };
                other = Some((settlement, account));
            }
            let Account { shares, statements, blanks, .. } = other.as_ref().map_or(account, |it| &it.1);
            wanted.extend(shares.iter().any(|it| it.carrier > period.key()).then_some(at + 1));
            wanted.extend(at.checked_sub(1).filter(|_| statements.iter().any(|it| it.carried > 0)));
            if is_reached(at) && statements.iter().chain(blanks).any(has_spread) {
                wanted.extend(at.checked_sub(1).into_iter().chain([at + 1]));
            }
            others.insert(at, other);
        }
        let periods = Vec::from_iter(
            others.values().map(|it| it.as_ref().map_or((self, account), |it| (&it.0, &it.1))),
        );
        let class =
            if periods.iter().any(|it| it.1.is_industrial) { Class::Industrial } else { Class::Household };
        let mut lacks_ratio = Vec::new();
        for row in rows {
            lacks_ratio.push(row.lacks_ratio(&self.store).await?);
        }
        Ledger::new(&periods, &Timeline::of(account, &self.periods)?, class, rows, &lacks_ratio)
    }

    /// The days of this period among these, if there are any.
    fn clip(&self, days: &Range<Date>) -> Option<Stay> {
        let number = |day: Date| match day < self.period.first_day {
            true => 0,
            false => self.period.day(day).unwrap_or(self.whole().until_day),
        };
        Some(Stay { from_day: number(days.start), until_day: number(days.end) })
            .filter(|it| it.from_day < it.until_day)
    }
}

fn has_spread(statement: &Statement) -> bool {
    statement.spread.iter().any(|&count| count > 0)
}
