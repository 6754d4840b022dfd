//! The meter's side of gridsum.
//!
//! A [`Dealer`] turns a reading into a report, and the [`Outbox`] keeps it until there is a receipt. An [`exchange`]
//! delivers one report in datagrams, and a [`Tracker`] follows an upload of many. Both verify and count the
//! operators' answers, and say whom to ask again; they leave the asking to their caller.

mod backoff;
mod dealer;
mod delivery;
pub mod exchange;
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
