//! Delivering one report in datagrams. Nothing here does I/O or reads a clock.
//!
//! [`Relayed`] is the usual route: one operator at a time is asked to pass the report on to the rest. [`Direct`] talks to
//! every operator. [`ViaGateway`] talks to one gateway. All are driven in the same way: send what
//! `poll_transmit` gives, hand each datagram that comes to `handle`, and come back at `poll_timeout`, until that is `None`.
//!
//! Each can be told of a [`SharedLink`], and then leaves room on it for the other meters.

mod crowding;
mod direct;
mod link;
mod relayed;
mod timer;
mod turns;
mod via_gateway;

pub use direct::Direct;
pub use link::SharedLink;
pub(crate) use link::{HEADER_BYTES, quiet_ms};
pub use relayed::Relayed;
pub(crate) use timer::jitter;
pub use timer::{counter_at, head_start_ms};
pub use via_gateway::ViaGateway;

/// Starts the CoAP token of each request. A meter draws it at random, so that strangers cannot guess it.
pub type Token = [u8; 4];
