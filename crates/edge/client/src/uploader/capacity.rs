//! Bounds the memory that an uploader uses for reports from untrusted senders.
//!
//! Only the operators can tell a reading from junk, and some junk never gets a final answer. An example is a copy of a
//! real parcel with two tickets spoiled, while a third operator is down. If new reports were refused when memory is
//! full, such junk would lock out every meter. So the oldest upload that a quorum have received is evicted instead. Its
//! readings are safe with the operators, and their meters need only ask again for the receipts.

use super::active_upload::ActiveUpload;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Weak;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::Instant;

/// Memory is counted in *places*, of which each report takes one. An upload's own state takes about this many.
pub(super) const UPLOAD_PLACES: usize = 16;
/// An upload that takes this long to reach `f + 1` operators shows that our own link is congested, since `f` slow
/// operators could not cause it.
const CONGESTED_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Capacity {
    /// How many places the unfinished uploads take.
    places: AtomicUsize,
    /// When each upload started, by its serial number, for those that `f + 1` operators have not yet received.
    leaving: Mutex<BTreeMap<u64, Instant>>,
    /// The unfinished uploads that a quorum have received, oldest first. These may be evicted.
    taken: Mutex<BTreeMap<u64, Weak<ActiveUpload>>>,
}

impl Capacity {
    pub fn places(&self) -> usize {
        self.places.load(Relaxed)
    }

    pub fn occupy(&self, places: usize) {
        self.places.fetch_add(places, Relaxed);
    }

    pub fn is_congested(&self) -> bool {
        self.leaving.lock().first_key_value().is_some_and(|(_, since)| since.elapsed() > CONGESTED_AFTER)
    }

    pub fn note_leaving(&self, serial: u64) {
        self.leaving.lock().insert(serial, Instant::now());
    }

    pub fn note_left(&self, serial: u64) {
        self.leaving.lock().remove(&serial);
    }

    pub fn note_taken(&self, serial: u64, upload: Weak<ActiveUpload>) {
        self.taken.lock().insert(serial, upload);
    }

    pub fn vacate(&self, serial: u64, reports: usize) {
        self.note_left(serial);
        self.taken.lock().remove(&serial);
        self.places.fetch_sub(reports + UPLOAD_PLACES, Relaxed);
    }

    /// Evicts uploads until a place is free. It fails only if all places are held by reports that have not yet reached
    /// a quorum.
    pub fn make(&self, places_max: usize) -> Result<(), Full> {
        while self.places() >= places_max {
            let (_, oldest) = self.taken.lock().pop_first().ok_or(Full)?;
            oldest.upgrade().inspect(|upload| upload.give_up());
        }
        Ok(())
    }
}

/// The uploader holds all that it may, and the operators have yet to take any of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("too many reports are waiting to reach the operators")]
pub struct Full;
