//! One field element on a 64-bit processor. Products come from fiat-crypto's verified code.

use super::{Field, LIMB_MASK, Mask, TWICE_P};
use core::array::from_fn;
use core::ops::{Add, Mul, Sub};
use fiat_crypto::curve25519_64::{
    fiat_25519_carry, fiat_25519_carry_mul, fiat_25519_carry_square, fiat_25519_loose_field_element as Loose,
    fiat_25519_tight_field_element as Tight, fiat_25519_to_bytes,
};

/// One field element.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Serial(pub [u64; 5]);

impl Serial {
    /// Takes five limbs of 51 bits.
    pub const fn from_limbs(limbs: [u64; 5]) -> Self {
        Self(limbs)
    }

    /// Reads 255 bits, and ignores the last.
    #[inline]
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        let limb =
            |start: usize, shift| u64::from_le_bytes(bytes[start..].as_chunks().0[0]) >> shift & LIMB_MASK;
        Self([limb(0, 0), limb(6, 3), limb(12, 6), limb(19, 1), limb(24, 12)])
    }

    /// The least residue, little-endian.
    pub fn to_bytes(self) -> [u8; 32] {
        let (mut limbs, mut bytes) = (Tight([0; 5]), [0; 32]);
        fiat_25519_carry(&mut limbs, &Loose(self.0));
        fiat_25519_to_bytes(&mut bytes, &limbs);
        bytes
    }

    #[inline(always)]
    pub(super) fn carry(limbs: [u64; 5]) -> Self {
        let incoming = |i: usize| if i == 0 { 19 * (limbs[4] >> 51) } else { limbs[i - 1] >> 51 };
        Self(from_fn(|i| (limbs[i] & LIMB_MASK) + incoming(i)))
    }
}

impl Field for Serial {
    #[inline(always)]
    fn square(&self) -> Self {
        let mut square = Tight([0; 5]);
        fiat_25519_carry_square(&mut square, &Loose(self.0));
        Self(square.0)
    }

    #[inline(always)]
    fn select(self, other: Self, mask: Mask) -> Self {
        // Hidden from the optimiser, which would otherwise be free to turn the choice into a branch.
        let mask = core::hint::black_box(u64::from(mask & 1).wrapping_neg());
        Self(from_fn(|i| self.0[i] ^ (mask & (self.0[i] ^ other.0[i]))))
    }

    fn is_zero(self) -> Mask {
        Mask::from(self.to_bytes().iter().fold(0, |bits, byte| bits | byte) == 0)
    }

    fn is_negative(self) -> Mask {
        self.to_bytes()[0] & 1
    }

    #[inline(always)]
    fn scatter(self, mut put: impl FnMut(usize, Serial)) {
        put(0, self);
    }
}

impl Add for Serial {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self::carry(from_fn(|i| self.0[i] + other.0[i]))
    }
}

impl Sub for Serial {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self::carry(from_fn(|i| self.0[i] + TWICE_P[i] - other.0[i]))
    }
}

impl Mul for Serial {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        let mut product = Tight([0; 5]);
        fiat_25519_carry_mul(&mut product, &Loose(self.0), &Loose(other.0));
        Self(product.0)
    }
}
