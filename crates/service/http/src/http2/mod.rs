//! Keeps HTTP/2 from taking memory or time that nobody is charged for.
//!
//! Both servers charge a request once the library hands it over. But the library also holds things that are no request:
//! trailers, half a block of headers, and whatever its tables have once grown to. It has no setting for those, so the
//! frames are looked at on their way to it. `frames` refuses those that no client needs, `stream` lets only a few
//! through at a time, and [`Account`] says what the library may be keeping of the rest.

mod frames;
mod header_table;
mod stream;

pub(crate) use stream::CheckedStream;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The library parses all that it can read before it hands over the first request, so it may read only this many frames.
const FRAMES_PER_TURN: usize = 16;
/// What the library's tables take for one request. They never shrink, so it stays until the connection closes.
pub(crate) const SLOT_BYTES: usize = 1536;
/// So much is counted among the buffers that every connection has.
const FREE_BYTES: usize = 8 << 10;

/// What a connection may still read in this turn, and what the library keeps for it after its requests have ended.
#[derive(Default)]
pub(crate) struct Account {
    frames_left: AtomicUsize,
    /// Each open request holds a clone.
    open: Slot,
    open_max: AtomicUsize,
    buffer_bytes_max: AtomicUsize,
    charged: AtomicUsize,
}

/// A request's place in the library's tables. It is to be held until the response has left.
pub(crate) type Slot = Arc<()>;

impl Account {
    /// To be called before each poll of the connection.
    pub fn begin_turn(&self) {
        self.frames_left.store(FRAMES_PER_TURN, Relaxed);
    }

    pub fn open_request(&self) -> Slot {
        self.open_max.fetch_max(Arc::strong_count(&self.open), Relaxed);
        self.open.clone()
    }

    /// How many more bytes the connection is to be charged until it closes. Each is returned once.
    pub fn take_growth(&self) -> usize {
        let kept = SLOT_BYTES * self.open_max.load(Relaxed) + self.buffer_bytes_max.load(Relaxed);
        let due = kept.saturating_sub(FREE_BYTES);
        due.saturating_sub(self.charged.fetch_max(due, Relaxed))
    }
}
