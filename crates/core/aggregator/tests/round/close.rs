//! How long operator 7 can hold up the totals by lying, and how long it is waited for when it is honest.

use crate::bench::{ALL, Bench, CUTOFF_MS};
use gridsum_aggregator::Event;
use gridsum_aggregator::message::Message;
use gridsum_protocol::Operator;
use gridsum_protocol::lane::Proposal;

/// Operator 7 alone gets so many reports, and says from the cutoff on that it is done. Returns how long after the cutoff
/// operator 1 has the totals.
fn close_ms(lone: usize, link: fn(u8, u8, &Message) -> bool) -> u64 {
    let mut bench = Bench::new(&[50 + lone]);
    bench.link = link;
    bench.send_own_numbers(0..50);
    bench.run_until(CUTOFF_MS - 1_000);
    bench.send(&Vec::from_iter((50..50 + lone).map(|meter| bench.report(meter, 1))), &[7]);
    bench.run_until(CUTOFF_MS);
    while bench.node(1).totals.is_none() {
        assert!(bench.now < CUTOFF_MS + 60_000, "the totals are overdue");
        for (from, _, message) in &mut bench.in_flight {
            if let Message::Status(status) = message {
                status.checking &= from.operator.0 != 7;
            }
        }
        bench.run_until(bench.now + 1);
    }
    assert_eq!(bench.node(1).totals.as_ref().expect("it has them").statements[0].counted, 50);
    bench.now - CUTOFF_MS
}

#[test]
fn a_liar_that_keeps_the_ids_of_a_batch_to_itself_costs_a_moment() {
    let took_ms =
        close_ms(600, |from, _, it| from != 7 || !matches!(it, Message::Ids { .. } | Message::Run { .. }));
    assert!(took_ms <= 600, "{took_ms} ms");
}

#[test]
fn so_does_one_that_passes_a_report_and_never_serves_it() {
    let took_ms = close_ms(1, |from, _, it| from != 7 || !matches!(it, Message::Reports { .. }));
    assert!(took_ms <= 600, "{took_ms} ms");
}

#[test]
fn one_that_has_sent_what_no_honest_operator_would_is_not_believed_that_it_is_checking() {
    let mut bench = Bench::new(&[50]);
    bench.node(7).is_busy = true;
    bench.send_own_numbers(0..50);
    let (liar, junk) = (bench.node(7).seat.me, Proposal { seals: Vec::new(), amendment: None });
    (1..=6).for_each(|to| bench.tell(to, Event::Message(liar, Message::Proposal(junk.clone()))));
    bench.run_until(CUTOFF_MS + 300);
    assert!(bench.nodes[..6].iter().all(|node| node.totals.is_some() && node.refused_leaders == [7]));
}

/// Whether a report counts that reaches only operator 7, just before the cutoff. `delay_ms` is the time from one operator to
/// another. Each of `deaths` is an operator and how long after the cutoff it is killed. What it has sent and has not yet
/// arrived is then lost.
fn does_lone_report_count(delay_ms: impl Fn(u8, u8) -> u64, deaths: &[(u8, u64)]) -> bool {
    let (mut bench, mut on_the_way) = (Bench::new(&[51]), Vec::new());
    bench.send_own_numbers(0..50);
    while bench.node(7).totals.is_none() {
        let now = bench.now;
        assert!(now < CUTOFF_MS + 60_000, "the totals are overdue");
        if now == CUTOFF_MS - 20 {
            bench.send(&[bench.report(50, 1)], &[7]);
        }
        let sent = bench.in_flight.drain(..);
        on_the_way.extend(sent.map(|it| (now + delay_ms(it.0.operator.0, it.1.operator.0), it)));
        for &(dying, _) in deaths.iter().filter(|(_, ms)| CUTOFF_MS + ms == now) {
            bench.node(dying).round = None;
            (bench.node(dying).voting, bench.node(dying).approved) = (false, false);
            on_the_way.retain(|(_, (from, ..))| from.operator.0 != dying);
            let dead =
                deaths.iter().filter(|(_, ms)| CUTOFF_MS + ms <= now).map(|it| Operator(it.0)).collect();
            ALL.iter().for_each(|&to| bench.tell(to, Event::HungUp(dead)));
        }
        bench.in_flight.extend(on_the_way.extract_if(.., |(due, _)| *due <= now).map(|(_, sent)| sent));
        bench.run_until(now + 1);
    }
    bench.node(7).totals.as_ref().expect("it has them").statements[0].counted == 51
}

/// Operators 5 and 6 are far from all, and 4 is near only to the holder. So the holder has a certificate that nobody else has.
#[test]
fn a_lone_report_counts_though_its_fifth_passer_dies_having_told_only_the_holder() {
    let delay_ms = |from: u8, to: u8| match (from.min(to), from.max(to)) {
        (1..=4, 7) => 140,
        (_, 1..=3) => 0,
        _ => 480,
    };
    let lost = (600..900).step_by(40).filter(|&ms| !does_lone_report_count(delay_ms, &[(4, ms)]));
    assert_eq!(Vec::from_iter(lost), [0; 0]);
}
