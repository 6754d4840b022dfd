//! A server's running figures, for its status and its metrics.

use crate::Refusal;
use crate::drops::{Drops, Source};
use anyhow::Context;
use gridsum_os::udp::Socket;
use gridsum_protocol::status::{Dropped, Expiry};
use parking_lot::Mutex;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// What a server has done so far.
#[derive(Debug, Default)]
pub struct Counts {
    /// Each open connection holds a clone.
    open: Arc<()>,
    refusals: [AtomicU64; Refusal::ALL.len()],
    pub(crate) drops: Drops,
    pub(crate) expiry: Mutex<Option<Expiry>>,
}

impl Counts {
    /// How many connections are open.
    pub fn connections(&self) -> usize {
        Arc::strong_count(&self.open) - 1
    }

    /// How often callers were turned away for this reason.
    pub fn refusals(&self, refusal: Refusal) -> u64 {
        self.refusals[refusal as usize].load(Relaxed)
    }

    /// What the kernel has dropped on its sockets, as of a second ago at most.
    pub fn dropped(&self) -> Dropped {
        self.drops.totals()
    }

    /// When the certificate that it now shows expires.
    pub fn certificate_expiry(&self) -> Option<Expiry> {
        *self.expiry.lock()
    }

    /// Binds `count` UDP sockets to one address, and counts what the kernel drops on them too.
    pub fn bind_datagrams(&self, address: SocketAddr, count: usize) -> anyhow::Result<Vec<Socket>> {
        let sockets =
            Socket::bind_many(address, count).with_context(|| format!("cannot bind UDP {address}"))?;
        if let Some(warning) = sockets.first().and_then(Socket::buffer_warning) {
            tracing::warn!("{warning}");
        }
        sockets.iter().for_each(|socket| self.drops.watch(Source::Datagrams(socket.clone())));
        Ok(sockets)
    }

    /// Counts a connection for as long as the result is kept.
    pub(crate) fn open_connection(&self) -> Arc<()> {
        self.open.clone()
    }

    pub(crate) fn note(&self, refusal: Refusal) -> Refusal {
        self.refusals[refusal as usize].fetch_add(1, Relaxed);
        refusal
    }
}
