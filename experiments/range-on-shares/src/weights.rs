//! How much each coalition's mask counts in a share, or in a coefficient of the sharing.
//!
//! A mask of coalition `T` is spread by `h_T(X)`, the product of `1 - X / t` over the members `t`. It is zero on
//! `T`, and exactly 1 at zero. Any other value there would show `T` the reading modulo that value.

use bulletproofs::{Operator, OperatorSet, Threshold};
use gridsum_curve::Factor;

/// The absolute values of the numerators add up to less than 2 to this power, for up to ten operators.
pub const WEIGHT_SUM_BITS: u32 = 36;

/// One fraction for each pad. They have one denominator, so that masks can be added up as plain integers.
pub struct Weights {
    pub numerators: Vec<i64>,
    pub inverse_denominator: Factor,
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
        coalitions: impl Iterator<Item = OperatorSet>,
        read: impl Fn(&[i64]) -> i64,
    ) -> Self {
        let denominator = denominator(threshold);
        let numerators =
            coalitions.map(|coalition| read(&scaled_polynomial(coalition, denominator))).collect();
        let weights = Self { numerators, inverse_denominator: Factor::from(denominator as u64).invert() };
        assert!(weights.numerators.iter().map(|it| it.abs()).sum::<i64>() < 1 << WEIGHT_SUM_BITS);
        weights
    }
}

/// The least number that the product of every coalition's members divides.
pub fn denominator(threshold: Threshold) -> i64 {
    threshold.coalitions().fold(1, |multiple, coalition| {
        let product: i64 = coalition.iter().map(|member| i64::from(member.0)).product();
        (1..=product)
            .map(|times| times * multiple)
            .find(|it| it % product == 0)
            .expect("the last one divides")
    })
}

/// The coefficients of `denominator * h_T`, constant term first. Every division is exact.
fn scaled_polynomial(coalition: OperatorSet, denominator: i64) -> Vec<i64> {
    let mut coefficients = vec![denominator];
    for member in coalition.iter() {
        coefficients.push(0);
        for degree in (1..coefficients.len()).rev() {
            coefficients[degree] -= coefficients[degree - 1] / i64::from(member.0);
        }
    }
    coefficients
}
