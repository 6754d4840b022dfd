//! Settles estimates by what a display has shown.
//!
//! A display's figures span any number of periods. What it moved beyond the statements of those days is the energy of
//! the intervals that no statement covers, and is shared evenly among them. So a household pays for just what its
//! display showed. Only invoices and the export use this: no mean, balance or series rests on a person's figures.

use super::Settlement;
use super::accounts::Account;
use crate::displays::Display;
use crate::store::overlap;
use gridsum_billing::invoice::share;
use gridsum_protocol::Interval;
use gridsum_protocol::billing::Stay;
use jiff::civil::Date;
use serde::Serialize;
use std::ops::Range;

/// What has become of the display figures that bear on an estimate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Displayed {
    /// They have taken the estimate's place.
    Settled,
    /// Some of their days have no calendar, or the meter was not enrolled on them.
    DaysNotBilled,
    /// They begin or end among a statement's days, at neither a move nor a change of key.
    CutsStatement,
    /// The statements of their days come to more.
    BelowStatements,
    /// They leave more energy than the meter's class allows.
    BeyondClass,
}

/// Some days of this period that one display's figures span, and what it settles of them.
pub(super) struct Span {
    pub days: Stay,
    pub shares: Result<Vec<Share>, Displayed>,
}

/// The energy of the unstated intervals of one stay.
#[derive(Clone, Copy)]
pub(super) struct Share {
    /// A household's stay that has a statement, or its days without one that the display spans.
    pub stay: Stay,
    pub intervals: u64,
    /// Import and export.
    pub kwh: [u64; 2],
}

/// What is billed in one period of a display's days.
#[derive(Default)]
struct Billed {
    days: i64,
    stated_kwh: [u64; 2],
    /// Each was rounded by up to half a kWh.
    figures: u64,
    unstated: Vec<(Stay, u64)>,
}

impl Settlement {
    /// Those of an account's displays that reach into this period.
    pub(super) async fn spans(&self, account: &Account) -> anyhow::Result<Vec<Span>> {
        let mut spans = Vec::new();
        for display in &account.displays {
            if let Some(days) = self.clip(&display.days()?) {
                spans.push(Span { days, shares: self.settle(account, display).await? });
            }
        }
        Ok(spans)
    }

    async fn settle(
        &self,
        account: &Account,
        display: &Display,
    ) -> anyhow::Result<Result<Vec<Share>, Displayed>> {
        let (days, mut all) = (display.days()?, Vec::new());
        for period in self.store.periods().await? {
            if period.last_day < days.start || days.end <= period.first_day {
                continue;
            }
            let billed = match period.key() == self.period.key() {
                true => self.billed(account, &days),
                false => {
                    let other = self.other(&period).await?;
                    let account = other.account(account.meter).await?;
                    account.map_or(Err(Displayed::DaysNotBilled), |account| other.billed(&account, &days))
                }
            };
            match billed {
                Ok(billed) => all.push((period.key() == self.period.key(), billed)),
                Err(why) => return Ok(Err(why)),
            }
        }
        if 24 * all.iter().map(|(_, it)| it.days).sum::<i64>()
            != days.start.duration_until(days.end).as_hours()
        {
            return Ok(Err(Displayed::DaysNotBilled));
        }
        Ok(share_out(display, account, &all))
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

    fn billed(&self, account: &Account, days: &Range<Date>) -> Result<Billed, Displayed> {
        let (calendar, days) = (&self.period.calendar, self.clip(days).ok_or(Displayed::DaysNotBilled)?);
        let enrolled = |intervals: &Range<Interval>| {
            account.enrolled.iter().map(|(_, it)| overlap(it, intervals)).sum::<u64>()
        };
        let today = |day| calendar.intervals(Stay { from_day: day, until_day: day + 1 });
        if (days.from_day..days.until_day).any(|day| enrolled(&today(day)) == 0) {
            return Err(Displayed::DaysNotBilled);
        }
        let spanned = calendar.intervals(days);
        // A display is read at some hour of the day on which a key comes or goes, so only whole days are compared.
        // This says whether any of them are spanned, and whether any are not.
        let whole_days = |intervals: &Range<Interval>| {
            let is_whole =
                |day: &u8| intervals.start <= today(*day).start && today(*day).end <= intervals.end;
            let whole = (0..self.whole().until_day).filter(is_whole);
            let (inside, outside): (Vec<u8>, Vec<u8>) =
                whole.partition(|day| (days.from_day..days.until_day).contains(day));
            (!inside.is_empty(), !outside.is_empty())
        };
        let mut billed = Billed { days: i64::from(days.until_day - days.from_day), ..Billed::default() };
        for statement in &account.statements {
            for stay in account.households(statement.stay) {
                let (all, unstated) =
                    (calendar.intervals(stay), self.unstated_intervals(account, statement, stay));
                if overlap(&all, &spanned) == 0 {
                    continue;
                }
                // The figures are of the time of the key that states them. Earlier keys' time is all unstated.
                let since = account.keyed.start.clamp(all.start, all.end);
                let (before, keyed) = (
                    account.enrolled[0].1.start.clamp(all.start, since)..since,
                    since..account.keyed.end.min(all.end),
                );
                let earlier = enrolled(&before).min(unstated);
                let (is_stated, unstated) = match (whole_days(&before), whole_days(&keyed)) {
                    ((_, false), (_, false)) => (true, unstated),
                    ((false, true), (_, false)) => (true, unstated - earlier),
                    ((_, false), (false, true)) if spanned.start < since => (false, earlier),
                    ((_, true), (false, true)) if spanned.start < since => {
                        (false, overlap(&before, &spanned).min(earlier))
                    }
                    _ => return Err(Displayed::CutsStatement),
                };
                for (kwh, figures) in billed
                    .stated_kwh
                    .iter_mut()
                    .zip([&statement.import, &statement.export])
                    .filter(|_| is_stated)
                {
                    *kwh += figures.iter().map(|it| share(*it, statement.stay, stay, calendar)).sum::<u64>();
                    billed.figures += figures.len() as u64;
                }
                billed.unstated.push((stay, unstated));
            }
        }
        for stay in self.silences(account).into_iter().flat_map(|silence| account.households(silence)) {
            let stay = Stay {
                from_day: stay.from_day.max(days.from_day),
                until_day: stay.until_day.min(days.until_day),
            };
            if stay.from_day < stay.until_day {
                billed.unstated.push((stay, overlap(&calendar.intervals(stay), &spanned)));
            }
        }
        billed.unstated.retain(|(_, intervals)| *intervals > 0);
        billed.unstated.sort_by_key(|(stay, _)| stay.from_day);
        Ok(billed)
    }
}

/// The shares of the period that is marked. Running sums are rounded, so those of all periods add up.
fn share_out(display: &Display, account: &Account, all: &[(bool, Billed)]) -> Result<Vec<Share>, Displayed> {
    let intervals: u64 = all.iter().flat_map(|(_, it)| &it.unstated).map(|(_, intervals)| intervals).sum();
    // Each of the display's own two figures may be cut short by up to one.
    let rounding = all.iter().map(|(_, it)| it.figures).sum::<u64>().div_ceil(2) + 1;
    let mut left = [0; 2];
    for (flow, left) in left.iter_mut().enumerate() {
        let stated: u64 = all.iter().map(|(_, it)| it.stated_kwh[flow]).sum();
        if stated > display.kwh[flow] + rounding {
            return Err(Displayed::BelowStatements);
        }
        *left = display.kwh[flow].saturating_sub(stated);
        if *left > (intervals * account.class().shift() as u64).div_ceil(1000) + rounding {
            return Err(Displayed::BeyondClass);
        }
    }
    let until = |passed: u64, kwh: u64| {
        (u128::from(kwh) * u128::from(passed) + u128::from(intervals / 2)) / u128::from(intervals)
    };
    let (mut passed, mut shares) = (0, Vec::new());
    for (is_marked, billed) in all {
        for &(stay, intervals) in &billed.unstated {
            let kwh = left.map(|kwh| (until(passed + intervals, kwh) - until(passed, kwh)) as u64);
            shares.extend(is_marked.then_some(Share { stay, intervals, kwh }));
            passed += intervals;
        }
    }
    Ok(shares)
}
