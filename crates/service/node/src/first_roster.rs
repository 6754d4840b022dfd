//! The operator's file of the first roster, which is the only whole roster on a node's disk.
//!
//! Every later one is derived from it and the history, by the node for its seats and by auditors for themselves. A file
//! for each would let one changed row cost a whole roster, and deriving one on request would let a stranger keep a core busy.

use crate::Config;
use anyhow::{Context, ensure};
use gridsum_ceremony::files;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::history::History;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::slice_roster::{self, ScanError, SliceRoster};
use gridsum_protocol::{Hash, Interval, Slice};
use std::fs::File;
use std::path::{Path, PathBuf};

pub(crate) struct FirstRoster {
    path: PathBuf,
    digest: Hash,
}

impl FirstRoster {
    pub fn new(config: &Config, first: &Committee) -> Self {
        Self { path: config.roster.clone(), digest: first.terms().first_roster }
    }

    /// Checks that it is there, and can be opened.
    pub fn check_present(&self) -> anyhow::Result<()> {
        self.with_file(|_| Ok(()))
    }

    /// Checks that it is the one that the committee signed.
    pub fn check(&self) -> anyhow::Result<()> {
        self.with_file(|file| slice_roster::check_file(file, self.digest))
    }

    pub fn count_meters(&self) -> anyhow::Result<u64> {
        self.with_file(|file| slice_roster::count_meters(file, self.digest))
    }

    /// Makes one of a committee's slices of an interval's roster. It reads the whole file, but holds only that slice.
    pub fn scan(
        &self,
        history: &History,
        interval: Interval,
        committee: &Committee,
        slice: Slice,
    ) -> anyhow::Result<SliceRoster> {
        let changes = history.amendments_at(interval).map(|amendment| amendment.change());
        self.with_file(|file| slice_roster::scan(file, changes, committee, slice))
    }

    /// Reads all of it into memory. Only the registrar needs that, to check new rows.
    pub fn read(&self) -> anyhow::Result<Roster> {
        let (path, roster) = (self.path.display(), files::read_roster(&self.path)?);
        ensure!(roster.digest() == self.digest, "{path} is not the roster that the committee file names");
        Ok(roster)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn digest(&self) -> Hash {
        self.digest
    }

    fn with_file<T>(&self, read: impl FnOnce(File) -> Result<T, ScanError>) -> anyhow::Result<T> {
        let outcome = File::open(&self.path).map_err(ScanError::Io).and_then(read);
        outcome.with_context(|| format!("cannot use {}", self.path.display()))
    }
}
