//! Longer outputs of the product's tagged hash.

use gridsum_curve::Factor;
use zeroize::{ZeroizeOnDrop, Zeroizing};

/// As [`hash_to_scalar`], for inputs that are public and so need no wiping.
pub(crate) fn hash_to_factor(tag: &str, parts: &[&[u8]]) -> Factor {
    let mut wide = [0; 64];
    absorb(&mut blake3::Hasher::new(), tag, parts).finalize_xof().fill(&mut wide);
    Factor::reduce(&wide)
}

/// As [`hash`], with 64 bytes of output. Inputs may be secret: the state is wiped.
pub(crate) fn hash_wide(tag: &str, parts: &[&[u8]]) -> Zeroizing<[u8; 64]> {
    Zeroizing::new(*SecretHasher::default().wide(tag, parts))
}

/// Hashes secrets one after another, and is wiped once at the end: wiping takes longer than hashing.
#[derive(ZeroizeOnDrop)]
pub(crate) struct SecretHasher {
    state: blake3::Hasher,
    reader: Option<blake3::OutputReader>,
    output: [u8; 64],
}

impl SecretHasher {
    /// As [`hash_wide`].
    pub fn wide(&mut self, tag: &str, parts: &[&[u8]]) -> &[u8; 64] {
        self.reader.insert(absorb(self.state.reset(), tag, parts).finalize_xof()).fill(&mut self.output);
        &self.output
    }
}

impl Default for SecretHasher {
    fn default() -> Self {
        Self { state: blake3::Hasher::new(), reader: None, output: [0; 64] }
    }
}

fn absorb<'a>(hasher: &'a mut blake3::Hasher, tag: &str, parts: &[&[u8]]) -> &'a blake3::Hasher {
    hasher.update(tag.as_bytes()).update(&[0]);
    for part in parts {
        hasher.update(part);
    }
    hasher
}
