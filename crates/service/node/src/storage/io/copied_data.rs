//! Finds another worker's data folder that came along when the operator's folder was copied to this machine.
//!
//! It holds pads and whole reports, and only the worker that runs in a folder erases those.

use super::data_dir::list;
use crate::storage::io::state_file::StateFile;
use anyhow::bail;
use gridsum_os::files::folder_of;
use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

/// Names the very folder in which a worker last ran, which a copy of its files is not.
const PLACE_FILE: &str = "place";

/// Notes that a worker runs in this folder.
pub(crate) fn note_place(folder: &Path) -> io::Result<()> {
    let (file, place) = (folder.join(PLACE_FILE), place(folder)?);
    if fs::read(&file).is_ok_and(|noted| noted == place) {
        return Ok(());
    }
    StateFile(&file).replace(&place)
}

/// Fails if a folder beside this one is such a copy.
pub(crate) fn check(data_dir: &Path) -> anyhow::Result<()> {
    let is_copy = |folder: &PathBuf| {
        folder.file_name() != data_dir.file_name()
            && fs::read(folder.join(PLACE_FILE)).is_ok_and(|noted| is_sound(&noted) && place(folder).is_ok_and(|it| it != noted))
            && folder.join("pads").is_dir()
            // A worker that runs there has the lock.
            && fs::File::open(folder).is_ok_and(|it| it.try_lock_shared().is_ok())
    };
    // The node need not be allowed to read the folder above its own.
    if let Some(copy) = list(folder_of(data_dir)).unwrap_or_default().into_iter().find(is_copy) {
        bail!(
            "{} is a copy of a data folder, whose pads and reports nothing here will erase. Delete it, or if its worker \
             has moved here, start that first",
            copy.display()
        );
    }
    Ok(())
}

fn place(folder: &Path) -> io::Result<Vec<u8>> {
    let about = folder.metadata()?;
    let born = about.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    Ok(format!("{} {}\n", about.ino(), born.as_nanos()).repeat(2).into())
}

/// The place is written twice, so that damage does not pass for another place.
fn is_sound(noted: &[u8]) -> bool {
    let (first, second) = noted.split_at(noted.len() / 2);
    first == second && first.ends_with(b"\n")
}
