//! The meters that were last disowned, so that they give no cover while a restarted worker has yet to read its register.
//!
//! A mass of them may be a depot or a bad export. Opening their districts could show a home, and refusing them is final. So
//! a mass waits in a file of its own, and no round opens, until the operator renames that file or mends the register.

use gridsum_aggregator::Disowned;
use gridsum_files::Draft;
use gridsum_protocol::label::Label;
use gridsum_protocol::wire;
use gridsum_register::{RosterCheck, is_mass_disowning};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

const NAME: &str = "disowned-meters";
const UNCONFIRMED_NAME: &str = "disowned-meters.unconfirmed";
/// For the operator to read, since the log must not name meters.
const LIST_NAME: &str = "disowned-meters.txt";

/// What a lead worker's register disowns.
#[derive(Default)]
pub(crate) struct Disownings {
    data_dir: PathBuf,
    /// What its lanes say.
    pub accepted: Disowned,
    /// What the register says, if that is a mass more.
    pub unconfirmed: Option<Disowned>,
    is_saved: bool,
}

impl Disownings {
    pub fn open(data_dir: &Path) -> Self {
        let accepted = read(&data_dir.join(NAME)).unwrap_or_default();
        let unconfirmed = read(&data_dir.join(UNCONFIRMED_NAME));
        Self { data_dir: data_dir.into(), accepted, unconfirmed, is_saved: true }
    }

    /// Takes what a check of a roster of so many meters has found.
    pub fn take(&mut self, found: Disowned, enrolled: u64) {
        self.look_for_confirmation();
        if is_mass_disowning(&self.accepted, &found, enrolled) {
            if self.unconfirmed.is_none() {
                tracing::error!("{UNCONFIRMED}");
            }
            self.is_saved &= self.unconfirmed.as_ref() == Some(&found);
            self.unconfirmed = Some(found);
        } else {
            self.is_saved &= self.unconfirmed.is_none() && self.accepted == found;
            (self.accepted, self.unconfirmed) = (found, None);
        }
        self.is_saved = self.is_saved || self.save();
    }

    /// Returns whether the operator has just confirmed the mass. Removing its file is no answer.
    pub fn look_for_confirmation(&mut self) -> bool {
        if self.unconfirmed.is_none() || !self.is_saved || self.data_dir.join(UNCONFIRMED_NAME).exists() {
            return false;
        }
        let renamed = read(&self.data_dir.join(NAME));
        match self.unconfirmed.take_if(|it| renamed.as_ref() == Some(it)) {
            Some(confirmed) => self.accepted = confirmed,
            None => self.is_saved = self.save(),
        }
        self.unconfirmed.is_none()
    }

    /// Returns whether they are written. If not, the next check tries again.
    fn save(&self) -> bool {
        let write = |name, disowned: &Disowned| {
            Draft::with(&self.data_dir.join(name), 0o600, &wire::encode_versioned(disowned))?.replace()
        };
        let written = match &self.unconfirmed {
            Some(unconfirmed) => write(UNCONFIRMED_NAME, unconfirmed),
            None => write(NAME, &self.accepted).and_then(|()| remove(&self.data_dir.join(UNCONFIRMED_NAME))),
        };
        if let Err(error) = &written {
            tracing::error!(
                "cannot write {}: {error}; a restart would forget which meters are disowned",
                self.data_dir.join(NAME).display()
            );
        }
        written.is_ok()
    }
}

/// For the log and the status.
pub(crate) const UNCONFIRMED: &str = "the register newly disowns over 5% of all meters, so no interval is begun; \
    put the register right, or if it is, rename disowned-meters.unconfirmed in the data folder to disowned-meters";

/// None if there is no such file. A damaged one names nobody.
fn read(path: &Path) -> Option<Disowned> {
    let read = || match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => anyhow::Ok(Some(wire::decode_versioned(&bytes?)?)),
    };
    read().unwrap_or_else(|error| {
        tracing::error!(
            "cannot use {}: {error}; disowned meters are cover until the register is read",
            path.display()
        );
        Some(Disowned::new())
    })
}

fn remove(path: &Path) -> std::io::Result<()> {
    match std::fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// Lists the meters that a check has found, one on each line. There is no list if it has found none.
pub(crate) fn write_list(data_dir: &Path, check: &RosterCheck) {
    let path = data_dir.join(LIST_NAME);
    let lines = String::from_iter(check.meters().map(|meter| format!("{}\n", Label(meter))));
    let written = match lines.is_empty() {
        true => remove(&path),
        false => Draft::with(&path, 0o600, lines.as_bytes()).and_then(Draft::replace),
    };
    if let Err(error) = written {
        tracing::error!("cannot write {}: {error}; the next check tries again", path.display());
    }
}
