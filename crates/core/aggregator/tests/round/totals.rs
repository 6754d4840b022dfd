//! From the decision to the signed totals.

use crate::bench::{Bench, CUTOFF_MS};
use crate::system;
use gridsum_aggregator::message::{Message, PIECE_DISTRICTS};
use gridsum_aggregator::{Event, Peer, Tuning};
use gridsum_protocol::Operator;

#[test]
fn a_second_worker_sends_its_tally_to_its_lead_again_and_again_and_to_nobody_else() {
    let mut bench = Bench::of_slice(&[4], 1, 2);
    let mut times = Vec::new();
    while bench.now < CUTOFF_MS + 1_500 {
        bench.run_until(bench.now + 1);
        for (from, to, _) in bench.in_flight.iter().filter(|(.., sent)| matches!(sent, Message::Tally(_))) {
            assert_eq!((to.operator, to.slice), (from.operator, 0));
            times.extend((from.operator.0 == 1).then_some(bench.now));
        }
    }
    let gaps: Vec<_> = times.windows(2).map(|pair| pair[1] - pair[0]).collect();
    assert_eq!(gaps, [Tuning::default().retry_ms; 2]);
}

#[test]
fn a_second_worker_answers_only_its_own_lead_with_its_tally() {
    let mut bench = Bench::of_slice(&[4], 1, 2);
    bench.run_until(CUTOFF_MS + 1_000);
    for (operator, slice, expected) in [(1, 0, 1), (1, 1, 0), (2, 0, 0), (2, 1, 0)] {
        bench.in_flight.clear();
        bench.tell(1, Event::Message(Peer { operator: Operator(operator), slice }, Message::WantTally(0)));
        assert_eq!(bench.in_flight.iter().filter(|it| matches!(it.2, Message::Tally(_))).count(), expected);
    }
}

#[test]
fn a_roster_of_several_pieces_is_totalled_in_jobs_with_a_pool_that_spans_them() {
    let mut bench = Bench::new(&[vec![1; PIECE_DISTRICTS + 30], vec![50]].concat());
    let (first, end) = (PIECE_DISTRICTS - 30, PIECE_DISTRICTS + 80);
    bench.send_own_numbers(first..end);
    assert_eq!(system(&bench.finish()), (Some((first as i64..end as i64).sum()), 110));
}

#[test]
fn an_operator_that_must_take_a_lost_report_out_of_its_sums_starts_them_afresh() {
    let mut bench = Bench::new(&[51]);
    bench.send_own_numbers(0..50);
    bench.run_until(500);
    bench.link = |from, _, _| from != 7;
    bench.send(&[bench.report(50, 9)], &[7]);
    bench.run_until(CUTOFF_MS);
    bench.node(7).spool.pop_last();
    assert_eq!(system(&bench.finish()), (Some((0..50).sum()), 50));
    assert_eq!((bench.counters(7).unreadable, bench.counters(7).corrections), (1, 50));
}
