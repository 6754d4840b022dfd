//! A gateway: takes one parcel from each meter, batches them to the operators, and hands back receipts.
//!
//! It holds no secret of a meter's and keeps nothing on disk. A meter keeps its own report until it has verified
//! the receipt, so a gateway that crashes or lies can cost time and nothing else.
//!
//! Meters speak CoAP to a `coap_server`, or HTTP where UDP is blocked. Either way the parcel goes through `gateway` to an uploader.
//! What they have to say about `billing` goes to the utility's office.

mod admin;
mod billing;
mod coap_server;
mod gateway;
mod http;
mod listeners;
mod metrics;
mod quotas;
mod runtime;
mod serve;
mod uploaders;
mod vetting;

pub use listeners::Listeners;
pub use runtime::runtime;
pub use serve::serve;
pub use uploaders::{MakeUploader, Uploaders};

use std::time::Duration;

/// What a gateway takes on. With its server's limits and its uploaders', these bound its memory.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Receipts that are kept in case a meter asks again.
    pub receipts_max: usize,
    /// How long an HTTP request is held before its meter is told to ask again.
    pub patience: Duration,
}
