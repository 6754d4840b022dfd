//! Talks to a committee: delivers reports, and reads verified totals.

pub mod access;
mod clock;
pub mod courier;
mod follower;
mod link;
pub mod reader;
pub mod survey;
pub mod uplink;
mod words;

pub use clock::now_ms;
pub use courier::{Courier, CourierConfig, Delivery, SendOptions};
pub use follower::Follower;
pub use link::{LinkError, Traffic};
