//! The file `unheard.json`, by which a meter that runs only for each reading knows that it does not reach the operators.

use gridsum_meter::{home, store};
use serde::{Deserialize, Serialize};
use std::path::Path;

const NAME: &str = "unheard.json";

#[derive(Serialize, Deserialize)]
struct Stored {
    runs: u8,
}

/// Without a usable file, the operators get their whole time to contradict a gateway.
pub(crate) fn load(folder: &Path) -> u8 {
    store::read(&folder.join(NAME)).ok().flatten().map_or(0, |it: Stored| it.runs)
}

pub(crate) fn keep(folder: &Path, runs: u8) {
    // Another process that prunes the folder would remove the draft.
    let (_turn, path) = (home::take_turn(folder), folder.join(NAME));
    // To remove it needs no room on the disk.
    if runs == 0 {
        let _ = std::fs::remove_file(path);
    } else if let Err(error) = store::replace(&path, &Stored { runs }) {
        tracing::warn!("cannot note that the operators are silent: {error}");
    }
}
