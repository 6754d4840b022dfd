//! A folder of files that are slow to make. Each is named by a digest of all that went into it.

use anyhow::{Context, Result};
use gridsum_protocol::Hash;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

/// An interval's reports take 1.4 GB for two million meters, so old ones have to go.
const VERSIONS_KEPT: usize = 3;

/// The folder behind `--state`. Several runs may use it at once.
#[derive(Clone, Debug)]
pub struct Cache(PathBuf);

impl Cache {
    /// Uses this folder, and makes it if need be.
    pub fn open(folder: &Path) -> Result<Self> {
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        Ok(Self(std::path::absolute(folder)?))
    }

    /// The folder.
    pub fn folder(&self) -> &Path {
        &self.0
    }

    /// The path of an entry, a file or a folder. If it is missing, `make` creates it at the path that it is given.
    pub fn entry(&self, kind: &str, digest: Hash, make: impl FnOnce(&Path) -> Result<()>) -> Result<PathBuf> {
        let shelf = self.0.join(kind);
        let path = shelf.join(digest.to_string());
        if File::open(&path).is_ok_and(|entry| entry.set_modified(gridsum_os::clock::wall()).is_ok()) {
            return Ok(path);
        }
        let fill = || {
            fs::create_dir_all(&shelf)?;
            evict(&shelf)?;
            let scratch = tempfile::Builder::new().prefix(".making-").tempdir_in(&self.0)?;
            let draft = scratch.path().join("draft");
            make(&draft)?;
            // Another run may have made the same entry meanwhile.
            fs::rename(draft, &path).or_else(|error| if path.exists() { Ok(()) } else { Err(error) })?;
            anyhow::Ok(())
        };
        fill().with_context(|| format!("cannot make {}", path.display()))?;
        Ok(path)
    }
}

/// Makes room for one more entry, by removing those that have gone unused the longest.
fn evict(shelf: &Path) -> Result<()> {
    let dated = |entry: fs::DirEntry| Some((entry.metadata().ok()?.modified().ok()?, entry.path()));
    let mut entries: Vec<_> = fs::read_dir(shelf)?.flatten().filter_map(dated).collect();
    entries.sort();
    for (_, path) in entries.iter().rev().skip(VERSIONS_KEPT - 1) {
        // Failing only wastes room.
        let _ = fs::remove_file(path).or_else(|_| fs::remove_dir_all(path));
    }
    Ok(())
}
