//! An anchor without a disk or a network, for tests.

use crate::{Cells, Key, Transport};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use tokio::sync::watch;

/// Answers at once, unless it is paused. It needs no particular runtime, and its wall clock shows 0.
pub struct InMemory {
    key: Key,
    cells: Mutex<Cells>,
    is_paused: watch::Sender<bool>,
    up_ms: AtomicU64,
}

impl InMemory {
    /// A blank anchor that has just started.
    pub fn new(key: Key) -> Arc<Self> {
        let (cells, is_paused) = (Mutex::new(Cells::new([0; 16])), watch::Sender::new(false));
        Arc::new(Self { key, cells, is_paused, up_ms: 0.into() })
    }

    /// Holds up all requests, or lets them go on.
    pub fn set_paused(&self, is_paused: bool) {
        self.is_paused.send_replace(is_paused);
    }

    /// Sets for how long it says that it has been up.
    pub fn set_up_ms(&self, up_ms: u64) {
        self.up_ms.store(up_ms, Ordering::Relaxed);
    }

    /// A copy of its cells.
    pub fn snapshot(&self) -> Cells {
        self.cells.lock().clone()
    }

    /// Starts it again with these cells.
    pub fn restore(&self, cells: Cells) {
        *self.cells.lock() = cells;
        self.set_up_ms(0);
    }
}

impl Transport for InMemory {
    fn exchange(&self, request: Vec<u8>, failures: u32) -> BoxFuture<'_, io::Result<Vec<u8>>> {
        Box::pin(async move {
            if failures > 0 {
                // It fails only for a wrong key, and would do so again.
                std::future::pending::<()>().await;
            }
            let _ = self.is_paused.subscribe().wait_for(|is_paused| !is_paused).await;
            let answer =
                self.cells.lock().answer(&self.key, &request, 0, self.up_ms.load(Ordering::Relaxed), 0);
            answer.ok_or_else(|| io::Error::other("it has another key"))
        })
    }
}
