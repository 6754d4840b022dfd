//! One field element on a 32-bit processor: any number below `2^256`, in eight full words.
//!
//! `a b + c + d` always fits two words, and is one instruction on a Cortex-M4. That makes this form much faster
//! there than fiat-crypto's ten short limbs, which the tests hold it to.
//!
//! Every operation ends the same way. What the top word has from bit 31 up is worth 19 times as much at the bottom,
//! so it is moved there *before* the carries run. That leaves the top word room for them, and one pass is enough.

use super::{Field, Mask};
use core::array::from_fn;
use core::ops::{Add, Mul, Sub};

const TOP_MASK: u32 = u32::MAX >> 1;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Narrow(pub [u32; 8]);

impl Narrow {
    /// Takes five limbs, each below `2^51`.
    pub const fn from_limbs(limbs: [u64; 5]) -> Self {
        let (mut words, mut bit) = ([0; 8], 0);
        while bit < 255 {
            words[bit / 32] |= ((limbs[bit / 51] >> (bit % 51)) as u32 & 1) << (bit % 32);
            bit += 1;
        }
        Self(words)
    }

    /// Reads 255 bits, and ignores the last.
    #[inline(always)]
    pub fn from_bytes(mut bytes: [u8; 32]) -> Self {
        bytes[31] &= 0x7f;
        Self(from_fn(|i| u32::from_le_bytes(bytes.as_chunks().0[i])))
    }

    /// The least residue, little-endian.
    pub fn to_bytes(self) -> [u8; 32] {
        // This is below `2 p`. So it is `p` too large exactly if adding 19 reaches bit 255.
        let value = self + Self([0; 8]);
        // If the compiler knew that each carry is 0 or 1, it would branch on it for a Cortex-M0.
        let (one, mut carry) = (core::hint::black_box(1), 19);
        let mut less_p = Self(value.0.map(|word| multiply_add(one, word, 0, &mut carry)));
        let too_large = (less_p.0[7] >> 31) as Mask;
        less_p.0[7] &= TOP_MASK;
        let words = value.select(less_p, too_large).0;
        from_fn(|i| words[i / 4].to_le_bytes()[i % 4])
    }

    /// `low + factor high`, for a factor of at most 38.
    #[inline(always)]
    fn fold(low: &[u32], factor: u32, high: &[u32]) -> Self {
        let top = u64::from(low[7]) + u64::from(factor) * u64::from(high[7]);
        let mut carry = 19 * (top >> 31) as u32;
        let mut words = [0; 8];
        for i in 0..7 {
            words[i] = multiply_add(factor, high[i], low[i], &mut carry);
        }
        words[7] = (top as u32 & TOP_MASK) + carry;
        Self(words)
    }
}

impl Field for Narrow {
    #[inline(always)]
    fn square(&self) -> Self {
        *self * *self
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
        #[allow(clippy::useless_conversion, reason = "the types differ in tests on a 64-bit processor")]
        put(0, self.into());
    }
}

impl Add for Narrow {
    type Output = Self;

    #[inline(never)]
    fn add(self, other: Self) -> Self {
        Self::fold(&self.0, 1, &other.0)
    }
}

impl Sub for Narrow {
    type Output = Self;

    #[inline(never)]
    fn sub(self, other: Self) -> Self {
        // The words below borrow at most 2 from the top one, which holds that much back.
        let top = i64::from(self.0[7]) - i64::from(other.0[7]) - 2;
        let mut carry = 19 * (top >> 31);
        let mut words = [0; 8];
        for (i, word) in words[..7].iter_mut().enumerate() {
            let sum = carry + i64::from(self.0[i]) - i64::from(other.0[i]);
            (*word, carry) = (sum as u32, sum >> 32);
        }
        words[7] = (top as u32 & TOP_MASK) + (carry + 2) as u32;
        Self(words)
    }
}

impl Mul for Narrow {
    type Output = Self;

    #[inline(never)]
    fn mul(self, other: Self) -> Self {
        let mut product = [0; 16];
        // Spelt out, because the compiler would keep a loop, and with it the product in memory.
        macro_rules! rows {
            ($($i:literal)*) => {$(
                let mut carry = 0;
                for j in 0..8 {
                    product[$i + j] = multiply_add(self.0[$i], other.0[j], product[$i + j], &mut carry);
                }
                product[$i + 8] = carry;
            )*};
        }
        rows!(0 1 2 3 4 5 6 7);
        // 2^256 is 38.
        Self::fold(&product[..8], 38, &product[8..])
    }
}

/// Returns the low word of `a b + c + carry`, and leaves the high one in `carry`.
#[inline(always)]
pub(crate) fn multiply_add(a: u32, b: u32, c: u32, carry: &mut u32) -> u32 {
    let sum = u64::from(a) * u64::from(b) + u64::from(c) + u64::from(*carry);
    *carry = (sum >> 32) as u32;
    sum as u32
}
