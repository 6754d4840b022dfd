//! The cipher of a link's records: AES-256-GCM, which processors do several times as fast as ChaCha20-Poly1305.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use commonware_cryptography::{ChaCha20Poly1305, Cipher};
use commonware_math::algebra::Random;
use rand_core::CryptoRng;
use zeroize::Zeroizing;

/// A key is replaced once it has covered this much. TLS 1.3 allows AES-GCM 90 times as much (RFC 8446, section 5.5).
const KEY_BYTES_MAX: u64 = 1 << 32;

/// One direction of a connection, with counted nonces under a chain of keys.
pub(super) struct LinkCipher {
    key: LessSafeKey,
    next_secret: Zeroizing<[u8; 32]>,
    /// What this key has covered.
    records: u64,
    bytes: u64,
}

impl Random for LinkCipher {
    fn random(mut rng: impl CryptoRng) -> Self {
        let mut secret = Zeroizing::new([0; 32]);
        rng.fill_bytes(&mut *secret);
        Self::new(&secret)
    }
}

impl Cipher for LinkCipher {
    /// Both have 16 bytes.
    type Tag = <ChaCha20Poly1305 as Cipher>::Tag;

    fn seal(mut self, aad: &[u8], data: &mut [u8]) -> Option<(Self, Self::Tag)> {
        let nonce = self.begin_record(data.len());
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(aad), data).ok()?;
        Some((self, Self::Tag::new(tag.as_ref().try_into().ok()?)))
    }

    fn open(mut self, aad: &[u8], data: &mut [u8], tag: &Self::Tag) -> Option<Self> {
        let nonce = self.begin_record(data.len());
        self.key.open_in_place_separate_tag(nonce, Aad::from(aad), tag, data).ok()?;
        Some(self)
    }
}

impl LinkCipher {
    fn new(secret: &[u8; 32]) -> Self {
        let derive = |purpose| Zeroizing::new(blake3::derive_key(purpose, secret));
        let key =
            UnboundKey::new(&AES_256_GCM, &*derive("gridsum/1 link key")).expect("the key has 32 bytes");
        Self {
            key: LessSafeKey::new(key),
            next_secret: derive("gridsum/1 next link secret"),
            records: 0,
            bytes: 0,
        }
    }

    /// Moves on to the next key if that is due, and returns the nonce for a record of this length.
    fn begin_record(&mut self, bytes: usize) -> Nonce {
        if self.bytes >= KEY_BYTES_MAX {
            *self = Self::new(&self.next_secret);
        }
        let mut nonce = [0; NONCE_LEN];
        nonce[..size_of::<u64>()].copy_from_slice(&self.records.to_le_bytes());
        self.records += 1;
        // A record costs the key a block more than its own.
        self.bytes += bytes as u64 + 16;
        Nonce::assume_unique_for_key(nonce)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use std::collections::BTreeSet;

    type Record = (Vec<u8>, <LinkCipher as Cipher>::Tag);

    fn cipher() -> LinkCipher {
        LinkCipher::random(StdRng::seed_from_u64(1))
    }

    /// Records of zeros, with these lengths.
    fn seal(mut cipher: LinkCipher, lengths: &[usize]) -> Vec<Record> {
        let mut records = Vec::new();
        for &length in lengths {
            let (mut data, tag);
            data = vec![0; length];
            (cipher, tag) = cipher.seal(&[], &mut data).unwrap();
            records.push((data, tag));
        }
        records
    }

    fn opens(cipher: LinkCipher, records: &[Record]) -> bool {
        let opened = records.iter().cloned().try_fold(cipher, |cipher, (mut data, tag)| {
            cipher.open(&[], &mut data, &tag).filter(|_| data.iter().all(|byte| *byte == 0))
        });
        opened.is_some()
    }

    #[test]
    fn records_open_only_unchanged_and_in_their_order() {
        let records = seal(cipher(), &[4, 4096, 4, 4096, 4, 4095]);
        assert!(opens(cipher(), &records));
        for index in 0..records.len() {
            let (mut changed, mut replaced) = (records.clone(), records.clone());
            changed[index].1 = records[(index + 1) % records.len()].1.clone();
            replaced[index] = records[(index + 2) % records.len()].clone();
            assert!(!opens(cipher(), &changed) && !opens(cipher(), &replaced));
        }
    }

    #[test]
    fn a_key_that_has_covered_its_share_is_replaced_and_no_keystream_repeats() {
        let nearly_spent = || {
            let mut cipher = cipher();
            cipher.bytes = KEY_BYTES_MAX - 1;
            cipher
        };
        let [fresh, spent] = [cipher(), nearly_spent()].map(|cipher| seal(cipher, &[4096; 3]));
        assert!(opens(nearly_spent(), &spent));
        assert_eq!(fresh[0], spent[0]);
        assert_eq!(BTreeSet::from_iter(fresh.iter().chain(&spent).map(|(data, _)| data)).len(), 5);
    }
}
