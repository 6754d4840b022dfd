//! Signs verdicts, of which a worker has one for every sixteen readings.
//!
//! Ed25519 is deterministic, so these are the very bytes that [`SigningKey::sign`] gives. AWS-LC, which a node has for TLS,
//! makes them in constant time and several times as fast. Meters and auditors sign too little to be worth a C library.

use aws_lc_rs::signature::Ed25519KeyPair;
use gridsum_protocol::Hash;
use gridsum_protocol::keys::{Signature, SigningKey};

/// The operator's key. The library wipes it on drop.
pub(super) struct Signer(Ed25519KeyPair);

impl Signer {
    pub fn new(key: &SigningKey) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(&*key.seed()).expect("any 32 bytes are a key"))
    }

    pub fn sign(&self, digest: &Hash) -> Signature {
        Signature(self.0.sign(&digest.0).as_ref().try_into().expect("a signature has 64 bytes"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_the_same_bytes_as_the_key_itself() {
        for byte in 0..=u8::MAX {
            let (key, digest) =
                (SigningKey::from_seed(&[byte; 32]), gridsum_crypto::hash("test", &[&[byte]]));
            assert_eq!(Signer::new(&key).sign(&digest), key.sign(&digest));
        }
    }
}
