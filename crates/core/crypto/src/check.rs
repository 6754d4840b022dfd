//! Checking many shares at once, and finding the bad ones among them.

use crate::batch::{self, Equation, Fixed};
use crate::group::to_factor;
use crate::{Commitments, Operator, Share};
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
}

/// Says of each item whether `operator`'s share fits the commitments.
pub fn shares(operator: Operator, items: &[Item<'_>], rng: &mut impl CryptoRng) -> Vec<bool> {
    weighted(operator, items, &batch::weights(items.len(), rng))
}

/// Checks `C_0 + i C_1 + ... + (d - a(i)) G - b(i) H` for each item.
fn weighted(operator: Operator, items: &[Item<'_>], weights: &[Factor]) -> Vec<bool> {
    let polynomials: Vec<_> = items.iter().map(|item| item.commitments.elements()).collect();
    let committed = Engine::fastest().evaluate(&polynomials, operator.0);
    let equation = |((item, committed), &weight): ((&Item<'_>, _), &Factor)| {
        let value = item.commitments.offset() - to_factor(&item.share.value);
        let fixed = vec![weight * value, -weight * to_factor(&item.share.blinding)];
        Some(Equation { own: vec![(weight, committed)], fixed })
    };
    let equations: Vec<_> = items.iter().zip(committed).zip(weights).map(equation).collect();
    batch::solve(Fixed::Secret, &equations)
}
