//! The meters that were last disowned, so that they give no cover while a restarted worker has yet to read its register.
//!
//! A mass of them may be a depot or a bad export. Opening their districts could show a home, and refusing them is final. So
//! a mass waits in a file of its own, and no round opens, until the operator renames that file or mends the register.
//!
//! What has been accepted has a copy beside the keys. Without it, all would be a new mass after the loss of the data folder.

use crate::worker::Discounts;
use gridsum_aggregator::Disowned;
use gridsum_files::Draft;
use gridsum_protocol::label::Label;
use gridsum_protocol::{Hash, Interval, wire};
use gridsum_register::RosterCheck;
use std::collections::BTreeSet;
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
    pub accepted: Discounts,
    /// What the register says, if that is a mass more.
    pub unconfirmed: Option<Discounts>,
    /// Whether no check is stored, and none has succeeded yet. No round may open then, since a lane that names no meter
    /// vouches for all.
    pub is_unread: bool,
    is_saved: bool,
}

impl Disownings {
    pub fn open(data_dir: &Path, key_file: &Path) -> Self {
        let (own, copy) = (data_dir.join(NAME), key_file.with_file_name(COPY_NAME));
        let sound = [&own, &copy].map(|path| read(path));
        let unchecked =
            || wire::decode_versioned::<Disowned>(&std::fs::read(&own).ok()?).ok().map(Discounts::from);
        let stored = sound.iter().flatten().next().cloned().or_else(unchecked);
        let waiting = data_dir.join(UNCONFIRMED_NAME);
        let unconfirmed = waiting.exists().then(|| read(&waiting).unwrap_or_default());
        let is_saved = sound[0].is_some() && sound[0] == sound[1];
        let accepted = stored.unwrap_or_default();
        // A copy may come from a backup, or have outlasted a mass that waited. So it stands in only for a file that has rotted.
        let is_checked = sound[0].is_some() || (own.exists() && accepted != Discounts::default());
        let is_unread = !is_checked && unconfirmed.is_none();
        let mut it = Self { data_dir: data_dir.into(), copy, accepted, unconfirmed, is_unread, is_saved };
        it.is_saved = is_saved || !is_unread && it.save();
        it
    }

    /// Whether no round may open: a mass is unconfirmed, or only the register can tell the meters of a [`Spared`] district.
    pub fn must_wait(&self) -> bool {
        let Discounts { all, later } = &self.accepted;
        let mut districts = all.values().chain(later.iter().flat_map(|(_, it)| it.values()));
        self.unconfirmed.is_some() || districts.any(BTreeSet::is_empty)
    }

    /// Takes what a check has found. `is_mass` weighs that against what has been accepted.
    pub fn take(&mut self, found: Discounts, is_mass: impl FnOnce(&Disowned) -> bool) {
        self.is_unread = false;
        self.look_for_confirmation();
        if is_mass(&self.accepted.all) {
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
        let write = |path: &Path, discounts| Draft::with(path, 0o600, &encode(discounts))?.replace();
        let waiting = self.data_dir.join(UNCONFIRMED_NAME);
        let write_accepted = || write(&self.data_dir.join(NAME), &self.accepted);
        // Without the mass that a first check has found, the accepted meters would pass for a check that found none.
        let written = match &self.unconfirmed {
            Some(unconfirmed) => write(&waiting, unconfirmed).and_then(|()| write_accepted()),
            None => write_accepted().and_then(|()| remove(&waiting)),
        };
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

/// The same.
pub(crate) const UNREAD: &str = "it begins no interval until it has first read its register; \
    if that lasts, run `gridsum node --check`";

const CHECKSUM: &str = "gridsum/1 file of disowned meters";

/// Districts whose meters an earlier program left out, as it took them for renamed. Each is read as one with no meters, which
/// no check gives.
type Spared = BTreeSet<String>;

/// The meters, and then whatever else there is to say. A checksum ends it.
fn encode(Discounts { all, later }: &Discounts) -> Vec<u8> {
    fn checked(contents: impl borsh::BorshSerialize) -> Vec<u8> {
        wire::encode_versioned(&(&contents, wire::digest(CHECKSUM, &contents)))
    }
    match later {
        None => checked(&**all),
        Some((from, later)) => checked((&**all, Spared::new(), Some((from, &**later, Spared::new())))),
    }
}

/// None unless the file is there, and has the right checksum.
fn read(path: &Path) -> Option<Discounts> {
    fn checked<T: borsh::BorshSerialize + borsh::BorshDeserialize>(bytes: &[u8]) -> Option<T> {
        let (contents, sum): (T, Hash) = wire::decode_versioned(bytes).ok()?;
        (wire::digest(CHECKSUM, &contents) == sum).then_some(contents)
    }
    let bytes = std::fs::read(path).ok()?;
    checked::<Disowned>(&bytes).map(Discounts::from).or_else(|| {
        let (all, spared, later): (_, _, Option<(Interval, _, _)>) = checked(&bytes)?;
        let both = |disowned: Disowned, spared: Spared| {
            Disowned::from_iter(
                disowned.into_iter().chain(spared.into_iter().map(|it| (it, BTreeSet::new()))),
            )
        };
        let later = later.map(|(from, disowned, spared)| (from, both(disowned, spared).into()));
        Some(Discounts { all: both(all, spared).into(), later })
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

#[cfg(test)]
mod tests {
    use super::*;

    fn mass() -> Disowned {
        [("Harbour".into(), (0..2000).collect())].into()
    }

    fn start(folder: &Path) -> Disownings {
        std::fs::create_dir_all(folder.join("data")).unwrap();
        let mut it = Disownings::open(&folder.join("data"), &folder.join("operator.key"));
        it.take(mass().into(), |accepted| gridsum_register::is_mass_disowning(accepted, &mass(), 3000));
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
            assert_eq!(Disownings::open(&data, &folder.join("operator.key")).accepted, mass().into());
        }
    }

    #[test]
    fn with_no_stored_check_no_round_opens_until_one_succeeds() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Disownings::open(folder.path(), &folder.path().join("operator.key"));
        for _restart in 0..2 {
            assert!(open().is_unread);
        }
        let mut it = open();
        it.take(Discounts::default(), |_| false);
        assert!(!it.is_unread && !open().is_unread);
    }

    #[test]
    fn nor_does_one_after_a_first_mass_that_could_not_be_written() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Disownings::open(folder.path(), &folder.path().join("operator.key"));
        let (mut it, in_the_way) = (open(), folder.path().join(UNCONFIRMED_NAME));
        std::fs::create_dir(&in_the_way).unwrap();
        it.take(mass().into(), |_| true);
        std::fs::remove_dir(in_the_way).unwrap();
        assert!(it.must_wait() && open().is_unread);
    }

    #[test]
    fn nor_does_one_if_the_data_folder_is_lost_while_a_mass_waits() {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path().join("data");
        assert!(start(folder.path()).must_wait());
        std::fs::remove_dir_all(&data).unwrap();
        assert!(Disownings::open(&data, &folder.path().join("operator.key")).is_unread);
    }

    #[test]
    fn nor_if_the_copy_has_meters_that_were_disowned_before_that_mass() {
        let folder = tempfile::tempdir().unwrap();
        let data = folder.path().join("data");
        let open = || Disownings::open(&data, &folder.path().join("operator.key"));
        let earlier = Discounts::from(Disowned::from([("Hill".into(), [5000].into())]));
        std::fs::create_dir(&data).unwrap();
        open().take(earlier.clone(), |_| false);
        assert!(start(folder.path()).must_wait());
        std::fs::remove_dir_all(&data).unwrap();
        std::fs::create_dir(&data).unwrap();
        for _restart in 0..2 {
            let it = open();
            assert!(it.is_unread && it.accepted == earlier);
        }
    }

    #[test]
    fn the_meters_beyond_a_stuck_interval_outlast_a_restart() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Disownings::open(folder.path(), &folder.path().join("operator.key"));
        for later in [None, Some((7, Default::default()))] {
            let found = Discounts { all: mass().into(), later };
            open().take(found.clone(), |_| false);
            assert_eq!((open().accepted, open().must_wait()), (found, false));
        }
    }

    #[test]
    fn a_file_that_spares_a_district_opens_and_no_round_does_until_the_register_is_read() {
        let (hill, none) = (Spared::from(["Hill".into()]), Spared::new());
        let later = Some((7 as Interval, mass(), &hill));
        for contents in [(mass(), &hill, None), (mass(), &none, later)] {
            let folder = tempfile::tempdir().unwrap();
            let open = || Disownings::open(folder.path(), &folder.path().join("operator.key"));
            let bytes = wire::encode_versioned(&(&contents, wire::digest(CHECKSUM, &contents)));
            std::fs::write(folder.path().join(NAME), bytes).unwrap();
            for _restart in 0..2 {
                let it = open();
                assert!(it.must_wait() && it.accepted.all["Harbour"] == mass()["Harbour"]);
            }
            open().take(mass().into(), |_| false);
            assert!(!open().must_wait());
        }
    }

    #[test]
    fn a_file_from_before_there_were_checksums_is_taken_over() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::create_dir(folder.path().join("data")).unwrap();
        std::fs::write(folder.path().join("data").join(NAME), wire::encode_versioned(&mass())).unwrap();
        assert!(start(folder.path()).unconfirmed.is_none());
        assert_eq!(read(&folder.path().join(COPY_NAME)), Some(mass().into()));
    }
}
