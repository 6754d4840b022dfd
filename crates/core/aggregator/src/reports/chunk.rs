//! Reports on disk. A round remembers only where each one is, so a backlog costs disk and not memory.

use bytes::Bytes;
use gridsum_crypto::dealing::split_clue;
use gridsum_protocol::report::Stub;
use std::num::NonZeroU32;

/// The most reports in a chunk: few enough that reading a chunk for one report is cheap.
pub(crate) const CHUNK_REPORTS: usize = u32::BITS as usize;

/// Counts a round's chunks from 0.
pub type ChunkId = u32;

/// Reports, each behind its length as a `u16`. That covers its clue, if it [came with one](split_clue).
#[derive(Clone, Debug)]
pub struct Chunk(pub Bytes);

impl Chunk {
    pub(crate) fn new<'a>(reports: impl Iterator<Item = &'a [u8]> + Clone) -> Self {
        let mut bytes = Vec::with_capacity(reports.clone().map(|report| 2 + report.len()).sum());
        reports.for_each(|report| write(report, &mut bytes));
        Self(bytes.into())
    }

    /// The bytes of each report, shared with the chunk's.
    pub fn reports(&self) -> impl Iterator<Item = Bytes> {
        self.encoded().map(|report| self.0.slice_ref(report))
    }

    /// How far apart its reports begin, if they all have one length. That is so unless their classes differ, or only some have clues.
    pub fn stride(&self) -> Option<u32> {
        let length = self.0.first_chunk()?;
        let stride = 2 + usize::from(u16::from_le_bytes(*length));
        self.0.chunks(stride).all(|it| it.len() == stride && it.starts_with(length)).then_some(stride as u32)
    }

    /// Stands for a chunk of which only a part has been read, beginning with the report at `first`. Those before are empty.
    pub fn from_part(first: u32, part: &[u8]) -> Self {
        Self([&[0; 2 * CHUNK_REPORTS][..2 * first as usize], part].concat().into())
    }

    /// The stubs of some reports of each chunk, if all of them are there and well formed. A report is wanted if the bit at
    /// its position is set.
    pub fn stubs(chunks: &[(Self, u32)]) -> Option<Vec<Stub>> {
        let reports = Vec::from_iter(chunks.iter().flat_map(|(chunk, members)| chunk.select(*members)));
        let wanted: u32 = chunks.iter().map(|(_, members)| members.count_ones()).sum();
        Some(Stub::of_encoded(reports.into_iter().map(|it| split_clue(it).0)))
            .filter(|stubs| stubs.len() == wanted as usize)
    }

    /// The reports whose positions are the set bits of `members`.
    pub(super) fn select(&self, members: u32) -> impl Iterator<Item = &[u8]> + Clone {
        select(self.encoded(), members)
    }

    pub(crate) fn encoded(&self) -> impl Iterator<Item = &[u8]> + Clone {
        split(&self.0)
    }
}

/// What [`write()`] has written, as far as it is whole.
pub(crate) fn split(mut rest: &[u8]) -> impl Iterator<Item = &[u8]> + Clone {
    std::iter::from_fn(move || {
        let (length, after) = rest.split_first_chunk()?;
        let (report, after) = after.split_at_checked(u16::from_le_bytes(*length).into())?;
        rest = after;
        Some(report)
    })
}

/// Appends a report behind its length.
pub(crate) fn write(report: &[u8], chunk: &mut Vec<u8>) {
    chunk.extend_from_slice(&(report.len() as u16).to_le_bytes());
    chunk.extend_from_slice(report);
}

/// The items whose positions are the set bits of `members`.
pub(crate) fn select<I: Iterator + Clone>(items: I, members: u32) -> impl Iterator<Item = I::Item> + Clone {
    items.zip(0..u32::BITS).filter(move |(_, position)| members >> position & 1 == 1).map(|(item, _)| item)
}

/// Fills one chunk after another, and keeps a `T` for each report.
#[derive(Clone, Debug)]
pub(super) struct ChunkBuilder<T> {
    bytes: Vec<u8>,
    items: Vec<T>,
}

impl<T> Default for ChunkBuilder<T> {
    fn default() -> Self {
        Self { bytes: Vec::new(), items: Vec::new() }
    }
}

impl<T> ChunkBuilder<T> {
    /// Adds a report, and returns the chunk if that fills it.
    pub fn push(&mut self, report: &[u8], item: T) -> Option<(Chunk, Vec<T>)> {
        let (left, length) = (CHUNK_REPORTS - self.items.len(), 2 + report.len());
        if self.bytes.spare_capacity_mut().len() < length {
            self.bytes.reserve_exact(left * length);
            self.items.reserve_exact(left);
        }
        write(report, &mut self.bytes);
        self.items.push(item);
        if left == 1 { self.finish() } else { None }
    }

    /// Takes out the chunk, unless it is empty.
    pub fn finish(&mut self) -> Option<(Chunk, Vec<T>)> {
        let Self { bytes, items } = std::mem::take(self);
        (!items.is_empty()).then(|| (Chunk(bytes.into_boxed_slice().into()), items))
    }
}

/// Where one report is in the report log: its chunk, and its position there. It is never zero, so an `Option` of it
/// also takes four bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location(NonZeroU32);

impl Location {
    /// No interval has 2^27 chunks. If one did, locations would wrap around and name the wrong reports, which would
    /// fail the check against their ids and be fetched again.
    pub fn new(chunk: ChunkId, position: usize) -> Self {
        let index = chunk.wrapping_mul(CHUNK_REPORTS as u32) | position as u32;
        Self(NonZeroU32::MIN.saturating_add(index))
    }

    pub fn chunk(self) -> ChunkId {
        (self.0.get() - 1) / CHUNK_REPORTS as u32
    }

    pub fn position(self) -> usize {
        (self.0.get() - 1) as usize % CHUNK_REPORTS
    }
}
