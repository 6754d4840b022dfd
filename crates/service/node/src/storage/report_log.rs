//! The report log: an append-only file of one interval's reports, which many jobs read at a time.
//!
//! Reports are kept in *chunks* of up to 32. In the file each is `length: varint || chunk || CRC-32C of both`. The file
//! has no index: the write-ahead log records where each chunk is.
//!
//! Chunks go to the system from the buffers in which they were packed, many with one call. Neighbours are read back with
//! one call too. A job checks each report against its id, so it needs no checksum, and can be given a part of a chunk.

use super::shared_file::SharedFile;
use super::{RoundFolder, SECTION, StoreError, is_file_damage};
use crate::Runtime;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{BufMut, Bytes, BytesMut};
use commonware_codec::{Decode, EncodeSize, Write};
use commonware_cryptography::{Crc32, Hasher};
use commonware_runtime::{Blob, Error, IoBuf, WriteOptions};
use gridsum_aggregator::{Chunk, ChunkId};
use gridsum_protocol::Interval;
use parking_lot::Mutex;
use std::collections::{BTreeMap, VecDeque};
use std::sync::OnceLock;
use tokio::sync::Notify;

/// So many chunks, or 1.4 MB, are the most in one read, and are written without waiting for a sync.
const RUN_CHUNKS: usize = 128;
/// The most in one write. On a busy machine each write waits milliseconds for its threads, so it must catch up by as much.
const WRITE_CHUNKS_MAX: usize = 1024;
/// A read takes in a gap of up to this many bytes, which costs less than another call.
const GAP_BYTES_MAX: u64 = 2048;
const CHECKSUM_BYTES: usize = 4;
const FRAMING_BYTES_MAX: usize = 3 + CHECKSUM_BYTES;

pub(crate) struct ReportLog<E: Runtime> {
    folder: String,
    /// It is made when the first chunk is written.
    file: OnceLock<SharedFile<E::Blob>>,
    /// Locked by whoever writes.
    storage: tokio::sync::Mutex<E>,
    index: Mutex<Index>,
    staged: Notify,
}

#[derive(Default)]
struct Index {
    /// Where each chunk is, and its [stride](Chunk::stride) if it has one and this run has written it.
    places: BTreeMap<ChunkId, (Extent, Option<u32>)>,
    /// Where the next chunk goes.
    end: u64,
    /// The chunks that the file does not have yet, in order.
    unwritten: VecDeque<(ChunkId, Chunk)>,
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
            Ok(files) if !files.is_empty() => {
                SharedFile::open(&storage, &folder, &SECTION.to_be_bytes()).await.map(Some)
            }
            Ok(_) | Err(Error::PartitionMissing(_)) => Ok(None),
            Err(error) => Err(error),
        };
        let (file, end) = match found {
            Ok(found) => found.map(|(file, size)| (file.into(), size)).unwrap_or_default(),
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

    /// Gives the next chunk its place in the file. Jobs can read it from now on.
    pub fn stage(&self, id: ChunkId, chunk: Chunk) {
        let index = &mut *self.index.lock();
        let (offset, size) = (index.end, (chunk.0.encode_size() + CHECKSUM_BYTES) as u32);
        index.end += u64::from(size);
        index.places.insert(id, (Extent { offset, size }, None));
        index.unwritten.push_back((id, chunk));
        if index.unwritten.len() == RUN_CHUNKS {
            self.staged.notify_one();
        }
    }

    /// Notes where an earlier run has put a chunk.
    pub fn locate(&self, id: ChunkId, extent: Extent) {
        self.index.lock().places.insert(id, (extent, None));
    }

    pub fn extent(&self, id: ChunkId) -> Option<Extent> {
        self.index.lock().places.get(&id).map(|(extent, _)| *extent)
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
            file.blob.sync().await?;
        }
        Ok(())
    }

    async fn write(&self) -> Result<(), StoreError> {
        let storage = self.storage.lock().await;
        let mut left = self.index.lock().unwritten.len();
        while left > 0 {
            let run =
                Vec::from_iter(self.index.lock().unwritten.range(..left.min(WRITE_CHUNKS_MAX)).cloned());
            let file = match self.file.get() {
                Some(file) => file,
                None => {
                    let (file, _) = SharedFile::open(&*storage, &self.folder, &SECTION.to_be_bytes()).await?;
                    self.file.get_or_init(|| file)
                }
            };
            let offset = self.index.lock().places[&run[0].0].0.offset;
            let frames = frame(run.iter().map(|(_, chunk)| chunk));
            let strides = Vec::from_iter(run.iter().map(|(id, chunk)| (*id, chunk.stride())));
            file.blob.write_at(offset, frames, WriteOptions::default()).await?;
            let Index { places, unwritten, .. } = &mut *self.index.lock();
            for (id, stride) in strides {
                places.entry(id).and_modify(|place| place.1 = stride);
            }
            unwritten.drain(..run.len());
            left -= run.len();
        }
        Ok(())
    }

    /// Reads at least those reports of each chunk whose bits are set. What is known to be damaged is left out.
    ///
    /// On a real disk this blocks the thread, and is ready when first polled.
    pub async fn read(&self, wanted: &[(ChunkId, u32)]) -> Result<Vec<(ChunkId, Chunk)>, StoreError> {
        let (mut chunks, mut written, mut extents) = (Vec::new(), Vec::new(), Vec::new());
        {
            let Index { places, unwritten, .. } = &*self.index.lock();
            for &(id, members) in wanted {
                if let Ok(place) = unwritten.binary_search_by_key(&id, |(id, _)| *id) {
                    chunks.push(unwritten[place].clone());
                } else if let Some(&(whole, stride)) = places.get(&id) {
                    let part = stride.and_then(|stride| whole.part(stride, members));
                    written.push((id, part.map(|_| members.trailing_zeros())));
                    extents.push(part.unwrap_or(whole));
                }
            }
        }
        let read = written.into_iter().zip(self.read_bytes(&extents).await?);
        chunks.extend(read.filter_map(|((id, first), bytes)| match first {
            Some(first) => Some((id, Chunk::from_part(first, &bytes?))),
            None => Some((id, unframe(bytes?)?)),
        }));
        Ok(chunks)
    }

    /// Reads the whole chunk at each extent, in the same way. One that is damaged gives `None`.
    pub async fn read_extents(&self, extents: &[Extent]) -> Result<Vec<Option<Chunk>>, StoreError> {
        Ok(self.read_bytes(extents).await?.into_iter().map(|frame| unframe(frame?)).collect())
    }

    /// The bytes at each extent, if the file has them all.
    async fn read_bytes(&self, extents: &[Extent]) -> Result<Vec<Option<Bytes>>, StoreError> {
        let is_near = |it: &Extent, next: &Extent| next.offset.wrapping_sub(it.end()) <= GAP_BYTES_MAX;
        let mut read = Vec::with_capacity(extents.len());
        for run in Vec::from_iter(extents.chunk_by(is_near).flat_map(|run| run.chunks(RUN_CHUNKS))) {
            let start = run[0].offset;
            if let Some(bytes) = self.read_range(start, run[run.len() - 1].end()).await? {
                let within = |it: &Extent| (it.offset - start) as usize..(it.end() - start) as usize;
                read.extend(run.iter().map(|extent| Some(bytes.slice(within(extent)))));
                continue;
            }
            // The file may end inside the run.
            for extent in run {
                read.push(self.read_range(extent.offset, extent.end()).await?);
            }
        }
        Ok(read)
    }

    async fn read_range(&self, start: u64, end: u64) -> Result<Option<Bytes>, StoreError> {
        let Some(file) = self.file.get() else { return Ok(None) };
        match file.read(start, (end - start) as usize).await {
            Ok(bytes) => Ok(Some(bytes)),
            Err(error) if is_file_damage(&error) => Ok(None),
            Err(error) => Err(StoreError::unreadable(error)),
        }
    }
}

impl Extent {
    fn end(self) -> u64 {
        self.offset.saturating_add(self.size.into())
    }

    /// The part of a chunk from the first of these reports to the last, if that is at most half of it. A part must be copied.
    fn part(self, stride: u32, members: u32) -> Option<Self> {
        let stride = Some(stride).filter(|stride| *stride as usize > FRAMING_BYTES_MAX)?;
        let (count, first, after) =
            (self.size / stride, members.trailing_zeros(), members.checked_ilog2()? + 1);
        let start = self.end().checked_sub(CHECKSUM_BYTES as u64 + u64::from(count * stride))?;
        (after <= count && 2 * (after - first) <= count)
            .then(|| Self { offset: start + u64::from(first * stride), size: (after - first) * stride })
    }
}

/// The chunks as the file has them. None is copied.
fn frame<'a>(chunks: impl ExactSizeIterator<Item = &'a Chunk>) -> Vec<IoBuf> {
    let mut parts = Vec::with_capacity(2 * chunks.len() + 1);
    let mut between = BytesMut::with_capacity(FRAMING_BYTES_MAX * chunks.len());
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
mod tests;
