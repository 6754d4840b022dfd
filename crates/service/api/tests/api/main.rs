//! The API over an archive in memory. The checks that need other tools are in `tests/` at the repository's root.

#![allow(clippy::unwrap_used)]

mod errors;
mod fixture;
mod lists;
mod live;
mod margins;
mod memory;
mod tables;
mod workers;
