//! What an anchor remembers, and the rules by which that changes.

use crate::message::{About, Answer, Call, Outcome, Request, Verb, Write, seal_answer};
use crate::shelf::{Memory, Reply, Shelf};
use crate::tail::Tails;
use crate::{Key, Post, SHELF_MIB};
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::{Hash, Interval, Slice, UnixMs, wire};
use std::collections::BTreeMap;

/// The most that one cell holds.
pub const CONTENT_BYTES_MAX: usize = 64 << 10;
/// The most that all cells hold. A worker has one of a few hundred bytes for each interval that is open.
const BYTES_MAX: usize = 64 << 20;
/// What a cell counts for beside its content.
const OVERHEAD_BYTES: usize = 256;

/// A random name, which is new whenever an anchor begins blank or finds that it has lost writes.
pub type StoreId = [u8; 16];

/// All that is on an anchor's disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cells {
    pub(crate) id: StoreId,
    pub(crate) was_damaged: bool,
    /// Where the process runs that has these cells. It is not on the disk.
    pub post: Option<Post>,
    workers: BTreeMap<Owner, Worker>,
    bytes: usize,
    /// They are not on the disk either.
    tails: Tails,
    /// Only for [`Self::answer`]. A server has its shelf in a folder.
    shelf: Shelf<Memory>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Worker {
    /// No interval before this one has a cell, or can get one.
    floor: Interval,
    cells: BTreeMap<Topic, Cell>,
}

impl Cells {
    /// A blank anchor.
    pub fn new(id: StoreId) -> Self {
        let shelf = Shelf::new(Memory::default(), SHELF_MIB << 20);
        let (workers, tails) = Default::default();
        Self { id, was_damaged: false, post: None, workers, bytes: 0, tails, shelf }
    }

    /// Takes these cells for the sound part of a damaged store. Under its old name they would pass for all of it.
    pub fn note_damage(&mut self, new_id: StoreId) {
        (self.id, self.was_damaged) = (new_id, true);
    }

    /// For a simulator: forgets what a process that starts from the disk would lack.
    pub fn restart(&mut self) {
        self.tails = Tails::default();
    }

    /// Answers a request as it came from the network, unless it is not authentic. `up_ms` is the age of the process.
    ///
    /// The answer must not leave before these cells are on disk.
    pub fn answer(
        &mut self,
        key: &Key,
        request: &[u8],
        run: u64,
        up_ms: u64,
        now_ms: UnixMs,
    ) -> Option<Vec<u8>> {
        Some(match Call::open(key, request)? {
            Call::Cell(call) => {
                let (outcome, _) = self.obey(call);
                seal_answer(&Answer { outcome, about: self.about(run, up_ms, now_ms) }, key, request)
            }
            Call::Shelf { owner, order, .. } => {
                seal_answer(&self.shelf.obey(owner, order).unwrap_or(Reply::Nothing), key, request)
            }
        })
    }

    /// A cell, if it has been written and its floor has not passed it.
    pub fn cell(&self, owner: &Owner, topic: Topic) -> Option<&Cell> {
        self.workers.get(owner)?.cells.get(&topic)
    }

    /// All of a worker's cells.
    pub fn of(&self, owner: &Owner) -> impl Iterator<Item = (Topic, &Cell)> {
        self.workers
            .get(owner)
            .into_iter()
            .flat_map(|worker| &worker.cells)
            .map(|(topic, cell)| (*topic, cell))
    }

    pub(crate) fn about(&self, run: u64, up_ms: u64, now_ms: UnixMs) -> About {
        About { store: self.id, run, up_ms, post: self.post, now_ms, was_damaged: self.was_damaged }
    }

    /// Carries out a request, and returns the change that it made, if any.
    pub(crate) fn obey(&mut self, Request { owner, topic, verb, .. }: Request) -> (Outcome, Option<Change>) {
        let mut write = match verb {
            Verb::Read => {
                let cell = self.cell(&owner, topic).cloned().unwrap_or_default();
                return (Outcome::Holds { cell, floor: self.floor(&owner) }, None);
            }
            Verb::ReadTail { after } => return (Outcome::Pieces(self.tails.read(owner, topic, after)), None),
            Verb::EditTail(from, edit) => {
                if self.cell(&owner, topic).map_or(Stamp::NONE, Cell::stamp) == from {
                    self.tails.edit(owner, topic, edit);
                }
                return (Outcome::Pieces(Vec::new()), None);
            }
            Verb::Write(write) => write,
        };
        let edit = std::mem::take(&mut write.tail);
        match self.judge(owner, topic, write) {
            Ok((outcome, change)) => {
                change.iter().for_each(|change| self.apply(change.clone()));
                self.tails.raise_floor(owner, self.floor(&owner));
                self.tails.edit(owner, topic, edit);
                (outcome, change)
            }
            Err(refusal) => (Outcome::Refused(refusal), None),
        }
    }

    fn judge(&self, owner: Owner, topic: Topic, write: Write) -> Result<(Outcome, Option<Change>), Refusal> {
        let Write { from, content, floor, .. } = write;
        if content.len() > CONTENT_BYTES_MAX {
            return Err(Refusal::TooLarge);
        }
        if topic.is_below(self.floor(&owner)) {
            return Err(Refusal::BelowFloor);
        }
        let (none, version) = (Cell::default(), from.version.checked_add(1).ok_or(Refusal::TooLarge)?);
        let (held, cell) = (self.cell(&owner, topic).unwrap_or(&none), Cell { version, content });
        if *held == cell {
            return Ok((Outcome::Written { was_behind: false }, None));
        }
        // A cell that is not blank may have been filled again by a copy that knows more, though its version is lower.
        let was_behind = held.version == 0 && from.version > 0;
        if !was_behind && held.stamp() != from {
            return Err(Refusal::Changed);
        }
        let floor = if let Topic::Interval(interval) = topic { floor.min(interval) } else { floor };
        let cells = self.workers.get(&owner).into_iter().flat_map(|worker| &worker.cells);
        let freed = cells.filter(|(other, _)| **other == topic || other.is_below(floor));
        if self.bytes + cell.bytes() - freed.map(|(_, cell)| cell.bytes()).sum::<usize>() > BYTES_MAX {
            return Err(Refusal::Full);
        }
        Ok((Outcome::Written { was_behind }, Some(Change { owner, topic, cell, floor })))
    }

    pub(crate) fn apply(&mut self, Change { owner, topic, cell, floor }: Change) {
        let worker = self.workers.entry(owner).or_default();
        self.bytes += cell.bytes();
        self.bytes -= worker.cells.insert(topic, cell).map_or(0, |old| old.bytes());
        if floor > worker.floor {
            worker.floor = floor;
            let passed = worker.cells.extract_if(.., |topic, _| topic.is_below(floor));
            self.bytes -= passed.map(|(_, cell)| cell.bytes()).sum::<usize>();
        }
    }

    /// The changes that make these cells from none. No floor is lost, since the write that raises one leaves a cell.
    pub(crate) fn changes(&self) -> impl Iterator<Item = Change> {
        self.workers.iter().flat_map(|(&owner, &Worker { floor, ref cells })| {
            cells.iter().map(move |(&topic, cell)| Change { owner, topic, cell: cell.clone(), floor })
        })
    }

    pub(crate) fn count(&self) -> usize {
        self.workers.values().map(|worker| worker.cells.len()).sum()
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    fn floor(&self, owner: &Owner) -> Interval {
        self.workers.get(owner).map_or(0, |worker| worker.floor)
    }
}

/// One write that was accepted.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Change {
    owner: Owner,
    topic: Topic,
    cell: Cell,
    floor: Interval,
}

/// The worker whose cells are meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Owner {
    /// The fingerprint of the first committee.
    pub deployment: Hash,
    /// The operator's key, which unlike its number is the same in every epoch.
    pub operator: PublicKey,
    /// Which of the operator's workers it is.
    pub slice: Slice,
}

/// Which of a worker's cells is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Topic {
    /// What it has said in an interval. The cell is removed once the worker's floor passes it.
    Interval(Interval),
    /// The billing calendars that it has backed. The cell is kept for good.
    Calendars,
    /// Which machine last used this anchor, and since when without a break. The cell is kept for good.
    Machine,
}

impl Topic {
    /// In which intervals it has voted for a change, and in which it has abstained. No floor passes this cell.
    pub const STANCES: Self = Self::Interval(Interval::MAX);

    fn is_below(self, floor: Interval) -> bool {
        matches!(self, Self::Interval(interval) if interval < floor)
    }
}

/// What a cell holds. The default stands for one that was never written.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cell {
    /// How often it has been written.
    pub version: u64,
    /// The writer's own bytes.
    pub content: Vec<u8>,
}

impl Cell {
    /// What a write must name to change it.
    pub fn stamp(&self) -> Stamp {
        if self.version == 0 {
            return Stamp::NONE;
        }
        Stamp { version: self.version, hash: wire::digest("gridsum/1 anchor cell", &self.content) }
    }

    fn bytes(&self) -> usize {
        OVERHEAD_BYTES + self.content.len()
    }
}

/// Names one state of a cell. The version alone would not, once an anchor has gone back and been filled again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    /// The cell's version.
    pub version: u64,
    /// The hash of its content.
    pub hash: Hash,
}

impl Stamp {
    /// That of a cell that was never written.
    pub const NONE: Self = Self { version: 0, hash: Hash([0; 32]) };
}

/// Why a write changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    /// The cell is not in the state that the writer named.
    #[error("another copy of this node has written to the anchor since this one did")]
    Changed,
    /// The worker has said that it is done with that interval.
    #[error("the anchor knows that this node, or a copy of it, has finished that interval")]
    BelowFloor,
    /// The content has more than [`CONTENT_BYTES_MAX`].
    #[error("the note for the anchor is over {} KiB", CONTENT_BYTES_MAX >> 10)]
    TooLarge,
    /// The anchor holds all that it may.
    #[error("the anchor holds {} MiB, which is all that it may; give some workers another", BYTES_MAX >> 20)]
    Full,
}
