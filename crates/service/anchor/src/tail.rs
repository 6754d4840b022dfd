//! A cell's *tail*: pieces that a worker needs, beside its peers' data, to go on from the cell with an empty disk.
//!
//! Tails are only in memory. An anchor that has restarted may have missed a write, so nobody recovers from its cells anyway.
//! No promise of a cell rests on them, and the anchor cannot read them.

use crate::shelf::PIECE_BYTES;
use crate::{Owner, Topic};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

/// The most that one piece holds.
pub const TAIL_PIECE_BYTES_MAX: usize = 2 << 20;
/// The most that the pieces of one message count for.
pub(crate) const EDIT_BYTES_MAX: usize = 4 << 20;
/// The most that all tails hold. A worker's has about a second of its lanes, unless it is cut off from its peers.
pub(crate) const BYTES_MAX: usize = 128 << 20;
/// So much of that is for track 0 alone, so that long pieces never keep out its short ones.
const RESERVED_BYTES: usize = 16 << 20;
/// What a piece counts for beside its content.
const OVERHEAD_BYTES: usize = 256;

/// Names a piece of a tail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Place {
    /// A series of pieces.
    pub track: u8,
    /// Which of them.
    pub number: u64,
}

impl Place {
    const FIRST: Self = Self { track: 0, number: 0 };
    const LAST: Self = Self { track: u8::MAX, number: u64::MAX };
}

/// A change to a tail, which goes with a write to its cell.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Edit {
    /// The earlier pieces of each one's track are removed.
    pub floors: Vec<Place>,
    /// These are kept, as far as there is room.
    pub pieces: Vec<(Place, Vec<u8>)>,
}

impl Edit {
    /// Takes the first pieces out, unless all go in one message.
    pub(crate) fn split_off_excess(&mut self) -> Option<Self> {
        let mut bytes = 0;
        let excess = self.pieces.iter().position(|(_, piece)| {
            bytes += weight(piece);
            bytes > EDIT_BYTES_MAX
        })?;
        Some(Self { floors: self.floors.clone(), pieces: self.pieces.drain(..excess).collect() })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Tails {
    pieces: BTreeMap<(Owner, Topic, Place), Vec<u8>>,
    bytes: usize,
}

impl Tails {
    pub fn edit(&mut self, owner: Owner, topic: Topic, Edit { floors, pieces }: Edit) {
        for floor in floors {
            self.remove((owner, topic, Place { number: 0, ..floor })..(owner, topic, floor));
        }
        for (place, piece) in pieces {
            self.bytes -= self.pieces.remove(&(owner, topic, place)).map_or(0, |old| weight(&old));
            let most = BYTES_MAX - weight(&piece) - if place.track == 0 { 0 } else { RESERVED_BYTES };
            if self.bytes > most {
                self.make_room_for((owner, topic));
            }
            if self.bytes <= most {
                self.bytes += weight(&piece);
                self.pieces.insert((owner, topic, place), piece);
            }
        }
    }

    /// Removes all but track 0 of the longest tail, unless that is the one in need. One of them must have a gap, and this way a
    /// stalled round cannot keep out the live ones.
    fn make_room_for(&mut self, needy: (Owner, Topic)) {
        let mut lengths = BTreeMap::<_, usize>::new();
        for (&(owner, topic, _), piece) in self.pieces.iter().filter(|((.., place), _)| place.track > 0) {
            *lengths.entry((owner, topic)).or_default() += weight(piece);
        }
        let longest = lengths.into_iter().max_by_key(|(_, bytes)| *bytes).map(|(tail, _)| tail);
        if let Some((owner, topic)) = longest.filter(|tail| *tail != needy) {
            self.remove((owner, topic, Place { track: 1, number: 0 })..(owner, topic, Place::LAST));
        }
    }

    /// Removes the tails of a worker's intervals before this one.
    pub fn raise_floor(&mut self, owner: Owner, floor: u64) {
        let start = |interval| (owner, Topic::Interval(interval), Place::FIRST);
        self.remove(start(0)..start(floor));
    }

    /// The next pieces of a tail, as many as go in an answer.
    pub fn read(&self, owner: Owner, topic: Topic, after: Option<Place>) -> Vec<(Place, Vec<u8>)> {
        let start = after.map_or(Included((owner, topic, Place::FIRST)), |it| Excluded((owner, topic, it)));
        let (rest, mut bytes) = (self.pieces.range((start, Included((owner, topic, Place::LAST)))), 0);
        rest.take_while(|(_, piece)| {
            let has_room = bytes < PIECE_BYTES;
            bytes += weight(piece);
            has_room
        })
        .map(|((.., place), piece)| (*place, piece.clone()))
        .collect()
    }

    fn remove(&mut self, range: std::ops::Range<(Owner, Topic, Place)>) {
        self.bytes -= self.pieces.extract_if(range, |_, _| true).map(|(_, it)| weight(&it)).sum::<usize>();
    }
}

pub(crate) fn weight(piece: &[u8]) -> usize {
    OVERHEAD_BYTES + piece.len()
}
