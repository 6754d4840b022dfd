//! Pseudorandom dealing (Cramer, Damgård and Ishai, TCC 2005).
//!
//! Let `g_T(X)` be the product of `t - X` over the operators `t` of coalition `T`, and `(r_T, s_T)` the mask
//! drawn from its pad. The value polynomial is `a = d + sum r_T g_T` and the blinding polynomial is
//! `b = sum s_T g_T`, where the public offset `d` makes `a(0)` the reading. `g_T` is zero on `T`, so an
//! operator needs exactly the pads that it holds; and `T` lacks its own pad, which hides the reading from it.

use crate::hash::SecretHasher;
use crate::masks::{self, Mask};
use crate::pad::Pad;
use crate::{Operator, OperatorSet, Point, Share, Threshold};
use alloc::{vec, vec::Vec};
use curve25519_dalek::Scalar;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

/// Makes one dealing's masks differ from every other's. Two readings must never share one.
pub type Nonce = [u8; 16];

/// What a meter makes from a reading.
#[derive(Debug)]
pub struct Dealing {
    /// The public offset `d`.
    pub offset: Scalar,
    /// `C_k = a_k G + b_k H`, for `k` from 0 to `f`.
    pub commitments: Vec<Point>,
    /// `(a(0), b(0))`, which the range proof needs. It never leaves the meter.
    pub opening: Share,
}

/// Deals `value`, given one pad for each of [`Threshold::coalitions`], in that order.
///
/// # Panics
/// With any other number of pads. A coalition whose pad was left out could read the value.
pub fn deal(threshold: Threshold, pads: &[Pad], interval: u64, nonce: &Nonce, value: Scalar) -> Dealing {
    assert_eq!(pads.len(), threshold.coalitions().count(), "a dealing takes one pad for each coalition");
    let mut hasher = SecretHasher::default();
    let mut sums = vec![MaskSum::default(); threshold.witnesses()];
    for (coalition, pad) in threshold.coalitions().zip(pads) {
        let mask = masks::one(&mut hasher, pad, interval, nonce);
        sums.iter_mut().zip(vanishing(coalition)).for_each(|(sum, factor)| sum.add(&mask, factor));
    }
    let mut coefficients: Vec<_> = sums.iter().map(MaskSum::reduce).collect();
    let offset = value - coefficients[0].value;
    coefficients[0].value = value;
    let commitments = Point::encode_all(&coefficients.iter().map(Share::element).collect::<Vec<_>>());
    Dealing { offset, commitments, opening: coefficients[0].clone() }
}

/// What one operator needs, besides its pads, to take its share out of any dealing.
#[derive(Clone, Debug)]
pub struct ShareKey {
    /// `g_T(i)` for each coalition `T` that operator `i` is not in.
    factors: Vec<i64>,
}

impl ShareKey {
    /// Prepares for `operator`.
    pub fn new(threshold: Threshold, operator: Operator) -> Self {
        let factor = |set: OperatorSet| set.iter().map(|t| i64::from(t.0) - i64::from(operator.0)).product();
        let held = threshold.coalitions().filter(|set| !set.contains(operator));
        Self { factors: held.map(factor).collect() }
    }

    /// Extracts the share, given the pads of the coalitions that this operator is not in, in order.
    ///
    /// # Panics
    /// With any other number of pads. The share would not fit, and an honest meter would be blamed.
    pub fn share(&self, pads: &[Pad], interval: u64, nonce: &Nonce, offset: Scalar) -> Share {
        assert_eq!(pads.len(), self.factors.len(), "a share takes every pad that its operator holds");
        let mut sum = MaskSum::default();
        masks::each(pads, interval, nonce, |index, mask| sum.add(mask, self.factors[index]));
        let mut share = sum.reduce();
        share.value += offset;
        share
    }
}

/// A sum of small multiples of masks, kept as plain integers in base 2^64 and reduced only once.
///
/// At most 120 masks are added, with factors below 2^10, so no limb comes near its 127 bits.
#[derive(Clone, Default, Zeroize, ZeroizeOnDrop)]
struct MaskSum([[i128; 4]; 2]);

impl MaskSum {
    fn add(&mut self, mask: &Mask, factor: i64) {
        // The group's order is barely above 2^252, so 252 bits are within 2^-127 of uniform.
        const KEPT: [u64; 4] = [u64::MAX, u64::MAX, u64::MAX, u64::MAX >> 4];
        for (i, (limb, word)) in self.0.as_flattened_mut().iter_mut().zip(mask).enumerate() {
            *limb += i128::from(word & KEPT[i % 4]) * i128::from(factor);
        }
    }

    fn reduce(&self) -> Share {
        const ORDER: [i128; 4] = [0x5812_631a_5cf5_d3ed, 0x14de_f9de_a2f7_9cd6, 0, 1 << 60];
        let scalar = |limbs: &[i128; 4]| {
            let (mut wide, mut carry) = (Zeroizing::new([0; 64]), 0);
            for (i, word) in wide.as_chunks_mut().0[..5].iter_mut().enumerate() {
                // Adding 2^32 times the order makes the sum positive, and changes nothing else.
                carry += if i < 4 { limbs[i] + (ORDER[i] << 32) } else { 0 };
                (*word, carry) = ((carry as u64).to_le_bytes(), carry >> 64);
            }
            Scalar::from_bytes_mod_order_wide(&wide)
        };
        Share { value: scalar(&self.0[0]), blinding: scalar(&self.0[1]) }
    }
}

/// The coefficients of `g_T`, constant term first.
fn vanishing(coalition: OperatorSet) -> Vec<i64> {
    coalition.iter().fold(vec![1], |product, t| {
        let scaled = product.iter().map(|c| c * i64::from(t.0)).chain([0]);
        let shifted = [0].into_iter().chain(product.iter().copied());
        scaled.zip(shifted).map(|(scaled, shifted)| scaled - shifted).collect()
    })
}
