//! An area's figures in one interval.

use crate::{Area, Tree};
use foldhash::HashMap;
use gridsum_protocol::cover::Count;
use gridsum_protocol::totals::{Outcome, Refusal, Statement};
use gridsum_sheet::composed;
use std::sync::Arc;

/// Each area would name the same districts that are in none, so it names only so many.
const UNPLACED_NAMED_MAX: usize = 20;

/// What an interval's totals say of one area.
///
/// A refused district is left out and named. An exact sum with it would give it away, by subtracting the others.
#[derive(Debug)]
pub struct Sum<'a> {
    /// Which area.
    pub area: &'a Area,
    /// The statements of its districts.
    pub parts: Vec<&'a Statement>,
    /// Its districts that the interval's roster lacks.
    pub absent: Vec<&'a str>,
    /// The interval's districts that have meters and are in no area, by name. Any of them may belong to this one.
    pub unplaced: Arc<[&'a str]>,
}

impl Tree {
    /// One for each of [`Self::areas`].
    pub fn sums<'a>(&'a self, districts: &'a [Statement]) -> Vec<Sum<'a>> {
        let mut by_name = HashMap::<_, Vec<&'a Statement>>::default();
        for statement in districts.iter().filter(|_| !self.areas().is_empty()) {
            let name = composed(statement.district.as_deref().unwrap_or_default());
            by_name.entry(name).or_default().push(statement);
        }
        let unplaced = by_name.iter().filter(|(name, _)| self.parent_of(name).is_none()).flat_map(|it| it.1);
        let mut unplaced =
            Vec::from_iter(unplaced.filter_map(|it| it.district.as_deref().filter(|_| it.enrolled > 0)));
        unplaced.sort_unstable();
        let unplaced = Arc::<[_]>::from(unplaced);
        let sum = |area: &'a Area| {
            let mut sum = Sum { area, parts: Vec::new(), absent: Vec::new(), unplaced: unplaced.clone() };
            for name in &area.districts {
                match by_name.get(name.as_str()) {
                    Some(parts) => sum.parts.extend(parts),
                    None => sum.absent.push(name),
                }
            }
            sum
        };
        self.areas().iter().map(sum).collect()
    }
}

impl<'a> Sum<'a> {
    /// Its districts that have no total.
    pub fn refused(&self) -> impl Iterator<Item = &'a Statement> {
        self.parts.iter().copied().filter(|part| part.wh().is_none())
    }

    /// The districts that keep it from being whole: its refused ones, the first that are in no area, and absent ones.
    pub fn missing(&self) -> impl Iterator<Item = &'a str> {
        let unplaced = self.unplaced.iter().copied().take(UNPLACED_NAMED_MAX);
        self.refused()
            .flat_map(|part| part.district.as_deref())
            .chain(unplaced)
            .chain(self.absent.iter().copied())
    }

    /// The sum of the totals that there are, which counts only their meters. It is refused if there are none.
    pub fn partial(&self) -> Option<Statement> {
        let wh = self.parts.iter().filter_map(|part| part.wh()).reduce(i64::saturating_add);
        let outcome =
            wh.map_or(self.parts.first()?.outcome, |wh| Outcome::Published { wh, blinding: [0; 32] });
        let count =
            |part: &&Statement| Count { counted: part.wh().map_or(0, |_| part.counted), ..part.count() };
        Some(Statement::new(Some(&self.area.name), outcome, self.parts.iter().map(count).sum(), Vec::new()))
    }

    /// The sum of all its districts. It is refused if any of them is, or if the tree and the roster differ.
    pub fn whole(&self) -> Option<Statement> {
        let outcome = match (self.refused().next(), self.partial()?) {
            (Some(refused), _) => refused.outcome,
            (None, all) if self.unplaced.is_empty() && self.absent.is_empty() => all.outcome,
            (None, _) => Outcome::Refused { reason: Refusal::LowCoverage },
        };
        let count = self.parts.iter().map(|part| part.count()).sum();
        Some(Statement::new(Some(&self.area.name), outcome, count, Vec::new()))
    }
}
