//! The real process. `serve` starts it from a `config`, which `check` tries out beforehand.
//!
//! `http` has its two listeners and their routes, whose handlers lie with their subjects and share a `node`. `reach` and
//! `monitor` look for trouble that no round would notice.

pub(crate) mod check;
pub(crate) mod config;
mod http;
mod monitor;
pub(crate) mod node;
mod reach;
pub(crate) mod seal_command;
mod secrets_check;
pub(crate) mod serve;
