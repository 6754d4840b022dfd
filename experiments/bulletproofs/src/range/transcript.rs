//! Where a proof's challenges come from. Each is `None` if it is zero, which will never be seen.

use super::lockstep::Lockstep;
use super::proof::Proof;
use super::{Statement, Width};
use crate::Point;
use crate::bases::PEDERSEN;
use alloc::{vec, vec::Vec};
use gridsum_curve::Factor;
use rand_core::CryptoRng;
use tari_merlin::TranscriptRng;

const LABEL: &[u8] = b"gridsum/1 range";

/// The prover's transcript.
pub(super) struct Transcript(tari_merlin::Transcript);

impl Transcript {
    pub fn new(statement: &Statement) -> Self {
        let mut merlin = tari_merlin::Transcript::new(LABEL);
        merlin.append_message(b"context", &statement.context.0);
        parameters(statement.width, |label, message| merlin.append_message(label, message));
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
        challenge(&wide)
    }

    /// Randomness for the prover that depends on all that was said so far, on its secrets, and on `rng`.
    pub fn randomness(&self, witness: &[u8], rng: &mut impl CryptoRng) -> TranscriptRng {
        self.0.build_rng().rekey_with_witness_bytes(b"witness", witness).finalize(rng)
    }
}

/// The challenges that each proof's prover must have seen: `y`, `z`, `e_1` to `e_m`, and `e`.
///
/// All the proofs have this width.
pub(super) fn replay(width: Width, proofs: &[(&Statement, &Proof)]) -> Vec<Option<Vec<Factor>>> {
    let mut merlins = Lockstep::new(LABEL, proofs.len());
    merlins.append_each(b"context", |i| proofs[i].0.context.0);
    parameters(width, |label, message| merlins.append(label, message));
    merlins.append_each(b"Ci", |i| proofs[i].0.commitment.0);
    merlins.append(b"vi - minimum_value", &0u64.to_le_bytes());
    merlins.append_each(b"A", |i| proofs[i].1.a.0);
    let mut drawn = vec![merlins.challenges(b"y"), merlins.challenges(b"z")];
    for round in 0..width.rounds() {
        merlins.append_each(b"L", |i| proofs[i].1.rounds[round][0].0);
        merlins.append_each(b"R", |i| proofs[i].1.rounds[round][1].0);
        drawn.push(merlins.challenges(b"e"));
    }
    merlins.append_each(b"A1", |i| proofs[i].1.a1.0);
    merlins.append_each(b"B", |i| proofs[i].1.b.0);
    drawn.push(merlins.challenges(b"e"));
    (0..proofs.len()).map(|i| drawn.iter().map(|each| challenge(&each[i])).collect()).collect()
}

/// The messages that all proofs of a width share.
fn parameters(width: Width, mut append: impl FnMut(&'static [u8], &[u8])) {
    let [value_base, blinding_base] = PEDERSEN;
    append(b"dom-sep", b"Bulletproofs+ Range Proof");
    // The format calls the value's base H and the blinding's G, the other way round from us.
    append(b"H", &value_base.0);
    append(b"G", &blinding_base.0);
    append(b"N", &(width.bits() as u64).to_le_bytes());
    append(b"T", &1u64.to_le_bytes());
    append(b"M", &1u64.to_le_bytes());
}

fn challenge(wide: &[u8; 64]) -> Option<Factor> {
    Some(Factor::reduce(wide)).filter(|&challenge| challenge != Factor::ZERO)
}
