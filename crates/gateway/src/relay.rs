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
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::report::{REPORT_BYTES_MAX, Report};
use gridsum_protocol::upload::Upload;
use gridsum_protocol::{UnixMs, wire};
use gridsum_server::Caller;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::timeout;

/// One report, with room to spare for the upload's header.
const BODY_BYTES_MAX: usize = REPORT_BYTES_MAX + 64;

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
        let upload = Upload::decode(&caller.receive(body, BODY_BYTES_MAX).await?.bytes)
            .map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))?;
        let (report, sent_ms) = relay.admit(upload, now_ms()).map_err(problem)?;
        let receipt = relay.pursue(report, sent_ms).await?;
        let accept = headers.get(header::ACCEPT).and_then(|value| value.to_str().ok());
        Ok(match accept {
            Some(accept) if accept.contains("application/json") => Json(receipt).into_response(),
            _ => wire::encode_versioned(&receipt).into_response(),
        })
    }

    /// Turns away what no operator would take. A meter's clock is believed only if it is behind ours.
    fn admit(&self, upload: Upload, now: UnixMs) -> Result<(Report, UnixMs), Notice> {
        let charter = self.couriers.follower.charter();
        let committee = charter.committee_at(upload.interval);
        let Ok([Some(report)]) = <[_; 1]>::try_from(upload.reports) else { return Err(Notice::Malformed) };
        if report.header().interval != upload.interval {
            return Err(Notice::WrongInterval);
        }
        if report.header().epoch != committee.terms().epoch {
            return Err(Notice::WrongEpoch);
        }
        if now < committee.schedule().opening(upload.interval) {
            return Err(Notice::Future);
        }
        Ok((report, upload.sent_ms.min(now)))
    }

    /// The report goes on its way even if its meter hangs up: a meter on a battery may not wait.
    async fn pursue(&self, report: Report, sent_ms: UnixMs) -> Result<Receipt, Problem> {
        let full =
            |_| Problem::new(StatusCode::SERVICE_UNAVAILABLE, "the gateway is full; try again shortly");
        let place = self.room.clone().try_acquire_owned().map_err(full)?;
        let unusable =
            |_| Problem::new(StatusCode::SERVICE_UNAVAILABLE, "the gateway cannot use this epoch's settings");
        let courier = self.couriers.to(report.header().interval).map_err(unusable)?;
        let pending =
            timeout(self.patience, courier.deliver(report, SendOptions::default().first_sent(sent_ms)));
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
