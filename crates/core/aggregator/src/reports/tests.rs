use super::*;
use crate::testing::{METERS, actions, context, entry, operators, store};
use crate::{Arrival, Asker, RequestId};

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

/// These meters' reports, each of which is its slot's low byte, handed over one at a time.
fn packed(slots: std::ops::Range<u32>, lines: usize) -> Vec<Packed> {
    let (mut arrivals, asker) = (Arrivals::default(), Asker::new(RequestId(0), 0));
    for slot in slots {
        let (entry, report) = (entry(slot, 1), Some(vec![slot as u8].into()));
        let arrival = Arrival {
            asker,
            entry,
            report,
            on_time: true,
            waits: true,
            wants_custody: false,
            relaying: None,
        };
        arrivals.push(slot as usize % lines, &arrival);
    }
    arrivals.into_parts().0
}

#[test]
fn reports_that_come_one_by_one_fill_the_chunks_of_their_lines_in_order() {
    let chunks = packed(0..70, 2);
    assert_eq!(Vec::from_iter(chunks.iter().map(|it| it.arrivals.len())), [32, 3, 32, 3]);
    let found = chunks.iter().flat_map(|it| it.arrivals.iter().zip(it.chunk.reports()));
    let slots = (0..70).step_by(2).chain((1..70).step_by(2));
    assert!(found.map(|(it, report)| (it.entry.slot, report[0])).eq(slots.map(|slot| (slot, slot as u8))));
}

#[test]
fn a_packed_chunk_is_logged_without_a_copy_and_never_with_a_report_that_was_not_admitted() {
    let (packed, mut log, mut cx) = (packed(0..3, 1).remove(0), ReportIndex::default(), context());
    let counts = [0b111, 0, 0b101].map(|admitted| log.adopt(&packed, admitted, true, &mut cx).count());
    let stored = |action| if let Action::Store(id, chunk) = action { Some((id, chunk)) } else { None };
    let stored = Vec::from_iter(actions(&mut cx).into_iter().filter_map(stored));
    let [(0, whole), (1, cut)] = &stored[..] else { panic!("{stored:?}") };
    assert_eq!((counts, whole.0.as_ptr()), ([3, 0, 2], packed.chunk.0.as_ptr()));
    assert!(cut.reports().eq([&[0][..], &[2]]));
}
