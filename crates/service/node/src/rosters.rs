//! Rosters as files: the operator's copy of the first, and later ones for as long as they can be audited.

use crate::Config;
use anyhow::{Context, ensure};
use gridsum_ceremony::files;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::history::History;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::{Hash, Interval};
use std::path::PathBuf;

#[derive(Clone)]
pub(crate) struct Rosters {
    first_file: PathBuf,
    first_digest: Hash,
    /// Holds a file named `TERM-DIGEST` for each later roster.
    folder: PathBuf,
}

impl Rosters {
    pub fn new(config: &Config, first: &Committee) -> Self {
        let (first_file, folder) = (config.roster.clone(), config.data_dir.join("rosters"));
        Self { first_file, first_digest: first.terms().first_roster, folder }
    }

    /// Reads the first roster. It is needed too seldom to keep 150 MB of it in memory.
    pub fn first(&self) -> anyhow::Result<Roster> {
        let path = self.first_file.display();
        let roster = files::read_roster(&self.first_file)?;
        ensure!(
            roster.digest() == self.first_digest,
            "{path} is not the roster that the committee file names"
        );
        Ok(roster)
    }

    pub fn keep(&self, term: Interval, roster: &Roster) -> anyhow::Result<()> {
        let path = self.folder.join(format!("{term}-{}", roster.digest()));
        if roster.digest() == self.first_digest || path.exists() {
            return Ok(());
        }
        files::write_public(&path, &roster.encode())
    }

    pub fn find(&self, digest: &Hash) -> Option<PathBuf> {
        if *digest == self.first_digest {
            return Some(self.first_file.clone());
        }
        self.list().find(|(_, other, _)| other == digest).map(|(.., path)| path)
    }

    /// Removes each roster whose last interval is pruned. Anyone can make it again from the history.
    pub fn prune(&self, history: &History, is_pruned: impl Fn(Interval) -> bool) -> anyhow::Result<()> {
        let mut starts = history.adoptions().iter().map(|adoption| history.holds_from(adoption));
        let Some(floor) = starts.rfind(|from| is_pruned(from - 1)) else { return Ok(()) };
        self.list().filter(|(term, ..)| *term < floor).try_for_each(|(.., path)| {
            std::fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))
        })
    }

    fn list(&self) -> impl Iterator<Item = (Interval, Hash, PathBuf)> {
        self.folder.read_dir().into_iter().flatten().filter_map(|entry| {
            let path = entry.ok()?.path();
            let (term, digest) = path.file_name()?.to_str()?.split_once('-')?;
            Some((term.parse().ok()?, digest.parse().ok()?, path))
        })
    }
}
