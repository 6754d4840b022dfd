//! The copy of an operator's notes of calendars that is at its anchor, and so outlasts any restore of the node.
//!
//! It refuses rivals. It can also stand in for peers after a reboot, but only while it is known to be whole: a node that
//! is sure of its calendars leaves a [`Pledge`], which holds for as long as the anchor's process runs on.

use super::Refusal;
use crate::Participation;
use crate::recovery::io::anchor::AnchorLink;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_anchor::{About, Read, Stamp, Start, Topic};
use gridsum_protocol::billing::Calendar;
use gridsum_protocol::{Hash, Interval, UnixMs, wire};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;

/// The cell keeps the newest so many: with a calendar each day, more than two years.
const NOTES_MAX: usize = 1024;
const PATIENCE: Duration = Duration::from_secs(5);
/// How much later an anchor may seem to have started than it once did, for delays and for clocks that drift.
const SLACK_MS: u64 = 2_000;
/// Stays the same when other formats change, since the cell is kept for good.
const FORMAT: u8 = 2;
/// It lacks the last field of [`Notes`].
const FIRST_FORMAT: u8 = 1;

/// Its methods block.
pub(crate) struct Anchored {
    link: Arc<AnchorLink>,
    runtime: Handle,
    wall_ms: fn() -> UnixMs,
    /// It is locked from a read to its write.
    seen: Mutex<Seen>,
}

/// What this process last saw in the cell.
#[derive(Default)]
struct Seen {
    version: u64,
    whole_from: Option<Interval>,
    sole_since: Option<UnixMs>,
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Notes {
    /// Notes were dropped for intervals before this one.
    floor: Interval,
    notes: BTreeSet<Note>,
    voucher: Option<Pledge>,
    /// Since when the node that gave the voucher had used no other anchor.
    sole_since: Option<UnixMs>,
}

/// A node's word that each calendar which its operator approves for an interval from `from` on is noted here.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct Pledge {
    from: Interval,
    started_ms: Start,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Note {
    first: Interval,
    end: Interval,
    digest: Hash,
}

impl Anchored {
    pub fn new(link: Arc<AnchorLink>, runtime: Handle, wall_ms: fn() -> UnixMs) -> Self {
        Self { link, runtime, wall_ms, seen: Mutex::default() }
    }

    /// Fails if the anchor knows of a rival. It notes nothing.
    pub(super) fn consider(&self, calendar: &Calendar, own: &[Calendar]) -> Result<(), Refusal> {
        self.read(&mut self.seen.lock())?.1.admit(calendar, own)
    }

    /// Notes a calendar unless the anchor knows of a rival, and with it any of the node's `own` notes that it lacks.
    ///
    /// `approved_end` is where all the calendars end that the operator has approved so far, if the node is sure of that.
    pub(super) fn note(
        &self,
        calendar: Option<&Calendar>,
        own: &[Calendar],
        approved_end: Option<Interval>,
        sole_since: Option<UnixMs>,
    ) -> Result<(), Refusal> {
        let (mut seen, asked_ms) = (self.seen.lock(), (self.wall_ms)());
        let (stamp, held, about) = self.read(&mut seen)?;
        if let Some(calendar) = calendar {
            held.admit(calendar, own).inspect_err(|_| self.link.client.note_ahead())?;
        }
        let mut notes = held.clone();
        own.iter().chain(calendar).for_each(|calendar| notes.add(calendar));
        let is_due = seen.whole_from.is_none() || sole_since.is_some() && sole_since != held.sole_since;
        // An anchor that is any younger could restart, and seem to be the same.
        if let Some(from) = approved_end.filter(|_| is_due && about.up_ms > 2 * SLACK_MS) {
            notes.voucher = Some(Pledge { from, started_ms: about.start(asked_ms) });
            notes.sole_since = sole_since;
        }
        // A read may be a replay. But a note that was ever in the cell has kept out every rival since.
        if notes != held {
            let write = self.link.client.write(Topic::Calendars, stamp, wire::encode(&(FORMAT, notes)), 0);
            seen.version = self.wait(write)?.map_err(|_| Refusal::Unanchored)?.stamp.version;
        }
        Ok(())
    }

    /// Whether the anchor, when it was last read, would have known of any rival that the operator has approved.
    pub(super) fn is_whole_for(&self, calendar: &Calendar, record: &Participation) -> bool {
        let seen = self.seen.lock();
        // A spare may have had another anchor.
        let is_sole = record.has_had_no_spare()
            || seen.sole_since.is_some() && seen.sole_since == record.sole_anchor_since();
        is_sole && seen.whole_from.is_some_and(|from| from <= calendar.first)
    }

    fn read(&self, seen: &mut Seen) -> Result<(Stamp, Notes, About), Refusal> {
        let Read { cell, about, .. } = self.wait(self.link.client.read(Topic::Calendars))?;
        if seen.version > cell.version {
            self.link.client.note_behind();
        }
        let notes = match cell.content.split_first() {
            None => Notes::default(),
            Some((&FORMAT, notes)) => wire::decode(notes).map_err(|_| Refusal::Unanchored)?,
            Some((&FIRST_FORMAT, notes)) => wire::decode(&[notes, &wire::encode(&None::<UnixMs>)].concat())
                .map_err(|_| Refusal::Unanchored)?,
            Some(_) => return Err(Refusal::Unanchored),
        };
        let now = about.start((self.wall_ms)());
        let holds =
            |it: &Pledge| it.started_ms.iter().zip(now).all(|(then, now)| then.abs_diff(now) <= SLACK_MS);
        *seen = Seen {
            version: cell.version,
            whole_from: notes.voucher.filter(holds).map(|it| it.from),
            sole_since: notes.sole_since,
        };
        Ok((cell.stamp(), notes, about))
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
