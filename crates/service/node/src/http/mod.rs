//! The HTTP API: ingress for reports, the probes and the page. What anyone may read is served by `gridsum_api`.

mod admin;
mod amendments;
mod archive;
mod calendars;
mod force_seal;
mod ingress;
mod last_seconds;
mod listeners;
mod lookout;
mod rotation;

pub(crate) use listeners::Listeners;

use crate::node::Node;
use crate::reach::NAME_HEADER;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::{Json, Router};
use gridsum_api::Problem;
use gridsum_protocol::status::Status;
use std::sync::Arc;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

fn router(node: Arc<Node>) -> std::io::Result<Router> {
    let own = probes()
        .layer(gridsum_api::any_origin())
        .routes(routes!(calendars::next, calendars::submit))
        .routes(routes!(rotation::file))
        .routes(routes!(ingress::upload))
        .routes(routes!(ingress::vet))
        .routes(routes!(amendments::submit))
        .routes(routes!(amendments::opinion));
    let page = gridsum_page::router(&gridsum_page::Config::default());
    gridsum_api::router(node.clone(), own.with_state(node).merge(page.into()))
}

fn probes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new().routes(routes!(alive)).routes(routes!(ready)).routes(routes!(status))
}

/// Whether the process is up
#[utoipa::path(get, path = "/healthz", tag = "probes", responses((status = OK, description = "It is.", body = String)))]
async fn alive(State(node): State<Arc<Node>>) -> impl IntoResponse {
    ([(NAME_HEADER, node.name.clone())], "ok\n")
}

/// Whether the worker is linked to a quorum, caught up, set up as its card says, and has its pads and a valid certificate
#[utoipa::path(get, path = "/readyz", tag = "probes", responses((status = OK, description = "It is.", body = String)))]
async fn ready(State(node): State<Arc<Node>>) -> Result<&'static str, Problem> {
    node.recent_status()
        .trouble
        .map_or(Ok("ready\n"), |why| Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, why)))
}

/// Where the open intervals stand, and which peers are up
///
/// This is one worker's word, and unsigned.
#[utoipa::path(get, path = "/v1/status", tag = "probes", responses((status = OK, description = "Its view.", body = Status)))]
async fn status(State(node): State<Arc<Node>>) -> Json<Status> {
    Json(node.recent_status())
}
