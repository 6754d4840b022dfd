//! Meters' signatures: Schnorr over ristretto255.
//!
//! The group has prime order and one encoding for each element, so a batch check and a single check agree
//! on every input, and nobody but the signer can turn one valid signature into another.

use crate::batch::{self, Equation, Fixed};
use crate::dealing::{Hasher, LANES, Message};
use crate::group::{product, to_scalar};
use crate::hash::hash_to_factor;
use crate::integers::Integer;
use crate::{Hash, Point, bases, hash_to_scalar};
use alloc::vec::Vec;
use curve25519_dalek::{RistrettoPoint, Scalar};
use gridsum_curve::{Engine, Factor};
use rand_core::CryptoRng;
use zeroize::{ZeroizeOnDrop, Zeroizing};

const CHALLENGE: &str = "gridsum/1 signature";

/// `R || s`.
pub type Signature = [u8; 64];

/// A meter's signing key.
#[derive(Clone, ZeroizeOnDrop)]
pub struct SigningKey {
    secret: Scalar,
    #[zeroize(skip)]
    public: Point,
}

impl SigningKey {
    /// Derives the key from the meter's seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let secret = Self::secret_of(seed);
        Self { secret, public: bases::public_key(&secret) }
    }

    /// The secret of the key that comes from this seed.
    pub fn secret_of(seed: &[u8; 32]) -> Scalar {
        hash_to_scalar("gridsum/1 meter signing key", &[seed])
    }

    /// The matching public key.
    pub fn public(&self) -> Point {
        self.public
    }

    /// Signs `digest` for the committee keys named by `keyset`. The same input gives the same bytes.
    pub fn sign(&self, keyset: &Hash, digest: &Hash) -> Signature {
        let parts: [&[u8]; 3] = [self.secret.as_bytes(), &keyset.0, &digest.0];
        let nonce = Zeroizing::new(hash_to_scalar("gridsum/1 signature nonce", &parts));
        let r = bases::public_key(&nonce);
        let c = to_scalar(challenge(&r, &self.public, keyset, digest));
        let s = *nonce + product(&c, &self.secret);
        let mut signature = [0; 64];
        signature[..32].copy_from_slice(&r.0);
        signature[32..].copy_from_slice(s.as_bytes());
        signature
    }
}

/// The claim that `key` signed `digest`.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// The meter's public key.
    pub key: Point,
    /// What it is said to have signed.
    pub digest: Hash,
    /// The signature.
    pub signature: Signature,
}

impl Claim {
    /// Checks this one claim.
    pub fn verify(&self, keyset: &Hash) -> bool {
        let (r, s) = self.halves();
        let c = to_scalar(challenge(&r, &self.key, keyset, &self.digest));
        self.key()
            .and_then(|key| key.decode())
            .zip(Scalar::from_canonical_bytes(s).into_option())
            .is_some_and(|(key, s)| {
                Point::from(RistrettoPoint::vartime_double_scalar_mul_basepoint(&-c, &key, &s)) == r
            })
    }

    /// The key, unless it is the identity, for which anyone can sign.
    fn key(&self) -> Option<Point> {
        (self.key != Point::default()).then_some(self.key)
    }

    /// `R` and `s`.
    fn halves(&self) -> (Point, [u8; 32]) {
        let (halves, _) = self.signature.as_chunks();
        (Point(halves[0]), halves[1])
    }
}

/// Says of each claim what [`Claim::verify`] would, at a fraction of the cost.
pub fn verify_all(keyset: &Hash, claims: &[Claim], rng: &mut impl CryptoRng) -> Vec<bool> {
    let encodings = Vec::from_iter(claims.iter().flat_map(|claim| [claim.halves().0.0, claim.key.0]));
    let (points, are_points) = Engine::fastest().decode_rows(&encodings, 2, &[]);
    let responses = Vec::from_iter(claims.iter().map(|it| it.key().and(Integer::canonical(&it.halves().1))));
    let parts = points.chunks(2).zip(are_points).zip(&responses).zip(challenges(keyset, claims));
    // `R + c A - s G`.
    let equations = Vec::from_iter(parts.map(|(((points, are_points), s), c)| {
        let fixed = core::slice::from_ref(s.as_ref().filter(|_| are_points)?);
        Some(Equation { point: &points[0], multiple: Some((c, &points[1])), fixed })
    }));
    batch::solve(Fixed { scales: &[-Factor::ONE], is_secret: false }, &equations, rng)
}

/// What [`challenge`] gives for each claim.
fn challenges(keyset: &Hash, claims: &[Claim]) -> impl Iterator<Item = Factor> {
    let mut hasher = Hasher::new(0);
    claims.chunks(LANES).flat_map(move |claims| {
        hasher.begin(claims.iter().map(|_| &[][..]));
        let outputs = hasher.output::<64>(|lane| {
            let Claim { key, digest, signature } = &claims[lane];
            Message { tag: CHALLENGE, parts: [&signature[..32], &key.0, &keyset.0, &digest.0] }
        });
        (0..claims.len()).map(move |lane| Factor::reduce(&outputs[lane]))
    })
}

fn challenge(r: &Point, key: &Point, keyset: &Hash, digest: &Hash) -> Factor {
    hash_to_factor(CHALLENGE, &[&r.0, &key.0, &keyset.0, &digest.0])
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The nonce does not cover the public key. So whoever keeps a key for long must check that before signing.
    #[test]
    fn signing_again_under_a_damaged_public_key_would_give_the_secret_away() {
        let (key, keyset, digest) = (SigningKey::from_seed(&[1; 32]), Hash([2; 32]), Hash([3; 32]));
        let mut damaged = key.clone();
        damaged.public.0[5] ^= 8;
        let [(c, s), (other_c, other_s)] = [&key, &damaged].map(|it| {
            let (r, s) = Claim { key: it.public, digest, signature: it.sign(&keyset, &digest) }.halves();
            (to_scalar(challenge(&r, &it.public, &keyset, &digest)), Scalar::from_bytes_mod_order(s))
        });
        assert_eq!((s - other_s) * (c - other_c).invert(), key.secret);
    }
}
