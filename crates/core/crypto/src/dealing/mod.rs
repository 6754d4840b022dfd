//! A reading's secret sharing, with a range proof that each operator checks on its own shares.
//!
//! The meter writes each 16 bits of its value as four numbers whose squares have a fixed sum, and adds masks to them.
//! The masks come from pads, by pseudorandom secret sharing (Cramer, Damgård and Ishai, TCC 2005), so each operator can
//! work out its own share of them. The meter proves a sharing of the sum of the masks' squares. That the value is in
//! range is then a linear fact about the shares.
//!
//! A [`Prover`] makes the bytes, anyone reads them as a [`Dealing`], and a [`Verifier`] turns that into a share.
//!
//! **This is a new composition of known parts, and has had no outside review.** Names follow `docs/wire-format.md`, and
//! `docs/cryptography.md` argues that it is safe.

mod clued;
mod dealt;
mod field;
mod lanes;
mod layout;
mod masks;
mod proof;
mod prover;
mod squares;
#[cfg(test)]
mod tests;
mod verifier;
mod weights;

pub use clued::{clues, split_clue};
pub use dealt::{Dealt, DealtBatch, RunningSum};
pub use field::Small;
pub(crate) use lanes::{Block, FIRST, Hasher, IV, LANES, LAST, Row, digests, gather, round};
pub use layout::{Dealing, HEADER_BYTES, Header, Nonce, Part, Width};
pub(crate) use proof::Message;
pub use proof::MeterKeys;
pub use prover::{Draft, Prover};
pub use squares::Witness;
pub use verifier::{Submission, Verifier};
