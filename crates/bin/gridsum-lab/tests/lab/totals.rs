//! Totals are exact, whatever meters do and whatever the committee's shape.

use crate::played::Played;
use crate::support::{Running, gridsum, town};
use gridsum_fixtures::process::expect;
use std::fmt::Write;
use std::fs;

#[test]
fn each_behaviour_gets_the_outcome_that_it_earns() {
    plays_each_behaviour("--batched");
}

#[test]
fn each_behaviour_does_so_in_datagrams() {
    plays_each_behaviour("--direct");
}

#[test]
fn each_behaviour_does_so_through_gateways() {
    plays_each_behaviour("--gateways 2");
}

fn plays_each_behaviour(path: &str) {
    let played = Played::empty();
    let mut meters =
        "meter,district,class\n18446744073709551615,\"Nord, \"\"alt\"\"\",industrial\n".to_owned();
    let mut readings =
        "meter,interval,wh,send_ms,behaviour\n18446744073709551615,0,-2147483648,0,ok\n".to_owned();
    for meter in 0..90 {
        let district = if meter < 80 { "\"Nord, \"\"alt\"\"\"" } else { "Süd" };
        writeln!(meters, "{meter},{district},household").unwrap();
    }
    (20..85).for_each(|meter| writeln!(readings, "{meter},0,{meter},{meter}.5,ok").unwrap());
    readings += "1,0,10,0,partial:3\n2,0,20,0,repeat:2\n3,0,30,0,conflict:1:31\n4,0,40,0,amend:6000:41\n\
                 5,0,50,0,bad-share:7\n6,0,32768,0,out-of-range\n7,0,71,0,forged\n7,0,70,300,ok\n\
                 8,0,80,6000,ok\n9,0,90,0,partial:1234567\n";
    fs::create_dir(played.path("scenario")).unwrap();
    fs::write(played.path("scenario/scenario.toml"), "interval_s = 2.5\ncutoff_s = 4\nintervals = 2\n")
        .unwrap();
    fs::write(played.path("scenario/meters.csv"), meters).unwrap();
    fs::write(played.path("scenario/readings.csv"), readings).unwrap();
    played.run(path).check().assert_exact();

    let outcomes = played.table("record/outcomes.csv");
    let outcome = |meter: &str, wh: &str| {
        let rows: Vec<_> = outcomes.iter().filter(|row| row["meter"] == meter && row["wh"] == wh).collect();
        assert_eq!(rows.len(), 1, "meter {meter}, {wh} Wh");
        rows[0]["outcome"].as_str()
    };
    assert_eq!(outcome("1", "10"), "none");
    assert_eq!(outcome("2", "20"), "saved");
    assert!(outcome("3", "30") != "saved" || outcome("3", "31") != "saved");
    assert_eq!(outcome("4", "40"), "saved");
    assert!(["late", "conflict"].contains(&outcome("4", "41")));
    assert_eq!([outcome("5", "50"), outcome("6", "32768")], ["invalid"; 2]);
    assert_eq!([outcome("7", "71"), outcome("7", "70")], ["none", "saved"]);
    assert_eq!(outcome("8", "80"), "late");
    assert!(played.table("record/included.csv").iter().any(|row| row["meter"] == "9"));
    // A datagram is held for under a second, and a dead meter does not poll. So only a fast machine gets it its acks.
    assert!(outcome("9", "90") == "saved" || (!path.is_empty() && outcome("9", "90") == "none"));
    assert_eq!(played.totals().len(), 2 * 3 * 7, "even an empty interval has a line for each district");
}

#[test]
#[ignore = "needs samples"]
fn real_homes_give_exact_totals() {
    let homes = std::env::var("GRIDSUM_SAMPLES").unwrap() + "/households/swiss-15min-2018-w47.csv";
    let table = fs::read_to_string(&homes).unwrap();
    let rows: Vec<Vec<i64>> = table
        .lines()
        .skip(1)
        .map(|line| line.split(',').skip(1).map(|wh| wh.parse().unwrap()).collect())
        .collect();
    let extreme = rows.iter().position(|row| row.contains(&-36_480)).unwrap();
    let played = Played::empty();
    let options = format!("scenario --out scenario --cutoff-s 4 --dying 0 --first-row {extreme} --from-csv");
    expect(0, played.gridsum(&options).arg(homes));
    assert!(played.text("scenario/meters.csv").contains("industrial"));
    played.run("--batched").check().assert_exact();

    let system = played.totals().into_iter().find(|total| total["district"].is_null()).unwrap();
    assert_eq!(system["meters"], 537);
    assert_eq!(system["wh"], rows[extreme].iter().sum::<i64>());
}

#[test]
fn four_operators_are_a_committee() {
    let played = Played::generate("--meters 200 --all-behaviours --operators 4");
    played.run("--operators 4 --direct").check().assert_exact();
    assert_eq!(played.servers(0), [1, 2, 3, 4]);
}

#[test]
fn so_are_ten() {
    let played = Played::generate("--meters 170 --all-behaviours --operators 10");
    played.run("--operators 10 --batched").check().assert_exact();
    assert_eq!(played.servers(0).len(), 10);
}

#[test]
fn three_workers_give_one_list_and_one_total_even_with_one_dead() {
    let fault = "kind = 'kill'; nodes = [2]; worker = 1; at_s = 0.5";
    Played::generate("--meters 250 --all-behaviours")
        .with_faults(&[fault])
        .run("--workers 3 --batched")
        .check()
        .assert_exact();
}

#[test]
fn published_totals_pass_an_audit() {
    let running = Running::start(&town(&[("A", 60), ("B", 3)]));
    let totals: Vec<_> = running.publication(0).statements.iter().map(|statement| statement.wh()).collect();
    assert_eq!(totals, [Some(1830), None, Some(1830)]);
    expect(0, gridsum("audit --interval 0 --committee").arg(running.committee_file()));
}
