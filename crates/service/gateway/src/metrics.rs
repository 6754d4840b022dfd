//! What a gateway counts. No name, label or value is about a single meter.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Something that happens to a parcel or a datagram.
#[derive(Clone, Copy)]
pub(crate) enum Event {
    /// A parcel went to the uploader. One of the next three follows.
    Relayed,
    Receipt,
    Refused,
    GivenUp,
    /// A parcel was held back, and the operators were asked about its tickets.
    Vetted,
    /// A parcel was for the future, or for another epoch, or failed its vetting.
    Screened,
    /// There was no room for a parcel, or it was over its quota.
    Busy,
    /// A poll, or a copy of a parcel, was answered.
    Polled,
    /// A datagram was no request for a gateway.
    Malformed,
    /// Something other than a new parcel got no answer, for lack of time.
    Shed,
    /// A receipt had to wait for room on its meter's link.
    Paced,
}

const LABELS: [&str; 11] = [
    "relayed",
    "receipt",
    "refused",
    "given_up",
    "vetted",
    "screened",
    "busy",
    "polled",
    "malformed",
    "shed",
    "paced",
];

#[derive(Default)]
pub(crate) struct Metrics([AtomicU64; LABELS.len()]);

impl Metrics {
    pub fn note(&self, event: Event) {
        self.0[event as usize].fetch_add(1, Relaxed);
    }

    pub fn counts(&self) -> impl Iterator<Item = (&'static str, u64)> {
        LABELS.into_iter().zip(self.0.iter().map(|count| count.load(Relaxed)))
    }
}
