//! The group, ristretto255, and Pedersen commitments in it.
//!
//! The public interface speaks `curve25519-dalek`'s types. Work in bulk is done in `gridsum-curve`'s, and
//! values cross between the two as their encodings.

use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use gridsum_curve::{Element, Engine, Factor};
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

    pub(crate) fn decode_all(points: impl IntoIterator<Item = Point>) -> Vec<Option<Element>> {
        Engine::fastest().decode(&points.into_iter().map(|point| point.0).collect::<Vec<_>>())
    }

    pub(crate) fn encode_all(elements: &[Element]) -> Vec<Point> {
        Engine::fastest().encode(elements).into_iter().map(Point).collect()
    }

    pub(crate) fn encode_each<const N: usize>(elements: [Element; N]) -> [Point; N] {
        let points = Self::encode_all(&elements);
        core::array::from_fn(|i| points[i])
    }
}

impl From<RistrettoPoint> for Point {
    fn from(point: RistrettoPoint) -> Self {
        Self(point.compress().0)
    }
}

/// Returns `value G + blinding H`, in constant time.
pub fn commit(value: &Scalar, blinding: &Scalar) -> RistrettoPoint {
    crate::bases::commit(value, blinding)
}

/// Returns `a b`, in constant time. Meters use this and not `*`, which would add 6 KB to a Cortex-M0's flash.
pub fn product(a: &Scalar, b: &Scalar) -> Scalar {
    to_scalar(to_factor(a) * to_factor(b))
}

pub(crate) fn from_element(element: Element) -> RistrettoPoint {
    Point::encode_each([element])[0].decode().expect("every element's encoding decodes")
}

pub(crate) fn to_factor(scalar: &Scalar) -> Factor {
    Factor::reduce(scalar.as_bytes())
}

pub(crate) fn to_scalar(factor: Factor) -> Scalar {
    reduced_scalar(&factor.to_bytes())
}

/// Does what [`Scalar::from_bytes_mod_order`] does, whose own reduction would cost a meter 3 KB of flash.
pub fn reduced_scalar(bytes: &[u8; 32]) -> Scalar {
    let mut wide = zeroize::Zeroizing::new([0; 64]);
    wide[..32].copy_from_slice(bytes);
    wide_scalar(&wide)
}

/// Does what [`Scalar::from_bytes_mod_order_wide`] does. A meter has [`Factor`] in any case, and so saves 3 KB of flash.
#[cfg_attr(target_os = "none", inline(never))]
pub fn wide_scalar(bytes: &[u8; 64]) -> Scalar {
    cfg_select! {
        // The bytes are reduced, so every operation works on this scalar.
        target_os = "none" => Scalar::from_bits(Factor::reduce(bytes).to_bytes()),
        _ => Scalar::from_bytes_mod_order_wide(bytes),
    }
}

/// The same for [`Scalar::from_canonical_bytes`]. Its time depends on the bytes, which must be public.
pub fn canonical_scalar(bytes: &[u8; 32]) -> Option<Scalar> {
    Some(reduced_scalar(bytes)).filter(|it| it.as_bytes() == bytes)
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
    wide_scalar(&wide)
}
