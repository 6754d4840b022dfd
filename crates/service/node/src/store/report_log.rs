//! The report log: an append-only file of one interval's reports, which many jobs read at a time.
//!
//! Reports are kept in *chunks* of up to 32. In the file each is `length: varint || chunk || CRC-32C of both`. The file
//! has no index: the write-ahead log records where each chunk is.
//!
//! Chunks go to the system from the buffers in which they were packed, many with one call. Neighbours are read back with
//! one call too, since handing a read to another thread costs more than ten chunks' bytes.

use super::{RoundFolder, SECTION, StoreError, is_file_damage};
use crate::Runtime;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes, BytesMut};
use commonware_codec::{Decode, EncodeSize, Write};
use commonware_cryptography::{Crc32, Hasher};
use commonware_runtime::{Blob, Error, IoBuf, ReadOptions, WriteOptions};
use futures::future::try_join_all;
use gridsum_aggregator::{Chunk, ChunkId};
use gridsum_protocol::Interval;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::OnceLock;
use tokio::sync::Notify;

/// How many reads one caller has under way. With several, neither thread is woken for each.
const READS_AT_ONCE: usize = 8;
/// The most chunks in one call of the system, which is 1.4 MB.
const RUN_CHUNKS: usize = 128;
const CHECKSUM_BYTES: usize = 4;

pub(crate) struct ReportLog<E: Runtime> {
    folder: String,
    /// It is made when the first chunk is written.
    file: OnceLock<E::Blob>,
    /// Locked by whoever writes.
    storage: tokio::sync::Mutex<E>,
    index: Mutex<Index>,
    staged: Notify,
}

#[derive(Default)]
struct Index {
    extents: BTreeMap<ChunkId, Extent>,
    /// Where the next chunk goes.
    end: u64,
    /// The chunks that the file does not have yet, in order of their offsets.
    unwritten: VecDeque<(u64, Chunk)>,
}

/// Where in the report log's file a chunk is.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extent {
    offset: u64,
    size: u32,
}

impl<E: Runtime> ReportLog<E> {
    pub async fn open(storage: E, interval: Interval) -> Result<Self, StoreError> {
        let folder = RoundFolder::Reports.name(interval);
        let found = match storage.scan(&folder).await {
            Ok(files) if !files.is_empty() => storage.open(&folder, &SECTION.to_be_bytes()).await.map(Some),
            Ok(_) | Err(Error::PartitionMissing(_)) => Ok(None),
            Err(error) => Err(error),
        };
        let (file, end) = match found {
            Ok(found) => found.map(|(blob, size)| (blob.into(), size)).unwrap_or_default(),
            Err(error) if !is_file_damage(&error) => return Err(error.into()),
            Err(error) => {
                tracing::warn!(interval, %error, "the report log is damaged; its reports will be fetched from peers");
                RoundFolder::Reports.remove(&storage, interval).await?;
                Default::default()
            }
        };
        let index = Mutex::new(Index { end, ..Index::default() });
        Ok(Self { folder, file, storage: storage.into(), index, staged: Notify::new() })
    }

    /// Gives a new chunk its place in the file. Jobs can read it from now on.
    pub fn stage(&self, id: ChunkId, chunk: Chunk) {
        let index = &mut *self.index.lock();
        let (offset, size) = (index.end, (chunk.0.encode_size() + CHECKSUM_BYTES) as u32);
        index.end += u64::from(size);
        index.extents.insert(id, Extent { offset, size });
        index.unwritten.push_back((offset, chunk));
        if index.unwritten.len() == RUN_CHUNKS {
            self.staged.notify_one();
        }
    }

    /// Notes where an earlier run has put a chunk.
    pub fn locate(&self, id: ChunkId, extent: Extent) {
        self.index.lock().extents.insert(id, extent);
    }

    pub fn extent(&self, id: ChunkId) -> Option<Extent> {
        self.index.lock().extents.get(&id).copied()
    }

    /// Writes chunks as they pile up, and returns only if it cannot. So they leave the memory even while a sync takes long.
    pub async fn spill(&self) -> StoreError {
        loop {
            self.staged.notified().await;
            while self.index.lock().unwritten.len() >= RUN_CHUNKS {
                if let Err(error) = self.write().await {
                    return error;
                }
            }
        }
    }

    /// Writes and syncs every chunk that has been staged.
    pub async fn sync(&self) -> Result<(), StoreError> {
        self.write().await?;
        if let Some(file) = self.file.get() {
            file.sync().await?;
        }
        Ok(())
    }

    async fn write(&self) -> Result<(), StoreError> {
        let storage = self.storage.lock().await;
        let mut left = self.index.lock().unwritten.len();
        while left > 0 {
            let run = Vec::from_iter(self.index.lock().unwritten.range(..left.min(RUN_CHUNKS)).cloned());
            let file = match self.file.get() {
                Some(file) => file,
                None => {
                    let (blob, _) = storage.open(&self.folder, &SECTION.to_be_bytes()).await?;
                    self.file.get_or_init(|| blob)
                }
            };
            let frames = frame(run.iter().map(|(_, chunk)| chunk));
            file.write_at(run[0].0, frames, WriteOptions::default()).await?;
            self.index.lock().unwritten.drain(..run.len());
            left -= run.len();
        }
        Ok(())
    }

    /// Reads these chunks, and leaves out those that are damaged.
    pub async fn read(&self, ids: &[ChunkId]) -> Result<BTreeMap<ChunkId, Chunk>, StoreError> {
        let (mut chunks, mut written, mut extents) = (BTreeMap::new(), Vec::new(), Vec::new());
        {
            let Index { extents: known, unwritten, .. } = &*self.index.lock();
            for (&id, &extent) in ids.iter().filter_map(|id| known.get_key_value(id)) {
                if let Ok(place) = unwritten.binary_search_by_key(&extent.offset, |(offset, _)| *offset) {
                    chunks.insert(id, unwritten[place].1.clone());
                } else {
                    written.push(id);
                    extents.push(extent);
                }
            }
        }
        let read = self.read_extents(&extents).await?;
        chunks.extend(written.into_iter().zip(read).filter_map(|(id, chunk)| Some((id, chunk?))));
        Ok(chunks)
    }

    /// Reads the chunk at each extent. One that is damaged gives `None`.
    pub async fn read_extents(&self, extents: &[Extent]) -> Result<Vec<Option<Chunk>>, StoreError> {
        let runs = extents.chunk_by(|it, next| next.offset.checked_sub(it.offset) == Some(it.size.into()));
        let runs = Vec::from_iter(runs.flat_map(|run| run.chunks(RUN_CHUNKS)));
        let mut chunks = Vec::with_capacity(extents.len());
        for runs in runs.chunks(READS_AT_ONCE) {
            for (run, read) in runs.iter().zip(try_join_all(runs.iter().map(|run| self.read_run(run))).await?)
            {
                if let Some(mut bytes) = read {
                    chunks.extend(run.iter().map(|extent| unframe(bytes.split_to(extent.size as usize))));
                    continue;
                }
                // The file may end inside the run.
                for extent in run.chunks(1) {
                    chunks.push(self.read_run(extent).await?.and_then(unframe));
                }
            }
        }
        Ok(chunks)
    }

    /// The bytes of extents that follow one another, if the file has them all.
    async fn read_run(&self, run: &[Extent]) -> Result<Option<Bytes>, StoreError> {
        let Some(file) = self.file.get() else { return Ok(None) };
        let length = run.iter().map(|extent| extent.size as usize).sum();
        match file.read_at(run[0].offset, length, ReadOptions::default()).await {
            Ok(bytes) => Ok(Some(bytes.coalesce().freeze().into())),
            Err(error) if is_file_damage(&error) => Ok(None),
            Err(error) => Err(StoreError::unreadable(error)),
        }
    }
}

/// The chunks as the file has them. None is copied.
fn frame<'a>(chunks: impl ExactSizeIterator<Item = &'a Chunk>) -> Vec<IoBuf> {
    let mut parts = Vec::with_capacity(2 * chunks.len() + 1);
    let mut between = BytesMut::with_capacity(2 * CHECKSUM_BYTES * chunks.len());
    for Chunk(bytes) in chunks {
        let start = between.len();
        bytes.len().write(&mut between);
        let checksum = Crc32::hash(&[&between[start..], bytes]);
        parts.extend([between.split().freeze().into(), bytes.clone().into()]);
        between.put_slice(&checksum);
    }
    parts.push(between.freeze().into());
    parts
}

fn unframe(mut frame: Bytes) -> Option<Chunk> {
    let checksum = frame.split_off(frame.len().checked_sub(CHECKSUM_BYTES)?);
    let is_sound = Crc32::checksum(&frame).to_be_bytes() == checksum[..];
    Bytes::decode_cfg(frame, &(..).into()).ok().filter(|_| is_sound).map(Chunk)
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_runtime::{Runner, Supervisor, deterministic};
    use commonware_storage::journal::segmented::glob::{Config, Glob};
    use commonware_utils::NZUsize;
    use futures::FutureExt;

    type Log = ReportLog<deterministic::Context>;

    /// Their lengths take one, two and three bytes.
    fn chunk(id: ChunkId) -> Chunk {
        Chunk(vec![id as u8; [100, 11_008, 20_000][id as usize % 3]].into())
    }

    /// Which of the first chunks the log gives back. Each must be as it was written.
    async fn readable(log: &Log, count: ChunkId) -> Vec<ChunkId> {
        let chunks = log.read(&Vec::from_iter(0..count)).await.unwrap();
        assert!(chunks.iter().all(|(&id, read)| read.0 == chunk(id).0));
        chunks.into_keys().collect()
    }

    /// Data folders of format 3 were written through that journal.
    #[test]
    fn a_log_that_commonwares_glob_began_is_read_and_continued_in_the_same_format() {
        deterministic::Runner::default().start(async |context| {
            let config = Config {
                partition: RoundFolder::Reports.name(7),
                compression: None,
                codec_config: (..).into(),
                write_buffer: NZUsize!(1 << 20),
            };
            let open = || Glob::<_, Bytes>::init(context.child("glob"), config.clone());
            let (mut glob, mut extents) = (open().await.unwrap(), Vec::new());
            for id in 0..3 {
                let (offset, size);
                (glob, offset, size) = glob.append(SECTION, &chunk(id).0).await.unwrap();
                extents.push((id, Extent { offset, size }));
            }
            drop(glob.sync(SECTION).await.unwrap());

            let log = Log::open(context.child("log"), 7).await.unwrap();
            extents.into_iter().for_each(|(id, extent)| log.locate(id, extent));
            (3..6).for_each(|id| log.stage(id, chunk(id)));
            assert_eq!(readable(&log, 9).await, [0, 1, 2, 3, 4, 5]);
            log.sync().await.unwrap();
            assert_eq!(readable(&log, 9).await, [0, 1, 2, 3, 4, 5]);
            let extents = std::mem::take(&mut log.index.lock().extents);
            drop(log);

            let glob = open().await.unwrap();
            for (id, Extent { offset, size }) in extents {
                assert_eq!(glob.get(SECTION, offset, size).await.unwrap(), chunk(id).0);
            }
        });
    }

    #[test]
    fn a_wrong_byte_or_a_missing_end_costs_no_chunk_beside_it() {
        deterministic::Runner::default().start(async |context| {
            let log = Log::open(context, 7).await.unwrap();
            (0..6).for_each(|id| log.stage(id, chunk(id)));
            log.sync().await.unwrap();
            let (file, inside) = (log.file.get().unwrap(), |id| log.extent(id).unwrap().offset + 50);
            file.write_at(inside(1), vec![0xff], WriteOptions::default()).await.unwrap();
            assert_eq!(readable(&log, 6).await, [0, 2, 3, 4, 5]);
            file.resize(inside(4)).await.unwrap();
            assert_eq!(readable(&log, 6).await, [0, 2, 3]);
        });
    }

    #[test]
    fn chunks_leave_the_memory_without_a_sync_and_neighbours_are_read_together() {
        deterministic::Runner::default().start(async |context| {
            let (log, count) = (Log::open(context.child("log"), 7).await.unwrap(), 3 * RUN_CHUNKS as ChunkId);
            let mut spill = std::pin::pin!(log.spill());
            for id in 0..count {
                log.stage(id, chunk(id));
                assert!(spill.as_mut().now_or_never().is_none());
                assert!(log.index.lock().unwritten.len() < RUN_CHUNKS);
            }
            assert_eq!(readable(&log, count).await.len(), count as usize);
            let metrics = commonware_runtime::Metrics::encode(&context);
            assert!(metrics.contains("storage_reads_total 3\n"), "{metrics}");
        });
    }
}
