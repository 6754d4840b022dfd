//! Meters' signatures: Schnorr over ristretto255.
//!
//! The group has prime order and one encoding for each element, so a batch check and a single check agree
//! on every input, and nobody but the signer can turn one valid signature into another.

use crate::check::find_bad;
use crate::group::random_weight;
use crate::{Hash, Point, hash_to_scalar};
use alloc::vec::Vec;
use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_core::CryptoRng;
use zeroize::{ZeroizeOnDrop, Zeroizing};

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
        let secret = hash_to_scalar("gridsum/1 meter signing key", &[seed]);
        Self { secret, public: RistrettoPoint::mul_base(&secret).into() }
    }

    /// The matching public key.
    pub fn public(&self) -> Point {
        self.public
    }

    /// Signs `digest` for the committee keys named by `keyset`. The same input gives the same bytes.
    pub fn sign(&self, keyset: &Hash, digest: &Hash) -> Signature {
        let parts: [&[u8]; 3] = [self.secret.as_bytes(), &keyset.0, &digest.0];
        let nonce = Zeroizing::new(hash_to_scalar("gridsum/1 signature nonce", &parts));
        let r = Point::from(RistrettoPoint::mul_base(&nonce));
        let s = *nonce + challenge(&r, &self.public, keyset, digest) * self.secret;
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
        self.equation(keyset).is_some_and(|equation| {
            let Equation { key, r, c, s } = equation;
            RistrettoPoint::vartime_double_scalar_mul_basepoint(&-c, &key, &s) == r
        })
    }

    fn equation(&self, keyset: &Hash) -> Option<Equation> {
        let r = Point(*self.signature.first_chunk()?);
        let s = Option::from(Scalar::from_canonical_bytes(*self.signature.last_chunk()?))?;
        let c = challenge(&r, &self.key, keyset, &self.digest);
        Some(Equation { key: self.key.decode()?, r: r.decode()?, c, s })
    }
}

/// Says of each claim what [`Claim::verify`] would, at a fraction of the cost.
pub fn verify_all(keyset: &Hash, claims: &[Claim], rng: &mut impl CryptoRng) -> Vec<bool> {
    let weighted: Vec<_> =
        claims.iter().map(|claim| Some((claim.equation(keyset)?, random_weight(rng)))).collect();
    find_bad(&weighted, |batch| {
        let base: Scalar = batch.iter().map(|(equation, weight)| equation.s * weight).sum();
        let terms = batch.iter().flat_map(|(e, weight)| [(*weight, e.r), (e.c * weight, e.key)]);
        let (scalars, points): (Vec<_>, Vec<_>) = terms.chain([(-base, RISTRETTO_BASEPOINT_POINT)]).unzip();
        RistrettoPoint::vartime_multiscalar_mul(scalars, points)
    })
}

/// `s G = R + c A`.
struct Equation {
    key: RistrettoPoint,
    r: RistrettoPoint,
    c: Scalar,
    s: Scalar,
}

fn challenge(r: &Point, key: &Point, keyset: &Hash, digest: &Hash) -> Scalar {
    hash_to_scalar("gridsum/1 signature", &[&r.0, &key.0, &keyset.0, &digest.0])
}
