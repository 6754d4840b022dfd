//! A copy of a running node's data folder, as a crash would have left it.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

/// A node's files are logs whose last page may be rewritten, or are replaced whole. So it is enough to copy the
/// end of each at once: an open handle pins the rest.
const TAIL_BYTES: u64 = 1 << 20;
/// Each try but the last is spoiled by another thread's last system call.
const TRIES_MAX: usize = 100;

/// A copy that may still be in the making.
pub(super) struct Snapshot {
    folder: PathBuf,
    copier: JoinHandle<io::Result<()>>,
}

impl Snapshot {
    /// Starts to copy `source`, whose writers must be stopping. However large it is, that takes a moment.
    pub fn take(source: &Path, folder: PathBuf) -> io::Result<Self> {
        while_unchanged(source, || Self::copy(source, folder.clone()))
    }

    fn copy(source: &Path, folder: PathBuf) -> io::Result<Self> {
        let mut later = Vec::new();
        // What an earlier try has left.
        let _ = fs::remove_dir_all(&folder);
        fs::create_dir_all(&folder)?;
        walk(source, &mut |path, metadata| {
            let target = folder.join(path.strip_prefix(source).map_err(io::Error::other)?);
            if metadata.is_dir() {
                return fs::create_dir(target);
            }
            let (mut original, mut copy) = (File::open(path)?, File::create(target)?);
            let head_bytes = metadata.len().saturating_sub(TAIL_BYTES);
            original.seek(SeekFrom::Start(head_bytes))?;
            copy.seek(SeekFrom::Start(head_bytes))?;
            io::copy(&mut original, &mut copy)?;
            if head_bytes > 0 {
                original.rewind()?;
                copy.rewind()?;
                later.push((original.take(head_bytes), copy));
            }
            Ok(())
        })?;
        let copy = |(mut head, mut copy): (io::Take<File>, File)| io::copy(&mut head, &mut copy).map(drop);
        Ok(Self { folder, copier: std::thread::spawn(move || later.into_iter().try_for_each(copy)) })
    }

    /// Moves the copy to `target`, which must not exist.
    pub fn restore(self, target: &Path) -> io::Result<()> {
        self.copier.join().map_err(|_| io::Error::other("the copy failed"))??;
        fs::rename(self.folder, target)
    }
}

/// Repeats `read` until nothing in the folder has changed meanwhile.
fn while_unchanged<T>(folder: &Path, mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let list = || {
        let mut files = Vec::new();
        let walked = walk(folder, &mut |path, metadata| {
            files.push((path.to_owned(), metadata.ino(), metadata.len(), metadata.modified()?));
            Ok(())
        });
        walked.ok().map(|()| files)
    };
    for _ in 0..TRIES_MAX {
        let (before, outcome) = (list(), read());
        if before.is_some() && list() == before {
            return outcome;
        }
    }
    Err(io::Error::other("it keeps changing, or cannot be listed"))
}

/// The bytes in a folder, as far as they can be counted while it changes. A file with two names counts once.
pub(super) fn size(folder: &Path) -> u64 {
    let (mut bytes, mut inodes) = (0, std::collections::HashSet::new());
    let _ = walk(folder, &mut |_, metadata| {
        bytes += if metadata.is_file() && inodes.insert(metadata.ino()) { metadata.len() } else { 0 };
        Ok(())
    });
    bytes
}

/// Visits each folder before what is in it. A folder that does not exist is empty.
fn walk(folder: &Path, visit: &mut impl FnMut(&Path, &fs::Metadata) -> io::Result<()>) -> io::Result<()> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        entries => entries?,
    };
    for entry in entries {
        let path = entry?.path();
        let metadata = fs::metadata(&path)?;
        visit(&path, &metadata)?;
        if metadata.is_dir() {
            walk(&path, visit)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    /// The folder's two entries are links. The one that is copied last leads to a pipe, which holds the copy up.
    #[test]
    fn a_copy_is_made_again_if_a_last_write_or_rename_falls_into_it() {
        let root = tempfile::tempdir().unwrap();
        let [data, copy, restored, pipe, draft] =
            ["data", "copy", "restored", "pipe", "draft"].map(|name| root.path().join(name));
        fs::create_dir(&data).unwrap();
        for name in ["a", "b"] {
            std::os::unix::fs::symlink(root.path().join(name), data.join(name)).unwrap();
        }
        let names = Vec::from_iter(fs::read_dir(&data).unwrap().map(|it| it.unwrap().file_name()));
        let [first, last] = [0, 1].map(|at| root.path().join(&names[at]));
        fs::write(&first, "old").unwrap();
        fs::write(&draft, "renamed").unwrap();
        assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        fs::hard_link(&pipe, &last).unwrap();

        let copied = copy.join(&names[0]);
        let taker = std::thread::spawn(move || Snapshot::take(&data, copy));
        while !taker.is_finished() && !fs::read(&copied).is_ok_and(|bytes| bytes == b"old") {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        fs::write(&first, "written").unwrap();
        fs::rename(&draft, &last).unwrap();
        let _release = File::options().read(true).write(true).open(&pipe).unwrap();

        taker.join().unwrap().unwrap().restore(&restored).unwrap();
        let texts = [0, 1].map(|at| fs::read_to_string(restored.join(&names[at])).unwrap());
        assert_eq!(texts, ["written", "renamed"]);
    }

    #[test]
    fn a_read_is_repeated_after_a_rename_alone_and_after_a_write_alone() {
        let (data, mut tries) = (tempfile::tempdir().unwrap(), 0);
        let [draft, state] = ["draft", "state"].map(|name| data.path().join(name));
        fs::write(&draft, "n").unwrap();
        let copied = while_unchanged(data.path(), || {
            let copy = fs::read(&state);
            tries += 1;
            match tries {
                1 => fs::rename(&draft, &state)?,
                2 => fs::write(&state, "new")?,
                _ => {}
            }
            copy
        });
        assert_eq!((copied.unwrap(), tries), (b"new".into(), 3));
    }

    #[test]
    fn later_writes_and_deletions_do_not_reach_the_copy() {
        let root = tempfile::tempdir().unwrap();
        let (data, restored) = (root.path().join("data"), root.path().join("restored"));
        let log = Vec::from_iter((0..TAIL_BYTES + 1000).map(|i| (i % 251) as u8));
        fs::create_dir_all(data.join("logs")).unwrap();
        fs::write(data.join("logs/0"), &log).unwrap();
        fs::write(data.join("state"), "old").unwrap();

        let snapshot = Snapshot::take(&data, root.path().join("copy")).unwrap();
        File::options().append(true).open(data.join("logs/0")).unwrap().write_all(b"more").unwrap();
        fs::write(data.join("state"), "new").unwrap();
        fs::remove_dir_all(&data).unwrap();

        snapshot.restore(&restored).unwrap();
        assert!(fs::read(restored.join("logs/0")).unwrap() == log);
        assert_eq!(fs::read(restored.join("state")).unwrap(), b"old");
        assert_eq!(size(&restored), log.len() as u64 + 3);
    }
}
