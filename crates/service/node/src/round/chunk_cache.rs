//! A cache of the chunks of reports that a round has stored most recently.
//!
//! Unless there is a backlog, a report is verified within a second of its arrival. To read it back from the report log
//! would cost a call of the system, a copy and a checksum.

use gridsum_aggregator::{Chunk, ChunkId};
use std::collections::BTreeMap;

/// The cache's size for each of the worker's meters. That is a thirtieth of a report, so the cache holds about one
/// second's arrivals when they are spread over the default window of 30 s.
const BYTES_PER_METER: usize = 12;
/// A backlog of twice what the cache holds gains nothing by it.
const HALF_REPORT_BYTES: usize = 172;

pub(super) struct ChunkCache {
    chunks: BTreeMap<ChunkId, Chunk>,
    bytes: usize,
    bytes_max: usize,
}

impl ChunkCache {
    pub fn new(meters: usize) -> Self {
        Self { chunks: BTreeMap::new(), bytes: 0, bytes_max: meters * BYTES_PER_METER }
    }

    /// Keeps a new chunk, and drops the oldest to make room.
    pub fn insert(&mut self, id: ChunkId, chunk: Chunk) {
        self.bytes += chunk.0.len();
        self.chunks.insert(id, chunk);
        while self.bytes > self.bytes_max
            && let Some((_, oldest)) = self.chunks.pop_first()
        {
            self.bytes -= oldest.0.len();
        }
    }

    /// Frees all chunks if no report waits for a job, or if so many do that each chunk would be dropped before its turn.
    pub fn note_backlog(&mut self, reports: usize) {
        if !(1..=self.bytes_max / HALF_REPORT_BYTES).contains(&reports) {
            self.chunks.clear();
            self.bytes = 0;
        }
    }

    /// Returns those of the chunks that are here, and what is wanted of the rest.
    pub fn find(&self, wanted: Vec<(ChunkId, u32)>) -> (BTreeMap<ChunkId, Chunk>, Vec<(ChunkId, u32)>) {
        let (mut found, mut missing) = (BTreeMap::new(), Vec::new());
        for (id, members) in wanted {
            match self.chunks.get(&id) {
                Some(chunk) => drop(found.insert(id, chunk.clone())),
                None => missing.push((id, members)),
            }
        }
        (found, missing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_are_kept_only_for_a_short_backlog() {
        let is_kept = [0, 1, 1_000, 10_000].map(|backlog| {
            let mut cache = ChunkCache::new(30_000);
            cache.insert(0, Chunk(vec![0; 344].into()));
            cache.note_backlog(backlog);
            cache.find(vec![(0, 1)]).1.is_empty()
        });
        assert_eq!(is_kept, [false, true, true, false]);
    }

    #[test]
    fn the_oldest_chunks_make_room_for_new_ones() {
        let mut cache = ChunkCache::new(2);
        (0..4).for_each(|id| cache.insert(id, Chunk(vec![0; BYTES_PER_METER].into())));
        let (found, missing) = cache.find((0..5).map(|id| (id, 1)).collect());
        assert_eq!((Vec::from_iter(found.into_keys()), missing), (vec![2, 3], vec![(0, 1), (1, 1), (4, 1)]));
    }
}
