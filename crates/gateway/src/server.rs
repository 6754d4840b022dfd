//! Serving meters.

use crate::relay::Relay;
use crate::{Couriers, Limits};
use axum::extract::Path;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use gridsum_api::Problem;
use gridsum_client::uplink::RELAY_PATH;
use gridsum_server::Server;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How long reports whose meters have gone may take to finish when the gateway is stopped.
const DRAIN: Duration = Duration::from_secs(2);

/// Serves until `stop` completes, then lets the reports under way finish.
pub async fn serve(
    server: Server,
    couriers: Couriers,
    limits: Limits,
    stop: impl Future<Output = ()>,
) -> std::io::Result<()> {
    let couriers = Arc::new(couriers);
    couriers.follower.refresh().await;
    let shared = couriers.clone();
    let handover = async move |Path(epoch): Path<u32>| {
        let handover = shared.follower.charter().handover(epoch).cloned();
        handover.map(Json).ok_or_else(|| {
            Problem::new(StatusCode::NOT_FOUND, format!("the gateway knows of no epoch {epoch}"))
        })
    };
    let router = Router::new()
        .route("/v1/epochs/{epoch}", get(handover))
        .route(RELAY_PATH, post(Relay::handle))
        .route("/healthz", get(async || "ok\n"))
        .fallback(async || Problem::new(StatusCode::NOT_FOUND, format!("a gateway serves POST {RELAY_PATH}")))
        .with_state(Relay::new(couriers.clone(), &limits));
    tokio::select! {
        served = server.serve(router, stop) => served?,
        () = watch_operators(&couriers) => {}
        () = watch_epochs(&couriers) => {}
    }
    for courier in couriers.all() {
        let _ = timeout(DRAIN, courier.idle()).await;
    }
    Ok(())
}

/// Logs the operators that cannot be reached, at a pace that a burst does not change.
async fn watch_operators(couriers: &Couriers) {
    loop {
        sleep(Duration::from_secs(30)).await;
        for (operator, error) in couriers.all().first().map(|courier| courier.troubles()).unwrap_or_default()
        {
            tracing::warn!(%operator, %error, "the last request to an operator failed");
        }
    }
}

/// A handover is known at least one interval before it takes effect.
async fn watch_epochs(Couriers { follower, .. }: &Couriers) {
    let period_ms = follower.charter().trusted().schedule().interval_ms / 3;
    loop {
        sleep(Duration::from_millis(period_ms.clamp(500, 60_000))).await;
        if follower.refresh().await {
            tracing::info!(epoch = follower.charter().newest().terms().epoch, "learned of a new committee");
        }
    }
}
