//! Bounds the memory that an uploader uses for reports from untrusted senders.
//!
//! Only the operators can tell a reading from junk, and some junk never gets a final answer. An example is a copy of a
//! real parcel with two tickets spoiled, while a third operator is down. If new reports were refused when memory is
//! full, such junk would lock out every meter. So the oldest upload that a quorum have received is evicted instead. Its
//! readings are safe with the operators, and their meters need only ask again for the receipts.
//!
//! While no quorum can be reached, no upload is safe. A report that is on time then takes the room of those whose cutoff
//! has passed, and after them of those that the reachable operators have.

use super::active_upload::ActiveUpload;
use gridsum_protocol::UnixMs;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Weak;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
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
    /// Those that `f + 1` operators have received, or all that can be reached.
    spread: Mutex<BTreeMap<u64, Weak<ActiveUpload>>>,
    /// All unfinished uploads, by their cutoffs and serial numbers.
    by_cutoff: Mutex<BTreeMap<(UnixMs, u64), Weak<ActiveUpload>>>,
    /// The latest cutoff that any upload has had.
    last_cutoff: AtomicU64,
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

    /// Whether reports that are on time may still come.
    pub fn expects_first_copies(&self, now: UnixMs) -> bool {
        now <= self.last_cutoff.load(Relaxed)
    }

    pub fn note_leaving(&self, serial: u64, cutoff: UnixMs) {
        self.last_cutoff.fetch_max(cutoff, Relaxed);
        self.leaving.lock().insert(serial, Instant::now());
    }

    pub fn note_begun(&self, serial: u64, cutoff: UnixMs, upload: Weak<ActiveUpload>) {
        self.by_cutoff.lock().insert((cutoff, serial), upload);
    }

    pub fn note_spread(&self, serial: u64, upload: Weak<ActiveUpload>) {
        self.spread.lock().insert(serial, upload);
    }

    pub fn note_left(&self, serial: u64) {
        self.leaving.lock().remove(&serial);
    }

    pub fn note_taken(&self, serial: u64, upload: Weak<ActiveUpload>) {
        self.taken.lock().insert(serial, upload);
    }

    pub fn vacate(&self, serial: u64, cutoff: UnixMs, reports: usize) {
        self.note_left(serial);
        self.taken.lock().remove(&serial);
        self.spread.lock().remove(&serial);
        self.by_cutoff.lock().remove(&(cutoff, serial));
        self.places.fetch_sub(reports + UPLOAD_PLACES, Relaxed);
    }

    pub fn evict_all(&self) {
        let all = std::mem::take(&mut *self.by_cutoff.lock());
        all.values().filter_map(Weak::upgrade).for_each(|upload| upload.give_up());
    }

    /// Evicts uploads until a place is free for a report with this cutoff. For one that is on time, it fails only if all
    /// places are held by others that are, and that are still on their first way to the operators.
    pub fn make(&self, places_max: usize, cutoff: UnixMs, now: UnixMs) -> Result<(), Full> {
        let oldest = |of: &Mutex<BTreeMap<_, _>>| of.lock().pop_first().map(|(_, upload)| upload);
        let overdue =
            || self.by_cutoff.lock().first_entry().filter(|it| it.key().0 < now).map(|it| it.remove());
        while self.places() >= places_max {
            let evicted: Weak<ActiveUpload> = match oldest(&self.taken) {
                None if now <= cutoff => overdue().or_else(|| oldest(&self.spread)).ok_or(Full)?,
                safe => safe.ok_or(Full)?,
            };
            evicted.upgrade().inspect(|upload| upload.give_up());
        }
        Ok(())
    }
}

/// The uploader holds all that it may, and the operators have yet to take any of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("too many reports are waiting to reach the operators")]
pub struct Full;
