//! Meters that share a thin link.

use crate::played::Played;
use crate::support::gridsum;
use gridsum_fixtures::process::expect;

/// The checker sees to it that no reading was saved sooner than the link allows.
#[test]
fn a_link_carries_its_own_district_and_no_other_even_where_meters_share_uploads() {
    let town = "--meters 200 --districts 2 --even --dying 0 --interval-s 4 --cutoff-s 12";
    let played = Played::generate(&format!("{town} --link-kbit-s 300,0"));
    played.run("--batched").check().assert_exact();
    let (summary, links) = (played.summary(), played.table("record/links.csv"));
    assert_eq!(summary["saved"], 200);
    assert!(summary["upkeep_bytes"].as_u64() > Some(0), "no meter asked for a handover: {summary}");
    assert_eq!(Vec::from_iter(links.iter().map(|row| &row["district"])), ["D001"]);
    assert!((420..840).contains(&(links[0]["bytes_up"].parse::<u64>().unwrap() / 100)));
}

/// The checker sees to it that each held reading is told `late`, and that the live ones count.
#[test]
fn meters_that_were_cut_off_return_with_their_older_readings() {
    let town = "--meters 200 --districts 1 --dying 0 --intervals 2 --interval-s 25 --cutoff-s 20";
    let played = Played::generate(&format!("{town} --link-bytes 50000 --outage-s 0,25"));
    played.run("--untold").check();
    let outcomes = played.table("record/outcomes.csv");
    let late = Vec::from_iter(outcomes.iter().filter(|row| row["outcome"] != "saved"));
    assert!(late.len() > 70 && late.iter().all(|row| row["interval"] == "0" && row["outcome"] == "late"));
}

/// Plays 400 meters beside two liars, by the timetable that `gridsum mesh` gives for these options.
fn play_the_plan(options: &str, path: &str) {
    let plan = expect(0, &mut gridsum(&format!("mesh --kbit-s 300 --sending even --json {options}")));
    let plan: serde_json::Value = serde_json::from_str(&plan).unwrap();
    let (played, window_s, cutoff_s) = (Played::empty(), &plan["window_s"], &plan["cutoff_s"]);
    let town =
        "scenario --out scenario --meters 400 --districts 1 --dying 0 --link-kbit-s 300 --interval-s 900";
    expect(0, &mut played.gridsum(&format!("{town} --window-s {window_s} --cutoff-s {cutoff_s}")));
    let played = played.with_faults(&["kind = 'lie'; strategy = 'censor'; nodes = [4, 6]; at_s = -0.5"]);
    played.run(path).check().assert_lies_were_heard();
    assert_eq!(played.summary()["saved"], 400);
    let busy_s: f64 = played.table("record/links.csv")[0]["busy_s"].parse().unwrap();
    assert!(Some(busy_s) > window_s.as_f64(), "a window of {window_s} s is wasteful, as all took {busy_s} s");
}

/// Part of the planned room is for a partition. With none, further meters can take that.
#[test]
fn the_planned_timetable_loses_nothing_through_relays() {
    play_the_plan("--meters 140", "--relayed");
}

#[test]
fn nor_through_a_gateway() {
    play_the_plan("--meters 400 --gateway", "--gateways 1");
}
