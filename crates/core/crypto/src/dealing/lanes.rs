//! BLAKE3 for 16 reports side by side.
//!
//! An operator of seven makes 84 calls of the compression function for each household's report. The library has no way
//! to make several such calls at once, so this has that function in lanes (the BLAKE3 specification, section 2.2). Meters
//! use the library, so every report that fits is a test of this file against it.

// Each loop over the lanes is written for one, and the compiler runs its turns side by side in a vector.
#![allow(clippy::needless_range_loop)]

use super::masks::{self, BLOCKS_MAX, BlockSums, MASKS, TAG};
use super::proof::Message;
use crate::Hash;
use crate::pad::Pad;
use alloc::{vec, vec::Vec};
use gridsum_curve::Engine;
use zeroize::{DefaultIsZeroes, ZeroizeOnDrop};

pub const LANES: usize = 16;
/// The longest message, that of the label, has this many blocks.
const MESSAGE_BLOCKS_MAX: usize = 3;

pub const IV: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
/// BLAKE3's flags for the first block of a short input, and for its last.
pub const FIRST: u32 = 1;
pub const LAST: u32 = 2 | 8;

/// One number in every lane.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Row<T>(pub [T; LANES]);

impl<T: Copy + Default> DefaultIsZeroes for Row<T> {}

pub type Block = [Row<u32>; 16];

/// Hashes for one group of reports after another, and is wiped once at the end.
#[derive(ZeroizeOnDrop)]
pub struct Hasher {
    /// How many lanes are in use. The others compute on whatever they hold.
    count: usize,
    /// For each pad of a meter, its words.
    pads: Vec<[Row<u32>; 4]>,
    message: [Block; MESSAGE_BLOCKS_MAX],
    length: usize,
    output: Block,
    sums: [[Row<i64>; 16]; BLOCKS_MAX],
}

impl Hasher {
    /// Prepares for meters with this many pads each.
    pub fn new(pads: usize) -> Self {
        let (message, output, sums) = Default::default();
        Self { count: 0, pads: vec![Default::default(); pads], message, length: 0, output, sums }
    }

    /// Begins a group, with one meter's pads in each lane.
    pub fn begin<'a>(&mut self, meters: impl ExactSizeIterator<Item = &'a [Pad]>) {
        self.count = meters.len();
        for (lane, pads) in meters.enumerate() {
            assert_eq!(pads.len(), self.pads.len(), "a share takes every pad that its operator holds");
            for (rows, pad) in self.pads.iter_mut().zip(pads) {
                for (row, word) in rows.iter_mut().zip(pad.0.as_chunks().0) {
                    row.0[lane] = u32::from_le_bytes(*word);
                }
            }
        }
    }

    /// What [`Message::hash`] gives for each lane. The messages must be of one length.
    pub fn hash<'a>(&mut self, message: impl Fn(usize) -> Message<'a>) -> [Hash; LANES] {
        self.output(message).map(Hash)
    }

    /// Up to 64 bytes of the same hashes.
    pub fn output<'a, const N: usize>(&mut self, message: impl Fn(usize) -> Message<'a>) -> [[u8; N]; LANES] {
        self.load(message);
        self.run(0);
        digests(&self.output)
    }

    /// Adds up the first `blocks` of each pad's stream of masks, for [`Self::read_sums`].
    pub fn sum_masks(&mut self, labels: &[Hash; LANES], blocks: usize, half_bits: u32, weights: &[i32]) {
        self.load(|lane| Message { tag: MASKS, parts: [&[0; 16], &labels[lane].0, &[], &[]] });
        let kept: [[u32; 16]; BLOCKS_MAX] =
            core::array::from_fn(|block| core::array::from_fn(|word| masks::kept(block, word, half_bits)));
        self.sum_over_pads::<{ MASKS.len() + 1 }>(&kept[..blocks], weights);
    }

    /// Adds up each pad's tag, as the first four words for [`Self::read_sums`].
    pub fn sum_tags<'a>(
        &mut self,
        bounds: &'a [Hash; LANES],
        offsets: impl Fn(usize) -> &'a [u8],
        weights: &[i32],
    ) {
        self.load(|lane| Message { tag: TAG, parts: [&[0; 16], &bounds[lane].0, offsets(lane), &[]] });
        let kept = core::array::from_fn(|word| if word < 4 { u32::MAX } else { 0 });
        self.sum_over_pads::<{ TAG.len() + 1 }>(&[kept], weights);
    }

    /// Copies out one lane of the latest sums.
    pub fn read_sums(&self, lane: usize, into: &mut [BlockSums]) {
        for (sum, row) in into.as_flattened_mut().iter_mut().zip(self.sums.as_flattened()) {
            *sum = row.0[lane];
        }
    }

    #[inline(always)]
    fn load<'a>(&mut self, message: impl Fn(usize) -> Message<'a>) {
        let mut all = [[0; 64 * MESSAGE_BLOCKS_MAX]; LANES];
        for (lane, bytes) in all[..self.count].iter_mut().enumerate() {
            let Message { tag, parts } = message(lane);
            bytes[..tag.len()].copy_from_slice(tag.as_bytes());
            let mut length = tag.len() + 1;
            for part in parts {
                bytes[length..][..part.len()].copy_from_slice(part);
                length += part.len();
            }
            assert!(lane == 0 || length == self.length, "a group's reports have one shape");
            self.length = length;
        }
        for (index, block) in self.message[..self.length.div_ceil(64)].iter_mut().enumerate() {
            gather(&core::array::from_fn(|lane| &all[lane].as_chunks().0[index]), block);
        }
    }

    /// Hashes the message with each pad in turn in place of the 16 zeros at byte `AT`, and adds up these bits of each block.
    fn sum_over_pads<const AT: usize>(&mut self, kept: &[[u32; 16]], weights: &[i32]) {
        let (first, shift) = (AT / 4, 8 * (AT % 4) as u32);
        let (before, after) = (self.message[0][first], self.message[0][first + 4]);
        self.sums[..kept.len()].fill(Default::default());
        Engine::fastest().vectorize(
            #[inline(always)]
            || {
                for (index, &weight) in weights.iter().enumerate() {
                    let mut carry = before;
                    for (row, pad) in self.message[0][first..].iter_mut().zip(self.pads[index]) {
                        for lane in 0..LANES {
                            row.0[lane] = carry.0[lane] | pad.0[lane] << shift;
                            carry.0[lane] = pad.0[lane].unbounded_shr(32 - shift);
                        }
                    }
                    for lane in 0..LANES {
                        self.message[0][first + 4].0[lane] = carry.0[lane] | after.0[lane];
                    }
                    for (block, kept) in kept.iter().enumerate() {
                        self.run(block as u32);
                        add_multiples(&mut self.sums[block], &self.output, kept, weight);
                    }
                }
            },
        );
    }

    /// Works out one block of each lane's output.
    #[inline(never)]
    fn run(&mut self, block: u32) {
        let (engine, last) = (Engine::fastest(), (self.length - 1) / 64);
        for (index, input) in self.message[..=last].iter().enumerate() {
            let start = if index == 0 { FIRST } else { 0 };
            let end = if index == last {
                [block, (self.length - 64 * last) as u32, start | LAST]
            } else {
                [0, 64, start]
            };
            let output = &mut self.output;
            engine.vectorize(
                #[inline(always)]
                || compress(input, end, output),
            );
        }
    }
}

/// Puts one block of bytes in each lane.
pub fn gather(blocks: &[&[u8; 64]; LANES], into: &mut Block) {
    Engine::fastest().transpose(
        #[inline(always)]
        |lane| {
            let mut words = [0; 16];
            for k in 0..16 {
                words[k] = u32::from_le_bytes(blocks[lane].as_chunks().0[k]);
            }
            words
        },
        #[inline(always)]
        |word, lanes| into[word].0 = *lanes,
    );
}

/// The first bytes of each lane.
pub fn digests<const N: usize>(output: &Block) -> [[u8; N]; LANES] {
    let mut all = [[0; N]; LANES];
    Engine::fastest().transpose(
        #[inline(always)]
        |word| output[word].0,
        #[inline(always)]
        |lane, words| {
            for k in 0..N / 4 {
                all[lane].as_chunks_mut().0[k] = words[k].to_le_bytes();
            }
        },
    );
    all
}

/// The weight is public. Its sign is taken apart, since vectors multiply unsigned words fastest.
#[inline(always)]
fn add_multiples(sums: &mut [Row<i64>; 16], block: &Block, kept: &[u32; 16], weight: i32) {
    let size = u64::from(weight.unsigned_abs());
    for ((sums, words), &kept) in sums.iter_mut().zip(block).zip(kept).take_while(|(_, kept)| **kept != 0) {
        let product = |lane: usize| u64::from(words.0[lane] & kept).wrapping_mul(size).cast_signed();
        if weight < 0 {
            for lane in 0..LANES {
                sums.0[lane] = sums.0[lane].wrapping_sub(product(lane));
            }
        } else {
            for lane in 0..LANES {
                sums.0[lane] = sums.0[lane].wrapping_add(product(lane));
            }
        }
    }
}

/// The chaining value is the first half of `output`, unless this is the first block.
#[inline(always)]
fn compress(input: &Block, [counter, length, flags]: [u32; 3], output: &mut Block) {
    if flags & FIRST != 0 {
        for i in 0..8 {
            output[i] = Row([IV[i]; LANES]);
        }
    }
    for lane in 0..LANES {
        let (mut message, mut chain) = ([0; 16], [0; 8]);
        for i in 0..16 {
            message[i] = input[i].0[lane];
        }
        for i in 0..8 {
            chain[i] = output[i].0[lane];
        }
        let [a, b, c, d, e, f, g, h] = chain;
        let mut state = [a, b, c, d, e, f, g, h, IV[0], IV[1], IV[2], IV[3], counter, 0, length, flags];
        // Spelt out, since the compiler would not unroll a loop this long.
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        for i in 0..8 {
            output[i].0[lane] = state[i] ^ state[i + 8];
            output[i + 8].0[lane] = state[i + 8] ^ chain[i];
        }
    }
}

#[inline(always)]
pub fn round(state: &mut [u32; 16], message: &mut [u32; 16]) {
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
