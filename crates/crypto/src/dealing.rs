//! Pseudorandom dealing (Cramer, Damgård and Ishai, TCC 2005).
//!
//! Let `g_T(X)` be the product of `t - X` over the operators `t` of coalition `T`, and `(r_T, s_T)` the mask
//! drawn from its pad. The value polynomial is `a = d + sum r_T g_T` and the blinding polynomial is
//! `b = sum s_T g_T`, where the public offset `d` makes `a(0)` the reading. `g_T` is zero on `T`, so an
//! operator needs exactly the pads that it holds; and `T` lacks its own pad, which hides the reading from it.

use crate::hash::hash_wide;
use crate::pad::Pad;
use crate::{Operator, OperatorSet, Point, Share, Threshold, scalar_from_i64};
use alloc::{vec, vec::Vec};
use curve25519_dalek::Scalar;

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
pub fn deal(threshold: Threshold, pads: &[Pad], interval: u64, nonce: &Nonce, value: Scalar) -> Dealing {
    let mut coefficients = vec![Share::default(); threshold.witnesses()];
    for (coalition, pad) in threshold.coalitions().zip(pads) {
        let mask = mask(pad, interval, nonce);
        for (coefficient, factor) in coefficients.iter_mut().zip(vanishing(coalition)) {
            coefficient.add_scaled(&mask, &scalar_from_i64(factor));
        }
    }
    let offset = value - coefficients[0].value;
    coefficients[0].value = value;
    let commitments = coefficients.iter().map(|coefficient| coefficient.commitment().into()).collect();
    Dealing { offset, commitments, opening: coefficients[0].clone() }
}

/// What one operator needs, besides its pads, to take its share out of any dealing.
#[derive(Clone, Debug)]
pub struct ShareKey {
    /// `g_T(i)` for each coalition `T` that operator `i` is not in.
    factors: Vec<Scalar>,
}

impl ShareKey {
    /// Prepares for `operator`.
    pub fn new(threshold: Threshold, operator: Operator) -> Self {
        let factor = |set: OperatorSet| set.iter().map(|t| i64::from(t.0) - i64::from(operator.0)).product();
        let held = threshold.coalitions().filter(|set| !set.contains(operator));
        Self { factors: held.map(factor).map(scalar_from_i64).collect() }
    }

    /// Extracts the share, given the pads of the coalitions that this operator is not in, in order.
    pub fn share(&self, pads: &[Pad], interval: u64, nonce: &Nonce, offset: Scalar) -> Share {
        let mut share = Share { value: offset, blinding: Scalar::ZERO };
        for (pad, factor) in pads.iter().zip(&self.factors) {
            share.add_scaled(&mask(pad, interval, nonce), factor);
        }
        share
    }
}

/// Draws `(r_T, s_T)`. The group's order is barely above 2^252, so 252 bits are within 2^-127 of uniform.
fn mask(pad: &Pad, interval: u64, nonce: &Nonce) -> Share {
    let wide = hash_wide("gridsum/1 mask", &[&pad.0, &interval.to_le_bytes(), nonce]);
    let scalar = |start: usize| {
        let mut bytes: [u8; 32] = core::array::from_fn(|i| wide[start + i]);
        bytes[31] &= 0x0f;
        Scalar::from_bytes_mod_order(bytes)
    };
    Share { value: scalar(0), blinding: scalar(32) }
}

/// The coefficients of `g_T`, constant term first.
fn vanishing(coalition: OperatorSet) -> Vec<i64> {
    coalition.iter().fold(vec![1], |product, t| {
        let scaled = product.iter().map(|c| c * i64::from(t.0)).chain([0]);
        let shifted = [0].into_iter().chain(product.iter().copied());
        scaled.zip(shifted).map(|(scaled, shifted)| scaled - shifted).collect()
    })
}
