//! The file `unanswered.json`, which ties a `submit` that names no interval to the one that its first try was for.
//!
//! Nothing in the command tells a retry from the next reading. The value does not: two readings may be equal, and what is
//! sent must not show whether they are. So while a reading lacks its answer, every such command is about that reading.

use gridsum_meter::store::{self, StoreError};
use gridsum_protocol::Interval;
use serde::{Deserialize, Serialize};
use std::io::ErrorKind;
use std::path::Path;

const NAME: &str = "unanswered.json";

/// A reading whose caller has not been told its final answer.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Unanswered {
    pub interval: Interval,
    /// Once no retry is expected any more, the last interval after whose close a command still counts as one.
    pub until: Option<Interval>,
}

impl Unanswered {
    /// A damaged file is taken to be about `newest`, the reading that was submitted last.
    pub fn load(folder: &Path, newest: Option<Interval>) -> Result<Option<Self>, StoreError> {
        match store::read(&folder.join(NAME)) {
            Err(StoreError::Damaged(_)) => Ok(newest.map(|interval| Self { interval, until: None })),
            read => read,
        }
    }

    pub fn store(self, folder: &Path) -> Result<(), StoreError> {
        // Another process that prunes the folder would remove the draft.
        let _turn = gridsum_meter::home::take_turn(folder);
        // A retry needs no room on the disk.
        match Self::load(folder, None) {
            Ok(Some(stored)) if stored == self => Ok(()),
            _ => store::replace(&folder.join(NAME), &self),
        }
    }

    pub fn remove(folder: &Path) -> Result<(), StoreError> {
        match std::fs::remove_file(folder.join(NAME)) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                Err(StoreError::Io(folder.join(NAME), error))
            }
            _ => Ok(()),
        }
    }
}
