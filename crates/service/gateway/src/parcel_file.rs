//! The parcels that no operator is known to have, kept across a restart.
//!
//! A meter on a thin link rests on a deferral, and its link has no room for all to send again. It checks a deferral that has
//! no tags some seconds later, and by then its parcel is in this file.

use gridsum_client::UploadTags;
use gridsum_os::files::Draft;
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::wire;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// How often the file is brought up to date. A parcel goes in once it has waited this long, so a gateway that is well writes
/// nothing.
const PERIOD: Duration = Duration::from_millis(500);

/// A file with the parcels that still lack `f + 1` operators' tags. While there are none, there is no file.
pub struct ParcelFile {
    path: PathBuf,
    /// If not, the file is kept only for what an earlier process has left in it.
    is_for_mesh: bool,
    /// Such a gateway's claim, until the last of those is done.
    borrowed: Mutex<Option<Claim>>,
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

/// Keeps other gateways from a file until it is dropped.
#[must_use = "hold it for as long as the gateway serves"]
pub struct Claim {
    _lock: Option<File>,
}

impl Claim {
    /// It is `None` if another gateway has the file. Where no lock can be made, as on a full disk, the gateway must still serve.
    fn take(path: &Path) -> Option<Self> {
        let path = path.with_added_extension("lock");
        let opened = File::options().append(true).create(true).open(&path).map_err(TryLockError::Error);
        match opened.and_then(|file| file.try_lock().map(|()| file)) {
            Ok(file) => Some(Self { _lock: Some(file) }),
            Err(TryLockError::WouldBlock) => None,
            Err(TryLockError::Error(error)) => {
                tracing::warn!(%error, "cannot lock {}", path.display());
                Some(Self { _lock: None })
            }
        }
    }
}

impl ParcelFile {
    /// For a mesh's gateway. It fails if another has the file for longer than `patience`.
    ///
    /// It is first written once the gateway serves. If that fails, the gateway logs it and goes on.
    pub fn claim(path: PathBuf, patience: Duration) -> anyhow::Result<(Self, Claim)> {
        let end = Instant::now() + patience;
        loop {
            if let Some(claim) = Claim::take(&path) {
                return Ok((Self { is_for_mesh: true, ..Self::only_left_over(path) }, claim));
            }
            anyhow::ensure!(
                Instant::now() < end,
                "another gateway uses {}; give each its own --handovers",
                path.display()
            );
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    /// For a gateway that keeps no parcels on disk. It takes over any that have been left here, and removes their file once
    /// operators have them.
    pub fn only_left_over(path: PathBuf) -> Self {
        let (borrowed, under_way, next, written, is_failing) = Default::default();
        Self { path, is_for_mesh: false, borrowed, under_way, next, written, is_failing }
    }

    /// What an earlier process has left.
    pub(crate) fn left_over(&self) -> Vec<Parcel> {
        if !self.is_for_mesh {
            let was_used = self.path.exists() || self.path.with_added_extension("lock").exists();
            let Some(claim) = was_used.then(|| Claim::take(&self.path)).flatten() else { return Vec::new() };
            *self.borrowed.lock() = Some(claim);
        }
        self.read()
    }

    /// Unlike writing an empty list, this works on a full disk.
    fn remove(&self) -> io::Result<()> {
        std::fs::remove_file(&self.path)
            .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) })
    }

    fn read(&self) -> Vec<Parcel> {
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
        if !self.is_for_mesh && self.borrowed.lock().is_none() {
            return;
        }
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
            if parcels.is_empty() {
                self.remove()?;
            } else {
                let bytes = wire::encode_versioned(&Vec::from_iter(parcels.iter().map(Parcel::encode)));
                Draft::with(&self.path, 0o600, &bytes).and_then(Draft::replace)?;
            }
            *written = Some(numbers);
        }
        self.borrowed.lock().take_if(|_| parcels.is_empty());
        Ok(())
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.0.under_way.lock().remove(&self.1);
    }
}
