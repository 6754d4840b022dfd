//! A real home's meter.
//!
//! A [`Source`] gives samples of the cumulative registers, most often as [`p1`] telegrams. A [`Station`] hands them to the
//! same device that a microcontroller runs, and gives that its folder, its network and its time.

mod backlog;
mod clock;
mod error;
mod home_assistant;
mod mqtt;
pub mod p1;
mod reader;
mod sample;
mod source;
mod station;
mod table;

pub use error::StationError;
pub use home_assistant::HomeAssistant;
pub use mqtt::Topic;
pub use sample::{Clock, Timing};
pub use source::{Framing, Source};
pub use station::{Outcome, Station, Undelivered};
