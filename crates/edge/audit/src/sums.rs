//! Adding up the listed reports' commitments, and checking that each total opens its sum.

use crate::finding::{Findings, Flaw};
use gridsum_crypto::{RistrettoPoint, Scalar, commit, scalar_from_i64};
use gridsum_protocol::cover::Fate;
use gridsum_protocol::totals::{Outcome, Publication, Statement};
use rayon::prelude::*;

/// The sum of some reports' first commitments.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sum {
    pub commitment: RistrettoPoint,
    /// The sum of their offsets `d`, of 80 bits each, by which their values exceed what that commits to.
    pub offset: u128,
    /// What their meters added to their readings. The roster's size keeps it far inside 64 bits.
    pub shift: i64,
}

impl Sum {
    fn opens_to(&self, wh: i64, blinding: [u8; 32]) -> bool {
        let value = scalar_from_i64(wh) + scalar_from_i64(self.shift) - Scalar::from(self.offset);
        let blinding: Option<Scalar> = Scalar::from_canonical_bytes(blinding).into();
        blinding.is_some_and(|blinding| commit(&value, &blinding) == self.commitment)
    }
}

impl std::ops::Add for Sum {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            commitment: self.commitment + other.commitment,
            offset: self.offset + other.offset,
            shift: self.shift + other.shift,
        }
    }
}

/// Checks every total. A district has no sum if a finding already explains why it cannot be added up.
pub fn check(publication: &Publication, sums: &[Option<Sum>], fates: &[Fate], findings: &mut Findings) {
    let Some((system, districts)) = publication.statements.split_last() else { return };
    let wrong =
        districts.par_iter().zip(sums).filter_map(|(statement, sum)| match (statement.outcome, sum) {
            (Outcome::Published { wh, blinding }, Some(sum)) if !sum.opens_to(wh, blinding) => {
                Some((statement, wh))
            }
            _ => None,
        });
    Vec::from_par_iter(wrong)
        .into_iter()
        .for_each(|(statement, wh)| findings.flaw(statement, Flaw::Sum { wh }));
    if let Some(flaw) = system_flaw(system, districts, sums, fates) {
        findings.flaw(system, flaw);
    }
}

fn system_flaw(
    system: &Statement,
    districts: &[Statement],
    sums: &[Option<Sum>],
    fates: &[Fate],
) -> Option<Flaw> {
    let Outcome::Published { wh, blinding } = system.outcome else { return None };
    let opens = |covers: fn(Fate) -> bool| {
        let mut covered = sums.iter().zip(fates).filter(|(_, fate)| covers(**fate));
        Some(covered.try_fold(Sum::default(), |all, (sum, _)| Some(all + (*sum)?))?.opens_to(wh, blinding))
    };
    if opens(Fate::is_in_system_total)? {
        return None;
    }
    if opens(|fate| fate == Fate::Published) == Some(true) {
        return Some(Flaw::PoolLeftOut);
    }
    if opens(|_| true) == Some(true) {
        return Some(Flaw::PoolOpened);
    }
    let has_pool = fates.iter().any(|fate| matches!(fate, Fate::Pooled(_)));
    let actual = districts.iter().filter_map(Statement::wh).map(i128::from).sum();
    Some(if !has_pool && actual != i128::from(wh) {
        Flaw::Districts { stated: wh, actual }
    } else {
        Flaw::Sum { wh }
    })
}
