//! The integers modulo `p = 2^255 - 19`, in one lane, four or eight.
//!
//! Values rest as [`Serial`]: five limbs of 51 bits, each below `2^51 + 2^15`. Every operation of every form
//! restores its bounds, unless its result is [`Loose`]. Nothing here branches on a value.
//! On a 32-bit processor, `Serial` names the eight words of `narrow.rs` instead.
//!
//! The compiler only emits vector instructions for code that is inlined into [`Lanes::enter`]. That is why
//! generic code in this crate is `#[inline(always)]`, and prefers loops to iterator adaptors.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod ifma;
#[cfg(any(test, not(target_pointer_width = "64")))]
pub(crate) mod narrow;
#[cfg(target_pointer_width = "64")]
mod serial;

#[cfg(target_arch = "x86_64")]
pub(crate) use avx2::FourLanes;
use core::ops::{Add, Mul, Sub};
#[cfg(target_arch = "x86_64")]
pub(crate) use ifma::EightLanes;
#[cfg(not(target_pointer_width = "64"))]
pub(crate) use narrow::Narrow as Serial;
#[cfg(target_pointer_width = "64")]
pub(crate) use serial::Serial;

/// The most lanes that any form has.
pub(crate) const LANES_MAX: usize = if cfg!(target_arch = "x86_64") { 8 } else { 1 };

/// One bit for each lane. Bits beyond the last lane mean nothing.
pub(crate) type Mask = u8;

#[cfg(target_pointer_width = "64")]
const LIMB_MASK: u64 = (1 << 51) - 1;
/// Added before a subtraction, so that no limb goes below zero.
#[cfg(target_pointer_width = "64")]
const TWICE_P: [u64; 5] = [2 * (LIMB_MASK - 18), 2 * LIMB_MASK, 2 * LIMB_MASK, 2 * LIMB_MASK, 2 * LIMB_MASK];

/// Proof that the processor can work on this many lanes.
pub(crate) trait Lanes: Copy + Send + Sync {
    const COUNT: usize;
    type Field: Field;

    /// Runs `work` with the instructions that these lanes need.
    fn enter<T>(self, work: impl FnOnce() -> T) -> T;
    /// The same value in every lane.
    fn splat(self, value: &Serial) -> Self::Field;
    /// One value for each lane.
    fn gather<'a>(self, lane: impl Fn(usize) -> &'a Serial) -> Self::Field;

    /// Swaps the rows and the columns of a square of words.
    #[inline(always)]
    fn transpose_words(self, rows: &[[u32; 16]; 16]) -> [[u32; 16]; 16] {
        core::array::from_fn(|column| core::array::from_fn(|row| rows[row][column]))
    }
}

/// One field element in each lane.
pub(crate) trait Field:
    Copy + Send + Sync + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self>
{
    fn square(&self) -> Self;
    /// Takes `other` in the lanes of `mask`.
    fn select(self, other: Self, mask: Mask) -> Self;
    fn is_zero(self) -> Mask;
    /// Whether the least residue is odd, which is what RFC 9496 calls negative.
    fn is_negative(self) -> Mask;
    /// Hands out each lane.
    fn scatter(self, put: impl FnMut(usize, Serial));

    /// The product. Unlike `*`, it copies neither factor.
    #[inline(always)]
    fn times(&self, other: &Self) -> Self {
        *self * *other
    }

    /// The sum and the difference, for a product to take.
    #[inline(always)]
    fn plus_minus(self, other: Self) -> (Loose<Self>, Loose<Self>) {
        (Loose(self + other), Loose(self - other))
    }
}

/// A sum or a difference whose limbs may not have been carried. Only a product restores their bounds.
#[derive(Clone, Copy)]
pub(crate) struct Loose<F>(F);

impl<F: Field> Loose<F> {
    #[inline(always)]
    pub fn select(self, other: Self, mask: Mask) -> Self {
        Self(self.0.select(other.0, mask))
    }

    #[inline(always)]
    pub fn times(&self, other: &F) -> F {
        self.0.times(other)
    }
}

impl<F: Field> Mul for &Loose<F> {
    type Output = F;

    #[inline(always)]
    fn mul(self, other: Self) -> F {
        self.0.times(&other.0)
    }
}

/// For any processor.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OneLane;

impl Lanes for OneLane {
    const COUNT: usize = 1;
    type Field = Serial;

    #[inline(always)]
    fn enter<T>(self, work: impl FnOnce() -> T) -> T {
        work()
    }

    #[inline(always)]
    fn splat(self, value: &Serial) -> Serial {
        *value
    }

    #[inline(always)]
    fn gather<'a>(self, lane: impl Fn(usize) -> &'a Serial) -> Serial {
        *lane(0)
    }
}

#[cfg(all(test, target_pointer_width = "64"))]
mod tests;
