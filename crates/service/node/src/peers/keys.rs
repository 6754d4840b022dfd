//! A worker's link key in Commonware's types, which the links and consensus use.

use commonware_codec::DecodeFixed;
use commonware_cryptography::ed25519;
use gridsum_protocol::keys::{PublicKey, SigningKey};

pub(crate) fn private_key(key: &SigningKey) -> ed25519::PrivateKey {
    ed25519::PrivateKey::decode_fixed(*key.seed()).expect("any 32 bytes are an Ed25519 seed")
}

pub(crate) fn public_key(key: &PublicKey) -> Option<ed25519::PublicKey> {
    ed25519::PublicKey::decode_fixed(key.0).ok()
}

pub(crate) fn link_key(key: &ed25519::PublicKey) -> PublicKey {
    PublicKey(std::array::from_fn(|i| key[i]))
}
