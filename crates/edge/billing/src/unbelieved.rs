//! The office believes a key only for the intervals in which it was enrolled. A home's folder does not say which
//! those are, so its check can neither pass nor fail an invoice that is right but for that.

use crate::carried::{own_part, place};
use crate::invoice::{Discrepancy, Estimated, Flow, Invoice};
use gridsum_protocol::billing::{Calendar, Statement};
use serde::{Deserialize, Serialize};

/// What the office's invoice says of how it used the statement. Nothing proves it.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct Grounds {
    basis: String,
    unmetered_intervals: u16,
    shared_by: Option<SharedBy>,
    gap_kwh: Option<[i64; 2]>,
    forgotten_fall: bool,
    display: Option<String>,
}

/// What has decided an invoice's part of a statement, and is not known to the meter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SharedBy {
    /// The intervals in which the key was enrolled.
    Enrolment,
    /// Figures that were read from the display.
    Display,
}

/// Why an invoice that differs from its statement may be right all the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    /// It is the statement, cut down by so many intervals.
    #[error(
        "it leaves out {0} of the statement's intervals, which is right only if this meter's key was not enrolled for them"
    )]
    CutDown(u16),
    /// It is a part of the statement that does not follow from its days.
    #[error(
        "it bills no more than the statement, but a part that depends on when this meter's key was enrolled, \
         or on what was read from the display"
    )]
    Shared,
    /// It differs by energy that lay in a gap between samples.
    #[error(
        "it moves energy that this meter spread over a gap between these days and those before or after, \
         which is right only if the display was read in that gap and showed so"
    )]
    Gap,
    /// It is the statement, with a mark that only an earlier statement can explain.
    #[error(
        "it bills the statement but is marked, which is right only if this meter lost its records while a register was too low"
    )]
    Marked,
    /// It is an estimate in the statement's place.
    #[error(
        "it is an estimate that makes no use of the statement, which is right only if the utility did not have that, \
         or this meter's key was not enrolled for long enough, or the figures are beyond the meter's class"
    )]
    Unused,
}

/// Cuts a statement down to so many of its `metered` intervals.
pub fn cut_down(mut statement: Statement, intervals: u64, metered: u64) -> Statement {
    if intervals < metered {
        statement.unmetered += (metered - intervals) as u16;
        let figures = statement.import.iter_mut().chain(&mut statement.export);
        figures.for_each(|figure| figure.kwh = (figure.kwh * intervals + metered / 2) / metered);
    }
    statement
}

/// Unmetered intervals may well have had so many times the mean of the others.
const ESTIMATE_TIMES_MAX: u64 = 3;

impl Grounds {
    /// Whether the invoice adds energy for unmetered intervals that the statement does not bear out: what was read from
    /// a display, or far more than the other intervals had.
    pub fn doubts_estimate(&self, invoice: &Invoice, statement: &Statement, calendar: &Calendar) -> bool {
        let own = place(statement, calendar);
        let metered = (own.end - own.start).max(1);
        let own = own_part(statement, calendar);
        [(Flow::Import, &own.import), (Flow::Export, &own.export)].into_iter().any(|(flow, figures)| {
            let added =
                invoice.lines.iter().filter(|it| it.flow == flow && it.estimated == Some(Estimated::Energy));
            let stated = figures.iter().fold(0u64, |sum, it| sum.saturating_add(it.kwh));
            let most = match self.display.as_deref() {
                Some("settled") => 0,
                // Each band's estimate is rounded.
                _ => (stated.saturating_mul(ESTIMATE_TIMES_MAX * u64::from(statement.unmetered)) / metered)
                    .saturating_add(calendar.names.len() as u64),
            };
            added.fold(0u64, |sum, it| sum.saturating_add(it.kwh)) > most
        })
    }

    /// The doubt about an invoice that has failed its [check](Invoice::check). There is none if it is wrong
    /// even on these grounds.
    pub fn doubt(&self, invoice: &Invoice, statement: &Statement, calendar: &Calendar) -> Option<Doubt> {
        if !invoice.estimated || !invoice.is_for(statement, calendar) {
            return None;
        }
        if matches!(&*self.basis, "display" | "history" | "peers" | "unknown") {
            return adds_up(invoice).then_some(Doubt::Unused);
        }
        if self.forgotten_fall && invoice.check(statement, calendar) == [Discrepancy::Estimated] {
            return Some(Doubt::Marked);
        }
        if self.shared_by.is_some() {
            let unmetered = statement.unmetered.max(self.unmetered_intervals);
            let is_smaller = |it: &Discrepancy| match it {
                Discrepancy::Energy { billed, stated, .. } => billed < stated,
                other => matches!(other, Discrepancy::NoLine { .. }),
            };
            // A display also decides how much of the statement is that of the blank stays before.
            let is_carrier = statement.carried > 0 && self.shared_by == Some(SharedBy::Display);
            let most = if is_carrier { statement.clone() } else { own_part(statement, calendar) };
            // A household that had the key for the whole statement owes all of it.
            let is_part = is_carrier || invoice.stay != statement.stay || unmetered > statement.unmetered;
            let found = invoice.check_with(&Statement { unmetered, ..most }, calendar, |it| it.kwh);
            if let Some(moved) = self.gap_kwh.filter(|_| statement.spread.iter().any(|&count| count > 0)) {
                let gained = moved.iter().map(|&kwh| kwh.max(0) as u64).sum();
                let left = found.iter().try_fold(gained, |left: u64, it| match it {
                    Discrepancy::Energy { billed, stated, .. } => {
                        left.checked_sub(billed.saturating_sub(*stated))
                    }
                    other => is_smaller(other).then_some(left),
                });
                return left.map(|_| Doubt::Gap);
            }
            return (is_part && found.iter().all(is_smaller)).then_some(Doubt::Shared);
        }
        let own = place(statement, calendar);
        let metered = own.end - own.start;
        let left_out = self.unmetered_intervals.saturating_sub(statement.unmetered);
        let believed = metered.checked_sub(left_out.into())?;
        let cut = cut_down(own_part(statement, calendar), believed, metered);
        (left_out > 0 && invoice.check_own_part(&cut, calendar).is_empty())
            .then_some(Doubt::CutDown(left_out))
    }
}

fn adds_up(invoice: &Invoice) -> bool {
    let Invoice { lines, charges, total, .. } = invoice;
    lines.iter().all(|line| line.flow.amount(line.kwh, line.price) == Some(line.amount))
        && Invoice::sum(lines, charges, total.scale()) == Some(*total)
}
