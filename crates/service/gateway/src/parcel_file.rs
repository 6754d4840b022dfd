//! The parcels that no operator is known to have, kept across a restart.
//!
//! A meter on a thin link rests on a deferral, and its link has no room for all to send again. It checks a deferral that has
//! no tags some seconds later, and by then its parcel is in this file.

use gridsum_client::UploadTags;
use gridsum_files::Draft;
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::wire;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// How often the file is brought up to date. A parcel goes in once it has waited this long, so a gateway that is well writes
/// nothing.
const PERIOD: Duration = Duration::from_millis(500);

/// A file with the parcels that still lack `f + 1` operators' tags.
pub struct ParcelFile {
    path: PathBuf,
    /// By their numbers, which rise as they come.
    under_way: Mutex<BTreeMap<u64, (Parcel, UploadTags)>>,
    next: AtomicU64,
    /// The numbers of those in the file, once this process has written it.
    written: Mutex<Option<Vec<u64>>>,
    /// Whether the last write failed, which has then been logged.
    is_failing: AtomicBool,
}

/// Keeps a parcel in the file until it is dropped.
pub(crate) struct Kept(Arc<ParcelFile>, u64);

impl ParcelFile {
    /// It is first written once the gateway serves. If that fails, the gateway logs it and goes on.
    pub fn new(path: PathBuf) -> Self {
        let (under_way, next, written, is_failing) = Default::default();
        Self { path, under_way, next, written, is_failing }
    }

    /// What an earlier process has left.
    pub(crate) fn read(&self) -> Vec<Parcel> {
        let read = || match std::fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            bytes => anyhow::Ok(wire::decode_versioned::<Vec<Vec<u8>>>(&bytes?)?),
        };
        let all = read().inspect_err(|error| tracing::warn!(%error, "cannot use {}", self.path.display()));
        all.into_iter().flatten().filter_map(|bytes| Parcel::decode(&bytes.into()).ok()).collect()
    }

    pub(crate) fn keep(self: &Arc<Self>, parcel: &Parcel, tags: &UploadTags) -> Kept {
        let number = self.next.fetch_add(1, Relaxed);
        self.under_way.lock().insert(number, (parcel.clone(), tags.clone()));
        Kept(self.clone(), number)
    }

    /// Keeps the file up to date, for ever.
    pub(crate) async fn run(self: &Arc<Self>) {
        loop {
            let before = self.next.load(Relaxed);
            tokio::time::sleep(PERIOD).await;
            self.save(before).await;
        }
    }

    /// Saves the parcels with lower numbers than this.
    pub(crate) async fn save(self: &Arc<Self>, before: u64) {
        let file = self.clone();
        let result = tokio::task::spawn_blocking(move || file.write(before)).await.unwrap_or(Ok(()));
        if let (false, Err(error)) = (self.is_failing.swap(result.is_err(), Relaxed), result) {
            tracing::error!(%error, "cannot write {}, so a restart would lose readings", self.path.display());
        }
    }

    fn write(&self, before: u64) -> io::Result<()> {
        let mut written = self.written.lock();
        let (numbers, parcels): (Vec<u64>, Vec<Parcel>) = (self.under_way.lock().range(..before))
            .filter(|(_, (_, tags))| tags.if_enough().is_empty())
            .map(|(number, (parcel, _))| (*number, parcel.clone()))
            .unzip();
        if written.is_none() {
            Draft::remove_abandoned(&self.path)?;
        }
        if written.as_ref() != Some(&numbers) {
            let bytes = wire::encode_versioned(&Vec::from_iter(parcels.iter().map(Parcel::encode)));
            Draft::with(&self.path, 0o600, &bytes).and_then(Draft::replace)?;
            *written = Some(numbers);
        }
        Ok(())
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.0.under_way.lock().remove(&self.1);
    }
}
