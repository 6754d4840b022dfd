//! The sizes of masks and offsets, and how much each coalition's mask counts in a share or a coefficient.
//!
//! A mask of coalition `T` is spread by `h_T(X)`, the product of `1 - X / t` over the members `t`. It is zero on `T`, so
//! an operator needs just the pads that it holds. It is exactly 1 at zero: any other value there would show `T` the
//! reading modulo that value.
//!
//! Weights are numerators over one denominator, so that masks can be added up as plain integers and divided once.

use super::field::{P, Small};
use crate::{Operator, OperatorSet, Threshold};
use alloc::vec::Vec;
use gridsum_curve::Factor;

/// `f` for the largest committee.
pub const FAULTS_MAX: usize = 3;
/// The absolute values of the weights in one sum add up to less than 2 to this power.
pub const WEIGHT_SUM_BITS: u32 = 30;

struct Sizes {
    coalitions: u64,
    /// `b`, the bits of each half of a short mask.
    half_bits: u32,
    /// The product of every coalition's members divides this.
    denominator: i32,
    /// Its inverse modulo `P`.
    small_inverse: u128,
    /// Its inverse modulo the group's order, low half first.
    large_inverse: [u128; 2],
}

/// For `f` from 1.
const SIZES: [Sizes; FAULTS_MAX] = [
    Sizes {
        coalitions: 4,
        half_bits: 59,
        denominator: 12,
        small_inverse: 0xeaaaaaaaaaaaaaaaaaaaaaaaaaaaaa19,
        large_inverse: [0xbdcc650c1562fa6f2610dad82a8c0244, 0x0eaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa],
    },
    Sizes {
        coalitions: 21,
        half_bits: 57,
        denominator: 2_520,
        small_inverse: 0x7eadeadeadeadeadeadeadeadeadea90,
        large_inverse: [0xdab78ff34ed5ee0645937f6f65d36054, 0x0dc8bc8bc8bc8bc8bc8bc8bc8bc8bc8b],
    },
    Sizes {
        coalitions: 120,
        half_bits: 54,
        denominator: 907_200,
        small_inverse: 0x282c926e2131b815d1020a704bff0f7d,
        large_inverse: [0xfd098d6af4adce3a679c32c126ce3fbd, 0x08bfd8b3969a1fad5b8bc41cf7dade63],
    },
];

// The four squares add up to less than 7 times the limit's square, which must stay below the prime.
const _: () = {
    let mut faults = 1;
    while faults <= FAULTS_MAX {
        assert!((offset_limit(faults) as u128).pow(2) < P / 7);
        faults += 1;
    }
};

/// `b`.
pub fn half_bits(threshold: Threshold) -> u32 {
    SIZES[threshold.faults() - 1].half_bits
}

/// `L`. Every offset must be below it.
pub const fn offset_limit(faults: usize) -> u64 {
    let sizes = &SIZES[faults - 1];
    (sizes.coalitions << (sizes.half_bits + 1)) + (1 << 16)
}

/// The inverse of the weights' denominator.
#[derive(Clone, Copy)]
pub struct Scale {
    /// Modulo `P`.
    pub small: Small,
    /// Modulo the group's order.
    pub large: Factor,
}

impl Scale {
    pub fn new(threshold: Threshold) -> Self {
        let (sizes, mut bytes) = (&SIZES[threshold.faults() - 1], [0; 32]);
        bytes[..16].copy_from_slice(&sizes.large_inverse[0].to_le_bytes());
        bytes[16..].copy_from_slice(&sizes.large_inverse[1].to_le_bytes());
        Self { small: Small::reduce(sizes.small_inverse), large: Factor::reduce(&bytes) }
    }
}

/// The weight of a coalition's masks in each coefficient, constant term first.
pub fn in_coefficients(threshold: Threshold, coalition: OperatorSet) -> [i32; FAULTS_MAX + 1] {
    let mut coefficients = [SIZES[threshold.faults() - 1].denominator, 0, 0, 0];
    for member in coalition.iter() {
        for degree in (0..FAULTS_MAX).rev() {
            coefficients[degree + 1] -= coefficients[degree] / i32::from(member.0);
        }
    }
    coefficients
}

/// The weights in an operator's share, for each coalition that it is not in.
pub fn in_share(threshold: Threshold, operator: Operator) -> Vec<i32> {
    let weight = |coalition| {
        let coefficients = in_coefficients(threshold, coalition);
        coefficients.iter().rev().fold(0, |sum, term| sum * i32::from(operator.0) + term)
    };
    threshold.coalitions().filter(|coalition| !coalition.contains(operator)).map(weight).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_of_sizes_is_what_the_definitions_give() {
        for threshold in [4, 7, 10].map(|size| Threshold::new(size).unwrap()) {
            let (sizes, scale) = (&SIZES[threshold.faults() - 1], Scale::new(threshold));
            assert_eq!(sizes.coalitions, threshold.coalitions().count() as u64);
            assert!((scale.small * Small::from(sizes.denominator as u64) - Small::from(1)).is_zero());
            assert!(scale.large * Factor::from(sizes.denominator as u64) == Factor::ONE);
        }
    }

    #[test]
    fn weights_vanish_on_their_coalition_and_stay_within_their_bound() {
        let is_bounded = |weights: Vec<i32>| {
            weights.iter().map(|it| i64::from(it.abs())).sum::<i64>() < 1 << WEIGHT_SUM_BITS
        };
        for threshold in [4, 7, 10].map(|size| Threshold::new(size).unwrap()) {
            let all = || threshold.coalitions().map(|set| (set, in_coefficients(threshold, set)));
            for (set, coefficients) in all() {
                let at = |x: u8| coefficients.iter().rev().fold(0, |sum, term| sum * i32::from(x) + term);
                assert!(threshold.operators().all(|it| (at(it.0) == 0) == set.contains(it)));
            }
            assert!(threshold.operators().all(|it| is_bounded(in_share(threshold, it))));
            assert!((0..=FAULTS_MAX).all(|degree| is_bounded(all().map(|it| it.1[degree]).collect())));
        }
    }
}
