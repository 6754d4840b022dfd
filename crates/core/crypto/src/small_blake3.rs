//! BLAKE3 for the smallest processors, which are shorter of flash than of time. The `blake3` crate unrolls its compression
//! twice over, which takes 14 KB of a Cortex-M0. This has the part of its interface that [`crate::hash`] uses.
//!
//! Only the length of the input decides a branch or an address.

use crate::dealing::{IV, round};
use zeroize::Zeroize;

const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const PARENT: u32 = 4;
const ROOT: u32 = 8;
const BLOCKS_PER_CHUNK: u32 = 16;
/// Enough for 4 GiB of input.
const DEPTH_MAX: usize = 22;

/// The input of one compression. With [`ROOT`] among its flags, it gives the output, a block for each counter.
#[derive(Clone, Zeroize)]
pub(crate) struct OutputReader {
    chaining: [u32; 8],
    block: [u8; 64],
    length: u32,
    counter: u32,
    flags: u32,
}

impl OutputReader {
    const fn new(chaining: [u32; 8], counter: u32, flags: u32) -> Self {
        Self { chaining, block: [0; 64], length: 0, counter, flags }
    }

    /// Gives the next block of the output.
    pub fn fill(&mut self, output: &mut [u8; 64]) {
        write(&self.compress(), output);
        self.counter += 1;
    }

    fn parent(left: &[u32; 8], right: &[u32; 8]) -> Self {
        let mut parent = Self { length: 64, ..Self::new(IV, 0, PARENT) };
        write(left, &mut parent.block[..32]);
        write(right, &mut parent.block[32..]);
        parent
    }

    fn chaining_value(&self) -> [u32; 8] {
        let state = self.compress();
        core::array::from_fn(|index| state[index])
    }

    #[inline(never)]
    fn compress(&self) -> [u32; 16] {
        let mut state = [0; 16];
        state[..8].copy_from_slice(&self.chaining);
        state[8..].copy_from_slice(&[IV[0], IV[1], IV[2], IV[3], self.counter, 0, self.length, self.flags]);
        let mut words: [u32; 16] =
            core::array::from_fn(|index| u32::from_le_bytes(self.block.as_chunks().0[index]));
        for _ in 0..7 {
            round(&mut state, &mut words);
        }
        for index in 0..8 {
            state[index] ^= state[index + 8];
            state[index + 8] ^= self.chaining[index];
        }
        state
    }
}

#[derive(Zeroize)]
pub(crate) struct Hasher {
    /// The last block, which is compressed only once it is known whether more follow. Its counter is its chunk's.
    last: OutputReader,
    /// How many blocks of that chunk are before it.
    blocks: u32,
    /// The whole subtrees before that chunk, the largest first. There is one for each bit of its counter.
    subtrees: [[u32; 8]; DEPTH_MAX],
}

impl Hasher {
    pub const fn new() -> Self {
        Self { last: OutputReader::new(IV, 0, CHUNK_START), blocks: 0, subtrees: [[0; 8]; DEPTH_MAX] }
    }

    pub fn reset(&mut self) -> &mut Self {
        (self.last, self.blocks) = (OutputReader::new(IV, 0, CHUNK_START), 0);
        self
    }

    pub fn update(&mut self, mut input: &[u8]) -> &mut Self {
        while !input.is_empty() {
            if self.last.length == 64 {
                self.pass_block();
            }
            let room = &mut self.last.block[self.last.length as usize..];
            let (now, later) = input.split_at(room.len().min(input.len()));
            room[..now.len()].copy_from_slice(now);
            (self.last.length, input) = (self.last.length + now.len() as u32, later);
        }
        self
    }

    pub fn finalize(&self) -> [u8; 32] {
        let mut digest = [0; 32];
        write(&self.finalize_xof().chaining_value(), &mut digest);
        digest
    }

    pub fn finalize_xof(&self) -> OutputReader {
        let mut node = OutputReader { flags: self.last.flags | CHUNK_END, ..self.last };
        for left in self.subtrees[..self.last.counter.count_ones() as usize].iter().rev() {
            node = OutputReader::parent(left, &node.chaining_value());
        }
        OutputReader { counter: 0, flags: node.flags | ROOT, ..node }
    }

    fn pass_block(&mut self) {
        let chunk = self.last.counter;
        self.blocks = (self.blocks + 1) % BLOCKS_PER_CHUNK;
        if self.blocks > 0 {
            self.last = OutputReader::new(self.last.chaining_value(), chunk, 0);
            return;
        }
        self.last.flags |= CHUNK_END;
        let (mut subtree, mut depth) = (self.last.chaining_value(), chunk.count_ones() as usize);
        for _ in 0..chunk.trailing_ones() {
            depth -= 1;
            subtree = OutputReader::parent(&self.subtrees[depth], &subtree).chaining_value();
        }
        self.subtrees[depth] = subtree;
        self.last = OutputReader::new(IV, chunk + 1, CHUNK_START);
    }
}

fn write(words: &[u32], bytes: &mut [u8]) {
    for (bytes, word) in bytes.as_chunks_mut().0.iter_mut().zip(words) {
        *bytes = word.to_le_bytes();
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn it_gives_what_the_blake3_crate_does_for_any_length_in_any_pieces() {
        let input = Vec::from_iter((0..40_000u32).map(|index| (index % 251) as u8));
        let around_chunks = (1..39).flat_map(|chunks| chunks * 1024 - 1..=chunks * 1024 + 1);
        let mut small = super::Hasher::new();
        for (length, piece) in (0..2200).chain(around_chunks).zip([1, 7, 64, 1000, 5000].into_iter().cycle())
        {
            small.reset();
            input[..length].chunks(piece).for_each(|it| _ = small.update(it));
            assert_eq!(&small.finalize(), blake3::hash(&input[..length]).as_bytes(), "{length}");

            let (mut reader, mut own, mut expected) = (small.finalize_xof(), [[0; 64]; 3], [0; 192]);
            own.iter_mut().for_each(|block| reader.fill(block));
            blake3::Hasher::new().update(&input[..length]).finalize_xof().fill(&mut expected);
            assert_eq!(own.as_flattened(), expected, "{length}");
        }
    }
}
