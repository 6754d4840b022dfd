//! `POST /v1/amendments`, where the utility applies for rows.

use super::{Node, Problem};
use crate::worker::SubmitError;
use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use gridsum_http::TokenHolder;
use gridsum_protocol::amendment::AMENDMENT_BYTES_MAX;
use gridsum_protocol::application::APPLICATION_BYTES_MAX;
use std::sync::Arc;

/// Takes an application for a change of the roster, with one of its amendments. A 202 means that it is on disk.
///
/// The worker keeps the newest application, and passes it to its peers. It counts only once it appears in an adoption.
pub(super) async fn submit(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<TokenHolder>,
    body: Body,
) -> Result<StatusCode, Problem> {
    let received = caller.receive(body, AMENDMENT_BYTES_MAX + APPLICATION_BYTES_MAX).await?;
    let outcome = node.worker.amendments.hand_in(caller.number(), received.bytes.clone()).await;
    let outcome = outcome.map_err(|error| Problem::new(StatusCode::BAD_REQUEST, error.to_string()))?;
    outcome.map(|()| StatusCode::ACCEPTED).map_err(|error| match error {
        SubmitError::Refused(_) => Problem::new(StatusCode::UNPROCESSABLE_ENTITY, error.to_string()),
        SubmitError::Full | SubmitError::Store(_) => {
            Problem::new(StatusCode::SERVICE_UNAVAILABLE, error.to_string())
        }
    })
}
