//! Verifiable secret sharing of meter readings.
//!
//! A meter shares its reading on a polynomial whose coefficients come from [`pad`]s that it has in common with
//! subsets of the committee. One short [`dealing`] therefore carries every share, and each operator can extract only its
//! own. The meter proves that the reading is in range, and signs the lot with [`schnorr`]. Operators check dealings in
//! bulk, add them up, and [`open`] only the sums.
//!
//! Nothing here does I/O or needs `std`. Randomness comes in as a parameter.
//!
//! # Example
//!
//! Two meters deal their readings. Three of seven operators add up their shares, and open the sum alone.
//!
//! ```
//! use gridsum_crypto::dealing::{Dealing, MeterKeys, Prover, Submission, Verifier, Width};
//! use gridsum_crypto::pad::{CoalitionKeys, ExchangeSecret, operator_pads};
//! use gridsum_crypto::schnorr::SigningKey;
//! use gridsum_crypto::{Commitments, Hash, Operator, Share, Threshold, open, scalar_to_i64};
//! # let rng = &mut <rand_chacha::ChaCha20Rng as rand_core::SeedableRng>::seed_from_u64(1);
//!
//! // A ceremony makes a key for each pair of operators, and gives its secret to the other five.
//! let (threshold, keyset) = (Threshold::new(7)?, Hash([7; 32]));
//! let secrets: Vec<_> = threshold.coalitions().map(|pair| (pair, ExchangeSecret::random(rng))).collect();
//! let committee = CoalitionKeys::new(secrets.iter().map(|(pair, secret)| (*pair, secret.public())));
//! let committee = committee.ok_or("a key is no point")?;
//!
//! let mut sums = [2, 5, 7].map(|number| (Operator(number), Share::default()));
//! let mut commitments = Commitments::default();
//! for (meter, value, seed) in [(1, 180, [1; 32]), (2, 120, [2; 32])] {
//!     let secret = ExchangeSecret::from_seed(&seed);
//!     let keys = MeterKeys { signing: SigningKey::from_seed(&seed).public(), exchange: secret.public() };
//!     let pads = committee.pads(&keyset, meter, &secret);
//!     let prover = Prover { threshold, keyset: &keyset, keys: &keys, seed: &seed, pads: &pads };
//!     // The header and the signature are `gridsum-protocol`'s business, and are left blank here.
//!     let bytes = prover.deal(&[0; 22], Width::Bits16, value).ok_or("out of range")?.sign(|_| [0; 64]);
//!
//!     // All operators get the same bytes. Each derives its share, and checks the range on it.
//!     let dealing = Dealing::parse(&bytes[..], Width::Bits16).ok_or("malformed")?;
//!     commitments += &Commitments::of(&dealing).ok_or("a commitment is no point")?;
//!     for (operator, sum) in &mut sums {
//!         let held: Vec<_> = secrets.iter().filter(|it| !it.0.contains(*operator)).cloned().collect();
//!         let pads = &operator_pads(&keyset, meter, &keys.exchange, &held).ok_or("a bad meter key")?;
//!         let verifier = Verifier::new(threshold, keyset, *operator);
//!         let checked = verifier.check_all(&[Submission { dealing, keys, pads }], rng).remove(0);
//!         *sum += &checked.ok_or("it does not fit")?.0;
//!     }
//! }
//!
//! let shares: Vec<_> = sums.iter().map(|(operator, sum)| (*operator, sum)).collect();
//! assert!(shares.iter().all(|(operator, sum)| sum.commitment() == commitments.at(*operator)));
//! assert_eq!(scalar_to_i64(&open(&shares).value), Some(300));
//! assert_eq!(scalar_to_i64(&open(&shares[..2]).value), None, "two shares give only noise");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#![cfg_attr(not(feature = "openapi"), no_std)]

extern crate alloc;

mod bases;
mod batch;
pub mod check;
pub mod dealing;
mod group;
mod hash;
mod hash_lanes;
mod integers;
// Such a processor is a Cortex-M0, or as small.
pub mod merkle;
pub mod pad;
pub mod schnorr;
pub mod seal;
mod share;
#[cfg(any(test, all(target_os = "none", not(target_has_atomic = "32"))))]
mod small_blake3;
pub mod sums;
mod threshold;

pub use curve25519_dalek::{RistrettoPoint, Scalar};
pub use gridsum_curve::{Clue, Ed25519Base, Engine, Factor, Multiples, Term, prefetch};
pub use group::{
    Point, canonical_scalar, commit, product, reduced_scalar, scalar_from_i64, scalar_to_i64, wide_scalar,
};
pub use hash::{Hash, hash, hash_secret, hash_to_scalar};
pub use hash_lanes::{Message, hash_each};
pub use share::{Commitments, Share, open};
pub use threshold::{Operator, OperatorSet, Threshold, ThresholdError};
