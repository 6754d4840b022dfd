//! An operator loses a report that it has passed, and what a liar can do by saying that it has.

use crate::bench::{Bench, CUTOFF_MS};
use crate::system;
use gridsum_aggregator::message::Message;
use gridsum_aggregator::{Event, Phase, Record};
use gridsum_protocol::answer::{Answer, Verdict};
use gridsum_protocol::lane::{Batch, Body, Entry, Head};
use gridsum_protocol::report::Report;
use gridsum_protocol::{Operator, ReportId};

/// By now a report that is gone has been declared lost.
const DECLARED_MS: u64 = CUTOFF_MS + 8_000;

/// Operators 6 and 7 are away, and 50 readings are saved. All have heard operator 1 pass meter 50's report, and
/// nobody else has that report yet.
pub fn with_a_sole_copy() -> (Bench, Report) {
    let mut bench = Bench::new(&[51]);
    [6, 7].into_iter().for_each(|away| bench.node(away).round = None);
    let saved = bench.send_own_numbers(0..50);
    bench.run_until(2_000);
    assert!(saved.iter().all(|report| bench.verdicts(report, Verdict::Saved) == 5));
    let sole = bench.report(50, 1_000);
    bench.link = |_, _, message| !matches!(message, Message::Fetch { .. });
    bench.send(std::slice::from_ref(&sole), &[1]);
    bench.run_until(CUTOFF_MS - 100);
    assert_eq!(bench.progress(2).lane_entries[0], 51, "the pass has left operator 1");
    bench.link = |_, _, _| true;
    (bench, sole)
}

pub fn wipe(bench: &mut Bench, operator: u8) {
    bench.node(operator).ledger.clear();
    bench.node(operator).spool.clear();
    bench.restart(operator);
}

#[test]
fn an_operator_that_lost_the_only_copy_of_a_report_says_so_and_the_interval_closes() {
    let (mut bench, sole) = with_a_sole_copy();
    wipe(&mut bench, 1);
    bench.run_until(CUTOFF_MS + 4_000);
    assert!((1..=5).all(|operator| bench.progress(operator).phase == Phase::Settling), "the loss stalls all");
    bench.run_until(DECLARED_MS);
    assert_eq!(system(&bench.finish()), (Some((0..50).sum()), 50));
    assert_eq!(bench.counters(1).declared_lost, 1, "the other 50 were fetched again");
    assert_eq!(bench.poll(&sole, 2), Answer::Verdict(Verdict::Late));
    assert!(bench.nodes.iter().all(|node| node.evidence.is_empty() && node.refused_leaders.is_empty()));
}

#[test]
fn a_report_that_has_rotted_on_disk_is_declared_lost_once_however_often_its_passer_restarts() {
    let (mut bench, _) = with_a_sole_copy();
    bench.node(1).spool.pop_last();
    // Without seals from the others, the round goes on for as long as the test needs.
    bench.link = |from, _, message| from != 1 || matches!(message, Message::Status(_));
    bench.run_until(DECLARED_MS);
    bench.restart(1);
    bench.run_until(2 * DECLARED_MS);
    let is_loss = |it: &&Record| matches!(it, Record::Followed(Batch { body: Body::Lost(_), .. }));
    assert_eq!(bench.node(1).ledger.iter().filter(is_loss).count(), 1);
    bench.link = |_, _, _| true;
    assert_eq!(system(&bench.finish()), (Some((0..50).sum()), 50));
}

#[test]
fn a_report_that_a_peer_is_slow_to_give_back_is_not_declared_lost() {
    let (mut bench, sole) = with_a_sole_copy();
    bench.send(std::slice::from_ref(&sole), &[2]);
    bench.link = |_, _, message| !matches!(message, Message::Fetch { .. });
    wipe(&mut bench, 1);
    bench.run_until(CUTOFF_MS + 2_000);
    bench.link = |_, _, _| true;
    assert_eq!(system(&bench.finish()), (Some((0..50).sum::<i64>() + 1_000), 51));
    assert_eq!(bench.counters(1).declared_lost, 0);
}

/// Meter 50 signs two reports. Only operator 1's lane mentions the first, but its peers have fetched it.
#[test]
fn a_lost_report_is_fetched_from_the_peers_that_passed_its_rival() {
    let (mut bench, _) = with_a_sole_copy();
    let rival = bench.report(50, 2_000);
    bench.send(std::slice::from_ref(&rival), &[2, 3, 4, 5]);
    bench.link = |from, _, message| from != 1 || !matches!(message, Message::Fetch { .. });
    bench.run_until(DECLARED_MS);
    assert_eq!([1, 2].map(|operator| bench.progress(operator).phase), [Phase::Settling, Phase::Sealed]);
    wipe(&mut bench, 1);
    bench.link = |_, _, _| true;
    bench.run_until(2 * DECLARED_MS);
    assert_eq!(system(&bench.finish()), (Some((0..50).sum()), 50));
}

/// Meter 50 signs four reports. Operator 1 holds two that no live peer has, and so has not fetched the two that they pass.
#[test]
fn an_operator_that_loses_both_sides_of_a_conflict_fetches_the_rivals_that_it_had_passed_over() {
    let mut bench = Bench::new(&[51]);
    bench.node(7).round = None;
    bench.send_own_numbers(0..49);
    bench.run_until(300);
    bench.link = |from, to, _| [1, 6].contains(&from) == [1, 6].contains(&to);
    // Their lanes cannot settle beyond this report until operator 1 has passed it too.
    let earlier = bench.report(49, 49);
    bench.send(&[earlier], &[2, 3, 4, 5]);
    for (wh, holders) in [(1, &[1][..]), (2, &[6]), (3, &[2, 3]), (4, &[4, 5])] {
        let report = bench.report(50, wh);
        bench.send(&[report], holders);
    }
    bench.run_until(CUTOFF_MS + 500);
    bench.node(6).round = None;
    bench.link = |from, _, message| from != 1 || !matches!(message, Message::Fetch { .. });
    bench.run_until(CUTOFF_MS + 1_500);
    assert_eq!([1, 2].map(|operator| bench.counters(operator).conflicts), [1; 2]);
    bench.node(1).spool.clear();
    bench.restart(1);
    bench.link = |_, _, _| true;
    // Its jobs find the loss only after it has looked at what it lacks.
    bench.node(1).is_busy = true;
    bench.run_until(CUTOFF_MS + 1_520);
    bench.node(1).is_busy = false;
    bench.run_until(2 * DECLARED_MS);
    assert_eq!(system(&bench.finish()), (Some((0..50).sum()), 50));
}

/// Operator 1's pass is one of only five, so the reading would not count if declaring the loss withdrew it.
#[test]
fn a_pass_still_counts_after_its_report_was_declared_lost() {
    let (mut bench, sole) = with_a_sole_copy();
    bench.send(std::slice::from_ref(&sole), &[2]);
    bench.link = |_, _, message| !matches!(message, Message::Fetch { .. });
    wipe(&mut bench, 1);
    bench.run_until(DECLARED_MS);
    assert_eq!(bench.counters(1).declared_lost, 1);
    bench.link = |_, _, _| true;
    assert_eq!(system(&bench.finish()), (Some((0..50).sum::<i64>() + 1_000), 51));
}

/// The liars are 6 and 7. Of the three honest operators that the report reached, two are not heard for a long time.
#[test]
fn liars_that_declare_a_report_lost_cannot_drop_it_once_it_has_reached_three_honest_operators() {
    let mut bench = Bench::new(&[51]);
    [6, 7].into_iter().for_each(|liar| bench.node(liar).round = None);
    bench.send_own_numbers(0..50);
    bench.run_until(2_000);
    let victim = bench.report(50, 1_000);
    bench.link = |from, _, _| from > 2;
    bench.send(std::slice::from_ref(&victim), &[1, 2, 3]);
    // The others lack a certificate, since only three honest operators are heard and the liars pass something else.
    for liar in [6, 7] {
        let lane = [pass(Entry { slot: 50, id: ReportId([liar; 32]) }), Body::End, Body::Lost(vec![50])];
        assert_eq!(hand_to_all(&mut bench, liar, lane), 3);
    }
    bench.run_until(DECLARED_MS);
    assert!((3..=5).all(|operator| bench.progress(operator).phase == Phase::Settling));
    assert!(!bench.progress(4).waiting_for.contains(Operator(6)), "a liar has settled its own lane");
    bench.link = |_, _, _| true;
    assert_eq!(system(&bench.finish()), (Some((0..50).sum::<i64>() + 1_000), 51));
}

#[test]
fn a_loss_settles_no_other_lanes_pass_of_the_same_report() {
    let (mut bench, sole) = with_a_sole_copy();
    bench.link = |_, _, message| !matches!(message, Message::Fetch { .. });
    let lane = [pass(Entry { slot: 50, id: sole.id() }), Body::Lost(vec![50])];
    assert_eq!(hand_to_all(&mut bench, 7, lane), 2);
    bench.run_until(CUTOFF_MS + 1_000);
    assert_eq!(Vec::from_iter(bench.progress(2).waiting_for.iter()), [1, 6, 7].map(Operator));
}

#[test]
fn a_lane_that_declares_a_loss_twice_or_without_a_pass_is_followed_no_further() {
    for (slots, followed) in [(vec![0], 3), (vec![0, 0], 2), (vec![1], 2), (vec![2], 1)] {
        let mut bench = Bench::new(&[2]);
        bench.node(7).round = None;
        let lane = [pass(Entry { slot: 0, id: ReportId([1; 32]) }), Body::Lost(slots), Body::End];
        assert_eq!(hand_to_all(&mut bench, 7, lane), followed);
    }
}

fn pass(entry: Entry) -> Body {
    Body::Attested { passes: vec![entry], fails: Vec::new() }
}

/// Hands operators 1 to 5 a liar's lane from its start, and returns how many of its batches operator 1 follows.
fn hand_to_all(bench: &mut Bench, liar: u8, bodies: impl IntoIterator<Item = Body>) -> usize {
    let (seat, mut head) = (bench.node(liar).seat.clone(), Head::default());
    for body in bodies {
        let batch;
        (batch, head) = Batch::sign(&seat.scope(0), Operator(liar), head, body, &seat.secrets.signing);
        (1..=5).for_each(|to| bench.tell(to, Event::Message(seat.me, Message::Batches(vec![batch.clone()]))));
    }
    let is_liars = |record: &&Record| matches!(record, Record::Followed(batch) if batch.author.0 == liar);
    bench.node(1).ledger.iter().filter(is_liars).count()
}
