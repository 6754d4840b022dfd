//! What is stored, when that ends, and what a copy is good for before its signature is checked.

use crate::bench::{ALL, Bench, CUTOFF_MS};
use gridsum_aggregator::message::Message;
use gridsum_aggregator::{Arrival, Event, Phase, Relaying};
use gridsum_protocol::answer::{Answer, Notice, Verdict};
use gridsum_protocol::lane::Entry;
use gridsum_protocol::report::Report;

/// What a hacked meter can send under a good ticket.
fn unsigned(bench: &Bench, meter: usize) -> Report {
    spoil(&bench.report(meter, 1), 1)
}

fn spoil(report: &Report, bits: u8) -> Report {
    let mut bytes = report.bytes().to_vec();
    *bytes.last_mut().expect("it has a signature") ^= bits;
    Report::decode(bytes.into()).expect("only the signature is wrong")
}

fn phase(bench: &mut Bench, operator: u8) -> Phase {
    bench.node(operator).round.as_ref().expect("it is up").progress().phase
}

#[test]
fn a_meter_has_one_place_however_many_reports_it_sends() {
    let mut bench = Bench::new(&[1]);
    let junk: Vec<Report> = (0..20).map(|wh| bench.report(0, wh)).collect();
    bench.send(&junk[..10], ALL);
    junk[10..].chunks(1).for_each(|report| bench.send(report, ALL));
    bench.run_until(2_000);
    assert_eq!((bench.counters(1).admitted, bench.counters(1).fetched), (1, 0));
    assert_eq!(
        (bench.verdicts(&junk[0], Verdict::Saved), bench.verdicts(&junk[19], Verdict::Conflict)),
        (7, 7)
    );
}

#[test]
fn a_relay_passes_its_report_only_after_a_peer_has_or_else_in_time_for_the_close() {
    let mut bench = Bench::new(&[2]);
    let reports = [bench.report(0, 1), bench.report(1, 1)];
    let arrivals =
        bench.arrivals(&reports, 0).into_iter().map(|it| Arrival { relaying: Some(Relaying::Begun), ..it });
    bench.tell(1, Event::Arrived(arrivals.collect(), 0));
    bench.run_until(400);
    assert_eq!(bench.progress(1).lane_entries[0], 0);

    bench.send(&reports[..1], &ALL[1..]);
    bench.run_until(900);
    assert_eq!((bench.progress(1).lane_entries[0], bench.verdicts(&reports[0], Verdict::Saved)), (1, 7));
    bench.finish();
    assert_eq!(bench.verdicts(&reports[1], Verdict::Saved), 1, "no peer was sent it, so they fetched it");
}

#[test]
fn a_relay_waits_for_no_peer_once_it_has_stopped_sending_them_the_report() {
    let mut bench = Bench::new(&[1]);
    let reports = [bench.report(0, 1)];
    let arrival = Arrival { relaying: Some(Relaying::Begun), ..bench.arrivals(&reports, 0).remove(0) };
    let from_liar = Arrival { report: None, waits: true, relaying: Some(Relaying::Overtaken), ..arrival };
    bench.tell(1, Event::Arrived(vec![arrival].into(), 0));
    bench.run_until(400);
    assert_eq!(bench.progress(1).lane_entries[0], 0);
    bench.tell(1, Event::Arrived(vec![from_liar].into(), 0));
    bench.run_until(900);
    assert_eq!(bench.progress(1).lane_entries[0], 1);
}

#[test]
fn of_a_hacked_meters_flood_one_copy_is_checked() {
    let mut bench = Bench::new(&[1]);
    let report = bench.report(0, 1);
    let flood: Vec<_> = (1..=250).map(|bits| spoil(&report, bits)).collect();
    while bench.now < 1_000 {
        bench.send(&flood, &[1]);
        bench.run_until(bench.now + 1);
    }
    bench.run_until(CUTOFF_MS);
    assert_eq!((bench.counters(1).admitted, bench.counters(1).forged), (1, 1));
}

#[test]
fn admission_ends_at_the_cutoff_however_much_is_still_coming() {
    let mut bench = Bench::new(&[400]);
    let reports: Vec<_> = (0..400).map(|meter| bench.report(meter, 1)).collect();
    bench.run_until(CUTOFF_MS - 180);
    for crowd in reports.chunks(20) {
        bench.send(crowd, ALL);
        bench.run_until(bench.now + 1);
        assert_eq!(phase(&mut bench, 1) == Phase::Collecting, bench.now <= CUTOFF_MS);
    }
    assert_eq!(bench.finish().statements[0].wh(), Some(200));
    assert!(reports[200..].iter().all(|report| bench.verdicts(report, Verdict::Late) == 7));
}

#[test]
fn what_reached_a_busy_machine_by_the_cutoff_is_counted() {
    let mut bench = Bench::new(&[50]);
    let reports: Vec<_> = (0..50).map(|meter| bench.report(meter, 1)).collect();
    // Four others end their lanes meanwhile.
    (1..=3).for_each(|operator| bench.node(operator).unread_ms = 2_000);
    bench.run_until(CUTOFF_MS + 1_900);
    bench.deliver(&reports, &[1, 2, 3], CUTOFF_MS);
    assert_eq!(bench.finish().statements[0].wh(), Some(50));
}

#[test]
fn an_unsigned_copy_supports_no_conflict_and_is_served_to_nobody() {
    let mut bench = Bench::new(&[50]);
    let junk = unsigned(&bench, 49);
    bench.link = |_, _, message| {
        assert!(!matches!(message, Message::Reports { request: 99, reports } if !reports.is_empty()));
        true
    };
    bench.send(std::slice::from_ref(&junk), &[1, 2, 3, 4]);
    for _ in 0..10 {
        let (peer, entries) = (bench.node(7).seat.me, vec![Entry { slot: 49, id: junk.id() }]);
        bench.tell(1, Event::Message(peer, Message::Fetch { request: 99, entries }));
        bench.run_until(bench.now + 1);
    }
    // The junk has the meter's place at four operators, which does not keep out what the other lanes mention.
    let reports = bench.send_own_numbers(0..50);
    assert_eq!(bench.finish().statements[0].wh(), Some((0..50).sum()));
    assert_eq!(bench.verdicts(&reports[49], Verdict::Saved), 7);
    assert_eq!(bench.node(1).answers[&junk.id()], Answer::Notice(Notice::BadSignature));
    assert!(bench.nodes.iter().all(|node| node.evidence.is_empty()));
}

#[test]
fn an_unsigned_copy_is_no_more_believed_after_a_restart() {
    let mut bench = Bench::new(&[50]);
    bench.send(&[unsigned(&bench, 49)], ALL);
    bench.send_own_numbers(0..49);
    ALL.iter().for_each(|&operator| bench.restart(operator));
    assert_eq!(bench.finish().statements[0].counted, 49);
}

#[test]
fn a_meter_with_a_report_for_each_operator_costs_each_one_fetch() {
    let mut bench = Bench::new(&[51]);
    bench.send_own_numbers(0..50);
    ALL.iter().for_each(|&operator| bench.send(&[bench.report(50, operator.into())], &[operator]));
    assert_eq!(bench.finish().statements[0].counted, 50);
    assert!(ALL.iter().all(|&operator| bench.counters(operator).fetched == 1));
}

#[test]
fn a_late_copy_is_taken_only_in_place_of_a_fetch() {
    let mut bench = Bench::new(&[2]);
    bench.link = |_, _, message| !matches!(message, Message::Reports { .. });
    let reports = [bench.report(0, 1), bench.report(1, 1)];
    bench.send(&reports[..1], &[2, 3, 4]);
    bench.run_until(CUTOFF_MS + 100);
    bench.send(&reports, ALL);
    bench.finish();
    assert_eq!(bench.counters(1).admitted, 1);
    assert_eq!(
        (bench.verdicts(&reports[0], Verdict::Saved), bench.verdicts(&reports[1], Verdict::Late)),
        (7, 7)
    );
}

#[test]
fn a_poll_is_answered_at_once_with_what_is_known() {
    let mut bench = Bench::new(&[2]);
    let (report, other) = (bench.report(0, 1), bench.report(1, 1));
    assert_eq!(bench.poll(&report, 1), Answer::Notice(Notice::Missing));
    bench.send(std::slice::from_ref(&report), ALL);
    assert_eq!(bench.poll(&report, 1), Answer::Notice(Notice::Pending));
    bench.run_until(CUTOFF_MS + 20);
    assert_eq!(bench.poll(&report, 1), Answer::Verdict(Verdict::Saved));
    bench.finish();
    assert_eq!(bench.poll(&other, 1), Answer::Verdict(Verdict::Late));
}

#[test]
fn a_busy_machine_asks_for_no_report_that_would_be_late() {
    let mut bench = Bench::new(&[1]);
    bench.node(1).unread_ms = 2_000;
    bench.link = |_, _, _| false;
    bench.run_until(CUTOFF_MS + 20);
    assert_eq!(bench.poll(&bench.report(0, 1), 1), Answer::Notice(Notice::Pending));
}
