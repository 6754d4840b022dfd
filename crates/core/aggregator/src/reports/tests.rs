use super::*;
use crate::testing::{METERS, actions, context, entry, operators, store};

#[test]
fn a_replayed_log_gives_every_report_its_old_place_and_uses_no_chunk_twice() {
    let (mut table, mut cx) = (Table::new(METERS), context());
    let reports: Vec<_> = (0..40).map(|slot| (table.intern(&entry(slot, 1)), Bytes::new())).collect();
    let written = ReportIndex::default().append(&reports, Origin::Meter, true, &table, &mut cx);

    let (mut log, mut table, mut replayed) = (ReportIndex::default(), Table::new(METERS), Vec::new());
    for action in actions(&mut cx) {
        if let Action::Record(Record::Stored { chunk, reports, .. }) = action {
            replayed.extend(log.replay(chunk, &reports, &mut table));
        }
    }
    assert_eq!(replayed, written);
    assert_eq!(log.append(&reports[..1], Origin::Peer, true, &table, &mut cx)[0].1.chunk(), 2);
}

#[test]
fn a_logged_report_of_no_meter_is_passed_over() {
    let (entries, mut table) = ([entry(METERS as u32, 1), entry(0, 1)], Table::new(METERS));
    assert_eq!(ReportIndex::default().replay(0, &entries, &mut table), [(Key(0), Location::new(0, 1))]);
}

#[test]
fn auditors_get_every_listed_report_or_none() {
    let (mut log, mut table) = (ReportIndex::default(), Table::new(METERS));
    for (key, place) in log.replay(0, &[entry(0, 1), entry(1, 1), entry(2, 1)], &mut table) {
        ReportIndex::note_stored(key, place, &mut table);
        table.inclusion_for_test(key).listed = key != Key(1);
    }
    assert_eq!(log.listed(&table), Some(vec![0b101]));
    table[Key(2)].location = None;
    assert_eq!(log.listed(&table), None);
}

#[test]
fn a_pass_is_settled_by_five_passes_three_fails_or_two_signed_reports_and_by_no_less() {
    let is_settled = |passes, fails, rival: Origin| {
        let mut table = Table::new(METERS);
        let key = store(&mut table, entry(0, 1), Origin::Peer);
        (table[key].passes, table[key].fails) = (operators(passes), operators(fails));
        store(&mut table, entry(0, 2), rival);
        table.is_settled(context().me, key, context().threshold)
    };
    assert!(!is_settled(4, 2, Origin::Meter), "a ticket does not show that the rival is signed");
    assert!(is_settled(5, 0, Origin::Meter) && is_settled(1, 3, Origin::Meter));
    assert!(is_settled(1, 0, Origin::Peer));
}

#[test]
fn an_operator_that_both_passes_and_fails_a_report_is_an_attester() {
    let mut candidate = table::Candidate::default();
    (candidate.passes, candidate.fails) = (operators(1), operators(2));
    assert_eq!(candidate.attesters(), operators(2));
}

#[test]
fn after_its_meters_pass_a_report_is_verified_only_to_learn_whether_it_is_signed() {
    let mut table = Table::new(METERS);
    let passed = store(&mut table, entry(0, 1), Origin::Peer);
    table[passed].verification = Verification::Passed;
    let ticketed = store(&mut table, entry(0, 2), Origin::Meter);
    let (signed, lacking) = (store(&mut table, entry(0, 3), Origin::Peer), table.intern(&entry(1, 1)));
    assert_eq!(
        [passed, ticketed, signed, lacking].map(|key| table.needs_verifying(key)),
        [false, true, false, false]
    );
}

#[test]
fn two_signed_reports_are_enough_only_once_this_operator_has_mentioned_one() {
    let (mut table, me) = (Table::new(METERS), context().me);
    let [key, _] = [1, 2].map(|version| store(&mut table, entry(0, version), Origin::Peer));
    assert!(!table.has_enough(0, me));
    table[key].fails.insert(me);
    assert!(table.has_enough(0, me));
    (table[key].fails, table[key].verification) = (operators(0), Verification::Passed);
    assert!(table.has_enough(0, me));
}
