//! The HTTP API: ingress for reports, the probes and the page. What anyone may read is served by `gridsum_api`.

mod admin;
mod amendments;
mod archive;
mod calendars;
mod ingress;
mod listeners;

pub(crate) use listeners::Listeners;

use crate::Config;
use crate::rosters::Rosters;
use crate::worker::Worker;
use axum::extract::State;
use axum::http::StatusCode;
use axum::{Json, Router};
use commonware_runtime::tokio::Context;
use gridsum_api::Problem;
use gridsum_http::Counts;
use gridsum_protocol::status::Status;
use parking_lot::Mutex;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

/// How old a status may be.
const STATUS_AGE_MAX: Duration = Duration::from_millis(20);

/// What the handlers share.
pub(crate) struct Node {
    worker: Arc<Worker<Context>>,
    rosters: Rosters,
    calendars: calendars::Calendars,
    pads_ready: Arc<AtomicBool>,
    data_dir: PathBuf,
    callers: Arc<Counts>,
    recent_status: Mutex<Option<(Instant, Status)>>,
}

impl Node {
    pub fn new(
        worker: Arc<Worker<Context>>,
        config: &Config,
        pads_ready: Arc<AtomicBool>,
        listeners: &Listeners,
    ) -> Arc<Self> {
        let (rosters, data_dir) =
            (Rosters::new(config, &worker.membership.committee_at(0)), config.data_dir.clone());
        Arc::new(Self {
            worker,
            rosters,
            calendars: calendars::Calendars::open(data_dir.join("calendars")),
            pads_ready,
            data_dir,
            callers: listeners.callers(),
            recent_status: Mutex::default(),
        })
    }

    /// Making one takes locks that open rounds take too, so it is done only so often, however many ask.
    fn recent_status(&self) -> Status {
        let mut recent = self.recent_status.lock();
        recent.take_if(|(made, _)| made.elapsed() > STATUS_AGE_MAX);
        recent.get_or_insert_with(|| (Instant::now(), self.status())).1.clone()
    }

    fn status(&self) -> Status {
        let mut status = Status { dropped: self.callers.dropped(), ..self.worker.status() };
        if !self.pads_ready.load(Ordering::Relaxed) {
            status.trouble.get_or_insert("deriving the meters' pads".into());
        }
        status
    }
}

fn router(node: Arc<Node>) -> std::io::Result<Router> {
    let own = probes()
        .layer(gridsum_api::any_origin())
        .routes(routes!(calendars::next, calendars::submit))
        .routes(routes!(ingress::upload))
        .routes(routes!(ingress::vet))
        .routes(routes!(amendments::submit));
    let page = gridsum_page::router(&gridsum_page::Config::default());
    gridsum_api::router(node.clone(), own.with_state(node).merge(page.into()))
}

fn probes() -> OpenApiRouter<Arc<Node>> {
    OpenApiRouter::new().routes(routes!(alive)).routes(routes!(ready)).routes(routes!(status))
}

/// Whether the process is up
#[utoipa::path(get, path = "/healthz", tag = "probes", responses((status = OK, description = "It is.", body = String)))]
async fn alive() -> &'static str {
    "ok\n"
}

/// Whether the worker is linked to a quorum, caught up, and has its pads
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
