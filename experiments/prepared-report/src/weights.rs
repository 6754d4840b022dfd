//! The sizes of masks and offsets, and how much each coalition's mask counts in a share or a coefficient.
//!
//! A mask of coalition `T` is spread by `h_T(X)`, the product of `1 - X / t` over the members `t`. It is zero on
//! `T`, and exactly 1 at zero. Any other value there would show `T` the reading modulo that value.

use crate::field::{P, Small};
use alloc::{vec, vec::Vec};
use bulletproofs::{Operator, OperatorSet, Threshold};
use gridsum_curve::Factor;

/// The absolute values of the numerators add up to less than 2 to this power.
pub const WEIGHT_SUM_BITS: u32 = 36;

/// For `f` from 1 to 3: the count of coalitions, the bits `b` of each half of a short mask, and a number that the
/// product of every coalition's members divides.
const SIZES: [(u64, u32, i64); 3] = [(4, 59, 12), (21, 57, 2_520), (120, 54, 907_200)];

const fn limit((coalitions, bits, _): (u64, u32, i64)) -> u64 {
    (coalitions << (bits + 1)) + (1 << 16)
}

// The four squares add up to less than 7 times the limit's square, which must stay below the prime.
const _: () = {
    let mut row = 0;
    while row < SIZES.len() {
        assert!((limit(SIZES[row]) as u128).pow(2) < P / 7);
        row += 1;
    }
};

/// `b`.
pub fn half_bits(threshold: Threshold) -> u32 {
    SIZES[threshold.faults() - 1].1
}

/// `L`. Every offset must be below it. That is what bounds the witness, so it is part of the proof.
pub fn offset_limit(threshold: Threshold) -> u64 {
    limit(SIZES[threshold.faults() - 1])
}

/// One fraction for each pad. They have one denominator, so that masks can be added up as plain integers.
pub struct Weights {
    pub numerators: Vec<i64>,
    /// The inverse of the denominator modulo `P`, and modulo the group's order.
    pub inverses: (Small, Factor),
}

impl Weights {
    /// `h_T(i)`, for each coalition that operator `i` is not in.
    pub fn of_share(threshold: Threshold, operator: Operator) -> Self {
        let held = threshold.coalitions().filter(|coalition| !coalition.contains(operator));
        let at = i64::from(operator.0);
        Self::new(threshold, held, |polynomial| polynomial.iter().rev().fold(0, |sum, term| sum * at + term))
    }

    /// The coefficient of `X^degree` in `h_T`, for every coalition.
    pub fn of_coefficient(threshold: Threshold, degree: usize) -> Self {
        Self::new(threshold, threshold.coalitions(), |polynomial| polynomial[degree])
    }

    fn new(
        threshold: Threshold,
        sets: impl Iterator<Item = OperatorSet>,
        read: impl Fn(&[i64]) -> i64,
    ) -> Self {
        let denominator = SIZES[threshold.faults() - 1].2;
        let numerators: Vec<_> = sets.map(|set| read(&scaled_polynomial(set, denominator))).collect();
        assert!(numerators.iter().map(|it| it.abs()).sum::<i64>() < 1 << WEIGHT_SUM_BITS);
        let denominator = denominator as u64;
        Self { numerators, inverses: (Small::from(denominator).invert(), Factor::from(denominator).invert()) }
    }
}

/// The coefficients of `denominator * h_T`, constant term first.
fn scaled_polynomial(coalition: OperatorSet, denominator: i64) -> Vec<i64> {
    let mut coefficients = vec![denominator];
    for member in coalition.iter().map(|it| i64::from(it.0)) {
        coefficients.push(0);
        for degree in (1..coefficients.len()).rev() {
            assert_eq!(coefficients[degree - 1] % member, 0, "every division is exact");
            coefficients[degree] -= coefficients[degree - 1] / member;
        }
    }
    coefficients
}
