//! The rows of `gridsum totals --areas`. They have a district's columns, with the area's name as `district`, and then their own.

use super::printable;
use gridsum_areas::{Level, Sum, Tree};
use gridsum_protocol::Interval;
use gridsum_protocol::energy::{Adder, Energy};
use gridsum_protocol::totals::{Outcome, Statement};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// The columns that only an area has.
#[derive(Serialize)]
pub struct Place {
    pub level: Level,
    parent: Option<String>,
    /// The districts that are refused or in no area, with `; ` between them.
    pub missing: Option<String>,
}

impl Place {
    pub const COLUMNS: [&'static str; 3] = ["level", "parent", "missing"];

    pub fn of(sum: &Sum<'_>) -> Self {
        let parent = sum.area.parent.as_ref().map(|(_, name)| name.clone());
        Self::new(sum.area.level, parent, sum.missing().map(String::from).collect())
    }

    fn new(level: Level, parent: Option<String>, missing: BTreeSet<String>) -> Self {
        Self { level, parent, missing: (!missing.is_empty()).then(|| Vec::from_iter(missing).join("; ")) }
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
    let absent = sum.absent.iter().map(|name| format!("{} is not in the roster", printable(Some(name))));
    let named = Vec::from_iter(refused.chain(unplaced).chain(absent).take(NAMED_MAX)).join("; ");
    match (sum.refused().count() + sum.unplaced.len() + sum.absent.len()).saturating_sub(NAMED_MAX) {
        0 => named,
        more => format!("{named}; and {more} more, which --csv names"),
    }
}

/// Adds areas up by the period. A whole sum takes only whole intervals, and a partial one every total that there is.
pub struct AreaAdder {
    /// Each knows an area by its [`key`].
    whole: Adder,
    partial: Adder,
    /// By that key: its level, its last parent in the period, and the districts that it has lacked.
    places: BTreeMap<String, (Level, Option<String>, BTreeSet<String>)>,
}

impl AreaAdder {
    pub fn new(adder: impl Fn() -> Adder) -> Self {
        Self { whole: adder(), partial: adder(), places: BTreeMap::new() }
    }

    /// If this interval starts a new period, returns the rows of the one before.
    pub fn add(
        &mut self,
        interval: Interval,
        tree: &Tree,
        districts: &[Statement],
    ) -> Vec<(Energy, Option<Place>)> {
        let sums = tree.sums(districts);
        let add = |adder: &mut Adder, total: fn(&Sum<'_>) -> Option<Statement>| {
            let keyed = |sum| Some(Statement { district: Some(key(sum)), ..total(sum)? });
            adder.add(interval, Vec::from_iter(sums.iter().filter_map(keyed)).iter())
        };
        let (whole, partial) =
            (add(&mut self.whole, |it| it.whole()), add(&mut self.partial, |it| it.partial()));
        let finished = self.rows(whole, partial);
        for sum in sums.iter().filter(|sum| !sum.parts.is_empty()) {
            let (_, parent, missing) =
                self.places.entry(key(sum)).or_insert((sum.area.level, None, BTreeSet::new()));
            *parent = sum.area.parent.as_ref().map(|(_, name)| name.clone());
            missing.extend(sum.missing().map(String::from));
        }
        finished
    }

    /// The rows of the period under way.
    pub fn finish(mut self) -> Vec<(Energy, Option<Place>)> {
        let (whole, partial) = (self.whole.finish(), self.partial.finish());
        self.rows(whole, partial)
    }

    fn rows(&mut self, whole: Vec<Energy>, partial: Vec<Energy>) -> Vec<(Energy, Option<Place>)> {
        let row = |(whole, Energy { partial_wh, coverage, .. }): (Energy, Energy)| {
            let (key, (level, parent, missing)) = self.places.remove_entry(whole.district.as_ref()?)?;
            let place = Place::new(level, parent, missing);
            Some((Energy { district: Some(key[1..].into()), partial_wh, coverage, ..whole }, Some(place)))
        };
        whole.into_iter().zip(partial).filter_map(row).collect()
    }
}

/// A digit for the level, and the name, since two levels may share one. Keys are in the tree's order.
fn key(sum: &Sum<'_>) -> String {
    format!("{}{}", sum.area.level as u8, sum.area.name)
}
