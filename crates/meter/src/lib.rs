//! The meter's side of gridsum.

mod backoff;
mod dealer;
mod delivery;
mod tracker;

pub use backoff::Backoff;
pub use dealer::{Dealer, MeterSecret, OutOfRange, Recipient};
pub use delivery::{Delivery, Notices};
pub use tracker::{Attempt, Misconduct, Tracker};
