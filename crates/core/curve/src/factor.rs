//! Numbers modulo the group's order, on fiat-crypto's verified arithmetic.

#[cfg(any(test, not(target_pointer_width = "64")))]
mod narrow;

use core::ops::{Add, AddAssign, Mul, MulAssign, Neg, Sub};
use fiat_crypto::curve25519_scalar_64::{
    fiat_25519_scalar_add, fiat_25519_scalar_from_bytes,
    fiat_25519_scalar_montgomery_domain_field_element as Montgomery,
    fiat_25519_scalar_non_montgomery_domain_field_element as Plain, fiat_25519_scalar_sub,
    fiat_25519_scalar_to_bytes,
};
#[cfg(target_pointer_width = "64")]
use fiat_crypto::curve25519_scalar_64::{
    fiat_25519_scalar_from_montgomery as from_montgomery, fiat_25519_scalar_mul as multiply,
};
#[cfg(not(target_pointer_width = "64"))]
use narrow::{from_montgomery, multiply};
use zeroize::DefaultIsZeroes;

/// A scalar that stays in Montgomery form between operations. Arithmetic takes constant time.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Factor([u64; 4]);

impl Factor {
    /// 0.
    pub const ZERO: Self = Self([0; 4]);
    /// 1.
    pub const ONE: Self =
        Self([0xd6ec31748d98951d, 0xc6ef5bf4737dcf70, 0xfffffffffffffffe, 0xfffffffffffffff]);

    /// Reads a little-endian number, modulo the order.
    pub fn reduce<const N: usize>(bytes: &[u8; N]) -> Self {
        /// `2^(248 k) R^2`: a product with it puts piece `k` in its place, and in Montgomery form.
        const PLACES: [Factor; 3] = [
            Factor([0xa40611e3449c0f01, 0xd00e1ba768859347, 0xceec73d217f5be65, 0x399411b7c309a3d]),
            Factor([0xdac469f6fb8f8555, 0x6731498ba4992644, 0xc78065dc6c04ec5b, 0x19e530b773599ce]),
            Factor([0xee45c2f086d53313, 0xdd412fd035a142d, 0xffd7e7faf80eb687, 0xa55f9dc924e5a45]),
        ];
        const { assert!(N <= 31 * PLACES.len()) };
        // Pieces of 31 bytes are below the order, as fiat-crypto's proofs assume.
        bytes.chunks(31).zip(PLACES).fold(Self::ZERO, |sum, (piece, place)| {
            let (mut padded, mut limbs) = ([0; 32], [0; 4]);
            padded[..piece.len()].copy_from_slice(piece);
            fiat_25519_scalar_from_bytes(&mut limbs, &padded);
            sum + Self(limbs) * place
        })
    }

    /// Reads a number, unless it is the order or more. Not constant time.
    pub fn decode(bytes: &[u8; 32]) -> Option<Self> {
        Some(Self::reduce(bytes)).filter(|factor| factor.to_bytes() == *bytes)
    }

    /// The number, little-endian and below the order.
    pub fn to_bytes(self) -> [u8; 32] {
        let (mut plain, mut bytes) = (Plain([0; 4]), [0; 32]);
        from_montgomery(&mut plain, &Montgomery(self.0));
        fiat_25519_scalar_to_bytes(&mut bytes, &plain.0);
        bytes
    }

    /// The product with a number, as [`Self::to_bytes`] gives it. That takes one multiplication, and no conversion.
    pub fn times_to_bytes(self, number: u128) -> [u8; 32] {
        let mut bytes = [0; 32];
        fiat_25519_scalar_to_bytes(
            &mut bytes,
            &(self * Self([number as u64, (number >> 64) as u64, 0, 0])).0,
        );
        bytes
    }

    /// The square.
    pub fn square(self) -> Self {
        self * self
    }

    /// The inverse, or zero for zero.
    pub fn invert(self) -> Self {
        let exponent = (-Self::ONE - Self::ONE).to_bytes();
        (0..253).rev().fold(Self::ONE, |power, bit| {
            if exponent[bit / 8] >> (bit % 8) & 1 == 1 { power.square() * self } else { power.square() }
        })
    }

    #[inline(always)]
    fn apply(self, operation: impl Fn(&mut Montgomery, &Montgomery, &Montgomery), other: Self) -> Self {
        let mut result = Montgomery([0; 4]);
        operation(&mut result, &Montgomery(self.0), &Montgomery(other.0));
        Self(result.0)
    }
}

impl From<u64> for Factor {
    fn from(number: u64) -> Self {
        Self::reduce(&number.to_le_bytes())
    }
}

impl Add for Factor {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        self.apply(fiat_25519_scalar_add, other)
    }
}

impl Sub for Factor {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        self.apply(fiat_25519_scalar_sub, other)
    }
}

impl Mul for Factor {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        self.apply(multiply, other)
    }
}

impl Neg for Factor {
    type Output = Self;

    #[inline]
    fn neg(self) -> Self {
        Self::ZERO - self
    }
}

impl AddAssign for Factor {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl MulAssign for Factor {
    #[inline]
    fn mul_assign(&mut self, other: Self) {
        *self = *self * other;
    }
}

impl DefaultIsZeroes for Factor {}
