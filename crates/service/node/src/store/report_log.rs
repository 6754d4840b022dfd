//! The report log: an append-only file of one interval's reports, which many jobs read at a time.
//!
//! Reports are written and read in *chunks* of up to 32. The file has no index. The write-ahead log records where each
//! chunk is.

use super::{RoundFolder, SECTION, StoreError, is_damage};
use crate::Runtime;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_storage::journal::segmented::glob::{Config, Glob};
use commonware_utils::NZUsize;
use futures::future::join_all;
use gridsum_aggregator::{Chunk, ChunkId};
use gridsum_protocol::Interval;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use tokio::sync::RwLock;

/// How many chunks one call of [`ReportLog::read`] reads concurrently.
const READS_AT_ONCE: usize = 24;

pub(crate) struct ReportLog<E: Runtime> {
    /// The file, as Commonware's journal of checksummed values that are read by offset. Its methods for writing consume
    /// it, and return it only if they succeed. So each write takes it out of this slot and puts it back, and a failed
    /// write leaves `None`.
    glob: RwLock<Option<Glob<E, Bytes>>>,
    chunks: Mutex<BTreeMap<ChunkId, ChunkPlace>>,
}

#[derive(Clone)]
enum ChunkPlace {
    /// On its way to the disk.
    Memory(Chunk),
    Disk(Extent),
}

/// Where in the report log's file a chunk is.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extent {
    offset: u64,
    size: u32,
}

impl<E: Runtime> ReportLog<E> {
    pub async fn open(context: E, interval: Interval) -> Result<Self, StoreError> {
        let config = Config {
            partition: RoundFolder::Reports.name(interval),
            compression: None,
            // The lengths that a chunk may have when it is read back.
            codec_config: (..=1 << 20).into(),
            write_buffer: NZUsize!(1 << 20),
        };
        let glob = match Glob::init(context.child("glob"), config.clone()).await {
            Ok(glob) => glob,
            Err(error) if !is_damage(&error) => return Err(error.into()),
            Err(error) => {
                tracing::warn!(interval, %error, "the report log is damaged; its reports will be fetched from peers");
                RoundFolder::Reports.remove(&context, interval).await?;
                Glob::init(context.child("fresh"), config).await?
            }
        };
        Ok(Self { glob: RwLock::new(Some(glob)), chunks: Mutex::default() })
    }

    /// Lets jobs read a chunk before it is written.
    pub fn stage(&self, id: ChunkId, chunk: Chunk) {
        self.chunks.lock().insert(id, ChunkPlace::Memory(chunk));
    }

    /// Whether a write has failed, after which nothing can be read.
    pub fn is_broken(&self) -> bool {
        self.glob.try_read().is_ok_and(|glob| glob.is_none())
    }

    /// Notes where a chunk is on disk.
    pub fn locate(&self, id: ChunkId, extent: Extent) {
        self.chunks.lock().insert(id, ChunkPlace::Disk(extent));
    }

    pub fn extent(&self, id: ChunkId) -> Option<Extent> {
        match self.chunks.lock().get(&id)? {
            ChunkPlace::Disk(extent) => Some(*extent),
            ChunkPlace::Memory(_) => None,
        }
    }

    pub async fn append(&self, id: ChunkId, chunk: &Chunk) -> Result<Extent, StoreError> {
        let mut slot = self.glob.write().await;
        let (glob, offset, size) = slot.take().ok_or_else(broken)?.append(SECTION, &chunk.0).await?;
        *slot = Some(glob);
        self.locate(id, Extent { offset, size });
        Ok(Extent { offset, size })
    }

    /// Syncs what has been appended. The lock is released before the disk is waited for, so readers are not held up.
    pub async fn sync(&self) -> Result<(), StoreError> {
        let mut slot = self.glob.write().await;
        let (glob, synced) = slot.take().ok_or_else(broken)?.start_sync(SECTION).await?;
        *slot = Some(glob);
        drop(slot);
        Ok(synced.await?)
    }

    /// Reads the chunk at an extent. Returns `None` if it is damaged.
    pub async fn read_extent(&self, Extent { offset, size }: Extent) -> Result<Option<Chunk>, StoreError> {
        match self.glob.read().await.as_ref().ok_or_else(broken)?.get(SECTION, offset, size).await {
            Ok(bytes) => Ok(Some(Chunk(bytes))),
            Err(error) if is_damage(&error) => Ok(None),
            Err(error) => Err(StoreError::unreadable(error)),
        }
    }

    /// Reads these chunks, and leaves out those that are damaged.
    pub async fn read(
        &self,
        ids: impl IntoIterator<Item = ChunkId>,
    ) -> Result<BTreeMap<ChunkId, Chunk>, StoreError> {
        let ids: Vec<_> = ids.into_iter().collect();
        let mut chunks = BTreeMap::new();
        for ids in ids.chunks(READS_AT_ONCE) {
            for (id, read) in ids.iter().zip(join_all(ids.iter().map(|id| self.read_one(*id))).await) {
                chunks.extend(read?.map(|chunk| (*id, chunk)));
            }
        }
        Ok(chunks)
    }

    async fn read_one(&self, id: ChunkId) -> Result<Option<Chunk>, StoreError> {
        let place = self.chunks.lock().get(&id).cloned();
        match place {
            None => Ok(None),
            Some(ChunkPlace::Memory(chunk)) => Ok(Some(chunk)),
            Some(ChunkPlace::Disk(extent)) => self.read_extent(extent).await,
        }
    }
}

fn broken() -> StoreError {
    StoreError::Failed("an earlier write to the report log failed".into())
}
