//! The path by which the storage library reaches `store/`.
//!
//! As it starts, that library syncs the whole filesystem of its folder, so that nothing which a killed process left
//! unsynced is acted on and then lost in a power cut. That takes as long as other programs' unwritten data does, and
//! no socket is read meanwhile. So the library starts on an empty folder in memory, which it knows only by a file
//! descriptor. The node syncs its own files, and then points that descriptor at the data folder.
//!
//! The library's lock stays behind on the empty folder. So the descriptor becomes the very one that has the node's lock, and
//! nothing can reach `store/` by this path unless that is held.

use super::data_dir;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

const STORE: &str = "store";
/// The folders whose files are appended to, any of which may have been in mid-write.
const LOGS: [&str; 3] = ["ledger-", "spool-", "votes-"];
/// In any other folder one file is made, written and synced before the next, so only the newest can be unsynced. More are
/// synced, in case one was removed meanwhile.
const NEWEST_FILES: usize = 4;
/// A start waits for about one sync, unless there are more files than this.
const THREADS_MAX: usize = 64;

/// It must be kept for as long as the library runs.
pub(crate) struct StorePath {
    data_dir: PathBuf,
    /// The descriptor, and the folder in memory that it begins with. Without them the library does its own sync.
    detour: Option<(OwnedFd, PathBuf)>,
}

impl StorePath {
    pub fn new(data_dir: &Path) -> Self {
        let given = std::env::var_os("RUNTIME_DIRECTORY").map(PathBuf::from);
        let memory = given.into_iter().chain(["/dev/shm".into()]).filter(|_| data_dir.join(STORE).is_dir());
        let detour = memory.into_iter().find_map(|memory| begin(&memory).ok());
        if detour.is_none() {
            tracing::warn!(
                "this start waits for all that is unwritten on the data folder's filesystem; \
                 to avoid that, let the node write to /dev/shm"
            );
        }
        Self { data_dir: data_dir.into(), detour }
    }

    /// What to give the library.
    pub fn path(&self) -> PathBuf {
        self.detour.as_ref().map_or_else(|| self.data_dir.join(STORE), |(descriptor, _)| through(descriptor))
    }

    /// Call this once the library has started, and before anything is read through it. `record` is the participation
    /// record, which a killed process may have left unsynced too. `claim` is the locked data folder.
    pub fn complete(&mut self, claim: &File, record: &Path) -> io::Result<()> {
        let Some((descriptor, stand_in)) = &mut self.detour else { return Ok(()) };
        let _ = fs::remove_dir_all(stand_in);
        sync_all(&maybe_unsynced(&self.data_dir, record)?)?;
        Ok(rustix::io::dup2(claim, descriptor)?)
    }
}

/// Makes the stand-in for the data folder, and checks that it can be reached by its descriptor.
fn begin(memory: &Path) -> io::Result<(OwnedFd, PathBuf)> {
    let stand_in =
        memory.join(format!("gridsum-start-{:016x}", RandomState::new().hash_one(std::process::id())));
    fs::DirBuilder::new().mode(0o700).create(&stand_in)?;
    let reach = || {
        let descriptor = OwnedFd::from(File::open(&stand_in)?);
        fs::create_dir(through(&descriptor)).map(|()| (descriptor, stand_in.clone()))
    };
    reach().inspect_err(|_| drop(fs::remove_dir_all(&stand_in)))
}

fn through(descriptor: &OwnedFd) -> PathBuf {
    format!("/dev/fd/{}/{STORE}", descriptor.as_raw_fd()).into()
}

/// The files and folders that an earlier process may have changed and not yet synced.
fn maybe_unsynced(data_dir: &Path, record: &Path) -> io::Result<Vec<PathBuf>> {
    let store = data_dir.join(STORE);
    let mut paths = vec![data_dir.into(), store.clone()];
    // The data folder's own name is in its parent, which the node need not be allowed to read. A new node has no record.
    let outside = [data_dir.join(".."), record.into(), gridsum_os::files::folder_of(record).into()];
    paths.extend(outside.into_iter().filter(|path| File::open(path).is_ok()));
    for folder in data_dir::list(&store)?.into_iter().filter(|path| path.is_dir()) {
        let mut files = data_dir::list(&folder)?;
        let name = folder.file_name().unwrap_or_default().to_string_lossy();
        if !LOGS.iter().any(|log| name.starts_with(log)) {
            let written = |path: &PathBuf| path.metadata().and_then(|it| it.modified()).ok();
            files.sort_by_cached_key(written);
            // A file that was just made is as new as its folder, even if the clock has been set back since the others.
            let older = files.partition_point(|file| written(file) < written(&folder));
            files.drain(..older.min(files.len().saturating_sub(NEWEST_FILES)));
        }
        paths.extend(files);
        paths.push(folder);
    }
    Ok(paths)
}

fn sync_all(paths: &[PathBuf]) -> io::Result<()> {
    let sync = |path: &PathBuf| {
        let synced = File::open(path).and_then(|file| file.sync_all());
        synced
            .map_err(|error| io::Error::new(error.kind(), format!("cannot sync {}: {error}", path.display())))
    };
    std::thread::scope(|scope| {
        let start = |share: &'_ [PathBuf]| {
            let share = share.to_vec();
            std::thread::Builder::new().spawn_scoped(scope, move || share.iter().try_for_each(sync))
        };
        let shares = paths.chunks(paths.len().div_ceil(THREADS_MAX).max(1));
        let threads = shares.map(start).collect::<io::Result<Vec<_>>>()?;
        threads.into_iter().try_for_each(|thread| thread.join().or(Err(io::ErrorKind::Other))?)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::MetadataExt;
    use std::time::{Duration, UNIX_EPOCH};

    #[test]
    fn the_library_starts_on_another_folder_and_then_reaches_the_store_by_the_same_path() {
        let data_dir = tempfile::tempdir().unwrap();
        fs::create_dir(data_dir.path().join(STORE)).unwrap();
        let identity = |path: PathBuf| path.metadata().map(|it| (it.dev(), it.ino())).unwrap();
        let mut store = StorePath::new(data_dir.path());
        let (path, stand_in) = (store.path(), store.detour.as_ref().unwrap().1.clone());
        assert_ne!(identity(path.clone()), identity(data_dir.path().join(STORE)));
        store.complete(&data_dir::claim(data_dir.path()).unwrap(), &data_dir.path().join("record")).unwrap();
        assert!(File::open(data_dir.path()).unwrap().try_lock().is_err(), "the path has outlived the lock");
        assert_eq!(identity(path), identity(data_dir.path().join(STORE)));
        assert!(!stand_in.exists());
    }

    /// The clock was set back, and then file 9 was fetched from a peer.
    #[test]
    fn a_start_syncs_every_folder_every_log_and_the_newest_of_the_other_files() {
        let data_dir = tempfile::tempdir().unwrap();
        let path = |folder: &str, file: u64| data_dir.path().join(format!("{STORE}/{folder}/{file:016x}"));
        let folders = ["totals", "ledger-7", "spool-7", "votes-7"];
        for (folder, file) in folders.into_iter().flat_map(|it| (0..20).map(move |file| (it, file))) {
            fs::create_dir_all(path(folder, file).parent().unwrap()).unwrap();
            let written = UNIX_EPOCH + Duration::from_secs(100 - file);
            File::create(path(folder, file)).unwrap().set_modified(written).unwrap();
        }
        let changed = UNIX_EPOCH + Duration::from_secs(100 - 9);
        File::open(path("totals", 9).parent().unwrap()).unwrap().set_modified(changed).unwrap();
        let record = tempfile::NamedTempFile::new().unwrap();
        let synced = maybe_unsynced(data_dir.path(), record.path()).unwrap();
        assert!(synced.contains(&record.path().into()));
        let files = |folder| Vec::from_iter((0..20).filter(|file| synced.contains(&path(folder, *file))));
        assert_eq!(files("totals"), Vec::from_iter(0..=9));
        assert!(folders[1..].iter().all(|log| files(log).len() == 20));
        assert!(folders.iter().all(|folder| synced.contains(&data_dir.path().join(STORE).join(folder))));
    }
}
