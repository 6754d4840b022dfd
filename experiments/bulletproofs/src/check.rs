//! Checking many dealings at once, and finding the bad ones among them.

use crate::batch::{self, Equation, Fixed};
use crate::group::to_factor;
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

/// How many bad proofs to expect. It changes what a check costs, and never what it says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outlook {
    /// Hardly any. Proofs go into one long sum, which is cheapest, but is wasted if any of them is bad.
    Clean,
    /// Enough that short sums are worth their price.
    Hostile,
}

impl Outlook {
    /// Goes by how many items were bad while this many proofs were checked.
    ///
    /// Searching a long sum costs about what long sums save on 2,048 proofs. So an attacker who lies low and then
    /// strikes can take back what was saved, and little more.
    pub fn after(proofs: u64, bad: u64) -> Self {
        if bad <= proofs / 2048 { Self::Clean } else { Self::Hostile }
    }
}

/// Says of each item whether `operator`'s share fits the commitments and the proof, if any, holds.
pub fn dealings(
    operator: Operator,
    items: &[Item<'_>],
    outlook: Outlook,
    rng: &mut impl CryptoRng,
) -> Vec<bool> {
    let mut valid = shares(operator, items, &batch::weights(items.len(), rng));
    proofs(items, &mut valid, outlook, rng);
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
    let equations: Vec<_> = items.iter().zip(committed).zip(weights).map(equation).collect();
    batch::solve(Fixed::Secret, &equations, Outlook::Clean)
}

/// Checks the proofs of the items that are still valid.
fn proofs(items: &[Item<'_>], valid: &mut [bool], outlook: Outlook, rng: &mut dyn CryptoRng) {
    let (mut verdicts, mut claims) = (Vec::new(), Vec::new());
    for (item, verdict) in items.iter().zip(valid).filter(|(_, valid)| **valid) {
        if let Some((statement, proof)) = item.proof {
            claims.push(range::Claim { statement, commitment: item.commitments.first(), proof });
            verdicts.push(verdict);
        }
    }
    let holds = range::verify_all(&claims, &batch::weights(claims.len(), rng), outlook);
    verdicts.into_iter().zip(holds).for_each(|(verdict, holds)| *verdict = holds);
}
