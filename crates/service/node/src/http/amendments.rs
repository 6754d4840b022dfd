//! `POST /v1/amendments`.

use super::{Node, Problem};
use crate::worker::SubmitError;
use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use gridsum_http::Caller;
use gridsum_protocol::amendment::AMENDMENT_BYTES_MAX;
use std::sync::Arc;

/// Hand in an amendment that the utility has signed
///
/// The worker passes it to its peers. It counts only once it appears in an adoption.
#[utoipa::path(
    post, path = "/v1/amendments", tag = "utility",
    request_body(description = "An amendment.", content_type = "application/octet-stream"),
    responses((status = ACCEPTED, description = "It is on this worker's disk, or was adopted already.")),
)]
pub(super) async fn submit(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<StatusCode, Problem> {
    let received = caller.receive(body, AMENDMENT_BYTES_MAX).await?;
    let outcome = node.worker.amendments.hand_in(caller.party(), received.bytes.clone()).await;
    let outcome = outcome.map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))?;
    outcome.map(|()| StatusCode::ACCEPTED).map_err(|error| match error {
        SubmitError::Refused(_) => Problem::new(StatusCode::UNPROCESSABLE_ENTITY, error.to_string()),
        SubmitError::Full | SubmitError::Store(_) => {
            Problem::new(StatusCode::SERVICE_UNAVAILABLE, error.to_string())
        }
    })
}
