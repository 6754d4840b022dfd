//! A copy of the last file that `roster sync --follow` could use, so that a restart beside a faulty one stops no swap.

use super::backlog::rows_of;
use gridsum_cli::eprintln;
use gridsum_os::files::Draft;
use gridsum_protocol::MeterId;
use gridsum_protocol::history::History;
use gridsum_register::RowChange;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

/// Where the copy of this file is.
pub fn path(file: &Path) -> PathBuf {
    file.with_added_extension("last-sound")
}

/// The meters for which rows have been adopted since the copy was made, as by hand while the service was stopped.
pub fn changed_since(file: &Path, history: &History) -> BTreeSet<MeterId> {
    let made = path(file).metadata().ok().and_then(|it| it.modified().ok()?.duration_since(UNIX_EPOCH).ok());
    let (made_ms, chain) = (made.map_or(0, |it| it.as_millis() as u64), history.committee_chain());
    let later = history.adoptions().iter().filter(|it| chain.cutoff(it.interval()) >= made_ms);
    let rows = later.flat_map(|it| &it.amendments).filter_map(|it| rows_of(it)).flat_map(RowChange::all_of);
    rows.map(RowChange::meter).collect()
}

/// Reads a file, and drafts a copy of just the bytes that were read. A full disk costs only the copy.
pub struct Copying {
    file: File,
    copy: io::Result<Draft>,
    path: PathBuf,
}

impl Copying {
    pub fn open(file: &Path) -> io::Result<Self> {
        let (file, path) = (File::open(file)?, path(file));
        Ok(Self { file, copy: Draft::remove_abandoned(&path).and_then(|()| Draft::new(&path, 0o600)), path })
    }

    /// The file has proved sound.
    pub fn keep(self) {
        if let Err(error) = self.copy.and_then(Draft::replace) {
            // An older copy would undo what this file changes.
            let _ = std::fs::remove_file(&self.path);
            let path = self.path.display();
            eprintln!(
                "warning: cannot write {path}: {error}. A restart beside a faulty file would hand in no row."
            );
        }
    }
}

impl Read for Copying {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read(buffer)?;
        if let Ok(Err(error)) = self.copy.as_mut().map(|copy| copy.write_all(&buffer[..length])) {
            self.copy = Err(error);
        }
        Ok(length)
    }
}
