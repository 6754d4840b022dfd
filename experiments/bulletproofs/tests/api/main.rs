//! The crate's promises, tested through its public interface for every committee size.

#![allow(clippy::unwrap_used)]

mod attacks;
mod batches;
mod library;
mod oracle;
mod sharing;
mod world;
