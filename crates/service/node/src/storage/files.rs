//! Folders that hold one file for each interval, named by its number.

use super::{StoreError, is_file_damage};
use commonware_runtime::{Blob, Error, ReadOptions, Storage};
use gridsum_protocol::Interval;
use gridsum_protocol::wire::DecodeError;
use gridsum_public::{Damage, ReadAt};
use std::collections::BTreeSet;

/// Why a file could not be read.
#[derive(Debug, thiserror::Error)]
pub(super) enum FileReadError {
    #[error(transparent)]
    Disk(#[from] Error),
    #[error(transparent)]
    Format(#[from] DecodeError),
}

impl From<Damage> for FileReadError {
    fn from(damage: Damage) -> Self {
        match damage {
            Damage::Short => Self::Disk(Error::BlobInsufficientLength),
            Damage::Checksum => Self::Disk(Error::InvalidChecksum),
            Damage::Format(error) => Self::Format(error),
        }
    }
}

impl FileReadError {
    /// Whether the system refused the read, so that the file may well be sound.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Disk(error) if !is_file_damage(error))
    }
}

/// A file in blocks.
pub(super) struct BlobFile<B>(pub B);

impl<B: Blob> ReadAt for BlobFile<B> {
    type Error = FileReadError;

    async fn read_at(&self, offset: u64, length: usize) -> Result<Vec<u8>, FileReadError> {
        Ok(self.0.read_at(offset, length, ReadOptions::default()).await?.coalesce().as_ref().to_vec())
    }
}

pub(super) fn note_damage(folder: &str, interval: Interval, error: &FileReadError) {
    tracing::warn!(store = folder, interval, %error, "a file is damaged, and is treated as missing");
}

/// The intervals that have a file.
pub(super) async fn scan(storage: &impl Storage, folder: &str) -> Result<BTreeSet<Interval>, StoreError> {
    let files = match storage.scan(folder).await {
        Err(Error::PartitionMissing(_)) => Vec::new(),
        files => files.map_err(StoreError::unreadable)?,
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

/// The error for a file that is sound but of an unknown version, and so must not be written over.
pub(super) fn foreign(folder: &str, interval: Interval, version: u8) -> StoreError {
    StoreError::Foreign(format!("{folder}/{interval:016x}"), DecodeError::Version(version))
}
