//! Amendments while nodes are down.

use crate::deployment::{Deployment, eventually, own_keys, reports, row};
use crate::support::copy_whole;
use crate::workers::cross;
use gridsum_fixtures::process::Guarded;
use gridsum_protocol::Interval;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::committee::Committee;
use rustix::process::Signal;
use std::process::Stdio;

#[test]
fn the_roster_and_the_committee_change_with_two_of_seven_down_at_every_step() {
    let mut it = Deployment::start_on_time(&[1, 2, 3, 4, 5, 6, 7]);
    let old = it.committee("epoch0");

    // Each pair that comes back has missed an adoption, one of the two has lost its disk, and both are needed.
    let swap = |it: &mut Deployment, back: [usize; 2], down: [usize; 2]| {
        std::fs::remove_dir_all(it.path(&format!("op{}/data", back[0]))).unwrap();
        back.into_iter().for_each(|operator| it.start_node((operator, 0)));
        eventually("the pair", || back.into_iter().all(|operator| it.is_ready((operator, 0))));
        down.into_iter().for_each(|operator| it.kill_node((operator, 0)));
    };
    it.publication(0);
    [6, 7].into_iter().for_each(|operator| it.kill_node((operator, 0)));
    it.write("enrol.csv", row(100, "Harbour", 100));
    it.amend("roster change --enrol enrol.csv");
    swap(&mut it, [6, 7], [1, 2]);
    let new = it.ceremony("epoch1", &[1, 2, 3, 4, 5, 6, 8], 1, "--after epoch0");
    it.run(0, &format!("epoch approve epoch1/committee.toml --dir op7 --fingerprint {}", new.fingerprint()));
    it.start_node((8, 0));
    let from = it.handover("epoch1");
    swap(&mut it, [1, 2], [3, 4]);
    cross(&it, from, [&old, &new]);
    swap(&mut it, [3, 4], [5, 6]);

    let interval = it.next_interval();
    assert_eq!(it.deliver(&new, reports(&new, interval, own_keys([100])))[0].outcome, Some(Verdict::Saved));
    assert_eq!(it.publication(interval).districts()[0].counted, 1);
    eventually("the old keys to be erased", || [1, 2, 3, 4, 7].into_iter().all(|op| is_erased(&it, op)));
}

#[test]
fn a_wholly_new_committee_can_start_after_the_old_one_has_retired() {
    let mut it = Deployment::start();
    let new = it.ceremony("epoch1", &[11, 12, 13, 14], 1, "--after epoch0");
    let from = hand_over_to_newcomers_who_then_vanish(&mut it, &new);
    eventually("the old keys to be erased", || (1..=4).all(|operator| is_erased(&it, operator)));
    (11..=14).for_each(|operator| it.start_node((operator, 0)));
    it.publication(from).verify(&new).unwrap();
}

#[test]
fn a_utility_that_looks_only_after_the_handover_learns_of_it_from_the_old_committee() {
    let mut it = Deployment::start();
    let new = it.ceremony("epoch1", &[11, 12, 13, 14], 1, "--after epoch0");
    let mut wait = it.command("epoch wait epoch1/committee.toml --wait 180");
    let (mut utility, mut said) = Guarded::logging(wait.stdout(Stdio::null()));
    assert!(said.any(|line| line.contains("Waiting")));
    utility.signal(Signal::STOP);
    hand_over_to_newcomers_who_then_vanish(&mut it, &new);
    eventually("the old keys to be erased", || is_erased(&it, 1));
    utility.signal(Signal::CONT);
    assert!(utility.0.wait().unwrap().success(), "{:?}", said.last());
}

#[test]
fn an_old_epochs_pads_are_erased_even_without_the_next_keys_and_after_a_failure() {
    let mut it = Deployment::start();
    // A folder cannot be erased as a file is.
    eventually("the pads", || (1..=2).all(|operator| it.is_ready((operator, 0))));
    let stubborn = it.path("op2/data/pads/stubborn");
    std::fs::create_dir(&stubborn).unwrap();
    // The node must never see the next keys.
    it.kill_node((1, 0));
    it.ceremony("epoch1", &[1, 2, 3, 4], 1, "--after epoch0");
    for key in it.files("op1/keys", "epoch-1").iter().filter(|name| name.ends_with(".key")) {
        std::fs::remove_file(it.path("op1/keys").join(key)).unwrap();
    }
    it.start_node((1, 0));
    it.handover("epoch1");
    eventually("the old keys to be erased", || (1..=2).all(|operator| is_erased(&it, operator)));
    eventually("the pads of the node without keys", || it.files("op1/data/pads", "").is_empty());

    it.publication(it.next_interval());
    it.write("op2/data/pads/left", String::new());
    std::fs::remove_dir_all(&stubborn).unwrap();
    eventually("another try", || it.files("op2/data/pads", "").len() == 1);
}

/// A handover waits until newcomers have their pads. Once it is adopted they are killed, and their folders are put back
/// as they were before their first start. Returns the new committee's first interval.
fn hand_over_to_newcomers_who_then_vanish(it: &mut Deployment, new: &Committee) -> Interval {
    for operator in 11..=14 {
        copy_whole(&it.path(&format!("op{operator}")), &it.path(&format!("unused{operator}")));
        it.start_node((operator, 0));
    }
    for operator in 1..=4 {
        let approve = format!("epoch approve epoch1/committee.toml --dir op{operator}");
        it.run(0, &format!("{approve} --fingerprint {}", new.fingerprint()));
    }
    let from = it.handover("epoch1");
    for operator in 11..=14 {
        it.kill_node((operator, 0));
        let folder = it.path(&format!("op{operator}"));
        std::fs::remove_dir_all(&folder).unwrap();
        std::fs::rename(it.path(&format!("unused{operator}")), folder).unwrap();
    }
    from
}

fn is_erased(it: &Deployment, operator: usize) -> bool {
    it.files(&format!("op{operator}/keys"), "epoch-0").iter().all(|name| !name.ends_with(".key"))
}

#[test]
fn waiting_for_a_handover_needs_no_quorum_to_begin() {
    let meters = (1..=60).map(|meter| row(meter, "Harbour", meter)).collect();
    let mut it = Deployment::found(&[1, 2, 3, 4], meters, "--interval 4s --cutoff 1s --notice 5");
    it.ceremony("epoch1", &[1, 2, 3, 5], 1, "--after epoch0");
    let said = it.run(3, "epoch wait epoch1/committee.toml --wait 1");
    assert!(said.contains("not adopted yet"), "{said}");
}
