//! Accepting connections.

use super::Node;
use gridsum_aggregator::Source;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpListener;
use tower_service::Service;

/// A gateway that does not batch keeps one stream open for each meter that waits.
const STREAMS_MAX: u32 = 65_536;

pub(crate) fn bind(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let listener = std::net::TcpListener::bind(address)?;
    // The default backlog of 128 would turn away most of a burst of connections.
    rustix::net::listen(&listener, 8192)?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

pub(crate) async fn serve(listener: std::net::TcpListener, node: Arc<Node>) -> io::Result<()> {
    let listener = TcpListener::from_std(listener)?;
    let router = super::router(node);
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new()).header_read_timeout(Duration::from_secs(30));
    builder
        .http2()
        .timer(TokioTimer::new())
        .max_concurrent_streams(STREAMS_MAX)
        .initial_stream_window_size(4 << 20)
        .initial_connection_window_size(16 << 20)
        .max_frame_size(1 << 18)
        .keep_alive_interval(Duration::from_secs(30));
    for source in (0..).map(Source) {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection; is the limit on open files too low?");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let _ = stream.set_nodelay(true);
        let (builder, router) = (builder.clone(), router.clone());
        let service = hyper::service::service_fn(move |mut request: hyper::Request<_>| {
            request.extensions_mut().insert(source);
            router.clone().call(request)
        });
        tokio::spawn(async move { builder.serve_connection(TokioIo::new(stream), service).await.ok() });
    }
    Ok(())
}
