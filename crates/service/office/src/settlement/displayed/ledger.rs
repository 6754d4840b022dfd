//! All that bears on some rows of one meter: its statements, the time that none covers, and the gaps between them.

use super::reach::{Reach, Timeline};
use super::{Displayed, Unstated};
use crate::displays::Display;
use crate::settlement::Settlement;
use crate::settlement::accounts::Account;
use crate::settlement::apportion::by_weight;
use crate::settlement::parts::{Part, total};
use crate::store::overlap;
use gridsum_crypto::Point;
use gridsum_protocol::Interval;
use gridsum_protocol::billing::{Statement, Stay};
use gridsum_protocol::roster::Class;
use std::ops::Range;

/// A stay, by its period's key and its first day.
pub(super) type StayKey = (i64, u8);

pub(super) struct Ledger {
    pub class: Class,
    pub rows: Vec<Row>,
    /// In order.
    pub stated: Vec<Stated>,
    /// The shortest first.
    pub gaps: Vec<Gap>,
}

/// A row of figures. Pairs are of import and export.
pub(super) struct Row {
    pub kwh: [u64; 2],
    pub reach: Result<Reach, Displayed>,
    pub unstated: Vec<Unstated>,
}

/// A statement, with the blank stays that it carries.
#[derive(Default)]
pub(super) struct Stated {
    /// The key of the period whose statement it is, if it has shares.
    carrier: Option<i64>,
    signing_key: Option<Point>,
    pub stay: Range<Interval>,
    /// How many of its intervals may have lain in gaps.
    pub spread: u64,
    /// Before it was cut down.
    pub kwh: [u64; 2],
    /// Each was rounded by up to half a kWh.
    pub figures: [u64; 2],
    /// How many of its intervals are in no cell, and may have energy.
    pub cut: u64,
    /// What it is billed without a display.
    pub billed: [u64; 2],
    /// In order. There are none if it has no figures.
    pub cells: Vec<Cell>,
}

/// As much of a household's [`Part`] as lies between the readings of one row, or of none.
pub(super) struct Cell {
    pub part: StayKey,
    pub stay: Range<Interval>,
    pub row: Option<usize>,
    /// In how many of its intervals the key was enrolled, and how many of those the figures cover.
    pub keyed: u64,
    pub metered: u64,
    /// Whether its row says that another device stood in the home.
    pub is_put_off: bool,
}

/// Where two statements of one device meet, in what may be a gap between its samples.
///
/// The meter spreads a gap's energy evenly, so the two are off by opposite amounts. A statement says only how many of
/// its intervals lay in gaps, so any two that have some may share one.
pub(super) struct Gap {
    /// The numbers of the earlier and the later.
    pub between: [usize; 2],
    /// The most that the gap can have in both.
    pub intervals: u64,
    /// The rows that may have been read in it. There is at least one.
    pub rows: Vec<usize>,
}

impl Ledger {
    /// The periods are in order.
    pub fn new(
        periods: &[(&Settlement, &Account)],
        timeline: &Timeline,
        class: Class,
        displays: &[&Display],
        lacks_ratio: &[bool],
    ) -> anyhow::Result<Self> {
        let mut this = Self { class, rows: Vec::new(), stated: Vec::new(), gaps: Vec::new() };
        for (display, &lacks_ratio) in displays.iter().zip(lacks_ratio) {
            let cuts = |at: Interval| {
                !timeline.changes.contains(&at) && periods.iter().any(|it| it.0.lies_in_part(it.1, at))
            };
            let lacks_export = |reach: &Reach| {
                periods.iter().any(|(period, account)| {
                    let is_reached = |it: &&Statement| {
                        !common(&period.period.calendar.intervals(it.stay), &reach.stated).is_empty()
                    };
                    account.statements.iter().filter(is_reached).any(|it| display.lacks_export_of(it))
                })
            };
            let reach = match timeline.reach(display.days()?) {
                Some(it) if lacks_ratio || lacks_export(&it) => Err(Displayed::LacksFigure),
                Some(it) if cuts(it.stated.start) || cuts(it.stated.end) => Err(Displayed::CutsStatement),
                reach => reach.ok_or(Displayed::DaysNotBilled),
            };
            this.rows.push(Row { kwh: display.kwh(), reach, unstated: Vec::new() });
        }
        for (period, account) in periods {
            account
                .statements
                .iter()
                .for_each(|it| this.enter_statement(period, account, it, &timeline.put_off));
            this.enter_unfigured(period, account);
            this.enter_silences(period, account);
        }
        this.find_gaps();
        Ok(this)
    }

    /// Whether a row that it lacks may have a part of a statement, or of a gap, that one of its own has.
    pub fn is_shared(&self) -> bool {
        !self.gaps.is_empty()
            || self.stated.iter().any(|it| it.cells.windows(2).any(|it| it[0].row != it[1].row))
    }

    fn enter_statement(
        &mut self,
        period: &Settlement,
        account: &Account,
        statement: &Statement,
        put_off: &[Range<Interval>],
    ) {
        let (calendar, parts) = (&period.period.calendar, period.parts(account, statement));
        let (stay, (uncut, cut)) = (calendar.intervals(statement.stay), account.uncut(statement));
        let is_put_off = |it: &Range<Interval>| {
            put_off.iter().map(|off| account.keyed_in(&common(off, it))).sum::<u64>() == account.keyed_in(it)
        };
        let is_ever_fitted = !is_put_off(&stay);
        let cells = parts
            .iter()
            .flat_map(|it| self.cells(period, account, it, |it| is_ever_fitted && is_put_off(it)));
        let cells = Vec::from_iter(cells);

        let carrier = account.share(statement).map(|it| it.carrier);
        let at = self.stated.iter().position(|it| carrier.is_some() && it.carrier == carrier).unwrap_or_else(
            || {
                let own = period.share(uncut, uncut, &period.period);
                let share = account.share(statement).unwrap_or(&own);
                self.stated.push(Stated {
                    carrier,
                    signing_key: account.signing_key,
                    stay: stay.clone(),
                    kwh: share.whole.each_ref().map(|it| total(it)),
                    figures: share.figures,
                    cut: share.intervals,
                    ..Stated::default()
                });
                self.stated.len() - 1
            },
        );
        let stated = &mut self.stated[at];
        stated.stay.end = stay.end;
        stated.spread += period.spread(statement).map_or(0, |it| it.0);
        stated.cut = (stated.cut + cut).saturating_sub(period.period.metered_intervals(uncut));
        stated.billed =
            [stated.billed[0] + total(&statement.import), stated.billed[1] + total(&statement.export)];
        stated.cells.extend(cells);
    }

    /// Cuts a part at the readings inside it, and tells each row of the intervals that its figures leave out.
    fn cells(
        &mut self,
        period: &Settlement,
        account: &Account,
        part: &Part,
        is_put_off: impl Fn(&Range<Interval>) -> bool,
    ) -> Vec<Cell> {
        let (all, day) = (period.period.calendar.intervals(part.stay), part.stay.from_day);
        let inside = |row: &Row| row.reach.as_ref().map_or(0..0, |it| common(&it.stated, &all));
        let mut keyed = Vec::from_iter(self.rows.iter().map(|row| account.keyed_in(&inside(row))));
        keyed.push(part.keyed.saturating_sub(keyed.iter().sum()));
        let unmetered = by_weight(part.unmetered, keyed.iter().copied());
        let mut cells = Vec::new();
        for (at, (keyed, unmetered)) in keyed.into_iter().zip(unmetered).enumerate() {
            let (row, metered) = (self.rows.get(at).map(|_| at), keyed.saturating_sub(unmetered).max(1));
            let is_put_off = keyed > 0 && self.rows.get(at).is_some_and(|row| is_put_off(&inside(row)));
            cells.extend((keyed > 0).then(|| Cell {
                part: (period.period.key(), day),
                stay: all.clone(),
                row,
                keyed,
                metered,
                is_put_off,
            }));
            if let Some(Row { reach: Ok(reach), unstated, .. }) = self.rows.get_mut(at) {
                let unkeyed = |it: Range<Interval>| {
                    account.enrolled_in(&common(&it, &all)) - account.keyed_in(&common(&it, &all))
                };
                let mut new = Unstated::of(period.period.key(), day, day, reach, unkeyed);
                new.intervals += unmetered;
                new.weight += if is_put_off { keyed } else { unmetered };
                unstated.extend((new.intervals + new.weight > 0).then_some(new));
            }
        }
        cells
    }

    /// A stay without figures may still share a gap with its neighbour.
    fn enter_unfigured(&mut self, period: &Settlement, account: &Account) {
        let calendar = &period.period.calendar;
        for blank in account.blanks.iter().filter(|it| account.share(it).is_none()) {
            let (stay, spread) = (calendar.intervals(blank.stay), period.spread(blank).map_or(0, |it| it.0));
            self.stated.push(Stated { signing_key: account.signing_key, stay, spread, ..Stated::default() });
        }
        // A device that has gone never states its last days.
        let has_gone =
            account.keys.iter().any(|(_, it)| (calendar.first + 1..Interval::MAX).contains(&it.end));
        let until = match account.keyed.first() {
            Some(swap) if account.first_key != account.signing_key => Some(swap.start),
            _ => (has_gone && account.statements.is_empty() && account.blanks.is_empty())
                .then_some(calendar.period().end),
        };
        if let Some(until) = until {
            let (stay, spread) = (calendar.first..until, until - calendar.first);
            self.stated.push(Stated { signing_key: account.first_key, stay, spread, ..Stated::default() });
        }
    }

    fn enter_silences(&mut self, period: &Settlement, account: &Account) {
        for stay in period.silences(account).into_iter().flat_map(|silence| account.households(silence)) {
            for Row { reach, unstated, .. } in &mut self.rows {
                let Ok(reach) = reach else { continue };
                // The hours beside the row's days are billed with those days, if the stay has any.
                let own = period
                    .clip(&reach.days)
                    .map(|it| it.from_day.max(stay.from_day)..it.until_day.min(stay.until_day));
                let own = own.filter(|it| !it.is_empty()).unwrap_or(stay.from_day..stay.until_day);
                let on = |day: u8| {
                    let today = period.period.calendar.intervals(Stay { from_day: day, until_day: day + 1 });
                    let enrolled = |it| account.enrolled_in(&common(&it, &today));
                    Unstated::of(period.period.key(), day, day.clamp(own.start, own.end - 1), reach, enrolled)
                };
                unstated.extend((stay.from_day..stay.until_day).map(on).filter(|it| it.intervals > 0));
            }
        }
    }

    fn find_gaps(&mut self) {
        for (earlier, one) in self.stated.iter().enumerate() {
            let of_key = || self.stated.iter().enumerate().filter(|it| it.1.signing_key == one.signing_key);
            // Every interval from a reading to where they meet must be able to lie in the gap.
            let is_in_gap = |reading: Interval| {
                let between = reading.min(one.stay.end)..reading.max(one.stay.end);
                let spread: u64 = of_key().map(|(_, it)| overlap(&it.stay, &between).min(it.spread)).sum();
                spread >= between.end - between.start
            };
            let is_read_in_gap = |row: &usize| {
                self.rows[*row]
                    .reach
                    .as_ref()
                    .is_ok_and(|it| is_in_gap(it.stated.start) || is_in_gap(it.stated.end))
            };
            for (later, next) in of_key().filter(|it| it.1.stay.start == one.stay.end) {
                let (intervals, rows) = (
                    one.spread.min(next.spread),
                    Vec::from_iter((0..self.rows.len()).filter(is_read_in_gap)),
                );
                if intervals > 0 && !rows.is_empty() {
                    self.gaps.push(Gap { between: [earlier, later], intervals, rows });
                }
            }
        }
        self.gaps.sort_by_key(|it| it.intervals);
    }
}

impl Unstated {
    /// `count` says how many of some intervals are its own.
    fn of(
        period: i64,
        day: u8,
        billed_on: u8,
        reach: &Reach,
        count: impl Fn(Range<Interval>) -> u64,
    ) -> Self {
        let [intervals, weight, spare] =
            [reach.covered.clone(), reach.billed.clone(), reach.covered.start..reach.billed.start].map(count);
        Self { period, day, billed_on, intervals, weight, spare, kwh: [0; 2] }
    }
}

impl Settlement {
    /// Whether one household's part of a statement has time on both sides of a moment.
    fn lies_in_part(&self, account: &Account, at: Interval) -> bool {
        let mut stays = account.statements.iter().flat_map(|it| account.households(it.stay));
        stays.any(|stay| {
            let all = self.period.calendar.intervals(stay);
            all.contains(&at)
                && account.keyed_in(&(all.start..at)) > 0
                && account.keyed_in(&(at..all.end)) > 0
        })
    }
}

fn common(one: &Range<Interval>, other: &Range<Interval>) -> Range<Interval> {
    one.start.max(other.start)..one.end.min(other.end)
}
