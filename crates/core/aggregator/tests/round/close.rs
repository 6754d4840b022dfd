//! How long operator 7 can hold up the totals by lying.

use crate::bench::{Bench, CUTOFF_MS};
use gridsum_aggregator::Event;
use gridsum_aggregator::message::Message;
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
