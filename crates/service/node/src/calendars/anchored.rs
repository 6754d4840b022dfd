//! The copy of an operator's notes of calendars that is at its anchor, and so outlasts any restore of the node.

use super::Refusal;
use crate::anchor::Link;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_anchor::{Stamp, Topic};
use gridsum_protocol::billing::Calendar;
use gridsum_protocol::{Hash, Interval, wire};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;

/// The cell keeps the newest so many: with a calendar each day, more than two years.
const NOTES_MAX: usize = 1024;
const PATIENCE: Duration = Duration::from_secs(5);
/// Stays the same when other formats change, since the cell is kept for good.
const FORMAT: u8 = 1;

/// Its methods block.
pub(crate) struct Anchored {
    link: Arc<Link>,
    runtime: Handle,
    /// The newest version of the cell that this process has seen. It is locked from a read to its write.
    seen: Mutex<u64>,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Notes {
    /// Notes were dropped for intervals before this one.
    floor: Interval,
    notes: BTreeSet<Note>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Note {
    first: Interval,
    end: Interval,
    digest: Hash,
}

impl Anchored {
    pub fn new(link: Arc<Link>, runtime: Handle) -> Self {
        Self { link, runtime, seen: Mutex::new(0) }
    }

    /// Fails if the anchor knows of a rival. It notes nothing.
    pub(super) fn consider(&self, calendar: &Calendar, own: &[Calendar]) -> Result<(), Refusal> {
        self.read(&mut self.seen.lock())?.1.admit(calendar, own)
    }

    /// Notes a calendar unless the anchor knows of a rival, and with it any of the node's `own` notes that it lacks.
    pub(super) fn note(&self, calendar: Option<&Calendar>, own: &[Calendar]) -> Result<(), Refusal> {
        let mut seen = self.seen.lock();
        let (stamp, held) = self.read(&mut seen)?;
        if let Some(calendar) = calendar {
            held.admit(calendar, own).inspect_err(|_| self.link.client.note_ahead())?;
        }
        let mut notes = held.clone();
        own.iter().chain(calendar).for_each(|calendar| notes.add(calendar));
        // A read may be a replay. But a note that was ever in the cell has kept out every rival since.
        if notes != held {
            let write = self.link.client.write(Topic::Calendars, stamp, wire::encode(&(FORMAT, notes)), 0);
            *seen = self.wait(write)?.map_err(|_| Refusal::Unanchored)?.stamp.version;
        }
        Ok(())
    }

    fn read(&self, seen: &mut u64) -> Result<(Stamp, Notes), Refusal> {
        let cell = self.wait(self.link.client.read(Topic::Calendars))?.cell;
        if std::mem::replace(seen, cell.version) > cell.version {
            self.link.client.note_behind();
        }
        let notes = match cell.content.split_first() {
            None => Ok(Notes::default()),
            Some((&FORMAT, notes)) => wire::decode(notes).map_err(|_| Refusal::Unanchored),
            Some(_) => Err(Refusal::Unanchored),
        };
        Ok((cell.stamp(), notes?))
    }

    /// Peers' calendars wait behind this, so it does not wait for an anchor that is known to be away.
    fn wait<T>(&self, call: impl Future<Output = T>) -> Result<T, Refusal> {
        if self.link.is_unreachable() {
            return Err(Refusal::Unanchored);
        }
        self.runtime
            .block_on(async { tokio::time::timeout(PATIENCE, call).await })
            .or(Err(Refusal::Unanchored))
    }
}

impl Notes {
    fn admit(&self, calendar: &Calendar, own: &[Calendar]) -> Result<(), Refusal> {
        let new = Note::of(calendar);
        if let Some(rival) =
            self.notes.iter().find(|it| **it != new && it.first < new.end && new.first < it.end)
        {
            return Err(Refusal::RivalSigned(rival.digest));
        }
        if new.first < self.floor && !own.contains(calendar) { Err(Refusal::TooOld) } else { Ok(()) }
    }

    fn add(&mut self, calendar: &Calendar) {
        self.notes.insert(Note::of(calendar));
        if self.notes.len() > NOTES_MAX {
            self.floor = self.notes.pop_first().map_or(0, |oldest| oldest.end).max(self.floor);
        }
    }
}

impl Note {
    fn of(calendar: &Calendar) -> Self {
        Self { first: calendar.first, end: calendar.period().end, digest: calendar.digest() }
    }
}
