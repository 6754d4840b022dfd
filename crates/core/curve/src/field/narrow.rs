//! One field element on a 32-bit processor: ten limbs of 26 and 25 bits, on fiat-crypto's verified code.

use super::{Field, Mask};
use core::array::from_fn;
use core::ops::{Add, Mul, Sub};
use fiat_crypto::curve25519_32::{
    fiat_25519_add, fiat_25519_carry, fiat_25519_carry_mul, fiat_25519_carry_square, fiat_25519_from_bytes,
    fiat_25519_loose_field_element as Loose, fiat_25519_sub, fiat_25519_tight_field_element as Tight,
    fiat_25519_to_bytes,
};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Narrow([u32; 10]);

impl Narrow {
    /// Takes five limbs of 51 bits.
    pub const fn from_limbs(wide: [u64; 5]) -> Self {
        let (mut limbs, mut i) = ([0; 10], 0);
        while i < 5 {
            (limbs[2 * i], limbs[2 * i + 1]) = (wide[i] as u32 & ((1 << 26) - 1), (wide[i] >> 26) as u32);
            i += 1;
        }
        Self(limbs)
    }

    /// Reads 255 bits, and ignores the last.
    pub fn from_bytes(mut bytes: [u8; 32]) -> Self {
        bytes[31] &= 0x7f;
        let mut limbs = Tight([0; 10]);
        fiat_25519_from_bytes(&mut limbs, &bytes);
        Self(limbs.0)
    }

    /// The least residue, little-endian.
    pub fn to_bytes(self) -> [u8; 32] {
        let mut bytes = [0; 32];
        fiat_25519_to_bytes(&mut bytes, &Tight(self.0));
        bytes
    }

    #[inline(always)]
    fn carried(self, operation: impl Fn(&mut Loose, &Tight, &Tight), other: Self) -> Self {
        let (mut loose, mut tight) = (Loose([0; 10]), Tight([0; 10]));
        operation(&mut loose, &Tight(self.0), &Tight(other.0));
        fiat_25519_carry(&mut tight, &loose);
        Self(tight.0)
    }
}

impl Field for Narrow {
    #[inline(never)]
    fn square(self) -> Self {
        let mut square = Tight([0; 10]);
        fiat_25519_carry_square(&mut square, &Loose(self.0));
        Self(square.0)
    }

    #[inline(never)]
    fn select(self, other: Self, mask: Mask) -> Self {
        // Hidden from the optimiser, which would otherwise be free to turn the choice into a branch.
        let mask = core::hint::black_box(u32::from(mask & 1).wrapping_neg());
        Self(from_fn(|i| self.0[i] ^ (mask & (self.0[i] ^ other.0[i]))))
    }

    fn is_zero(self) -> Mask {
        Mask::from(self.to_bytes().iter().fold(0, |bits, byte| bits | byte) == 0)
    }

    fn is_negative(self) -> Mask {
        self.to_bytes()[0] & 1
    }

    fn scatter(self, mut put: impl FnMut(usize, super::Serial)) {
        put(0, self);
    }
}

impl Add for Narrow {
    type Output = Self;

    #[inline(never)]
    fn add(self, other: Self) -> Self {
        self.carried(fiat_25519_add, other)
    }
}

impl Sub for Narrow {
    type Output = Self;

    #[inline(never)]
    fn sub(self, other: Self) -> Self {
        self.carried(fiat_25519_sub, other)
    }
}

impl Mul for Narrow {
    type Output = Self;

    #[inline(never)]
    fn mul(self, other: Self) -> Self {
        let mut product = Tight([0; 10]);
        fiat_25519_carry_mul(&mut product, &Loose(self.0), &Loose(other.0));
        Self(product.0)
    }
}
