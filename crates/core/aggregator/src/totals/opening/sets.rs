//! Which sets of meters may be opened, and what is said about each district.

use super::tallies::Tallies;
use crate::Seat;
use crate::discounts::Declared;
use crate::totals::Layout;
use gridsum_crypto::{Share, scalar_to_i64};
use gridsum_protocol::cover::{Count, Fate, Ruling};
use gridsum_protocol::totals::{Outcome, Refusal, Statement};

/// Meters whose sum is opened as one.
#[derive(Clone, Debug)]
pub(crate) enum Set {
    District(usize),
    Pool(Vec<usize>),
}

impl Set {
    pub fn districts(&self) -> &[usize] {
        match self {
            Self::District(district) => std::slice::from_ref(district),
            Self::Pool(districts) => districts,
        }
    }
}

/// The sets that the rule on cover allows, and the statements that wait for their totals.
pub(super) struct Sets {
    /// One for each district, and the system's. One that is to have a total is refused until [`Self::fill_in`].
    pub statements: Vec<Statement>,
    pub sets: Vec<Set>,
    /// For each set, the sum of its meters' class shifts.
    shifts: Vec<i64>,
}

/// What the rule on cover makes of whole tallies.
pub(super) fn ruling(seat: &Seat, tallies: &Tallies, declared: &Declared) -> Ruling {
    let of_district = |index: usize| {
        let listed = tallies.of(index).map(|slice| u64::from(slice.disowned)).sum();
        (count(seat, tallies, index), declared.discount(index, listed, seat.threshold()))
    };
    seat.committee.terms().rule().apply_discounts((0..seat.roster.districts().len()).map(of_district))
}

fn count(seat: &Seat, tallies: &Tallies, district: usize) -> Count {
    let counted = tallies.of(district).map(|slice| u64::from(slice.part.count)).sum();
    Count { counted, ..seat.roster.districts()[district].count }
}

impl Sets {
    pub fn new(seat: &Seat, tallies: &Tallies, ruling: &Ruling, layout: Layout) -> Self {
        let districts = seat.roster.districts();
        let refused =
            |reason: Option<_>| Outcome::Refused { reason: reason.unwrap_or(Refusal::TooFewMeters) };

        let is_by_district = layout == Layout::ByDistrict;
        let (mut statements, mut sets, mut pool) = (Vec::new(), Vec::new(), Vec::new());
        for (index, (district, fate)) in districts.iter().zip(&ruling.fates).enumerate() {
            let list =
                if is_by_district { tallies.of(index).map(|it| it.part).collect() } else { Vec::new() };
            statements.push(Statement::new(
                Some(&district.name),
                refused(fate.refusal()),
                count(seat, tallies, index),
                list,
            ));
            match fate {
                Fate::Published => sets.push(Set::District(index)),
                Fate::Pooled(_) => pool.push(index),
                Fate::Withheld(_) => {}
            }
        }
        sets.extend((!pool.is_empty()).then_some(Set::Pool(pool)));
        let lists = if is_by_district { Vec::new() } else { tallies.lists() };
        statements.push(Statement::new(None, refused(ruling.system.err()), ruling.system_count, lists));
        let shift =
            |set: &Set| set.districts().iter().flat_map(|it| tallies.of(*it)).map(|it| it.shift).sum();
        Self { statements, shifts: sets.iter().map(shift).collect(), sets }
    }

    /// Writes the totals into the statements, given the opening of each set.
    pub fn fill_in<'a>(&mut self, openings: impl Iterator<Item = &'a Share>) -> Option<()> {
        let mut system = Share::default();
        for ((set, shift), opened) in self.sets.iter().zip(&self.shifts).zip(openings) {
            if let Set::District(district) = set {
                self.statements[*district].outcome = total(opened, *shift)?;
            }
            system += opened;
        }
        if !self.sets.is_empty() {
            self.statements.last_mut()?.outcome = total(&system, self.shifts.iter().sum())?;
        }
        Some(())
    }
}

fn total(opened: &Share, shift: i64) -> Option<Outcome> {
    let wh = scalar_to_i64(&opened.value)?.checked_sub(shift)?;
    Some(Outcome::Published { wh, blinding: opened.blinding.to_bytes() })
}
