//! Many Merlin transcripts of one shape, kept in step so that Keccak can permute several states at once.
//!
//! This is the part of Merlin (merlin.cool), and of STROBE-128 beneath it, that a verifier needs. Where a state
//! is permuted depends only on the lengths of the messages. Nothing is wiped, so it is not for secrets.

use alloc::{vec, vec::Vec};
use keccak::{Backend, BackendClosure, Keccak, ParState1600, State1600};

/// The bytes that a state takes between permutations. Two more are for padding.
const RATE: usize = 166;
/// STROBE's flags for its operations `meta-AD`, `AD` and `PRF`.
const META_AD: u8 = 0x12;
const AD: u8 = 0x02;
const PRF: u8 = 0x07;

/// What has been absorbed since the last permutation, to be added to a state before the next.
type Block = [u8; RATE + 2];

pub(super) struct Lockstep {
    states: Vec<State1600>,
    /// The bytes that all transcripts have in common, with zeros where each has its own.
    common: Block,
    own: Vec<Block>,
    position: usize,
    /// One past where the current operation began, or 0 if that was in an earlier block.
    began: u8,
}

impl Lockstep {
    /// Starts `count` transcripts.
    pub fn new(label: &[u8], count: usize) -> Self {
        const DOMAIN: &[u8] = b"\x01\xa8\x01\x00\x01\x60STROBEv1.0.2";
        let (states, own) = (vec![[0; 25]; count], vec![[0; _]; count]);
        let mut this = Self { states, common: [0; _], own, position: 0, began: 0 };
        this.common[..DOMAIN.len()].copy_from_slice(DOMAIN);
        this.permute();
        this.begin(META_AD);
        this.absorb(b"Merlin v1.0");
        this.append(b"dom-sep", label);
        this
    }

    /// Appends the same message to every transcript.
    pub fn append(&mut self, label: &[u8], message: &[u8]) {
        self.announce(label, message.len(), AD);
        self.absorb(message);
    }

    /// Appends `message(i)` to transcript `i`.
    pub fn append_each(&mut self, label: &[u8], message: impl Fn(usize) -> [u8; 32]) {
        self.announce(label, 32, AD);
        for part in [0..32.min(RATE - self.position), 32.min(RATE - self.position)..32] {
            for (i, block) in self.own.iter_mut().enumerate() {
                block[self.position..][..part.len()].copy_from_slice(&message(i)[part.clone()]);
            }
            self.advance(part.len());
        }
    }

    /// Draws 64 bytes from each transcript.
    pub fn challenges(&mut self, label: &[u8]) -> Vec<[u8; 64]> {
        self.announce(label, 64, PRF);
        if self.position != 0 {
            self.end_block();
        }
        self.position = 64;
        let squeeze = |state: &mut State1600| {
            let mut bytes = [0; 64];
            for (bytes, word) in bytes.as_chunks_mut().0.iter_mut().zip(state) {
                *bytes = core::mem::take(word).to_le_bytes();
            }
            bytes
        };
        self.states.iter_mut().map(squeeze).collect()
    }

    /// Merlin's framing: the label and length of what the next operation takes or gives.
    fn announce(&mut self, label: &[u8], length: usize, operation: u8) {
        self.begin(META_AD);
        self.absorb(label);
        self.absorb(&(length as u32).to_le_bytes());
        self.begin(operation);
    }

    fn begin(&mut self, operation: u8) {
        let before = core::mem::replace(&mut self.began, self.position as u8 + 1);
        self.absorb(&[before, operation]);
    }

    fn absorb(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            self.common[self.position] = byte;
            self.advance(1);
        }
    }

    fn advance(&mut self, length: usize) {
        self.position += length;
        if self.position == RATE {
            self.end_block();
        }
    }

    fn end_block(&mut self) {
        self.common[self.position] ^= self.began;
        self.common[self.position + 1] ^= 0x04;
        self.common[RATE + 1] ^= 0x80;
        self.permute();
    }

    fn permute(&mut self) {
        for (state, own) in self.states.iter_mut().zip(&mut self.own) {
            for ((word, own), common) in
                state.iter_mut().zip(own.as_chunks().0).zip(self.common.as_chunks().0)
            {
                *word ^= u64::from_le_bytes(*own) ^ u64::from_le_bytes(*common);
            }
            own.fill(0);
        }
        Keccak::new().with_backend(Permute(&mut self.states));
        (self.common, self.position, self.began) = ([0; _], 0, 0);
    }
}

/// Permutes as many states at a time as the processor can.
struct Permute<'a>(&'a mut [State1600]);

impl BackendClosure for Permute<'_> {
    fn call_once<B: Backend>(self) {
        let (groups, rest) = ParState1600::<B>::slice_as_chunks_mut(self.0);
        groups.iter_mut().for_each(B::get_par_f1600());
        rest.iter_mut().for_each(B::get_f1600());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first message's length moves the end of a block to every place in each later operation.
    #[test]
    fn every_transcript_is_the_librarys_wherever_its_blocks_end() {
        for (length, count) in (0..=2 * RATE).flat_map(|length| [0, 1, 4, 11].map(|count| (length, count))) {
            let padding: Vec<_> = (0..length).map(|i| i as u8).collect();
            let message = |i: usize| core::array::from_fn(|j| (37 * i + j + length) as u8);
            let mut ours = Lockstep::new(b"test", count);
            let mut theirs = vec![tari_merlin::Transcript::new(b"test"); count];
            for _ in 0..2 {
                ours.append(b"all", &padding);
                ours.append_each(b"each", message);
                let challenges = [ours.challenges(b"y"), ours.challenges(b"z")];
                for (i, merlin) in theirs.iter_mut().enumerate() {
                    merlin.append_message(b"all", &padding);
                    merlin.append_message(b"each", &message(i));
                    for (label, challenges) in [b"y", b"z"].into_iter().zip(&challenges) {
                        let mut expected = [0; 64];
                        merlin.challenge_bytes(label, &mut expected);
                        assert_eq!(challenges[i], expected, "after {length} bytes");
                    }
                }
            }
        }
    }
}
