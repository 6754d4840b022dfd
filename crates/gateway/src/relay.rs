//! `POST /v1/relay`: one report in, one receipt out.

use crate::{Couriers, Limits};
use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Json, Response};
use gridsum_api::Problem;
use gridsum_client::{SendOptions, now_ms};
use gridsum_protocol::answer::Notice;
use gridsum_protocol::parcel::{PARCEL_BYTES_MAX, Parcel};
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::{UnixMs, wire};
use gridsum_server::Caller;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::timeout;

#[derive(Clone)]
pub struct Relay {
    couriers: Arc<Couriers>,
    room: Arc<Semaphore>,
    patience: Duration,
}

impl Relay {
    pub fn new(couriers: Arc<Couriers>, limits: &Limits) -> Self {
        Self {
            couriers,
            room: Arc::new(Semaphore::new(limits.reports_max as usize)),
            patience: limits.patience,
        }
    }

    pub async fn handle(
        State(relay): State<Self>,
        Extension(caller): Extension<Caller>,
        headers: HeaderMap,
        body: Body,
    ) -> Result<Response, Problem> {
        let parcel = Parcel::decode(&caller.receive(body, PARCEL_BYTES_MAX).await?.bytes)
            .map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))?;
        relay.screen(&parcel, now_ms()).map_err(problem)?;
        let receipt = relay.pursue(parcel).await?;
        let accept = headers.get(header::ACCEPT).and_then(|value| value.to_str().ok());
        Ok(match accept {
            Some(accept) if accept.contains("application/json") => Json(receipt).into_response(),
            _ => wire::encode_versioned(&receipt).into_response(),
        })
    }

    /// Turns away what no operator would take.
    fn screen(&self, parcel: &Parcel, now: UnixMs) -> Result<(), Notice> {
        let charter = self.couriers.follower.charter();
        let committee = charter.committee_at(parcel.interval());
        if parcel.epoch() != committee.terms().epoch {
            return Err(Notice::WrongEpoch);
        }
        if now < committee.schedule().opening(parcel.interval()) {
            return Err(Notice::Future);
        }
        Ok(())
    }

    /// The report goes on its way even if its meter hangs up: a meter on a battery may not wait.
    async fn pursue(&self, parcel: Parcel) -> Result<Receipt, Problem> {
        let full =
            |_| Problem::new(StatusCode::SERVICE_UNAVAILABLE, "the gateway is full; try again shortly");
        let place = self.room.clone().try_acquire_owned().map_err(full)?;
        let unusable =
            |_| Problem::new(StatusCode::SERVICE_UNAVAILABLE, "the gateway cannot use this epoch's settings");
        let courier = self.couriers.to(parcel.interval()).map_err(unusable)?;
        let pending = timeout(self.patience, courier.deliver(parcel, SendOptions::default()));
        let errand = tokio::spawn(async move {
            let _place = place;
            pending.await.ok()
        });
        let delivery = errand.await.ok().flatten().unwrap_or_default();
        delivery.receipt().ok_or_else(|| match delivery.notices.main_refusal() {
            Some(notice) => problem(notice),
            None => {
                Problem::new(StatusCode::GATEWAY_TIMEOUT, "the operators have no final answer yet; ask again")
            }
        })
    }
}

fn problem(notice: Notice) -> Problem {
    let status = if notice.is_passing() { StatusCode::TOO_EARLY } else { StatusCode::UNPROCESSABLE_ENTITY };
    Problem::new(status, notice.to_string())
}
