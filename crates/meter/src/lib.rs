//! The meter's side of gridsum.

mod dealer;

pub use dealer::{Dealer, MeterSecret, OutOfRange, Recipient};
