//! The meters that were last disowned, so that they give no cover while a restarted worker has yet to read its register.
//!
//! A mass of them may be a depot or a bad export. Opening their districts could show a home, and refusing them is final. So
//! a mass waits in a file of its own, and no round opens, until the operator renames that file or mends the register.
//!
//! What has been accepted has a copy beside the keys. Without it, all would be a new mass after the loss of the data folder.

use gridsum_aggregator::Disowned;
use gridsum_files::Draft;
use gridsum_protocol::label::Label;
use gridsum_protocol::{Hash, wire};
use gridsum_register::{RosterCheck, is_mass_disowning};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

const NAME: &str = "disowned-meters";
const COPY_NAME: &str = "disowned-meters.copy";
const UNCONFIRMED_NAME: &str = "disowned-meters.unconfirmed";
/// For the operator to read, since the log must not name meters.
const LIST_NAME: &str = "disowned-meters.txt";

/// What a lead worker's register disowns.
#[derive(Default)]
pub(crate) struct Disownings {
    data_dir: PathBuf,
    copy: PathBuf,
    /// What its lanes say.
    pub accepted: Disowned,
    /// What the register says, if that is a mass more.
    pub unconfirmed: Option<Disowned>,
    is_saved: bool,
}

impl Disownings {
    pub fn open(data_dir: &Path, key_file: &Path) -> Self {
        let (own, copy) = (data_dir.join(NAME), key_file.with_file_name(COPY_NAME));
        let sound = [&own, &copy].map(|path| read(path));
        let unchecked = || wire::decode_versioned(&std::fs::read(&own).ok()?).ok();
        let accepted: Disowned =
            sound.iter().flatten().next().cloned().or_else(unchecked).unwrap_or_default();
        let waiting = data_dir.join(UNCONFIRMED_NAME);
        let unconfirmed = waiting.exists().then(|| read(&waiting).unwrap_or_default());
        let is_saved = sound[0].is_some() && sound[0] == sound[1];
        let mut it = Self { data_dir: data_dir.into(), copy, accepted, unconfirmed, is_saved };
        it.is_saved = is_saved || it.save();
        it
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
        if let Some(confirmed) = self.unconfirmed.take_if(|it| renamed.as_ref() == Some(it)) {
            self.accepted = confirmed;
        }
        self.is_saved = self.save();
        self.unconfirmed.is_none()
    }

    /// Returns whether they are written. If not, the next check tries again.
    fn save(&self) -> bool {
        let write = |path: &Path, disowned: &Disowned| {
            Draft::with(path, 0o600, &wire::encode_versioned(&(disowned, checksum(disowned))))?.replace()
        };
        let waiting = self.data_dir.join(UNCONFIRMED_NAME);
        let written =
            write(&self.data_dir.join(NAME), &self.accepted).and_then(|()| match &self.unconfirmed {
                Some(unconfirmed) => write(&waiting, unconfirmed),
                None => remove(&waiting),
            });
        let copied = write(&self.copy, &self.accepted);
        for (path, outcome) in [(&self.data_dir.join(NAME), &written), (&self.copy, &copied)] {
            if let Err(error) = outcome {
                tracing::error!(
                    "cannot write {}: {error}; a restart may forget which meters are disowned",
                    path.display()
                );
            }
        }
        written.is_ok()
    }
}

/// For the log and the status.
pub(crate) const UNCONFIRMED: &str = "the register newly disowns over 5% of all meters, so no interval is begun; \
    put the register right, or if it is, rename disowned-meters.unconfirmed in the data folder to disowned-meters";

fn checksum(disowned: &Disowned) -> Hash {
    wire::digest("gridsum/1 file of disowned meters", disowned)
}

/// None unless the file is there, and has the right checksum.
fn read(path: &Path) -> Option<Disowned> {
    let (disowned, sum): (Disowned, Hash) = wire::decode_versioned(&std::fs::read(path).ok()?).ok()?;
    (checksum(&disowned) == sum).then_some(disowned)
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

#[cfg(test)]
mod tests {
    use super::*;

    fn mass() -> Disowned {
        [("Harbour".into(), (0..2000).collect())].into()
    }

    fn start(folder: &Path) -> Disownings {
        std::fs::create_dir_all(folder.join("data")).unwrap();
        let mut it = Disownings::open(&folder.join("data"), &folder.join("operator.key"));
        it.take(mass(), 3000);
        it
    }

    #[test]
    fn a_confirmation_outlasts_the_loss_or_the_rot_of_either_file() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, data) = (folder.path(), folder.path().join("data"));
        let mut it = start(folder);
        assert!(it.unconfirmed.is_some());
        std::fs::rename(data.join(UNCONFIRMED_NAME), data.join(NAME)).unwrap();
        assert!(it.look_for_confirmation());
        std::fs::remove_dir_all(&data).unwrap();
        assert!(start(folder).unconfirmed.is_none());
        for (file, at) in [(data.join(NAME), 0), (folder.join(COPY_NAME), 0), (data.join(NAME), 16_012)] {
            let mut bytes = std::fs::read(&file).unwrap();
            bytes[at] ^= 16;
            std::fs::write(file, bytes).unwrap();
            assert_eq!(Disownings::open(&data, &folder.join("operator.key")).accepted, mass());
        }
    }

    #[test]
    fn a_file_from_before_there_were_checksums_is_taken_over() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::create_dir(folder.path().join("data")).unwrap();
        std::fs::write(folder.path().join("data").join(NAME), wire::encode_versioned(&mass())).unwrap();
        assert!(start(folder.path()).unconfirmed.is_none());
        assert_eq!(read(&folder.path().join(COPY_NAME)), Some(mass()));
    }
}
