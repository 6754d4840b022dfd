//! `gridsum ceremony rotate` among running nodes. The example plays two rotations that go well.

use crate::deployment::{Deployment, METERS, eventually, row};
use crate::pads::block_pads;
use crate::support::copy_whole;
use gridsum_ceremony::{KeyFolder, RotationFile};
use gridsum_client::access::Access;
use gridsum_fixtures::process::{Guarded, Logged};
use gridsum_lab::testbed::Port;
use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

const FOUR: [usize; 4] = [1, 2, 3, 4];
const FAR_KEY: &str = "far/operator.key";

#[test]
fn a_rotation_names_whom_it_waits_for_and_a_member_without_its_secrets_raises_an_alarm() {
    let (mut it, admin) = (Deployment::start(), Port::reserve().unwrap());
    restart_fourth(&mut it, &admin);
    eventually("no alarm", || has_metric(&it, &admin, "gridsum_epochs_without_secrets 0"));

    let rotate = |operator| rotate(&it, operator);
    let first_three = [1, 2, 3].map(rotate);
    let said = || std::fs::read_to_string(it.path("rotate.log")).unwrap();
    eventually("the wait", || said().contains("waiting for the card of operator 4 (\"Op4\")\n"));
    for mut command in first_three.into_iter().chain([rotate(4)]) {
        assert!(command.0.wait().unwrap().success(), "{}", said());
    }

    // This is what operator 4 would have, had a thief of its identity taken part in its place.
    for file in it.files("op4/keys", "epoch-1-") {
        std::fs::remove_file(it.path("op4/keys").join(file)).unwrap();
    }
    // It may have taken its seat before that, and would keep it while it runs.
    restart_fourth(&mut it, &admin);
    eventually("the alarm", || has_metric(&it, &admin, "gridsum_epochs_without_secrets 1"));
}

#[test]
fn a_rotation_waits_until_a_worker_on_another_machine_has_the_new_keys() {
    let it = with_a_far_worker();
    let mut commands = FOUR.map(|operator| rotate(&it, operator));
    let said = || std::fs::read_to_string(it.path("rotate.log")).unwrap();
    let has = |operator, file| it.keys(operator).rotation_file(1, file).exists();
    eventually("the others", || {
        (1..=3).all(|it| has(it, RotationFile::Signature)) && has(4, RotationFile::Kept)
    });
    eventually("the advice", || said().contains("your own worker(s) 1") || has(4, RotationFile::Signature));
    it.publication(it.next_interval());
    assert!(!has(4, RotationFile::Signature), "{}", said());

    copy_keys(&it.path(""), "epoch-1-");
    commands.iter_mut().for_each(|command| assert!(command.0.wait().unwrap().success(), "{}", said()));
    assert!(KeyFolder::around(it.path(FAR_KEY)).secrets(&it.keys(4).approved(1)[0]).is_ok());
}

/// The copy of the secrets is one that the worker refuses, as after `scp` without `-p`.
#[test]
fn a_worker_that_cannot_use_its_copy_of_the_keys_is_still_waited_for() {
    let it = with_a_far_worker();
    let mut commands = FOUR.map(|operator| rotate(&it, operator));
    let file = |file| it.keys(4).rotation_file(1, file);
    eventually("operator 4's keys", || file(RotationFile::Kept).exists());
    for name in it.files("op4/keys", "epoch-1-").into_iter().filter(|name| !name.ends_with(".draft")) {
        let copy = it.path("copied");
        std::fs::copy(it.path("op4/keys").join(&name), &copy).unwrap();
        std::fs::set_permissions(&copy, Permissions::from_mode(0o644)).unwrap();
        std::fs::rename(copy, it.path("far").join(&name)).unwrap();
    }
    it.publication(it.next_interval() + 1);
    assert!(!file(RotationFile::Signature).exists());

    copy_keys(&it.path(""), "epoch-1-");
    commands.iter_mut().for_each(|command| assert!(command.0.wait().unwrap().success()));
}

/// Nobody copies the keys in a ceremony with a roll call, unless that waits for it.
#[test]
fn no_epoch_begins_while_an_honest_members_worker_lacks_its_keys() {
    let mut it = with_a_far_worker();
    let (folder, kept) = (it.path(""), it.keys(4).rotation_file(1, RotationFile::Kept));
    let next = std::thread::scope(|scope| {
        let ceremony = scope.spawn(|| it.ceremony("epoch1", &FOUR, 2, "--after epoch0"));
        eventually("operator 4's keys", || kept.exists() || ceremony.is_finished());
        std::thread::sleep(Duration::from_secs(4));
        if !ceremony.is_finished() {
            copy_keys(&folder, "epoch-1-");
        }
        ceremony.join().unwrap()
    });
    it.publication(it.handover("epoch1"));
    assert!(KeyFolder::around(it.path(FAR_KEY)).secrets(&next).is_ok());

    // The far worker is now needed.
    [0, 1].into_iter().for_each(|worker| it.kill_node((1, worker)));
    it.publication(it.next_interval());
}

#[test]
fn an_operator_that_cannot_ask_its_workers_signs_on_its_own_word() {
    let mut it = Deployment::found_with_workers(&FOUR, 2, row(1, "Harbour", 1), "");
    it.ceremony_signed_with("--keys-copied", "epoch1", &FOUR, 2, "--after epoch0");
}

/// Operators 1 and 2 have finished a rotation, and then meet to replace operator 4, which signs for it only now.
#[test]
fn a_rotation_that_a_liar_has_held_back_does_not_void_the_ceremony_that_replaces_it() {
    let mut it = Deployment::start();
    // A node that cannot write its pads signs for nothing.
    [3, 4].into_iter().for_each(|operator| block_pads(&it, operator));
    for mut command in FOUR.map(|operator| rotate(&it, operator)) {
        assert!(command.0.wait().unwrap().success());
    }
    std::fs::remove_file(it.keys(3).approved_file(&it.keys(3).approved(1)[0])).unwrap();
    for operator in 1..=3 {
        it.keys(operator).begin_ceremony(&mut rand::rng()).unwrap();
        // It would notice within seconds, and has by the time that it is ready again.
        it.kill_node((operator, 0));
        let _ = std::fs::remove_file(it.path(&format!("op{operator}/data/pads")));
        it.start_node((operator, 0));
        eventually("the node", || it.is_ready((operator, 0)));
    }
    it.publication(it.next_interval());
    std::fs::remove_file(it.path("op4/data/pads")).unwrap();
    it.publication(it.next_interval() + 5);
    assert_eq!(it.history().len(), 0);

    it.ceremony("epoch1", &[1, 2, 3, 5], 1, "--after epoch0");
    it.start_node((5, 0));
    it.handover("epoch1");
}

/// Each operator has two workers, and the second of operator 4 has a key folder of its own.
fn with_a_far_worker() -> Deployment {
    let meters = (1..=METERS).map(|meter| row(meter, "Harbour", meter)).collect();
    let mut it = Deployment::found_with_workers(&FOUR, 2, meters, "--interval 2s --cutoff 2s --notice 3");
    std::fs::create_dir(it.path("far")).unwrap();
    copy_keys(&it.path(""), "");
    it.start_node_with((4, 1), &[("GRIDSUM_NODE_KEY_FILE", it.path(FAR_KEY))]);
    let workers = FOUR.map(|operator| [(operator, 0), (operator, 1)]).concat();
    workers[..7].iter().for_each(|&worker| it.start_node(worker));
    eventually("the nodes", || workers.iter().all(|&worker| it.is_ready(worker)));
    it
}

/// A running node never sees half a file.
fn copy_keys(deployment: &Path, start: &str) {
    let files = deployment.join("op4/keys").read_dir().unwrap().map(Result::unwrap);
    let names = files.map(|file| file.file_name().into_string().unwrap());
    for name in names.filter(|name| name.starts_with(start) && !name.ends_with(".draft")) {
        std::fs::copy(deployment.join("op4/keys").join(&name), deployment.join("copied")).unwrap();
        std::fs::rename(deployment.join("copied"), deployment.join("far").join(&name)).unwrap();
    }
}

fn restart_fourth(it: &mut Deployment, admin: &Port) {
    it.kill_node((4, 0));
    it.start_node_with((4, 0), &[("GRIDSUM_NODE_ADMIN_LISTEN", admin.address().to_string().into())]);
}

fn has_metric(it: &Deployment, admin: &Port, line: &str) -> bool {
    let client = Access::default().client().unwrap().build().unwrap();
    let request = client.get(format!("http://{}/metrics", admin.address()));
    let text = it.runtime.block_on(async { request.send().await.ok()?.text().await.ok() });
    text.is_some_and(|text| text.lines().any(|other| other == line))
}

#[test]
fn the_check_fails_for_keys_that_were_backed_up_before_the_last_handover() {
    let mut it = Deployment::start();
    let check = |it: &Deployment, code| it.run(code, "node --check --config op3/node.toml");
    copy(&it, "op3/keys", "backup");
    it.ceremony("epoch1", &FOUR, 1, "--after epoch0");
    it.publication(it.handover("epoch1"));
    check(&it, 0);

    // Only its peers can tell, until the node has run again.
    it.kill_node((3, 0));
    copy(&it, "backup", "op3/keys");
    std::fs::remove_dir_all(it.path("op3/data")).unwrap();
    assert!(check(&it, 1).contains("the operators have adopted epoch 1"));
    it.start_node((3, 0));
    eventually("the adoption", || it.keys(3).adopted().unwrap().is_some());
    assert!(check(&it, 1).contains("it lacks the secrets of epoch 1"));
}

#[test]
fn the_check_fails_for_keys_that_were_backed_up_before_an_announcement() {
    let mut it = Deployment::start();
    copy(&it, "op3/keys", "backup");
    it.ceremony("epoch1", &FOUR, 1, "--after epoch0");
    eventually("the announcement", || {
        [1, 2].iter().all(|&operator| it.keys(operator).adopted().unwrap().is_some())
    });
    // The other two cannot adopt the handover.
    it.kill_node((3, 0));
    it.kill_node((4, 0));
    copy(&it, "backup", "op3/keys");
    assert!(
        it.run(1, "node --check --config op3/node.toml").contains("the operators have announced epoch 1")
    );
}

/// All operators' commands write to `rotate.log`.
fn rotate(it: &Deployment, operator: usize) -> Guarded {
    let mut command = it.command(&format!("ceremony rotate --dir op{operator} --wait 3m"));
    Logged::start(&mut command, it.path("rotate.log")).unwrap().child
}

fn copy(it: &Deployment, from: &str, to: &str) {
    let _ = std::fs::remove_dir_all(it.path(to));
    copy_whole(&it.path(from), &it.path(to));
}

#[test]
fn the_check_goes_by_the_card_in_force_and_not_by_one_that_is_only_approved() {
    let mut it = Deployment::start_with_notice(600);
    it.publication(0);
    let _in_use = it.move_to_other_ports((3, 0));
    it.ceremony("epoch1", &FOUR, 1, "--after epoch0");
    it.run(0, "node --check --config op3/node.toml");
}
