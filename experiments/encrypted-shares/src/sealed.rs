//! Textbook Pedersen sharing, with each share sealed under a cached Diffie-Hellman key.

use bulletproofs::pad::ExchangeSecret;
use bulletproofs::{Nonce, Operator, Point, Scalar, Share, Threshold, hash};
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use rand::CryptoRng;

pub struct Dealing {
    pub commitments: Vec<Point>,
    /// One ciphertext for each operator.
    pub shares: Vec<Vec<u8>>,
}

pub fn deal(
    threshold: Threshold,
    keys: &[Key],
    nonce: &Nonce,
    value: Scalar,
    rng: &mut impl CryptoRng,
) -> Dealing {
    let mut random = || {
        let mut wide = [0; 64];
        rng.fill_bytes(&mut wide);
        Scalar::from_bytes_mod_order_wide(&wide)
    };
    let mut coefficients: Vec<_> =
        (0..threshold.witnesses()).map(|_| Share { value: random(), blinding: random() }).collect();
    coefficients[0].value = value;
    let share = |operator: Operator| {
        let x = Scalar::from(operator.0);
        coefficients.iter().rev().fold(Share::default(), |sum, c| Share {
            value: sum.value * x + c.value,
            blinding: sum.blinding * x + c.blinding,
        })
    };
    Dealing {
        commitments: coefficients.iter().map(|c| c.commitment().into()).collect(),
        shares: threshold.operators().zip(keys).map(|(i, key)| key.seal(nonce, &share(i))).collect(),
    }
}

/// What one meter shares with one operator.
pub struct Key(ChaCha20Poly1305);

impl Key {
    pub fn agree(secret: &ExchangeSecret, other: &Point) -> Self {
        let shared = Point::from(other.decode().unwrap() * Scalar::from_bytes_mod_order(*secret.to_bytes()));
        Self(ChaCha20Poly1305::new(&hash("experiment share key", &[&shared.0]).0.into()))
    }

    fn seal(&self, nonce: &Nonce, share: &Share) -> Vec<u8> {
        self.0.encrypt(nonce.first_chunk::<12>().unwrap().into(), share.to_bytes().as_flattened()).unwrap()
    }

    pub fn unseal(&self, nonce: &Nonce, sealed: &[u8]) -> Option<Share> {
        let plain = self.0.decrypt(nonce.first_chunk::<12>()?.into(), sealed).ok()?;
        Share::from_bytes(plain.as_chunks().0.try_into().ok()?)
    }
}
