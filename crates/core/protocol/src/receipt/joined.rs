//! Half-aggregation of Ed25519 signatures.
//!
//! Each signature `(R, S)` keeps its `R`, and the `S` are added up under weights that depend on every `R`, key and message
//! (Chalkias and others, CT-RSA 2021). Joining takes no secret, so a relay or a gateway does it.

use super::multiscalar;
use crate::Hash;
use crate::committee::Committee;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::{Digest, Sha512};
use gridsum_crypto::{canonical_scalar, hash, product, reduced_scalar};

/// A signature's `R`, its key and its message, in the order in which Ed25519 hashes them.
pub(crate) type Signed = [[u8; 32]; 3];

/// The weighted sum of the signatures' second halves.
pub(crate) fn sum(signed: &[Signed], halves: impl IntoIterator<Item = [u8; 32]>) -> [u8; 32] {
    let halves = halves.into_iter().map(Scalar::from_bytes_mod_order);
    weights(signed).zip(halves).map(|(weight, half)| weight * half).sum::<Scalar>().to_bytes()
}

/// Whether each key has signed its message.
#[inline(never)]
pub(crate) fn verify(committee: &Committee, signed: &[Signed], sum: &[u8; 32]) -> bool {
    committee
        .verify_once(|| digest(signed, sum), || remainder(signed, sum).is_some_and(|it| it.is_small_order()))
}

/// Covers all that the check reads.
pub(super) fn digest(signed: &[Signed], sum: &[u8; 32]) -> Hash {
    hash("gridsum/2 verified acks", &[sum, signed.as_flattened().as_flattened()])
}

/// The sum of `weight (R + k A)` over the signers, less `sum` times the base point.
fn remainder(signed: &[Signed], sum: &[u8; 32]) -> Option<EdwardsPoint> {
    let mut terms = multiscalar::Sum::with_capacity(1 + 2 * signed.len());
    terms.add(&canonical_scalar(sum)?, &-ED25519_BASEPOINT_POINT);
    for (it @ [r, key, _], weight) in signed.iter().zip(weights(signed)) {
        let k = gridsum_crypto::wide_scalar(&Sha512::digest(it.as_flattened()).into());
        terms.add(&weight, &decompress(r)?);
        terms.add(&product(&weight, &k), &decompress(key)?);
    }
    Some(terms.finish())
}

/// 128 bits for each signature.
pub(super) fn weights(signed: &[Signed]) -> impl Iterator<Item = Scalar> {
    let all = hash("gridsum/2 acks", &[signed.as_flattened().as_flattened()]);
    (0..signed.len() as u8).map(move |index| {
        let mut bytes = hash("gridsum/2 ack weight", &[&all.0, &[index]]).0;
        bytes[16..].fill(0);
        reduced_scalar(&bytes)
    })
}

fn decompress(bytes: &[u8; 32]) -> Option<EdwardsPoint> {
    CompressedEdwardsY(*bytes).decompress_rfc8032().filter(|point| !point.is_small_order())
}
