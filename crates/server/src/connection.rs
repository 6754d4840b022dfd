//! One connection, from its handshake to its end.

use crate::crowd::Guest;
use crate::gate::Gate;
use crate::{Caller, Counts, Limits, Refusal};
use axum::Router;
use axum::response::IntoResponse;
use futures::future::{Either, ready};
use hyper::Request;
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tower_service::Service;

const HANDSHAKE: Duration = Duration::from_secs(20);
const HEADERS: Duration = Duration::from_secs(30);
const HEADER_BYTES_MAX: u32 = 16 << 10;
/// How long a download or an event stream may go on once its connection takes no more requests.
const LAST_RESPONSES: Duration = Duration::from_secs(3600);

/// What all of a server's connections share.
pub(crate) struct Host {
    pub stopping: CancellationToken,
    router: Router,
    gate: Gate,
    http: Builder<TokioExecutor>,
    idle: Duration,
    counts: Arc<Counts>,
}

impl Host {
    pub fn new(router: Router, gate: Gate, limits: &Limits, counts: Arc<Counts>) -> Self {
        let mut http = Builder::new(TokioExecutor::new());
        http.http1().timer(TokioTimer::new()).header_read_timeout(HEADERS).max_buf_size(64 << 10);
        // The windows let one connection carry a gateway's burst across a continent. They hold no memory, as
        // every body is read at once or refused.
        http.http2()
            .timer(TokioTimer::new())
            .max_concurrent_streams(limits.streams_per_connection.get())
            .max_header_list_size(HEADER_BYTES_MAX)
            .initial_stream_window_size(4 << 20)
            .initial_connection_window_size(16 << 20)
            .max_frame_size(1 << 18)
            .keep_alive_interval(Duration::from_secs(30));
        let idle = Duration::from_secs(limits.idle_s.get().into());
        Self { stopping: CancellationToken::new(), router, gate, http, idle, counts }
    }

    pub async fn welcome(&self, socket: TcpStream, tls: Option<TlsAcceptor>, stranger: Caller, guest: Guest) {
        tokio::select! {
            () = self.greet(socket, tls, stranger, &guest) => {}
            () = guest.evicted() => drop(self.counts.note(Refusal::Evicted)),
        }
    }

    async fn greet(&self, socket: TcpStream, tls: Option<TlsAcceptor>, stranger: Caller, guest: &Guest) {
        let _ = socket.set_nodelay(true);
        let Some(tls) = tls else { return self.converse(socket, stranger, guest).await };
        match timeout(HANDSHAKE.min(self.idle), tls.accept(socket)).await {
            Ok(Ok(stream)) => self.converse(stream, stranger, guest).await,
            _ => drop(self.counts.note(Refusal::Handshake)),
        }
    }

    async fn converse(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        stranger: Caller,
        guest: &Guest,
    ) {
        // A flag that is looked at now and then costs a request less than a timer that is reset.
        let active = AtomicBool::new(false);
        let service = hyper::service::service_fn(|mut request: Request<Incoming>| {
            match self.gate.admit(&request, &stranger) {
                Ok(caller) => {
                    active.store(true, Relaxed);
                    guest.note_request();
                    request.extensions_mut().insert(caller);
                    Either::Left(self.router.clone().call(request))
                }
                Err(refusal) => Either::Right(ready(Ok(refusal.into_response()))),
            }
        });
        let idle = async {
            sleep(self.idle).await;
            while active.swap(false, Relaxed) {
                sleep(self.idle).await;
            }
        };
        // Polling a token takes its lock, so each connection has its own.
        let stopping = self.stopping.child_token();
        let mut connection = pin!(self.http.serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            biased;
            _ = &mut connection => return,
            () = idle => {}
            () = stopping.cancelled() => {}
        }
        connection.as_mut().graceful_shutdown();
        let _ = timeout(LAST_RESPONSES, connection).await;
    }
}
