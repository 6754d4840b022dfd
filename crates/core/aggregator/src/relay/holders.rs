//! What a meter is told when its note is overdue: which of the relay's peers hold its report.
//!
//! In a stall or a backlog no note comes, and nothing else would tell an honest relay from one that has dropped the report. Each
//! meter would have to ask the others itself, for which a thin link has no room.
//!
//! A peer gives its word only while it is [behind](super::Relay::is_behind) itself. Otherwise a liar could quieten a meter with it.

use super::message::Holding;
use super::positions;
use gridsum_protocol::note::Note;
use gridsum_protocol::{Operator, Threshold};

/// A note usually comes sooner than this, and a meter gives its relay over 3 s.
const OVERDUE_MS: u64 = 1_500;

/// For one group. A set of its members is a `u32` with one bit for each.
pub(super) struct Holders {
    /// Every member's, if any wants a note.
    tags: Vec<Note>,
    /// The members that a peer holds, and those that have been told.
    held: u32,
    told: u32,
}

impl Holders {
    pub fn new(threshold: Threshold, members: usize) -> Self {
        Self { tags: (0..members).map(|_| Note::new(threshold)).collect(), held: 0, told: 0 }
    }

    pub fn add(&mut self, peer: Operator, Holding { position, tag, .. }: Holding) {
        if let Some(tags) = self.tags.get_mut(usize::from(position)) {
            tags.set(peer, tag);
            self.held |= 1 << position;
        }
    }

    /// The position and the tags of each of these members that is to be told now. None is told twice, since a meter reads only
    /// a few notes for each request.
    pub fn take_due(&mut self, members: u32, age_ms: u64) -> impl Iterator<Item = (usize, Note)> {
        let due = if age_ms < OVERDUE_MS { 0 } else { members & self.held & !self.told };
        self.told |= due;
        positions(due).map(|position| (position, self.tags[position].clone()))
    }
}
