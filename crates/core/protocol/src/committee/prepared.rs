//! Verifying many signatures under one key, as a gateway must.
//!
//! Most of a verification is the doublings in `sB - kA`. With the multiples of both points in tables there are none. This
//! accepts exactly what [`PublicKey::verify`] does. A check of many signatures at once would not, and a lying operator
//! could then have a gateway hand out receipts that meters refuse.

use crate::Hash;
use crate::keys::{PublicKey, Signature};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::{Digest, Sha512};
use std::fmt;
use std::sync::LazyLock;

static BASE: LazyLock<Multiples> = LazyLock::new(|| Multiples::of(ED25519_BASEPOINT_POINT));

/// A key with 640 KiB of its multiples.
pub(super) struct PreparedKey {
    key: PublicKey,
    /// `None` if nothing verifies under the key.
    multiples: Option<Multiples>,
}

impl PreparedKey {
    pub fn new(key: PublicKey) -> Self {
        let point = CompressedEdwardsY(key.0).decompress().filter(|point| !point.is_small_order());
        Self { key, multiples: point.map(Multiples::of) }
    }

    /// RFC 8032, section 5.1.7, without the cofactor, and refusing an `R` of small order.
    pub fn verify(&self, digest: &Hash, signature: &Signature) -> bool {
        let (r, s) = signature.0.split_at(32);
        let s = s.try_into().ok().and_then(|s| Scalar::from_canonical_bytes(s).into_option());
        let (Some(s), Some(multiples)) = (s, &self.multiples) else { return false };
        let k = Sha512::new().chain_update(r).chain_update(self.key.0).chain_update(digest.0).finalize();
        let expected = BASE.times(&s) - multiples.times(&Scalar::from_bytes_mod_order_wide(&k.into()));
        expected.compress().0 == r && !expected.is_small_order()
    }
}

impl fmt::Debug for PreparedKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.key.fmt(f)
    }
}

/// Row `i` has `d 256^i P` for each `d` from 1 to 128.
struct Multiples(Vec<[EdwardsPoint; 128]>);

impl Multiples {
    fn of(mut point: EdwardsPoint) -> Self {
        let row = |_| {
            let mut multiple = EdwardsPoint::identity();
            let row = std::array::from_fn(|_| {
                multiple += point;
                multiple
            });
            point = multiple + multiple;
            row
        };
        Self((0..32).map(row).collect())
    }

    /// Takes a time that depends on the scalar, which is public. That is under `2^253`, so its last byte carries nothing.
    fn times(&self, scalar: &Scalar) -> EdwardsPoint {
        let (mut sum, mut carry) = (EdwardsPoint::identity(), false);
        for (row, &byte) in self.0.iter().zip(scalar.as_bytes()) {
            let digit = usize::from(byte) + usize::from(carry);
            carry = digit > 128;
            match digit {
                1..=128 => sum += &row[digit - 1],
                129..=255 => sum -= &row[255 - digit],
                _ => {}
            }
        }
        sum
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use curve25519_dalek::constants::EIGHT_TORSION;
    use gridsum_crypto::hash;

    #[test]
    fn every_digit_and_carry_is_multiplied_rightly() {
        for byte in 0..=u8::MAX {
            let mut bytes = [byte; 32];
            bytes[31] &= 0xf;
            let scalar = Scalar::from_bytes_mod_order(bytes);
            assert_eq!(BASE.times(&scalar), EdwardsPoint::mul_base(&scalar));
        }
        assert_eq!(BASE.times(&-Scalar::ONE), -ED25519_BASEPOINT_POINT);
    }

    /// Keys and commitments of small and of mixed order are where verifiers are known to differ.
    #[test]
    fn it_agrees_with_the_strict_rules_on_honest_damaged_and_crafted_signatures() {
        let scalar = |n: u8| Scalar::from_bytes_mod_order(hash("test", &[&[n]]).0);
        let (mut accepted, mut refused) = (0, 0);
        for (secret, key_torsion) in [(scalar(0), 0), (scalar(0), 1), (scalar(1), 4), (Scalar::ZERO, 2)] {
            let key = PublicKey((EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[key_torsion]).compress().0);
            let prepared = PreparedKey::new(key);
            for n in 0..128 {
                let (digest, nonce) = (Hash([n; 32]), if n < 64 { scalar(n) } else { Scalar::ZERO });
                let r = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[usize::from(n % 8)]).compress().0;
                let k = Sha512::digest([r, key.0, digest.0].concat());
                let s = nonce + Scalar::from_bytes_mod_order_wide(&k.into()) * secret;
                let signed = |s: [u8; 32]| Signature(std::array::from_fn(|at| [r, s][at / 32][at % 32]));
                let mut damaged = signed(s.to_bytes());
                damaged.0[usize::from(n / 2)] ^= 1 << (n % 8);
                for signature in [signed(s.to_bytes()), signed(plus_the_order(s)), damaged] {
                    let verdict = key.verify(&digest, &signature);
                    assert_eq!(prepared.verify(&digest, &signature), verdict);
                    *(if verdict { &mut accepted } else { &mut refused }) += 1;
                }
            }
        }
        assert!(accepted > 8 && refused > 8);
    }

    /// Another encoding of the same scalar.
    fn plus_the_order(scalar: Scalar) -> [u8; 32] {
        let (less_one, mut carry) = ((-Scalar::ONE).to_bytes(), 1);
        std::array::from_fn(|at| {
            let sum = u16::from(scalar.as_bytes()[at]) + u16::from(less_one[at]) + carry;
            carry = sum >> 8;
            sum as u8
        })
    }
}
