//! A gateway: takes one parcel from each meter, uploads them to the operators in batches, and hands back receipts.
//!
//! It holds no secret of a meter's. A meter keeps its report until it has verified the receipt, so a gateway that crashes
//! or lies can cost time and nothing else. Where thin links leave no time to send again, it has a `parcel_file`.
//!
//! Parcels arrive at the `coap_server`, by `http` where UDP is blocked, or in a head-end's `mailboxes`.
//! Each way, `gateway` admits them within the
//! `quotas`, and passes them to an uploader. Requests about `billing` are relayed to the utility's office.

mod admin;
mod billing;
mod coap_server;
mod gateway;
mod handover_file;
mod http;
mod listeners;
mod mailboxes;
mod mesh;
mod metrics;
mod parcel_file;
mod quotas;
mod runtime;
mod serve;
mod uploaders;
mod vetting;

pub use handover_file::HandoverFile;
pub use listeners::Listeners;
pub use mesh::Mesh;
pub use parcel_file::{Claim, ParcelFile};
pub use runtime::runtime;
pub use serve::serve;
pub use uploaders::Uploaders;

use std::time::Duration;

/// A gateway's own limits. Together with those of its HTTP server and its uploaders, they bound its memory.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Receipts that are kept in case a meter asks again.
    pub receipts_max: usize,
    /// How long an HTTP request is held before its meter is told to ask again.
    pub patience: Duration,
    /// The thin links that its meters share. Receipts are paced to them.
    pub meshes: Vec<Mesh>,
}
