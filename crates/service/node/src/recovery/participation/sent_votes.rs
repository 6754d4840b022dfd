//! The votes that a worker has sent, noted in memory before each leaves.
//!
//! The engine's journal cannot show that it has lost a vote, since damage at its end looks like a write that a crash
//! tore. So a round compares it with these notes. Like the record's copy they outlive the process and not the boot, and
//! they cost no sync. After a boot the worker is in doubt anyway.

use super::slots;
use crate::storage::io::state_file::StateFile;
use gridsum_protocol::{Interval, wire};
use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

/// How many of an interval's votes are noted, the newest. A view takes up to three, and most intervals a few views.
const VOTES_MAX: usize = 256;

/// Stands for one vote.
pub(crate) type VoteId = [u8; 8];

#[derive(Clone, Default)]
pub(super) struct SentVotes {
    file: Option<PathBuf>,
    by_interval: BTreeMap<Interval, Vec<VoteId>>,
    /// Whether the file lacks a note, or could not be read.
    is_behind: bool,
}

impl SentVotes {
    pub fn open(file: Option<PathBuf>) -> Self {
        let read = |file| wire::decode_versioned(slots::decode(&std::fs::read(file).ok()?)?.1).ok();
        let found = file.as_ref().and_then(read);
        Self { is_behind: file.is_some() && found.is_none(), by_interval: found.unwrap_or_default(), file }
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Whether there is a place for the notes, and nothing in it.
    pub fn lacks_file(&self) -> bool {
        self.file.as_ref().is_some_and(|file| !file.exists())
    }

    pub fn of(&self, interval: Interval) -> Vec<VoteId> {
        self.by_interval.get(&interval).cloned().unwrap_or_default()
    }

    /// Also drops the notes of intervals before `floor`. It fails if the next process would not find this note.
    pub fn note(&mut self, interval: Interval, vote: VoteId, floor: Interval) -> io::Result<()> {
        self.by_interval.retain(|interval, _| *interval >= floor);
        let votes = self.by_interval.entry(interval).or_default();
        if !votes.contains(&vote) {
            votes.push(vote);
            votes.drain(..votes.len().saturating_sub(VOTES_MAX));
            self.is_behind = true;
        }
        self.catch_up()
    }

    /// Writes the notes if the file lacks any. A vote that is merely sent again needs no write.
    pub fn catch_up(&mut self) -> io::Result<()> {
        if self.is_behind { self.write() } else { Ok(()) }
    }

    pub fn forget(&mut self, interval: Interval) {
        if self.by_interval.remove(&interval).is_some() {
            // Notes that stay can only make it sit out.
            let _ = self.write();
        }
    }

    pub fn write(&mut self) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        StateFile(file).replace_in_memory(&slots::encode(0, &wire::encode_versioned(&self.by_interval)))?;
        self.is_behind = false;
        Ok(())
    }
}
