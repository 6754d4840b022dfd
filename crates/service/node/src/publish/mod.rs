//! Having every interval's totals, and putting them where readers find them.
//!
//! `catch_up` fetches what peers have just published without this worker, and `backfill` what is older. `io` writes the
//! public folder, which a mirror serves, and mends it from peers over the `file_link`.

pub(crate) mod backfill;
pub(crate) mod catch_up;
pub(crate) mod file_link;
pub(crate) mod io;
mod partial_totals;
