//! The verifiable secret sharing of wire format 3, with Bulletproofs+.
//!
//! A meter [`deal`]s its reading on a polynomial whose coefficients come from [`pad`]s that it shares with
//! subsets of the committee. One short [`Dealing`] therefore carries every share, and each operator can
//! extract only its own, with its [`ShareKey`]. The meter proves the reading is in [`range`] and signs the lot
//! with [`schnorr`]. Operators [`check`] dealings in bulk, add them up, and [`open`] only the sums.

#![no_std]

extern crate alloc;

mod bases;
mod batch;
pub mod check;
mod dealing;
mod group;
mod hash;
mod masks;
pub mod pad;
pub mod range;
pub mod schnorr;
mod share;

pub use curve25519_dalek::{RistrettoPoint, Scalar};
pub use dealing::{Dealing, Nonce, ShareKey, deal};
pub use gridsum_crypto::{Hash, hash, hash_secret, hash_to_scalar, merkle};
pub use gridsum_crypto::{Operator, OperatorSet, Threshold, ThresholdError};
pub use gridsum_curve::Engine;
pub use group::{Point, commit, scalar_from_i64, scalar_to_i64};
pub use share::{Commitments, Share, open};
