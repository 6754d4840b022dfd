//! What a liar can do with the heads in its seal. Operator 7 is the liar, and its round is switched off.

use crate::bench::{Bench, CUTOFF_MS};
use gridsum_aggregator::Event;
use gridsum_aggregator::message::{Message, Order, RUN_BATCHES_MAX, Status};
use gridsum_protocol::lane::{Batch, Body, Entry, Head, Proposal};
use gridsum_protocol::{Hash, Operator, ReportId};
use std::collections::BTreeSet;

const LIAR: u8 = 7;

fn bench(meters: usize) -> Bench {
    let mut bench = Bench::new(&[meters]);
    bench.node(LIAR).round = None;
    bench
}

fn phantom(slot: u32) -> Body {
    Body::Attested { passes: Vec::new(), fails: vec![Entry { slot, id: ReportId([1; 32]) }] }
}

fn sign(bench: &mut Bench, author: u8, previous: Head, body: Body) -> (Batch, Head) {
    let seat = &bench.node(author).seat;
    Batch::sign(&seat.scope(0), Operator(author), previous, body, &seat.secrets.signing)
}

fn say(bench: &mut Bench, from: u8, to: u8, message: Message) {
    let from = bench.node(from).seat.me;
    bench.tell(to, Event::Message(from, message));
}

/// Gives operator 1 a seal as the first batch of a liar's lane.
fn seal(bench: &mut Bench, liar: u8, heads: Vec<Head>) {
    let (seal, _) = sign(bench, liar, Head::default(), Body::Seal(heads));
    say(bench, liar, 1, Message::Batches(vec![seal]));
}

/// How many batches honest operators send to operator 1 until then.
fn batches_to_1(bench: &mut Bench, until: u64) -> usize {
    let mut sent = 0;
    while bench.now < until {
        bench.run_until(bench.now + 1);
        for (_, to, message) in &bench.in_flight {
            if let (Operator(1), Message::Run { batches, .. }) = (to.operator, message) {
                sent += batches.len();
            }
        }
    }
    sent
}

#[test]
fn a_seal_that_puts_a_head_in_the_wrong_lane_does_not_keep_honest_peers_sending_it() {
    for is_known in [true, false] {
        let mut bench = bench(50);
        let (batch, head) = sign(&mut bench, LIAR, Head::default(), phantom(0));
        let told = if is_known { 1..=6 } else { 2..=6 };
        told.for_each(|to| say(&mut bench, LIAR, to, Message::Batches(vec![batch.clone()])));
        bench.node(6).round = None;
        seal(&mut bench, 6, vec![head; 7]);
        bench.run_until(1_500);
        assert_eq!(batches_to_1(&mut bench, CUTOFF_MS - 100), 0, "known: {is_known}");
        bench.finish();
    }
}

#[test]
fn a_run_fits_in_a_message_even_if_its_batches_all_claim_the_last_place_in_their_lane() {
    let mut bench = bench(600);
    let (mut branch, mut head) = (Vec::new(), Head { batches: u32::MAX, entries: 1_024, ..Head::default() });
    for slot in 0..600 {
        let batch;
        (batch, head) = sign(&mut bench, LIAR, head, phantom(slot));
        branch.push(batch);
    }
    seal(&mut bench, LIAR, [vec![Head::default(); 6], vec![head]].concat());
    branch.into_iter().rev().for_each(|batch| say(&mut bench, LIAR, 1, Message::Batches(vec![batch])));
    say(
        &mut bench,
        LIAR,
        1,
        Message::Backfill { head, after: 0, order: Order { request: 0, bytes: u32::MAX, whole: true } },
    );
    for (_, _, message) in &bench.in_flight {
        if let Message::Run { batches: page, .. } = message {
            assert!(page.len() <= RUN_BATCHES_MAX, "{} batches", page.len());
        }
    }
}

#[test]
fn a_wiped_operator_gets_what_its_own_seal_reaches_though_the_other_sealers_lie() {
    let mut bench = bench(50);
    bench.node(6).round = None;
    bench.send_own_numbers(0..50);
    // Only operator 1 follows these batches, and the others trace them from there.
    let (first, head) = sign(&mut bench, LIAR, Head::default(), phantom(0));
    let (second, head) = sign(&mut bench, LIAR, head, phantom(1));
    say(&mut bench, LIAR, 1, Message::Batches(vec![first, second]));
    bench.link = |from, _, message| !(from == 1 && matches!(message, Message::Endorsed(..)));
    bench.run_until(CUTOFF_MS + 2_000);
    assert!(bench.node(2).totals.is_none());

    let node = bench.node(1);
    (node.ledger, node.spool, node.totals) = Default::default();
    bench.restart(1);
    bench.link = |_, _, _| true;
    let heads = [vec![Head::default(); 6], vec![head]].concat();
    seal(&mut bench, 6, heads.clone());
    seal(&mut bench, LIAR, heads);
    bench.run_until(bench.now + 30_000);
    bench.finish();
}

#[test]
fn a_slow_clock_does_not_keep_an_operator_from_tracing_what_honest_seals_reach() {
    let mut bench = bench(1600);
    bench.node(6).round = None;
    bench.node(1).slow_ms = 600_000;
    bench.send_own_numbers(0..50);
    // Too few follow the lane for their statuses to vouch for its length.
    bench.link = |_, _, message| !matches!(message, Message::Pull { .. });
    let mut head = Head::default();
    for slot in 0..1600 {
        let batch;
        (batch, head) = sign(&mut bench, LIAR, head, phantom(slot));
        (2..=3).for_each(|to| say(&mut bench, LIAR, to, Message::Batches(vec![batch.clone()])));
    }
    let (sums, endorsements) = Default::default();
    let status = Status {
        heads: vec![head; 7],
        decided: false,
        piece: 0,
        sums,
        endorsements,
        booted: false,
        cold: false,
        checking: false,
    };
    for (from, to) in [(6, 2), (6, 3), (LIAR, 2), (LIAR, 3)] {
        say(&mut bench, from, to, Message::Status(status.clone()));
    }
    bench.run_until(CUTOFF_MS + 2_000);
    bench.finish();
    assert!(bench.counters(1).batches_backfilled > 1536);
}

/// Heads that nobody can supply, each of a long branch.
fn unknown_heads(salt: u8) -> Vec<Head> {
    (0..7).map(|lane| Head { batches: 1, entries: 50, digest: Hash([salt * 7 + lane; 32]) }).collect()
}

/// The requests for branches that operator 1 makes until then, each with whom it asks.
fn requests_of_1(bench: &mut Bench, until: u64) -> Vec<(u8, Head, Order)> {
    let mut requests = Vec::new();
    while bench.now < until {
        for (from, to, message) in &bench.in_flight {
            if let (Operator(1), Message::Backfill { head, order, .. }) = (from.operator, message) {
                requests.push((to.operator.0, *head, *order));
            }
        }
        bench.run_until(bench.now + 1);
    }
    requests
}

#[test]
fn a_branch_is_asked_of_its_sealer_first_however_late_the_seal_comes() {
    let mut bench = bench(50);
    (2..=6).for_each(|operator| bench.node(operator).round = None);
    (2..=4).for_each(|sealer| seal(&mut bench, sealer, vec![Head::default(); 7]));
    bench.run_until(3_000);
    seal(&mut bench, 6, unknown_heads(0));
    let asked: Vec<_> = requests_of_1(&mut bench, 3_100).into_iter().map(|(peer, ..)| peer).collect();
    assert_eq!(asked, [6; 7]);
}

#[test]
fn seals_that_never_resolve_cost_honest_peers_little_however_many_are_proposed() {
    let mut bench = bench(50);
    bench.node(6).round = None;
    for view in 0..10 {
        let heads =
            |author| if author < 6 { vec![Head::default(); 7] } else { unknown_heads(2 * view + author) };
        let seals = [2, 3, 4, 6, 7]
            .map(|author| sign(&mut bench, author, Head::default(), Body::Seal(heads(author))).0);
        let proposal = Proposal { seals: seals.into(), amendment: None };
        let digest = proposal.digest(&bench.node(1).seat.scope(0));
        say(&mut bench, LIAR, 1, Message::Proposal(proposal));
        bench.tell(1, Event::Examine(digest));
    }
    let early = requests_of_1(&mut bench, CUTOFF_MS - 100);
    assert!(early.iter().all(|(peer, _, order)| *peer >= 6 || order.bytes == 0));
    let heads =
        |requests: &[(u8, Head, Order)]| requests.iter().map(|it| it.1).collect::<BTreeSet<_>>().len();
    assert_eq!(heads(&early), 10 * 14);
    // With the others down nothing is decided, so the last proposal stays under examination.
    (2..=5).for_each(|operator| bench.node(operator).round = None);
    bench.run_until(10_000);
    assert_eq!(heads(&requests_of_1(&mut bench, 12_000)), 14);
}
