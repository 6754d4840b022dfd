//! What a restarted operator takes from its write-ahead log.

use crate::bench::{self, Bench, CUTOFF_MS};
use gridsum_aggregator::message::{Message, Order};
use gridsum_aggregator::{Event, Phase, Record, Round, Tuning};
use gridsum_protocol::evidence::Culprit;
use gridsum_protocol::lane::{Batch, Body, Entry, Head, Proposal};
use gridsum_protocol::{Operator, ReportId};
use rand::seq::{IndexedRandom, index};
use rand::{RngExt, SeedableRng};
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

/// An honest lane's record may leave out an id that only a liar's record has. So one batch that did not come back would
/// cost an operator its own lane.
#[test]
fn every_abridged_batch_comes_back_whatever_liars_and_hacked_meters_have_had_passed() {
    let mut abridged = 0;
    for seed in 0..12 {
        let tuning = Tuning { long_entries: 1 + seed % 4, ..Tuning::default() };
        let (mut bench, mut rng) = (Bench::new(&[60]).tuned(tuning), ChaCha20Rng::seed_from_u64(seed as u64));
        (bench.node(6).round, bench.node(7).round) = (None, None);
        let reports = Vec::from_iter((0..60).map(|meter| [1, 2].map(|wh| bench.report(meter, wh))));
        // Jobs take an id that ends in zeros for absent, and a replay puts zeros where no id is implied.
        let invented = [ReportId::default(), ReportId(std::array::from_fn(|at| u8::from(at < 24)))];
        let mut heads = [Head::default(); 2];
        for step in 0..10 {
            for (liar, head) in (6..).zip(&mut heads) {
                let slots = index::sample(&mut rng, 60, 3).into_iter().map(|slot| {
                    let ids = [reports[slot].each_ref().map(|it| it.id()), invented].concat();
                    Entry { slot: slot as u32, id: *ids.choose(&mut rng).unwrap() }
                });
                let batch;
                let body = Body::Attested { passes: slots.collect(), fails: Vec::new() };
                (batch, *head) = sign(&mut bench, liar, *head, body);
                let (from, message) = (bench.node(liar).seat.me, Message::Batches(vec![batch]));
                (1..=5).for_each(|to| bench.tell(to, Event::Message(from, message.clone())));
            }
            for to in 1..=5 {
                let honest = reports[5 * step..][..5].iter().map(|it| &it[0]);
                let sent = Vec::from_iter(honest.chain(reports[50 + step].choose(&mut rng)).cloned());
                bench.send(&sent, &[to]);
            }
            bench.run_until(bench.now + rng.random_range(1..300));
        }
        for operator in 1..=5 {
            let node = bench.node(operator);
            abridged += node.ledger.iter().filter(|it| matches!(it, Record::Abridged(_))).count();
            let followed = node.round.as_ref().map(Round::heads);
            bench.restart(operator);
            assert_eq!(bench.node(operator).round.as_ref().map(Round::heads), followed, "seed {seed}");
        }
        assert!(bench.finish().statements[0].counted >= 50, "seed {seed}");
        for evidence in bench.nodes.iter().flat_map(|node| &node.evidence) {
            assert!(matches!(evidence.accused(), Culprit::Meter(50..) | Culprit::Operator(Operator(6..))));
        }
    }
    assert!(abridged > 1_000, "{abridged}");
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
