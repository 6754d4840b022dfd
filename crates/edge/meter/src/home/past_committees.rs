//! The committees that the meter has forgotten, but whose receipts its folder may still hold.

use super::numbered;
use super::store::{self, StoreError};
use gridsum_protocol::committee::{Committee, CommitteeFile};
use gridsum_protocol::{Hash, Interval};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};

/// Each file is named for the first interval that is not its committee's.
const FOLDER: &str = "committees";

#[derive(Serialize, Deserialize)]
struct PastCommittee {
    /// The fingerprint of the committee that the meter trusted. One that is given another file may have been led astray.
    root: Hash,
    committee: CommitteeFile,
}

pub(super) fn keep(
    folder: &Path,
    committee: &Committee,
    until: Interval,
    root: Hash,
) -> Result<(), StoreError> {
    store::create_folder(&folder.join(FOLDER))?;
    let past = PastCommittee { root, committee: committee.file().clone() };
    store::replace(&folder.join(format!("{FOLDER}/{until}.json")), &past)
}

/// The one that was in charge of an interval, if it is kept.
pub(super) fn at(folder: &Path, interval: Interval, root: Hash) -> Option<Committee> {
    let (_, path) = numbered(&folder.join(FOLDER)).filter(|(until, _)| interval < *until).min()?;
    let past = store::read::<PastCommittee>(&path).ok()?.filter(|it| it.root == root)?;
    Committee::new(past.committee).ok()
}

/// The files of those that were in charge only before this interval.
pub(super) fn before(folder: &Path, interval: Interval) -> impl Iterator<Item = PathBuf> + use<> {
    numbered(&folder.join(FOLDER)).filter(move |(until, _)| *until <= interval).map(|(_, path)| path)
}
