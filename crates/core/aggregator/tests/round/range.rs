//! The order of an operator's checks: traps 3 and 7 of `docs/cryptography.md`.

use crate::bench::{ALL, Bench};
use crate::system;
use gridsum_aggregator::Event;
use gridsum_aggregator::message::Message;
use gridsum_crypto::dealing::{Part, clues};
use gridsum_fixtures::{Flaw, Reading, altered, flawed};
use gridsum_protocol::Operator;
use gridsum_protocol::answer::{Answer, Notice, Verdict};
use gridsum_protocol::lane::{Batch, Body, Entry, Head};
use gridsum_protocol::roster::Class;

/// Operators 1 and 2 pass it in good faith, and must take it out of their sums again. Operators 6 and 7 lie.
#[test]
fn a_huge_reading_with_four_passes_is_refused_by_every_other_operator() {
    let mut bench = Bench::new(&[51]);
    let flaw = Flaw::Aimed([1, 2].map(Operator).into_iter().collect());
    let reading = Reading { meter: 50, class: Class::Household, interval: 0, wh: 1_000_000_000_000, flaw };
    let cheat = [flawed(&bench.meters[50], &reading).expect("it is well formed")];
    bench.send(&cheat, &[1, 2]);
    for liar in [6, 7] {
        let (seat, _) = (bench.node(liar).seat.clone(), bench.node(liar).round.take());
        let body = Body::Attested { passes: vec![Entry { slot: 50, id: cheat[0].id() }], fails: Vec::new() };
        let (batch, _) =
            Batch::sign(&seat.scope(0), Operator(liar), Head::default(), body, &seat.secrets.signing);
        (1..=5).for_each(|to| bench.tell(to, Event::Message(seat.me, Message::Batches(vec![batch.clone()]))));
    }
    bench.link = |_, _, message| !matches!(message, Message::Reports { .. });
    bench.send_own_numbers(0..50);
    bench.run_until(3_000);
    let signatures =
        |bench: &mut Bench| [3, 4, 5].map(|operator| bench.counters(operator).signatures_checked);
    let before = signatures(&mut bench);

    bench.link = |_, _, _| true;
    bench.send(&cheat, &[3, 4, 5]);
    assert_eq!(system(&bench.finish()), (Some((0..50).sum()), 50));
    assert_eq!([Verdict::Invalid, Verdict::Saved].map(|it| bench.verdicts(&cheat[0], it).min(3)), [3, 0]);
    assert_eq!(signatures(&mut bench), before, "they had seen the passes");
    assert_eq!([1, 2].map(|operator| bench.counters(operator).corrections), [1, 1]);
}

/// Pads are derived on first use, so an operator that has none has worked out nothing from the masks.
#[test]
fn a_report_with_a_bad_signature_never_meets_the_pads() {
    let mut bench = Bench::new(&[1]);
    let forged =
        altered(&bench.report(0, 1), Part::Offsets, |offsets| offsets[0] ^= 1).expect("it is well formed");
    bench.send(std::slice::from_ref(&forged), ALL);
    bench.finish();
    for node in &bench.nodes {
        assert_eq!(node.answers[&forged.id()], Answer::Notice(Notice::BadSignature));
        assert!(node.seat.keyring.get(0).is_none());
    }
}

/// Operators 6 and 7 get no copy, so they must be served the bare reports.
#[test]
fn no_clue_changes_a_verdict_or_a_total() {
    let mut bench = Bench::new(&[54]);
    let reading = Reading {
        meter: 53,
        class: Class::Household,
        interval: 0,
        wh: 1 << 40,
        flaw: Flaw::Aimed(Default::default()),
    };
    let mut reports = Vec::from_iter((0..53).map(|meter| bench.report(meter, meter as i64)));
    reports.push(flawed(&bench.meters[53], &reading).expect("it is well formed"));
    let right = clues(reports.iter().map(|it| &it.bytes()[..]), bench.node(1).seat.threshold());
    for operator in 1..=5 {
        let mut arrivals = bench.arrivals(&reports, 0);
        for (at, report) in arrivals.iter_mut().flat_map(|it| &mut it.report).enumerate() {
            let clue = [&right[at][..], &right[53 - at], &[0; 32], &[0xff; 32], &[]]
                [(at + usize::from(operator)) % 5];
            *report = [&report[..], clue].concat().into();
        }
        bench.tell(operator, Event::Arrived(arrivals.into(), 0));
    }
    assert_eq!(system(&bench.finish()), (Some((0..53).sum()), 53));
    assert!(reports[..53].iter().all(|it| bench.verdicts(it, Verdict::Saved) == 5));
    assert_eq!([1, 2, 3, 4, 5, 6, 7].map(|operator| bench.counters(operator).invalid), [1, 1, 1, 1, 1, 0, 0]);
}
