//! Range proofs (Bulletproofs+): a commitment holds a number of at most 16, or 32, bits.

use crate::group::blinding_base;
use crate::{Hash, Point};
use alloc::{boxed::Box, vec, vec::Vec};
use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use once_cell::race::OnceBox;
use rand_core::SeedableRng;
use tari_bulletproofs_plus::commitment_opening::CommitmentOpening;
use tari_bulletproofs_plus::generators::pedersen_gens::ExtensionDegree;
use tari_bulletproofs_plus::range_parameters::RangeParameters;
use tari_bulletproofs_plus::range_proof::{RangeProof, VerifyAction};
use tari_bulletproofs_plus::range_statement::RangeStatement;
use tari_bulletproofs_plus::range_witness::RangeWitness;
use tari_bulletproofs_plus::{PedersenGens, Transcript};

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
        1 + 32 * (6 + 2 * self.bits().ilog2() as usize)
    }

    fn parameters(self) -> &'static RangeParameters<RistrettoPoint> {
        static PARAMETERS: [OnceBox<RangeParameters<RistrettoPoint>>; 2] = [OnceBox::new(), OnceBox::new()];
        PARAMETERS[self as usize].get_or_init(|| {
            // The library calls the value's base H and the blinding's G, the other way round from us.
            let blinding = blinding_base().basepoint();
            let bases = PedersenGens {
                h_base: RISTRETTO_BASEPOINT_POINT,
                h_base_compressed: RISTRETTO_BASEPOINT_POINT.compress(),
                g_base_vec: vec![blinding],
                g_base_compressed_vec: vec![blinding.compress()],
                extension_degree: ExtensionDegree::DefaultPedersen,
            };
            Box::new(RangeParameters::init(self.bits(), 1, bases).expect("both widths are powers of two"))
        })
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
    /// Proves the statement, with all randomness drawn from `seed`.
    ///
    /// Returns `None` if the number is out of range or does not open the commitment.
    pub fn prove(&self, value: u64, blinding: &Scalar, seed: &[u8; 32]) -> Option<Vec<u8>> {
        let statement = self.for_library(self.commitment.decode()?);
        let witness = RangeWitness::init(vec![CommitmentOpening::new(value, vec![*blinding])]).ok()?;
        let mut rng = rand_chacha::ChaCha20Rng::from_seed(*seed);
        let proof =
            RangeProof::prove_with_rng(&mut self.transcript(), &statement, &witness, &mut rng).ok()?;
        Some(proof.to_bytes())
    }

    /// Checks one proof.
    pub fn verify(&self, proof: &[u8]) -> bool {
        self.commitment.decode().is_some_and(|commitment| all_hold(&[&(*self, commitment, proof)]))
    }

    fn transcript(&self) -> Transcript {
        let mut transcript = Transcript::new(b"gridsum/1 range");
        transcript.append_message(b"context", &self.context.0);
        transcript
    }

    fn for_library(&self, commitment: RistrettoPoint) -> RangeStatement<RistrettoPoint> {
        RangeStatement {
            generators: self.width.parameters().clone(),
            commitments: vec![commitment],
            commitments_compressed: vec![CompressedRistretto(self.commitment.0)],
            minimum_value_promises: vec![None],
            seed_nonce: None,
        }
    }
}

/// A statement, its decoded commitment and its proof.
pub(crate) type Claim<'a> = (Statement, RistrettoPoint, &'a [u8]);

/// Says of each claim what [`Statement::verify`] would.
pub(crate) fn verify_all(claims: &[Claim<'_>]) -> Vec<bool> {
    let mut valid = vec![true; claims.len()];
    for width in [Width::Bits16, Width::Bits32] {
        let positions: Vec<_> = (0..claims.len()).filter(|&i| claims[i].0.width == width).collect();
        bisect(claims, &positions, &mut valid);
    }
    valid
}

fn bisect(claims: &[Claim<'_>], positions: &[usize], valid: &mut [bool]) {
    if positions.is_empty() || all_hold(&positions.iter().map(|&i| &claims[i]).collect::<Vec<_>>()) {
        return;
    }
    if let [only] = positions {
        valid[*only] = false;
        return;
    }
    let (left, right) = positions.split_at(positions.len() / 2);
    bisect(claims, left, valid);
    bisect(claims, right, valid);
}

fn all_hold(claims: &[&Claim<'_>]) -> bool {
    let proofs: Result<Vec<_>, _> =
        claims.iter().map(|(_, _, proof)| RangeProof::from_bytes(proof)).collect();
    let Ok(proofs) = proofs else { return false };
    let statements: Vec<_> =
        claims.iter().map(|(statement, point, _)| statement.for_library(*point)).collect();
    let mut transcripts: Vec<_> = claims.iter().map(|(statement, ..)| statement.transcript()).collect();
    RangeProof::verify_batch(&mut transcripts, &statements, &proofs, VerifyAction::VerifyOnly).is_ok()
}
