//! The tags of custody that a relay has for one group, and when it passes them on.
//!
//! A meter reads only [`NOTES_MAX`] notes, and a relay cannot tell a good tag from junk. So whatever liars send, and whenever,
//! a note must be left for the last honest tag. There is one for each tag from the quorum's on, which makes `f + 1`, and one
//! for `f + 1` tags if that is not too many. Each has only the tags that are new.
//!
//! But a quorum's tags include `f + 1` honest ones, which make a meter wait. So no later note may take its receipt's room.

use super::group::NOTE_WAIT_MS;
use super::message::GroupCustody;
use super::{mask, positions};
use gridsum_protocol::custody::{CustodyNote, CustodyTag};
use gridsum_protocol::note::NOTES_MAX;
use gridsum_protocol::{Operator, OperatorSet, Threshold};

/// A set of the group's members is a `u32` with one bit for each.
pub(super) struct CustodyNotes {
    threshold: Threshold,
    /// The members that want them, and those of them that want no receipt.
    pub wanted: u32,
    pub without_receipt: u32,
    /// For each member, the operators whose tags have come, and those whose tags it has been sent. It is empty if none is wanted.
    members: Vec<(OperatorSet, OperatorSet)>,
    /// By member, and then by operator.
    tags: Vec<CustodyTag>,
    /// Whether the requests have been held as long as they may be. Until then a receipt may make a note needless.
    is_overdue: bool,
    /// When the notes go that wait for further tags.
    pub due_ms: Option<u64>,
}

impl CustodyNotes {
    pub fn new(threshold: Threshold, wanted: u32, without_receipt: u32) -> Self {
        let count = (u32::BITS - wanted.leading_zeros()) as usize;
        let (members, tags) =
            (vec![Default::default(); count], vec![Default::default(); count * threshold.size()]);
        Self { threshold, wanted, without_receipt, members, tags, is_overdue: false, due_ms: None }
    }

    /// Takes an operator's tags, of which only its first for each member counts. Returns whether a note may now be due.
    pub fn add(&mut self, operator: Operator, custody: &GroupCustody) -> bool {
        for (position, tag) in positions(custody.members).zip(&custody.tags) {
            if self.wanted >> position & 1 == 1 && !self.members[position].0.contains(operator) {
                self.members[position].0.insert(operator);
                self.tags[position * self.threshold.size() + operator.index()] = *tag;
            }
        }
        self.is_overdue || self.without_receipt != 0
    }

    /// Ends the hold, and has all the notes go at once that there are tags for.
    pub fn end_hold(&mut self) {
        (self.is_overdue, self.due_ms) = (true, Some(0));
    }

    /// The members that have been sent every operator's tag.
    pub fn finished(&self) -> u32 {
        mask(self.members.iter().map(|(_, told)| told.len() == self.threshold.size()))
    }

    /// The notes that are to go now, of these members'. Each comes with its position, and whether it must leave room for a receipt.
    pub fn take_due(&mut self, waiting: u32, now_ms: u64) -> Vec<(usize, bool, CustodyNote)> {
        let (threshold, is_time) = (self.threshold, self.due_ms.is_some_and(|due_ms| due_ms <= now_ms));
        let has_early_note = self.is_overdue && threshold.witnesses() < NOTES_MAX.into();
        let (mut notes, mut is_any_left) = (Vec::new(), false);
        for position in positions(waiting & if self.is_overdue { self.wanted } else { self.without_receipt })
        {
            let (tagged, told) = &mut self.members[position];
            let least =
                if has_early_note && told.is_empty() { threshold.witnesses() } else { threshold.quorum() };
            if tagged == told || tagged.len() < least {
                continue;
            } else if !is_time && tagged.len() < threshold.size() {
                is_any_left = true;
                continue;
            }
            // With no receipt to fit, the quorum's note is whole, in case the one before was lost.
            let (wants_receipt, has_quorum) =
                (self.without_receipt >> position & 1 == 0, told.len() >= threshold.quorum());
            let is_whole = !wants_receipt && !has_quorum;
            let news = OperatorSet(tagged.0 & if is_whole { u16::MAX } else { !told.0 });
            *told = *tagged;
            let tags = &self.tags[position * threshold.size()..];
            let note = CustodyNote::new(news, |operator| tags[operator.index()]);
            notes.push((position, wants_receipt && has_quorum, note));
        }
        self.due_ms = is_any_left.then(|| self.due_ms.unwrap_or(now_ms + NOTE_WAIT_MS));
        notes
    }
}
