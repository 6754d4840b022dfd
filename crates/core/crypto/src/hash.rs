//! BLAKE3, with a tag that keeps each use apart from every other.

#[cfg(all(target_os = "none", not(target_has_atomic = "32")))]
use crate::small_blake3 as blake3;
use borsh::{BorshDeserialize, BorshSerialize};
use core::fmt;
use curve25519_dalek::Scalar;
use gridsum_curve::Factor;
use serde::{Deserialize, Serialize};
use zeroize::{ZeroizeOnDrop, Zeroizing};

/// A 32-byte digest. It is written as hex in text.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema), schema(value_type = String, pattern = "^[0-9a-f]{64}$"))]
pub struct Hash(#[serde(with = "hex")] pub [u8; 32]);

/// Returns `BLAKE3(tag || 0x00 || parts...)`.
///
/// The parts are simply joined, so the caller must make sure that they can be split in only one way.
pub fn hash(tag: &str, parts: &[&[u8]]) -> Hash {
    Hash(absorb(&mut blake3::Hasher::new(), tag, parts).finalize().into())
}

/// As [`hash`], for inputs that are secret: the state is wiped.
pub fn hash_secret(tag: &str, parts: &[&[u8]]) -> Hash {
    Hash(absorb(&mut Zeroizing::new(blake3::Hasher::new()), tag, parts).finalize().into())
}

/// As [`hash`], but reduces 64 bytes of output to a uniform scalar.
pub fn hash_to_scalar(tag: &str, parts: &[&[u8]]) -> Scalar {
    crate::wide_scalar(&hash_wide(tag, parts))
}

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
        self.begin(tag, parts);
        self.first_block()
    }

    /// Starts a new hash.
    pub fn begin(&mut self, tag: &str, parts: &[&[u8]]) {
        absorb(self.state.reset(), tag, parts);
    }

    /// Adds to its input.
    pub fn update(&mut self, part: &[u8]) {
        self.state.update(part);
    }

    /// The first 64 bytes of its output.
    pub fn first_block(&mut self) -> &[u8; 64] {
        self.reader = Some(self.state.finalize_xof());
        self.next_block()
    }

    /// The 64 bytes that follow the last.
    pub fn next_block(&mut self) -> &[u8; 64] {
        self.reader.as_mut().expect("the first block has been read").fill(&mut self.output);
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

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0[..6].iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl core::str::FromStr for Hash {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}
