//! Following an upload of many reports, for a gateway or a simulated fleet.

pub(crate) mod backoff;
pub(crate) mod delivery;
pub(crate) mod tracker;
