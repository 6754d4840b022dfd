//! The rows of `gridsum totals --areas`. They have a district's columns, with the area's name as `district`, and then their own.

use super::printable;
use gridsum_areas::{Area, Level, Sum, Tree};
use gridsum_protocol::Interval;
use gridsum_protocol::energy::{Adder, Energy};
use gridsum_protocol::totals::{Outcome, Statement};
use serde::Serialize;
use std::collections::BTreeSet;

/// The columns that only an area has.
#[derive(Serialize)]
pub struct Place<'a> {
    pub level: Level,
    parent: Option<&'a str>,
    /// The districts that are refused or in no area, with `; ` between them.
    pub missing: Option<String>,
}

impl<'a> Place<'a> {
    pub const COLUMNS: [&'static str; 3] = ["level", "parent", "missing"];

    pub fn of(sum: &Sum<'a>) -> Self {
        Self::new(sum.area, sum.missing().map(String::from).collect())
    }

    fn new(area: &'a Area, missing: BTreeSet<String>) -> Self {
        let missing = (!missing.is_empty()).then(|| Vec::from_iter(missing).join("; "));
        Self { level: area.level, parent: area.parent.as_ref().map(|(_, name)| name.as_str()), missing }
    }
}

/// Two sets of columns as one object of JSON.
#[derive(Serialize)]
pub struct Joined<A, B> {
    #[serde(flatten)]
    pub first: A,
    #[serde(flatten)]
    pub second: B,
}

/// Which of an area's districts are refused, and why, and which districts are in no area.
pub fn refusals(sum: &Sum<'_>) -> String {
    const NAMED_MAX: usize = 3;
    let refused = sum.parts.iter().filter_map(|part| {
        let Statement { outcome: Outcome::Refused { reason }, counted, enrolled, district, .. } = part else {
            return None;
        };
        Some(format!(
            "{} is refused, with {counted} of {enrolled} meters: {reason}",
            printable(district.as_deref())
        ))
    });
    let unplaced =
        sum.unplaced.iter().map(|name| format!("{} is in no area of --areas", printable(Some(name))));
    let named = Vec::from_iter(refused.chain(unplaced).take(NAMED_MAX)).join("; ");
    match (sum.refused().count() + sum.unplaced.len()).saturating_sub(NAMED_MAX) {
        0 => named,
        more => format!("{named}; and {more} more, which --csv names"),
    }
}

/// Adds areas up by the period. A whole sum takes only whole intervals, and a partial one every total that there is.
pub struct AreaAdder<'a> {
    tree: &'a Tree,
    /// Each knows an area by its position, since two levels may share a name.
    whole: Adder,
    partial: Adder,
    missing: Vec<BTreeSet<String>>,
}

impl<'a> AreaAdder<'a> {
    pub fn new(tree: &'a Tree, adder: impl Fn() -> Adder) -> Self {
        Self { tree, whole: adder(), partial: adder(), missing: vec![BTreeSet::new(); tree.areas().len()] }
    }

    /// If this interval starts a new period, returns the rows of the one before.
    pub fn add(&mut self, interval: Interval, districts: &[Statement]) -> Vec<(Energy, Option<Place<'a>>)> {
        let sums = self.tree.sums(districts);
        let add = |adder: &mut Adder, total: fn(&Sum<'_>) -> Option<Statement>| {
            let numbered = |(at, sum)| Some(Statement { district: Some(format!("{at:010}")), ..total(sum)? });
            adder.add(interval, Vec::from_iter(sums.iter().enumerate().filter_map(numbered)).iter())
        };
        let (whole, partial) =
            (add(&mut self.whole, |it| it.whole()), add(&mut self.partial, |it| it.partial()));
        let finished = self.rows(whole, partial);
        for (missing, sum) in self.missing.iter_mut().zip(&sums) {
            missing.extend(sum.missing().map(String::from));
        }
        finished
    }

    /// The rows of the period under way.
    pub fn finish(mut self) -> Vec<(Energy, Option<Place<'a>>)> {
        let (whole, partial) = (self.whole.finish(), self.partial.finish());
        self.rows(whole, partial)
    }

    fn rows(&mut self, whole: Vec<Energy>, partial: Vec<Energy>) -> Vec<(Energy, Option<Place<'a>>)> {
        let row = |(whole, Energy { partial_wh, coverage, .. }): (Energy, Energy)| {
            let at: usize = whole.district.as_ref()?.parse().ok()?;
            let area = &self.tree.areas()[at];
            let place = Place::new(area, std::mem::take(&mut self.missing[at]));
            Some((Energy { district: Some(area.name.clone()), partial_wh, coverage, ..whole }, Some(place)))
        };
        whole.into_iter().zip(partial).filter_map(row).collect()
    }
}
