//! Which sets of meters may be opened, and what is said about each.

use super::{Opening, Sets};
use crate::tally::Sum;
use gridsum_crypto::{Commitments, Share, open, scalar_to_i64};
use gridsum_protocol::totals::{Outcome, Refusal, Statement};

/// Meters whose sum is opened as one.
#[derive(Default)]
pub(super) struct Set {
    /// `None` for the pool of refused districts.
    pub district: Option<usize>,
    pub sum: Sum,
    pub shift: i64,
    pub counted: u64,
    pub enrolled: u64,
}

impl Opening {
    /// Adds up the slices of each district. Those too small to open go into one pool, which is opened in
    /// their place if it is large enough. No published total is then a small set away from any sum of others.
    pub(super) fn group(&self) -> Option<(Vec<Statement>, Vec<Set>)> {
        let terms = self.seat.committee.terms();
        let (mut statements, mut sets, mut pool) = (Vec::new(), Vec::new(), Set::default());
        for (index, district) in self.seat.roll.districts().iter().enumerate() {
            let mut set = Set { district: Some(index), enrolled: district.enrolled, ..Set::default() };
            let slices = self.tallies.values().map(|tally| &tally.0[index]);
            for slice in slices.clone() {
                let sum = Sum {
                    share: Share::from_bytes(&slice.share)?,
                    commitments: Commitments::decode(&slice.commitments)?,
                };
                set.absorb(&Set {
                    sum,
                    shift: slice.shift,
                    counted: slice.part.count.into(),
                    ..Set::default()
                });
            }
            let refusal = terms.may_open(set.counted, set.enrolled).err();
            statements.push(Statement {
                district: Some(district.name.clone()),
                outcome: Outcome::Refused { reason: refusal.unwrap_or(Refusal::TooFewMeters) },
                counted: set.counted,
                enrolled: set.enrolled,
                list: slices.map(|slice| slice.part).collect(),
            });
            match refusal {
                None => sets.push(set),
                Some(_) => pool.absorb(&set),
            }
        }
        if terms.may_open(pool.counted, pool.enrolled).is_ok() {
            sets.push(pool);
        }
        Some((statements, sets))
    }

    /// Opens every set. An opening that does not match its commitment is never signed.
    pub(super) fn statements(&self) -> Option<Vec<Statement>> {
        let Sets { statements, sets, .. } = self.sets.as_ref()?;
        let mut statements = statements.clone();
        let mut system = Set::default();
        for (index, set) in sets.iter().enumerate() {
            let shares = self.shares.iter().take(self.seat.threshold().witnesses());
            let opened =
                open(&shares.map(|(operator, shares)| (*operator, &shares[index])).collect::<Vec<_>>());
            if opened.commitment() != set.sum.commitments.constant() {
                return None;
            }
            if let Some(district) = set.district {
                statements[district].outcome = total(&opened, set.shift)?;
            }
            system.absorb(&Set { sum: Sum { share: opened, ..Sum::default() }, ..*set });
        }
        let counted = statements.iter().map(|statement| statement.counted).sum();
        let enrolled = statements.iter().map(|statement| statement.enrolled).sum();
        let outcome = if sets.is_empty() {
            Outcome::Refused { reason: self.seat.committee.terms().may_open(counted, enrolled).err()? }
        } else {
            total(&system.sum.share, system.shift)?
        };
        statements.push(Statement {
            district: None,
            outcome,
            counted: system.counted,
            enrolled,
            list: Vec::new(),
        });
        Some(statements)
    }
}

impl Set {
    fn absorb(&mut self, other: &Set) {
        self.sum += &other.sum;
        self.shift += other.shift;
        self.counted += other.counted;
        self.enrolled += other.enrolled;
    }
}

fn total(opened: &Share, shift: i64) -> Option<Outcome> {
    let wh = scalar_to_i64(&opened.value)?.checked_sub(shift)?;
    Some(Outcome::Published { wh, blinding: opened.blinding.to_bytes() })
}
