//! What is done with a parcel, whether it came in a datagram or over HTTP.

use crate::metrics::{Event, Metrics};
use crate::rations::{Origin, Rations};
use crate::{Couriers, Limits};
use gridsum_client::{Courier, now_ms};
use gridsum_http::Counts;
use gridsum_protocol::answer::Notice;
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::status::GatewayStatus;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

pub(crate) struct Gateway {
    pub couriers: Couriers,
    pub limits: Limits,
    pub callers: Arc<Counts>,
    pub metrics: Arc<Metrics>,
    pub stopping: AtomicBool,
    rations: Mutex<Rations>,
}

impl Gateway {
    pub fn new(couriers: Couriers, limits: Limits, callers: Arc<Counts>) -> Self {
        let (metrics, stopping, rations) = Default::default();
        Self { couriers, limits, callers, metrics, stopping, rations }
    }

    /// Sends a parcel on its way at once, or says why not. It goes on even if its meter has gone to sleep.
    ///
    /// `then` gets the receipt, the operators' refusal, or [`Notice::Missing`] if the courier has given up.
    pub fn relay(
        &self,
        parcel: Parcel,
        from: Origin,
        then: impl FnOnce(Result<Receipt, Notice>) + Send + 'static,
    ) -> Result<(), Notice> {
        let relayed = self.admit(&parcel, from).and_then(|courier| {
            let (metrics, threshold) = (self.metrics.clone(), courier.committee().threshold());
            let relayed = courier.relay(parcel, move |delivery| {
                let (event, result) = match (delivery.receipt(), delivery.notices.certain_refusal(threshold))
                {
                    (Some(receipt), _) => (Event::Receipt, Ok(receipt)),
                    (None, Some(refusal)) => (Event::Refused, Err(refusal)),
                    (None, None) => (Event::GivenUp, Err(Notice::Missing)),
                };
                metrics.note(event);
                then(result);
            });
            relayed.or(Err(Notice::Busy))
        });
        self.metrics.note(match relayed {
            Ok(()) => Event::Relayed,
            Err(Notice::Busy) => Event::Busy,
            Err(_) => Event::Screened,
        });
        relayed
    }

    pub fn status(&self) -> GatewayStatus {
        let courier = self.couriers.all().into_iter().next();
        GatewayStatus {
            version: env!("CARGO_PKG_VERSION").into(),
            now_ms: now_ms(),
            unreachable: courier.iter().flat_map(Courier::troubles).map(|(operator, _)| operator).collect(),
            congested: courier.as_ref().is_some_and(Courier::is_congested),
            dropped: self.callers.dropped(),
        }
    }

    fn admit(&self, parcel: &Parcel, from: Origin) -> Result<Courier, Notice> {
        let courier = self.couriers.to(parcel.interval()).or(Err(Notice::Busy))?;
        let (schedule, interval, now) = (courier.committee().schedule(), parcel.interval(), now_ms());
        if parcel.epoch() != courier.committee().terms().epoch {
            return Err(Notice::WrongEpoch);
        }
        if now < schedule.opening(interval) {
            return Err(Notice::Future);
        }
        let is_old = now > schedule.cutoff(interval).max(schedule.opening(interval.saturating_add(1)));
        let allowed = match is_old {
            true => self.rations.lock().allow_old(Instant::now()),
            false => !courier.is_congested() || self.rations.lock().allow_from(Instant::now(), from),
        };
        allowed.then_some(courier).ok_or(Notice::Busy)
    }
}
