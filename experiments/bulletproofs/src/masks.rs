//! Drawing masks from pads.
//!
//! An operator draws 15 masks for every report. Each is the BLAKE3 hash of less than one block, which is a single call
//! of the compression function, and the library has no way to make several such calls at once. So [`each`] has that
//! function for 16 pads side by side (the BLAKE3 specification, section 2.2). Meters use the library, through [`one`].

use crate::Nonce;
use crate::hash::SecretHasher;
use crate::pad::Pad;
use gridsum_curve::Engine;
use zeroize::Zeroizing;

const TAG: &str = "gridsum/1 mask";
/// Where the pad is in the hashed bytes: after the tag and a zero, and before the interval and the nonce.
const PAD_AT: usize = TAG.len() + 1;
const LENGTH: usize = PAD_AT + size_of::<Pad>() + size_of::<u64>() + size_of::<Nonce>();

const LANES: usize = 16;
const IV: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
/// The block is the first of its chunk, the last of it, and the root.
const FLAGS: u32 = 1 | 2 | 8;
/// Where each round takes its words of the message from, in the order of the round before.
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];

/// The words of `(r_T, s_T)`, lowest first.
pub(crate) type Mask = [u64; 8];
/// The 16 words of a block, each in every lane.
type Blocks = [[u32; LANES]; 16];

/// Draws one mask.
pub(crate) fn one(hasher: &mut SecretHasher, pad: &Pad, interval: u64, nonce: &Nonce) -> Zeroizing<Mask> {
    let (words, _) = hasher.wide(TAG, &[&pad.0, &interval.to_le_bytes(), nonce]).as_chunks();
    Zeroizing::new(core::array::from_fn(|i| u64::from_le_bytes(words[i])))
}

/// Hands out what [`one`] would give for each pad, with its index.
pub(crate) fn each(pads: &[Pad], interval: u64, nonce: &Nonce, mut take: impl FnMut(usize, &Mask)) {
    let (mut bytes, mut blocks) = (Zeroizing::new([0; 64]), Zeroizing::new([[0; LANES]; 16]));
    bytes[..TAG.len()].copy_from_slice(TAG.as_bytes());
    let (interval_bytes, nonce_bytes) =
        bytes[PAD_AT + size_of::<Pad>()..LENGTH].split_at_mut(size_of::<u64>());
    interval_bytes.copy_from_slice(&interval.to_le_bytes());
    nonce_bytes.copy_from_slice(nonce);
    for (group, pads) in pads.chunks(LANES).enumerate() {
        for (lane, pad) in pads.iter().enumerate() {
            bytes[PAD_AT..][..size_of::<Pad>()].copy_from_slice(&pad.0);
            for (words, word) in blocks.iter_mut().zip(bytes.as_chunks().0) {
                words[lane] = u32::from_le_bytes(*word);
            }
        }
        Engine::fastest().vectorize(
            #[inline(always)]
            || compress(&mut blocks),
        );
        for lane in 0..pads.len() {
            take(
                group * LANES + lane,
                &core::array::from_fn(|i| {
                    u64::from(blocks[2 * i][lane]) | u64::from(blocks[2 * i + 1][lane]) << 32
                }),
            );
        }
    }
}

/// Replaces each lane's message by the first 64 bytes of its hash.
///
/// The loop is written for one lane, and the compiler runs its turns side by side in a vector.
#[inline(always)]
#[allow(clippy::needless_range_loop)]
fn compress(blocks: &mut Blocks) {
    for lane in 0..LANES {
        let mut message = [0; 16];
        for i in 0..16 {
            message[i] = blocks[i][lane];
        }
        let [a, b, c, d, e, f, g, h] = IV;
        let mut state = [a, b, c, d, e, f, g, h, a, b, c, d, 0, 0, LENGTH as u32, FLAGS];
        // Spelt out, since the compiler would not unroll a loop this long.
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        for i in 0..8 {
            blocks[i][lane] = state[i] ^ state[i + 8];
            blocks[i + 8][lane] = state[i + 8] ^ IV[i];
        }
    }
}

#[inline(always)]
fn round(state: &mut [u32; 16], message: &mut [u32; 16]) {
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

/// The specification's function `G`.
#[inline(always)]
fn mix(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], first: u32, second: u32) {
    for (word, d_turn, b_turn) in [(first, 16, 12), (second, 8, 7)] {
        state[a] = state[a].wrapping_add(state[b]).wrapping_add(word);
        state[d] = (state[d] ^ state[a]).rotate_right(d_turn);
        state[c] = state[c].wrapping_add(state[d]);
        state[b] = (state[b] ^ state[c]).rotate_right(b_turn);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::vec::Vec;

    /// An operator holds 3, 15 or 84 pads.
    #[test]
    fn masks_drawn_side_by_side_are_the_librarys() {
        for count in [0, 1, 3, 15, 16, 17, 84u8] {
            let bytes = |salt: u8| crate::hash("test", &[&[count, salt]]).0[..16].try_into().unwrap();
            let (pads, nonce) = ((0..count).map(|i| Pad(bytes(i))).collect::<Vec<_>>(), bytes(255));
            let (mut ours, interval) = (Vec::new(), u64::from_le_bytes([count, 1, 2, 3, 4, 5, 6, 0xff]));
            each(&pads, interval, &nonce, |_, mask| ours.push(*mask));
            let theirs = pads.iter().map(|pad| *one(&mut SecretHasher::default(), pad, interval, &nonce));
            assert_eq!(ours, theirs.collect::<Vec<_>>());
        }
    }
}
