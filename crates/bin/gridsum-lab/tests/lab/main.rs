//! Scenarios played against committees of real processes, over real sockets.

#![allow(clippy::unwrap_used, reason = "a failure in a helper fails the test")]

#[path = "../support/mod.rs"]
mod support;

mod custody;
mod demo;
mod errors;
mod faults;
mod floods;
mod liars;
mod links;
mod machines;
mod paths;
mod played;
mod strangers;
mod totals;
