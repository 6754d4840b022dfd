//! A folder of files, one for each interval, each written whole.

use super::files::FileReadError;
use super::{StoreError, files};
use crate::Runtime;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_runtime::{Blob, Error, ReadOptions, WriteOptions};
use gridsum_protocol::wire::DecodeError;
use gridsum_protocol::{Interval, wire};
use std::collections::{BTreeMap, BTreeSet};
use tokio::sync::{Mutex, MutexGuard};

/// A checksummed file for each interval. Each starts with the hash of the rest, so one that is torn or damaged reads as
/// absent.
pub(crate) struct IntervalStore<E> {
    /// Locked while a file is open, since the runtime allows one handle to each.
    storage: Mutex<E>,
    name: &'static str,
    intervals: parking_lot::Mutex<BTreeSet<Interval>>,
    /// Sound files of an unknown version, with that version. They are never written over.
    foreign: parking_lot::Mutex<BTreeMap<Interval, u8>>,
}

impl<E: Runtime> IntervalStore<E> {
    /// Opens the folder, and checks its newest file. That is the one which a crash would have torn, or which a newer
    /// program would have written.
    pub async fn open(storage: E, name: &'static str) -> Result<Self, StoreError> {
        let store = Self::open_unchecked(storage, name).await?;
        if let Some(newest) = store.index(|intervals| intervals.last().copied()) {
            store.read(newest, |_| Ok(())).await?;
            store.refuse_foreign(newest)?;
        }
        Ok(store)
    }

    /// Opens a folder whose files have a format of the caller's own.
    pub(super) async fn open_unchecked(storage: E, name: &'static str) -> Result<Self, StoreError> {
        let intervals = files::scan(&storage, name).await?.into();
        Ok(Self { storage: Mutex::new(storage), name, intervals, foreign: Default::default() })
    }

    /// Whoever opens a file must hold this meanwhile.
    pub(super) async fn lock(&self) -> MutexGuard<'_, E> {
        self.storage.lock().await
    }

    pub fn has(&self, interval: Interval) -> bool {
        self.intervals.lock().contains(&interval)
    }

    /// Looks at the intervals that have a file.
    pub fn index<T>(&self, look: impl FnOnce(&BTreeSet<Interval>) -> T) -> T {
        look(&self.intervals.lock())
    }

    /// The intervals that have a file in the folder, whether or not that is sound.
    pub async fn scan(&self) -> Result<BTreeSet<Interval>, StoreError> {
        files::scan(&*self.storage.lock().await, self.name).await
    }

    pub async fn put(
        &self,
        interval: Interval,
        value: &(impl BorshSerialize + Sync),
    ) -> Result<(), StoreError> {
        let bytes = Bytes::from(wire::encode_versioned(value));
        let checksum = Bytes::copy_from_slice(blake3::hash(&bytes).as_bytes());
        self.put_bytes(interval, [checksum, bytes]).await
    }

    /// Writes a file that consists of these parts.
    pub(super) async fn put_bytes<const N: usize>(
        &self,
        interval: Interval,
        parts: [Bytes; N],
    ) -> Result<(), StoreError> {
        self.refuse_foreign(interval)?;
        let storage = self.storage.lock().await;
        self.delete(&storage, interval).await?;
        let (file, _) = storage.open(self.name, &interval.to_be_bytes()).await?;
        let mut size = 0;
        for part in parts {
            let length = part.len() as u64;
            file.write_at(size, part, WriteOptions::default()).await?;
            size += length;
        }
        file.sync().await?;
        self.intervals.lock().insert(interval);
        Ok(())
    }

    /// Reads an interval's file. If it is damaged, it leaves the index, so that it is fetched again. If the system
    /// refuses the read, that is an error, and it stays.
    pub async fn get<T: BorshDeserialize>(&self, interval: Interval) -> Result<Option<T>, StoreError> {
        self.read(interval, wire::decode).await
    }

    async fn read<T>(
        &self,
        interval: Interval,
        decode: fn(&[u8]) -> Result<T, DecodeError>,
    ) -> Result<Option<T>, StoreError> {
        let storage = self.storage.lock().await;
        self.try_read(interval, read_checksummed(&*storage, self.name, interval, decode)).await
    }

    /// Runs a read of an interval's file, if there is one, and treats a failure as [`Self::get`] does.
    pub(super) async fn try_read<T>(
        &self,
        interval: Interval,
        read: impl Future<Output = Result<T, FileReadError>>,
    ) -> Result<Option<T>, StoreError> {
        if !self.has(interval) {
            return Ok(None);
        }
        match read.await {
            Ok(value) => return Ok(Some(value)),
            Err(error) if error.is_refusal() => return Err(StoreError::unreadable(error)),
            Err(FileReadError::Format(DecodeError::Version(version))) => {
                self.foreign.lock().insert(interval, version);
            }
            Err(error) => files::note_damage(self.name, interval, &error),
        }
        self.intervals.lock().remove(&interval);
        Ok(None)
    }

    pub(super) fn refuse_foreign(&self, interval: Interval) -> Result<(), StoreError> {
        let Some(version) = self.foreign.lock().get(&interval).copied() else { return Ok(()) };
        Err(files::foreign(self.name, interval, version))
    }

    pub async fn remove(&self, interval: Interval) -> Result<(), StoreError> {
        self.delete(&*self.storage.lock().await, interval).await
    }

    pub async fn remove_if(&self, is_old: impl Fn(Interval) -> bool) -> Result<(), StoreError> {
        for interval in self.index(Clone::clone).into_iter().filter(|interval| is_old(*interval)) {
            self.remove(interval).await?;
        }
        Ok(())
    }

    async fn delete(&self, storage: &E, interval: Interval) -> Result<(), StoreError> {
        self.intervals.lock().remove(&interval);
        files::remove(storage, self.name, interval).await
    }
}

/// Reads a file that [`IntervalStore::put`] wrote.
pub(super) async fn read_checksummed<T>(
    storage: &impl Runtime,
    folder: &str,
    interval: Interval,
    decode: fn(&[u8]) -> Result<T, DecodeError>,
) -> Result<T, FileReadError> {
    let (file, size) = storage.open(folder, &interval.to_be_bytes()).await?;
    let bytes = file.read_at(0, size as usize, ReadOptions::default()).await?.coalesce();
    match bytes.as_ref().split_first_chunk::<{ blake3::OUT_LEN }>() {
        Some((checksum, value)) if blake3::hash(value) == *checksum => {
            Ok(decode(wire::after_version(value)?)?)
        }
        _ => Err(FileReadError::Disk(Error::InvalidChecksum)),
    }
}
