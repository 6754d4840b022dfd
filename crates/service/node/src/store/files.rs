//! Folders that hold one file for each interval, named by its number.

use super::StoreError;
use commonware_runtime::{Error, Storage};
use gridsum_protocol::Interval;
use gridsum_protocol::wire::DecodeError;
use std::collections::BTreeSet;

/// The intervals that have a file.
pub(super) async fn scan(storage: &impl Storage, folder: &str) -> Result<BTreeSet<Interval>, StoreError> {
    let files = match storage.scan(folder).await {
        Err(Error::PartitionMissing(_)) => Vec::new(),
        files => files?,
    };
    Ok(files.iter().filter_map(|file| Some(u64::from_be_bytes(*file.first_chunk()?))).collect())
}

/// Removes a file, if it is there.
pub(super) async fn remove(
    storage: &impl Storage,
    folder: &str,
    interval: Interval,
) -> Result<(), StoreError> {
    match storage.remove(folder, Some(&interval.to_be_bytes())).await {
        Ok(()) | Err(Error::PartitionMissing(_) | Error::BlobMissing(..)) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// The refusal to write over a sound file of an unknown version.
pub(super) fn foreign(folder: &str, interval: Interval, version: u8) -> StoreError {
    StoreError::Foreign(format!("{folder}/{interval:016x}"), DecodeError::Version(version))
}
