//! Whose reports this worker may say that it holds.

use super::{AdmissionQueue, Ingress};
use crate::Runtime;
use gridsum_aggregator::relay::Custodian;
use gridsum_protocol::ticket::TicketKey;
use gridsum_protocol::{Interval, MeterId, UnixMs};
use std::sync::Arc;

/// An interval's round as it is at one time. What a round that has failed had been given is not in it.
pub(super) struct Custody {
    admission: Option<Arc<AdmissionQueue>>,
    now: UnixMs,
}

/// Stands for an answer that the round or the list has just given, after its own look.
pub(super) struct Answered;

impl<E: Runtime> Ingress<E> {
    pub(super) fn custody(&self, interval: Interval) -> Custody {
        let admission = self.rounds.get(interval).map(|round| round.admission.clone());
        Custody { admission, now: self.services.now() }
    }
}

impl Custodian for Custody {
    fn needs_no_copy(&self, meter: MeterId, key: Option<TicketKey>) -> bool {
        let Some(admission) = &self.admission else { return false };
        let place =
            admission.seat.find(meter).ok().zip(key).map(|(slot, key)| admission.place(slot, None, key));
        self.now > admission.cutoff || place.is_some_and(|slot| admission.knows_report(slot))
    }
}

impl Custodian for Answered {
    fn needs_no_copy(&self, _: MeterId, _: Option<TicketKey>) -> bool {
        true
    }
}
