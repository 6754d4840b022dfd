//! Carries a ceremony's files between operators, who do not trust it.
//!
//! A [`Relay`] is the host's exchange folder, served over HTTP under a path that only the invited know:
//!
//! | request | does |
//! |---|---|
//! | `GET /INVITATION/FILE` | gives a file of the folder, or 404 until it is there |
//! | `POST /INVITATION/cards` | takes a seat |
//! | `POST /INVITATION/ROUND/N.toml` | adds operator N's file for a round |
//!
//! The relay checks what it is given, so that strangers cannot spoil a ceremony. Nothing rests on that: each operator's
//! [`Link`] checks it all again.

mod link;
mod server;

pub use link::{Link, RelayError};
pub use server::Relay;

/// Any file but the roster. The largest is a plan for ten operators with 64 workers each.
const FILE_BYTES_MAX: usize = 1 << 20;
/// Where cards are posted.
const CARDS: &str = "cards";
