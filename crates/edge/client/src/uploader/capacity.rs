//! Bounds what an uploader holds for senders that it cannot tell from attackers.
//!
//! Only the operators can tell a reading from junk, and some junk never gets a final answer: a copy of a real parcel
//! with two tickets spoiled, say, while a third operator is down. If newcomers were refused for want of room, such junk
//! would lock out every meter. So room is made by giving up on the oldest upload that a quorum has taken. Its readings
//! are safe with the operators, and their meters need only ask again for the receipts.

use super::active_upload::ActiveUpload;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Weak;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::Instant;

/// An upload's own state takes about as much memory as this many reports.
pub(super) const UPLOAD_PLACES: usize = 16;
/// An upload that takes this long to reach `f + 1` operators shows that the trouble is at this end.
const CONGESTED_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Capacity {
    /// One for each report in an unfinished upload, and [`UPLOAD_PLACES`] for each upload.
    places: AtomicUsize,
    /// When each upload left, until `f + 1` operators have taken it.
    leaving: Mutex<BTreeMap<u64, Instant>>,
    /// The unfinished uploads that a quorum has taken, by age.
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

    /// Frees a place. It fails only if all are held by reports that are still to reach the operators.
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
