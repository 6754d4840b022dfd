//! An interval's write-ahead log: the records of its round, in order.

use super::report_log::Extent;
use super::{RoundFolder, SECTION, StoreError, is_damage};
use crate::Runtime;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_runtime::ReadOptions;
use commonware_runtime::buffer::paged::CacheRef;
use commonware_storage::journal::Error;
use commonware_storage::journal::segmented::variable::{Config, Journal};
use commonware_utils::{NZU16, NZUsize};
use gridsum_aggregator::message::MESSAGE_BYTES_MAX;
use gridsum_aggregator::{ChunkId, Record};
use gridsum_protocol::wire::DecodeError;
use gridsum_protocol::{Hash, Interval, wire};

/// An open write-ahead log. Each write consumes it, and returns it only on success, since after a failure only opening
/// it again shows what reached the disk.
pub(crate) struct WriteAheadLog<E: Runtime>(Journal<E, Bytes>);

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum WalEntry {
    Record(Record),
    /// Where in the report log a chunk is.
    Chunk(ChunkId, Extent),
}

impl WalEntry {
    pub fn digest(&self) -> Hash {
        wire::digest("gridsum/1 log entry", self)
    }
}

impl<E: Runtime> WriteAheadLog<E> {
    /// Opens the write-ahead log, and calls `read` with each entry. A damaged log is cut off at the first damage, so
    /// that it is like that of an old disk.
    pub async fn open(
        context: E,
        interval: Interval,
        mut read: impl FnMut(WalEntry),
    ) -> Result<Self, StoreError> {
        let config = Config {
            partition: RoundFolder::Wal.name(interval),
            compression: None,
            codec_config: (..=MESSAGE_BYTES_MAX).into(),
            page_cache: CacheRef::new(NZU16!(16_372), NZUsize!(2)),
            write_buffer: NZUsize!(1 << 18),
        };
        let mut sound = 0;
        let journal = match replay(context.child("journal"), config.clone(), &mut read, &mut sound).await {
            Ok(Ok(journal)) => journal,
            Ok(Err(version)) => return Err(StoreError::Foreign(config.partition, version)),
            Err(error) if !is_damage(&error) => return Err(error.into()),
            Err(error) => {
                tracing::warn!(interval, %error, "the write-ahead log is damaged; the rest will be fetched from peers");
                if sound == 0 {
                    RoundFolder::Wal.remove(&context, interval).await?;
                }
                let repaired = Journal::init_at_most(context.child("repaired"), config, SECTION, sound).await;
                // If the repair fails too, the entries that `read` was given are no longer on disk. So the log is
                // removed and the error returned, lest the round go on from them.
                if repaired.as_ref().is_err_and(is_damage) {
                    RoundFolder::Wal.remove(&context, interval).await?;
                }
                repaired?
            }
        };
        // What was read may have been written, but never synced, by a round that failed.
        Ok(Self(journal.sync_all().await?))
    }

    pub async fn append(self, entry: &WalEntry) -> Result<Self, StoreError> {
        Ok(Self(self.0.append(SECTION, &wire::encode_versioned(entry).into()).await?.0))
    }

    pub async fn sync(self) -> Result<Self, StoreError> {
        Ok(Self(self.0.sync(SECTION).await?))
    }
}

/// Reads the records of an interval that no worker has open.
pub async fn records<E: Runtime>(context: E, interval: Interval) -> Result<Vec<Record>, StoreError> {
    let mut records = Vec::new();
    let keep = |entry| records.extend(if let WalEntry::Record(record) = entry { Some(record) } else { None });
    WriteAheadLog::open(context, interval, keep).await?;
    Ok(records)
}

/// Calls `read` with each entry, and keeps `sound` at the offset where the last good one ends. The inner error is for
/// an entry of another version.
async fn replay<E: Runtime>(
    context: E,
    config: Config<<Bytes as commonware_codec::Read>::Cfg>,
    read: &mut impl FnMut(WalEntry),
    sound: &mut u64,
) -> Result<Result<Journal<E, Bytes>, DecodeError>, Error> {
    let journal = Journal::<E, Bytes>::init(context, config).await?;
    let mut entries = journal.replay(SECTION, 0, NZUsize!(1 << 20), ReadOptions::default()).await?;
    while let Some(entry) = entries.next().await {
        let (_, offset, size, bytes) = entry?;
        match wire::decode_versioned(&bytes) {
            Ok(entry) => read(entry),
            Err(error @ DecodeError::Version(_)) => return Ok(Err(error)),
            Err(error) => return Err(Error::Corruption(error.to_string())),
        }
        let framed = commonware_codec::EncodeSize::encode_size(&commonware_codec::varint::UInt(size)) as u64;
        *sound = offset + framed + u64::from(size);
    }
    entries.finish().map(Ok)
}
