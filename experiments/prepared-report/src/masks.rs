//! Draws masks from pads, and adds them up into shares or coefficients.
//!
//! Each block of a pad's stream is one call of BLAKE3's compression function. An operator makes those calls for 16
//! pads side by side, as `crypto/src/masks.rs` does. A meter uses the library.

use crate::field::Small;
use crate::weights::{WEIGHT_SUM_BITS, Weights};
use alloc::{vec, vec::Vec};
use bulletproofs::Hash;
use bulletproofs::pad::Pad;
use core::array::from_fn;
use gridsum_curve::{Engine, Factor};
use zeroize::{DefaultIsZeroes, Zeroize, ZeroizeOnDrop, Zeroizing};

/// With a pad and a label, this fills one block.
const TAG: &[u8; 16] = b"gridsum/2 masks\0";
/// The most digits of 16 bits that a reading has.
pub const DIGITS_MAX: usize = 2;

/// One digit's eight masks modulo `P`, at one point of their sharings or in one coefficient.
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

impl DefaultIsZeroes for DigitMasks {}

/// All the masks of a report. It has no `Debug`, as it is secret.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct Masks {
    pub digits: [DigitMasks; DIGITS_MAX],
    /// `r_0` of the low digit plus `2^16` times that of the high one, modulo the group's order.
    pub value: Factor,
    /// `s`.
    pub blinding: Factor,
}

/// Weighted sums of the limbs of all pads: four for `s`, and then twelve for each digit.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
struct Sums([i128; 4 + 12 * DIGITS_MAX]);

impl Sums {
    const ZERO: Self = Self([0; 4 + 12 * DIGITS_MAX]);

    /// Adds block `index` of one pad's stream.
    #[inline(always)]
    fn add(&mut self, index: usize, word: impl Fn(usize) -> u64, bits: u32, weight: i64) {
        let mut add = |limb: usize, it: u64| self.0[limb] += i128::from(it) * i128::from(weight);
        let half = |k| word(k) & ((1 << bits) - 1);
        if index == 0 {
            (0..4).for_each(|k| add(k, word(k) & if k == 3 { u64::MAX >> 4 } else { u64::MAX }));
        } else if index % 2 == 1 {
            (0..4).for_each(|k| add(4 + 12 * (index / 2) + k, half(2 * k) + half(2 * k + 1)));
        } else {
            (0..8).for_each(|k| add(12 * (index / 2) - 4 + k, word(k)));
        }
    }

    fn reduce(&self, digits: usize, &Weights { inverses: (small, large), .. }: &Weights) -> Masks {
        let digit = |place: usize| {
            let limbs = &self.0[4 + 12 * place..];
            let [g, m, p1, p2] = from_fn(|k| Small::from_limbs(limbs[4 + 2 * k], limbs[5 + 2 * k]) * small);
            DigitMasks { r: from_fn(|k| Small::from_limbs(limbs[k], 0) * small), g, m, p: [p1, p2] }
        };
        Masks {
            digits: from_fn(|place| if place < digits { digit(place) } else { DigitMasks::default() }),
            value: reduce(&[self.0[4] + (self.0[16] << 16)]) * large,
            blinding: reduce(&self.0[..4]) * large,
        }
    }
}

/// Reduces a signed sum of limbs modulo the group's order. It adds a multiple of the order that outweighs any
/// negative sum, and so needs no branch on the sign.
fn reduce(limbs: &[i128]) -> Factor {
    const ORDER: [i128; 5] = [0x5812_631a_5cf5_d3ed, 0x14de_f9de_a2f7_9cd6, 0, 1 << 60, 0];
    let (mut bytes, mut carry) = ([0; 40], 0);
    for (place, word) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
        carry += limbs.get(place).unwrap_or(&0) + (ORDER[place] << WEIGHT_SUM_BITS);
        *word = (carry as u64).to_le_bytes();
        carry >>= 64;
    }
    Factor::reduce(&bytes)
}

/// The meter's way: the masks under each of several sets of weights, with one pad in memory at a time.
pub fn draw(pads: &[Pad], label: &Hash, digits: usize, bits: u32, weights: &[Weights]) -> Vec<Masks> {
    assert!(weights.iter().all(|it| it.numerators.len() == pads.len()), "every pad has one weight");
    let mut sums = vec![Sums::ZERO; weights.len()];
    let (mut hasher, mut reader) = (Zeroizing::new(blake3::Hasher::new()), Zeroizing::new(None));
    let mut block = Zeroizing::new([0; 64]);
    for (place, pad) in pads.iter().enumerate() {
        let reader = reader.insert(hasher.reset().update(TAG).update(&pad.0).update(&label.0).finalize_xof());
        for index in 0..=2 * digits {
            reader.fill(&mut *block);
            for (sums, weights) in sums.iter_mut().zip(weights) {
                sums.add(
                    index,
                    |k| u64::from_le_bytes(block.as_chunks().0[k]),
                    bits,
                    weights.numerators[place],
                );
            }
        }
    }
    sums.iter().zip(weights).map(|(sums, weights)| sums.reduce(digits, weights)).collect()
}

const LANES: usize = 16;
/// The 16 words of a block, each in every lane.
type Blocks = [[u32; LANES]; 16];

/// The operator's way to what [`draw`] gives for one set of weights.
pub fn draw_wide(pads: &[Pad], label: &Hash, digits: usize, bits: u32, weights: &Weights) -> Masks {
    assert_eq!(pads.len(), weights.numerators.len(), "every pad has one weight");
    let word = |bytes: &[u8], k: usize| u32::from_le_bytes(bytes.as_chunks().0[k]);
    let mut input =
        Zeroizing::new(from_fn(|k| [if k < 8 { word(TAG, k % 4) } else { word(&label.0, k - 8) }; LANES]));
    let (mut output, mut sums) = (Zeroizing::new([[0; LANES]; 16]), Sums::ZERO);
    for (pads, numerators) in pads.chunks(LANES).zip(weights.numerators.chunks(LANES)) {
        for (lane, pad) in pads.iter().enumerate() {
            (0..4).for_each(|k| input[4 + k][lane] = word(&pad.0, k));
        }
        for index in 0..=2 * digits {
            Engine::fastest().vectorize(
                #[inline(always)]
                || compress(&input, index as u32, &mut output),
            );
            for (lane, &weight) in numerators.iter().enumerate() {
                let word =
                    |k: usize| u64::from(output[2 * k][lane]) | u64::from(output[2 * k + 1][lane]) << 32;
                sums.add(index, word, bits, weight);
            }
        }
    }
    sums.reduce(digits, weights)
}

/// Block `counter` of the hash of each lane's 64 bytes. The compiler runs the loop's turns side by side.
#[inline(always)]
#[allow(clippy::needless_range_loop)]
fn compress(input: &Blocks, counter: u32, output: &mut Blocks) {
    const IV: [u32; 8] =
        [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
    /// The block is the first of its chunk, the last of it, and the root.
    const FLAGS: u32 = 1 | 2 | 8;
    for lane in 0..LANES {
        let mut message = [0; 16];
        for i in 0..16 {
            message[i] = input[i][lane];
        }
        let [a, b, c, d, e, f, g, h] = IV;
        let mut state = [a, b, c, d, e, f, g, h, a, b, c, d, counter, 0, 64, FLAGS];
        // Spelt out, since the compiler would not unroll a loop this long.
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        for i in 0..8 {
            output[i][lane] = state[i] ^ state[i + 8];
            output[i + 8][lane] = state[i + 8] ^ IV[i];
        }
    }
}

#[inline(always)]
fn round(state: &mut [u32; 16], message: &mut [u32; 16]) {
    const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
    let m = *message;
    mix(state, [0, 4, 8, 12], m[0], m[1]);
    mix(state, [1, 5, 9, 13], m[2], m[3]);
    mix(state, [2, 6, 10, 14], m[4], m[5]);
    mix(state, [3, 7, 11, 15], m[6], m[7]);
    mix(state, [0, 5, 10, 15], m[8], m[9]);
    mix(state, [1, 6, 11, 12], m[10], m[11]);
    mix(state, [2, 7, 8, 13], m[12], m[13]);
    mix(state, [3, 4, 9, 14], m[14], m[15]);
    for (word, from) in message.iter_mut().zip(PERMUTATION) {
        *word = m[from];
    }
}

#[inline(always)]
fn mix(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], first: u32, second: u32) {
    for (word, d_turn, b_turn) in [(first, 16, 12), (second, 8, 7)] {
        state[a] = state[a].wrapping_add(state[b]).wrapping_add(word);
        state[d] = (state[d] ^ state[a]).rotate_right(d_turn);
        state[c] = state[c].wrapping_add(state[d]);
        state[b] = (state[b] ^ state[c]).rotate_right(b_turn);
    }
}
