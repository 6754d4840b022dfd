use super::*;
use crate::Origin;
use crate::testing::{METERS, entry, store};
use gridsum_crypto::{Point, Scalar, Share};
use gridsum_protocol::roster::{Class, Enrolment, Roster};
use gridsum_protocol::slice_roster::SliceRoster;

/// Meters 0 to 34 are in one district, and the rest in another.
fn roster() -> Arc<SliceRoster> {
    let enrol = |meter| {
        let key = Point([meter as u8 + 1; 32]);
        let enrolment = Enrolment { meter, class: Class::Household, signing_key: key, exchange_key: key };
        (if meter < 35 { "east" } else { "west" }, enrolment)
    };
    let roster = Roster::new((0..METERS as u64).map(enrol)).unwrap();
    SliceRoster::new(&roster, |_| true).into()
}

fn sum(value: u64) -> Sum {
    Sum { share: Share { value: Scalar::from(value), blinding: Scalar::ZERO }, ..Sum::default() }
}

/// Meter `i` has a share of `10^i`. Meters 0 and 1 are in the running sums, and meters 1 and 2 on the list.
fn reconciled_sum(lost: Option<Key>) -> [[u8; 32]; 2] {
    let (roster, mut table) = (roster(), Table::new(METERS));
    for slot in 0..3 {
        let key = store(&mut table, entry(slot, 1), Origin::Meter);
        table.inclusion_for_test(key).summed = slot < 2;
    }
    let finished = Draft::new(roster.clone()).finish(&mut table, |key| matches!(key.0, 1 | 2));
    lost.into_iter().for_each(|key| table[key].location = None);
    let mut reconciliation = Reconciliation::new(finished, vec![sum(11), sum(0)], &mut table);
    assert!(!reconciliation.is_complete());
    assert_eq!(reconciliation.list().districts()[0].0.count, 2);
    while let Some(Task::Extract(reports)) = reconciliation.next_task(&table) {
        let weights: Vec<_> = reports.iter().map(|it| (it.key, Some(sum(10u64.pow(it.key.0))))).collect();
        // A report that was fetched again can be weighed twice.
        reconciliation.correct([weights.clone(), weights].concat(), &roster, &mut table);
    }
    let Step::Tally(tally, _) = reconciliation.tally(0, &[0, 0]) else { panic!("it is another step") };
    tally.districts[0].share
}

#[test]
fn the_sums_are_corrected_to_cover_exactly_the_list() {
    assert_eq!(reconciled_sum(None), sum(110).share.to_bytes());
}

#[test]
fn the_sums_start_afresh_if_a_report_that_must_come_out_is_lost() {
    assert_eq!(reconciled_sum(Some(Key(0))), sum(110).share.to_bytes());
}

#[test]
fn the_list_is_the_decided_one_whatever_was_drafted() {
    let list = |drafted: fn(&Table, Key) -> bool| {
        let (roster, mut table) = (roster(), Table::new(METERS));
        (0..METERS as u32).for_each(|slot| _ = table.intern(&entry(slot, 1)));
        let mut draft = Draft::new(roster);
        [0, 35].into_iter().for_each(|slot| draft.mark_stale(slot));
        draft.step(&mut table, drafted);
        draft.finish(&mut table, |key| key.0 < 40)
    };
    let undrafted = list(|_, _| false);
    assert_eq!(undrafted.list.districts().iter().map(|(part, _)| part.count).collect::<Vec<_>>(), [35, 5]);
    assert_eq!(list(|_, _| true), undrafted);
    assert_eq!(list(|_, key| key.0 % 2 == 0), undrafted);
}

#[test]
fn the_sums_are_not_gathered_while_a_job_is_adding_to_them() {
    let (mut accumulator, threshold) = (Accumulator::new(1), gridsum_crypto::Threshold::new(4).unwrap());
    for lent in [accumulator.clone(), accumulator.clone()] {
        assert!(accumulator.take(threshold).is_none());
        lent.add([(0, gridsum_crypto::dealing::Dealt::public(2))]);
    }
    assert_eq!(accumulator.take(threshold).unwrap()[0].share.value, Scalar::from(4u8));
}
