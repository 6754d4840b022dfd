//! [`gridsum_meter::Device`] for C. It translates and decides nothing, and is the only crate with `unsafe` code.
//!
//! Doc comments here become `include/gridsum.h`, so they are written for its reader. The rules that make every call
//! sound are at the top of that file. A panic never crosses into C: it ends in `gridsum_fatal`, or on a host in `abort`.

#![cfg_attr(target_os = "none", no_std)]

extern crate alloc;

mod clock;
mod config;
mod event;
mod mailbox;
mod memory;
mod meter;
mod pointer;
mod status;
mod storage;

pub use clock::*;
pub use config::*;
pub use event::*;
pub use mailbox::*;
pub use memory::*;
pub use meter::*;
pub use status::GridsumStatus;
pub use storage::*;
