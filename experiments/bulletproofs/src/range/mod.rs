//! Range proofs: a commitment holds a number of at most 16, or 32, bits.
//!
//! The scheme is Bulletproofs+ (Chung, Han, Ju, Kim and Seo, 2020), exactly as `tari_bulletproofs_plus` has it.
//! Tests hold the prover to that library's bytes and the verifier to its verdicts. The library itself needs
//! `std`, proves in a time that depends on the reading, and is several times slower. Names follow
//! `docs/wire-format.md` at 1bd5d95f, where `docs/verifier.md` has the algebra.

mod lockstep;
mod proof;
mod prover;
mod transcript;
mod verifier;

use crate::check::Outlook;
use crate::{Hash, Point};
use alloc::vec::Vec;
use curve25519_dalek::Scalar;
use gridsum_curve::Factor;
pub(crate) use verifier::{Claim, verify_all};

/// How many bits a proof allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Width {
    /// 0 to 2^16 - 1.
    Bits16,
    /// 0 to 2^32 - 1.
    Bits32,
}

impl Width {
    /// The number of bits.
    pub const fn bits(self) -> usize {
        match self {
            Self::Bits16 => 16,
            Self::Bits32 => 32,
        }
    }

    /// The length of every proof of this width: a tag, six elements, and two more for each halving.
    pub const fn proof_bytes(self) -> usize {
        1 + 32 * (6 + 2 * self.rounds())
    }

    const fn rounds(self) -> usize {
        self.bits().ilog2() as usize
    }
}

/// What a proof is about. The context ties it to one meter and interval, so it cannot be reused.
#[derive(Clone, Copy, Debug)]
pub struct Statement {
    /// The range.
    pub width: Width,
    /// Names the committee's keys, the meter and the interval.
    pub context: Hash,
    /// The commitment to the number.
    pub commitment: Point,
}

impl Statement {
    /// Proves the statement, with all randomness drawn from `seed`, in a time that reveals neither secret.
    ///
    /// Returns `None` if the number is out of range or does not open the commitment.
    pub fn prove(&self, value: u64, blinding: &Scalar, seed: &[u8; 32]) -> Option<Vec<u8>> {
        prover::prove(self, value, blinding, seed).map(|proof| proof.to_bytes())
    }

    /// Checks one proof.
    pub fn verify(&self, proof: &[u8]) -> bool {
        Point::decode_all([self.commitment])[0].is_some_and(|commitment| {
            verify_all(&[Claim { statement: *self, commitment, proof }], &[Factor::ONE], Outlook::Clean)[0]
        })
    }
}
