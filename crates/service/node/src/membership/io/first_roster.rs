//! The operator's file of the first roster, which is the only whole roster on a node's disk. If it is damaged, the
//! public folder's takes its place, which the publisher fetches from a peer if need be.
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
use gridsum_public::{Folder, Item};
use std::fs::File;
use std::io::Seek;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub(crate) struct FirstRoster {
    path: PathBuf,
    public: PathBuf,
    digest: Hash,
    /// Whether neither file could be used.
    is_lost: AtomicBool,
}

impl FirstRoster {
    pub fn new(config: &Config, first: &Committee) -> Self {
        let digest = first.terms().first_roster;
        let public = Folder::at(config.data_dir.join(gridsum_public::FOLDER_NAME)).path(Item::Roster(digest));
        Self { path: config.roster.clone(), public, digest, is_lost: AtomicBool::new(false) }
    }

    /// Checks that the operator's own file is there, and can be opened.
    pub fn check_present(&self) -> anyhow::Result<()> {
        read_file(&self.path, |_| Ok(()))
    }

    /// Checks that it is the one that the committee signed.
    pub fn check(&self) -> anyhow::Result<()> {
        read_file(&self.path, |file| slice_roster::check_file(file, self.digest))
    }

    /// Whether this worker has published it, so that a wrong file is not the mistake of a first start.
    pub fn was_published(&self) -> bool {
        self.public.exists()
    }

    pub fn is_lost(&self) -> bool {
        self.is_lost.load(Relaxed)
    }

    pub fn set_lost(&self, is_lost: bool) {
        self.is_lost.store(is_lost, Relaxed);
    }

    /// Replaces the operator's own file with a sound copy, and returns whether it has. Unless the public one is a link to it,
    /// it may be there by a mistake in the settings. So it is then kept aside, or left alone if it has another length.
    pub fn mend_own(&self, sound: &Path) -> bool {
        let mend = || {
            let (own, public) = (self.path.metadata()?, self.public.metadata()?);
            if (own.dev(), own.ino()) != (public.dev(), public.ino()) {
                if own.len() != sound.metadata()?.len() {
                    return Ok(false);
                }
                let file = self.path.canonicalize()?;
                let aside = file.with_added_extension(format!("{}.damaged", own.ino()));
                if !aside.exists() {
                    std::fs::hard_link(&file, aside)?;
                }
            }
            let mut draft = gridsum_os::files::Draft::new(&self.path.canonicalize()?, 0o600)?;
            std::io::copy(&mut File::open(sound)?, &mut draft)?;
            draft.file().set_permissions(own.permissions())?;
            draft.replace().map(|()| true)
        };
        mend()
            .inspect_err(|error| tracing::warn!(%error, "cannot replace {}", self.path.display()))
            .unwrap_or(false)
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
        let changes = || history.amendments_at(interval).map(|amendment| amendment.change());
        self.with_file(|file| slice_roster::scan(file, changes(), committee, slice))
    }

    /// Reads all of it into memory. Only the registrar needs that, to check new rows.
    pub fn read(&self) -> anyhow::Result<Roster> {
        self.with_either(|path| {
            let (roster, path) = (files::read_roster(path)?, path.display());
            ensure!(roster.digest() == self.digest, "{path} is not the roster that the committee file names");
            Ok(roster)
        })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn digest(&self) -> Hash {
        self.digest
    }

    fn with_file<T>(&self, read: impl Fn(File) -> Result<T, ScanError>) -> anyhow::Result<T> {
        self.with_either(|path| read_file(path, &read))
    }

    fn with_either<T>(&self, read: impl Fn(&Path) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let outcome = read(&self.path).or_else(|error| read(&self.public).or(Err(error)));
        let is_sound =
            |path: &PathBuf| read_file(path, |file| slice_roster::check_file(file, self.digest)).is_ok();
        if outcome.is_err() && !self.is_lost() && !is_sound(&self.path) && !is_sound(&self.public) {
            self.set_lost(true);
        }
        outcome
    }
}

/// The first roster: the operator's own file, or the public folder's if that is damaged.
pub fn sound_roster(config: &Config, first: &Committee) -> anyhow::Result<File> {
    let roster = FirstRoster::new(config, first);
    roster.with_file(|mut file| {
        slice_roster::check_file(&file, roster.digest)?;
        Ok(file.rewind().map(|()| file)?)
    })
}

fn read_file<T>(path: &Path, read: impl Fn(File) -> Result<T, ScanError>) -> anyhow::Result<T> {
    let outcome = File::open(path).map_err(ScanError::Io).and_then(read);
    outcome.with_context(|| format!("cannot use {}", path.display()))
}
