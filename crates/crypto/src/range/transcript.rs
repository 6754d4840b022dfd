//! Where a proof's challenges come from. Each is `None` if it is zero, which will never be seen.

use super::Statement;
use crate::Point;
use crate::group::pedersen_points;
use alloc::boxed::Box;
use gridsum_curve::Factor;
use once_cell::race::OnceBox;
use rand_core::CryptoRng;
use tari_merlin::TranscriptRng;

pub(super) struct Transcript(tari_merlin::Transcript);

impl Transcript {
    pub fn new(statement: &Statement) -> Self {
        static START: OnceBox<(tari_merlin::Transcript, [Point; 2])> = OnceBox::new();
        let (start, [value_base, blinding_base]) = START.get_or_init(|| {
            Box::new((tari_merlin::Transcript::new(b"gridsum/1 range"), pedersen_points().map(Point::from)))
        });
        let mut merlin = start.clone();
        merlin.append_message(b"context", &statement.context.0);
        merlin.append_message(b"dom-sep", b"Bulletproofs+ Range Proof");
        // The format calls the value's base H and the blinding's G, the other way round from us.
        merlin.append_message(b"H", &value_base.0);
        merlin.append_message(b"G", &blinding_base.0);
        merlin.append_u64(b"N", statement.width.bits() as u64);
        merlin.append_u64(b"T", 1);
        merlin.append_u64(b"M", 1);
        merlin.append_message(b"Ci", &statement.commitment.0);
        merlin.append_u64(b"vi - minimum_value", 0);
        Self(merlin)
    }

    pub fn append_bits(&mut self, a: &Point) {
        self.0.append_message(b"A", &a.0);
    }

    pub fn append_round(&mut self, [l, r]: &[Point; 2]) {
        self.0.append_message(b"L", &l.0);
        self.0.append_message(b"R", &r.0);
    }

    pub fn append_last(&mut self, a1: &Point, b: &Point) {
        self.0.append_message(b"A1", &a1.0);
        self.0.append_message(b"B", &b.0);
    }

    pub fn challenge(&mut self, label: &'static [u8]) -> Option<Factor> {
        let mut wide = [0; 64];
        self.0.challenge_bytes(label, &mut wide);
        Some(Factor::reduce(&wide)).filter(|&challenge| challenge != Factor::ZERO)
    }

    /// Randomness for the prover that depends on all that was said so far, on its secrets, and on `rng`.
    pub fn randomness(&self, witness: &[u8], rng: &mut impl CryptoRng) -> TranscriptRng {
        self.0.build_rng().rekey_with_witness_bytes(b"witness", witness).finalize(rng)
    }
}
