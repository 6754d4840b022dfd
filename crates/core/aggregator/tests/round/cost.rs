//! What keeps the bytes from peers few, whoever lies. Operator 7 is the liar, and its round is switched off.

use crate::bench::{ALL, Bench, CUTOFF_MS};
use gridsum_aggregator::message::Message;
use gridsum_aggregator::{Event, Tuning};
use gridsum_protocol::compact::Form;
use gridsum_protocol::lane::{Batch, Body, Entry, Head};
use gridsum_protocol::{Operator, ReportId};

/// A lane may lead by 80 entries and owe 20 reports, and a trickle is one report.
fn miniature(meters: usize) -> Bench {
    let tuning = Tuning { lead_entries: 80, window_floor_bytes: 4 << 10, ..Tuning::default() };
    let mut bench = Bench::new(&[meters]).tuned(tuning);
    bench.node(7).round = None;
    bench
}

/// Signs a branch of passes from the start of a lane, ten to a batch.
fn branch(bench: &mut Bench, author: u8, entries: &[Entry]) -> (Vec<Batch>, Head) {
    let bodies =
        entries.chunks(10).map(|passes| Body::Attested { passes: passes.to_vec(), fails: Vec::new() });
    sign(bench, author, bodies)
}

fn sign(bench: &mut Bench, author: u8, bodies: impl IntoIterator<Item = Body>) -> (Vec<Batch>, Head) {
    let (seat, mut head) = (&bench.node(author).seat, Head::default());
    let mut sign = |body| {
        let batch;
        (batch, head) = Batch::sign(&seat.scope(0), Operator(author), head, body, &seat.secrets.signing);
        batch
    };
    (bodies.into_iter().map(&mut sign).collect(), head)
}

fn inventions(count: u32) -> Vec<Entry> {
    (0..count).map(|slot| Entry { slot, id: ReportId([1; 32]) }).collect()
}

fn real(bench: &mut Bench, count: usize) -> Vec<Entry> {
    bench
        .send_own_numbers(0..count)
        .iter()
        .zip(0..)
        .map(|(report, slot)| Entry { slot, id: report.id() })
        .collect()
}

fn say(bench: &mut Bench, to: u8, batches: &[Batch]) {
    let liar = bench.node(7).seat.me;
    bench.tell(to, Event::Message(liar, Message::Batches(batches.to_vec())));
}

fn followed(bench: &mut Bench, by: u8) -> u32 {
    bench.node(by).round.as_ref().expect("it is up").progress().lane_entries[6]
}

/// The messages that reach operator 1 until then.
fn overhear(bench: &mut Bench, until: u64) -> Vec<Message> {
    let mut heard = Vec::new();
    while bench.now < until {
        bench.run_until(bench.now + 1);
        heard.extend(bench.in_flight.iter().filter(|it| it.1.operator.0 == 1).map(|it| it.2.clone()));
    }
    heard
}

#[test]
fn a_lane_of_inventions_is_followed_only_as_far_as_it_may_owe() {
    let mut bench = miniature(200);
    let (batches, _) = branch(&mut bench, 7, &inventions(200));
    (1..=6).for_each(|to| say(&mut bench, to, &batches));
    bench.run_until(CUTOFF_MS);
    // Those that are being asked for are not owed meanwhile.
    assert_eq!([1, 2, 3, 4, 5, 6].map(|by| followed(&mut bench, by)), [30; 6]);
}

#[test]
fn an_honest_lane_that_owes_much_is_followed_as_its_reports_are_fetched() {
    let mut bench = miniature(100);
    for meters in (0..100).collect::<Vec<_>>().chunks(10) {
        bench.send(&meters.iter().map(|&meter| bench.report(meter, 1)).collect::<Vec<_>>(), &[3]);
        bench.run_until(bench.now + 40);
    }
    assert_eq!(bench.finish().statements[0].wh(), Some(100));
}

#[test]
fn a_lane_of_real_reports_reaches_a_shunned_operator_before_the_close_and_without_ids() {
    let mut bench = miniature(200);
    let entries = real(&mut bench, 200);
    let (batches, _) = branch(&mut bench, 7, &entries);
    bench.run_until(1_000);
    (2..=6).for_each(|to| say(&mut bench, to, &batches));
    let runs = overhear(&mut bench, 2_500).into_iter().flat_map(|message| match message {
        Message::Run { batches, .. } => batches,
        _ => Vec::new(),
    });
    assert_eq!(runs.map(|form: Form| form.bytes()).sum::<usize>(), 4 * 200);
    assert_eq!(followed(&mut bench, 1), 200);
}

#[test]
fn an_operator_that_fails_a_certified_report_is_followed_no_further() {
    for fails_at_ms in [0, 1_000] {
        let mut bench = miniature(50);
        let fails =
            real(&mut bench, 2).into_iter().map(|it| Body::Attested { passes: Vec::new(), fails: vec![it] });
        let (batches, _) = sign(&mut bench, 7, fails);
        bench.run_until(fails_at_ms);
        say(&mut bench, 1, &batches[..1]);
        bench.run_until(1_000);
        say(&mut bench, 1, &batches[1..]);
        assert_eq!(followed(&mut bench, 1), 1);
    }
}

#[test]
fn a_lone_seal_brings_in_no_more_than_a_lane_may_lead_until_the_close_is_under_way() {
    let mut bench = miniature(200);
    bench.node(6).round = None;
    let (mut hidden, head) = branch(&mut bench, 6, &inventions(200));
    hidden.reverse();
    let heads = [vec![Head::default(); 5], vec![head, Head::default()]].concat();
    let (seal, _) = sign(&mut bench, 7, [Body::Seal(heads)]);
    say(&mut bench, 1, &seal);
    bench.link = |_, _, message| !matches!(message, Message::Proposal(_));
    let backfilled = [0, CUTOFF_MS, CUTOFF_MS + 1_500].map(|at_ms| {
        bench.run_until(at_ms);
        say(&mut bench, 1, &hidden);
        bench.counters(1).batches_backfilled
    });
    assert_eq!(backfilled, [8, 8, 16]);
}

#[test]
fn a_node_whose_link_is_behind_asks_for_each_id_once_and_leaves_the_reports_to_their_meters() {
    let mut bench = miniature(600);
    let reports: Vec<_> = (0..600).map(|meter| bench.report(meter, 1)).collect();
    // Five are needed, and operator 1's link takes three times as long as the burst.
    bench.node(6).round = None;
    for (step, part) in reports.chunks(20).enumerate() {
        bench.send(reports.chunks(60).nth(step).unwrap_or_default(), &ALL[1..]);
        bench.send(part, &[1]);
        bench.run_until(bench.now + 120);
    }
    assert_eq!(bench.finish().statements[0].wh(), Some(600));
    let counters = bench.counters(1);
    assert!(counters.ids_asked <= 600 && counters.fetched <= 100, "{counters:?}");
}

#[test]
fn while_every_lane_is_held_up_nobody_repeats_the_proofs_of_others() {
    let mut bench = Bench::new(&[70]);
    bench.link = |_, _, message| matches!(message, Message::Status(_));
    bench.send_own_numbers(0..70);
    bench.run_until(2_000);
    assert_eq!(bench.counters(1).certified, 0);
    bench.link = |_, _, _| true;
    assert_eq!(bench.finish().statements[0].counted, 70);
    let proofs = ALL.iter().map(|&operator| bench.counters(operator).signatures_checked).sum::<u64>();
    assert!((3 * 70..=4 * 70).contains(&proofs), "{proofs}");
}

/// Otherwise a lane would grow by its lead only once in two ticks, which would limit the rate of a burst.
#[test]
fn a_lane_that_waits_for_peers_goes_on_as_soon_as_their_statuses_come() {
    let mut bench = miniature(200);
    let entries = real(&mut bench, 200);
    let (batches, _) = branch(&mut bench, 7, &entries);
    (1..=6).for_each(|to| say(&mut bench, to, &batches));
    bench.run_until(100);
    assert_eq!(followed(&mut bench, 1), 80);
    for (from, _, message) in
        std::mem::take(&mut bench.in_flight).into_iter().filter(|it| it.1.operator.0 == 1)
    {
        bench.tell(1, Event::Message(from, message));
    }
    assert_eq!(followed(&mut bench, 1), 160);
}
