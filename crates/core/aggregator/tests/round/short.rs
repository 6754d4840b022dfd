//! Batches that travel without their ids.

use crate::bench::{ALL, Bench, CUTOFF_MS};
use gridsum_aggregator::message::{Message, Status};
use gridsum_aggregator::{Event, Peer, Record};
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::compact::CompactBatch;
use gridsum_protocol::evidence::Culprit;
use gridsum_protocol::lane::{Batch, Body, Entry, Head};
use gridsum_protocol::{Hash, Operator, ReportId};

fn entries_followed(bench: &mut Bench, by: u8) -> Vec<u32> {
    bench.node(by).round.as_ref().expect("it is up").progress().lane_entries
}

/// A bench on which the test speaks for operator 7.
fn with_liar(meters: usize) -> Bench {
    let mut bench = Bench::new(&[meters]);
    bench.node(7).round = None;
    bench
}

/// Operator 7's passes of ten reports that do not exist.
fn phantoms(bench: &mut Bench, previous: Head, salt: u8) -> (Batch, Head) {
    let first = previous.entries;
    let passes = (first..first + 10).map(|slot| Entry { slot, id: ReportId([salt; 32]) }).collect();
    let (seat, body) = (&bench.node(7).seat, Body::Attested { passes, fails: Vec::new() });
    Batch::sign(&seat.scope(0), Operator(7), previous, body, &seat.secrets.signing)
}

fn say(bench: &mut Bench, to: u8, message: Message) {
    let liar = bench.node(7).seat.me;
    bench.tell(to, Event::Message(liar, message));
}

#[test]
fn a_report_that_some_lack_costs_no_request() {
    let mut bench = Bench::new(&[70]);
    bench.link = |_, _, message| match message {
        Message::Batches(batches) => !matches!(batches[0].body, Body::Attested { .. }),
        _ => true,
    };
    let reports = bench.send_own_numbers(0..69);
    bench.send(&[bench.report(69, 1)], &[1, 2, 3]);
    bench.run_until(500);
    assert!(reports.iter().all(|report| bench.verdicts(report, Verdict::Saved) == 7));
    assert!(ALL.iter().map(|&operator| bench.counters(operator)).all(|it| it.ids_asked + it.pulls == 0));
}

#[test]
fn an_operator_that_lacks_every_report_asks_for_ids_and_pulls_nothing() {
    let mut bench = Bench::new(&[70]);
    let reports: Vec<_> = (0..70).map(|meter| bench.report(meter, 1)).collect();
    bench.send(&reports, &[1, 2, 3, 4, 5, 6]);
    bench.run_until(900);
    let counters = bench.counters(7);
    assert!(counters.certified == 70 && counters.ids_asked >= 70 && counters.pulls == 0, "{counters:?}");
}

#[test]
fn once_a_lane_has_come_out_wrong_a_report_that_is_not_held_needs_three_passes() {
    let mut bench = with_liar(50);
    let (batch, _) = phantoms(&mut bench, Head::default(), 1);
    let echo = bench.node(6).seat.clone();
    let (copy, _) =
        Batch::sign(&echo.scope(0), Operator(6), Head::default(), batch.body.clone(), &echo.secrets.signing);
    (1..=3).for_each(|to| say(&mut bench, to, Message::Batches(vec![batch.clone()])));
    bench.tell(
        2,
        Event::Message(echo.me, Message::announcing(&Batch { signature: batch.signature, ..copy.clone() })),
    );
    // A liar's own wrong batch does not make other lanes dearer.
    let (next, _) = phantoms(&mut bench, batch.head(&echo.scope(0)), 1);
    say(&mut bench, 3, Message::announcing(&Batch { signature: batch.signature, ..next }));
    say(&mut bench, 3, Message::Ids { request: 1, ids: vec![ReportId([1; 32]); 10] });
    assert_eq!(bench.counters(3).wrong_reconstructions, 1);
    let asked = [1, 2, 3].map(|to| {
        let before = bench.counters(to).ids_asked;
        bench.tell(to, Event::Message(echo.me, Message::announcing(&copy)));
        bench.counters(to).ids_asked - before
    });
    assert_eq!(asked, [0, 10, 0]);
}

#[test]
fn if_the_ids_never_come_the_lane_is_pulled() {
    let mut bench = Bench::new(&[70]);
    bench.link = |_, _, message| !matches!(message, Message::Ids { .. });
    let reports: Vec<_> = (0..70).map(|meter| bench.report(meter, 1)).collect();
    bench.send(&reports, &[1, 2, 3, 4, 5, 6]);
    bench.run_until(CUTOFF_MS / 2);
    assert_eq!(bench.counters(7).certified, 70);
    assert!(bench.counters(7).ids_asked > 0 && bench.counters(7).pulls > 0);
}

#[test]
fn if_the_author_dies_before_it_gives_the_ids_its_batch_comes_from_another_peer() {
    let mut bench = with_liar(50);
    let (batch, _) = phantoms(&mut bench, Head::default(), 1);
    say(&mut bench, 1, Message::announcing(&batch));
    say(&mut bench, 2, Message::Batches(vec![batch]));
    bench.run_until(800);
    assert_eq!(entries_followed(&mut bench, 1)[6], 10);
}

#[test]
fn an_end_that_overtakes_a_waiting_batch_is_kept() {
    let mut bench = with_liar(50);
    let (batch, head) = phantoms(&mut bench, Head::default(), 1);
    let seat = bench.node(7).seat.clone();
    let (end, _) = Batch::sign(&seat.scope(0), Operator(7), head, Body::End, &seat.secrets.signing);
    say(&mut bench, 1, Message::announcing(&batch));
    say(&mut bench, 1, Message::announcing(&end));
    assert_eq!(entries_followed(&mut bench, 1)[6], 0);
    say(&mut bench, 1, Message::Ids { request: 1, ids: vec![ReportId([1; 32]); 10] });
    assert_eq!(entries_followed(&mut bench, 1)[6], 11);
}

#[test]
fn wrong_tags_parities_and_ids_never_change_what_is_followed() {
    let mut bench = with_liar(50);
    let reports = bench.send_own_numbers(0..20);
    bench.run_until(200);
    let passes = reports.iter().zip(0..).map(|(report, slot)| Entry { slot, id: report.id() }).collect();
    let (seat, body) = (bench.node(7).seat.clone(), Body::Attested { passes, fails: Vec::new() });
    let (batch, head) =
        Batch::sign(&seat.scope(0), Operator(7), Head::default(), body, &seat.secrets.signing);

    let mut short = CompactBatch::new(&batch, |_| true).expect("it is long enough");
    short.passes[3] ^= 1 << 31;
    say(&mut bench, 1, Message::Compact(short.clone()));
    assert_eq!(
        bench.node(1).ledger.last(),
        Some(&Record::Followed(batch.clone())),
        "a parity makes up for it"
    );

    short.parities.fill(Hash([9; 32]));
    say(&mut bench, 2, Message::Compact(short.clone()));
    short.passes.iter_mut().for_each(|pass| *pass ^= 1 << 30);
    say(&mut bench, 3, Message::Compact(short));
    say(&mut bench, 3, Message::Ids { request: 1, ids: vec![ReportId([9; 32]); 20] });
    for to in [2, 3] {
        let asks_for_it_whole = |(from, _, message): &(Peer, Peer, Message)| {
            from.operator.0 == to && matches!(message, Message::Pull { order, .. } if order.whole)
        };
        let (heads, (sums, endorsements)) =
            ([vec![Head::default(); 6], vec![head]].concat(), Default::default());
        say(
            &mut bench,
            to,
            Message::Status(Status {
                heads,
                decided: false,
                sums,
                endorsements,
                piece: 0,
                booted: false,
                cold: false,
                checking: false,
            }),
        );
        while !bench.in_flight.iter().any(asks_for_it_whole) {
            assert!(bench.now < 1_000, "operator {to} never asks");
            bench.run_until(bench.now + 1);
        }
        assert_eq!((entries_followed(&mut bench, to)[6], bench.counters(to).wrong_reconstructions), (0, 1));
        say(&mut bench, to, Message::Batches(vec![batch.clone()]));
        assert_eq!(entries_followed(&mut bench, to)[6], 20);
    }
}

#[test]
fn a_fork_told_in_short_is_convicted() {
    let mut bench = with_liar(50);
    for to in 1..=6 {
        let (batch, _) = phantoms(&mut bench, Head::default(), to);
        say(&mut bench, to, Message::announcing(&batch));
        say(&mut bench, to, Message::Ids { request: 1, ids: vec![ReportId([to; 32]); 10] });
    }
    bench.run_until(500);
    assert!((1..=6).all(|to| bench.node(to).evidence[0].accused() == Culprit::Operator(Operator(7))));
}

#[test]
fn a_liar_that_gives_no_ids_is_asked_for_a_window_of_them_and_no_more() {
    for (size, asked) in [(10, 410), (8192, 1)] {
        let mut bench = with_liar(50);
        let (mut batch, _) = phantoms(&mut bench, Head::default(), 1);
        batch.body = Body::Attested {
            passes: vec![Entry { slot: 0, id: ReportId([1; 32]) }; size],
            fails: Vec::new(),
        };
        let mut short = CompactBatch::new(&batch, |_| true).expect("it is long enough");
        for after in (0..500).rev() {
            short.previous.batches = after;
            say(&mut bench, 1, Message::Compact(short.clone()));
        }
        bench.run_until(900);
        assert_eq!(bench.counters(1).ids_asked, asked * size as u64);
    }
}
