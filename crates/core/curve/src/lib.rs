//! ristretto255 arithmetic in bulk.
//!
//! An operator decodes about four points for each reading, and adds each into a long sum. General libraries
//! work on one point at a time. Here the formulas are written once, over a field whose elements have several
//! *lanes*, and an [`Engine`] runs them on eight points at once with AVX-512 IFMA, on four with AVX2, or on
//! one anywhere else. [`StoredBases`] serves the other extreme, a meter with a few kilobytes of RAM.
//!
//! Every operation is tested against `curve25519-dalek` on every engine. `docs/cryptography.md` has the details.
//!
//! # Example
//!
//! Decodes a point, and checks that `2P + 3P = 5P` on every engine that this processor has.
//!
//! ```
//! use curve25519_dalek::constants::RISTRETTO_BASEPOINT_COMPRESSED as BASE;
//! use gridsum_curve::{Engine, Factor};
//!
//! for engine in Engine::available() {
//!     let decoded = engine.decode(&[BASE.0, [0xff; 32]]);
//!     assert!(decoded[1].is_none(), "bytes that are no point spoil only their own place");
//!     let point = decoded[0].expect("the base point is a point");
//!
//!     // The time that this takes depends on the factors, so they must not be secret.
//!     let sum = engine.public_sum([(Factor::from(2), &point), (Factor::from(3), &point)]);
//!     assert_eq!(engine.encode(&[sum]), engine.encode(&engine.multiples(&point, &[Factor::from(5)])));
//! }
//! ```

#![no_std]

extern crate alloc;

mod buckets;
mod cache;
mod clues;
mod comb;
mod constants;
mod ed25519;
mod edwards;
mod element;
mod engine;
mod exchange;
mod factor;
mod field;
mod fixed;
mod horner;
mod ranking;
mod ristretto;
mod secret;
mod stored;
mod straus;

pub use buckets::Terms;
pub use cache::prefetch;
pub use clues::Clue;
pub use comb::Bases;
pub use ed25519::{Ed25519Base, Multiples, Term};
pub use element::Element;
pub use engine::Engine;
pub use factor::Factor;
pub use fixed::FixedBase;
pub use stored::StoredBases;
pub use straus::{SharedBases, ShortSum};
