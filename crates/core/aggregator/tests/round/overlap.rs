//! A meter whose former row counts beside its present one.

use crate::bench::{ALL, Bench, CUTOFF_MS};
use crate::system;
use gridsum_aggregator::message::Message;
use gridsum_aggregator::{Event, Seat, Tuning};
use gridsum_fixtures::{Flaw, Reading, flawed};
use gridsum_meter::{Dealer, MeterSecret, Recipient};
use gridsum_protocol::answer::{Answer, Verdict};
use gridsum_protocol::lane::{Batch, Body, Entry, Head};
use gridsum_protocol::report::Report;
use gridsum_protocol::roster::{Class, Roster};
use gridsum_protocol::slice_roster::SliceRoster;
use gridsum_protocol::{Operator, ReportId};
use std::sync::Arc;

const REPLACED: usize = 49;
/// What the other meters' readings add up to.
const OTHERS_WH: i64 = 48 * 49 / 2;

/// Fifty meters, of which all but the last have reported, and that one's report of 1,000 Wh under its former row.
fn overlap(former_class: Class) -> (Bench, Report) {
    let (mut bench, old) = silent_overlap(former_class);
    bench.send_own_numbers(0..REPLACED);
    (bench, old.report(0, 1_000).expect("the reading is in range"))
}

/// The same before any has reported, with the device of the former row.
fn silent_overlap(former_class: Class) -> (Bench, Dealer) {
    let (mut bench, secret) = (Bench::new(&[50]), MeterSecret::from_bytes([9; 32]));
    let former = Roster::new([("D0", secret.enrolment(REPLACED as u64, former_class))]).expect("it is sound");
    for node in &mut bench.nodes {
        let seat = Seat::new(bench.committee.clone(), &bench.roster, node.seat.secrets.clone(), 0);
        let seat = seat.and_then(|seat| seat.with_former(SliceRoster::new(&former, |_| true)));
        node.seat = Arc::new(seat.expect("a member"));
    }
    let recipient = Recipient::new(bench.committee.terms()).expect("the keys are sound");
    (bench.tuned(Tuning::default()), Dealer::new(REPLACED as u64, former_class, secret, &recipient))
}

fn send_former(bench: &mut Bench, report: &Report, to: &[u8]) {
    let mut arrivals = bench.arrivals(std::slice::from_ref(report), bench.now);
    arrivals[0].entry.slot = bench.node(1).seat.former_slot(arrivals[0].entry.slot).expect("it has one");
    to.iter().for_each(|&operator| bench.tell(operator, Event::Arrived(arrivals.clone().into(), 0)));
}

#[test]
fn two_devices_that_split_the_only_five_operators_at_the_cutoff_count_as_the_replacement() {
    for class in [Class::Household, Class::Industrial] {
        let (mut bench, old) = overlap(class);
        [6, 7].into_iter().for_each(|operator| bench.node(operator).round = None);
        bench.run_until(CUTOFF_MS - 20);
        let new = bench.report(REPLACED, 7);
        bench.send(std::slice::from_ref(&new), &[1, 2, 3]);
        send_former(&mut bench, &old, &[4, 5]);
        assert_eq!(system(&bench.finish()), (Some(OTHERS_WH + 7), 50));
        assert_eq!((bench.verdicts(&new, Verdict::Saved), bench.verdicts(&old, Verdict::Conflict)), (3, 2));
        assert!(bench.nodes.iter().all(|node| node.evidence.is_empty()));
    }
}

#[test]
fn a_former_rows_report_is_not_acked_while_it_may_still_yield() {
    let (mut bench, old) = overlap(Class::Industrial);
    send_former(&mut bench, &old, ALL);
    bench.run_until(2_000);
    assert_eq!((bench.counters(1).certified, bench.verdicts(&old, Verdict::Saved)), (50, 0));
    let new = bench.report(REPLACED, 7);
    bench.send(std::slice::from_ref(&new), ALL);
    bench.run_until(3_000);
    assert_eq!(bench.verdicts(&new, Verdict::Saved), 7);
    bench.restart(3);
    assert_eq!(system(&bench.finish()), (Some(OTHERS_WH + 7), 50));
    assert_eq!(bench.verdicts(&old, Verdict::Conflict), 6);
}

#[test]
fn a_former_rows_report_counts_by_itself_and_is_saved_whichever_row_is_asked() {
    for class in [Class::Household, Class::Industrial] {
        let (mut bench, old) = overlap(class);
        send_former(&mut bench, &old, &[2]);
        assert_eq!(system(&bench.finish()), (Some(OTHERS_WH + 1_000), 50));
        assert_eq!(bench.verdicts(&old, Verdict::Saved), 1);
        assert_eq!(bench.poll(&old, 5), Answer::Verdict(Verdict::Saved));
    }
}

#[test]
fn a_report_is_placed_in_the_row_whose_key_ticketed_it() {
    let (mut bench, old) = overlap(Class::Household);
    let (seat, slot) = (bench.node(1).seat.clone(), REPLACED as u32);
    seat.warm(slot);
    let keys = [&*seat, seat.former.as_deref().expect("it overlaps")]
        .map(|it| it.keyring.ticket_key(it.find(REPLACED as u64).expect("enrolled")).expect("it is warm"));
    for report in [None, Some(&old)] {
        assert_eq!(keys.map(|key| seat.place(slot, report, key)), [49, 50]);
    }
}

#[test]
fn a_disowned_meter_is_no_cover_under_its_former_row_either() {
    let (mut bench, old) = silent_overlap(Class::Household);
    let disowned =
        Arc::new(gridsum_aggregator::Disowned::from([("D0".to_owned(), [REPLACED as u64].into())]));
    bench.nodes.iter_mut().flat_map(|node| &mut node.round).for_each(|it| it.set_disowned(disowned.clone()));
    bench.send_own_numbers(0..REPLACED);
    send_former(&mut bench, &old.report(0, 1).expect("it is in range"), ALL);
    let district = &bench.finish().statements[0];
    assert_eq!((district.wh(), district.counted, district.is_barred()), (None, 50, true));
}

/// The liar's seal has few batches before it, so every honest leader puts it first.
#[test]
fn a_seal_that_ends_the_longest_lane_of_an_overlap_can_be_proposed() {
    let (mut bench, _) = overlap(Class::Household);
    let (liar, _) = (bench.node(7).seat.clone(), bench.node(7).round.take());
    let phantoms = |id| Vec::from_iter((0..51).map(|slot| Entry { slot, id: ReportId([id; 32]) }));
    let attested = Body::Attested { passes: phantoms(1), fails: phantoms(2) };
    let mut head = Head::default();
    for body in [attested, Body::Booted, Body::End, Body::End, Body::Seal(vec![Head::default(); 7])] {
        let batch;
        (batch, head) = Batch::sign(&liar.scope(0), Operator(7), head, body, &liar.secrets.signing);
        (1..=6).for_each(|to| bench.tell(to, Event::Message(liar.me, Message::Batches(vec![batch.clone()]))));
    }
    assert_eq!(bench.progress(1).lane_entries[6], 2 * 51 + 4);
    bench.link = |_, _, message| {
        assert!(!matches!(message, Message::Proposal(it) if it.seals.iter().all(|seal| seal.author.0 != 7)));
        true
    };
    bench.send_own_numbers(REPLACED..50);
    assert_eq!(system(&bench.finish()), (Some(OTHERS_WH + 49), 50));
}

/// Operators 1 and 2 pass it in good faith, and one of them sums it again after a restart. Operators 6 and 7 lie.
#[test]
fn a_value_outside_a_former_class_is_not_counted_though_liars_pass_it_in_both_slots() {
    for class in [Class::Household, Class::Industrial] {
        let (mut bench, old) = silent_overlap(class);
        let flaw = Flaw::Aimed([1, 2].map(Operator).into_iter().collect());
        let reading = Reading { meter: REPLACED as u64, class, interval: 0, wh: 1 << 40, flaw };
        let cheat = flawed(&old, &reading).expect("it is well formed");
        send_former(&mut bench, &cheat, &[1, 2]);
        for liar in [6, 7] {
            let (seat, _) = (bench.node(liar).seat.clone(), bench.node(liar).round.take());
            let passes = [49, 50].map(|slot| Entry { slot, id: cheat.id() }).into();
            let (body, key) = (Body::Attested { passes, fails: Vec::new() }, &seat.secrets.signing);
            let lane = vec![Batch::sign(&seat.scope(0), Operator(liar), Head::default(), body, key).0];
            (1..=5).for_each(|to| bench.tell(to, Event::Message(seat.me, Message::Batches(lane.clone()))));
        }
        bench.send_own_numbers(0..50);
        bench.run_until(2_000);
        bench.restart(1);
        assert_eq!(system(&bench.finish()), (Some(OTHERS_WH + 49), 50));
        assert_eq!(bench.counters(2).corrections, 1);
    }
}
