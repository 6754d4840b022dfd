//! The disk.
//!
//! An open interval has a write-ahead log (`wal`), which is replayed after a restart, and a `report_log`. Both
//! have checksums. What outlives the interval goes to the [`Archive`], for as long as `retention` says.
//!
//! Damage is never an error here: bytes that were read and are wrong are treated as missing, and are fetched again.
//! Two things look like damage and are not: a system that refuses a read or a write, and a sound file from a newer
//! program. Both are errors, and neither may cost a byte of what is there or make the worker forget that it has it.

mod amendments;
mod archive;
pub(crate) mod archive_writer;
mod evidence;
mod files;
mod interval_store;
pub(crate) mod io;
mod late;
mod lists;
mod report_log;
mod reports;
pub(crate) mod retention;
pub(crate) mod room;
mod shared_file;
mod totals;
mod wal;

pub(crate) use amendments::{AmendmentStore, PendingRecord};
pub use archive::Archive;
pub(crate) use evidence::{EVIDENCE_PER_INTERVAL_MAX, merge_evidence};
pub use gridsum_public::Held;
pub(crate) use interval_store::IntervalStore;
pub(crate) use lists::list_path;
pub use lists::{Lists, NoList};
pub(crate) use report_log::{Extent, ReportLog};
pub(crate) use totals::{names_path, totals_path};
pub use wal::records;
pub(crate) use wal::{WalEntry, WriteAheadLog};

use commonware_runtime::Storage;
use gridsum_protocol::Interval;
use gridsum_protocol::wire::DecodeError;

/// A folder that has one empty file if the data folder was taken over from format 2.
pub(crate) const FROM_FORMAT_2: &str = "from-format-2";

/// Why the disk cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// Most often for lack of room.
    #[error("cannot write to the data folder ({0}); nothing is acked until it has room and works again")]
    Failed(String),
    /// The runtime refuses a file whose sync has failed for as long as the process lasts, since nothing says what
    /// reached the disk.
    #[error("cannot write to the data folder ({0}); nothing is acked until it has room and works again")]
    SyncFailed(String),
    /// The system refused a read, which says nothing about what the file holds.
    #[error("cannot read the data folder ({0}); nothing is taken for lost, and it will be tried again")]
    Unreadable(String),
    /// A file is sound, but of an unknown version.
    #[error("{0} in the data folder is from another program, and is left as it is: {1}")]
    Foreign(String, DecodeError),
}

impl StoreError {
    fn unreadable(error: impl std::fmt::Display) -> Self {
        Self::Unreadable(error.to_string())
    }
}

impl From<commonware_runtime::Error> for StoreError {
    fn from(error: commonware_runtime::Error) -> Self {
        match error {
            commonware_runtime::Error::BlobSyncFailed(..) => Self::SyncFailed(error.to_string()),
            _ => Self::Failed(error.to_string()),
        }
    }
}

impl From<commonware_storage::journal::Error> for StoreError {
    fn from(error: commonware_storage::journal::Error) -> Self {
        match error {
            commonware_storage::journal::Error::Runtime(error) => error.into(),
            _ => Self::Failed(error.to_string()),
        }
    }
}

/// Whether the fault is in a journal's bytes, and not in a system that is short of room or of open files.
pub(crate) fn is_damage(error: &commonware_storage::journal::Error) -> bool {
    let commonware_storage::journal::Error::Runtime(error) = error else { return true };
    is_file_damage(error)
}

/// The same for a plain file.
fn is_file_damage(error: &commonware_runtime::Error) -> bool {
    use commonware_runtime::Error::*;
    if let Io(error) = error {
        return error.kind() == std::io::ErrorKind::UnexpectedEof;
    }
    matches!(
        error,
        PartitionCorrupt(_)
            | BlobCorrupt(..)
            | BlobInsufficientLength
            | BlobLayoutMismatch { .. }
            | BlobVersionMismatch { .. }
            | InvalidChecksum
            | OffsetOverflow
    )
}

/// One of an interval's folders. Their names are part of the data folder's format.
#[derive(Clone, Copy)]
pub(crate) enum RoundFolder {
    Wal,
    Reports,
    Votes,
}

impl RoundFolder {
    pub fn name(self, interval: Interval) -> String {
        match self {
            Self::Wal => format!("ledger-{interval}"),
            Self::Reports => format!("spool-{interval}"),
            Self::Votes => format!("votes-{interval}"),
        }
    }

    pub async fn exists(self, storage: &impl Storage, interval: Interval) -> Result<bool, StoreError> {
        Ok(!files::scan(storage, &self.name(interval)).await?.is_empty())
    }

    pub async fn remove(self, storage: &impl Storage, interval: Interval) -> Result<(), StoreError> {
        match storage.remove(&self.name(interval), None).await {
            Ok(()) | Err(commonware_runtime::Error::PartitionMissing(_)) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}

/// Each interval has its own journals, so each journal has one section.
const SECTION: u64 = 0;
