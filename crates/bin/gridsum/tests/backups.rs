//! `gridsum backup` and `gridsum restore`, on files alone. `examples/daily-work/backup.sh` restores a running node.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

use gridsum_ceremony::{KeyFolder, files};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::{Hash, Threshold};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

const KEPT: [&str; 8] = [
    "etc/tls/certificate.pem",
    "etc/tls/key.pem",
    "etc/tls/ca-key.pem",
    "etc/authorities.pem",
    "lib/roster.bin",
    "lib/keys/anchor.key",
    "lib/keys/epoch-1-00.key",
    "lib/keys/calendars/96",
];
const LEFT_OUT: [&str; 7] = [
    "lib/keys/approved-rows/0-00.rows",
    "lib/keys/epoch-0-00.key.before-restore",
    "lib/data/store/votes-3",
    "lib/anchor/cells",
    "lib/keys/ceremony.key",
    "lib/keys/calendars/not-restored",
    "etc/register.csv",
];
const RECORD: &str = "lib/keys/worker-0-00.participation";
const SETTINGS: &str = "inherit = '../lib/ceremony.toml'\ncommittee = '../lib/committee.toml'\nroster = '../lib/roster.bin'
key_file = '../lib/keys/operator.key'\ndata_dir = '../lib/data'\nlisten = '127.0.0.1:0'\npeer_listen = '127.0.0.1:0'
register = 'register.csv'\n[tls]\ncertificate = 'tls/certificate.pem'\nkey = 'tls/key.pem'";

/// A node's files, and the backup `first` with its key.
struct Machine(tempfile::TempDir);

impl Machine {
    fn new() -> Self {
        let it = Self(tempfile::tempdir().unwrap());
        KEPT.iter()
            .chain(&LEFT_OUT)
            .chain([&RECORD])
            .for_each(|name| it.write(name, &format!("secret {name}")));
        let address =
            |operator, _| (format!("127.0.0.1:{operator}"), format!("http://127.0.0.1:1{operator}"));
        let rehearsal =
            Rehearsal::new(Threshold::new(4).unwrap(), 1, Hash::default(), address, &mut rand::rng());
        files::write_secrets(&it.path("lib/keys/operator.key"), &rehearsal.operators[0]).unwrap();
        it.write("lib/committee.toml", &rehearsal.sign().unwrap().to_toml());
        it.write("lib/ceremony.toml", "threads = 2");
        it.write("etc/node.toml", SETTINGS);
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

    fn read(&self, name: &str) -> Option<String> {
        fs::read_to_string(self.path(name)).ok()
    }

    fn keys(&self) -> KeyFolder {
        KeyFolder::around(self.path("lib/keys/operator.key"))
    }

    fn lose(&self) {
        ["etc", "lib"].iter().for_each(|folder| fs::remove_dir_all(self.path(folder)).unwrap());
    }

    #[track_caller]
    fn run(&self, code: i32, arguments: &str, says: &str) {
        let mut command = Command::new(env!("CARGO_BIN_EXE_gridsum"));
        command.args(arguments.split(' ')).current_dir(&self.0).env("GRIDSUM_CONFIG", "etc/node.toml");
        let output = command.output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.code() == Some(code) && text.contains(says), "{text}");
    }
}

#[test]
fn a_restore_brings_back_all_that_a_node_needs_in_doubt_and_nothing_that_must_not_go_back() {
    let it = Machine::new();
    let identity = it.keys().identity().unwrap().public();
    assert!(!fs::read(it.path("first")).unwrap().windows(6).any(|it| it == b"secret"));
    it.lose();
    it.write("etc/node.toml", "the package's");
    it.write(RECORD, "newer");
    it.run(0, "restore first --key key", "Put today's register at");

    KEPT.iter().for_each(|name| assert_eq!(it.read(name), Some(format!("secret {name}"))));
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
    for at in [0, 15, 20, 60, whole.len() - 1] {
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
    it.write("lib/keys/epoch-2-rotation.key", "");
    assert!(it.keys().is_backed_up());
    it.write("lib/keys/epoch-2-00.key", "");
    assert!(!it.keys().is_backed_up());
    it.run(0, "backup second", "");
    assert!(it.keys().is_backed_up());
    fs::remove_file(it.path("lib/keys/epoch-1-00.key")).unwrap();
    it.run(3, "backup absent/third", "cannot create");
    assert!(!it.keys().is_backed_up());
}

#[test]
fn a_new_key_that_was_not_put_in_use_is_never_taken_for_the_present_one() {
    let (it, recipient) = (Machine::new(), "lib/keys/backup.recipient");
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
    let (it, recipient) = (Machine::new(), "lib/keys/backup.recipient");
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
