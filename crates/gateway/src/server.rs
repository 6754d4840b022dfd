//! Accepting meters' connections, within limits.

use crate::Limits;
use crate::relay::{Problem, Relay};
use axum::Router;
use axum::http::StatusCode;
use axum::routing::{get, post};
use gridsum_client::Courier;
use gridsum_client::uplink::RELAY_PATH;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

/// A connection takes new requests for this long. A meter needs one, and idle ones must not pile up.
const CONNECTION_LIFE: Duration = Duration::from_secs(15);
/// How long reports under way may take to finish when the gateway is stopped.
const DRAIN: Duration = Duration::from_secs(5);

/// Serves HTTP/1.1 and HTTP/2 until `stop` completes, then lets the reports under way finish.
pub async fn serve(listener: TcpListener, courier: Courier, limits: Limits, stop: impl Future<Output = ()>) {
    let router = Router::new()
        .route(RELAY_PATH, post(Relay::handle))
        .route("/healthz", get(async || "ok\n"))
        .fallback(async || Problem::new(StatusCode::NOT_FOUND, format!("a gateway serves POST {RELAY_PATH}")))
        .with_state(Relay::new(courier.clone(), &limits));
    let room = Arc::new(Semaphore::new(limits.connections_max as usize));
    let stopping = CancellationToken::new();
    let accept = async {
        while let Ok(place) = room.clone().acquire_owned().await {
            match listener.accept().await {
                Ok((socket, _)) => {
                    let conversation = converse(socket, router.clone(), limits.patience, stopping.clone());
                    tokio::spawn(async move {
                        conversation.await;
                        drop(place);
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection; is the limit on open files too low?");
                    sleep(Duration::from_millis(200)).await;
                }
            }
        }
    };
    tokio::select! {
        () = accept => {}
        () = stop => {}
        () = watch_operators(&courier) => {}
    }
    drop(listener);
    stopping.cancel();
    let _ = timeout(DRAIN, futures::future::join(room.acquire_many(limits.connections_max), courier.idle()))
        .await;
}

async fn converse(socket: TcpStream, router: Router, patience: Duration, stopping: CancellationToken) {
    let _ = socket.set_nodelay(true);
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().max_buf_size(8192);
    builder.http2().max_concurrent_streams(256).max_header_list_size(8192).initial_stream_window_size(4096);
    let mut connection =
        pin!(builder.serve_connection(TokioIo::new(socket), TowerToHyperService::new(router)));
    tokio::select! {
        _ = &mut connection => return,
        _ = timeout(CONNECTION_LIFE, stopping.cancelled()) => connection.as_mut().graceful_shutdown(),
    }
    let _ = timeout(patience, connection).await;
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
