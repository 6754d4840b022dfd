//! Pads: keys that a meter shares with every operator outside one coalition.
//!
//! Each coalition has a key pair whose secret only the *other* operators hold. A meter's pad for that
//! coalition comes from Diffie-Hellman with it, so enrolment needs nothing but the meter's public key.

use crate::bases::ExchangeKeys;
use crate::group::{random_scalar, to_factor};
use crate::hash::SecretHasher;
use crate::{Hash, OperatorSet, Point};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use core::fmt;
use curve25519_dalek::Scalar;
use gridsum_curve::Engine;
use rand_core::CryptoRng;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

/// One side's Diffie-Hellman secret: a meter's, or a coalition's.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct ExchangeSecret(pub(crate) Scalar);

impl ExchangeSecret {
    /// Makes a new secret.
    pub fn random(rng: &mut impl CryptoRng) -> Self {
        Self(random_scalar(rng))
    }

    /// Derives a meter's secret from its seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(crate::hash_to_scalar("gridsum/1 meter exchange key", &[seed]))
    }

    /// Reads what [`Self::to_bytes`] wrote.
    pub fn from_bytes(bytes: [u8; 32]) -> Option<Self> {
        Option::from(Scalar::from_canonical_bytes(bytes)).map(Self)
    }

    /// The secret itself, for a key file.
    pub fn to_bytes(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(self.0.to_bytes())
    }

    /// The matching public key.
    pub fn public(&self) -> Point {
        crate::bases::public_key(&self.0)
    }
}

/// The key that one meter shares with the operators outside one coalition.
///
/// 128 bits match the strength of the group, and halve what an operator keeps for two million meters.
#[derive(Clone, PartialEq, Eq, Zeroize, ZeroizeOnDrop, BorshSerialize, BorshDeserialize)]
pub struct Pad(pub [u8; 16]);

/// The public keys of all coalitions, ready for use by any number of meters.
pub struct CoalitionKeys {
    coalitions: Vec<OperatorSet>,
    keys: ExchangeKeys,
}

impl CoalitionKeys {
    /// Returns `None` if a key is not a group element, or is the identity, whose pad anyone could derive.
    pub fn new(keys: impl IntoIterator<Item = (OperatorSet, Point)>) -> Option<Self> {
        let (coalitions, keys): (_, Vec<_>) = keys.into_iter().unzip();
        Some(Self { coalitions, keys: ExchangeKeys::new(&keys)? })
    }

    /// The meter's side: one pad for each coalition.
    pub fn pads(&self, keyset: &Hash, meter: u64, secret: &ExchangeSecret) -> Vec<Pad> {
        derive(keyset, meter, self.coalitions.iter().copied().zip(self.keys.shared(&secret.0).iter()))
    }
}

/// The operator's side: one pad for each coalition whose secret it holds.
///
/// Returns `None` if the meter's key is not a group element.
pub fn operator_pads(
    keyset: &Hash,
    meter: u64,
    meter_key: &Point,
    secrets: &[(OperatorSet, ExchangeSecret)],
) -> Option<Vec<Pad>> {
    let doubled_key = Point::decode_all([*meter_key])[0]?.doubled(1);
    let factors = Zeroizing::new(secrets.iter().map(|(_, secret)| to_factor(&secret.0)).collect::<Vec<_>>());
    let shared = Zeroizing::new(Engine::fastest().multiples(&doubled_key, &factors));
    let encoded = Zeroizing::new(Engine::fastest().encode(&shared));
    Some(derive(keyset, meter, secrets.iter().map(|(set, _)| *set).zip(encoded.iter())))
}

/// What [`operator_pads`] gives for each of these meters and keys. From eight meters on, it takes a third of the time.
pub fn operator_pads_all(
    keyset: &Hash,
    meters: &[(u64, Point)],
    secrets: &[(OperatorSet, ExchangeSecret)],
) -> Vec<Option<Vec<Pad>>> {
    let keys = Point::decode_all(meters.iter().map(|(_, key)| *key));
    let factors = Zeroizing::new(secrets.iter().map(|(_, secret)| to_factor(&secret.0)).collect::<Vec<_>>());
    let elements = Vec::from_iter(keys.iter().map(|key| key.unwrap_or_default()));
    let encoded = Engine::fastest().secret_doubles(&elements, &factors);
    let mut hasher = SecretHasher::default();
    let pads = |(index, (meter, _)): (usize, &(u64, Point))| {
        let shared = secrets.iter().map(|(set, _)| *set).zip(&encoded[index * secrets.len()..]);
        keys[index].map(|_| shared.map(|(set, point)| pad(&mut hasher, keyset, *meter, set, point)).collect())
    };
    meters.iter().enumerate().map(pads).collect()
}

/// The pads that come from these encodings, each of twice the Diffie-Hellman point with one coalition.
pub fn derive<'a>(
    keyset: &Hash,
    meter: u64,
    shared: impl Iterator<Item = (OperatorSet, &'a [u8; 32])>,
) -> Vec<Pad> {
    let mut hasher = SecretHasher::default();
    shared.map(|(set, point)| pad(&mut hasher, keyset, meter, set, point)).collect()
}

fn pad(hasher: &mut SecretHasher, keyset: &Hash, meter: u64, set: OperatorSet, point: &[u8; 32]) -> Pad {
    let wide = hasher.wide("gridsum/1 pad", &[&keyset.0, &meter.to_le_bytes(), &set.0.to_le_bytes(), point]);
    Pad(core::array::from_fn(|i| wide[i]))
}

impl fmt::Debug for ExchangeSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ExchangeSecret(..)")
    }
}

impl fmt::Debug for Pad {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Pad(..)")
    }
}
