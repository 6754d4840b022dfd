//! Small helpers for numbers modulo the group's order.

use bulletproofs::Scalar;
use gridsum_curve::Factor;
use std::sync::LazyLock;
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

/// `j`, a square root of -1. The order `l` is 5 modulo 8, so 2 is no square and `2^((l - 1) / 4)` is one.
pub static ROOT_OF_MINUS_ONE: LazyLock<Factor> = LazyLock::new(|| {
    let order_less_one = (-Factor::ONE).to_bytes();
    let bits = (2..256).rev().map(|bit| u64::from(order_less_one[bit / 8] >> (bit % 8) & 1));
    bits.fold(Factor::ONE, |power, bit| power.square() * Factor::from(1 + bit))
});

/// Whether a secret is zero. `==` may stop at the first limb that differs, and so tell something about it.
pub fn is_zero(secret: Factor) -> bool {
    Zeroizing::new(secret.to_bytes()).ct_eq(&[0; 32]).into()
}

/// The same number, in the type that shares and commitments use.
pub fn to_scalar(factor: Factor) -> Scalar {
    Scalar::from_bytes_mod_order(factor.to_bytes())
}
