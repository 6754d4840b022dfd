//! The HTTP API.

mod door;
mod problem;
mod read;
mod server;

pub(crate) use server::{bind, serve};

use crate::worker::Worker;
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post};
use commonware_runtime::tokio::Context;
use problem::Problem;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::sync::Semaphore;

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
    Router::new()
        .route("/v1/reports", post(door::upload))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(ready))
        .merge(read::router())
        .with_state(node)
}

async fn ready(State(node): State<Arc<Node>>) -> Result<&'static str, Problem> {
    let unready = |why| Problem::new(StatusCode::SERVICE_UNAVAILABLE, why);
    if !node.pads_ready.load(Ordering::Relaxed) {
        return Err(unready("deriving the meters' pads".into()));
    }
    node.worker.readiness().map(|()| "ready\n").map_err(unready)
}
