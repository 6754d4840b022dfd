//! The signed totals on disk. The public folder has links to these files, so an operator stores them once.

use super::StoreError;
use super::files::{BlobFile, FileReadError};
use super::interval_store::{IntervalStore, read_checksummed};
use crate::Runtime;
use crate::peers::TotalsPiece;
use commonware_runtime::{Blob, Error, Storage, WriteOptions};
use gridsum_protocol::totals::{Publication, SignedSummary};
use gridsum_protocol::{Hash, Interval, wire};
use gridsum_public::{EncodedTotals, NamesFile, ReadAt, TotalsFile};
use parking_lot::Mutex;
use std::path::{Path, PathBuf};

const FOLDER: &str = "totals";
const NAMES_FOLDER: &str = "names";

pub(super) struct TotalsStore<E> {
    pub files: IntervalStore<E>,
    /// The file of names that this run has last synced.
    synced_names: Mutex<Option<Hash>>,
}

/// What is known of a file without reading its statements.
pub(crate) struct TotalsHead {
    pub signed: SignedSummary,
    /// Which file has the districts' names. One of format 3 has its own.
    pub names: Option<Hash>,
    /// Whether it has the statements at all.
    pub is_whole: bool,
}

enum Opened<B> {
    Pieced(TotalsFile<BlobFile<B>>),
    /// Of format 3.
    Plain(Publication),
}

impl<E: Runtime> TotalsStore<E> {
    /// Checks the newest file, which is the one that a crash would tear, and that a newer program would write.
    pub async fn open(storage: E) -> Result<Self, StoreError> {
        let files = IntervalStore::open_unchecked(storage, FOLDER).await?;
        let store = Self { files, synced_names: Mutex::default() };
        if let Some(newest) = store.files.index(|intervals| intervals.last().copied()) {
            store.get(newest).await?;
            store.files.refuse_foreign(newest)?;
        }
        Ok(store)
    }

    /// Writes totals, or only their summary if they have no statements. A damaged file of names is mended on the way.
    pub async fn put(&self, totals: &Publication) -> Result<(), StoreError> {
        let EncodedTotals { totals: bytes, names, names_digest } = EncodedTotals::of(totals);
        let is_synced = self.synced_names.lock().take() == Some(names_digest);
        put_names(&*self.files.lock().await, names_digest, names, is_synced).await?;
        *self.synced_names.lock() = Some(names_digest);
        self.files.put_bytes(totals.interval(), [bytes.into()]).await
    }

    /// An interval's totals. They have no statements if only the summary is kept.
    pub async fn get(&self, interval: Interval) -> Result<Option<Publication>, StoreError> {
        let storage = self.files.lock().await;
        let read = async {
            match open(&*storage, interval).await? {
                Opened::Pieced(file) => {
                    let names = open_names(&*storage, file.names_digest()).await?;
                    file.publication(&names).await
                }
                Opened::Plain(totals) => Ok(totals),
            }
        };
        self.files.try_read(interval, read).await
    }

    pub async fn head(&self, interval: Interval) -> Result<Option<TotalsHead>, StoreError> {
        let storage = self.files.lock().await;
        let read = async {
            Ok(match open(&*storage, interval).await? {
                Opened::Pieced(it) => TotalsHead {
                    signed: it.signed().clone(),
                    names: Some(it.names_digest()),
                    is_whole: it.is_whole(),
                },
                Opened::Plain(totals) => TotalsHead { signed: totals.signed, names: None, is_whole: true },
            })
        };
        self.files.try_read(interval, read).await
    }

    /// As [`TotalsPiece::of`], but reads no other piece.
    pub async fn piece(&self, interval: Interval, index: u32) -> Result<Option<TotalsPiece>, StoreError> {
        let storage = self.files.lock().await;
        let read = async {
            let file = match open(&*storage, interval).await? {
                Opened::Pieced(file) => file,
                Opened::Plain(totals) => return Ok(Some(TotalsPiece::of(&totals, index))),
            };
            let Some(last) = file.piece_count().checked_sub(1) else { return Ok(None) };
            let (index, names) =
                (last.min(index as usize), open_names(&*storage, file.names_digest()).await?);
            let (statements, path) = (file.piece(&names, index).await?, file.path(index));
            Ok(Some(TotalsPiece { signed: file.signed().clone(), index: index as u32, statements, path }))
        };
        Ok(self.files.try_read(interval, read).await?.flatten())
    }
}

/// Where the real runtime keeps an interval's totals.
pub(crate) fn totals_path(data_dir: &Path, interval: Interval) -> PathBuf {
    data_dir.join(format!("store/{FOLDER}/{interval:016x}"))
}

/// Where it keeps a file of names.
pub(crate) fn names_path(data_dir: &Path, digest: Hash) -> PathBuf {
    data_dir.join(format!("store/{NAMES_FOLDER}/{digest}"))
}

async fn open<E: Runtime>(storage: &E, interval: Interval) -> Result<Opened<E::Blob>, FileReadError> {
    let name = interval.to_be_bytes();
    let (blob, size) = storage.open(FOLDER, &name).await?;
    match TotalsFile::open(BlobFile(blob), size).await {
        Err(error @ FileReadError::Disk(_)) if !error.is_refusal() => {}
        opened => return opened.map(Opened::Pieced),
    }
    read_checksummed(storage, FOLDER, interval, wire::decode).await.map(Opened::Plain)
}

async fn open_names<E: Runtime>(
    storage: &E,
    digest: Hash,
) -> Result<NamesFile<BlobFile<E::Blob>>, FileReadError> {
    let (blob, size) = storage.open(NAMES_FOLDER, &digest.0).await?;
    NamesFile::open(BlobFile(blob), size).await
}

async fn put_names(
    storage: &impl Storage,
    digest: Hash,
    bytes: Vec<u8>,
    is_synced: bool,
) -> Result<(), StoreError> {
    let is_there = async {
        let (blob, size) = storage.open(NAMES_FOLDER, &digest.0).await?;
        let file = BlobFile(blob);
        let is_same = size == bytes.len() as u64 && file.read_at(0, bytes.len()).await? == bytes;
        Ok::<_, FileReadError>(is_same.then_some(file.0))
    };
    match is_there.await {
        Ok(Some(_)) if is_synced => return Ok(()),
        // A run that was killed may have written it, and not synced it.
        Ok(Some(blob)) => return Ok(blob.sync().await?),
        // The runtime refuses a file for good once its sync has failed, so it must be replaced.
        Err(FileReadError::Disk(Error::BlobSyncFailed(..))) => {}
        Err(FileReadError::Disk(error)) if !super::is_file_damage(&error) => return Err(error.into()),
        Ok(None) | Err(_) => {}
    }
    storage.remove(NAMES_FOLDER, Some(&digest.0)).await?;
    let (blob, _) = storage.open(NAMES_FOLDER, &digest.0).await?;
    blob.write_at(0, bytes, WriteOptions::default()).await?;
    Ok(blob.sync().await?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{BlobVersion, Runner, deterministic};
    use std::ops::RangeInclusive;
    use std::sync::atomic::{AtomicBool, Ordering};

    /// Storage whose one file has failed a sync.
    struct Refusing<S> {
        storage: S,
        was_removed: AtomicBool,
    }

    impl<S: Storage> Storage for Refusing<S> {
        type Blob = S::Blob;

        async fn open_versioned(
            &self,
            folder: &str,
            name: &[u8],
            versions: RangeInclusive<BlobVersion>,
        ) -> Result<(S::Blob, u64, BlobVersion), Error> {
            let opened = self.storage.open_versioned(folder, name, versions).await;
            let full = std::io::Error::from(std::io::ErrorKind::StorageFull);
            match self.was_removed.load(Ordering::Relaxed) {
                true => opened,
                false => Err(Error::BlobSyncFailed(folder.into(), String::new(), full.into())),
            }
        }

        async fn remove(&self, folder: &str, name: Option<&[u8]>) -> Result<(), Error> {
            self.was_removed.store(true, Ordering::Relaxed);
            self.storage.remove(folder, name).await
        }

        async fn scan(&self, folder: &str) -> Result<Vec<Vec<u8>>, Error> {
            self.storage.scan(folder).await
        }
    }

    #[test]
    fn a_file_of_names_whose_sync_has_failed_is_written_anew() {
        deterministic::Runner::default().start(async |storage| {
            let (storage, digest) = (Refusing { storage, was_removed: false.into() }, Hash::default());
            put_names(&storage, digest, b"Abbey".to_vec(), false).await.unwrap();
            let (blob, _) = storage.open(NAMES_FOLDER, &digest.0).await.unwrap();
            assert_eq!(BlobFile(blob).read_at(0, 5).await.unwrap(), b"Abbey");
        });
    }
}
