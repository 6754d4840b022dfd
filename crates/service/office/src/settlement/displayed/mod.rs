//! Settles estimates by what a display has shown.
//!
//! A row of figures spans any number of periods. Its [`ledger`] has all that is billed in that time. What the display
//! moved beyond the statements that are all its own is [shared out](share_out) over whatever was estimated. So a
//! household pays for just what its display showed. Only invoices and the export use this: no mean, balance or series
//! rests on a person's figures.

mod gaps;
mod ledger;
mod share_out;
mod spread;

use super::Settlement;
use super::accounts::Account;
use crate::displays::Display;
use gridsum_protocol::billing::Stay;
use jiff::civil::Date;
use ledger::Ledger;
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
    /// What parts have gained or lost [across gaps](gaps), on top of all that.
    pub shifts: BTreeMap<u8, [i64; 2]>,
    pub unstated: Vec<Unstated>,
}

impl Settlement {
    pub(super) async fn settle_displays(&self, account: &Account) -> anyhow::Result<Settled> {
        let mut near = Vec::new();
        for display in &account.displays {
            // A row of other periods may take a part of a statement that this one shares, or of a gap.
            let may_bear = !account.shares.is_empty()
                || account.statements.iter().any(spread::has_spread)
                || ledger::reaches(&display.days()?, &self.period);
            near.extend(may_bear.then_some(display));
        }
        let mut rows = self.ledgers(account, near).await?;
        // Rows that share a statement or a gap bear on each other, and every period must come to the same result.
        if rows.len() < account.displays.len()
            && rows.iter().any(|(_, it)| it.as_ref().is_ok_and(Ledger::shares))
        {
            rows = self.ledgers(account, account.displays.iter().collect()).await?;
        }
        let ((outcome, shifts), mut settled) = (gaps::settle(&rows, account.class()), Settled::default());
        for ((display, _), displayed) in rows.iter().zip(outcome.rows) {
            settled.rows.extend(self.clip(&display.days()?).map(|days| (days, displayed)));
        }
        let own = outcome.parts.into_iter().filter(|((period, _), _)| *period == self.period.key());
        settled.parts.extend(own.map(|((_, day), it)| (day, it.kwh)));
        let own = outcome.rests.into_iter().filter(|((period, _), _)| *period == self.period.key());
        settled.rests.extend(own.map(|((_, day), kwh)| (day, kwh)));
        let own =
            shifts.into_iter().filter(|((period, _), it)| *period == self.period.key() && it.kwh != [0; 2]);
        settled.shifts.extend(own.map(|((_, day), it)| (day, it.kwh)));
        settled.unstated.extend(outcome.unstated.into_iter().filter(|it| it.period == self.period.key()));
        Ok(settled)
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

/// A row of figures with its ledger, or why it has none.
type Row<'a> = (&'a Display, Result<Ledger, Displayed>);
