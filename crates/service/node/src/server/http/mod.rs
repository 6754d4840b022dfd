//! The node's two HTTP listeners: one takes uploads, and one serves the operator. Readers are served by the mirror.

mod admin;
pub(crate) mod listeners;

pub(crate) use listeners::Listeners;

use super::node::Node;
use crate::calendars::http as calendars;
use crate::ingress::io::http as ingress;
use crate::membership::io::http as amendments;
use axum::Router;
use axum::routing::post;
use std::sync::Arc;

/// The routes of the listener for uploads. Each needs a token, and the server answers the few others by itself.
fn router(node: Arc<Node>) -> Router {
    Router::new()
        .route("/v1/reports", post(ingress::upload))
        .route("/v1/manifests", post(ingress::vet))
        .route(gridsum_protocol::signed_time::PATH, post(ingress::time))
        .route("/v1/amendments", post(amendments::submit))
        .route("/v1/application", post(amendments::application))
        .route("/v1/application/{digest}", post(amendments::applied))
        .route("/v1/calendars", post(calendars::submit))
        .with_state(node)
}
