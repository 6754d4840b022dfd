//! The one writer of the small files that a node keeps outside `store/`. Each file's owner chooses its bytes.

use gridsum_os::files::Draft;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

/// On a disk, only the node's own user can read them.
const MODE: u32 = 0o600;

/// A small file that is written whole.
pub(crate) struct StateFile<'a>(pub &'a Path);

impl StateFile<'_> {
    /// A power cut leaves the old bytes or the new, and the new once this has returned.
    pub fn replace(&self, bytes: &[u8]) -> io::Result<()> {
        Draft::with(self.0, MODE, bytes)?.replace()
    }

    /// The same, but it fails if the file exists.
    pub fn create(&self, bytes: &[u8]) -> io::Result<()> {
        Draft::with(self.0, MODE, bytes)?.create()
    }

    /// For a file in memory, which needs no sync.
    pub fn replace_in_memory(&self, bytes: &[u8]) -> io::Result<()> {
        let draft = self.0.with_added_extension("draft");
        fs::write(&draft, bytes).and_then(|()| fs::rename(&draft, self.0))
    }

    /// For a hint. It takes no sync, and a crash may tear it.
    pub fn overwrite(&self, bytes: &[u8]) -> io::Result<()> {
        File::options().write(true).create(true).truncate(true).mode(MODE).open(self.0)?.write_all(bytes)
    }
}
