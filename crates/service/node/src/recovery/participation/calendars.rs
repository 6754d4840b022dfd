//! What the copy in memory knows of the calendars that the operator has approved.
//!
//! With it, a first start and a restart of the process need not wait for the peers that `calendars::recall` asks.

use super::Participation;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_protocol::{Hash, Interval, UnixMs};
use std::io;
use std::sync::atomic::Ordering::SeqCst;

/// Like all of an [`super::Assurance`], this ends with the boot, or when the worker is found to have moved.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Approved {
    /// No calendar that was approved before this boot has an interval from this one on.
    pub(super) earlier_end: Option<Interval>,
    /// Nor has any that was approved in this boot.
    pub end: Interval,
    /// The digest of the last of those.
    pub last: Hash,
}

impl Participation {
    pub(crate) fn approved(&self) -> Approved {
        self.shared.known.lock().assurance.approved
    }

    /// Notes that no spare has served while this machine was up. Its calendars would be in no record here.
    pub(crate) fn note_no_other_machine(&self) {
        self.shared.is_only_machine.store(true, SeqCst);
    }

    /// Whether peers confirm that the worker has never served from another machine.
    pub(crate) fn has_had_no_spare(&self) -> bool {
        self.shared.is_only_machine.load(SeqCst) && self.is_first_machine()
    }

    pub(crate) fn note_sole_anchor(&self, since: Option<UnixMs>) {
        *self.shared.sole_anchor_since.lock() = since;
    }

    pub(crate) fn sole_anchor_since(&self) -> Option<UnixMs> {
        *self.shared.sole_anchor_since.lock()
    }

    pub(crate) fn note_claim_held_back(&self, is_held_back: bool) {
        self.shared.is_claim_held_back.store(is_held_back, SeqCst);
    }

    /// Meanwhile peers could tell no other machine of this one, so it must approve nothing.
    pub(crate) fn is_claim_held_back(&self) -> bool {
        self.shared.is_claim_held_back.load(SeqCst)
    }

    /// Where the calendars end that were approved before this boot, if that is known.
    pub(crate) fn earlier_calendars_end(&self) -> Option<Interval> {
        if !self.shared.is_only_machine.load(SeqCst) {
            return None;
        }
        let assurance = &self.shared.known.lock().assurance;
        // A worker begins its life only once peers have had their chance to tell of an earlier one.
        let is_first = assurance.since.is_none() || (assurance.is_first_start && !assurance.needs_life);
        if is_first { Some(0) } else { assurance.approved.earlier_end }
    }

    /// Keeps what peers have said of that. This may block.
    pub(crate) fn note_earlier_calendars(&self, end: Interval) -> io::Result<()> {
        self.change_approved(|it| it.earlier_end = Some(it.earlier_end.map_or(end, |known| known.min(end))))
    }

    /// Notes an approval that is about to be sent. This may block.
    pub(crate) fn note_approval(&self, calendar: Hash, end: Interval) -> io::Result<()> {
        self.change_approved(|it| (it.end, it.last) = (it.end.max(end), calendar))
    }

    fn change_approved(&self, change: impl FnOnce(&mut Approved)) -> io::Result<()> {
        change(&mut self.shared.wanted.lock().assurance.approved);
        self.shared.write()
    }
}
