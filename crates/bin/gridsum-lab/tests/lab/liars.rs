//! Two colluders follow each strategy, and cost no right answer. They are the first two leaders of interval 0.

use crate::played::Played;
use crate::support::{Running, gridsum, town};
use gridsum_fixtures::process::expect;
use gridsum_lab::scenario::{Behaviour, Row, Script};
use serde_json::Value;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

fn withstands(strategy: &str, intervals: u64) {
    let played =
        Played::generate(&format!("--meters 300 --hostile 0.04 --dying 0.03 --intervals {intervals}"))
            .with_faults(&[&format!("kind = 'lie'; strategy = '{strategy}'; nodes = [4, 6]; at_s = -0.5")]);
    played.run("--batched").check().assert_exact();
    played.assert_lies_were_heard();
    for honest in [1, 2, 3, 5, 7] {
        let log = played.text(&format!("record/logs/node-{honest}-0.log"));
        assert!(!log.contains("panicked"), "{log}");
        let mut accusations = log.lines().filter(|line| line.contains("broke the protocol"));
        assert!(accusations.all(|line| line.contains("operator=4") || line.contains("operator=6")), "{log}");
    }
}

#[test]
fn equivocate() {
    withstands("equivocate", 3);
}

#[test]
fn bad_sums() {
    withstands("bad-sums", 2);
}

#[test]
fn ack_and_drop() {
    withstands("ack-and-drop", 1);
}

#[test]
fn censor() {
    withstands("censor", 1);
}

#[test]
fn phantom() {
    withstands("phantom", 1);
}

#[test]
fn probe() {
    withstands("probe", 1);
}

#[test]
fn stall() {
    withstands("stall", 1);
}

#[test]
fn flood() {
    withstands("flood", 1);
}

#[test]
fn burn() {
    withstands("burn", 1);
}

#[test]
fn shun() {
    withstands("shun", 2);
}

#[test]
fn all() {
    withstands("all", 1);
}

#[test]
fn each_offence_leaves_evidence_that_an_audit_confirms_and_that_names_only_culprits() {
    let lie = |rest: &str| format!("kind = 'lie', nodes = [4, 6], {rest}").parse().unwrap();
    let faults = vec![
        lie("strategy = 'equivocate', at_s = -0.5, until_s = 5"),
        lie("strategy = 'bad-sums', at_s = 5"),
    ];
    let mut scenario = town(&[("A", 60), ("B", 60)]);
    scenario.script = Script::new(4.0, 3.0, 2, faults).unwrap();
    let again: Vec<_> = scenario.rows.iter().map(|row| Row { interval: 1, ..*row }).collect();
    scenario.rows.extend(again);
    scenario.rows[8].behaviour = "conflict:135:77".parse::<Behaviour>().unwrap();
    let running = Running::start(&scenario);

    let kinds = ["fork", "bad_sums", "two_roots", "false_root"];
    let by_liars = kinds.iter().flat_map(|kind| [4, 6].map(|liar| format!("{kind} by operator {liar}")));
    let expected: BTreeSet<_> = by_liars.chain(["two_readings by meter 9".into()]).collect();
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        let proved: BTreeSet<_> = (0..2).flat_map(|interval| offences(&running, interval)).collect();
        assert!(proved.is_subset(&expected) && Instant::now() < deadline, "{proved:?}");
        if proved == expected {
            break;
        }
        std::thread::sleep(Duration::from_millis(300));
    }
}

/// What `gridsum audit` upholds, of the evidence that the operators serve.
fn offences(running: &Running, interval: u64) -> Vec<String> {
    running.publication(interval);
    let mut audit = gridsum(&format!("audit --json --interval {interval} --committee"));
    let conclusion: Value = serde_json::from_str(&expect(0, audit.arg(running.committee_file()))).unwrap();
    let text = |value: &Value| value.as_str().unwrap().to_owned();
    let offence = |offence: &Value| format!("{} by {}", text(&offence["kind"]), text(&offence["accused"]));
    conclusion["evidence"].as_array().unwrap().iter().map(offence).collect()
}
