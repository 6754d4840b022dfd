//! ristretto255 arithmetic in bulk.
//!
//! An operator decodes about ten points for each reading, and adds each into a long sum. General libraries
//! work on one point at a time. Here the formulas are written once, over a field whose elements have several
//! *lanes*, and an [`Engine`] runs them on eight points at once with AVX-512 IFMA, on four with AVX2, or on
//! one anywhere else. [`StoredBases`] serves the other extreme, a meter with a few kilobytes of RAM.
//!
//! Every operation is tested against `curve25519-dalek` on every engine. `docs/verifier.md` has the details.

#![no_std]

extern crate alloc;

mod buckets;
mod comb;
mod constants;
mod edwards;
mod element;
mod engine;
mod factor;
mod field;
mod horner;
mod ranking;
mod ristretto;
mod secret;
mod stored;

pub use comb::Bases;
pub use element::Element;
pub use engine::Engine;
pub use factor::Factor;
pub use stored::StoredBases;
