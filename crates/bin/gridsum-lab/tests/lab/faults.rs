//! Each kind of fault really strikes, and costs no right answer.

use crate::played::Played;

#[test]
fn nodes_come_back_from_a_good_an_empty_and_an_old_disk() {
    let played = Played::generate("--meters 200 --intervals 2").with_faults(&[
        "kind = 'wipe'; nodes = [1]; at_s = 0.5; until_s = 1.5",
        "kind = 'rollback'; nodes = [2]; snapshot_s = 0.3; at_s = 1.2; until_s = 2",
        "kind = 'kill'; nodes = [1, 2]; at_s = 4.5; until_s = 5",
    ]);
    played.run("--batched").check().assert_exact();
    assert_eq!([played.servers(0).len(), played.servers(1).len()], [7, 7]);
}

#[test]
fn nodes_that_are_paused_or_isolated_for_good_ack_and_serve_nothing() {
    let played = Played::generate("--meters 200").with_faults(&[
        "kind = 'pause'; nodes = [3]; at_s = -0.2",
        "kind = 'isolate'; nodes = [6]; at_s = -0.2",
        "kind = 'slow'; nodes = [1]; at_s = -0.2; delay_ms = 100",
    ]);
    played.run("--batched").check().assert_exact();
    assert_eq!(played.servers(0), [1, 2, 4, 5, 7]);
    let waits = &played.summary()["ack_ms"];
    assert!(waits["p50"].as_u64().unwrap() >= 200, "every fifth ack needs the slow node: {waits}");
}

#[test]
fn a_split_committee_publishes_only_after_it_heals() {
    let fault = "kind = 'partition'; nodes = [1, 2, 3]; at_s = 0.5; until_s = 5";
    let played = Played::generate("--meters 200").with_faults(&[fault]);
    played.run("--batched").check().assert_exact();
    assert!(played.summary()["publish_ms"][0].as_u64().unwrap() >= 5000);
}

#[test]
fn skewed_clocks_move_the_cutoff() {
    let fault = "kind = 'skew'; nodes = [1, 2, 3, 4, 5, 6, 7]; at_s = 1.5; offset_ms = -3000";
    let played = Played::generate("--meters 200").with_faults(&[fault]);
    played.run("--batched").check().assert_exact();
    assert!(played.summary()["publish_ms"][0].as_u64().unwrap() >= 6000);
}

#[test]
fn the_lab_makes_wiped_nodes_rejoin_when_too_few_others_are_left() {
    let fault = "kind = 'wipe'; nodes = [1, 2, 3]; at_s = 1.5; until_s = 2";
    let played = Played::generate("--meters 200").with_faults(&[fault]);
    played.run("--batched").check().assert_exact();
    assert!(played.summary()["publish_ms"][0].as_u64().unwrap() >= 7000, "they did not sit out");
}

#[test]
fn a_dead_worker_at_each_of_more_operators_than_may_fail_stops_no_totals() {
    let played = Played::generate("--meters 200 --operators 4").with_faults(&[
        "kind = 'kill'; nodes = [1]; worker = 1; at_s = 0.5",
        "kind = 'kill'; nodes = [2]; worker = 2; at_s = 0.5",
    ]);
    played.run("--operators 4 --workers 3 --batched").check().assert_exact();
    assert_eq!(played.servers(0), [1, 2, 3, 4]);
}
