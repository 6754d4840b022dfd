//! A gateway: takes one upload from each meter, batches them to the operators, and hands back receipts.
//!
//! It holds no secret of a meter's and keeps nothing on disk. A meter keeps its own report until it has verified
//! the receipt, so a gateway that crashes or lies can cost time and nothing else.

mod couriers;
mod relay;
mod server;

pub use couriers::{Couriers, MakeCourier};
pub use server::serve;

use std::time::Duration;

/// What a gateway takes on. With its server's limits, these bound its memory.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Reports without a final answer yet. More get 503, and their meters try elsewhere.
    pub reports_max: u32,
    /// How long one report is pursued before its meter is told to ask again.
    pub patience: Duration,
}
