//! Checking many shares at once, and finding the bad ones among them.

use crate::batch::{self, Equation, Fixed};
use crate::group::to_factor;
use crate::integers::Integer;
use crate::{Commitments, Operator, Share};
use alloc::vec::Vec;
use gridsum_curve::{Engine, Factor};
use rand_core::CryptoRng;
use zeroize::Zeroizing;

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
    with_equations(operator, items, |bases, equations| {
        batch::solve(bases, &Vec::from_iter(equations.into_iter().map(Some)), rng)
    })
}

/// Hands over `C_0 + i C_1 + ... + (d - a(i)) G - b(i) H` for each item.
pub(crate) fn with_equations<T>(
    operator: Operator,
    items: &[Item<'_>],
    take: impl FnOnce(Fixed<'_>, Vec<Equation<'_>>) -> T,
) -> T {
    let polynomials: Vec<_> = items.iter().map(|item| item.commitments.elements()).collect();
    let committed = Engine::fastest().evaluate(&polynomials, operator.0);
    let numbers = |Item { share, commitments }: &Item<'_>| {
        let value = commitments.offset() - to_factor(&share.value);
        [Integer::new(&value.to_bytes()), Integer::new(share.blinding.as_bytes())]
    };
    let numbers = Zeroizing::new(Vec::from_iter(items.iter().map(numbers)));
    let equations =
        committed.iter().zip(&*numbers).map(|(point, fixed)| Equation { point, multiple: None, fixed });
    take(Fixed { scales: &[Factor::ONE, -Factor::ONE], is_secret: true }, equations.collect())
}
