//! Nodes as their operators meet them: tokens, certificates, alerts, and disks that fail.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

mod alerts;
mod anchor;
mod card;
mod disk;
mod door;
mod lost_disk;
mod mirror;
mod needles;
mod retention;
mod secrets;
mod site;
mod strangers;
#[path = "../support/mod.rs"]
mod support;
mod watching;
