//! An interval's ledger: the records of its round, in order.

use super::spool::Extent;
use super::{Folder, SECTION, StoreError, is_damage};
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
use gridsum_protocol::{Interval, wire};

/// A write that fails takes the ledger with it: only opening it again says what reached the disk.
pub(crate) struct Ledger<E: Runtime>(Journal<E, Bytes>);

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Line {
    Record(Record),
    /// Where in the spool a chunk is.
    Chunk(ChunkId, Extent),
}

impl<E: Runtime> Ledger<E> {
    /// Opens the ledger and reads it out. It is cut off at the first damage, which makes it an old disk.
    pub async fn open(
        context: E,
        interval: Interval,
        mut read: impl FnMut(Line),
    ) -> Result<Self, StoreError> {
        let config = Config {
            partition: Folder::Ledger.name(interval),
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
                tracing::warn!(interval, %error, "the ledger is damaged; the rest will be fetched from peers");
                if sound == 0 {
                    Folder::Ledger.remove(&context, interval).await?;
                }
                let repaired = Journal::init_at_most(context.child("repaired"), config, SECTION, sound).await;
                // What was read out is then no longer on disk, so the round must not go on from it.
                if repaired.as_ref().is_err_and(is_damage) {
                    Folder::Ledger.remove(&context, interval).await?;
                }
                repaired?
            }
        };
        // What was read may have been written, but never synced, by a round that failed.
        Ok(Self(journal.sync_all().await?))
    }

    pub async fn append(self, line: &Line) -> Result<Self, StoreError> {
        Ok(Self(self.0.append(SECTION, &wire::encode_versioned(line).into()).await?.0))
    }

    pub async fn sync(self) -> Result<Self, StoreError> {
        Ok(Self(self.0.sync(SECTION).await?))
    }
}

/// Reads the records of an interval that no worker has open.
pub async fn records<E: Runtime>(context: E, interval: Interval) -> Result<Vec<Record>, StoreError> {
    let mut records = Vec::new();
    let keep = |line| records.extend(if let Line::Record(record) = line { Some(record) } else { None });
    Ledger::open(context, interval, keep).await?;
    Ok(records)
}

/// Keeps `sound` at the end of the last line that was read. The inner error is a line of another version.
async fn replay<E: Runtime>(
    context: E,
    config: Config<<Bytes as commonware_codec::Read>::Cfg>,
    read: &mut impl FnMut(Line),
    sound: &mut u64,
) -> Result<Result<Journal<E, Bytes>, DecodeError>, Error> {
    let journal = Journal::<E, Bytes>::init(context, config).await?;
    let mut lines = journal.replay(SECTION, 0, NZUsize!(1 << 20), ReadOptions::default()).await?;
    while let Some(line) = lines.next().await {
        let (_, offset, size, bytes) = line?;
        match wire::decode_versioned(&bytes) {
            Ok(line) => read(line),
            Err(error @ DecodeError::Version(_)) => return Ok(Err(error)),
            Err(error) => return Err(Error::Corruption(error.to_string())),
        }
        let framed = commonware_codec::EncodeSize::encode_size(&commonware_codec::varint::UInt(size)) as u64;
        *sound = offset + framed + u64::from(size);
    }
    lines.finish().map(Ok)
}
