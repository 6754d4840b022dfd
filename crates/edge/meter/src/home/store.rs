//! Small JSON files that are either whole or absent, whenever the power goes.

use gridsum_os::files::Draft;
use gridsum_protocol::wire::VERSION;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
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
    draft(path, content).and_then(Draft::replace).map_err(StoreError::at(path))
}

/// As [`replace`], but changes nothing if the file exists. Of two processes, one wins. Says whether this one has.
pub(crate) fn create(path: &Path, content: &impl Serialize) -> Result<bool, StoreError> {
    match draft(path, content).and_then(Draft::create) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        created => created.map(|()| true).map_err(StoreError::at(path)),
    }
}

/// Makes a folder that only its owner can enter, unless it exists.
pub(crate) fn create_folder(path: &Path) -> Result<(), StoreError> {
    gridsum_os::files::create_folder(path, 0o700).map_err(StoreError::at(path))
}

fn draft(path: &Path, content: &impl Serialize) -> io::Result<Draft> {
    let mut text = Zeroizing::new(serde_json::to_vec_pretty(&Versioned { version: VERSION, content })?);
    text.push(b'\n');
    Draft::with(path, 0o600, &text)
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
