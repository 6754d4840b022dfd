//! What an anchor keeps of the lanes, and how an operator that has lost its disk goes on from that.

use crate::bench::{Bench, CUTOFF_MS};
use crate::system;
use crate::witnesses::{restore, vouch_for};
use gridsum_aggregator::message::Message;
use gridsum_aggregator::{Event, Record, Tuning};
use gridsum_protocol::Operator;
use gridsum_protocol::lane::{Batch, Body};

/// Operator 1 loses its disk, and is given its heads and these batches. Then all links work.
fn recover(bench: &mut Bench, tails: Vec<Batch>) {
    recover_with(bench, tails, |_| {});
}

fn recover_with(bench: &mut Bench, tails: Vec<Batch>, meanwhile: impl FnOnce(&mut Bench)) {
    let heads = bench.node(1).round.as_ref().expect("it is up").heads();
    bench.in_flight.clear();
    bench.node(1).spool.clear();
    restore(bench, 1, 0);
    bench.tell(1, Event::Recover(heads, tails));
    vouch_for(bench, 1);
    meanwhile(bench);
    bench.link = |_, _, _| true;
    bench.run_until(CUTOFF_MS + 3_000);
}

/// Recovers from what the anchor keeps, and returns how many readings count.
fn counted_after_recovery(bench: &mut Bench) -> u64 {
    let tails = bench.node(1).tails.clone();
    recover(bench, tails);
    assert!(bench.node(1).has_recovered);
    bench.run_until(CUTOFF_MS + 15_000);
    assert!(bench.nodes.iter().all(|node| node.evidence.is_empty()));
    system(&bench.finish()).1
}

/// Two operators are absent. No peer hears operator 1 in the last second, in which meter 50 reaches these operators.
fn with_unsent_batches(holders: &[u8]) -> Bench {
    let mut bench = Bench::new(&[51]);
    [6, 7].into_iter().for_each(|away| bench.node(away).round = None);
    bench.send_own_numbers(0..50);
    bench.run_until(CUTOFF_MS - 1_000);
    assert_eq!(bench.node(1).tails, [], "three peers have all of it");
    bench.link = |from, to, _| from != 1 && to != 1;
    let last = bench.report(50, 50);
    bench.send(&[last], holders);
    bench.run_until(CUTOFF_MS + 200);
    bench
}

#[test]
fn a_lost_log_is_recovered_though_its_end_was_anchored_and_never_sent() {
    let mut bench = with_unsent_batches(&[]);
    assert_eq!([1, 2].map(|operator| bench.progress(operator).lane_entries[0]), [51, 50]);
    assert_eq!(counted_after_recovery(&mut bench), 50);
}

#[test]
fn so_is_one_whose_last_passes_were_anchored_and_never_sent() {
    for (holders, counted) in [(&[1, 2, 3, 4, 5][..], 51), (&[1], 50)] {
        let mut bench = with_unsent_batches(holders);
        assert_eq!([1, 2].map(|operator| bench.progress(operator).lane_entries[0]), [52, 50]);
        assert_eq!(counted_after_recovery(&mut bench), counted);
    }
}

/// Operator 6's last batches reach only operator 1, so long before that loses its disk. A batch of `long_entries` is long.
fn with_a_lone_follower(long_entries: usize, before_ms: u64) -> Bench {
    let mut bench = Bench::new(&[51]).tuned(Tuning { long_entries, ..Tuning::default() });
    bench.node(7).round = None;
    bench.send_own_numbers(0..50);
    bench.run_until(1_000);
    bench.link = |from, to, _| [1, 6].contains(&from) == [1, 6].contains(&to);
    bench.send_own_numbers(50..51);
    while bench.progress(1).lane_entries[5] == 50 {
        bench.run_until(bench.now + 1);
    }
    bench.node(6).round = None;
    bench.run_until(bench.now + before_ms);
    bench
}

#[test]
fn so_is_one_that_alone_had_followed_the_last_batch_of_an_operator_that_is_now_absent() {
    assert_eq!(counted_after_recovery(&mut with_a_lone_follower(2, 0)), 51);
    assert_eq!(counted_after_recovery(&mut with_a_lone_follower(1, 1_100)), 51);
}

#[test]
fn the_anchor_is_spared_long_batches_of_other_lanes_while_peers_may_yet_report_them() {
    let mut bench = with_a_lone_follower(1, 800);
    assert!(bench.node(1).tails.iter().all(|batch| batch.author == Operator(1)));
}

/// The anchor has a batch that a clone of operator 1 signed in the same place, and has lost the real one.
#[test]
fn no_batch_is_followed_that_does_not_lead_to_an_anchored_head() {
    let mut bench = with_unsent_batches(&[1]);
    let (seat, mut tails) = (bench.node(1).seat.clone(), bench.node(1).tails.clone());
    tails[0] =
        Batch::sign(&seat.scope(0), Operator(1), tails[0].previous, Body::End, &seat.secrets.signing).0;
    let rival = Record::Followed(tails[0].clone());
    recover(&mut bench, tails);
    assert!(!bench.node(1).has_recovered && !bench.node(1).ledger.contains(&rival));
    assert_eq!(bench.progress(2).lane_entries[0], 50);
}

/// Liar 6 forks its lane after its passes. Operators 1 to `last` follow the first branch, and it may offer 1 the other again.
fn recovers_from_a_fork(last: u8, insists: bool) -> bool {
    let mut bench = Bench::new(&[51]);
    bench.node(7).round = None;
    bench.send_own_numbers(0..50);
    bench.run_until(2_000);
    let (liar, head) = (bench.node(6).seat.clone(), bench.node(6).round.take().expect("it is up").heads()[5]);
    let sign = |body| Batch::sign(&liar.scope(0), Operator(6), head, body, &liar.secrets.signing).0;
    for (body, followers) in [(Body::End, 1..=last), (Body::Booted, last + 1..=5)] {
        let message = Message::Batches(vec![sign(body)]);
        followers.for_each(|to| bench.tell(to, Event::Message(liar.me, message.clone())));
    }
    if insists {
        bench.run_until(2_500);
    }
    let tails = bench.node(1).tails.clone();
    assert_eq!(tails.iter().any(|batch| batch.author == Operator(6)), !insists);
    recover_with(&mut bench, tails, |bench| {
        let own = bench.node(6).ledger.iter().filter_map(|record| match record {
            Record::Followed(batch) if batch.author == Operator(6) => Some(batch.clone()),
            _ => None,
        });
        let offer = Message::Batches(own.chain([sign(Body::Booted)]).collect());
        insists.then(|| bench.tell(1, Event::Message(liar.me, offer)));
    });
    bench.node(1).has_recovered
}

#[test]
fn a_lost_log_is_recovered_though_peers_follow_another_branch_of_a_lane() {
    assert!(recovers_from_a_fork(1, false));
}

#[test]
#[should_panic(expected = "known issue: fork-blocks-recovery")]
fn so_is_one_whose_branch_its_peers_have_though_the_liar_offers_it_another() {
    assert!(recovers_from_a_fork(5, true), "known issue: fork-blocks-recovery");
}
