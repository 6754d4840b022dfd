//! What a restarted operator takes from its write-ahead log.

use crate::bench::{self, Bench, CUTOFF_MS};
use gridsum_aggregator::message::{Message, Order};
use gridsum_aggregator::{Event, Phase, Record, Round, Tuning};
use gridsum_protocol::lane::{Batch, Body, Entry, Head, Proposal};
use gridsum_protocol::{Operator, ReportId};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

fn sign(bench: &mut Bench, author: u8, previous: Head, body: Body) -> (Batch, Head) {
    let seat = &bench.node(author).seat;
    Batch::sign(&seat.scope(0), Operator(author), previous, body, &seat.secrets.signing)
}

fn fail(slot: u32) -> Body {
    Body::Attested { passes: Vec::new(), fails: vec![Entry { slot, id: ReportId([1; 32]) }] }
}

/// Whether operator 1 answers a peer's request with what was asked for.
fn serves(bench: &mut Bench, request: Message) -> bool {
    let from = bench.node(2).seat.me;
    bench.in_flight.clear();
    bench.tell(1, Event::Message(from, request));
    bench.in_flight.iter().any(|(.., sent)| match sent {
        Message::Run { batches, .. } => !batches.is_empty(),
        sent => matches!(sent, Message::Proposal(_)),
    })
}

#[test]
fn records_that_do_not_fit_are_passed_over() {
    for (slot, fits) in [(0, true), (1, false)] {
        let mut bench = Bench::new(&[1]);
        let [(followed, _), (backfilled, head)] =
            [6, 7].map(|author| sign(&mut bench, author, Head::default(), fail(slot)));
        let seal = |author| sign(&mut bench, author, Head::default(), Body::Seal(vec![Head::default(); 7])).0;
        let proposal = Proposal { seals: (1..=4 + u8::from(fits)).map(seal).collect(), amendment: None };
        let digest = proposal.digest(&bench.node(1).seat.scope(0));
        bench.node(1).ledger =
            vec![Record::Followed(followed), Record::Backfilled(backfilled), Record::Proposed(proposal)];
        bench.restart(1);
        let order = Order { request: 0, bytes: 0, whole: true };
        assert_eq!(bench.progress(1).lane_entries[5] == 1, fits);
        assert_eq!(serves(&mut bench, Message::Backfill { head, after: 0, order }), fits);
        assert_eq!(serves(&mut bench, Message::WantProposal(digest)), fits);
    }
}

#[test]
fn an_operator_that_had_decided_goes_on_from_its_log_alone() {
    let mut bench = Bench::new(&[3]);
    bench.send_own_numbers(0..3);
    bench.finish();
    bench.restart(1);
    bench.tell(1, Event::Tick);
    assert_eq!(bench.progress(1).phase, Phase::Opening);
}

#[test]
fn a_lane_that_has_ended_keeps_admission_closed_though_the_clock_is_set_back() {
    let mut bench = Bench::new(&[1]);
    bench.link = |_, to, _| to != 1;
    bench.run_until(CUTOFF_MS + 20);
    bench.node(1).slow_ms = 3_000;
    bench.restart(1);
    bench.tell(1, Event::Tick);
    bench.deliver(&[bench.report(0, 1)], &[1], 0);
    assert_eq!(bench.counters(1).admitted, 0);
}

/// A lane that is nearly as long as peers will follow takes no batch between ticks, but for this one.
#[test]
fn the_last_passes_go_before_the_end_however_long_the_lane_is() {
    let (mut bench, mut head) = (Bench::new(&[1_100]), Head::default());
    bench.link = |from, _, _| from != 1;
    for slot in 1..1_100 {
        let batch;
        (batch, head) = sign(&mut bench, 1, head, fail(slot));
        bench.node(1).ledger.push(Record::Followed(batch));
    }
    bench.restart(1);
    bench.run_until(CUTOFF_MS);
    bench.send(&[bench.report(0, 1)], &[1]);
    bench.run_until(CUTOFF_MS + 20);
    let own = bench.node(1).ledger.iter().filter_map(|record| match record {
        Record::Followed(batch) if batch.author == Operator(1) => Some(&batch.body),
        _ => None,
    });
    assert!(matches!(own.collect::<Vec<_>>()[1_099..], [Body::Attested { .. }, Body::End]));
}

#[test]
fn old_passes_are_summed_during_the_replay_and_what_cannot_be_read_then_is_not_yet_lost() {
    let mut bench = Bench::new(&[512]);
    (2..=7).for_each(|operator| bench.node(operator).round = None);
    bench.send_own_numbers(0..512);
    bench.run_until(2_000);
    let (node, mut rng) = (bench.node(1), ChaCha20Rng::seed_from_u64(0));
    let mut round = Round::new(node.seat.clone(), 0, true, Tuning::default(), &mut rng);
    node.ledger.iter().for_each(|record| round.replay(record.clone()));
    let job = round.replay_job().expect("there are passes enough for a job");
    round.replay_done(bench::run(job, &Default::default()));
    assert_eq!(round.progress().counters.unreadable, 0);
}

#[test]
fn an_operator_declares_no_loss_until_it_has_caught_up() {
    let mut bench = Bench::new(&[1]);
    bench.link = |_, _, _| false;
    bench.send(&[bench.report(0, 1)], &[1]);
    bench.run_until(CUTOFF_MS + 20);
    bench.node(1).spool.clear();
    bench.restart(1);
    bench.run_until(CUTOFF_MS + 6_000);
    assert_eq!((bench.counters(1).unreadable, bench.counters(1).declared_lost), (1, 0));
}
