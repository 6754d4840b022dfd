//! HTTP: the way in where UDP is blocked, and the place to ask for handovers, the time and the gateway's status.

use crate::gateway::Gateway;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Json, Response};
use axum::routing::{get, post};
use axum::{Extension, Router};
use futures::future::join_all;
use gridsum_client::uplink::RELAY_PATH;
use gridsum_http::Caller;
use gridsum_http::Problem;
use gridsum_protocol::answer::Notice;
use gridsum_protocol::billing::batch;
use gridsum_protocol::datagram::DATAGRAM_BYTES_MAX;
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::signed_time::FreshTimes;
use gridsum_protocol::{mailbox, signed_time, wire};
use std::sync::Arc;
use tokio::sync::oneshot;
use tokio::time::timeout;

pub(crate) fn router(gateway: Arc<Gateway>) -> Router {
    Router::new()
        .route(RELAY_PATH, post(relay))
        .route(mailbox::PATH, post(crate::mailboxes::exchange))
        .route(batch::PATH, post(billing))
        .route(signed_time::PATH, post(time))
        .route("/v1/epochs/{epoch}", get(handover))
        .route("/v1/epochs/{epoch}/announcement", get(announcement))
        .route("/v1/status", get(async |State(gateway): State<Arc<Gateway>>| Json(gateway.status())))
        .route("/healthz", get(async || "ok\n"))
        .fallback(async || Problem::new(StatusCode::NOT_FOUND, format!("a gateway serves POST {RELAY_PATH}")))
        .with_state(gateway)
}

/// One parcel in, one receipt out.
async fn relay(
    State(gateway): State<Arc<Gateway>>,
    Extension(caller): Extension<Caller>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Problem> {
    // A parcel of an earlier format is longer than any of today's, and its meter must hear what is wrong with it.
    let parcel = Parcel::decode(&caller.receive(body, DATAGRAM_BYTES_MAX).await?.bytes)
        .map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))?;

    let (reply, result) = oneshot::channel();
    gateway.relay(parcel, None, move |result| drop(reply.send(result))).map_err(problem)?;
    let result = timeout(gateway.limits.patience, result).await.ok().and_then(Result::ok);
    let receipt = result.unwrap_or(Err(Notice::Pending)).map_err(problem)?;
    let accept = headers.get(header::ACCEPT).and_then(|value| value.to_str().ok());
    Ok(match accept {
        Some(accept) if accept.contains("application/json") => Json(receipt).into_response(),
        _ => wire::encode_versioned(&receipt).into_response(),
    })
}

/// Billing requests in, and the office's responses out.
async fn billing(
    State(gateway): State<Arc<Gateway>>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Vec<u8>, Problem> {
    let requests = batch::decode_requests(&caller.receive(body, batch::REQUEST_BYTES_MAX).await?.bytes)
        .map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))?;
    let responses = join_all(requests.into_iter().map(|it| gateway.billing.ask(it))).await;
    Ok(batch::encode(&responses))
}

/// The operators' signed times: with the body's nonce if it has one.
async fn time(
    State(gateway): State<Arc<Gateway>>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Vec<u8>, Problem> {
    if let Ok(challenge) = wire::decode_versioned(&caller.receive(body, DATAGRAM_BYTES_MAX).await?.bytes) {
        let (reply, answer) = oneshot::channel();
        gateway.fresh_times(
            challenge,
            FreshTimes::bytes_max(FreshTimes::GATEWAY_NONCES_MAX, 4),
            move |times| drop(reply.send(times)),
        );
        return Ok(wire::encode_versioned(&answer.await.map_err(|_| problem(Notice::Busy))?));
    }
    let (times, successors) = gateway.await_times().await.ok_or_else(|| problem(Notice::Busy))?;
    Ok(wire::encode_versioned(&[times, successors].concat()))
}

async fn handover(State(gateway): State<Arc<Gateway>>, Path(epoch): Path<u32>) -> Result<Response, Problem> {
    let unknown = || Problem::new(StatusCode::NOT_FOUND, format!("the gateway knows of no epoch {epoch}"));
    Ok(Json(gateway.uploaders.follower.committee_chain().handover(epoch).ok_or_else(unknown)?)
        .into_response())
}

async fn announcement(
    State(gateway): State<Arc<Gateway>>,
    Path(epoch): Path<u32>,
) -> Result<Response, Problem> {
    let unknown = || Problem::new(StatusCode::NOT_FOUND, format!("no announcement of epoch {epoch} waits"));
    Ok(Json(gateway.uploaders.follower.committee_chain().announcement(epoch).ok_or_else(unknown)?)
        .into_response())
}

fn problem(notice: Notice) -> Problem {
    match notice {
        Notice::Busy => {
            Problem::new(StatusCode::SERVICE_UNAVAILABLE, "the gateway is full; try again shortly")
        }
        Notice::Pending | Notice::Missing => {
            Problem::new(StatusCode::GATEWAY_TIMEOUT, "the operators have no final answer yet; ask again")
        }
        _ if notice.is_transient() => Problem::new(StatusCode::TOO_EARLY, notice.to_string()),
        _ => Problem::new(StatusCode::UNPROCESSABLE_ENTITY, notice.to_string()),
    }
}
