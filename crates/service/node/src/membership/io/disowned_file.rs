//! What a lead worker keeps of its register: the last snapshot, and the disowned meters that it has accepted.
//!
//! A mass of further ones may be a depot or a bad export. Opening their districts could show a home, and refusing them is final.
//! So a mass waits in a file of its own, and no round opens, until the operator renames that file or mends the register.
//!
//! What has been accepted has a copy beside the keys. Without it, all would be a new mass after the loss of the data folder.

use crate::membership::{ByTerm, Discounts};
use crate::storage::io::state_file::StateFile;
use borsh::{BorshDeserialize, BorshSerialize};
use gridsum_aggregator::Disowned;
use gridsum_protocol::label::Label;
use gridsum_protocol::{Interval, wire};
use gridsum_register::{RosterCheck, Snapshot, TermCheck};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

const SNAPSHOT_NAME: &str = "register-snapshot";
const NAME: &str = "disowned-meters";
const COPY_NAME: &str = "disowned-meters.copy";
const UNCONFIRMED_NAME: &str = "disowned-meters.unconfirmed";
/// For the operator to read, since the log must not name meters.
const LIST_NAME: &str = "disowned-meters.txt";

/// The tags of the files' checksums.
const SNAPSHOT_TAG: &str = "gridsum/1 snapshot of a register";
const TAG: &str = "gridsum/2 file of disowned meters";
const EARLIER_TAG: &str = "gridsum/1 file of disowned meters";

/// The disowned meters that a lead worker has accepted, and any mass that it has not.
pub(crate) struct Disownings {
    data_dir: PathBuf,
    copy: PathBuf,
    accepted: Disowned,
    /// The check that a program without snapshots has left. Rounds go by it until there is one.
    pub earlier: Option<Discounts>,
    /// The file of the mass that waits.
    waiting: Option<Vec<u8>>,
    is_saved: bool,
}

impl Disownings {
    pub fn open(data_dir: &Path, key_file: &Path) -> Self {
        let (path, copy) = (data_dir.join(NAME), key_file.with_file_name(COPY_NAME));
        let [own, copied, waiting] =
            [&path, &copy, &data_dir.join(UNCONFIRMED_NAME)].map(|it| std::fs::read(it).ok());
        let stored = [&own, &copied].map(|bytes| bytes.as_deref().and_then(decode));
        let mut accepted = Disowned::new();
        stored.iter().flatten().for_each(|(meters, _)| unite(&mut accepted, meters));
        let earlier = match stored {
            [Some((_, earlier)), _] => earlier,
            // A copy may come from a backup, or have outlasted a mass that waited. So it stands in only for a file that has rotted.
            [None, Some((_, earlier))] => earlier.filter(|_| own.is_some() && !accepted.is_empty()),
            // The first such files had no checksum.
            [None, None] => {
                accepted = own.and_then(|bytes| wire::decode_versioned(&bytes).ok()).unwrap_or_default();
                (!accepted.is_empty()).then(|| accepted.clone().into())
            }
        };
        Self { data_dir: data_dir.into(), copy, accepted, earlier, waiting, is_saved: false }
    }

    /// The meters that have been accepted.
    pub fn accepted(&self) -> &Disowned {
        &self.accepted
    }

    /// Whether a mass waits.
    pub fn is_waiting(&self) -> bool {
        self.waiting.is_some()
    }

    /// Weighs what these terms disown against what has been accepted. They take its place only if they are the `whole` of what is
    /// to come: a worker that catches up could otherwise forget a confirmed mass, or accept one piece by piece.
    pub fn judge(&mut self, terms: &[&TermCheck], is_whole: bool) {
        let mut found = Disowned::new();
        terms.iter().for_each(|term| unite(&mut found, &term.disowned));
        let waiting = terms.iter().any(|term| term.is_mass(&self.accepted)).then(|| seal(TAG, &found));
        if waiting.is_none() && is_whole && found != self.accepted {
            (self.accepted, self.is_saved) = (found, false);
        }
        self.is_saved &= waiting == self.waiting;
        (self.waiting, self.earlier) = (waiting, None);
        if !self.is_saved {
            let (accepted, unconfirmed) = (seal(TAG, &self.accepted), self.data_dir.join(UNCONFIRMED_NAME));
            let files = [
                (&unconfirmed, self.waiting.as_ref()),
                (&self.data_dir.join(NAME), Some(&accepted)),
                (&self.copy, Some(&accepted)),
            ];
            self.is_saved = files.map(|(path, bytes)| write(path, bytes)) == [true; 3];
        }
    }

    /// Returns whether the operator has just confirmed the mass. Removing its file is no answer.
    pub fn look_for_confirmation(&mut self) -> bool {
        if self.waiting.is_none() || self.data_dir.join(UNCONFIRMED_NAME).exists() {
            return false;
        }
        let renamed =
            std::fs::read(self.data_dir.join(NAME)).ok().filter(|it| Some(it) == self.waiting.as_ref());
        let Some((meters, earlier)) = renamed.as_deref().and_then(decode) else {
            self.is_saved =
                self.is_saved && write(&self.data_dir.join(UNCONFIRMED_NAME), self.waiting.as_ref());
            return false;
        };
        unite(&mut self.accepted, &meters);
        (self.earlier, self.waiting, self.is_saved) = (earlier, None, false);
        true
    }
}

fn unite(all: &mut Disowned, more: &Disowned) {
    more.iter().for_each(|(name, meters)| all.entry(name.clone()).or_default().extend(meters));
}

/// A sound file's meters, and the check that it is if an earlier program wrote it.
fn decode(bytes: &[u8]) -> Option<(Disowned, Option<Discounts>)> {
    /// Districts whose meters were left out, as they were taken for renamed. A file that has any is no check.
    type Spared = BTreeSet<String>;
    if let Some(meters) = unseal(TAG, bytes) {
        return Some((meters, None));
    }
    let plain = unseal(EARLIER_TAG, bytes).map(|all| (all, Spared::new(), None));
    let (all, spared, later): (Disowned, _, Option<(Interval, Disowned, Spared)>) =
        plain.or_else(|| unseal(EARLIER_TAG, bytes))?;
    let is_check = spared.is_empty() && later.as_ref().is_none_or(|(.., spared)| spared.is_empty());
    let starts =
        [(0, all.clone().into())].into_iter().chain(later.map(|(from, later, _)| (from, later.into())));
    Some((all, is_check.then(|| Discounts::Since(starts.collect()))))
}

/// The version, the contents and their checksum.
fn seal(tag: &str, contents: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = wire::encode_versioned(contents);
    bytes.extend(gridsum_crypto::hash(tag, &[&bytes[1..]]).0);
    bytes
}

fn unseal<T: BorshDeserialize>(tag: &str, bytes: &[u8]) -> Option<T> {
    let (contents, sum) = bytes.split_last_chunk()?;
    (gridsum_crypto::hash(tag, &[contents.get(1..)?]).0 == *sum)
        .then(|| wire::decode_versioned(contents).ok())?
}

/// The snapshot, and what rounds had been given before it. None unless the file is there, and sound.
pub(crate) fn read_snapshot(data_dir: &Path) -> Option<(Snapshot, ByTerm)> {
    unseal(SNAPSHOT_TAG, &std::fs::read(data_dir.join(SNAPSHOT_NAME)).ok()?)
}

/// If it cannot be written, the last one goes. A restart would otherwise take that for the newest, and forget a mass.
/// Returns whether it is written.
pub(crate) fn write_snapshot(data_dir: &Path, snapshot: &Snapshot, given: &ByTerm) -> bool {
    let path = data_dir.join(SNAPSHOT_NAME);
    let is_written = write(&path, Some(&seal(SNAPSHOT_TAG, &(snapshot, given))));
    if !is_written {
        write(&path, None);
    }
    is_written
}

/// Lists the meters that a check has found, one on each line. There is no list if it has found none.
pub(crate) fn write_list(data_dir: &Path, check: &RosterCheck) {
    let lines = String::from_iter(check.meters().map(|meter| format!("{}\n", Label(meter)))).into_bytes();
    write(&data_dir.join(LIST_NAME), Some(&lines).filter(|lines| !lines.is_empty()));
}

/// Replaces or removes a file, and returns whether it has.
fn write(path: &Path, bytes: Option<&Vec<u8>>) -> bool {
    let written = match bytes {
        Some(bytes) => StateFile(path).replace(bytes),
        None => std::fs::remove_file(path)
            .or_else(|it| (it.kind() == ErrorKind::NotFound).then_some(()).ok_or(it)),
    };
    let complain =
        |error: &_| tracing::error!("cannot write {}: {error}; the next check tries again", path.display());
    written.inspect_err(complain).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_protocol::history::History;
    use gridsum_protocol::rehearsal::Rehearsal;
    use gridsum_protocol::roster::{Class, Enrolment, Roster};
    use gridsum_protocol::{Hash, Threshold};
    use gridsum_register::Register;
    use std::fs;
    use std::sync::Arc;

    /// A town of 3,000, whose register says that so many are removed.
    fn snapshot(removed: u64) -> Snapshot {
        let (key, class) = (gridsum_crypto::Point([1; 32]), Class::Household);
        let row = |meter| ("Harbour", Enrolment { meter, class, signing_key: key, exchange_key: key });
        let all = Rehearsal::new(
            Threshold::new(4).unwrap(),
            1,
            Hash::default(),
            |_, _| Default::default(),
            &mut rand::rng(),
        );
        let csv = String::from_iter((0..removed).chain([9999]).map(|meter| format!("{meter},,,,,removed\n")));
        let mut it = Snapshot::new(Arc::new(Register::parse(csv.as_bytes()).unwrap()), None);
        it.check(
            &History::new(Arc::new(all.sign().unwrap())),
            &Roster::new((0..3000).map(row)).unwrap(),
            &[0].into(),
        );
        it
    }

    fn disowned(meters: u64) -> Disowned {
        [("Harbour".into(), (0..meters).collect())].into()
    }

    /// A data folder, inside the key folder.
    struct Machine(tempfile::TempDir);

    impl Machine {
        fn new() -> Self {
            Self(tempfile::tempdir().unwrap())
        }

        fn path(&self, name: &str) -> PathBuf {
            let data = self.0.path().join("data");
            fs::create_dir_all(&data).unwrap();
            if name == COPY_NAME { self.0.path() } else { &data }.join(name)
        }

        fn open(&self) -> Disownings {
            Disownings::open(&self.path(""), &self.0.path().join("operator.key"))
        }

        fn judge(&self, removed: u64, is_whole: bool) -> Disownings {
            let mut it = self.open();
            it.judge(&[&snapshot(removed).terms[&0]], is_whole);
            it
        }

        fn confirm(&self, it: &mut Disownings) {
            assert!(it.is_waiting());
            fs::rename(self.path(UNCONFIRMED_NAME), self.path(NAME)).unwrap();
            assert!(it.look_for_confirmation());
        }

        fn lose_data(&self) {
            fs::remove_dir_all(self.path("")).unwrap();
        }

        fn rot(&self, name: &str, at: usize) {
            let mut bytes = fs::read(self.path(name)).unwrap();
            bytes[at] ^= 16;
            fs::write(self.path(name), bytes).unwrap();
        }

        /// Writes a file as the programs without snapshots did.
        fn write_earlier(&self, name: &str, contents: impl BorshSerialize) {
            let sum = wire::digest("gridsum/1 file of disowned meters", &contents);
            fs::write(self.path(name), wire::encode_versioned(&(contents, sum))).unwrap();
        }
    }

    #[test]
    fn a_confirmation_outlasts_the_loss_or_the_rot_of_either_file() {
        let it = Machine::new();
        it.confirm(&mut it.judge(2000, true));
        assert!(!it.judge(2000, true).is_waiting());
        it.lose_data();
        assert!(!it.judge(2000, true).is_waiting());
        for (name, at) in [(NAME, 0), (COPY_NAME, 0), (NAME, 16_012)] {
            it.rot(name, at);
            assert_eq!(it.judge(2000, false).accepted, disowned(2000));
        }
    }

    #[test]
    fn a_worker_that_catches_up_neither_forgets_a_confirmed_mass_nor_accepts_one_by_pieces() {
        let it = Machine::new();
        assert_eq!([900, 1800].map(|removed| it.judge(removed, false).is_waiting()), [false, true]);
        assert_eq!([900, 1800].map(|removed| it.judge(removed, true).is_waiting()), [false, false]);
        it.lose_data();
        assert_eq!([0, 1800].map(|removed| it.judge(removed, false).is_waiting()), [false, false]);
        assert_eq!([0, 1800].map(|removed| it.judge(removed, true).is_waiting()), [false, true]);
    }

    #[test]
    fn to_remove_the_file_of_a_mass_is_no_answer() {
        let it = Machine::new();
        let mut running = it.judge(2000, true);
        fs::remove_file(it.path(UNCONFIRMED_NAME)).unwrap();
        assert!(it.judge(2000, true).is_waiting());
        fs::remove_file(it.path(UNCONFIRMED_NAME)).unwrap();
        assert!(!running.look_for_confirmation() && it.path(UNCONFIRMED_NAME).exists());
    }

    /// Rounds go only by a snapshot, or by an earlier program's check.
    #[test]
    fn with_no_stored_check_no_round_opens_until_one_succeeds() {
        let it = Machine::new();
        assert!(it.open().earlier.is_none() && read_snapshot(&it.path("")).is_none());
        write_snapshot(&it.path(""), &snapshot(5), &ByTerm::new());
        it.judge(5, true);
        assert_eq!(*read_snapshot(&it.path("")).unwrap().0.terms[&0].disowned, disowned(5));
        it.rot(SNAPSHOT_NAME, 30);
        assert!(it.open().earlier.is_none() && read_snapshot(&it.path("")).is_none());
    }

    #[test]
    fn nor_does_one_after_a_first_mass_that_could_not_be_written() {
        let it = Machine::new();
        fs::create_dir(it.path(UNCONFIRMED_NAME)).unwrap();
        let running = it.judge(2000, true);
        fs::remove_dir(it.path(UNCONFIRMED_NAME)).unwrap();
        assert!(running.is_waiting() && it.open().earlier.is_none());
    }

    #[test]
    fn nor_does_one_if_the_data_folder_is_lost_while_a_mass_waits() {
        let it = Machine::new();
        assert!(it.judge(2000, true).is_waiting());
        it.lose_data();
        assert!(it.open().earlier.is_none());
    }

    #[test]
    fn nor_if_the_copy_has_meters_that_were_disowned_before_that_mass() {
        let it = Machine::new();
        it.write_earlier(COPY_NAME, disowned(1));
        assert_eq!((it.open().earlier, it.open().accepted), (None, disowned(1)));
        assert!(it.judge(2000, true).is_waiting());
        it.lose_data();
        assert_eq!((it.open().earlier, it.open().accepted), (None, disowned(1)));
    }

    #[test]
    fn a_check_from_before_there_were_snapshots_holds_until_the_first_and_keeps_its_confirmation() {
        let (it, none) = (Machine::new(), BTreeSet::<String>::new());
        it.write_earlier(NAME, disowned(1));
        it.write_earlier(UNCONFIRMED_NAME, disowned(2000));
        let mut running = it.open();
        assert_eq!(running.earlier, Some(disowned(1).into()));
        it.confirm(&mut running);
        assert_eq!([running.earlier, it.open().earlier], [(); 2].map(|()| Some(disowned(2000).into())));

        it.write_earlier(NAME, (disowned(2000), &none, Some((7 as Interval, disowned(3), &none))));
        let beyond_a_stuck_interval = [(0, disowned(2000).into()), (7, disowned(3).into())];
        assert_eq!(it.open().earlier, Some(Discounts::Since(beyond_a_stuck_interval.into())));

        it.write_earlier(COPY_NAME, disowned(2000));
        it.rot(NAME, 30);
        assert_eq!(it.open().earlier, Some(disowned(2000).into()));
        assert!(!it.judge(2000, true).is_waiting() && it.open().earlier.is_none());
    }

    #[test]
    fn a_file_that_spares_a_district_opens_and_no_round_does_until_the_register_is_read() {
        let (hill, none) = (BTreeSet::from(["Hill"]), BTreeSet::new());
        let later = Some((7 as Interval, disowned(2000), &hill));
        for contents in [(disowned(2000), &hill, None), (disowned(2000), &none, later)] {
            let it = Machine::new();
            it.write_earlier(NAME, contents);
            assert!(it.open().earlier.is_none() && !it.judge(2000, true).is_waiting());
        }
    }

    #[test]
    fn a_file_from_before_there_were_checksums_is_taken_over() {
        let it = Machine::new();
        fs::write(it.path(NAME), wire::encode_versioned(&disowned(2000))).unwrap();
        assert_eq!(it.open().earlier, Some(disowned(2000).into()));
        assert!(!it.judge(2000, true).is_waiting());
        assert_eq!(unseal(TAG, &fs::read(it.path(COPY_NAME)).unwrap()), Some(disowned(2000)));
    }
}
