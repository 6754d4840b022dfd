//! The demo's own web server: the control-room page, with what no real node offers. That is, controls that
//! crash aggregators or make them lie, and the true sums to hold the signed ones against.

use super::town::FIRST_HOUR;
use super::{Demo, Round};
use crate::scenario::{FaultKind, Strategy};
use anyhow::Result;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use gridsum_protocol::{Interval, Operator, UnixMs};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

/// A visitor's disruption lasts this many intervals.
const DISRUPTION_INTERVALS: u64 = 3;
/// The true sums of this many intervals are kept.
const TRUTHS_MAX: usize = 1000;

/// Serves visitors on a port of this machine.
pub struct Stage {
    address: SocketAddr,
    shared: Arc<Shared>,
}

/// What visitors have asked for, and [`Self::obey`] has yet to do.
pub struct Wishes {
    listener: TcpListener,
    router: Router,
    disruptions: mpsc::Receiver<Disruption>,
    shared: Arc<Shared>,
}

struct Shared {
    wishes: mpsc::Sender<Disruption>,
    scene: Mutex<Scene>,
    truths: Mutex<BTreeMap<Interval, Vec<Option<i64>>>>,
}

#[derive(Clone, Serialize)]
struct Scene {
    first_hour: u64,
    victims: Vec<Operator>,
    disruption: Option<Disruption>,
    until_ms: UnixMs,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Disruption {
    Crash,
    Lie,
}

impl Stage {
    /// Takes a free port. Nobody is served until the wishes are obeyed.
    pub async fn open(demo: &Demo) -> Result<(Self, Wishes)> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let (wishes, disruptions) = mpsc::channel(1);
        let victims = Demo::VICTIMS.iter().collect();
        let scene = Scene { first_hour: FIRST_HOUR, victims, disruption: None, until_ms: 0 };
        let shared = Arc::new(Shared { wishes, scene: Mutex::new(scene), truths: Mutex::default() });
        let config = gridsum_api::page::Config {
            demo: true,
            ..gridsum_api::page::Config::pinned(demo.testbed().committee())
        };
        let router = Router::new()
            .route(
                "/demo/scene",
                get(async |State(shared): State<Arc<Shared>>| Json(shared.scene.lock().clone())),
            )
            .route("/demo/true-sums/{interval}", get(true_sums))
            .route("/demo/disruptions", post(disrupt))
            .with_state(shared.clone())
            .merge(gridsum_api::page::router(&config));
        let stage = Self { address: listener.local_addr()?, shared: shared.clone() };
        Ok((stage, Wishes { listener, router, disruptions, shared }))
    }

    /// Where the page is.
    pub fn url(&self) -> String {
        format!("http://{}/", self.address)
    }

    /// Tells visitors a round's true sums.
    pub fn reveal(&self, round: &Round) {
        let mut truths = self.shared.truths.lock();
        truths.insert(round.audit.publication.interval(), round.true_wh.clone());
        if truths.len() > TRUTHS_MAX {
            truths.pop_first();
        }
    }
}

impl Wishes {
    /// Serves visitors, and strikes the aggregators as they ask. Returns only if the server fails.
    pub async fn obey(self, demo: &Demo) -> Result<()> {
        let Self { listener, router, mut disruptions, shared } = self;
        let duration_ms = DISRUPTION_INTERVALS * demo.testbed().committee().schedule().interval_ms;
        let strike = async {
            while let Some(disruption) = disruptions.recv().await {
                let (now_ms, mut scene) = (gridsum_client::now_ms(), shared.scene.lock());
                if now_ms < scene.until_ms {
                    continue;
                }
                let kind = match disruption {
                    Disruption::Crash => FaultKind::Kill,
                    Disruption::Lie => FaultKind::Lie(Strategy::All),
                };
                demo.disrupt(kind, duration_ms.cast_signed());
                (scene.disruption, scene.until_ms) = (Some(disruption), now_ms + duration_ms);
            }
            Ok(())
        };
        tokio::try_join!(axum::serve(listener, router).into_future(), strike)?;
        Ok(())
    }
}

/// One for each statement, in their order; `null` until the demo has worked them out. A sum is `null` if the demo
/// did not send all of its readings.
async fn true_sums(
    State(shared): State<Arc<Shared>>,
    Path(interval): Path<Interval>,
) -> Json<Option<Vec<Option<i64>>>> {
    Json(shared.truths.lock().get(&interval).cloned())
}

/// The body must be labelled JSON, which a browser lets no other site's page send here.
async fn disrupt(State(shared): State<Arc<Shared>>, Json(disruption): Json<Disruption>) -> StatusCode {
    let is_calm = shared.scene.lock().until_ms <= gridsum_client::now_ms();
    if is_calm && shared.wishes.try_send(disruption).is_ok() {
        StatusCode::ACCEPTED
    } else {
        StatusCode::CONFLICT
    }
}
