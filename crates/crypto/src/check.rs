//! Checking many dealings at once, and finding the bad ones among them.

use crate::batch::{self, Equation, Fixed};
use crate::group::{pedersen_bases, to_factor};
use crate::{Commitments, Operator, Share, range};
use alloc::{vec, vec::Vec};
use gridsum_curve::{Engine, Factor};
use rand_core::CryptoRng;

/// One dealing, or one sum of dealings, as one operator sees it.
#[derive(Clone, Copy, Debug)]
pub struct Item<'a> {
    /// The operator's share.
    pub share: &'a Share,
    /// The commitments that the share should fit.
    pub commitments: &'a Commitments,
    /// A range proof about the first commitment, if that is to be checked too.
    pub proof: Option<(range::Statement, &'a [u8])>,
}

/// Says of each item whether `operator`'s share fits the commitments and the proof, if any, holds.
pub fn dealings(operator: Operator, items: &[Item<'_>], rng: &mut impl CryptoRng) -> Vec<bool> {
    let mut valid = shares(operator, items, &batch::weights(items.len(), rng));
    proofs(items, &mut valid, rng);
    valid
}

/// Checks `C_0 + i C_1 + ... - a(i) G - b(i) H` for each item.
fn shares(operator: Operator, items: &[Item<'_>], weights: &[Factor]) -> Vec<bool> {
    let polynomials: Vec<_> = items.iter().map(|item| item.commitments.elements()).collect();
    let committed = Engine::fastest().evaluate(&polynomials, operator.0);
    let equation = |((item, committed), &weight): ((&Item<'_>, _), &Factor)| {
        let fixed = [&item.share.value, &item.share.blinding].map(|secret| -weight * to_factor(secret));
        Some(Equation { own: vec![(weight, committed)], fixed: fixed.into() })
    };
    batch::solve(
        Fixed::Secret(pedersen_bases()),
        &items.iter().zip(committed).zip(weights).map(equation).collect::<Vec<_>>(),
    )
}

/// Checks the proofs of the items that are still valid.
fn proofs(items: &[Item<'_>], valid: &mut [bool], rng: &mut dyn CryptoRng) {
    let (mut verdicts, mut claims) = (Vec::new(), Vec::new());
    for (item, verdict) in items.iter().zip(valid).filter(|(_, valid)| **valid) {
        if let Some((statement, proof)) = item.proof {
            claims.push(range::Claim { statement, commitment: item.commitments.first(), proof });
            verdicts.push(verdict);
        }
    }
    let holds = range::verify_all(&claims, &batch::weights(claims.len(), rng));
    verdicts.into_iter().zip(holds).for_each(|(verdict, holds)| *verdict = holds);
}
