//! `gridsum backup` and `gridsum restore`, on files alone. `examples/daily-work/backup.sh` restores a running node.

mod replacing;

use crate::gridsum;
use gridsum_ceremony::{KeyFolder, files};
use gridsum_fixtures::played::Signers;
use gridsum_fixtures::process::{Guarded, expect, poll};
use gridsum_protocol::Threshold;
use gridsum_protocol::amendment::{Amendment, Change, Overlap, Place, RosterChange};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::committee_chain::{CommitteeChain, Handover};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::{Class, Enrolment, Roster};
use gridsum_public::{CommitteeChainFile, Folder, Held, Index, Item};
use gridsum_register::{Approval, ApprovalFolder, Basis, Case, Register, assess};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

const KEPT: [&str; 5] = [
    "etc/authorities.pem",
    "lib/keys/anchor.key",
    "lib/keys/calendars/96",
    "lib/keys/epoch-1-card.public",
    "lib/keys/epoch-1-signature.public",
];
const LEFT_OUT: [&str; 9] = [
    "lib/keys/approved-rows/0-00.rows",
    "lib/keys/epoch-0-00.key.before-restore",
    "lib/data/store/votes-3",
    "lib/anchor/cells",
    "lib/keys/ceremony.key",
    "lib/keys/calendars/not-restored",
    "etc/register.csv",
    "lib/keys/epoch-2-card.public",
    "lib/keys/epoch-2-contribution.public",
];
/// These are kept too, but only if they are sound.
const CHECKED: [&str; 6] = [
    "etc/tls/certificate.pem",
    "etc/tls/key.pem",
    "etc/tls/ca-key.pem",
    "etc/tls/ca.pem",
    "lib/roster.bin",
    "lib/keys/epoch-1-00.key",
];
const RECORD: &str = "lib/keys/worker-0-00.participation";
const SETTINGS: &str = "inherit = '../lib/ceremony.toml'\ncommittee = '../lib/committee.toml'\nroster = '../lib/roster.bin'
key_file = '../lib/keys/operator.key'\ndata_dir = '../lib/data'\nlisten = '127.0.0.1:0'\npeer_listen = '127.0.0.1:0'
register = 'register.csv'\n[tls]\ncertificate = 'tls/certificate.pem'\nkey = 'tls/key.pem'";

/// A node's files, and the backup `first` with its key.
struct Machine(tempfile::TempDir, Rehearsal);

impl Machine {
    fn new() -> Self {
        let address =
            |operator, _| (format!("127.0.0.1:{operator}"), format!("http://127.0.0.1:1{operator}"));
        let roster = Roster::new([]).unwrap();
        let rehearsal =
            Rehearsal::new(Threshold::new(4).unwrap(), 1, roster.digest(), address, &mut rand::rng());
        // `TMPDIR` may be the storage that stands for the other machine.
        let it = Self(tempfile::tempdir_in("/tmp").unwrap(), rehearsal);
        KEPT.iter()
            .chain(&LEFT_OUT)
            .chain([&RECORD])
            .for_each(|name| it.write(name, &format!("secret {name}")));
        ["operator", "epoch-1-00"].into_iter().for_each(|name| it.write_secrets(name));
        fs::write(it.path("lib/roster.bin"), roster.encode()).unwrap();
        it.write("lib/committee.toml", &it.1.sign().unwrap().to_toml());
        it.write("lib/ceremony.toml", "threads = 2");
        it.write("etc/node.toml", SETTINGS);
        it.run(0, "certificate --host 127.0.0.1 --out etc/tls", "");
        fs::set_permissions(it.path("etc/tls/key.pem"), fs::Permissions::from_mode(0o640)).unwrap();
        it.run(3, "backup first", "add --new-key FILE");
        it.run(0, "backup first --new-key key", "destroy older backups");
        it
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn write(&self, name: &str, text: &str) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), text).unwrap();
    }

    fn write_secrets(&self, name: &str) {
        files::write_secrets(&self.path(&format!("lib/keys/{name}.key")), &self.1.operators[0]).unwrap();
    }

    /// Approves a committee for the next epoch, and keeps its secrets.
    fn approve_next(&mut self) -> (Committee, PathBuf) {
        let _ = fs::remove_file(self.path("lib/keys/ceremony.key"));
        self.keys().erase_through(&self.1.sign().unwrap()).unwrap();
        self.1.terms.previous = self.1.terms.fingerprint();
        self.1.terms.epoch += 1;
        let fresh = gridsum_fixtures::played::nowhere();
        self.1.terms.coalition_keys = fresh.terms.coalition_keys;
        self.1.operators.iter_mut().zip(fresh.operators).for_each(|(it, new)| it.coalitions = new.coalitions);
        let next = self.1.sign().unwrap();
        let secrets = self.keys().keep_secrets(next.terms(), &self.1.operators[0]).unwrap();
        self.keys().approve(&next).unwrap();
        (next, secrets)
    }

    /// Has the public folder show that every committee which the key folder knows has taken over.
    fn hand_over(&self) {
        let first = files::read_committee(&self.path("lib/committee.toml")).unwrap();
        let mut chain = CommitteeChain::new(first.clone().into());
        for [old, new] in self.keys().lineage(first).unwrap().array_windows() {
            let (by, epoch) =
                (Rehearsal { terms: old.terms().clone(), ..self.1.clone() }, u64::from(old.terms().epoch));
            let (place, committee) =
                (Place { sequence: epoch, previous: Default::default() }, new.file().clone());
            let signers = Signers { of: &by, count: 3, roster: by.terms.first_roster };
            let adoption =
                signers.adopt(100 * epoch, Amendment::handing_over(place, committee.clone())).proof;
            chain.extend(Handover { place, committee, adoption }).unwrap();
        }
        let public = Folder::at(self.path("lib/data/public"));
        let index = Index { totals: Held { below: 1000, ..Held::default() }, ..Index::default() };
        public.prepare().and_then(|()| public.write_value(Item::Index, &index)).unwrap();
        public.write_value(Item::CommitteeChain, &CommitteeChainFile::of(&chain)).unwrap();
    }

    fn read(&self, name: &str) -> Option<String> {
        fs::read_to_string(self.path(name)).ok()
    }

    fn keys(&self) -> KeyFolder {
        KeyFolder::around(self.path("lib/keys/operator.key"))
    }

    /// Makes `vault` a folder on other storage, for as long as the result lasts.
    fn mount(&self) -> tempfile::TempDir {
        let storage = tempfile::tempdir_in("/dev/shm").unwrap();
        std::os::unix::fs::symlink(&storage, self.path("vault")).map(|()| storage).unwrap()
    }

    /// Where what backups are sealed to is kept.
    fn recipient(&self) -> &'static str {
        if rustix::process::geteuid().is_root() {
            "etc/backup.recipient"
        } else {
            "lib/keys/backup.recipient"
        }
    }

    fn lose(&self) {
        ["etc", "lib"].iter().for_each(|folder| fs::remove_dir_all(self.path(folder)).unwrap());
    }

    #[track_caller]
    fn run(&self, code: i32, arguments: &str, says: &str) {
        let text = expect(code, gridsum(&self.0, arguments).env("GRIDSUM_CONFIG", "etc/node.toml"));
        assert!(text.contains(says), "{text}");
    }
}

#[test]
fn a_restore_brings_back_all_that_a_node_needs_in_doubt_and_nothing_that_must_not_go_back() {
    let it = Machine::new();
    let identity = it.keys().identity().unwrap().public();
    assert!(!fs::read(it.path("first")).unwrap().windows(6).any(|it| it == b"secret"));
    let checked = || CHECKED.map(|name| fs::read(it.path(name)).unwrap());
    let before = checked();
    it.lose();
    it.write("etc/node.toml", "the package's");
    it.write(RECORD, "newer");
    it.run(0, "restore first --key key", "Put today's register at");

    KEPT.iter().for_each(|name| assert_eq!(it.read(name), Some(format!("secret {name}"))));
    assert_eq!(checked(), before);
    LEFT_OUT.iter().for_each(|name| assert_eq!(it.read(name), None));
    for (name, text) in [
        ("etc/node.toml", SETTINGS),
        ("etc/node.toml.before-restore", "the package's"),
        ("etc/register.csv.old", "secret etc/register.csv"),
        ("lib/keys/approved-rows.old/0-00.rows", "secret lib/keys/approved-rows/0-00.rows"),
        ("lib/ceremony.toml", "threads = 2"),
        ("lib/keys/worker-0-00.restored", ""),
        (RECORD, "newer"),
    ] {
        assert_eq!(it.read(name).as_deref(), Some(text));
    }
    assert_eq!(it.keys().identity().unwrap().public(), identity);
    assert_eq!(it.path("etc/tls/key.pem").metadata().unwrap().permissions().mode() & 0o777, 0o640);
    assert!(it.keys().is_backed_up());
}

#[test]
fn nothing_is_written_from_a_damaged_backup_with_a_wrong_key_or_over_a_node() {
    let it = Machine::new();
    it.run(3, "restore first --key key", "may be newer than the backup");
    it.run(0, "restore first --key key --root trial --json", "trial/");
    it.run(3, "backup first", "give a new name");
    it.run(3, "backup second --new-key key", "leave --new-key out");
    it.run(3, "backup second --new-key lib/keys/key", "must not be in the node's key folder");
    it.run(0, "backup second --new-key other", "");
    it.lose();
    it.run(3, "restore first --key other", "for another key");
    it.run(3, "restore first --key second", "--key must be the file");
    it.run(3, "restore key --key first", "did not write it");
    let whole = fs::read(it.path("first")).unwrap();
    for at in [0, 15, 20, 60, whole.len() / 2, whole.len() - 1] {
        let mut flipped = whole.clone();
        flipped[at] ^= 2;
        for bytes in [&flipped[..], &whole[..at]] {
            fs::write(it.path("damaged"), bytes).unwrap();
            it.run(3, "restore damaged --key key", "cannot use damaged");
        }
    }
    assert!(!it.path("etc").exists() && !it.path("lib").exists());
}

#[test]
fn a_backup_is_outdated_when_secrets_come_and_again_when_old_ones_are_erased() {
    let it = Machine::new();
    it.write_secrets("epoch-2-rotation");
    assert!(it.keys().is_backed_up());
    it.write_secrets("epoch-2-00");
    assert!(!it.keys().is_backed_up());
    it.run(0, "backup second", "");
    assert!(it.keys().is_backed_up());
    fs::remove_file(it.path("lib/keys/epoch-1-00.key")).unwrap();
    it.run(3, "backup absent/third", "cannot create");
    assert!(!it.keys().is_backed_up());
}

#[test]
fn a_folder_that_is_followed_has_just_the_backup_of_the_present_keys() {
    let mut it = Machine::new();
    let _storage = it.mount();
    it.write("vault/another.backup", "another worker's");
    let own = || {
        let names =
            fs::read_dir(it.path("vault")).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
        Vec::from_iter(names.filter(|name| name != "another.backup"))
    };
    it.run(0, "backup vault", "removed 0 older");
    let first = own();
    it.write(RECORD, "another interval");
    it.run(0, "backup vault", "has the present keys");
    it.write("etc/node.toml", &format!("threads = 3\n{SETTINGS}"));
    it.run(0, "backup vault", "removed 1 older");
    assert!(own().len() == 1 && own() != first);

    let (first, vault) = (it.approve_next().0, it.path("vault"));
    it.keys().note_adopted(&first).unwrap();
    it.hand_over();
    let (follower, mut said) = Guarded::printing(
        gridsum(&it.0, "backup --follow --config").arg(it.path("etc/node.toml")).arg(&vault),
    );
    said.next().unwrap();
    let (next, secrets) = it.approve_next();
    it.keys().note_adopted(&next).unwrap();
    it.hand_over();
    let line = said.find(|line| line.contains("-epoch-2-")).unwrap();
    // The follower may have looked between those steps.
    poll(std::time::Duration::from_secs(120), 50, || it.keys().is_backed_up().then_some(())).unwrap();
    drop(follower);
    assert!(it.keys().is_backed_up() && fs::read_dir(&vault).unwrap().count() == 2);

    let sound = fs::read(&secrets).unwrap();
    fs::remove_file(&secrets).unwrap();
    it.run(3, "backup vault", "keep the older backups");
    it.lose();
    it.run(0, "restore first --key key", "");
    it.run(3, "backup vault", "has later keys than this node");
    it.lose();
    it.run(0, &format!("restore {} --key key", line.split([' ', ',']).nth(1).unwrap()), "");
    assert_eq!(fs::read(&secrets).unwrap(), sound);
}

#[test]
fn a_long_file_comes_back_whole_and_no_piece_of_it_can_be_dropped_or_moved() {
    let it = Machine::new();
    let register = String::from_iter((0..500_000).map(|line| format!("{line}\n")));
    it.write("etc/register.csv", &register);
    it.run(0, "backup second", "");
    it.lose();
    let whole = fs::read(it.path("second")).unwrap();
    let (piece, start) = (4 + (1 << 20) + 16, whole.windows(4).position(|it| it == [16, 0, 16, 0]).unwrap());
    let [head, one, two, rest] =
        [0..start, start..start + piece, start + piece..start + 2 * piece, start + 2 * piece..whole.len()]
            .map(|it| &whole[it]);
    for parts in [&[head, two, one, rest][..], &[head, one, rest], &[head, one], &[&whole, b"more"]] {
        fs::write(it.path("damaged"), parts.concat()).unwrap();
        it.run(3, "restore damaged --key key", "copy it again");
    }
    assert!(!it.path("etc").exists());
    it.run(0, "restore second --key key", "");
    assert!(it.read("etc/register.csv.old") == Some(register));
}

/// cc2582cd and d9c22dcf wrote them, with one key, of a [`Machine`] in `/tmp/node` that had no real certificates.
#[test]
fn backups_of_formats_1_and_2_open_whole() {
    let stored = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored/format");
    for format in [1, 2] {
        let (it, key) = (Machine::new(), format!("--key {stored}-1.key"));
        it.run(0, &format!("restore {stored}-{format}.backup {key} --root old"), "now holds your keys");
        KEPT.iter().chain(&CHECKED[..3]).for_each(|name| {
            assert_eq!(it.read(&format!("old/tmp/node/{name}")), Some(format!("secret {name}")))
        });
        // Its recipient is in the key folder, and goes on serving.
        fs::remove_dir_all(it.path("old/tmp/node/etc/tls")).unwrap();
        fs::rename(it.path("etc/tls"), it.path("old/tmp/node/etc/tls")).unwrap();
        it.run(0, "backup second --config old/tmp/node/etc/node.toml", "");
        it.run(0, &format!("restore second {key} --root new"), "");
    }
}

#[test]
fn a_new_key_that_was_not_put_in_use_is_never_taken_for_the_present_one() {
    let it = Machine::new();
    let recipient = it.recipient();
    fs::rename(it.path(recipient), it.path("aside")).unwrap();
    fs::create_dir(it.path(recipient)).unwrap();
    it.run(3, "backup second --new-key new", "backup.recipient");
    assert!(!it.path("new").exists(), "it opens no backup");
    fs::remove_dir(it.path(recipient)).unwrap();
    it.run(0, "backup second --new-key new", "");
    it.run(0, "restore second --key new --root trial", "");

    fs::rename(it.path("aside"), it.path(recipient)).unwrap();
    it.run(3, "backup third --new-key new", "backups are not sealed to it");
}

#[test]
fn no_backup_is_sealed_to_a_damaged_recipient() {
    let it = Machine::new();
    let recipient = it.recipient();
    let sound = it.read(recipient).unwrap();
    let (label, digits) = sound.split_once(':').unwrap();
    it.write(recipient, &format!("{label}:{}{}", u8::from(digits.starts_with('0')), &digits[1..]));
    it.run(3, "backup second", "make another with --new-key");

    it.write(recipient, &format!("gridsum-backup-recipient-1:{}\n", &digits[..128]));
    it.run(0, "backup second", "");
    it.run(0, "restore second --key key --root trial", "");
}

#[test]
fn a_restore_that_is_run_again_leaves_no_draft_of_a_folder_or_of_a_key() {
    let it = Machine::new();
    it.lose();
    fs::create_dir(it.path("etc.draft")).unwrap();
    it.write("lib/keys/operator.key.AbC123.draft", "a whole copy");
    it.run(0, "restore first --key key", "");
    assert!(!it.path("etc.draft").exists() && it.read("lib/keys/operator.key.AbC123.draft").is_none());
}

#[test]
fn no_backup_is_made_of_a_damaged_key_or_committee_file() {
    let mut it = Machine::new();
    let (next, secrets) = it.approve_next();
    it.keys().note_adopted(&next).unwrap();
    let (adopted, approved) = (secrets.with_extension("adopted"), secrets.with_extension("toml"));
    for file in
        [it.path("lib/keys/operator.key"), it.path("lib/keys/adopted.toml"), secrets, adopted, approved]
    {
        let sound = fs::read(&file).unwrap();
        let is_key = |text: &[u8]| text[0].is_ascii_digit() && text.iter().all(u8::is_ascii_hexdigit);
        for at in [sound.windows(32).position(is_key), sound.windows(32).rposition(is_key)] {
            let mut flipped = sound.clone();
            flipped[at.unwrap()] ^= 1;
            fs::write(&file, flipped).unwrap();
            it.run(3, "backup second", "keep the older backups");
            assert!(!it.path("second").exists());
        }
        fs::write(&file, sound).unwrap();
    }
    it.write("lib/keys/calendars/96.calendar", "damaged");
    it.run(3, "backup second", "96.calendar");
    fs::remove_file(it.path("lib/keys/calendars/96.calendar")).unwrap();
    it.run(0, "backup second", "destroy older backups");
}

#[test]
fn a_backup_takes_the_public_roster_if_the_operators_own_is_damaged() {
    let it = Machine::new();
    let sound = fs::read(it.path("lib/roster.bin")).unwrap();
    it.write("lib/roster.bin", "damaged");
    it.run(3, "backup second", "keep the older backups");

    let public = it.path("lib/data/public/rosters");
    fs::create_dir_all(&public).unwrap();
    fs::write(public.join(it.1.terms.first_roster.to_string()), &sound).unwrap();
    it.run(0, "backup second", "");
    it.lose();
    it.run(0, "restore second --key key", "");
    assert_eq!(fs::read(it.path("lib/roster.bin")).unwrap(), sound);
}

#[test]
fn a_restore_puts_no_approval_in_use_that_may_have_been_taken_back() {
    let mut it = Machine::new();
    let (adopted, _) = it.approve_next();
    it.keys().note_adopted(&adopted).unwrap();
    let (secrets, (next, _)) = (it.1.operators[0].clone(), it.approve_next());
    it.keys().keep_secrets(adopted.terms(), &secrets).unwrap();
    it.write("lib/keys/calendar.toml", "withdrawn");
    it.run(0, "backup second", "");
    it.lose();
    it.run(0, "restore second --key key", "gridsum epoch approve");

    assert!(!it.keys().standing_file().exists());
    assert_eq!(it.read("lib/keys/calendar.toml.old").unwrap(), "withdrawn");
    let backed = || Vec::from_iter(it.keys().backed(1).iter().map(Committee::fingerprint));
    assert_eq!((backed(), it.keys().approved(1).len()), (vec![adopted.fingerprint()], 2));
    it.keys().approve(&next).unwrap();
    assert!(backed().contains(&next.fingerprint()));
}

#[test]
fn a_trial_restore_makes_its_folder_however_that_is_spelled() {
    let it = Machine::new();
    for root in ["first-trial/.", "./second-trial/", "third/./trial"] {
        it.run(0, &format!("restore first --key key --root {root}"), "now holds your keys");
    }
}

/// A district of 400 has had 30 removals approved and adopted. Its register then asks for one more.
#[test]
fn rows_that_were_approved_and_adopted_take_nothing_of_the_allowance_after_a_restore() {
    let it = Machine::new();
    let (signing_key, exchange_key) = (gridsum_crypto::Point([1; 32]), gridsum_crypto::Point([1; 32]));
    let row = |meter| ("Harbour", Enrolment { meter, class: Class::Household, signing_key, exchange_key });
    let (first, rows) =
        (Roster::new((0..400).map(row)).unwrap(), RosterChange::split(&Vec::from_iter(0..30), []));
    let (adopted, next) = (Change::Roster(rows[0].clone()), RosterChange::split(&[30], []));
    let (register, approvals) = (
        Register::parse(&b"30,,,,,removed\n"[..]).unwrap(),
        ApprovalFolder::beside(&it.path("lib/keys/operator.key")),
    );
    fs::remove_dir_all(it.path("lib/keys/approved-rows")).unwrap();
    approvals.add(&Approval { seen: 0, rows, planned: Vec::new() }).unwrap();
    let objections = || {
        let case = Case {
            first: &first,
            adopted: &[&adopted],
            adopted_overlaps: &[Overlap::None],
            ending_overlaps: &Default::default(),
            overlaps: &[Overlap::ForANotice],
            rule: it.1.terms.rule(),
            approvals: &approvals.read().unwrap(),
            basis: Basis::Register(&register),
            rows_max: None,
        };
        assess(&case, &[&next[0]]).objections
    };
    assert_eq!(objections(), [None]);
    it.run(0, "backup second", "");
    it.lose();
    it.run(0, "restore second --key key", "");
    // The node does this once it has caught up.
    approvals.take_over_restored(&[&adopted]).unwrap();
    assert_eq!(objections(), [None]);
}
