//! When a report that a peer mentions is asked for.

use crate::bench::{Bench, CUTOFF_MS};
use gridsum_aggregator::Event;
use gridsum_aggregator::message::Message;

/// The fewest meters that are more than a lull.
const CROWD: usize = 16;

/// Operator 1 lacks meter 0's report, and from `start_ms` to `end_ms` gets crowds of others, each `lag_ms` old.
/// Returns when it has fetched the report.
fn fetched_at(start_ms: u64, end_ms: u64, lag_ms: u64) -> u64 {
    let mut bench = Bench::new(&[200]);
    // With no others, no decision shuts the door.
    bench.link = |from, to, _| from <= 2 && to <= 2;
    let mut crowds = (1..200).step_by(CROWD);
    bench.run_until(start_ms);
    bench.send(&[bench.report(0, 1)], &[2]);
    while bench.counters(1).fetched == 0 {
        assert!(bench.now < 30_000, "it is never fetched");
        if bench.now <= end_ms && bench.now.is_multiple_of(500) {
            let first = crowds.next().expect("there are enough meters");
            let crowd: Vec<_> = (first..first + CROWD).map(|meter| bench.report(meter, 1)).collect();
            bench.deliver(&crowd, &[1], bench.now - lag_ms);
        }
        bench.run_until(bench.now + 1);
    }
    bench.now
}

#[test]
fn nothing_is_fetched_while_the_nodes_own_link_is_behind_and_fetching_then_resumes() {
    let (prompt, behind) = (fetched_at(2_000, 5_000, 0), fetched_at(2_000, 5_000, 2_000));
    assert!((3_000..3_500).contains(&prompt), "{prompt}");
    // With 88 of the 200 meters missing, the link may just be stalling for 3.5 s.
    assert!((8_500..9_000).contains(&behind), "{behind}");
}

#[test]
fn a_node_whose_link_is_behind_waits_that_long_before_it_asks_for_a_lane() {
    const LAG_MS: u64 = 3_000;
    let mut bench = Bench::new(&[200]);
    bench.link = |from, to, message| {
        from <= 2 && to <= 2 && !matches!(message, Message::Pull { .. } | Message::Ids { .. })
    };
    let reports: Vec<_> = (0..9 * CROWD).map(|meter| bench.report(meter, 1)).collect();
    bench.run_until(LAG_MS);
    bench.send(&reports[..CROWD], &[2]);
    for crowd in reports[CROWD..].chunks(CROWD) {
        bench.deliver(crowd, &[1], bench.now - LAG_MS);
        bench.run_until(bench.now + 500);
    }
    assert_eq!(bench.counters(1).pulls, 1);
    // Once nothing more comes, it asks every half second.
    bench.run_until(bench.now + 6_000);
    assert!(bench.counters(1).pulls >= 5);
}

#[test]
fn a_node_that_fetched_everything_first_learns_from_the_copies_that_its_link_is_behind() {
    let mut bench = Bench::new(&[200]);
    bench.link = |from, to, _| from <= 2 && to <= 2;
    let reports: Vec<_> = (0..4 * CROWD).map(|meter| bench.report(meter, 1)).collect();
    bench.send(&reports, &[2]);
    bench.run_until(CUTOFF_MS);
    assert_eq!(bench.counters(1).fetched, reports.len() as u64);
    bench.deliver(&reports, &[1], 0);
    bench.run_until(CUTOFF_MS + 2_000);
    bench.deliver(&[bench.report(199, 1)], &[1], 0);
    bench.run_until(CUTOFF_MS + 2_200);
    assert_eq!(bench.counters(1).admitted, 1, "the door is still open");
}

#[test]
fn a_link_whose_replies_all_come_late_is_given_longer() {
    const REPLY_MS: u64 = 5_000;
    let mut bench = Bench::new(&[1]);
    bench.link = |from, to, _| from <= 2 && to <= 2;
    bench.run_until(CUTOFF_MS);
    bench.send(&[bench.report(0, 1)], &[2]);
    let (mut delayed, mut asked) = (Vec::new(), 0);
    while bench.counters(1).fetched == 0 {
        assert!(bench.now < 60_000, "{asked} replies all came too late");
        bench.run_until(bench.now + 1);
        for (from, to, message) in std::mem::take(&mut bench.in_flight) {
            if matches!(message, Message::Reports { .. }) {
                asked += 1;
                delayed.push((bench.now + REPLY_MS, Event::Message(from, message)));
            } else {
                bench.in_flight.push_back((from, to, message));
            }
        }
        let now = bench.now;
        delayed.extract_if(.., |(due, _)| *due <= now).for_each(|(_, reply)| bench.tell(1, reply));
    }
    // Two are given up on before the first reply shows how slow the link is.
    assert_eq!(asked, 3);
}
