//! The meter's side of gridsum.
//!
//! A [`Dealer`] turns a reading into a report, and the [`Outbox`] keeps it until there is a receipt. A [`Tracker`]
//! verifies and counts the operators' answers, and says whom to ask again; it leaves the asking to its caller.

mod backoff;
mod dealer;
mod delivery;
mod identity;
mod outbox;
pub mod store;
mod tracker;

pub use backoff::Backoff;
pub use dealer::{Dealer, MeterSecret, OutOfRange, Recipient};
pub use delivery::{Delivery, Notices};
pub use identity::{Identity, IdentityError};
pub use outbox::{Outbox, OutboxError, Posted};
pub use tracker::{Attempt, Misconduct, Tracker};
