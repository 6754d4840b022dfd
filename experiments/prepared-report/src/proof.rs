//! The proof that each digit is in range: four polynomials that are zero at zero, and their one combination.

use crate::field::Small;
use crate::masks::DigitMasks;
use crate::squares::{DIGIT_MAX, SUM_OF_SQUARES};
use alloc::vec::Vec;
use bulletproofs::{Hash, hash};
use zeroize::DefaultIsZeroes;

/// What the early part says of one digit: that `q - [g]` shares the norm of its short masks.
#[derive(Clone, Copy, Default)]
pub struct NormProof {
    /// The norm, masked.
    pub q: Small,
    /// The cross term, masked.
    pub t: Small,
    /// The responses to the challenge `c`.
    pub z: [Small; 2],
}

/// What is left of one digit's masks once the early part has been worked into them.
#[derive(Clone, Copy, Default)]
pub struct Folded {
    /// `[r_k]`.
    pub r: [Small; 4],
    /// `q - [g]`.
    pub norm: Small,
    /// `D1`, `D2` and `D3`.
    pub checks: [Small; 3],
}

impl DefaultIsZeroes for Folded {}

/// `a` and `b`, such that `a1 b1 + a2 b2 = 4 r0^2 + r1^2 + r2^2 + r3^2`.
pub fn factors([r0, r1, r2, r3]: [Small; 4]) -> ([Small; 2], [Small; 2]) {
    let (twice, j_r1, j_r3) = (r0 + r0, Small::J * r1, Small::J * r3);
    ([twice + j_r1, r2 + j_r3], [twice - j_r1, r2 - j_r3])
}

/// Proves the norms of all digits, given the masks' values at zero. Nothing here depends on the reading.
pub fn prove(label: &Hash, secrets: &[DigitMasks]) -> Vec<NormProof> {
    let start = |it: &DigitMasks| {
        let (a, b) = factors(it.r);
        let (q, t) = (a[0] * b[0] + a[1] * b[1] + it.g, it.p[0] * b[0] + it.p[1] * b[1] + it.m);
        NormProof { q, t, z: Default::default() }
    };
    let mut proofs: Vec<_> = secrets.iter().map(start).collect();
    respond(label, secrets, &mut proofs);
    proofs
}

/// Fills in the responses to whatever `q` and `t` are there.
pub fn respond(label: &Hash, secrets: &[DigitMasks], proofs: &mut [NormProof]) {
    let c = first_challenge(label, proofs);
    for (proof, it) in proofs.iter_mut().zip(secrets) {
        proof.z = [0, 1].map(|k| it.p[k] + c * factors(it.r).0[k]);
    }
}

impl NormProof {
    /// Works out `D1` to `D3`, at the point where the masks' sharings have these values.
    pub fn fold(&self, c: Small, masks: &DigitMasks) -> Folded {
        let ((a, b), z, norm) = (factors(masks.r), self.z, self.q - masks.g);
        let response = |k: usize| z[k] - masks.p[k] - c * a[k];
        let product = z[0] * b[0] + z[1] * b[1] + masks.m - self.t - c * norm;
        Folded { r: masks.r, norm, checks: [response(0), response(1), product] }
    }
}

/// `V`, at the point that `folded` was worked out for. Anything but the claimed value is secret.
pub fn evaluate(folded: &[Folded], offsets: &[[u64; 4]], u: Small) -> Small {
    folded.iter().zip(offsets).rev().fold(Small::default(), |higher, (it, offsets)| {
        let [mut e, mut r] = [offsets.map(Small::from), it.r];
        (e[0], r[0]) = (e[0] + e[0] - Small::from(DIGIT_MAX), r[0] + r[0]);
        let sphere =
            (0..4).fold(it.norm - Small::from(SUM_OF_SQUARES), |sum, k| sum + e[k] * (e[k] - r[k] - r[k]));
        it.checks.iter().rev().fold(higher, |sum, &check| sum * u + check) * u + sphere
    })
}

/// `c`. It leaves the commitments out, so that no glitch in the curve's arithmetic can change it.
pub fn first_challenge(label: &Hash, proofs: &[NormProof]) -> Small {
    let mut bytes = [[0; 16]; 4];
    for (pair, proof) in bytes.chunks_mut(2).zip(proofs) {
        pair.copy_from_slice(&[proof.q.to_bytes(), proof.t.to_bytes()]);
    }
    challenge(hash("gridsum/2 c", &[&label.0, bytes[..2 * proofs.len()].as_flattened()]))
}

/// `u`. `bound` is the hash of the label and the early part's id.
pub fn second_challenge(bound: &Hash, offset_bytes: &[u8]) -> Small {
    challenge(hash("gridsum/2 u", &[&bound.0, offset_bytes]))
}

/// Ties the early part to the keys that fix its masks.
pub fn bind(label: &Hash, early_id: &Hash) -> Hash {
    hash("gridsum/2 bound", &[&label.0, &early_id.0])
}

fn challenge(digest: Hash) -> Small {
    Small::reduce(u128::from_le_bytes(digest.0.as_chunks().0[0]))
}
