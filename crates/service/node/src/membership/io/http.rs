//! `POST /v1/amendments`, where the utility applies for rows, and `POST /v1/application`, where it reads them back.

use crate::membership::SubmitError;
use crate::server::node::Node;
use axum::Extension;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use gridsum_http::Problem;
use gridsum_http::TokenHolder;
use gridsum_protocol::amendment::AMENDMENT_BYTES_MAX;
use gridsum_protocol::application::APPLICATION_BYTES_MAX;
use gridsum_protocol::wire;
use std::sync::Arc;

/// Takes an application for a change of the roster, with one of its amendments. A 202 means that it is on disk.
///
/// The worker keeps the newest application, and passes it to its peers. It counts only once it appears in an adoption.
pub(crate) async fn submit(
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

/// Gives the utility the application that waits here, if one does.
pub(crate) async fn application(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<TokenHolder>,
) -> Result<Vec<u8>, Problem> {
    admit_utility(&caller)?;
    Ok(wire::encode_versioned(&node.worker.amendments.applied().as_ref().map(|it| &it.application)))
}

/// Gives the utility one of that application's amendments.
pub(crate) async fn applied(
    State(node): State<Arc<Node>>,
    Extension(caller): Extension<TokenHolder>,
    Path(digest): Path<String>,
) -> Result<Vec<u8>, Problem> {
    admit_utility(&caller)?;
    caller.reserve(AMENDMENT_BYTES_MAX)?;
    let (applied, digest) = (node.worker.amendments.applied(), digest.parse().ok());
    let found = applied.iter().flat_map(|it| &it.run).find(|it| Some(it.digest()) == digest);
    let found =
        found.ok_or_else(|| Problem::not_found("no application that waits here has this amendment"))?;
    Ok(wire::encode_versioned(&**found))
}

/// Rows are public only once they are adopted.
fn admit_utility(caller: &TokenHolder) -> Result<(), Problem> {
    let refusal = || Problem::new(StatusCode::FORBIDDEN, "only the utility may read its application");
    caller.is_utility().then_some(()).ok_or_else(refusal)
}
