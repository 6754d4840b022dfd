//! The HTTP API: the door for reports and the probes. What anyone may read is served by `gridsum_api`.

mod archive;
mod door;
mod server;

pub(crate) use server::{bind, serve};

use crate::worker::Worker;
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use commonware_runtime::tokio::Context;
use gridsum_api::Problem;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::sync::Semaphore;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

/// What the handlers share.
pub(crate) struct Node {
    worker: Arc<Worker<Context>>,
    roster_file: PathBuf,
    pads_ready: Arc<AtomicBool>,
    /// Bytes of uploads that have been read and not yet handed to a round.
    upload_room: Semaphore,
}

impl Node {
    pub fn new(worker: Arc<Worker<Context>>, roster_file: PathBuf, pads_ready: Arc<AtomicBool>) -> Arc<Self> {
        Arc::new(Self { worker, roster_file, pads_ready, upload_room: Semaphore::new(door::ROOM_BYTES) })
    }
}

fn router(node: Arc<Node>) -> Router {
    let probes = OpenApiRouter::new().routes(routes!(alive)).routes(routes!(ready));
    let own = probes.layer(gridsum_api::any_origin()).routes(routes!(door::upload));
    gridsum_api::router(node.clone(), own.with_state(node))
}

/// Whether the process is up
#[utoipa::path(get, path = "/healthz", tag = "probes", responses((status = OK, description = "It is.", body = String)))]
async fn alive() -> &'static str {
    "ok\n"
}

/// Whether the worker is linked to a quorum, caught up, and has its pads
#[utoipa::path(get, path = "/readyz", tag = "probes", responses((status = OK, description = "It is.", body = String)))]
async fn ready(State(node): State<Arc<Node>>) -> Result<&'static str, Problem> {
    let unready = |why| Problem::new(StatusCode::SERVICE_UNAVAILABLE, why);
    if !node.pads_ready.load(Ordering::Relaxed) {
        return Err(unready("deriving the meters' pads".into()));
    }
    node.worker.readiness().map(|()| "ready\n").map_err(unready)
}
