//! Verifiable secret sharing of meter readings.
//!
//! A meter [`deal`]s its reading on a polynomial whose coefficients come from [`pad`]s that it shares with
//! subsets of the committee. One short [`Dealing`] therefore carries every share, and each operator can
//! extract only its own, with its [`ShareKey`]. The meter proves the reading is in [`range`] and signs the lot
//! with [`schnorr`]. Operators [`check`] dealings in bulk, add them up, and [`open`] only the sums.
//!
//! Nothing here does I/O or needs `std`. Randomness comes in as a parameter.
//!
//! # Example
//!
//! Two meters deal their readings. Three of seven operators add up their shares, and open the sum alone.
//!
//! ```
//! use gridsum_crypto::pad::{CoalitionKeys, ExchangeSecret, operator_pads};
//! use gridsum_crypto::{Commitments, Hash, Operator, Share, ShareKey, Threshold};
//! use gridsum_crypto::{deal, open, scalar_from_i64, scalar_to_i64};
//! # let rng = &mut <rand_chacha::ChaCha20Rng as rand_core::SeedableRng>::seed_from_u64(1);
//!
//! // A ceremony makes a key for each pair of operators, and gives its secret to the other five.
//! let (threshold, keyset, interval) = (Threshold::new(7)?, Hash([7; 32]), 42);
//! let secrets: Vec<_> = threshold.coalitions().map(|pair| (pair, ExchangeSecret::random(rng))).collect();
//! let keys = CoalitionKeys::new(secrets.iter().map(|(pair, secret)| (*pair, secret.public())));
//! let keys = keys.ok_or("a key is no point")?;
//!
//! let mut sums = [2, 5, 7].map(|number| (Operator(number), Share::default()));
//! let mut commitments = Commitments::default();
//! for (meter, wh, nonce) in [(1, 420, [1; 16]), (2, -120, [2; 16])] {
//!     let secret = ExchangeSecret::random(rng);
//!     let pads = keys.pads(&keyset, meter, &secret);
//!     let dealing = deal(threshold, &pads, interval, &nonce, scalar_from_i64(wh));
//!
//!     // Only the nonce, the offset and the commitments travel. Each operator derives its share.
//!     commitments += &Commitments::decode(&dealing.commitments).ok_or("a commitment is no point")?;
//!     for (operator, sum) in &mut sums {
//!         let held: Vec<_> = secrets.iter().filter(|it| !it.0.contains(*operator)).cloned().collect();
//!         let pads = operator_pads(&keyset, meter, &secret.public(), &held).ok_or("a bad meter key")?;
//!         *sum += &ShareKey::new(threshold, *operator).share(&pads, interval, &nonce, dealing.offset);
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
mod dealing;
mod group;
mod hash;
mod masks;
pub mod merkle;
pub mod pad;
pub mod range;
pub mod schnorr;
pub mod seal;
mod share;
mod threshold;

pub use curve25519_dalek::{RistrettoPoint, Scalar};
pub use dealing::{Dealing, Nonce, ShareKey, deal};
pub use gridsum_curve::Engine;
pub use group::{Point, commit, scalar_from_i64, scalar_to_i64};
pub use hash::{Hash, hash, hash_secret, hash_to_scalar};
pub use share::{Commitments, Share, open};
pub use threshold::{Operator, OperatorSet, Threshold, ThresholdError};
