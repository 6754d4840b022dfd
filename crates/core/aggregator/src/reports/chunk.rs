//! Reports on disk. A round remembers only where each one is, so a backlog costs disk and not memory.

use bytes::Bytes;
use gridsum_protocol::report::{Report, Stub};
use std::num::NonZeroU32;

/// The most reports in a chunk: few enough that reading a chunk for one report is cheap.
pub(crate) const CHUNK_REPORTS: usize = u32::BITS as usize;

/// Counts a round's chunks from 0.
pub type ChunkId = u32;

/// Reports, each behind its length as a `u16`.
#[derive(Clone, Debug)]
pub struct Chunk(pub Bytes);

impl Chunk {
    pub(crate) fn new<'a>(reports: impl Iterator<Item = &'a [u8]> + Clone) -> Self {
        let mut bytes = Vec::with_capacity(reports.clone().map(|report| 2 + report.len()).sum());
        for report in reports {
            bytes.extend_from_slice(&(report.len() as u16).to_le_bytes());
            bytes.extend_from_slice(report);
        }
        Self(bytes.into())
    }

    /// The report at a position, if the chunk has a well-formed one there.
    pub fn report(&self, position: usize) -> Option<Report> {
        Report::decode(self.0.slice_ref(self.encoded().nth(position)?)).ok()
    }

    /// The stubs of the reports whose positions are the set bits of `members`, if all of them are there and well-formed.
    pub fn stubs(&self, members: u32) -> Option<Vec<Stub>> {
        let wanted = self.encoded().zip(0..u32::BITS).filter(|(_, position)| members >> position & 1 == 1);
        let stubs: Vec<_> = wanted.map(|(report, _)| Stub::of_encoded(report).ok()).collect::<Option<_>>()?;
        (stubs.len() == members.count_ones() as usize).then_some(stubs)
    }

    fn encoded(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (length, after) = rest.split_first_chunk()?;
            rest = after;
            rest.split_off(..usize::from(u16::from_le_bytes(*length)))
        })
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
