//! Meters that send their own datagrams, directly, through relays or through gateways, keep every promise too.

use crate::played::Played;
use serde_json::Value;

/// A lost datagram is sent again within 3 s, and then within 6. So this leaves time for three tries.
const PATIENT: &str = "--meters 200 --all-behaviours --interval-s 20 --cutoff-s 12";

fn count(value: &Value) -> u64 {
    value.as_u64().unwrap()
}

/// How many of the meters' datagrams the path `lost` or `duplicated`.
fn datagrams(played: &Played, fate: &str) -> u64 {
    count(&played.summary()["datagrams"][fate])
}

fn survives_faults_on_links(path: &str) {
    let played = Played::generate("--meters 200 --all-behaviours").with_faults(&[
        "kind = 'pause'; nodes = [3]; at_s = -0.2",
        "kind = 'isolate'; nodes = [6]; at_s = -0.2",
        "kind = 'slow'; nodes = [1]; at_s = -0.2; delay_ms = 100",
    ]);
    played.run(path).check().assert_exact();
    assert_eq!(played.servers(0), [1, 2, 4, 5, 7]);
    let waits = &played.summary()["ack_ms"];
    assert!(count(&waits["p50"]) >= 200, "every fifth ack needs the slow node: {waits}");
}

#[test]
fn direct_meters_feel_cut_and_slow_links() {
    survives_faults_on_links("--direct");
}

#[test]
fn so_do_gateways() {
    survives_faults_on_links("--gateways 1");
}

/// This leaves a meter time for a turn with each of two liars.
const ROOM_TO_RELAY: &str = "--meters 200 --all-behaviours --interval-s 30 --cutoff-s 15";

#[test]
fn one_datagram_to_a_relay_brings_a_receipt() {
    let played = Played::generate("--meters 200 --dying 0 --interval-s 30 --cutoff-s 15");
    played.run("--workers 2").check().assert_exact();
    let summary = played.summary();
    assert!(count(&summary["datagrams"]["sent"]) < 5 * count(&summary["readings"]), "{summary}");
}

/// The round is retired 10 s after its totals. From then on each relay gives only its own verdict. A test of the fleet's
/// `Transmission` shows how soon a meter goes on to the next.
#[test]
fn relays_own_verdicts_tell_each_meter_that_it_is_late() {
    let played = Played::generate("--meters 200 --dying 0 --interval-s 60 --cutoff-s 3");
    let (mut readings, meters) = (played.text("scenario/readings.csv"), played.table("scenario/meters.csv"));
    readings.truncate(readings.find('\n').unwrap() + 1);
    readings.extend(meters.iter().take(20).map(|row| format!("{},0,1,20000,ok\n", row["meter"])));
    std::fs::write(played.path("scenario/readings.csv"), readings).unwrap();
    played.run("--relayed");
    let outcomes = played.table("record/outcomes.csv");
    assert_eq!(Vec::from_iter(outcomes.iter().map(|row| &row["outcome"])), ["late"; 20]);
}

#[test]
fn two_lying_relays_and_a_lossy_path_keep_no_reading_out() {
    let played = Played::generate(ROOM_TO_RELAY)
        .with_faults(&["kind = 'lie'; strategy = 'censor'; nodes = [4, 6]; at_s = -0.5"]);
    played.run("--relayed --lose 0.01 --duplicate 0.1 --reorder 0.1").check().assert_exact();
    played.assert_lies_were_heard();
    assert!(datagrams(&played, "duplicated") > 0);
}

#[test]
fn nor_do_relays_that_say_that_they_are_crowded_and_forward_to_one_honest_operator() {
    let played = Played::generate("--meters 200 --dying 0 --interval-s 30 --cutoff-s 20")
        .with_faults(&["kind = 'lie'; strategy = 'funnel'; nodes = [4, 6]; at_s = -0.5"]);
    played.run("--relayed").check().assert_exact();
    played.assert_lies_were_heard();
    assert!(datagrams(&played, "resends") > 0);
}

#[test]
fn relayed_meters_are_counted_across_a_partition_that_spans_the_cutoff() {
    let played = Played::generate(ROOM_TO_RELAY)
        .with_faults(&["kind = 'partition'; nodes = [1, 2, 3]; at_s = -0.5; until_s = 17"]);
    played.run("--relayed").check().assert_exact();
    assert!(count(&played.summary()["publish_ms"][0]) >= 17_000, "the partition held nothing up");
}

fn survives_a_liar_and_a_lost_disk(path: &str) -> Played {
    let played = Played::generate("--meters 250 --all-behaviours --intervals 2").with_faults(&[
        "kind = 'lie'; strategy = 'all'; nodes = [4]; at_s = -0.5",
        "kind = 'wipe'; nodes = [2]; at_s = 0.5; until_s = 1.5",
    ]);
    played.run(&format!("{path} --workers 2")).check().assert_exact();
    played.assert_lies_were_heard();
    played
}

#[test]
fn direct_meters_find_their_workers_beside_a_liar_and_a_lost_disk() {
    let summary = survives_a_liar_and_a_lost_disk("--direct").summary();
    assert!(count(&summary["datagrams"]["sent"]) > 6 * count(&summary["readings"]), "{summary}");
    assert!(count(&summary["aggregators"][0]["bytes_in"]) > 500 * count(&summary["saved"]), "{summary}");
}

#[test]
fn gateways_do_too_and_each_has_work() {
    let summary = survives_a_liar_and_a_lost_disk("--gateways 2").summary();
    let gateways = summary["gateways"].as_array().unwrap();
    assert_eq!(gateways.len(), 2);
    assert!(
        gateways.iter().all(|it| count(&it["bytes_out"]) > 100_000 && it["peak_rss_mb"].as_f64() > Some(0.0))
    );
}

#[test]
fn direct_meters_get_through_a_lossy_path() {
    let played = Played::generate(PATIENT);
    played.run("--direct --lose 0.05 --duplicate 0.05 --reorder 0.05").check().assert_exact();
    assert!(datagrams(&played, "lost") > 0 && datagrams(&played, "duplicated") > 0);
}

#[test]
fn a_meter_sends_again_what_did_not_reach_its_gateway() {
    let played = Played::generate(PATIENT);
    // Of 200 meters, one loses all three tries in one run of 5,000.
    played.run("--gateways 1 --lose 0.01 --duplicate 0.2 --reorder 0.2").check().assert_exact();
    // This path is so good that about one run in fifty loses nothing, so only the duplicates show that it was used.
    assert!(datagrams(&played, "duplicated") > 0);
}

#[test]
fn a_tenth_of_the_meters_do_their_worst_while_two_nodes_are_down() {
    let played = Played::generate("--meters 400 --hacked 0.1")
        .with_faults(&["kind = 'kill'; nodes = [4, 6]; at_s = -0.2"]);
    played.run("--direct --hacked").check().assert_exact();
    assert!(count(&played.summary()["hacked_datagrams"]) >= 15 * 7);
}
