//! A file of areas for a reader that goes on, while people switch districts in it.

use crate::Areas;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

/// A file that has changed more lately may be half written, and yet look sound.
const SETTLING: Duration = Duration::from_secs(1);

/// A file, and the last sound areas that it had.
#[derive(Clone)]
pub struct Watched {
    path: PathBuf,
    bytes: Result<Vec<u8>, String>,
    areas: Areas,
}

impl Watched {
    /// Reads it for the first time.
    pub fn open(path: PathBuf) -> anyhow::Result<Self> {
        let bytes = std::fs::read(&path)?;
        Ok(Self { path, areas: Areas::read(&bytes[..])?, bytes: Ok(bytes) })
    }

    /// The last sound areas.
    pub fn areas(&self) -> &Areas {
        &self.areas
    }

    /// Looks at the file again. If it has changed, says whether it was taken, or what is wrong with it.
    pub fn refresh(&mut self, now_ms: u64) -> Option<Result<(), String>> {
        // A pipe can be read only once.
        if self.path.metadata().is_ok_and(|it| !it.is_file()) {
            return None;
        }
        let bytes = std::fs::read(&self.path).map_err(|error| error.to_string());
        let changed = || std::fs::metadata(&self.path).ok()?.modified().ok()?.duration_since(UNIX_EPOCH).ok();
        if bytes == self.bytes
            || changed().is_some_and(|it| it.abs_diff(Duration::from_millis(now_ms)) < SETTLING)
        {
            return None;
        }
        let read = bytes.clone().and_then(|it| Areas::read(&it[..]).map_err(|error| format!("{error:#}")));
        self.bytes = bytes;
        Some(read.map(|areas| self.areas = areas))
    }
}
