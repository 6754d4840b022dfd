//! Meters and gateways, on both paths. They follow their answers with the code that real ones use.
//!
//! A sending goes as `uploads`, or each of its meters goes `direct`, with datagrams that cross the `air`.

mod air;
mod direct;
mod uploads;

pub(crate) use air::{Air, Datagram, Origin};
pub(crate) use direct::Fleet;
pub(crate) use uploads::{Shipment, ship};
