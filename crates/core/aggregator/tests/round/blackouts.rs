//! The count of cold operators, and the answers of those that have no status to give.

use crate::bench::{Bench, CUTOFF_MS};
use crate::system;
use crate::witnesses::{acked_by_one_side, restore, set_standing};
use gridsum_aggregator::message::Message;
use gridsum_aggregator::{Absence, Event, Impasse, Past, Phase, Record, Standing};
use gridsum_protocol::Operator;

/// Longer than the count waits.
const COUNTED_MS: u64 = 6_000;

fn saved() -> Bench {
    let mut bench = Bench::new(&[50]);
    bench.send_own_numbers(0..50);
    bench.run_until(500);
    bench
}

fn reboot(bench: &mut Bench, operators: &[u8]) {
    operators.iter().for_each(|&operator| restore(bench, operator, usize::MAX));
}

fn switch_off(bench: &mut Bench, operators: &[u8]) {
    operators.iter().for_each(|&operator| bench.node(operator).round = None);
    bench.in_flight.clear();
}

/// Operators 6 and 7 forget all, and say that they are cold and yet reliable.
fn lie(bench: &mut Bench) {
    for liar in [6, 7] {
        restore(bench, liar, 0);
        bench.tell(liar, Event::Past(Past { is_cold: true, ..Past::default() }));
    }
}

fn waits(bench: &mut Bench, operator: u8) -> bool {
    bench.progress(operator).phase == Phase::Recovering
}

#[test]
fn five_cold_operators_go_on_five_seconds_after_they_have_met() {
    let mut bench = saved();
    switch_off(&mut bench, &[5, 6, 7]);
    reboot(&mut bench, &[1, 2, 3, 4]);
    bench.run_until(10_000);
    reboot(&mut bench, &[5]);
    bench.run_until(14_900);
    assert!((1..=5).all(|operator| waits(&mut bench, operator)));
    bench.run_until(10_000 + COUNTED_MS);
    assert!((1..=5).all(|operator| !waits(&mut bench, operator)));
    bench.run_until(30_000);
    assert_eq!(system(&bench.finish()).1, 50);
}

#[test]
fn one_that_is_not_allowed_the_count_waits() {
    let mut bench = saved();
    switch_off(&mut bench, &[6, 7]);
    reboot(&mut bench, &[1, 2, 3, 4, 5]);
    bench.tell(1, Event::Past(Past { standing: Standing::InDoubt, is_cold: true, ..Past::default() }));
    bench.run_until(500 + COUNTED_MS);
    assert_eq!([1, 2].map(|operator| waits(&mut bench, operator)), [true, false]);
}

#[test]
fn those_that_wait_name_the_peers_whose_reboots_would_free_them() {
    let mut bench = saved();
    switch_off(&mut bench, &[6, 7]);
    reboot(&mut bench, &[1, 2, 3]);
    bench.run_until(500 + COUNTED_MS);
    let stayed_up = [4, 5].map(Operator).into_iter().collect();
    assert_eq!([1, 4].map(|it| bench.progress(it).impasse), [Some(Impasse::StayedUp(stayed_up)), None]);
    reboot(&mut bench, &[4, 5]);
    bench.run_until(30_000);
    assert_eq!((bench.progress(1).impasse, system(&bench.finish()).1), (None, 50));
}

/// Operator 1 is restored with its anchor, beside two liars. Returns whether it waits, and whether it knows that it has forgotten.
fn restored_beside(rebooted: &[u8], link: fn(u8, u8, &Message) -> bool) -> [bool; 2] {
    let mut bench = Bench::new(&[50]);
    acked_by_one_side(&mut bench);
    bench.link = link;
    restore(&mut bench, 1, 0);
    lie(&mut bench);
    reboot(&mut bench, rebooted);
    bench.run_until(1_500 + COUNTED_MS);
    [waits(&mut bench, 1), bench.progress(1).impasse == Some(Impasse::HasForgotten)]
}

#[test]
fn a_restored_site_two_liars_and_one_boot_are_too_few_for_the_count() {
    let without_witnesses = |from, to, _: &Message| [2, 3].contains(&from) == [2, 3].contains(&to);
    assert_eq!([&[4][..], &[4, 5]].map(|it| restored_beside(it, without_witnesses)[0]), [true, false]);
}

/// A liar could claim as much, so only the batch itself stops the count.
#[test]
fn a_batch_of_its_own_that_it_lacks_stops_the_count_and_a_mere_claim_does_not() {
    let with_one_witness = |from, to, _: &Message| from != 3 && to != 3 && (from != 2 || to == 1);
    assert_eq!(restored_beside(&[4, 5], with_one_witness), [true; 2]);
    let claims = |from, to, it: &Message| match [from, to].map(|it| [2, 3].contains(&it)) {
        [false, false] => true,
        _ => to == 1 && matches!(it, Message::Status(_)),
    };
    assert_eq!(restored_beside(&[4, 5], claims), [false; 2]);
}

/// Operators 4 and 5 first sit out, as late first starts do, and then serve.
#[test]
fn a_peer_that_sits_out_is_cold_only_if_it_says_so() {
    for cold in [false, true] {
        let mut bench = Bench::new(&[50]);
        acked_by_one_side(&mut bench);
        bench.link = |from, to, _| [2, 3].contains(&from) == [2, 3].contains(&to);
        restore(&mut bench, 1, 0);
        lie(&mut bench);
        for late in [4, 5] {
            bench.tell(1, Event::SitsOut(Operator(late), Absence { cold, ..Absence::default() }));
        }
        bench.run_until(1_500 + COUNTED_MS);
        assert_eq!(waits(&mut bench, 1), !cold);
    }
}

/// Operators 1 and 2 have booted, and 3 sits out.
#[test]
fn a_peer_that_sits_out_confirms_a_disk_unless_its_anchor_knows_more_of_the_lane() {
    for records in [usize::MAX, 0] {
        let mut bench = Bench::new(&[50]);
        bench.link = |from, to, _| from != 1 || to == 3;
        bench.send_own_numbers(0..50);
        bench.run_until(150);
        let head = bench.node(3).round.as_ref().expect("it is up").heads()[0];
        assert!(head.batches > 0);
        switch_off(&mut bench, &[3]);
        [2, 4, 5, 6, 7].into_iter().for_each(|operator| restore(&mut bench, operator, 0));
        [4, 5, 6, 7].into_iter().for_each(|operator| set_standing(&mut bench, operator, Standing::Sure));
        restore(&mut bench, 1, records);
        bench.link = |_, _, _| true;
        bench.run_until(1_000);
        assert!(waits(&mut bench, 1));
        bench.tell(1, Event::SitsOut(Operator(3), Absence { head, cold: true, lost: false }));
        bench.tell(1, Event::SitsOut(Operator(3), Absence::default()));
        bench.run_until(2_000);
        assert_eq!(waits(&mut bench, 1), records == 0);
    }
}

/// Operator 7 forks its lane, and falls silent. Three others then boot, and forget the proof.
#[test]
fn peers_prove_a_fork_again_to_those_that_have_booted_so_that_none_waits_for_the_forker() {
    let mut bench = Bench::new(&[51]);
    bench.send_own_numbers(0..50);
    bench.run_until(500);
    let mut elsewhere = Bench::new(&[51]);
    elsewhere.send_own_numbers(50..51);
    elsewhere.run_until(500);
    let is_rival = |record: &&Record| matches!(record, Record::Followed(it) if it.author == Operator(7));
    let Some(Record::Followed(rival)) = elsewhere.node(7).ledger.iter().find(is_rival).cloned() else {
        panic!("operator 7 has passed the report");
    };
    let forker = bench.node(7).seat.me;
    bench.tell(4, Event::Message(forker, Message::Batches(vec![rival])));
    bench.run_until(1_000);
    assert_eq!(bench.counters(1).forks, 1);

    switch_off(&mut bench, &[7]);
    reboot(&mut bench, &[1, 2, 3]);
    bench.run_until(CUTOFF_MS);
    assert!((1..=3).all(|operator| !waits(&mut bench, operator)));
    assert_eq!(system(&bench.finish()).1, 50);
}

/// Operator 1 is confirmed by five that are up. Two of those then fall silent, and the rest boot.
#[test]
fn the_count_lifts_an_earlier_restraint() {
    let mut bench = saved();
    reboot(&mut bench, &[1]);
    bench.run_until(1_000);
    switch_off(&mut bench, &[6, 7]);
    for operator in 2..=5 {
        bench.tell(operator, Event::Past(Past { is_cold: true, ..Past::default() }));
    }
    bench.run_until(5_900);
    assert!(bench.progress(1).is_restrained);
    bench.run_until(1_000 + COUNTED_MS);
    assert!(!bench.progress(1).is_restrained);
}
