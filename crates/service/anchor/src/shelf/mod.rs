//! The shelf: copies of what a worker has published, for when no machine that speaks has one.
//!
//! A cell can refuse a second history, but cannot give back the first. What lies here proves itself to the worker, so the
//! anchor needs no more trust for it, and does not look inside. The oldest items make room for new ones.

mod volume;

pub(crate) use volume::{Folder, Memory, Volume};

use crate::Owner;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::Interval;
use std::collections::VecDeque;
use std::io;

/// The most of an item that one message carries, and so that a cell's write can find ahead of it on the link or the disk.
pub(crate) const PIECE_BYTES: usize = 256 << 10;
/// The most items in one part of the shelf.
const ITEMS_MAX: usize = 2048;

/// Names one of a worker's items.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Item {
    /// An interval's signed totals.
    Totals(Interval),
    /// The change that they adopted.
    Adoption(Interval),
    /// The worker's part of their inclusion list.
    List(Interval),
    /// The stubs of the reports on that, for auditors.
    Stubs(Interval),
}

impl Item {
    /// Which part of the shelf it lies in, and how many quarters of the room that has. So long items never push out
    /// totals, without which later intervals wait.
    fn part(self) -> (u8, u64) {
        match self {
            Self::Totals(_) | Self::Adoption(_) => (0, 1),
            Self::List(_) => (1, 1),
            Self::Stubs(_) => (2, 2),
        }
    }
}

/// Stands for an item's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Content {
    pub length: u64,
    checksum: [u8; 16],
}

impl Content {
    pub fn of(hashed: &blake3::Hasher) -> Self {
        let mut checksum = [0; 16];
        hashed.finalize_xof().fill(&mut checksum);
        Self { length: hashed.count(), checksum }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Label {
    owner: Owner,
    item: Item,
    content: Content,
}

/// Any of these may come twice, or late.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Order {
    Index,
    Put {
        item: Item,
        content: Content,
        offset: u64,
        bytes: Vec<u8>,
    },
    Get {
        item: Item,
        offset: u64,
    },
    /// The worker has found that the bytes are not these.
    Discard {
        item: Item,
        content: Content,
    },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Reply {
    /// The worker's whole items.
    Index(Vec<Item>),
    /// So much of the item is synced.
    Filled(u64),
    Piece(Content, Vec<u8>),
    /// There is no such item, or no room for it.
    Nothing,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Shelf<V> {
    volume: V,
    bytes_max: u64,
    /// Each item with how much of it has come, oldest first.
    items: VecDeque<(Label, u64)>,
}

impl<V: Volume> Shelf<V> {
    pub fn new(volume: V, bytes_max: u64) -> Self {
        Self { items: volume.scan().into(), volume, bytes_max }
    }

    /// After an error the shelf can be used as before.
    pub fn obey(&mut self, owner: Owner, order: Order) -> io::Result<Reply> {
        let is_whole =
            |(label, filled): &&(Label, u64)| label.owner == owner && label.content.length == *filled;
        let mut whole = self.items.iter().filter(is_whole).map(|(label, _)| *label);
        match order {
            Order::Index => Ok(Reply::Index(whole.map(|label| label.item).collect())),
            // Two copies of the same totals may have other signatures, and either will do.
            Order::Put { item, content, .. } if whole.any(|it| it.item == item) => {
                Ok(Reply::Filled(content.length))
            }
            Order::Put { item, content, offset, bytes } => {
                let label = Label { owner, item, content };
                self.put(label, offset, &bytes).inspect_err(|_| self.remove(label))
            }
            Order::Get { item, offset } => {
                let Some(label) = whole.find(|it| it.item == item) else { return Ok(Reply::Nothing) };
                let length = label.content.length.saturating_sub(offset).min(PIECE_BYTES as u64);
                let read = self.volume.read(&label, offset.min(label.content.length), length as usize);
                Ok(Reply::Piece(label.content, read.inspect_err(|error| self.remove_if_gone(label, error))?))
            }
            Order::Discard { item, content } => {
                self.remove(Label { owner, item, content });
                Ok(Reply::Nothing)
            }
        }
    }

    fn put(&mut self, label: Label, offset: u64, bytes: &[u8]) -> io::Result<Reply> {
        if self.items.iter().all(|(it, _)| *it != label) && self.make_room(label) {
            self.items.push_back((label, 0));
        }
        let Some((_, filled)) = self.items.iter_mut().rfind(|(it, _)| *it == label) else {
            return Ok(Reply::Nothing);
        };
        if offset == *filled && offset + bytes.len() as u64 <= label.content.length {
            self.volume.append(&label, offset, bytes)?;
            *filled += bytes.len() as u64;
        }
        Ok(Reply::Filled(*filled))
    }

    fn make_room(&mut self, new: Label) -> bool {
        let is_alike = |label: &Label| label.item.part() == new.item.part();
        let mut alike = VecDeque::from_iter(self.items.iter().map(|(label, _)| *label).filter(is_alike));
        let mut taken: u64 = alike.iter().map(|label| label.content.length).sum();
        let promised: u64 = self.items.iter().map(|(label, filled)| label.content.length - filled).sum();
        let share = self.bytes_max / 4 * new.item.part().1;
        let room = share.min(taken.saturating_add(self.volume.spare_bytes()).saturating_sub(promised));
        let Some(left) = room.checked_sub(new.content.length) else { return false };
        while (taken > left || alike.len() >= ITEMS_MAX)
            && let Some(oldest) = alike.pop_front()
        {
            taken -= oldest.content.length;
            self.remove(oldest);
        }
        true
    }

    /// A read that the system refuses says nothing about the file.
    fn remove_if_gone(&mut self, label: Label, error: &io::Error) {
        if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof) {
            self.remove(label);
        }
    }

    fn remove(&mut self, label: Label) {
        self.items.retain(|(it, _)| *it != label);
        self.volume.remove(&label);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_protocol::Hash;
    use gridsum_protocol::keys::PublicKey;

    const OWNER: Owner = Owner { deployment: Hash([1; 32]), operator: PublicKey([2; 32]), slice: 0 };

    fn put(
        shelf: &mut Shelf<impl Volume>,
        item: Item,
        whole: &[u8],
        piece: std::ops::Range<usize>,
    ) -> Option<u64> {
        let (content, offset) = (Content::of(blake3::Hasher::new().update(whole)), piece.start as u64);
        match shelf.obey(OWNER, Order::Put { item, content, offset, bytes: whole[piece].into() }).unwrap() {
            Reply::Filled(filled) => Some(filled),
            _ => None,
        }
    }

    fn index(shelf: &mut Shelf<impl Volume>, owner: Owner) -> Vec<Item> {
        let Ok(Reply::Index(items)) = shelf.obey(owner, Order::Index) else { panic!("an index is answered") };
        items
    }

    #[test]
    fn an_item_shows_only_to_its_owner_and_when_whole_however_its_pieces_are_repeated() {
        let (mut shelf, item) = (Shelf::new(Memory::default(), 400), Item::List(1));
        let filled = [2..4, 0..2, 0..2, 4..6, 2..4].map(|piece| put(&mut shelf, item, b"abcdef", piece));
        assert_eq!((filled, index(&mut shelf, OWNER)), ([0, 2, 2, 2, 4].map(Some), vec![]));
        put(&mut shelf, item, b"abcdef", 4..6);
        assert_eq!(
            [OWNER, Owner { slice: 1, ..OWNER }].map(|it| index(&mut shelf, it)),
            [vec![item], vec![]]
        );
        let read = shelf.obey(OWNER, Order::Get { item, offset: 0 });
        assert!(matches!(read, Ok(Reply::Piece(_, bytes)) if bytes == b"abcdef"));
    }

    /// Pins a limit: journal/bugs/bug-restored-before-shelved.md
    #[test]
    fn the_oldest_lists_make_room_for_lists_and_never_push_out_totals() {
        let folder = tempfile::tempdir().unwrap();
        let mut shelf = Shelf::new(Folder::at(folder.path().into()), 1_200);
        for interval in 0..5 {
            put(&mut shelf, Item::Totals(interval), &[1; 20], 0..20);
            put(&mut shelf, Item::List(interval), &[2; 150], 0..150);
        }
        assert_eq!(put(&mut shelf, Item::List(5), &[2; 301], 0..301), None);
        let mut kept = index(&mut shelf, OWNER);
        kept.sort();
        assert_eq!(kept, Vec::from_iter((0..5).map(Item::Totals).chain([3, 4].map(Item::List))));
        assert_eq!(folder.path().read_dir().unwrap().count(), 7);
    }

    #[test]
    fn small_items_are_bounded_in_number() {
        let mut shelf = Shelf::new(Memory::default(), u64::MAX);
        (0..ITEMS_MAX as u64 + 9).for_each(|it| _ = put(&mut shelf, Item::Totals(it), &[1], 0..1));
        assert_eq!(index(&mut shelf, OWNER).len(), ITEMS_MAX);
    }
}
