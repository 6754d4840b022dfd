//! Verifying many signatures under a few keys, as a relay or a gateway must.
//!
//! Most of a verification is the doublings in `sB - kA`. With the multiples of both points in tables there are none. This
//! accepts exactly what [`PublicKey::verify`] does. A random combination of many signatures would not, and a lying operator
//! could then have a relay hand out receipts that meters refuse.

use crate::Hash;
use crate::keys::{PublicKey, Signature};
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use gridsum_crypto::{Engine, Multiples, Term};
use std::fmt;
use std::sync::LazyLock;

static BASE: LazyLock<Option<Multiples>> = LazyLock::new(|| Multiples::new(&ED25519_BASEPOINT_COMPRESSED.0));

/// A key with its multiples.
pub(super) struct PreparedKey {
    key: PublicKey,
    /// `None` if nothing verifies under the key.
    multiples: Option<Multiples>,
}

impl PreparedKey {
    pub fn new(key: PublicKey) -> Self {
        Self { key, multiples: Multiples::new(&key.0) }
    }

    /// `sB` and `kA`, unless the signature is bad whatever they are.
    fn terms(&self, digest: &Hash, signature: &Signature) -> Option<[Term<'_>; 2]> {
        let [s, k] = self.key.scalars(digest, signature)?;
        Some([(BASE.as_ref()?, s.to_bytes()), (self.multiples.as_ref()?, k.to_bytes())])
    }
}

/// Whether each signature is by the key at its index: RFC 8032, section 5.1.7, without the cofactor, and refusing an `R` of
/// small order.
pub(super) fn verify_each(keys: &[PreparedKey], signed: &[(usize, &Hash, &Signature)]) -> Vec<bool> {
    let terms = signed.iter().enumerate().filter_map(|(index, &(key, digest, signature))| {
        Some((index, keys.get(key)?.terms(digest, signature)?))
    });
    let (indices, terms): (Vec<_>, Vec<_>) = terms.unzip();
    let engine = if terms.len() > 1 { Engine::fastest() } else { Engine::PORTABLE };
    let mut results = vec![false; signed.len()];
    for (index, expected) in indices.into_iter().zip(engine.edwards_differences(&terms)) {
        results[index] = expected.is_some_and(|r| signed[index].2.0.starts_with(&r));
    }
    results
}

impl fmt::Debug for PreparedKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.key.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use ed25519_dalek::{Digest, Sha512, VerifyingKey};
    use gridsum_crypto::hash;

    /// Keys and commitments of small and of mixed order are where verifiers are known to differ.
    #[test]
    fn it_agrees_with_the_strict_rules_on_honest_damaged_and_crafted_signatures() {
        let scalar = |n: u8| Scalar::from_bytes_mod_order(hash("test", &[&[n]]).0);
        let (mut accepted, mut refused) = (0, 0);
        for (secret, key_torsion) in [(scalar(0), 0), (scalar(0), 1), (scalar(1), 4), (Scalar::ZERO, 2)] {
            let key = PublicKey((EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[key_torsion]).compress().0);
            let prepared = [PreparedKey::new(key)];
            for n in 0..128 {
                let (digest, nonce) = (Hash([n; 32]), if n < 64 { scalar(n) } else { Scalar::ZERO });
                let r = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[usize::from(n % 8)]).compress().0;
                let k = Sha512::digest([r, key.0, digest.0].concat());
                let s = nonce + Scalar::from_bytes_mod_order_wide(&k.into()) * secret;
                let signed = |s: [u8; 32]| Signature(std::array::from_fn(|at| [r, s][at / 32][at % 32]));
                let mut damaged = signed(s.to_bytes());
                damaged.0[usize::from(n / 2)] ^= 1 << (n % 8);
                let all = [signed(plus_the_order(s)), signed(s.to_bytes()), damaged];
                let together = verify_each(&prepared, &all.each_ref().map(|it| (0, &digest, it)));
                for (signature, together) in all.into_iter().zip(together) {
                    let strict = VerifyingKey::from_bytes(&key.0).unwrap();
                    let verdict = strict.verify_strict(&digest.0, &signature.0.into()).is_ok();
                    assert_eq!(key.verify(&digest, &signature), verdict);
                    assert_eq!(
                        [verify_each(&prepared, &[(0, &digest, &signature)])[0], together],
                        [verdict; 2]
                    );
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
