//! From samples of the energy registers to readings in the outbox.

pub(crate) mod last_reading;
mod pulses;
pub(crate) mod recorder;
pub(crate) mod register_history;
pub(crate) mod sample;
mod steps;
