//! The reports of `docs/vectors/refused.json`, before real rounds of the vectors' committee.

use crate::bench::{ALL, Bench};
use gridsum_aggregator::{Round, Seat, Tuning};
use gridsum_protocol::Threshold;
use gridsum_protocol::answer::{Answer, Notice, Verdict};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::report::Report;
use gridsum_protocol::roster::Roster;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use serde_json::Value;
use std::sync::Arc;

#[test]
fn each_refused_report_of_the_vectors_gets_the_answer_that_the_wire_format_gives() {
    let reports = vector("refused");
    assert_eq!(answers(&reports["accepted"]), [Answer::Verdict(Verdict::Saved); 7]);
    for case in reports["refused"].as_array().expect("it is a list") {
        let expected = match case["check"].as_str().expect("it is text") {
            "format" => Answer::Notice(Notice::Malformed),
            "interval" => Answer::Notice(Notice::WrongInterval),
            "epoch" => Answer::Notice(Notice::WrongEpoch),
            "meter" => Answer::Notice(Notice::UnknownMeter),
            "class" => Answer::Notice(Notice::WrongClass),
            "signature" => Answer::Notice(Notice::BadSignature),
            _ => Answer::Verdict(Verdict::Invalid),
        };
        // Only three operators check a report at once, and three rejections are final.
        let answers = answers(&case["bytes"]);
        assert!(
            answers.len() >= 3 && answers.iter().all(|it| *it == expected),
            "{}: {answers:?}",
            case["fault"]
        );
    }
}

/// What operators say before the cutoff. A node decodes and screens a report before its round sees it.
fn answers(bytes: &Value) -> Vec<Answer> {
    let mut bench = bench();
    let screened = Report::decode(unhex(bytes).into())
        .or(Err(Notice::Malformed))
        .and_then(|report| bench.node(1).seat.screen(0, report.header()).map(|_| report));
    let report = match screened {
        Ok(report) => report,
        Err(notice) => return vec![Answer::Notice(notice); ALL.len()],
    };
    bench.send(std::slice::from_ref(&report), ALL);
    bench.run_until(500);
    bench.nodes.iter().filter_map(|node| node.answers.get(&report.id()).copied()).collect()
}

/// The vectors' committee has its keys from this seed.
fn bench() -> Bench {
    let (mut bench, mut rng) = (Bench::new(&[1]), ChaCha20Rng::seed_from_u64(7));
    let roster = Roster::decode(&unhex(&vector("roster")["bytes"])).expect("the roster is sound");
    let threshold = Threshold::new(7).expect("seven is supported");
    let mut rehearsal = Rehearsal::new(threshold, 1, roster.digest(), |_, _| Default::default(), &mut rng);
    rehearsal.terms.schedule = *bench.committee.schedule();
    bench.committee = rehearsal.sign().expect("the terms are sound");
    assert_eq!(bench.committee.keyset().to_string(), vector("committee")["keyset"]);
    for (node, secrets) in bench.nodes.iter_mut().zip(rehearsal.operators) {
        node.seat = Arc::new(Seat::new(bench.committee.clone(), &roster, secrets, 0).expect("a member"));
        node.round = Some(Round::new(node.seat.clone(), 0, false, Tuning::default(), &mut rng));
    }
    bench
}

fn vector(name: &str) -> Value {
    let path = format!("{}/../../../docs/vectors/{name}.json", env!("CARGO_MANIFEST_DIR"));
    serde_json::from_slice(&std::fs::read(path).expect("the vector exists")).expect("it is JSON")
}

fn unhex(text: &Value) -> Vec<u8> {
    hex::decode(text.as_str().expect("it is text")).expect("it is hex")
}
