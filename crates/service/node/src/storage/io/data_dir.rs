//! The data folder as a whole: one process at a time, one format, and one owner.

use super::{copied_data, old_reports};
use anyhow::{Context, bail, ensure};
use gridsum_os::files::Draft;
use gridsum_protocol::Slice;
use gridsum_protocol::committee::Committee;
use gridsum_public::{CommitteeChainFile, Folder, Item};
use rustix::fs::Access;
use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// Goes up whenever a folder that a newer program has used would be misread by an older one.
const FORMAT: u32 = 4;
/// It only lacks a kind of record in the write-ahead log, so it is taken over as it is, with its open intervals.
const UNABRIDGED: u32 = 3;
/// It differs from that only in its reports, so a folder that needs none of those is taken over.
const LONG_REPORTS: u32 = 2;
const LABEL_FILE: &str = "FORMAT";
const LABEL: &str = "gridsum data, format ";
/// The folders that hold pads and reports, which only the node's user may enter.
const PRIVATE: [&str; 2] = ["pads", "store"];
/// How long to wait for the lock. A process that has just been killed takes a moment to release it.
const LOCK_WAIT: Duration = Duration::from_secs(3);

/// Creates the folder if need be, and keeps other processes out of it until the result is dropped.
pub(crate) fn claim(folder: &Path) -> anyhow::Result<File> {
    let claim = || {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let lock = lock(folder)?;
        format_of(folder).map(|_| lock)
    };
    claim().with_context(|| format!("cannot use data_dir {}", folder.display()))
}

/// Makes a claimed folder this program's, which an earlier one then refuses. So this comes after every other refusal.
pub(crate) fn take_over(folder: &Path) -> anyhow::Result<()> {
    label_format(folder).with_context(|| format!("cannot use data_dir {}", folder.display()))?;
    // A node on a full disk must still start. The folder then stays closed, and the next start opens it.
    if let Err(error) = open_to_mirror(folder) {
        tracing::warn!(%error, "cannot let the mirror's user into {}", folder.display());
    }
    if let Err(error) = copied_data::note_place(folder) {
        tracing::warn!(%error, "cannot write to {}", folder.display());
    }
    copied_data::check(folder).unwrap_or_else(|error| tracing::warn!("{error}"));
    Ok(())
}

/// Labels the folder as this worker's, unless [`check_owner`] refuses it. The mirror is then told to serve none of it.
///
/// The label is the name of an empty file, so it can be neither torn nor damaged.
pub(crate) fn label_owner(folder: &Path, first: &Committee, slice: Slice) -> anyhow::Result<()> {
    let refused = public(folder).path(Item::Refused);
    let label = check_owner(folder, first, slice).inspect_err(|_| _ = File::create(&refused))?;
    if refused.exists() {
        fs::remove_file(&refused).with_context(|| format!("cannot remove {}", refused.display()))?;
    }
    let mut private = File::options();
    private.append(true).create(true).mode(0o600);
    let write = || private.open(&label).and_then(|_| File::open(folder)?.sync_all());
    // A node on a full disk must still start.
    if !label.exists()
        && let Err(error) = write()
    {
        tracing::warn!(%error, "cannot write {}", label.display());
    }
    Ok(())
}

/// Refuses a folder that another deployment or another worker has used, since their intervals have the same numbers.
/// Returns the path of this worker's label.
pub(crate) fn check_owner(folder: &Path, first: &Committee, slice: Slice) -> anyhow::Result<PathBuf> {
    let label = folder.join(format!("worker-{slice}-{}.owner", hex::encode(&first.fingerprint().0[..8])));
    let is_another = |path: &PathBuf| path.extension().is_some_and(|it| it == "owner") && *path != label;
    let files = list(folder).with_context(|| format!("cannot use data_dir {}", folder.display()))?;
    // Earlier programs left no label, but their public folder has the first committee.
    let has_another_charter = || {
        let chain = public(folder).value(Item::CommitteeChain).and_then(CommitteeChainFile::verify);
        chain.is_ok_and(|chain| chain.trusted().fingerprint() != first.fingerprint())
    };
    let charter =
        (!files.contains(&label) && has_another_charter()).then(|| public(folder).path(Item::CommitteeChain));
    if let Some(other) = files.into_iter().find(is_another).or(charter) {
        bail!(
            "cannot use data_dir: {} shows that it belongs to another deployment or another worker. Check \
             `committee` and `worker` in the settings; if they are right, give this node an empty folder",
            other.display()
        );
    }
    Ok(label)
}

fn public(folder: &Path) -> Folder {
    Folder::at(folder.join(gridsum_public::FOLDER_NAME))
}

/// Lets the node's group pass through to the public folder, but only once all that is secret is closed to it.
fn open_to_mirror(folder: &Path) -> io::Result<()> {
    for private in PRIVATE.map(|name| folder.join(name)) {
        fs::create_dir_all(&private)?;
        fs::set_permissions(private, Permissions::from_mode(0o700))?;
    }
    fs::set_permissions(folder, Permissions::from_mode(0o710))
}

/// Makes the checks of [`claim`] without taking the lock, and without changing anything.
pub(crate) fn inspect(folder: &Path) -> anyhow::Result<()> {
    let inspect = || {
        let folder = std::path::absolute(folder)?;
        let nearest = folder.ancestors().find(|path| path.exists()).unwrap_or(&folder);
        ensure!(nearest.is_dir(), "{} is not a folder", nearest.display());
        rustix::fs::access(nearest, Access::WRITE_OK | Access::EXEC_OK)
            .with_context(|| format!("this user cannot write to {}", nearest.display()))?;
        format_of(&folder).map(drop)
    };
    inspect().with_context(|| format!("cannot use data_dir {}", folder.display()))
}

/// Lists a folder. One that does not exist counts as empty, but one that cannot be read is an error.
pub(crate) fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    match folder.read_dir() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.path())).collect(),
    }
}

/// Locks the folder itself, which takes no room on a full disk and leaves nothing behind after a crash.
fn lock(folder: &Path) -> anyhow::Result<File> {
    let (file, start) = (File::open(folder)?, Instant::now());
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(error)) => return Err(error).context("cannot lock it"),
            Err(TryLockError::WouldBlock) if start.elapsed() > LOCK_WAIT => {
                bail!("another process is using it; each worker needs a folder of its own")
            }
            Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(50)),
        }
    }
}

/// The format that the folder is labelled with. One that this program cannot take over is an error.
fn format_of(folder: &Path) -> anyhow::Result<Option<u32>> {
    let path = &folder.join(LABEL_FILE);
    let label = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let found = read_label(&String::from_utf8_lossy(&label));
    match found {
        Some(LONG_REPORTS) => old_reports::refuse(folder)?,
        Some(FORMAT | UNABRIDGED) | None => {}
        Some(found) => bail!(
            "it is in format {found}, and this program reads format {FORMAT}; nothing was changed. \
             Upgrade gridsum, or move the folder away and let the node catch up from its peers"
        ),
    }
    Ok(found)
}

/// The number is repeated as so many spaces, so that a garbled digit is not taken for another format.
fn label(format: u32) -> String {
    format!("{LABEL}{format}{}\n", " ".repeat(format as usize))
}

/// `None` if it is garbled. Earlier programs wrote no spaces.
fn read_label(text: &str) -> Option<u32> {
    let rest = text.strip_prefix(LABEL)?;
    let format: u32 = rest.trim().parse().ok()?;
    [0, format as usize].contains(&rest.matches(' ').count()).then_some(format)
}

/// A label that is missing, garbled or an earlier format's is written again. Each file also carries its own version.
fn label_format(folder: &Path) -> anyhow::Result<()> {
    let (path, label) = (&folder.join(LABEL_FILE), label(FORMAT));
    match format_of(folder)? {
        Some(FORMAT) => {
            if fs::read(path)? != label.as_bytes() {
                // On a full disk, the one without spaces will do.
                let _ = Draft::with(path, 0o644, label.as_bytes()).and_then(Draft::replace);
            }
            return Ok(());
        }
        Some(LONG_REPORTS) => mark_format_2(folder).context("cannot take it over; is the disk full?")?,
        _ => {}
    }
    // The earlier label must go even from a full disk, or new reports would be taken for old ones.
    if path.exists() {
        fs::remove_file(path).with_context(|| format!("cannot replace {}", path.display()))?;
    }
    let write = || {
        let mut file = File::create(path)?;
        file.write_all(label.as_bytes())?;
        file.sync_all()?;
        File::open(folder)?.sync_all()
    };
    // A node on a full disk must still start: pruning may be what makes room.
    if let Err(error) = write() {
        tracing::warn!(%error, "cannot write {}", path.display());
    }
    Ok(())
}

/// Leaves the mark by which rounds know that the program of format 2 may have signed their totals.
fn mark_format_2(folder: &Path) -> io::Result<()> {
    let mark = folder.join("store").join(crate::storage::FROM_FORMAT_2);
    gridsum_os::files::create_folder(&mark, 0o700)?;
    File::create(mark.join(format!("{:016x}", 0)))?;
    File::open(mark)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_makes_a_label_another_formats() {
        let sound = label(FORMAT).into_bytes();
        for bit in 0..8 * sound.len() {
            let mut flipped = sound.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(
                matches!(read_label(&String::from_utf8_lossy(&flipped)), None | Some(FORMAT)),
                "bit {bit}"
            );
        }
        assert_eq!(read_label(&label(FORMAT + 1)), Some(FORMAT + 1));
    }
}
