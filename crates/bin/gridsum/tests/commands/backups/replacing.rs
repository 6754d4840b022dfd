//! When a backup in a folder takes the place of an older one.

use super::{CHECKED, Machine, SETTINGS};
use crate::gridsum;
use gridsum_fixtures::process::{Guarded, Logged, poll};
use gridsum_protocol::keys::SigningKey;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;
use std::time::Duration;

const NODES_USER: u32 = 64_001;
/// What a further worker does not inherit.
const OWN_SETTINGS: &str = "data_dir = 'data'\nlisten = '127.0.0.1:0'\npeer_listen = '127.0.0.1:0'";
const TOKEN: &str = "\n[access.clients.north]\ntoken_sha256 = '0000000000000000000000000000000000000000000000000000000000000000'\n";

impl Machine {
    /// One whose `vault` has a backup.
    fn backed_up() -> (Self, tempfile::TempDir) {
        let it = Self::new();
        let storage = it.mount();
        it.run(0, "backup vault", "Wrote");
        (it, storage)
    }

    fn stored(&self) -> Vec<String> {
        let files = fs::read_dir(self.path("vault")).unwrap();
        files.map(|file| format!("vault/{}", file.unwrap().file_name().display())).collect()
    }

    /// What each backup that `key` opens has of a file.
    fn restored(&self, name: &str) -> Vec<Option<String>> {
        let restore = |backup| {
            let root = tempfile::tempdir().unwrap();
            let done =
                gridsum(&self.0, &format!("restore {backup} --key key --root")).arg(root.path()).output();
            let file = root.path().join(self.path(name).strip_prefix("/").unwrap());
            done.unwrap().status.success().then(|| fs::read_to_string(file).ok())
        };
        self.stored().into_iter().filter_map(restore).collect()
    }

    /// Adopts the next epoch, and erases the last one's secrets.
    fn rotate(&mut self) -> std::path::PathBuf {
        let (next, secrets) = self.approve_next();
        self.keys().note_adopted(&next).unwrap();
        self.hand_over();
        secrets
    }

    /// As on an installed machine, where `etc` is root's.
    fn give_to_the_nodes_user(&self, folders: &[&str]) {
        fs::set_permissions(self.0.path(), Permissions::from_mode(0o755)).unwrap();
        let mut chown = Command::new("chown");
        chown.current_dir(&self.0).args(["-R", &format!("{NODES_USER}:{NODES_USER}")]).args(folders);
        assert!(chown.status().unwrap().success());
    }
}

#[test]
fn no_damaged_certificate_or_key_for_tls_takes_the_place_of_the_sound_one() {
    let (it, _storage) = Machine::backed_up();
    for name in &CHECKED[..4] {
        let sound = it.read(name).unwrap();
        for length in [0, sound.len() / 2] {
            it.write(name, &sound[..length]);
            it.run(3, "backup vault", "keep the older backups");
            assert!(it.restored(name) == [Some(sound.clone())] && !it.keys().is_backed_up(), "{name}");
        }
        it.write(name, &sound);
    }
    it.run(0, "backup vault", "has the present keys");
    assert!(it.keys().is_backed_up());
}

#[test]
fn the_last_backup_of_an_authoritys_key_stays_until_a_person_removes_it() {
    for is_replaced in [false, true] {
        let (mut it, _storage) = Machine::backed_up();
        let (first, sound) = (it.stored().remove(0), it.read("etc/tls/ca-key.pem"));
        fs::remove_file(it.path("etc/tls/ca-key.pem")).unwrap();
        if is_replaced {
            fs::remove_dir_all(it.path("etc/tls")).unwrap();
            it.run(0, "certificate --host 127.0.0.1 --out etc/tls", "");
        }
        for _ in 0..2 {
            it.run(0, "backup vault", "it has a ca-key.pem");
            assert!(it.restored("etc/tls/ca-key.pem").contains(&sound) && it.stored().len() == 2);
            assert!(!it.keys().is_backed_up());
            it.rotate();
        }
        fs::remove_file(it.path(&first)).unwrap();
        it.run(0, "backup vault", "removed 1 older");
        assert!(it.keys().is_backed_up());
    }
}

#[test]
fn settings_that_have_lost_their_end_leave_the_older_backup_until_its_secrets_are_erased() {
    let (mut it, _storage) = Machine::backed_up();
    it.write("etc/authorities.pem", &"\0".repeat("secret etc/authorities.pem".len()));
    it.run(0, "backup vault", "lost its end");
    it.write("etc/authorities.pem", "secret etc/authorities.pem");
    let (cut, whole) = (format!("{SETTINGS}\n"), format!("{SETTINGS}\n{TOKEN}"));
    it.write("etc/node.toml", &whole);
    it.run(0, "backup vault", "removed 2 older");
    it.write("etc/node.toml", &cut);
    it.run(0, "backup vault", "lost its end");
    let both = it.restored("etc/node.toml");
    assert!(both.len() == 2 && both.contains(&Some(whole)) && both.contains(&Some(cut.clone())));
    assert!(it.keys().is_backed_up());
    it.rotate();
    it.run(0, "backup vault", "removed 2 older");
    assert_eq!(it.restored("etc/node.toml"), [Some(cut)]);
}

#[test]
fn a_backup_that_is_damaged_on_its_storage_is_written_again() {
    let (it, _storage) = Machine::backed_up();
    for damage in [|bytes: &mut Vec<u8>| bytes.clear(), |bytes: &mut Vec<u8>| *bytes.last_mut().unwrap() ^= 1]
    {
        let file = it.path(&it.stored()[0]);
        let mut bytes = fs::read(&file).unwrap();
        damage(&mut bytes);
        fs::write(file, bytes).unwrap();
        it.run(0, "backup vault", "removed 1 older");
        assert_eq!(it.restored("etc/node.toml"), [Some(SETTINGS.into())]);
    }
}

#[test]
fn any_change_to_a_file_makes_a_new_backup_whatever_its_name_its_length_and_its_time() {
    let (it, _storage) = Machine::backed_up();
    let settings = SETTINGS.replace("tls/certificate.pem", "tls/node.crt") + TOKEN;
    fs::copy(it.path("etc/tls/certificate.pem"), it.path("etc/tls/node.crt")).unwrap();
    it.write("etc/node.toml", &settings);
    it.run(0, "backup vault", "Wrote");
    let chain = it.read("etc/tls/node.crt").unwrap() + &it.read("etc/tls/ca.pem").unwrap();
    let changes = [
        ("etc/node.toml", settings.replace("00'", "01'")),
        ("etc/tls/node.crt", chain),
        ("lib/keys/anchor.key", "another key, of the same length".into()),
        ("lib/keys/calendars/96", "another note".into()),
    ];
    for (name, text) in changes {
        let written = it.path(name).metadata().unwrap().modified().unwrap();
        it.write(name, &text);
        File::open(it.path(name)).unwrap().set_modified(written).unwrap();
        it.run(0, "backup vault", "removed 1 older");
        assert!(it.restored(name).contains(&Some(text)), "{name}");
    }
    fs::set_permissions(it.path("etc/tls/key.pem"), Permissions::from_mode(0o600)).unwrap();
    it.run(0, "backup vault", "removed 1 older");
}

#[test]
fn a_folder_on_the_nodes_own_disk_ends_no_alert_and_gets_nothing_once_it_has_been_elsewhere() {
    let (it, storage) = Machine::backed_up();
    let mut command = gridsum(&it.0, "backup --follow vault --config etc/node.toml");
    let follower = Logged::start(&mut command, it.path("log")).unwrap();
    let eventually = |what, holds: &dyn Fn() -> bool| {
        poll(Duration::from_secs(120), 50, || holds().then_some(())).expect(what)
    };
    let lead_to = |folder: &std::path::Path| {
        symlink(folder, it.path("link")).and_then(|()| fs::rename(it.path("link"), it.path("vault"))).unwrap()
    };
    fs::remove_file(it.keys().backup_note()).unwrap();
    eventually("it follows", &|| it.keys().is_backed_up());
    fs::create_dir(it.path("bare")).unwrap();
    lead_to(&it.path("bare"));
    eventually("its error", &|| follower.said().contains("no longer on the other machine's storage"));
    assert!(it.stored().is_empty() && !it.keys().is_backed_up());
    lead_to(storage.path());
    eventually("the end of the alert", &|| it.keys().is_backed_up());

    it.write("etc/node.toml", "broken");
    eventually("the alert", &|| !it.keys().is_backed_up());
    it.write("etc/node.toml", SETTINGS);

    drop(follower);
    it.run(0, "backup bare", "on the same disk as the keys");
    assert!(!it.keys().is_backed_up());
}

#[test]
fn runs_that_overlap_all_succeed_and_leave_one_backup() {
    let (it, _storage) = Machine::backed_up();
    it.write("lib/keys/calendars/96", "another note");
    let runs = [(); 6].map(|()| Guarded::start(&mut gridsum(&it.0, "backup vault --config etc/node.toml")));
    assert!(runs.into_iter().all(|mut run| run.0.wait().unwrap().success()));
    assert_eq!(it.restored("lib/keys/calendars/96"), [Some("another note".into())]);
}

#[test]
fn another_recipient_in_the_key_folder_gets_no_backup_and_a_new_key_replaces_the_older() {
    let ((it, _storage), other) = (Machine::backed_up(), Machine::new());
    it.write("lib/keys/backup.recipient", &other.read(other.recipient()).unwrap());
    it.run(3, "backup vault", "backup.recipient");
    assert!(it.restored("etc/node.toml").len() == 1 && it.stored().len() == 1 && !it.keys().is_backed_up());
    fs::remove_file(it.path("key")).unwrap();
    it.run(0, "backup vault --new-key key", "removed 1 older");
    assert_eq!(it.restored("etc/node.toml").len(), 1);
}

#[test]
fn a_backup_of_an_earlier_version_goes_unless_the_recipient_is_newer() {
    let (it, _storage) = Machine::backed_up();
    let earlier =
        format!("{}epoch-1-0123456789abcdef.backup", it.stored()[0].split("epoch-").next().unwrap());
    fs::copy(it.path("first"), it.path(&earlier)).unwrap();
    it.run(0, "backup vault", "has the present keys");
    assert_eq!(it.stored().len(), 1);
    fs::copy(it.path("first"), it.path(&earlier)).unwrap();
    fs::rename(it.path("etc/tls/ca-key.pem"), it.path("aside")).unwrap();
    it.run(0, "backup vault", "ca-key.pem");
    assert!(it.path(&earlier).exists());
    fs::rename(it.path("aside"), it.path("etc/tls/ca-key.pem")).unwrap();
    File::open(it.path(&earlier)).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    it.run(0, "backup vault", "backup.recipient has changed since");
    assert_eq!(it.stored().len(), 2);
    if rustix::process::geteuid().is_root() {
        it.lose();
        it.run(0, &format!("restore {earlier} --key key"), "");
        it.run(0, "backup vault", "");
        assert_eq!(it.stored().len(), 1, "it was restored, so it is known to be for this key");
    }
}

#[test]
fn an_invented_epoch_does_not_pass_for_the_end_of_the_present_one() {
    let (mut it, _storage) = Machine::backed_up();
    let secrets = it.rotate();
    it.run(0, "backup vault", "removed 1 older");
    let (name, sound) = (secrets.to_str().unwrap(), fs::read_to_string(&secrets).ok());

    // Whoever has broken in makes a committee of its own, without this operator.
    it.1.terms.previous = it.1.terms.fingerprint();
    it.1.terms.epoch += 1;
    for (member, secrets) in it.1.terms.members.iter_mut().zip(&mut it.1.operators) {
        secrets.signing = SigningKey::random(&mut rand::rng());
        member.key = secrets.signing.public();
    }
    it.keys().note_adopted(&it.1.sign().unwrap()).unwrap();
    fs::remove_file(&secrets).unwrap();
    it.run(0, "backup vault", "do not follow from those in it");
    assert!(it.restored(name).contains(&sound) && !it.keys().is_backed_up());
}

#[test]
fn a_pipe_among_the_keys_is_refused_and_not_waited_for() {
    for name in ["lib/keys/epoch-1-01.key", "lib/committee.toml", "lib/keys/calendars/96.calendar"] {
        let (it, _storage) = Machine::backed_up();
        let _ = fs::remove_file(it.path(name));
        rustix::fs::mkfifoat(rustix::fs::CWD, it.path(name), rustix::fs::Mode::RUSR).unwrap();
        let mut run = Guarded::start(&mut gridsum(&it.0, "backup vault --config etc/node.toml"));
        let ended = poll(Duration::from_secs(60), 50, || run.0.try_wait().unwrap());
        assert_eq!(ended.expect("it ends").code(), Some(3));
        fs::remove_file(it.path(name)).unwrap();
        File::create(it.path(name)).unwrap().set_len(100 << 20).unwrap();
        it.run(3, "backup vault", "far too long");
    }
}

#[test]
#[ignore = "needs root"]
fn root_approves_no_committee_in_the_nodes_folder() {
    let it = Machine::new();
    it.give_to_the_nodes_user(&["lib"]);
    let fingerprint = it.1.sign().unwrap().fingerprint();
    it.run(
        3,
        &format!("epoch approve lib/committee.toml --dir lib --fingerprint {fingerprint}"),
        "as the node's user",
    );
}

#[test]
#[ignore = "needs root"]
fn the_nodes_user_cannot_have_root_read_a_file_by_a_link_or_by_a_setting() {
    let (it, _storage) = Machine::backed_up();
    it.write("shadow", "root's own");
    fs::set_permissions(it.path("shadow"), Permissions::from_mode(0o600)).unwrap();
    it.give_to_the_nodes_user(&["lib"]);
    it.write("lib/ceremony.toml", "threads = 3");
    std::os::unix::fs::chown(it.path("etc/tls/key.pem"), None, Some(NODES_USER)).unwrap();
    symlink(it.path("shadow"), it.path("lib/keys/soft")).unwrap();
    fs::hard_link(it.path("shadow"), it.path("lib/keys/hard")).unwrap();
    it.run(0, "backup vault", "removed 1 older");
    assert_eq!([it.restored("lib/keys/soft"), it.restored("lib/keys/hard")], [[None], [None]]);
    assert_eq!(it.restored("etc/tls/ca-key.pem"), [it.read("etc/tls/ca-key.pem")]);

    let before = it.stored();
    for (name, text) in [
        ("lib/ceremony.toml", "spot_prices = '../shadow'"),
        ("lib/keys/anchor.toml", "address = 'a:1'\nkey_file = '../../shadow'"),
    ] {
        it.write(name, text);
        it.run(3, "backup vault", "Permission denied");
        assert_eq!(it.stored(), before);
        it.write(name, "");
    }
}

#[test]
#[ignore = "needs root"]
fn a_user_who_owns_the_settings_too_cannot_choose_the_key() {
    let (it, other) = (Machine::new(), Machine::new());
    let _storage = it.mount();
    it.give_to_the_nodes_user(&["etc", "lib"]);
    fs::remove_file(it.path("key")).unwrap();
    it.run(0, "backup vault --new-key key", "Wrote");
    for name in ["etc/backup.recipient", "lib/keys/backup.recipient"] {
        it.write(name, &other.read(other.recipient()).unwrap());
    }
    it.run(3, "backup vault", "is sealed to another key");
    assert!(it.restored("etc/node.toml").len() == 1 && it.stored().len() == 1);
}

#[test]
#[ignore = "needs root"]
fn a_restore_follows_no_link_of_the_nodes_user_into_roots_folders() {
    let (it, _storage) = Machine::backed_up();
    it.give_to_the_nodes_user(&["lib"]);
    std::os::unix::fs::chown(it.path("etc/tls/key.pem"), None, Some(NODES_USER)).unwrap();
    it.run(0, "backup second", "");
    fs::remove_dir_all(it.path("lib/keys/calendars")).unwrap();
    fs::remove_file(it.path("lib/keys/operator.key")).unwrap();
    fs::create_dir(it.path("cron.d")).unwrap();
    symlink(it.path("cron.d"), it.path("lib/keys/calendars")).unwrap();
    std::os::unix::fs::lchown(it.path("lib/keys/calendars"), Some(NODES_USER), None).unwrap();
    it.run(3, "restore second --key key", "Permission denied");
    assert_eq!(fs::read_dir(it.path("cron.d")).unwrap().count(), 0);

    fs::remove_dir_all(it.path("lib/keys")).unwrap();
    fs::remove_dir_all(it.path("etc")).unwrap();
    it.run(0, "restore second --key key", "");
    let owner = |name| std::os::unix::fs::MetadataExt::uid(&it.path(name).metadata().unwrap());
    assert_eq!(
        ["lib/keys/operator.key", "etc/tls/ca-key.pem", "etc/backup.recipient"].map(owner),
        [NODES_USER, 0, 0]
    );
}

#[test]
fn an_announcement_does_not_end_the_epoch_whose_secrets_an_older_backup_has() {
    let (mut it, _storage) = Machine::backed_up();
    let secrets = it.rotate();
    it.run(0, "backup vault", "removed 1 older");
    let (name, sound) = (secrets.to_str().unwrap(), fs::read_to_string(&secrets).ok());
    let (announced, _) = it.approve_next();
    it.keys().note_adopted(&announced).unwrap();
    it.run(0, "backup vault", "an epoch that is not over");
    assert!(it.restored(name).contains(&sound) && !it.keys().is_backed_up());
    it.run(3, "backup second", "keep the older backups");
    it.hand_over();
    it.run(0, "backup vault", "has the present keys");
    assert!(it.restored(name) == [None] && it.keys().is_backed_up());
}

#[test]
#[ignore = "needs root"]
fn the_nodes_user_cannot_have_its_own_recipient_taken_for_roots_by_what_it_inherits() {
    for mode in [0o1777, 0o755] {
        let (it, other) = (Machine::new(), Machine::new());
        let (_storage, backup) = (it.mount(), "backup vault --config lib/node-1.toml");
        let inherit =
            |from| it.write("lib/node-1.toml", &format!("inherit = {:?}\n{OWN_SETTINGS}", it.path(from)));
        inherit("etc/node.toml");
        it.give_to_the_nodes_user(&["lib"]);
        std::os::unix::fs::chown(it.path("etc/tls/key.pem"), None, Some(NODES_USER)).unwrap();
        it.run(0, backup, "Wrote");
        it.write("elsewhere/any.toml", "inherit = '../lib/stop.toml'");
        it.write("lib/stop.toml", &it.read("etc/node.toml").unwrap().replace("'tls/", "'../etc/tls/"));
        fs::set_permissions(it.path("elsewhere"), Permissions::from_mode(mode)).unwrap();
        inherit("elsewhere/any.toml");
        it.write("lib/keys/backup.recipient", &other.read(other.recipient()).unwrap());
        it.run(3, backup, "is sealed to another key");
        assert!(it.restored("etc/node.toml").len() == 1 && it.stored().len() == 1);
    }
}

#[test]
#[ignore = "needs root"]
fn roots_folders_serve_and_stay_roots_though_other_users_may_write_there_or_they_lie_below_the_nodes() {
    let (it, _storage) = Machine::backed_up();
    it.give_to_the_nodes_user(&["lib"]);
    fs::rename(it.path("etc/tls"), it.path("lib/tls")).unwrap();
    it.write("etc/node.toml", &SETTINGS.replace("'tls/", "'../lib/tls/"));
    std::os::unix::fs::chown(it.path("lib/tls/key.pem"), None, Some(NODES_USER)).unwrap();
    std::os::unix::fs::chown(it.path("etc"), None, Some(NODES_USER + 1)).unwrap();
    fs::set_permissions(it.path("etc"), Permissions::from_mode(0o775)).unwrap();
    it.run(0, "backup second", "");
    let sound = it.read("lib/tls/ca-key.pem");
    ["lib/tls", "lib/keys"].iter().for_each(|folder| fs::remove_dir_all(it.path(folder)).unwrap());
    it.run(0, "restore second --key key", "");
    let owner = |name| std::os::unix::fs::MetadataExt::uid(&it.path(name).metadata().unwrap());
    assert_eq!(["lib/tls", "lib/tls/ca-key.pem", "lib/keys"].map(owner), [0, 0, NODES_USER]);
    assert_eq!(it.read("lib/tls/ca-key.pem"), sound);
}
