//! The keys of operators and the utility. They sign with Ed25519, which every browser and language has.
//!
//! These signatures are checked one at a time and by the strict rules, so all verifiers agree. Only a
//! [`crate::receipt::ShortReceipt`] joins several, each of which has passed that check.

#[cfg(feature = "std")]
use crate::wire::{self, DecodeError};
use crate::{Hash, Operator, OperatorSet, Slice};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use core::fmt;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::Signer;
use ed25519_dalek::{Digest, Sha512};
use gridsum_crypto::pad::ExchangeSecret;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// An Ed25519 public key.
#[derive(
    Clone,
    Copy,
    Debug,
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
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

impl PublicKey {
    /// Whether this key signed `digest`, by the rules of [`ed25519_dalek::VerifyingKey::verify_strict`]. To call that would cost
    /// a meter 3 KB of flash.
    pub fn verify(&self, digest: &Hash, signature: &Signature) -> bool {
        let key = CompressedEdwardsY(self.0).decompress().filter(|it| !it.is_small_order());
        let (Some(key), Some([s, k])) = (key, self.scalars(digest, signature)) else { return false };
        let r = EdwardsPoint::vartime_double_scalar_mul_basepoint(&k, &-key, &s);
        !r.is_small_order() && signature.0.starts_with(r.compress().as_bytes())
    }

    /// The `s` and `k` for which a good signature's `R` is `sB - kA`, unless `s` is out of range.
    pub(crate) fn scalars(&self, digest: &Hash, signature: &Signature) -> Option<[Scalar; 2]> {
        let (r, s) = signature.0.split_last_chunk()?;
        let k = Sha512::new().chain_update(r).chain_update(self.0).chain_update(digest.0).finalize();
        Some([gridsum_crypto::canonical_scalar(s)?, gridsum_crypto::wide_scalar(&k.into())])
    }

    /// Whether any signature could verify under this key.
    pub fn is_usable(&self) -> bool {
        ed25519_dalek::VerifyingKey::from_bytes(&self.0).is_ok_and(|key| !key.is_weak())
    }
}

/// An Ed25519 signature on a 32-byte digest, whose tag says what kind of thing was signed.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema), schema(value_type = String, pattern = "^[0-9a-f]{128}$"))]
pub struct Signature(#[serde(with = "hex")] pub [u8; 64]);

/// A signature, with the operator who made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Endorsement {
    /// Who signed.
    pub operator: Operator,
    /// The signature.
    pub signature: Signature,
}

/// An Ed25519 secret key. It is wiped on drop.
#[derive(Clone)]
pub struct SigningKey(ed25519_dalek::SigningKey);

impl SigningKey {
    /// Makes a new key.
    pub fn random(rng: &mut impl rand_core::CryptoRng) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        rng.fill_bytes(&mut *seed);
        Self::from_seed(&seed)
    }

    /// Reads what [`Self::seed`] wrote.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(ed25519_dalek::SigningKey::from_bytes(seed))
    }

    /// The secret itself, for a key file.
    pub fn seed(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(self.0.to_bytes())
    }

    /// The matching public key.
    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    /// Signs a tagged digest.
    pub fn sign(&self, digest: &Hash) -> Signature {
        Signature(self.0.sign(&digest.0).to_bytes())
    }

    /// The key with which one of this operator's workers connects to peers and votes.
    pub fn link_key(&self, slice: Slice) -> Self {
        let seed = gridsum_crypto::hash("gridsum/1 link key", &[&*self.seed(), &slice.to_le_bytes()]);
        Self::from_seed(&Zeroizing::new(seed.0))
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SigningKey(..)")
    }
}

/// All that one operator keeps secret for one epoch.
#[derive(Clone, Debug)]
pub struct OperatorSecrets {
    /// Signs batches, answers and totals.
    pub signing: SigningKey,
    /// The secret of each coalition that this operator is not in, in rising order.
    pub coalitions: Vec<(OperatorSet, ExchangeSecret)>,
}

#[cfg(feature = "std")]
impl OperatorSecrets {
    /// Reads the text of a key file. Errors never quote it.
    pub fn from_toml(text: &str) -> Result<Self, DecodeError> {
        let malformed = || DecodeError::Malformed("this is not an operator's key file".into());
        let file: KeyFile = toml::from_str(text).map_err(|_| malformed())?;
        wire::after_version(&[file.version])?;
        let read = |entry: &CoalitionSecret| Some((entry.without, ExchangeSecret::from_bytes(entry.secret)?));
        let coalitions = file.coalitions.iter().map(read).collect::<Option<_>>().ok_or_else(malformed)?;
        Ok(Self { signing: SigningKey::from_seed(&file.signing), coalitions })
    }

    /// Writes the text of a key file.
    pub fn to_toml(&self) -> Zeroizing<String> {
        let written = |(set, secret): &(_, ExchangeSecret)| CoalitionSecret {
            without: *set,
            secret: *secret.to_bytes(),
        };
        let coalitions = self.coalitions.iter().map(written).collect();
        let file = KeyFile { version: wire::VERSION, signing: *self.signing.seed(), coalitions };
        Zeroizing::new(toml::to_string(&file).expect("the file holds only tables, strings and small numbers"))
    }
}

/// How [`OperatorSecrets`] are written in a key file. Its buffers are wiped on drop.
#[cfg(feature = "std")]
#[derive(Serialize, Deserialize, zeroize::ZeroizeOnDrop)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    version: u8,
    #[serde(with = "hex")]
    signing: [u8; 32],
    coalitions: Vec<CoalitionSecret>,
}

#[cfg(feature = "std")]
#[derive(Serialize, Deserialize, zeroize::Zeroize)]
struct CoalitionSecret {
    #[zeroize(skip)]
    without: OperatorSet,
    #[serde(with = "hex")]
    secret: [u8; 32],
}
