use super::*;
use crate::params::EXTRA_WAITERS_MAX;
use crate::testing::{CUTOFF, METERS, actions, context, entry, operators, store};
use crate::{Asker, Origin, RequestId};
use gridsum_protocol::Threshold;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::lane::Entry;

fn arrival(entry: Entry, on_time: bool, position: u16) -> Arrival<()> {
    let asker = Asker::new(RequestId(0), position);
    Arrival { asker, entry, report: (), on_time, waits: true, wants_custody: false, relaying: None }
}

fn answers(admission: &mut Admission, stage: Stage, table: &mut Table) -> Vec<(u16, Answer)> {
    let mut cx = context();
    admission.tick(stage, table, &mut cx);
    let answers = |action| if let Action::Answer(_, answers) = action { answers } else { Vec::new() };
    actions(&mut cx).into_iter().flat_map(answers).collect()
}

#[test]
fn a_report_is_admitted_if_its_meters_place_is_free_and_it_is_on_time_or_mentioned() {
    let mut table = Table::new(METERS);
    store(&mut table, entry(1, 1), Origin::Meter);
    table.intern(&entry(3, 1));
    let arrivals = [(0, 1, true), (0, 2, true), (1, 2, true), (2, 1, false), (3, 1, false)]
        .map(|(slot, version, on_time)| arrival(entry(slot, version), on_time, 0));
    assert_eq!(Admission::default().select(&arrivals, Stage::Saving, &table), 0b10001);
    assert_eq!(Admission::default().select(&arrivals, Stage::Listed, &table), 0);
}

#[test]
fn admission_stays_open_until_all_that_arrived_by_the_cutoff_is_read() {
    let (mut admission, mut cx) = (Admission::default(), context());
    cx.clock.set(CUTOFF + 5_000);
    admission.close_if_due(CUTOFF, operators(6), &mut cx);
    assert!(admission.is_open());
    admission.close_if_due(CUTOFF + 1, operators(0), &mut cx);
    assert!(!admission.is_open());
}

#[test]
fn a_clock_that_is_set_back_does_not_reopen_admission() {
    let (mut admission, mut cx) = (Admission::default(), context());
    for wall in [CUTOFF + 1, CUTOFF - 1_000] {
        cx.clock.set(wall);
        admission.close_if_due(wall, operators(0), &mut cx);
        assert!(!admission.is_open());
    }
}

#[test]
fn four_ended_lanes_overrule_a_slow_clock_and_three_do_not() {
    for (size, ended, is_open) in [(7, 3, true), (7, 4, false), (10, 5, true), (10, 6, false)] {
        let (mut admission, mut cx) = (Admission::default(), context());
        cx.threshold = Threshold::new(size).unwrap();
        for wall in [1_000, 1_020] {
            cx.clock.set(wall);
            admission.close_if_due(wall, operators(ended), &mut cx);
        }
        assert_eq!(admission.is_open(), is_open);
    }
}

#[test]
fn a_certificate_earns_an_ack_only_before_the_seal_and_lateness_is_told_only_from_the_list() {
    let mut table = Table::new(METERS);
    let key = store(&mut table, entry(0, 1), Origin::Meter);
    table[key].passes = operators(5);
    let verdicts =
        |stage| [entry(0, 1), entry(1, 1)].map(|entry| final_answer(&entry, stage, &table, &context()));
    let [saved, late] = [Verdict::Saved, Verdict::Late].map(|verdict| Some(Answer::Verdict(verdict)));
    assert_eq!(verdicts(Stage::Saving), [saved, None]);
    assert_eq!([Stage::Recovering, Stage::Sealed, Stage::Decided].map(verdicts), [[None; 2]; 3]);
    assert_eq!(verdicts(Stage::Listed), [late, late]);
    table.inclusion_for_test(key).listed = true;
    assert_eq!(final_answer(&entry(0, 1), Stage::Listed, &table, &context()), saved);
}

#[test]
fn after_the_seal_a_certified_report_is_never_rejected_and_a_bad_one_still_is() {
    let mut table = Table::new(METERS);
    for (slot, passes) in [(0, 5), (1, 0)] {
        let key = store(&mut table, entry(slot, 1), Origin::Meter);
        (table[key].passes, table[key].fails) = (operators(passes), operators(3));
    }
    let verdicts = |stage| [0, 1].map(|slot| final_answer(&entry(slot, 1), stage, &table, &context()));
    assert_eq!(verdicts(Stage::Sealed), [None, Some(Answer::Verdict(Verdict::Invalid))]);
    assert_eq!(verdicts(Stage::Recovering), [None, None]);
}

#[test]
fn every_waiter_is_answered_once_and_those_without_room_are_told_to_ask_again() {
    let (mut admission, mut table, cx) = (Admission::default(), Table::new(METERS), context());
    let key = store(&mut table, entry(0, 1), Origin::Meter);
    for position in 0..EXTRA_WAITERS_MAX as u16 + 2 {
        admission.answer_or_wait(&arrival(entry(0, 1), true, position), Stage::Saving, &mut table, &cx);
    }
    assert_eq!(answers(&mut admission, Stage::Saving, &mut table), [(1, Answer::Notice(Notice::Pending))]);
    table[key].passes = operators(5);
    admission.review(0, Stage::Saving, &mut table, &cx);
    admission.review_all_soon();
    let saved = [0, 2, 3, 4].map(|position| (position, Answer::Verdict(Verdict::Saved)));
    assert_eq!(answers(&mut admission, Stage::Saving, &mut table), saved);
}

#[test]
fn custody_is_confirmed_only_of_a_meters_one_stored_report_while_admission_is_open() {
    let mut table = Table::new(METERS);
    for (slot, version) in [(0, 1), (1, 1), (1, 2)] {
        store(&mut table, entry(slot, version), Origin::Meter);
    }
    table.intern(&entry(2, 1));
    let mut confirmed = |mut admission: Admission, stage, wants_custody| {
        let mut cx = context();
        for ((slot, version), position) in [(0, 2), (0, 1), (1, 2), (2, 1), (3, 1)].into_iter().zip(0..) {
            let it = Arrival { wants_custody, ..arrival(entry(slot, version), true, position) };
            admission.answer_or_wait(&it, stage, &mut table, &cx);
        }
        admission.tick(stage, &mut table, &mut cx);
        let kept = |action| if let Action::Custody(_, positions) = action { positions } else { Vec::new() };
        Vec::from_iter(actions(&mut cx).into_iter().flat_map(kept))
    };
    assert_eq!(confirmed(Admission::default(), Stage::Saving, true), [1]);
    assert_eq!(confirmed(Admission::default(), Stage::Saving, false), [0; 0]);
    assert_eq!(confirmed(Admission::default(), Stage::Recovering, true), [0; 0]);
    assert_eq!(confirmed(Admission { closed: true, ..Admission::default() }, Stage::Saving, true), [0; 0]);
}
