//! An inclusion list on disk, laid out so that no question needs all of it.
//!
//! | section | holds | bytes for each meter |
//! |---|---|--:|
//! | head | the version, each district's count, and the first meter of each run of the index | 0.03 |
//! | entries | the list itself, district after district | 40 |
//! | leaves | each page's Merkle leaf, from which its proof is made | 0.13 |
//! | index | every meter in order, with its position among the entries | 12 |
//!
//! Only the head stays in memory. Finding a meter takes one read of the index and one of the entries.

use crate::blocks::{self, CONTENT_BYTES, Damage, Encoder, ReadAt};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::list::{List, Listed, PAGE_ENTRIES, page_count, page_leaves};
use gridsum_protocol::wire;
use gridsum_protocol::{Hash, MeterId, ReportId};
use std::cmp::Reverse;
use std::collections::binary_heap::{BinaryHeap, PeekMut};
use std::ops::Range;
use std::sync::Arc;

/// The version, and the length of the rest of the head.
const PREFIX_BYTES: usize = 5;
const LEAF_BYTES: usize = size_of::<Hash>();
const POINTER_BYTES: usize = size_of::<MeterId>() + size_of::<u32>();
/// How much of the index is read to find one meter.
const RUN_POINTERS: usize = 256;
/// How much is written, or checked, in one go: a megabyte.
const RUN_BYTES: usize = 256 * CONTENT_BYTES;

/// An open list.
pub struct ListFile<F> {
    file: F,
    size: u64,
    head: Arc<ListHead>,
    /// Where in the contents each section starts, and the last one ends.
    entries_at: usize,
    leaves_at: usize,
    index_at: usize,
    end: usize,
}

/// What a list's file says of itself before its entries.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct ListHead {
    counts: Vec<u32>,
    fences: Vec<MeterId>,
}

/// Returns the head of a list's file, and the file's bytes about a megabyte at a time.
pub fn encode_list(list: &List) -> (ListHead, Box<dyn Iterator<Item = Vec<u8>> + Send + '_>) {
    let districts = || list.districts().iter().map(|(_, entries)| &entries[..]);
    let head = ListHead {
        counts: districts().map(|entries| entries.len() as u32).collect(),
        fences: index(list).step_by(RUN_POINTERS).map(|(meter, _)| meter).collect(),
    };
    let entries = districts().flat_map(|entries| entries.chunks(PAGE_ENTRIES)).map(wire::encode_each);
    let leaves = districts().map(|entries| wire::encode_each(&page_leaves(entries)));
    let mut index = index(list).peekable();
    let pointers = std::iter::from_fn(move || {
        index.peek().is_some().then(|| wire::encode_each(&Vec::from_iter(index.by_ref().take(RUN_POINTERS))))
    });
    let mut pieces = [head.encode()].into_iter().chain(entries).chain(leaves).chain(pointers);
    let mut unfinished = Some(Encoder::default());
    let runs = std::iter::from_fn(move || {
        let encoder = unfinished.as_mut()?;
        for piece in pieces.by_ref() {
            encoder.push(&piece);
            if encoder.pending_bytes() >= RUN_BYTES {
                return Some(encoder.take_full());
            }
        }
        Some(unfinished.take()?.finish_padded())
    });
    (head, Box::new(runs))
}

/// Every meter in order, with its position among the entries.
///
/// Each district is in order already, so they are merged. To sort a copy would take 16 bytes a meter, at the very moment when a
/// worker's memory peaks.
fn index(list: &List) -> impl Iterator<Item = (MeterId, u32)> {
    let (mut districts, mut start) = (Vec::new(), 0);
    for (_, entries) in list.districts() {
        districts.push(entries.iter().map(|listed| listed.meter).zip(start..));
        start += entries.len() as u32;
    }
    let firsts = districts.iter_mut().enumerate();
    let mut heads: BinaryHeap<_> =
        firsts.filter_map(|(at, rest)| Some(Reverse((rest.next()?, at)))).collect();
    std::iter::from_fn(move || {
        let mut head = heads.peek_mut()?;
        let Reverse((lowest, at)) = *head;
        match districts[at].next() {
            Some(next) => *head = Reverse((next, at)),
            None => _ = PeekMut::pop(head),
        }
        Some(lowest)
    })
}

impl ListHead {
    fn encode(&self) -> Vec<u8> {
        wire::encode_versioned(&wire::encode(self))
    }
}

impl<F> ListFile<F> {
    /// The same list under another handle, or under none. With many districts, that saves reading a long head again.
    pub fn with_file<G>(&self, file: G) -> ListFile<G> {
        let Self { size, entries_at, leaves_at, index_at, end, .. } = *self;
        ListFile { file, size, head: self.head.clone(), entries_at, leaves_at, index_at, end }
    }
}

impl<F: ReadAt> ListFile<F> {
    /// Reads the head of a file of this size.
    pub async fn open(file: F, size: u64) -> Result<Self, F::Error> {
        let blank = Self::with_head(file, size, ListHead::default());
        let prefix = blank.read_contents(0..PREFIX_BYTES).await?;
        let length: u32 = wire::decode_versioned(&prefix).map_err(Damage::from)?;
        let head = blank.read_contents(PREFIX_BYTES..PREFIX_BYTES + length as usize).await?;
        Ok(Self::with_head(blank.file, size, wire::decode(&head).map_err(Damage::from)?))
    }

    /// Opens a file that has just been written from [`encode_list`], without reading it.
    pub fn with_head(file: F, size: u64, head: ListHead) -> Self {
        let entries: usize = head.counts.iter().map(|count| *count as usize).sum();
        let entries_at = head.encode().len();
        let leaves_at = entries_at + entries * Listed::BYTES;
        let index_at = leaves_at + page_count(&head.counts) * LEAF_BYTES;
        let end = index_at + entries * POINTER_BYTES;
        Self { file, size, head: Arc::new(head), entries_at, leaves_at, index_at, end }
    }

    /// Looks for damage from end to end, a little at a time.
    pub async fn check(&self) -> Result<(), F::Error> {
        for start in (0..self.end).step_by(RUN_BYTES) {
            self.read_contents(start..self.end.min(start + RUN_BYTES)).await?;
        }
        Ok(())
    }

    /// How many entries each district has.
    pub fn counts(&self) -> &[u32] {
        &self.head.counts
    }

    /// A meter's position among the entries, and the id of its report.
    pub async fn find(&self, meter: MeterId) -> Result<Option<(usize, ReportId)>, F::Error> {
        let Some(run) = self.head.fences.partition_point(|first| *first <= meter).checked_sub(1) else {
            return Ok(None);
        };
        let pointers = run * RUN_POINTERS..(run + 1) * RUN_POINTERS;
        let run: Vec<(MeterId, u32)> = self.read(self.index_at..self.end, POINTER_BYTES, pointers).await?;
        let Some((_, position)) = run.into_iter().find(|(other, _)| *other == meter) else { return Ok(None) };
        let position = position as usize;
        Ok(self.entries(position..position + 1).await?.pop().map(|listed| (position, listed.report)))
    }

    /// Those of the entries at these positions that exist.
    pub async fn entries(&self, positions: Range<usize>) -> Result<Vec<Listed>, F::Error> {
        self.read(self.entries_at..self.leaves_at, Listed::BYTES, positions).await
    }

    /// The Merkle leaves of these districts' pages.
    pub async fn leaves(&self, districts: Range<usize>) -> Result<Vec<Hash>, F::Error> {
        let before = |end: usize| page_count(self.head.counts.get(..end).unwrap_or(&self.head.counts));
        self.read(self.leaves_at..self.index_at, LEAF_BYTES, before(districts.start)..before(districts.end))
            .await
    }

    /// Reads items of one size, as far as their section goes.
    async fn read<T: BorshDeserialize>(
        &self,
        section: Range<usize>,
        item_bytes: usize,
        items: Range<usize>,
    ) -> Result<Vec<T>, F::Error> {
        let offset = |item: usize| section.start + item.saturating_mul(item_bytes).min(section.len());
        let bytes = self.read_contents(offset(items.start)..offset(items.end.max(items.start))).await?;
        Ok(bytes.chunks(item_bytes).map(wire::decode).collect::<Result<_, _>>().map_err(Damage::from)?)
    }

    async fn read_contents(&self, range: Range<usize>) -> Result<Vec<u8>, F::Error> {
        blocks::read(&self.file, self.size, range).await
    }
}
