//! The disk.
//!
//! An open interval has a write-ahead log (`wal`), which is replayed after a restart, and a `report_log`. Both
//! are Commonware's checksummed journals. What outlives the interval goes to the [`Archive`].
//!
//! Damage is never an error here. What cannot be read is treated as missing, and is fetched again. Two things
//! look like damage and are not: a disk that refuses a write, and a sound file from a newer program. Neither may
//! cost a byte of what is there.

mod amendments;
mod archive;
mod blocks;
mod files;
mod held;
mod interval_store;
mod list_file;
mod lists;
mod report_log;
mod reports;
pub(crate) mod votes;
mod wal;

pub(crate) use amendments::AmendmentStore;
pub use archive::Archive;
pub use held::Held;
pub use lists::{Lists, NoList};
pub(crate) use report_log::{Extent, ReportLog};
pub use wal::records;
pub(crate) use wal::{WalEntry, WriteAheadLog};

use commonware_runtime::Storage;
use gridsum_protocol::Interval;
use gridsum_protocol::wire::DecodeError;

/// Why the disk cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// Most often for lack of room.
    #[error("cannot write to the data folder ({0}); nothing is acked until it has room and works again")]
    Failed(String),
    /// A file is sound, but of an unknown version.
    #[error("{0} in the data folder is from another program, and is left as it is: {1}")]
    Foreign(String, DecodeError),
}

impl From<commonware_runtime::Error> for StoreError {
    fn from(error: commonware_runtime::Error) -> Self {
        Self::Failed(error.to_string())
    }
}

impl From<commonware_storage::journal::Error> for StoreError {
    fn from(error: commonware_storage::journal::Error) -> Self {
        Self::Failed(error.to_string())
    }
}

/// Whether the fault is in a journal's bytes, and not in a system that is short of room or of open files.
fn is_damage(error: &commonware_storage::journal::Error) -> bool {
    use commonware_runtime::Error::*;
    let commonware_storage::journal::Error::Runtime(error) = error else { return true };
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

    pub async fn exists(self, storage: &impl Storage, interval: Interval) -> bool {
        storage.scan(&self.name(interval)).await.is_ok_and(|files| !files.is_empty())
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
