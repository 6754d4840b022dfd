//! Verified totals for a control room.
//!
//! [`Feed`] keeps the newest interval's figures. Each output reads those, and judges by the clock at that moment whether
//! they are still fresh, so no failure of the fetching can make an old figure pass for a new one. An output that must
//! have every interval also has a [`Backlog`], which outlasts a restart.

mod backlog;
mod context;
mod figure;
mod follower;
pub mod lines;
pub mod modbus;
pub mod mqtt;
mod past;
pub mod prometheus;

pub use backlog::Backlog;
pub use context::Options;
use figure::Snapshot;
pub use follower::Feed;
