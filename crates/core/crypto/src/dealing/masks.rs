//! What the stream of a pad's hash holds, and how weighted sums of such streams become masks.
//!
//! The first block of 64 bytes has the blinding. Each digit then has a block of short masks and one of long masks.
//! Everything is linear, so streams are added up word by word, and reduced once.

use super::field::Small;
use super::layout::DIGITS_MAX;
use super::weights::{Scale, WEIGHT_SUM_BITS};
use crate::integers::{Integer, ORDER};
use gridsum_curve::Factor;
use zeroize::{DefaultIsZeroes, Zeroizing};

/// With its zero, a pad and a label, this fills one block.
pub const MASKS: &str = "gridsum/2 masks";
/// Before a pad, the bound and the offsets.
pub const TAG: &str = "gridsum/2 tag";
/// The most blocks that a pad's stream has.
pub const BLOCKS_MAX: usize = blocks(DIGITS_MAX);

/// For each 32-bit word of a block, its weighted sum over the pads.
pub type BlockSums = [i64; 16];

/// How many blocks a pad's stream has.
pub const fn blocks(digits: usize) -> usize {
    1 + 2 * digits
}

/// The bits of a word of the stream that count.
#[inline(always)]
pub fn kept(block: usize, word: usize, half_bits: u32) -> u32 {
    match (block, word) {
        // The group's order is barely above 2^252, so 252 bits are within 2^-127 of uniform.
        (0, 7) => u32::MAX >> 4,
        (0, 8..) => 0,
        _ if block % 2 == 1 && word % 2 == 1 => u32::MAX >> (64 - half_bits),
        _ => u32::MAX,
    }
}

/// All the masks of a report, at one point of their sharings or in one coefficient. It has no `Debug`, as it is secret.
#[derive(Clone, Copy, Default)]
pub struct Masks {
    pub digits: [DigitMasks; DIGITS_MAX],
    /// `R`: `r_0` of the low digit plus `2^16` times that of the high one, modulo the group's order.
    pub value: Factor,
    /// `s`.
    pub blinding: Factor,
}

impl DefaultIsZeroes for Masks {}

/// One digit's eight masks modulo `P`.
#[derive(Clone, Copy, Default)]
pub struct DigitMasks {
    /// The short masks, which hide the four numbers of the witness.
    pub r: [Small; 4],
    /// This hides the norm of `r` in `q`.
    pub g: Small,
    /// This hides the cross term in `t`.
    pub m: Small,
    /// These hide `a1` and `a2` in the responses.
    pub p: [Small; 2],
}

impl Masks {
    /// Takes the sums of as many [`blocks`] as the report has. It works in place, to leave no copy unwiped.
    pub fn set(&mut self, sums: &[BlockSums], scale: &Scale) {
        let mut numerators = Zeroizing::new([Integer::default(); 2]);
        set(&mut self.digits, &mut numerators, sums, scale);
        (self.value, self.blinding) =
            (numerators[0].reduce() * scale.large, numerators[1].reduce() * scale.large);
    }
}

/// As [`Masks::set`], but leaves `R` and `s` as the numerators that are still to be scaled.
pub fn set(digits: &mut [DigitMasks], numerators: &mut [Integer; 2], sums: &[BlockSums], scale: &Scale) {
    let mut value = 0;
    for (digit, [short, long]) in digits.iter_mut().zip(sums[1..].as_chunks().0).rev() {
        // Each short mask is the sum of two numbers, which hides a shift far better than one does.
        let short = |k: usize| limb(short, 2 * k) + limb(short, 2 * k + 1);
        for (k, r) in digit.r.iter_mut().enumerate() {
            *r = Small::from_limbs(short(k), 0) * scale.small;
        }
        let long = |k: usize| long_mask(&long[4 * k..], scale);
        (digit.g, digit.m, digit.p) = (long(0), long(1), [long(2), long(3)]);
        value = (value << 16) + short(0);
    }
    let blinding = |k| limb(&sums[0], k);
    *numerators = [positive(&[value]), positive(&[blinding(0), blinding(1), blinding(2), blinding(3)])];
}

/// A long mask or a tag, from the sums of its four words.
pub fn long_mask(words: &[i64], scale: &Scale) -> Small {
    Small::from_limbs(limb(words, 0), limb(words, 1)) * scale.small
}

fn limb(words: &[i64], k: usize) -> i128 {
    i128::from(words[2 * k]) + (i128::from(words[2 * k + 1]) << 32)
}

/// Carries a signed sum of limbs. It adds a multiple of the group's order that outweighs any negative sum, and so needs no
/// branch on the sign.
fn positive(limbs: &[i128]) -> Integer {
    let (mut number, mut carry) = (Integer::default(), 0);
    for (place, word) in number.0.iter_mut().enumerate() {
        carry += limbs.get(place).unwrap_or(&0) + (i128::from(ORDER.0[place]) << WEIGHT_SUM_BITS);
        *word = carry as u64;
        carry >>= 64;
    }
    number
}
