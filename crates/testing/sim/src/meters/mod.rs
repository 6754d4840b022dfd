//! Meters and gateways, on every path. They follow their answers with the code that real ones use.
//!
//! A sending goes as `uploads`, or each of its meters joins the `fleet`, which sends datagrams that cross the `air`.

mod air;
mod fleet;
mod uploads;

pub(crate) use air::{Air, Datagram, Origin};
pub(crate) use fleet::Fleet;
pub(crate) use uploads::{ActiveUpload, start_uploads};
