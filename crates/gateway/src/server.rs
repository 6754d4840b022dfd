//! Serving meters.

use crate::Limits;
use crate::relay::Relay;
use axum::Router;
use axum::http::StatusCode;
use axum::routing::{get, post};
use gridsum_api::Problem;
use gridsum_client::Courier;
use gridsum_client::uplink::RELAY_PATH;
use gridsum_server::Server;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// How long reports whose meters have gone may take to finish when the gateway is stopped.
const DRAIN: Duration = Duration::from_secs(2);

/// Serves until `stop` completes, then lets the reports under way finish.
pub async fn serve(
    server: Server,
    courier: Courier,
    limits: Limits,
    stop: impl Future<Output = ()>,
) -> std::io::Result<()> {
    let router = Router::new()
        .route(RELAY_PATH, post(Relay::handle))
        .route("/healthz", get(async || "ok\n"))
        .fallback(async || Problem::new(StatusCode::NOT_FOUND, format!("a gateway serves POST {RELAY_PATH}")))
        .with_state(Relay::new(courier.clone(), &limits));
    tokio::select! {
        served = server.serve(router, stop) => served?,
        () = watch_operators(&courier) => {}
    }
    let _ = timeout(DRAIN, courier.idle()).await;
    Ok(())
}

/// Logs the operators that cannot be reached, at a pace that a burst does not change.
async fn watch_operators(courier: &Courier) {
    loop {
        sleep(Duration::from_secs(30)).await;
        for (operator, error) in courier.troubles() {
            tracing::warn!(%operator, %error, "the last request to an operator failed");
        }
    }
}
