//! The daemon that reads a real home's meter on Linux.
//!
//! A [`SampleSource`] gives samples of the cumulative registers, from [`p1`] telegrams, Home Assistant or CSV. A
//! [`MeterDaemon`] hands them to the same device that a microcontroller runs, and provides that device with a folder,
//! sockets and the time.

mod backlog;
mod clock;
mod complaints;
mod coverage;
mod csv;
mod error;
#[cfg(test)]
mod fault_tests;
mod feed;
mod first_tries;
mod home_assistant;
mod late_moves;
mod lateness;
mod lines;
#[cfg(test)]
mod load_tests;
mod lull;
mod mailbox;
mod meter_daemon;
mod mqtt;
pub mod p1;
mod pace;
mod power_failures;
mod power_watch;
mod reader;
#[cfg(test)]
mod restart_tests;
mod rhythm;
mod sample;
mod source;
mod stand_ins;
#[cfg(test)]
mod telegram_tests;
mod transformers;
mod unheard;

pub use clock::age;
pub use csv::parse_time;
pub use error::DaemonError;
pub use home_assistant::HomeAssistant;
pub use meter_daemon::{Dating, MeterDaemon, ReportOutcome, Undelivered};
pub use mqtt::Topic;
pub use sample::{TimeSource, Timing};
pub use source::SampleSource;
pub use transformers::Ratio;
