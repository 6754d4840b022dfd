//! Pads: keys that a meter shares with every operator outside one coalition.
//!
//! Each coalition has a key pair whose secret only the *other* operators hold. A meter's pad for that
//! coalition comes from Diffie-Hellman with it, so enrolment needs nothing but the meter's public key.

use crate::group::random_scalar;
use crate::hash::hash_wide;
use crate::{Hash, OperatorSet, Point};
use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use core::fmt;
use curve25519_dalek::ristretto::RistrettoBasepointTable;
use curve25519_dalek::traits::IsIdentity;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_core::CryptoRng;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

/// One side's Diffie-Hellman secret: a meter's, or a coalition's.
#[derive(Clone, Zeroize, ZeroizeOnDrop)]
pub struct ExchangeSecret(Scalar);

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
        RistrettoPoint::mul_base(&self.0).into()
    }
}

/// The key that one meter shares with the operators outside one coalition.
///
/// 128 bits match the strength of the group, and halve what an operator keeps for two million meters.
#[derive(Clone, PartialEq, Eq, Zeroize, ZeroizeOnDrop, BorshSerialize, BorshDeserialize)]
pub struct Pad(pub [u8; 16]);

/// The public keys of all coalitions, ready for use by any number of meters.
pub struct CoalitionKeys(Vec<(OperatorSet, RistrettoBasepointTable)>);

impl CoalitionKeys {
    /// Returns `None` if a key is not a group element, or is the identity, whose pad anyone could derive.
    pub fn new(keys: impl IntoIterator<Item = (OperatorSet, Point)>) -> Option<Self> {
        let table = |(set, key): (OperatorSet, Point)| {
            let key = key.decode().filter(|key| !key.is_identity())?;
            Some((set, RistrettoBasepointTable::create(&key)))
        };
        keys.into_iter().map(table).collect::<Option<_>>().map(Self)
    }

    /// The meter's side: one pad for each coalition.
    pub fn pads(&self, keyset: &Hash, meter: u64, secret: &ExchangeSecret) -> Vec<Pad> {
        derive(keyset, meter, self.0.iter().map(|(set, key)| (*set, key * &secret.0)))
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
    let meter_key = meter_key.decode()?;
    Some(derive(keyset, meter, secrets.iter().map(|(set, secret)| (*set, meter_key * secret.0))))
}

fn derive(
    keyset: &Hash,
    meter: u64,
    shared: impl Iterator<Item = (OperatorSet, RistrettoPoint)>,
) -> Vec<Pad> {
    let (sets, points): (Vec<_>, Vec<_>) = shared.unzip();
    let points = Zeroizing::new(points);
    // Encoding the doubles lets all the points share one field inversion.
    let encoded = Zeroizing::new(RistrettoPoint::double_and_compress_batch(points.iter()));
    let pad = |(set, point): (&OperatorSet, &curve25519_dalek::ristretto::CompressedRistretto)| {
        let parts: [&[u8]; 4] = [&keyset.0, &meter.to_le_bytes(), &set.0.to_le_bytes(), &point.0];
        let wide = hash_wide("gridsum/1 pad", &parts);
        Pad(core::array::from_fn(|i| wide[i]))
    };
    sets.iter().zip(encoded.iter()).map(pad).collect()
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
