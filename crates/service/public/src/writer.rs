//! How the node puts files in the folder.
//!
//! A file is written under a draft's name and then renamed, so a reader finds it whole or not at all. Nothing is synced
//! unless the caller asks, since totals must not wait for the disk. A power cut can therefore tear a file. Its
//! checksums show that, and the node writes it again when it starts.

use crate::blocks::{CONTENT_BYTES, Encoder};
use crate::{Folder, Item};
use borsh::BorshSerialize;
use gridsum_protocol::{Hash, wire};
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

/// The mirror's user reads the folder as a member of the node's group. These modes are set whatever the umask.
const FILE_MODE: u32 = 0o640;
const FOLDER_MODE: u32 = 0o750;
/// How much is gathered for one write.
const BUFFER_BYTES: usize = 64 * CONTENT_BYTES;

/// A file in blocks that is being written. If it is dropped unfinished, it leaves nothing behind.
pub struct Writer {
    draft: Draft,
    file: File,
    encoder: Encoder,
}

impl Writer {
    /// Makes sure that a file which is to replace the only other copy of its contents is on disk, and then names it.
    pub fn finish_durably(mut self) -> io::Result<()> {
        self.file.write_all(&self.encoder.finish())?;
        self.file.sync_all()?;
        self.draft.rename()?;
        File::open(self.draft.target.with_file_name(""))?.sync_all()
    }

    /// Gives the file its name.
    pub fn finish(mut self) -> io::Result<()> {
        self.file.write_all(&self.encoder.finish())?;
        self.draft.rename()
    }
}

impl Write for Writer {
    fn write(&mut self, contents: &[u8]) -> io::Result<usize> {
        self.encoder.push(contents);
        if self.encoder.pending_bytes() >= BUFFER_BYTES {
            self.flush()?;
        }
        Ok(contents.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.write_all(&self.encoder.take_full())
    }
}

impl Folder {
    /// Makes the folder and those inside it, and removes the drafts that a crash has left.
    pub fn prepare(&self) -> io::Result<()> {
        use Item::*;
        let roster = Roster(Hash::default());
        for item in [
            Index,
            Totals(0),
            Names(Hash::default()),
            List(0),
            Stubs(0),
            Evidence(0),
            Adoption(0),
            Calendar(0),
            roster,
            Rotation(0, ""),
        ] {
            let folder = self.path(item).with_file_name("");
            fs::create_dir_all(&folder)?;
            fs::set_permissions(&folder, Permissions::from_mode(FOLDER_MODE))?;
            for entry in folder.read_dir()? {
                let entry = entry?;
                let name = entry.file_name().into_encoded_bytes();
                if name.starts_with(b".") || name.ends_with(b".draft") {
                    fs::remove_file(entry.path())?;
                }
            }
        }
        Ok(())
    }

    /// Starts a file in blocks. Each item may have only one writer at a time.
    pub fn writer(&self, item: Item) -> io::Result<Writer> {
        let draft = Draft::of(self.path(item));
        Ok(Writer { file: draft.create()?, draft, encoder: Encoder::default() })
    }

    /// Writes a short file in blocks, unless it has these contents already.
    pub fn write(&self, item: Item, contents: &[u8]) -> io::Result<()> {
        if self.read(item).is_ok_and(|present| present == contents) {
            return Ok(());
        }
        let mut writer = self.writer(item)?;
        writer.write_all(contents)?;
        writer.finish()
    }

    /// The same for a value, behind the version byte.
    pub fn write_value(&self, item: Item, value: &impl BorshSerialize) -> io::Result<()> {
        self.write(item, &wire::encode_versioned(value))
    }

    /// Writes a file that is not in blocks.
    pub fn write_plain(&self, item: Item, mut contents: impl io::Read) -> io::Result<()> {
        let draft = Draft::of(self.path(item));
        io::copy(&mut contents, &mut draft.create()?)?;
        draft.rename()
    }

    /// Gives a finished file on the same file system a second name here, which takes no room. The group may then read it.
    pub fn link(&self, item: Item, source: &Path) -> io::Result<()> {
        let (draft, about) = (Draft::of(self.path(item)), source.metadata()?);
        if about.mode() & FILE_MODE != FILE_MODE {
            fs::set_permissions(source, Permissions::from_mode(FILE_MODE))?;
        }
        if draft
            .target
            .metadata()
            .is_ok_and(|linked| (linked.dev(), linked.ino()) == (about.dev(), about.ino()))
        {
            return Ok(());
        }
        fs::hard_link(source, &draft.path)?;
        draft.rename()
    }

    /// Removes a file, if it is there.
    pub fn remove(&self, item: Item) -> io::Result<()> {
        match fs::remove_file(self.path(item)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }
}

/// The name that a file has until it is whole: its own, behind a dot.
struct Draft {
    path: PathBuf,
    target: PathBuf,
}

impl Draft {
    fn of(target: PathBuf) -> Self {
        let name = format!(".{}", target.file_name().unwrap_or_default().display());
        Self { path: target.with_file_name(name), target }
    }

    fn create(&self) -> io::Result<File> {
        let file = File::create_new(&self.path)?;
        file.set_permissions(Permissions::from_mode(FILE_MODE)).map(|()| file)
    }

    fn rename(&self) -> io::Result<()> {
        fs::rename(&self.path, &self.target)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        // After a rename there is nothing to remove.
        let _ = fs::remove_file(&self.path);
    }
}
