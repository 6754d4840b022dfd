//! A real home's meter.
//!
//! A [`Source`] gives samples of the cumulative registers, most often as [`p1`] telegrams. The ledger turns them into
//! each interval's net energy, or into nothing when it cannot be sure. A [`Station`] puts each reading in the
//! outbox and sends it until there is a receipt.

mod bookkeeper;
mod desks;
mod error;
mod ledger;
pub mod p1;
mod sample;
mod source;
mod station;
mod table;

pub use error::StationError;
pub use sample::{Clock, Timing};
pub use source::{Framing, Source};
pub use station::{Outcome, Station};
