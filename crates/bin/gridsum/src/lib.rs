//! The commands of `gridsum`. Each parses its arguments, calls a library and prints the result.
//! `backup` and `relay` are two such libraries that nothing else uses.
//!
//! They are a library so that `gridsum-lab` can run the very same node and gateway.

mod allocator;
mod amending;
mod auditor;
mod backup;
mod commands;
mod duration;
mod exposure;
mod files;
mod flapping;
mod home;
mod mesh;
mod relay;
mod remote;
mod stray_password;
mod zone;

pub use allocator::tune_allocator;
pub use commands::Command;
