//! Sealing a message to one recipient: ECIES, with ristretto255, BLAKE3 and ChaCha20-Poly1305.
//!
//! A meter has the group and the hash already, where HPKE would bring it a second curve and a second hash.

use crate::pad::ExchangeSecret;
use crate::{Point, hash_secret, hash_to_scalar};
use alloc::vec::Vec;
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit, Nonce};
use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::traits::IsIdentity;
use zeroize::Zeroizing;

/// How much longer a message is once sealed: the one-time key before it, and the tag after it.
pub const OVERHEAD_BYTES: usize = 48;

/// Returns `None` if the recipient's key is unusable. Only the same `tag` opens the result.
///
/// The one-time key comes from the sender's secret and all else that goes in. So the same message gives the same
/// bytes, no key seals two messages, and a meter needs no source of randomness. It does not show who the sender is.
pub fn seal(tag: &str, sender: &ExchangeSecret, recipient: &Point, message: &[u8]) -> Option<Vec<u8>> {
    let key = recipient.decode().filter(|key| !key.is_identity())?;
    let parts = [sender.0.as_bytes(), &recipient.0, tag.as_bytes(), &[0], message];
    let secret = Zeroizing::new(hash_to_scalar("gridsum/1 sealing secret", &parts));
    let one_time = Point::from(RistrettoPoint::mul_base(&secret));
    let ciphertext = cipher(tag, &one_time, recipient, key * *secret).encrypt(&Nonce::default(), message);
    Some([&one_time.0[..], &ciphertext.ok()?].concat())
}

/// Undoes [`seal`], given the recipient's secret and its public key.
pub fn open(tag: &str, secret: &ExchangeSecret, recipient: &Point, sealed: &[u8]) -> Option<Vec<u8>> {
    let (one_time, ciphertext) = sealed.split_first_chunk()?;
    let one_time = Point(*one_time);
    let shared = one_time.decode()? * secret.0;
    cipher(tag, &one_time, recipient, shared).decrypt(&Nonce::default(), ciphertext).ok()
}

fn cipher(tag: &str, one_time: &Point, recipient: &Point, shared: RistrettoPoint) -> ChaCha20Poly1305 {
    let shared = Zeroizing::new(shared.compress());
    let key = Zeroizing::new(hash_secret(tag, &[&one_time.0, &recipient.0, shared.as_bytes()]).0);
    ChaCha20Poly1305::new((&*key).into())
}
