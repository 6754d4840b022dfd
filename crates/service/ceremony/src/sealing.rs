//! Sealing a secret to one operator: HPKE (RFC 9180) with X25519, HKDF-SHA-256 and ChaCha20-Poly1305.

use gridsum_crypto::pad::ExchangeSecret;
use gridsum_protocol::Hash;
use hpke::aead::ChaCha20Poly1305 as Aead;
use hpke::kdf::HkdfSha256 as Kdf;
use hpke::kem::X25519HkdfSha256 as X25519;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// The encapsulated key, then the ciphertext.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, Serialize, Deserialize)]
pub struct Sealed(#[serde(with = "hex")] pub Vec<u8>);

impl Sealed {
    /// `None` if the recipient's key is unusable. Only the same `context` opens it.
    pub(crate) fn new(
        secret: &ExchangeSecret,
        recipient: &[u8; 32],
        context: &Hash,
        rng: &mut impl rand_core::CryptoRng,
    ) -> Option<Self> {
        let (recipient, secret) = (Deserializable::from_bytes(recipient).ok()?, secret.to_bytes());
        let seal = hpke::single_shot_seal_with_rng::<Aead, Kdf, X25519>;
        let (key, ciphertext) = seal(&OpModeS::Base, &recipient, &context.0, &*secret, &[], rng).ok()?;
        Some(Self([&key.to_bytes()[..], &ciphertext].concat()))
    }

    pub(crate) fn open(&self, seed: &[u8; 32], context: &Hash) -> Option<ExchangeSecret> {
        let (key, ciphertext) = self.0.split_at_checked(32)?;
        let (key, (private, _)) = (Deserializable::from_bytes(key).ok()?, X25519::derive_keypair(seed));
        let open = hpke::single_shot_open::<Aead, Kdf, X25519>;
        let secret = Zeroizing::new(open(&OpModeR::Base, &private, &key, &context.0, ciphertext, &[]).ok()?);
        ExchangeSecret::from_bytes(secret.as_slice().try_into().ok()?)
    }
}

pub(crate) fn public_key(seed: &[u8; 32]) -> [u8; 32] {
    X25519::derive_keypair(seed).1.to_bytes().into()
}
