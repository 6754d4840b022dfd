//! BLAKE3 for many short messages, 16 side by side. The library hashes only one at a time.

use crate::Hash;
use crate::dealing::{Block, FIRST, IV, LANES, LAST, Row, digests, gather, round};
use alloc::vec::Vec;
use gridsum_curve::Engine;

/// The most blocks of 64 bytes in a message, with its tag. The front of the longest report takes five.
const BLOCKS_MAX: usize = 5;
/// Fewer messages than this are quicker one by one.
const LANES_MIN: usize = 4;

/// One message of [`hash_each`], while it is put together.
pub struct Message {
    blocks: [[u8; 64]; BLOCKS_MAX],
    length: usize,
}

impl Message {
    /// Adds a part. It panics if the message, with its tag, would exceed 320 bytes.
    #[inline(always)]
    pub fn put(&mut self, part: &[u8]) -> &mut Self {
        self.blocks.as_flattened_mut()[self.length..][..part.len()].copy_from_slice(part);
        self.length += part.len();
        self
    }

    /// Adds several.
    #[inline(always)]
    pub fn put_all(&mut self, parts: &[&[u8]]) {
        for part in parts {
            self.put(part);
        }
    }
}

/// For each item, what [`crate::hash`] gives for the parts that `write` puts. Nothing is wiped.
pub fn hash_each<T>(
    tag: &str,
    items: impl IntoIterator<Item = T>,
    write: impl Fn(T, &mut Message),
) -> Vec<Hash> {
    let mut items = items.into_iter();
    let mut hashes = Vec::with_capacity(items.size_hint().1.unwrap_or(0));
    let mut next = |message: &mut Message| items.next().map(|item| write(item, message)).is_some();
    hash_while(tag, &mut next, &mut hashes);
    hashes
}

/// Hashes messages until `next` has none to write. It is not generic, so that it has this crate's optimisations.
fn hash_while(tag: &str, next: &mut dyn FnMut(&mut Message) -> bool, hashes: &mut Vec<Hash>) {
    let mut messages = [const { Message { blocks: [[0; 64]; BLOCKS_MAX], length: 0 } }; LANES];
    let mut count = LANES;
    while count == LANES {
        count = 0;
        for message in &mut messages {
            if message.length == 0 {
                message.put(tag.as_bytes());
            }
            let before = core::mem::replace(&mut message.length, tag.len() + 1);
            if !next(message) {
                break;
            }
            // The last block is padded with zeros.
            if before > message.length {
                message.blocks.as_flattened_mut()[message.length..before].fill(0);
            }
            count += 1;
        }
        if count < LANES_MIN {
            let alone = |it: &Message| Hash(blake3::hash(&it.blocks.as_flattened()[..it.length]).into());
            hashes.extend(messages[..count].iter().map(alone));
        } else {
            hashes.extend_from_slice(&side_by_side(&messages)[..count]);
        }
    }
}

fn side_by_side(messages: &[Message; LANES]) -> [Hash; LANES] {
    let (mut chain, mut block) = (core::array::from_fn(|word| Row([IV[word % 8]; LANES])), Block::default());
    let lengths = Row(core::array::from_fn(|lane| messages[lane].length as u32));
    let (engine, longest) = (Engine::fastest(), lengths.0.into_iter().fold(0, u32::max));
    for index in 0..longest.div_ceil(64) {
        gather(&core::array::from_fn(|lane| &messages[lane].blocks[index as usize]), &mut block);
        engine.vectorize(
            #[inline(always)]
            || compress(&mut chain, &block, &lengths, 64 * index),
        );
    }
    digests(&chain).map(Hash)
}

/// Takes in the block that begins at byte `start`, in the lanes whose messages reach it.
#[inline(always)]
#[allow(clippy::needless_range_loop, reason = "the compiler runs the lanes side by side in a vector")]
fn compress(chain: &mut Block, block: &Block, lengths: &Row<u32>, start: u32) {
    let first = if start == 0 { FIRST } else { 0 };
    for lane in 0..LANES {
        let (mut message, left) = ([0; 16], lengths.0[lane].saturating_sub(start));
        for i in 0..16 {
            message[i] = block[i].0[lane];
        }
        let flags = first | if left <= 64 { LAST } else { 0 };
        let mut state = [0, 0, 0, 0, 0, 0, 0, 0, IV[0], IV[1], IV[2], IV[3], 0, 0, left.min(64), flags];
        for i in 0..8 {
            state[i] = chain[i].0[lane];
        }
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        round(&mut state, &mut message);
        let kept = 0u32.wrapping_sub(u32::from(left == 0));
        for i in 0..8 {
            chain[i].0[lane] = chain[i].0[lane] & kept | (state[i] ^ state[i + 8]) & !kept;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_length_and_every_count_agree_with_the_library() {
        let bytes = Vec::from_iter((0..316).map(|it| (it * 7 % 251 + 1) as u8));
        for count in (0..40).chain([317]) {
            let parts = (0..count).map(|it| &bytes[..it * 89 % 317]);
            let hashes = hash_each("tag", parts.clone(), |part, message| message.put_all(&[part]));
            assert!(parts.map(|part| crate::hash("tag", &[part])).eq(hashes), "{count}");
        }
    }
}
