//! Reaches one server. Nodes use this as well as clients, so it knows nothing of meters or totals.
//!
//! [`access`] says whom to trust and which token to show, [`live`] keeps that up to date, [`dial`] opens TCP, a [`connection`] carries HTTP, a [`port`]
//! carries datagrams, and a [`probe`] tries both.

pub mod access;
mod any_address;
pub mod certificate_clock;
pub mod connection;
pub mod dial;
pub mod live;
pub mod port;
pub mod probe;
pub mod url;
