//! The node's two HTTP listeners: one takes uploads, and one serves the operator. Readers are served by the mirror.

mod admin;
mod amendments;
mod calendars;
mod force_seal;
mod ingress;
mod last_seconds;
mod listeners;

pub(crate) use listeners::Listeners;

use crate::node::Node;
use axum::Router;
use axum::extract::State;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use gridsum_http::Problem;
use gridsum_protocol::status::NAME_HEADER;
use std::sync::Arc;

/// The routes of the listener for uploads.
fn router(node: Arc<Node>) -> Router {
    Router::new()
        .route("/v1/reports", post(ingress::upload))
        .route("/v1/manifests", post(ingress::vet))
        .route("/v1/amendments", post(amendments::submit))
        .route("/v1/calendars", post(calendars::submit))
        .route("/healthz", get(alive))
        .with_state(node)
}

/// Says that the process is up, and which worker it is.
async fn alive(State(node): State<Arc<Node>>) -> impl IntoResponse {
    ([(NAME_HEADER, node.name.clone())], "ok\n")
}
