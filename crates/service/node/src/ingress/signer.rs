//! Signs verdicts, of which a worker has one for every sixteen readings.
//!
//! Ed25519 is deterministic, so these are the very bytes that [`SigningKey::sign`] gives, made in constant time and several
//! times as fast. A few are left to AWS-LC, which a node has for TLS. More are signed side by side, by RFC 8032, section 5.1.6.

use aws_lc_rs::digest::{SHA512, digest};
use aws_lc_rs::signature::Ed25519KeyPair;
use gridsum_crypto::{Ed25519Base, Engine, Factor};
use gridsum_protocol::Hash;
use gridsum_protocol::keys::{PublicKey, Signature, SigningKey};
use std::sync::LazyLock;
use zeroize::Zeroizing;

/// Fewer signatures than this are quicker one by one.
const SIDE_BY_SIDE_MIN: usize = 4;

static BASE: LazyLock<Ed25519Base> = LazyLock::new(Ed25519Base::default);

/// The operator's key, which is wiped on drop.
pub(super) struct Signer {
    pair: Ed25519KeyPair,
    secret: Zeroizing<Factor>,
    prefix: Zeroizing<[u8; 32]>,
    public: PublicKey,
}

impl Signer {
    pub fn new(key: &SigningKey) -> Self {
        let mut halves = sha512(&*key.seed());
        (halves[0], halves[31]) = (halves[0] & 0xf8, halves[31] & 0x7f | 0x40);
        Self {
            pair: Ed25519KeyPair::from_seed_unchecked(&*key.seed()).expect("any 32 bytes are a key"),
            secret: Factor::reduce::<32>(&halves.as_chunks().0[0]).into(),
            prefix: halves.as_chunks().0[1].into(),
            public: key.public(),
        }
    }

    pub fn sign(&self, digest: &Hash) -> Signature {
        Signature(self.pair.sign(&digest.0).as_ref().try_into().expect("a signature has 64 bytes"))
    }

    pub fn sign_all(&self, digests: &[Hash]) -> Vec<Signature> {
        if digests.len() < SIDE_BY_SIDE_MIN {
            return digests.iter().map(|digest| self.sign(digest)).collect();
        }
        let nonce =
            |digest: &Hash| Factor::reduce(&sha512(Zeroizing::new([*self.prefix, digest.0]).as_flattened()));
        let nonces: Zeroizing<Box<[Factor]>> = Zeroizing::new(digests.iter().map(nonce).collect());
        let points = BASE.multiples(Engine::fastest(), &nonces);
        Vec::from_iter(digests.iter().zip(&*nonces).zip(points).map(|((digest, &nonce), point)| {
            let challenge = Factor::reduce(&sha512([point, self.public.0, digest.0].as_flattened()));
            let halves = [point, (nonce + challenge * *self.secret).to_bytes()];
            Signature(halves.as_flattened().as_chunks().0[0])
        }))
    }
}

fn sha512(input: &[u8]) -> Zeroizing<[u8; 64]> {
    Zeroizing::new(digest(&SHA512, input).as_ref().as_chunks().0[0])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_the_same_bytes_as_the_key_itself() {
        for byte in 0..=u8::MAX {
            let key = SigningKey::from_seed(&[byte; 32]);
            let digests =
                Vec::from_iter((0..=byte % 20).map(|it| gridsum_crypto::hash("test", &[&[byte, it]])));
            assert_eq!(
                Signer::new(&key).sign_all(&digests),
                Vec::from_iter(digests.iter().map(|it| key.sign(it)))
            );
        }
    }
}
