//! `POST /intervals/{interval}/force-seal`, on the admin listener only. The body is the command's signature.

use super::Node;
use crate::force_seal::digest;
use axum::Extension;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use gridsum_http::TokenHolder;
use gridsum_protocol::Interval;
use gridsum_protocol::keys::Signature;
use std::sync::Arc;

/// The text of a refusal is shown to the operator as it is.
pub(super) async fn obey(
    State(node): State<Arc<Node>>,
    Path(interval): Path<Interval>,
    Extension(caller): Extension<TokenHolder>,
    body: Body,
) -> Result<StatusCode, (StatusCode, String)> {
    let received = caller.receive(body, size_of::<Signature>()).await.ok();
    let signature = received.and_then(|received| received.bytes[..].try_into().ok()).map(Signature);
    if !signature.is_some_and(|it| node.worker.membership.link_key().verify(&digest(interval), &it)) {
        let why =
            "the command is not signed with this worker's key; check --config, and that this is its address";
        return Err((StatusCode::FORBIDDEN, why.into()));
    }
    let obeyed = node.worker.force_seal(interval).await;
    obeyed.map(|()| StatusCode::NO_CONTENT).map_err(|why| (StatusCode::CONFLICT, why.to_string()))
}
