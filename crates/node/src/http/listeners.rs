//! A node's two HTTP sockets: one for the world, and one for its operator.

use super::{Node, admin};
use crate::Config;
use anyhow::Context;
use gridsum_protocol::schedule::Schedule;
use gridsum_server::{Counts, Server, Settings};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

const ADMIN_PORT: u16 = 7390;

pub(crate) struct Listeners {
    public: Server,
    admin: Server,
}

impl Listeners {
    pub fn bind(config: &Config, schedule: &Schedule) -> anyhow::Result<Self> {
        let interval = Duration::from_millis(schedule.interval_ms);
        let settings =
            Settings { tls: config.tls.clone(), access: config.access.clone(), limits: config.limits };
        let public = Server::bind(config.listen, settings, interval).context("cannot serve on `listen`")?;
        if config.tls.is_none() && !config.listen.ip().is_loopback() {
            tracing::warn!("serving without TLS: tokens, and who reports when, can be overheard; set [tls]");
        }
        let bind = |address| Server::bind(address, Settings::default(), interval);
        let loopback = |port| bind((Ipv4Addr::LOCALHOST, port).into());
        let admin = match config.admin_listen {
            Some(address) => bind(address),
            // Several operators may share a machine in a trial, and none should fail over a port it never chose.
            None => loopback(ADMIN_PORT.saturating_add(config.worker)).or_else(|_| loopback(0)),
        };
        let admin = admin.context("cannot serve on `admin_listen`")?;
        tracing::info!(public = public.url()?, admin = admin.url()?, "listening");
        Ok(Self { public, admin })
    }

    pub fn callers(&self) -> Arc<Counts> {
        self.public.counts()
    }

    pub async fn serve(self, node: Arc<Node>, stop: impl Future<Output = ()>) -> std::io::Result<()> {
        let stop = async {
            stop.await;
            tracing::info!("stopping");
        };
        tokio::select! {
            served = self.public.serve(super::router(node.clone()), stop) => served,
            served = self.admin.serve(admin::router(node), std::future::pending()) => served,
        }
    }
}
