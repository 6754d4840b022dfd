//! The id of each meter's first report, in a column that jobs read while the round adds to it.

use gridsum_protocol::ReportId;
use gridsum_protocol::lane::Slot;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

/// Ids by slot. Each is written once, and only by the table. A clone shares the column.
#[derive(Clone, Default)]
pub(crate) struct FirstIds(Arc<[Cell]>);

/// The words are written in rising order, so whoever sees the last one set sees them all. No cell spans two cache lines.
#[derive(Default)]
#[repr(align(32))]
struct Cell([AtomicU64; 4]);

impl FirstIds {
    pub(super) fn new(slots: usize) -> Self {
        Self((0..slots).map(|_| Cell::default()).collect())
    }

    pub(super) fn set(&self, slot: Slot, id: &ReportId) {
        for (word, bytes) in self.0[slot as usize].0.iter().zip(id.0.as_chunks().0) {
            word.store(u64::from_le_bytes(*bytes), Release);
        }
    }

    /// For the table, which knows whether it has written the id.
    #[inline]
    pub(super) fn read(&self, slot: Slot) -> ReportId {
        let mut id = ReportId::default();
        for (word, bytes) in self.0[slot as usize].0.iter().zip(id.0.as_chunks_mut().0) {
            *bytes = word.load(Acquire).to_le_bytes();
        }
        id
    }

    /// For any thread. An id that is being written is taken for absent, and so is one that ends in eight zeros.
    #[inline]
    pub fn get(&self, slot: Slot) -> Option<ReportId> {
        (self.last_word(slot) != 0).then(|| self.read(slot))
    }

    /// As [`super::Table::prefetch`], for the ids.
    pub fn prefetch(&self, slots: impl Iterator<Item = Slot>) {
        std::hint::black_box(slots.fold(0, |all, slot| all ^ self.last_word(slot)));
    }

    #[inline]
    fn last_word(&self, slot: Slot) -> u64 {
        self.0.get(slot as usize).map_or(0, |Cell([.., last])| last.load(Acquire))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn another_thread_sees_an_id_whole_or_not_at_all() {
        const SLOTS: Slot = 200_000;
        let (ids, id) = (FirstIds::new(SLOTS as usize), ReportId([7; 32]));
        std::thread::scope(|scope| {
            scope.spawn(|| (0..SLOTS).for_each(|slot| ids.set(slot, &id)));
            for slot in 0..SLOTS {
                assert_eq!(std::iter::repeat_with(|| ids.get(slot)).flatten().next(), Some(id));
            }
        });
        assert_eq!(ids.get(SLOTS), None);
    }
}
