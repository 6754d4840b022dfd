//! The real `links` to peers, over TCP, and the `screen` that keeps strangers from their port.

pub(crate) mod bare;
pub(crate) mod links;
pub(crate) mod screen;
