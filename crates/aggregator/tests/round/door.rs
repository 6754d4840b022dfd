//! A gateway cannot tell forgeries from readings. Every reading here is sent only once.

use crate::bench::{ALL, Bench};
use gridsum_protocol::report::Report;

const METERS: usize = 400;

fn forgeries(bench: &Bench, count: usize) -> Vec<Report> {
    let mut bytes = bench.report(0, 1).bytes().to_vec();
    *bytes.last_mut().expect("it has a proof") ^= 1;
    vec![Report::decode(bytes.into()).expect("only the signature is wrong"); count]
}

fn readings(bench: &Bench) -> Vec<Report> {
    (1..=METERS).map(|meter| bench.report(meter, 1)).collect()
}

#[test]
fn a_gateway_that_relayed_forgeries_loses_no_reading_of_its_burst() {
    for pause_ms in [0, 1_000] {
        let mut bench = Bench::new(&[METERS + 1]);
        bench.send(&forgeries(&bench, 5_000), ALL);
        bench.run_until(pause_ms);
        bench.send(&readings(&bench), ALL);
        assert_eq!(bench.finish().statements[0].wh(), Some(METERS as i64), "after {pause_ms} ms");
    }
}

#[test]
fn readings_that_are_queued_among_forgeries_are_found() {
    let mut bench = Bench::new(&[METERS + 1]);
    bench.send(&[forgeries(&bench, 9_000), readings(&bench), forgeries(&bench, 500)].concat(), ALL);
    assert_eq!(bench.finish().statements[0].wh(), Some(METERS as i64));
}

#[test]
fn little_of_a_flood_is_checked() {
    let mut bench = Bench::new(&[1]);
    let flood = forgeries(&bench, 5_000);
    while bench.now < 1_000 {
        bench.send(&flood, &[1]);
        bench.run_until(bench.now + 1);
    }
    // Two jobs to suspect each of the sender's two flows, and then ten samples a second.
    let checked = bench.counters(1).forged;
    assert!(checked <= 4 * 2048 + 12 * 128, "{checked} of 250,000");
}
