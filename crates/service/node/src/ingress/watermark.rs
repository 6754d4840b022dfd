//! The watermark: the time before which everything that arrived has been handed to its round.
//!
//! A report is on time if it reached this machine by the cutoff, however busy the machine is. So a round ends admission
//! when the watermark passes the cutoff, and not when its clock does. Each reader of the network holds a [`Stamp`] for
//! what it has yet to hand over, and the watermark is the oldest stamp. Senders cannot hold it back, because only what
//! has wholly arrived is stamped.

use gridsum_protocol::UnixMs;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;

#[derive(Clone, Default)]
pub(crate) struct Watermark(Arc<Mutex<Stamps>>);

#[derive(Default)]
struct Stamps {
    /// The time of each stamp that exists, with a serial number to tell equal times apart.
    live: BTreeSet<(UnixMs, u64)>,
    issued: u64,
}

impl Watermark {
    /// Makes a stamp with the present time. The clock is read under the lock, so that no stamp is earlier than a
    /// watermark that has already been read.
    pub fn stamp(&self, now: impl FnOnce() -> UnixMs) -> Stamp {
        Stamp::new(&self.0, now)
    }

    /// Returns the watermark: the time of the oldest stamp, or the present time if that is earlier.
    pub fn read(&self, now: impl FnOnce() -> UnixMs) -> UnixMs {
        let stamps = self.0.lock();
        stamps.live.first().map_or(UnixMs::MAX, |(time, _)| *time).min(now())
    }
}

/// Holds the watermark back to its time, until it is advanced or dropped. Its holder may have arrivals from that time
/// on that it has not yet handed to their round.
pub struct Stamp {
    stamps: Arc<Mutex<Stamps>>,
    key: (UnixMs, u64),
    /// The time that it had before it was backdated, if it was.
    read_ms: Option<UnixMs>,
}

impl Stamp {
    fn new(stamps: &Arc<Mutex<Stamps>>, time: impl FnOnce() -> UnixMs) -> Self {
        let mut locked = stamps.lock();
        locked.issued += 1;
        let key = (time(), locked.issued);
        locked.live.insert(key);
        Self { stamps: stamps.clone(), key, read_ms: None }
    }

    /// The stamp's time, by the worker's clock.
    pub fn time(&self) -> UnixMs {
        self.key.0
    }

    /// For an upload that has just been read, and may have lain in its socket since an earlier stamp's time.
    pub fn backdated(mut self, unread_since: Option<&Self>) -> Self {
        self.read_ms = Some(self.time());
        self.advance(unread_since.map_or(UnixMs::MAX, Self::time).min(self.time()));
        self
    }

    /// The latest time at which what it stands for can have arrived.
    pub fn read_ms(&self) -> UnixMs {
        self.read_ms.unwrap_or(self.time())
    }

    /// Says that all that arrived before `time` has now been handed over.
    pub fn advance(&mut self, time: UnixMs) {
        let mut stamps = self.stamps.lock();
        stamps.live.remove(&self.key);
        self.key.0 = time;
        stamps.live.insert(self.key);
    }
}

impl Clone for Stamp {
    fn clone(&self) -> Self {
        Self::new(&self.stamps, || self.time())
    }
}

impl Drop for Stamp {
    fn drop(&mut self) {
        self.stamps.lock().live.remove(&self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_stamp_holds_the_watermark() {
        let watermark = Watermark::default();
        let (mut socket, upload) = (watermark.stamp(|| 10), watermark.stamp(|| 10).clone());
        socket.advance(30);
        assert_eq!(watermark.read(|| 50), 10);
        drop(upload);
        assert_eq!(watermark.read(|| 50), 30);
        drop(socket);
        assert_eq!(watermark.read(|| 50), 50);
    }
}
