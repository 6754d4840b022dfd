//! BLAKE3, with a tag that keeps each use apart from every other.

use borsh::{BorshDeserialize, BorshSerialize};
use core::fmt;
use curve25519_dalek::Scalar;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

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
    Hash(hasher(tag, parts).finalize().into())
}

/// As [`hash`], but reduces 64 bytes of output to a uniform scalar.
pub fn hash_to_scalar(tag: &str, parts: &[&[u8]]) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&hash_wide(tag, parts))
}

/// As [`hash`], with 64 bytes of output. Inputs may be secret: the state is wiped.
pub(crate) fn hash_wide(tag: &str, parts: &[&[u8]]) -> Zeroizing<[u8; 64]> {
    let mut wide = Zeroizing::new([0; 64]);
    let mut hasher = hasher(tag, parts);
    let mut reader = hasher.finalize_xof();
    reader.fill(&mut *wide);
    reader.zeroize();
    hasher.zeroize();
    wide
}

fn hasher(tag: &str, parts: &[&[u8]]) -> blake3::Hasher {
    let mut hasher = blake3::Hasher::new();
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
