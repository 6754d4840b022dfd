//! The disk.
//!
//! An open interval has a `ledger`, which is replayed after a restart, and a `spool` of reports. Both are
//! Commonware's checksummed journals. What outlives the interval goes to the [`Archive`].
//!
//! Damage is never an error here. What cannot be read is treated as missing, and is fetched again.

mod archive;
mod ledger;
mod register;
mod shelf;
mod spool;

pub use archive::{Archive, Held};
pub use ledger::records;
pub(crate) use ledger::{Ledger, Line};
pub(crate) use register::Register;
pub(crate) use spool::{Extent, Spool};

use commonware_runtime::Storage;
use gridsum_protocol::Interval;

/// A write that failed, most often for lack of room.
#[derive(Debug, thiserror::Error)]
#[error("cannot write to the data folder ({0}); nothing is acked until it has room and works again")]
pub struct StoreError(String);

impl From<commonware_runtime::Error> for StoreError {
    fn from(error: commonware_runtime::Error) -> Self {
        Self(error.to_string())
    }
}

impl From<commonware_storage::journal::Error> for StoreError {
    fn from(error: commonware_storage::journal::Error) -> Self {
        Self(error.to_string())
    }
}

/// One of an interval's folders.
#[derive(Clone, Copy)]
pub(crate) enum Folder {
    Ledger,
    Spool,
    Votes,
}

impl Folder {
    pub fn name(self, interval: Interval) -> String {
        match self {
            Self::Ledger => format!("ledger-{interval}"),
            Self::Spool => format!("spool-{interval}"),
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
