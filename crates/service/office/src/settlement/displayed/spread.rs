//! Finds the gaps between a meter's samples in which its display may have been read.
//!
//! A statement says only how many of its intervals lay in gaps, so any two that meet and have some may share one.

use super::ledger::StayKey;
use crate::settlement::Settlement;
use crate::settlement::accounts::Account;
use crate::settlement::parts::{Figures, Part, total};
use gridsum_crypto::Point;
use gridsum_protocol::Interval;
use gridsum_protocol::billing::Statement;
use std::cmp::Reverse;
use std::ops::Range;

/// A way for energy across a reading, where two statements of one device meet.
pub(super) struct Gap {
    /// Where they meet.
    pub at: Interval,
    /// Whether it is at the row's closing reading.
    pub is_end: bool,
    /// The most that the gap can have in both statements.
    pub intervals: u64,
    /// A part of one of them that is the row's.
    pub own: Side,
    /// A part of the other beyond the reading, or `None` if that has no figures.
    pub other: Option<Side>,
}

/// A part of a statement.
#[derive(Clone, Copy)]
pub(super) struct Side {
    pub part: StayKey,
    /// What it is billed without a display.
    pub kwh: [u64; 2],
}

/// A statement that has spread energy, with the blank stays that it carries.
struct Spread {
    stay: Range<Interval>,
    signing_key: Option<Point>,
    /// The key of the period whose statement it is, if it has shares.
    carrier: Option<i64>,
    /// How many of its intervals may have lain in gaps.
    intervals: u64,
    /// In order. There are none if it has no figures.
    parts: Vec<(Range<Interval>, Side)>,
}

pub(super) fn has_spread(statement: &Statement) -> bool {
    statement.spread.iter().any(|&count| count > 0)
}

/// Those at both ends of a row's intervals, the longest first. The periods are in order.
pub(super) fn gaps(
    periods: &[(&Settlement, &Account)],
    row: &Range<Interval>,
    is_own: impl Fn(StayKey) -> bool,
) -> Vec<Gap> {
    let mut all = Vec::<Spread>::new();
    for next in periods.iter().flat_map(|(period, account)| period.with_spread(account)) {
        match all.iter_mut().find(|it| it.carrier.is_some() && it.carrier == next.carrier) {
            Some(it) => {
                (it.stay.end, it.intervals) = (next.stay.end, it.intervals + next.intervals);
                it.parts.extend(next.parts);
            }
            None => all.push(next),
        }
    }
    let mut gaps = Vec::new();
    for one in &all {
        for next in all.iter().filter(|it| it.stay.start == one.stay.end && it.signing_key == one.signing_key)
        {
            gaps.extend(
                [one.gaps(next, row.start, false), one.gaps(next, row.end, true)].into_iter().flatten(),
            );
        }
    }
    gaps.retain(|it| is_own(it.own.part) && it.other.is_none_or(|it| !is_own(it.part)));
    gaps.sort_by_key(|it| Reverse(it.intervals));
    gaps
}

impl Gap {
    pub fn sides(&self) -> impl Iterator<Item = &Side> {
        self.other.iter().chain([&self.own])
    }
}

impl Spread {
    /// The ways between this statement and the next, if a gap may reach from a reading into both. The nearest come first.
    fn gaps(&self, next: &Self, reading: Interval, is_end: bool) -> Vec<Gap> {
        let (at, intervals) = (next.stay.start, self.intervals.min(next.intervals));
        let holder = if reading < at { self } else { next };
        if !holder.stay.contains(&reading) || reading.abs_diff(at) >= holder.intervals {
            return Vec::new();
        }
        let before = first_household(self.parts.iter().rev().filter(|(part, _)| part.start < reading));
        let after = first_household(next.parts.iter().filter(|(part, _)| reading < part.end));
        let (own, others, beyond) = if is_end { (before, after, next) } else { (after, before, self) };
        let others =
            Vec::from_iter(others.into_iter().map(Some).chain(beyond.parts.is_empty().then_some(None)));
        let ways = |own| others.iter().map(move |&other| Gap { at, is_end, intervals, own, other });
        own.into_iter().flat_map(ways).collect()
    }
}

/// A move lies between any two parts of one period.
fn first_household<'a>(parts: impl Iterator<Item = &'a (Range<Interval>, Side)>) -> Vec<Side> {
    let mut period = None;
    parts.map(|it| it.1).take_while(|it| period.replace(it.part.0) != Some(it.part.0)).collect()
}

impl Settlement {
    fn with_spread(&self, account: &Account) -> Vec<Spread> {
        let calendar = &self.period.calendar;
        let of = |statement: &Statement| {
            let (intervals, _) = self.spread(statement)?;
            let parts = if statement.is_blank() { Vec::new() } else { self.parts(account, statement) };
            let side = |(part, own): (&Part, Figures)| {
                let side =
                    Side { part: (self.period.key(), part.stay.from_day), kwh: own.map(|it| total(&it)) };
                (calendar.intervals(part.stay), side)
            };
            Some(Spread {
                stay: calendar.intervals(statement.stay),
                signing_key: account.signing_key,
                carrier: account.share(statement).map(|it| it.carrier),
                intervals,
                parts: parts.iter().zip(self.share_by_time(account, statement, &parts)).map(side).collect(),
            })
        };
        let unfilled = account.blanks.iter().filter(|it| account.share(it).is_none());
        let mut all = Vec::from_iter(account.statements.iter().chain(unfilled).filter_map(of));
        // A device that has gone never states its last days.
        let has_gone = account.key_changes.iter().any(|it| (calendar.first + 1..Interval::MAX).contains(it));
        let until = match account.keyed.first() {
            Some(swap) if account.first_key != account.signing_key => Some(swap.start),
            _ => (has_gone && account.statements.is_empty() && account.blanks.is_empty())
                .then_some(calendar.period().end),
        };
        if let Some(until) = until {
            let (stay, signing_key) = (calendar.first..until, account.first_key);
            all.push(Spread {
                intervals: stay.end - stay.start,
                stay,
                signing_key,
                carrier: None,
                parts: Vec::new(),
            });
        }
        all
    }
}
