//! The group, ristretto255, and Pedersen commitments in it.

use crate::hash::hash_wide;
use alloc::boxed::Box;
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::ristretto::{CompressedRistretto, RistrettoBasepointTable};
use curve25519_dalek::{RistrettoPoint, Scalar};
use once_cell::race::OnceBox;
use serde::{Deserialize, Serialize};

/// The encoding of a group element, not yet checked.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema), schema(value_type = String, pattern = "^[0-9a-f]{64}$"))]
pub struct Point(#[serde(with = "hex")] pub [u8; 32]);

impl Point {
    /// Returns the element, unless these bytes are not the canonical encoding of one.
    pub fn decode(&self) -> Option<RistrettoPoint> {
        CompressedRistretto(self.0).decompress()
    }

    /// Whether this can be a public key: an element, and not the identity, whose secret everyone knows.
    pub fn is_usable(&self) -> bool {
        *self != Self::default() && self.decode().is_some()
    }
}

impl From<RistrettoPoint> for Point {
    fn from(point: RistrettoPoint) -> Self {
        Self(point.compress().0)
    }
}

/// Returns `value G + blinding H`, in constant time.
pub fn commit(value: &Scalar, blinding: &Scalar) -> RistrettoPoint {
    RistrettoPoint::mul_base(value) + blinding * blinding_base()
}

/// `H`, which comes from a hash so that nobody knows its logarithm to `G`.
pub(crate) fn blinding_base() -> &'static RistrettoBasepointTable {
    static TABLE: OnceBox<RistrettoBasepointTable> = OnceBox::new();
    TABLE.get_or_init(|| {
        let base = RistrettoPoint::from_uniform_bytes(&hash_wide("gridsum/1 blinding base", &[]));
        Box::new(RistrettoBasepointTable::create(&base))
    })
}

/// Maps a signed number into the scalar field, without branching on its sign.
pub fn scalar_from_i64(value: i64) -> Scalar {
    const HALF: u64 = 1 << 63;
    Scalar::from(value.cast_unsigned() ^ HALF) - Scalar::from(HALF)
}

/// Undoes [`scalar_from_i64`], if the scalar is the image of any number.
pub fn scalar_to_i64(scalar: &Scalar) -> Option<i64> {
    let shifted = (scalar - scalar_from_i64(i64::MIN)).to_bytes();
    let (low, high) = shifted.split_first_chunk::<8>()?;
    high.iter().all(|&byte| byte == 0).then(|| i64::from_le_bytes(*low) ^ i64::MIN)
}

/// Draws a uniform scalar.
pub(crate) fn random_scalar(rng: &mut impl rand_core::CryptoRng) -> Scalar {
    let mut wide = zeroize::Zeroizing::new([0; 64]);
    rng.fill_bytes(&mut *wide);
    Scalar::from_bytes_mod_order_wide(&wide)
}

/// Draws a weight for a batch check. With 128 bits a bad item slips through once in 2^128 tries.
pub(crate) fn random_weight(rng: &mut impl rand_core::CryptoRng) -> Scalar {
    let mut bytes = [0; 16];
    rng.fill_bytes(&mut bytes);
    Scalar::from(u128::from_le_bytes(bytes))
}
