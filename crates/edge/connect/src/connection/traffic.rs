//! Counting bytes.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Bytes on the wire, TLS and HTTP's framing included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Written to sockets.
    pub sent: u64,
    /// Read from sockets.
    pub received: u64,
}

/// Counts [`Traffic`].
#[derive(Default)]
pub struct ByteCounter {
    sent: AtomicU64,
    received: AtomicU64,
}

impl ByteCounter {
    /// What it has counted so far.
    pub fn traffic(&self) -> Traffic {
        Traffic { sent: self.sent.load(Relaxed), received: self.received.load(Relaxed) }
    }

    pub(super) fn add_sent(&self, bytes: &[u8]) {
        self.sent.fetch_add(bytes.len() as u64, Relaxed);
    }

    pub(super) fn add_received(&self, bytes: &[u8]) {
        self.received.fetch_add(bytes.len() as u64, Relaxed);
    }
}
