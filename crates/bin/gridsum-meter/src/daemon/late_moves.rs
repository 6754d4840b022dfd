//! The file `late-moves.json`, by which registers that are updated too seldom stay refused after a restart.

use crate::daemon::power_watch::LateMoves;
use gridsum_meter::home::store::{self, StoreError};
use std::path::Path;

const NAME: &str = "late-moves.json";

/// Without the file, the registers are only found out again.
pub(crate) fn load(folder: &Path) -> Option<LateMoves> {
    store::read(&folder.join(NAME)).ok()?
}

pub(crate) fn keep(folder: &Path, late_moves: Option<LateMoves>) {
    let path = folder.join(NAME);
    let kept = match late_moves {
        Some(late_moves) => store::replace(&path, &late_moves),
        None => std::fs::remove_file(&path).map_err(|error| StoreError::Io(path, error)),
    };
    if let Err(error) = kept {
        tracing::warn!("cannot keep what is known of how often the registers are updated: {error}");
    }
}
