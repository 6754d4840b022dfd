//! A node's two HTTP sockets: one for uploads, and one for its operator.

use super::{Node, admin, calendars};
use crate::Config;
use crate::net::HANDSHAKES_MAX;
use anyhow::Context;
use gridsum_http::{Counts, Limits, Server, Settings};
use std::net::Ipv4Addr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::sync::Arc;

/// More would only cost memory: an upload takes a few microseconds for each report.
const THREADS_MAX: NonZeroUsize = NonZeroUsize::new(8).unwrap();
const ADMIN_CONNECTIONS: u64 = 256;

pub(crate) struct Listeners {
    public: Server,
    admin: Server,
}

impl Listeners {
    pub fn bind(config: &Config, threads: NonZeroUsize) -> anyhow::Result<Self> {
        let files = u64::from(HANDSHAKES_MAX)
            + ADMIN_CONNECTIONS
            + config.retention.lists.saturating_add(config.retention.reports).min(1 << 20);
        let public = Server::bind_sparing(config.upload_address(), config.server_settings(), files);
        let public =
            public.context("cannot serve on `upload_listen`")?.with_threads(threads.min(THREADS_MAX));
        if config.tls.is_none() && !config.upload_address().ip().is_loopback() {
            tracing::warn!("serving without TLS: tokens, and who reports when, can be overheard; set [tls]");
        }
        let connections = NonZeroU32::new(ADMIN_CONNECTIONS as u32).unwrap_or(NonZeroU32::MIN);
        let settings =
            Settings { limits: Limits { connections, ..Limits::default() }, ..Settings::default() };
        let bind = |address| Server::bind(address, settings.clone());
        let admin = match config.admin_listen {
            Some(address) => bind(address),
            // Several operators may share a machine in a trial, and none should fail over a port it never chose.
            None => bind(config.admin_address()).or_else(|_| bind((Ipv4Addr::LOCALHOST, 0).into())),
        };
        let admin = admin.context("cannot serve on `admin_listen`")?.with_threads(NonZeroUsize::MIN);
        tracing::info!(public = public.url()?, admin = admin.url()?, "listening");
        Ok(Self { public, admin })
    }

    pub fn public(&self) -> &Server {
        &self.public
    }

    pub fn callers(&self) -> Arc<Counts> {
        self.public.counts()
    }

    pub async fn serve(self, node: Arc<Node>, stop: impl Future<Output = ()>) -> std::io::Result<()> {
        super::last_seconds::start(&node.worker, self.public.precedence())?;
        let stop = async {
            stop.await;
            tracing::info!("stopping");
        };
        tokio::select! {
            served = self.public.serve(super::router(node.clone()), stop) => served,
            served = self.admin.serve(admin::router(node.clone()), std::future::pending()) => served,
            never = calendars::exchange(node.clone()) => never,
            never = crate::monitor::run(node) => never,
        }
    }
}
