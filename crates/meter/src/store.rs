//! Small JSON files that are either whole or absent, whenever the power goes.

use gridsum_protocol::wire::VERSION;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use tempfile::NamedTempFile;
use zeroize::Zeroizing;

/// Reads a file, if it exists. Errors never quote it: it may hold a secret or a reading.
pub fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, StoreError> {
    let text = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        text => Zeroizing::new(text.map_err(StoreError::at(path))?),
    };
    let damaged = |_| StoreError::Damaged(path.into());
    match serde_json::from_slice::<Versioned<()>>(&text).map_err(damaged)?.version {
        VERSION => serde_json::from_slice(&text).map(Some).map_err(damaged),
        other => Err(StoreError::Version(path.into(), other)),
    }
}

/// Writes a file that only its owner can read, in place of any that exists.
pub fn replace(path: &Path, content: &impl Serialize) -> Result<(), StoreError> {
    let write = || {
        stage(path, content)?.persist(path)?;
        sync_folder_of(path)
    };
    write().map_err(StoreError::at(path))
}

/// As [`replace`], but returns `false` and changes nothing if the file exists. Of two processes, one wins.
pub fn create(path: &Path, content: &impl Serialize) -> Result<bool, StoreError> {
    let write = || {
        let created = match stage(path, content)?.persist_noclobber(path) {
            Ok(_) => true,
            Err(refused) if refused.error.kind() == ErrorKind::AlreadyExists => false,
            Err(failed) => return Err(failed.error),
        };
        // The loser syncs too: it is about to act on a file whose writer may have died before this step.
        sync_folder_of(path).map(|()| created)
    };
    write().map_err(StoreError::at(path))
}

/// Makes a folder that only its owner can enter, unless it exists.
pub(crate) fn create_folder(path: &Path) -> Result<(), StoreError> {
    let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(path);
    made.and_then(|()| sync_folder_of(path)).map_err(StoreError::at(path))
}

fn stage(path: &Path, content: &impl Serialize) -> io::Result<NamedTempFile> {
    let mut text = Zeroizing::new(serde_json::to_vec_pretty(&Versioned { version: VERSION, content })?);
    text.push(b'\n');
    let mut file = NamedTempFile::new_in(folder_of(path))?;
    file.write_all(&text)?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn sync_folder_of(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u8,
    #[serde(flatten)]
    content: T,
}

/// Why a file in the meter's folder cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The system refused.
    #[error("{0}: {1}")]
    Io(PathBuf, io::Error),
    /// Not what was written.
    #[error("{0} is damaged; restore it from a backup")]
    Damaged(PathBuf),
    /// Written by a newer program.
    #[error("{0} has format version {1}, which this program does not know; upgrade gridsum")]
    Version(PathBuf, u8),
}

impl StoreError {
    pub(crate) fn at(path: &Path) -> impl Fn(io::Error) -> Self {
        move |error| Self::Io(path.into(), error)
    }
}
