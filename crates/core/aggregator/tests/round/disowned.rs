//! Meters that operators' registers disown, and that are listed all the same.

use crate::bench::{ALL, Bench, CUTOFF_MS};
use crate::figures;
use gridsum_aggregator::message::Message;
use gridsum_aggregator::{Event, Past, Record, Standing};
use gridsum_protocol::evidence::Culprit;
use gridsum_protocol::lane::{Annex, Batch, Body, Declaration, Head, NAMED_SLOTS_MAX, Names, set_slots};
use gridsum_protocol::list::Part;
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Operator, wire};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use std::ops::Range;
use std::sync::Arc;

/// Each operator's register disowns so many meters of the first district, from meter 0 on.
fn disown(bench: &mut Bench, counts: [u64; 7]) {
    for (&operator, count) in ALL.iter().zip(counts).filter(|(_, count)| *count > 0) {
        let round = bench.node(operator).round.as_mut().expect("it is up");
        round.set_disowned(Arc::new(
            [("D0".to_owned(), (0..count).collect()), ("Gone".to_owned(), [9].into())].into(),
        ));
    }
}

/// The totals of a district of 100 of which so many report, on the seals of operators 1 to 5.
fn totals(counts: [u64; 7], reporting: usize) -> Publication {
    let mut bench = Bench::new(&[100]);
    disown(&mut bench, counts);
    (bench.node(6).round, bench.node(7).round) = (None, None);
    bench.send_own_numbers(0..reporting);
    bench.finish()
}

#[test]
fn a_home_among_meters_that_were_taken_away_is_in_no_total_and_no_share_of_it_is_sent() {
    let mut bench = Bench::new(&[100, 50]);
    // Operators 1 and 2 side with the utility.
    disown(&mut bench, [0, 0, 49, 49, 49, 49, 49]);
    bench.link = |_, _, message| {
        assert!(
            !matches!(message, Message::Sums(0, sums) if sums.shares.len() != 1),
            "the district was opened"
        );
        true
    };
    bench.send_own_numbers(0..50);
    bench.send_own_numbers(100..150);
    let (totals, sum) = (bench.finish(), (100..150).sum());
    assert_eq!(figures(&totals), [(None, 50), (Some(sum), 50), (Some(sum), 50)]);
    assert!(totals.statements[0].is_barred());
}

#[test]
fn two_liars_can_neither_raise_a_discount_nor_lower_it() {
    assert_eq!(totals([1000, 1000, 0, 0, 0, 0, 0], 50).statements[0].wh(), Some((0..50).sum()));
    assert!(totals([0, 0, 1, 1, 1, 0, 0], 50).statements[0].is_barred());
}

#[test]
fn registers_that_all_differ_give_one_total_of_every_listed_reading() {
    let counts = [30, 6, 10, 50, 0, 0, 0];
    assert_eq!(figures(&totals(counts, 60))[0], (Some((0..60).sum()), 60));
    assert!(totals(counts, 59).statements[0].is_barred());
}

#[test]
fn a_district_that_is_taken_away_whole_but_for_one_home_is_in_no_total() {
    assert!(totals([99; 7], 100).statements[0].is_barred());
}

#[test]
fn so_is_one_whose_depot_has_a_thousand_meters_and_nearly_all_of_the_roster() {
    let mut bench = Bench::new(&[1_112]);
    disown(&mut bench, [1_001; 7]);
    (bench.node(6).round, bench.node(7).round) = (None, None);
    bench.send_own_numbers(0..1_002);
    assert!(bench.finish().statements[0].is_barred());
}

#[test]
fn counts_hold_for_the_interval_once_a_lane_has_begun_even_across_restarts() {
    let mut bench = Bench::new(&[100]);
    disown(&mut bench, [49; 7]);
    bench.send_own_numbers(0..50);
    bench.run_until(CUTOFF_MS / 2);
    (1..=3).for_each(|operator| bench.restart(operator));
    disown(&mut bench, [0, 0, 0, 7, 7, 7, 7]);
    let first = bench.finish();
    assert!(first.statements[0].is_barred());
    let is_count = |it: &&Record| matches!(it, Record::Followed(Batch { body: Body::Disowned(_), .. }));
    assert_eq!(bench.node(1).ledger.iter().filter(is_count).count(), 7);

    bench.node(4).totals = None;
    bench.restart(4);
    assert_eq!(bench.finish().statements, first.statements);
}

#[test]
fn a_liar_that_gives_each_peer_other_counts_causes_no_second_total() {
    for reporting in [55, 75] {
        let mut bench = Bench::new(&[100]);
        disown(&mut bench, [0, 0, 0, 0, 10, 20, 20]);
        let seat = bench.node(1).seat.clone();
        bench.node(1).round = None;
        for to in 2..=7 {
            let counts = Body::Disowned(Declaration::new(
                vec![(0, 15 * u32::from(to)), (8000, 1)],
                0..15 * u32::from(to),
                100,
            ));
            let sign =
                |head, body| Batch::sign(&seat.scope(0), seat.me.operator, head, body, &seat.secrets.signing);
            let (first, head) = sign(Default::default(), counts);
            let (end, head) = sign(head, Body::End);
            let mut heads = vec![Default::default(); 7];
            heads[0] = head;
            let lane = vec![first, end, sign(head, Body::Seal(heads)).0];
            bench.tell(to, gridsum_aggregator::Event::Message(seat.me, Message::Batches(lane)));
        }
        bench.send_own_numbers(0..reporting);
        let wh = bench.finish().statements[0].wh();
        assert!(wh == Some((0..reporting as i64).sum()) || (wh, reporting) == (None, 55), "{wh:?}");
    }
}

#[test]
fn counts_are_well_formed_only_in_order_and_at_the_start_of_a_lane() {
    let seat = Bench::new(&[1]).node(1).seat.clone();
    let sign = |head, body| Batch::sign(&seat.scope(0), seat.me.operator, head, body, &seat.secrets.signing);
    let is_well_formed = |head, counts: &[_]| {
        sign(head, Body::Disowned(Declaration::new(counts.into(), 0..1, 1)))
            .0
            .is_well_formed(seat.threshold(), 1)
    };
    let (start, later) = (Default::default(), sign(Default::default(), Body::End).1);
    assert!(is_well_formed(start, &[(0, 1), (gridsum_protocol::roster::DISTRICTS_MAX as u32 - 1, 1)]));
    assert!(!is_well_formed(later, &[(0, 1)]));
    for counts in [
        &[][..],
        &[(0, 1), (0, 1)],
        &[(1, 1), (0, 1)],
        &[(gridsum_protocol::roster::DISTRICTS_MAX as u32, 1)],
    ] {
        assert!(!is_well_formed(start, counts), "{counts:?}");
    }
}

/// Operator 1 has counts to give, has booted, and passes and then loses the only copy of every meter's report.
#[test]
fn the_fullest_honest_lane_is_followed_to_its_seal_and_has_room_for_no_more() {
    let mut bench = Bench::new(&[50]);
    bench.restart(1);
    bench.tell(1, Event::Past(Past { standing: Standing::InDoubt, ..Past::default() }));
    disown(&mut bench, [9, 0, 0, 0, 0, 0, 0]);
    bench.run_until(500);
    bench.link = |_, _, message| !matches!(message, Message::Fetch { .. });
    let reports: Vec<_> = (0..50).map(|meter| bench.report(meter, 1)).collect();
    bench.send(&reports, &[1]);
    bench.run_until(CUTOFF_MS - 100);
    [6, 7].into_iter().for_each(|away| bench.node(away).round = None);
    bench.node(1).spool.clear();
    bench.link = |_, _, _| true;
    bench.run_until(CUTOFF_MS + 20_000);
    assert_eq!(bench.finish().statements[0].counted, 0);

    let is_its = |record: &Record| match record {
        Record::Followed(batch) if batch.author.0 == 1 => Some(batch.clone()),
        _ => None,
    };
    let lane: Vec<_> = bench.node(2).ledger.iter().filter_map(is_its).collect();
    assert!(matches!([&lane[0].body, &lane[1].body], [Body::Disowned(_), Body::Booted]));
    assert_eq!(bench.progress(2).lane_entries[0], 2 * 50 + 4);
    let seat = bench.node(1).seat.clone();
    let head = lane[lane.len() - 1].head(&seat.scope(0));
    let (further, _) =
        Batch::sign(&seat.scope(0), seat.me.operator, head, Body::Booted, &seat.secrets.signing);
    assert!(!further.is_well_formed(seat.threshold(), 50));
}

#[test]
fn disowned_meters_that_are_silent_cost_a_district_no_total() {
    let mut bench = Bench::new(&[110]);
    disown(&mut bench, [40; 7]);
    bench.send_own_numbers(40..108);
    let (wh, counted) = figures(&bench.finish())[0];
    assert_eq!(counted, 68);
    assert!(wh.is_some(), "68 true homes have no total");
    assert_eq!(wh, Some((40..108).sum()));
}

fn begin_lane(bench: &mut Bench, operator: u8, declaration: Declaration) {
    begin_lane_with(bench, operator, Body::Disowned(declaration));
}

fn begin_lane_with(bench: &mut Bench, operator: u8, body: Body) {
    let seat = bench.node(operator).seat.clone();
    let key = &seat.secrets.signing;
    let (first, _) = Batch::sign(&seat.scope(0), seat.me.operator, Default::default(), body, key);
    bench.node(operator).ledger.push(Record::Followed(first));
    bench.restart(operator);
}

/// Every log has this first batch of an operator's lane, as an earlier program left it.
pub fn store_everywhere(bench: &mut Bench, operator: u8, body: Body) {
    begin_lane_with(bench, operator, body);
    let first = bench.node(operator).ledger.last().cloned().expect("it has just been written");
    for other in
        Vec::from_iter(ALL.iter().copied().filter(|&it| it != operator && bench.node(it).round.is_some()))
    {
        bench.node(other).ledger.push(first.clone());
        bench.restart(other);
    }
}

#[test]
fn no_annex_is_taken_from_a_peer() {
    let first = || Declaration::new(vec![(0, 1)], 0..1, 50);
    let annex = Annex { renamed: vec![1], meters: Vec::new() };
    let followed = [Body::Disowned(first()), Body::Annexed(first(), annex.into())].map(|body| {
        let mut bench = Bench::new(&[50]);
        begin_lane_with(&mut bench, 1, body);
        bench.run_until(2_000);
        bench.progress(2).lane_entries[0]
    });
    assert_eq!(followed, [1, 0]);
}

/// Operators 1 and 2 begin their lanes with this, and operators 3 to 5 disown those meters of a district of 110.
fn beside_liars(lie: Option<Declaration>, honest: [Range<u64>; 3], reporting: Range<usize>) -> Publication {
    let mut bench = Bench::new(&[110]);
    for (operator, meters) in (3..).zip(honest).filter(|(_, meters)| !meters.is_empty()) {
        let round = bench.node(operator).round.as_mut().expect("it is up");
        round.set_disowned(Arc::new([("D0".to_owned(), meters.collect())].into()));
    }
    (bench.node(6).round, bench.node(7).round) = (None, None);
    for (liar, lie) in [1, 2].into_iter().filter_map(|liar| Some((liar, lie.clone()?))) {
        begin_lane(&mut bench, liar, lie);
    }
    bench.run_until(500);
    bench.send_own_numbers(reporting);
    let totals = bench.finish();
    let is_lie = |it: &&Record| matches!(it, Record::Followed(Batch { author, body: Body::Disowned(_), .. }) if author.0 < 3);
    assert_eq!(bench.node(3).ledger.iter().filter(is_lie).count(), if lie.is_some() { 2 } else { 0 });
    totals
}

/// Nothing; or the highest count and the lowest, each with no names, with every bit set, and with the silent or no meter named.
fn lies() -> impl Iterator<Item = Option<Declaration>> {
    let silent = Declaration::new(Vec::new(), 0..40, 110).bitmap;
    let bitmaps = [Vec::new(), vec![0xff; 14], silent, vec![0; 14]];
    let lie = |bitmap: Vec<u8>| {
        [0, u32::MAX].map(|it| Declaration { counts: vec![(0, it)], bitmap: bitmap.clone() })
    };
    bitmaps.into_iter().flat_map(lie).map(Some).chain([None])
}

#[test]
fn two_liars_cannot_have_a_district_refused_for_silent_meters() {
    for lie in lies() {
        let totals = beside_liars(lie.clone(), [0..40, 0..40, 0..0], 40..90);
        assert_eq!(figures(&totals)[0], (Some((40..90).sum()), 50), "{lie:?}");
    }
}

#[test]
fn two_liars_cannot_pass_off_a_listed_meter_that_is_disowned_as_silent() {
    for lie in lies() {
        let totals = beside_liars(lie.clone(), [0..41, 40..41, 20..41], 40..90);
        assert!(totals.statements[0].is_barred(), "{lie:?}");
    }
}

#[test]
fn of_the_disowned_meters_just_those_that_are_listed_are_discounted() {
    let totals = |reporting| beside_liars(None, [0..40, 0..40, 0..40], reporting);
    assert_eq!(figures(&totals(27..90))[0], (Some((27..90).sum()), 63));
    assert!(totals(27..89).statements[0].is_barred());
}

/// Nodes cannot tell this from true registers, and 40 meters in a depot.
///
/// Pins a limit: journal/bugs/bug-false-register-refuses-district.md.
#[test]
fn three_false_registers_get_a_district_refused_that_has_its_cover() {
    let is_barred = |disowned| beside_liars(None, disowned, 0..89).statements[0].is_barred();
    assert!(!is_barred([0..0, 0..0, 0..0]));
    assert!(is_barred([0..40, 0..40, 0..40]));
}

#[test]
fn a_bitmap_is_well_formed_only_if_it_is_empty_or_fits_a_slice_that_is_not_too_large() {
    let seat = Bench::new(&[1]).node(1).seat.clone();
    let is_well_formed = |(bytes, meters)| {
        let body = Body::Disowned(Declaration { counts: vec![(0, 1)], bitmap: vec![0; bytes] });
        let (batch, _) =
            Batch::sign(&seat.scope(0), seat.me.operator, Default::default(), body, &seat.secrets.signing);
        batch.is_well_formed(seat.threshold(), meters)
    };
    let most = NAMED_SLOTS_MAX;
    assert_eq!([(0, 9), (2, 9), (most / 8, most), (0, most + 1)].map(is_well_formed), [true; 4]);
    assert_eq!([(1, 9), (3, 9), (most / 8 + 1, most + 1)].map(is_well_formed), [false; 3]);
    assert!(Declaration::new(vec![(0, 1)], 0..1, most + 1).slots().is_none());
}

#[test]
fn a_second_worker_tells_its_lead_that_any_listed_meter_may_be_disowned() {
    // How many it lists, and that figure.
    let tallied = |counts| {
        let mut bench = Bench::of_slice(&[60], 1, 2);
        disown(&mut bench, counts);
        (bench.node(6).round, bench.node(7).round) = (None, None);
        let roster = bench.node(1).seat.roster.clone();
        let reports = (10..60).filter(|&meter| roster.slot(meter as u64).is_some());
        bench.send(&Vec::from_iter(reports.map(|meter| bench.report(meter, 1))), &ALL[..5]);
        loop {
            assert!(bench.now < CUTOFF_MS + 3_000, "no tally was sent");
            bench.run_until(bench.now + 1);
            if let Some((.., Message::Tally(tally))) =
                bench.in_flight.iter().find(|it| matches!(it.2, Message::Tally(_)))
            {
                let (_, part, _, disowned): ((u16, Part, u32), Part, i64, u32) =
                    borsh::BorshDeserialize::deserialize(&mut &wire::encode(tally)[..]).unwrap();
                return (part.count, disowned);
            }
        }
    };
    let (listed, without_registers) = tallied([0; 7]);
    assert!(listed > 10 && without_registers == listed);
    assert_eq!(tallied([60, 0, 10, 10, 10, 0, 0]), (listed, listed));
    assert_eq!(tallied([10, 10, 60, 60, 0, 0, 0]), (listed, listed));
    assert_eq!(tallied([30; 7]), (listed, listed));
}

/// Whether a district of 110 with 40 disowned is refused, if its lanes give counts and name no meters.
fn is_barred_without_names(reporting: Range<usize>) -> bool {
    let mut bench = Bench::new(&[110]);
    for &operator in ALL {
        begin_lane(&mut bench, operator, Declaration::new(vec![(0, 40)], 0..40, NAMED_SLOTS_MAX + 1));
    }
    bench.run_until(500);
    bench.send_own_numbers(reporting);
    bench.finish().statements[0].is_barred()
}

#[test]
fn where_lanes_name_no_meters_their_counts_are_the_discount() {
    assert_eq!([0..89, 0..90].map(is_barred_without_names), [true, false]);
}

/// Has an operator's lane begin with a count of 40 and no names, and go on with these pieces of a bitmap.
fn begin_in_pieces(bench: &mut Bench, operator: u8, pieces: &[(u32, &[u8])]) {
    let (seat, mut head) = (bench.node(operator).seat.clone(), Head::default());
    let first = Body::Disowned(Declaration { counts: vec![(0, 40)], bitmap: Vec::new() });
    let rest = pieces.iter().map(|&(offset, bytes)| Body::Named(Names { offset, bitmap: bytes.to_vec() }));
    for body in [first].into_iter().chain(rest) {
        let (batch, next) = Batch::sign(&seat.scope(0), seat.me.operator, head, body, &seat.secrets.signing);
        bench.node(operator).ledger.push(Record::Followed(batch));
        head = next;
    }
    bench.restart(operator);
}

#[test]
fn every_meter_of_a_missing_piece_may_be_disowned() {
    // Meters 40 to 89 report. The last of them are in the twelfth byte.
    for (clear_bytes, is_barred) in [(7, false), (6, true)] {
        let mut bench = Bench::new(&[110]);
        for &operator in ALL {
            begin_in_pieces(&mut bench, operator, &[(0, &[0xff; 5]), (5, &vec![0; clear_bytes])]);
        }
        bench.run_until(500);
        bench.send_own_numbers(40..90);
        assert_eq!(bench.finish().statements[0].is_barred(), is_barred);
    }
}

#[test]
fn liars_that_name_meters_twice_are_followed_no_further_and_change_no_ruling() {
    for (reporting, is_barred) in [(27..89, true), (27..90, false)] {
        let mut bench = Bench::new(&[110]);
        disown(&mut bench, [0, 0, 40, 40, 40, 40, 40]);
        for (liar, byte) in [(1, 0), (2, 0xff)] {
            begin_in_pieces(&mut bench, liar, &[(0, &[byte; 14][..]); 5]);
        }
        bench.run_until(500);
        bench.send_own_numbers(reporting);
        bench.run_until(CUTOFF_MS - 500);
        assert_eq!(bench.progress(3).lane_entries[..2], [3, 3]);
        (bench.node(1).round, bench.node(2).round) = (None, None);
        assert_eq!(bench.finish().statements[0].is_barred(), is_barred);
    }
}

/// Operator 1 leads, so both liars' seals are decided. Some honest operators have followed another branch of their lanes.
#[test]
fn no_fork_or_overlap_of_liars_names_splits_the_ruling_or_changes_it() {
    let (mut backfilled, mut accusations) = (0, 0);
    for seed in 0..40 {
        let (mut bench, mut rng) = (Bench::new(&[110]), ChaCha20Rng::seed_from_u64(seed));
        disown(&mut bench, [0, 0, 40, 40, 40, 40, 40]);
        let mut piece = |is_in_order: bool, end: &mut u32| {
            let offset = if is_in_order && *end < 14 { *end } else { rng.random_range(0..14) };
            *end = rng.random_range(offset + 1..=14);
            let byte = [0, 0xff, rng.random()][rng.random_range(0..3)];
            (offset, vec![byte; (*end - offset) as usize])
        };
        for liar in [1, 2] {
            let mut end = 0;
            let pieces = Vec::from_iter((0..seed % 5).map(|_| piece(seed % 3 > 0, &mut end)));
            let (offset, bitmap) = piece(true, &mut 0);
            let (seat, body) = (bench.node(liar).seat.clone(), Body::Named(Names { offset, bitmap }));
            let (rival, _) =
                Batch::sign(&seat.scope(0), seat.me.operator, Head::default(), body, &seat.secrets.signing);
            for honest in 3..3 + (seed / 10) as u8 {
                bench.tell(honest, Event::Message(seat.me, Message::Batches(vec![rival.clone()])));
            }
            begin_in_pieces(&mut bench, liar, &Vec::from_iter(pieces.iter().map(|it| (it.0, &it.1[..]))));
        }
        bench.run_until(500);
        bench.send_own_numbers(27..89 + seed as usize % 2);
        let first = bench.finish().statements;
        assert_eq!(first[0].is_barred(), seed % 2 == 0, "seed {seed}");
        backfilled += bench.counters(3).batches_backfilled;

        bench.node(3).totals = None;
        bench.restart(3);
        assert_eq!(bench.finish().statements, first, "seed {seed}");
        for evidence in bench.nodes.iter().flat_map(|node| &node.evidence) {
            let culprit = evidence.verify(&bench.committee, None);
            assert!(matches!(culprit, Some(Culprit::Operator(Operator(1 | 2)))), "seed {seed}");
            accusations += 1;
        }
    }
    assert!(backfilled > 0 && accusations > 0, "no other branch was ever decided");
}

#[test]
fn names_fit_their_slice_and_leave_room_for_the_fullest_lane() {
    let seat = Bench::new(&[1]).node(1).seat.clone();
    let sign = |head, body| Batch::sign(&seat.scope(0), seat.me.operator, head, body, &seat.secrets.signing);
    let fits = |(offset, bytes)| {
        let body = Body::Named(Names { offset, bitmap: vec![0; bytes] });
        sign(Head::default(), body).0.is_well_formed(seat.threshold(), 17)
    };
    assert_eq!(
        [(0, 3), (2, 1), (0, 0), (0, 4), (3, 1), (u32::MAX, 1)].map(fits),
        [true, true, false, false, false, false]
    );

    let most = NAMED_SLOTS_MAX;
    for meters in (1..200).chain([most / 4, most / 4 + 1, most - 1, most, most + 1, most + 57, 5_000_000]) {
        // Every pass and loss, a boot, the end, the seal, and a large slice's declaration.
        let mut head = Head { entries: 2 * meters as u32 + 3 + u32::from(meters > most), ..Head::default() };
        let (slots, mut whole) = ((0..meters as u32).rev().step_by(99_999), Vec::new());
        for names in Names::of(slots.clone(), meters) {
            assert_eq!(names.offset as usize, whole.len());
            whole.extend(&names.bitmap);
            let (batch, next) = sign(head, Body::Named(names));
            assert!(batch.is_well_formed(seat.threshold(), meters), "{meters}");
            head = next;
        }
        assert!(whole.len() == meters.div_ceil(8) && set_slots(&whole).eq(slots.rev()), "{meters}");
    }
}

#[test]
fn a_node_that_catches_up_or_restarts_after_the_decision_finds_the_same_discount() {
    for (reporting, is_barred) in [(27..89, true), (27..90, false)] {
        let mut bench = Bench::new(&[110]);
        disown(&mut bench, [0, 0, 60, 40, 50, 0, 0]);
        (bench.node(6).round, bench.node(7).round) = (None, None);
        bench.send_own_numbers(reporting);
        assert_eq!(bench.finish().statements[0].is_barred(), is_barred);
        for operator in [4, 7] {
            bench.node(operator).totals = None;
            bench.restart(operator);
        }
        assert_eq!(bench.finish().statements[0].is_barred(), is_barred);
    }
}

/// Whether a district is refused that lists one home and 49 disowned meters, all in the second of two slices.
/// Operators 1 and 2 lie. The register of operator 3's second worker may be an old one, which disowns only one other meter.
fn is_barred_in_second_slice(is_copy_old: bool) -> bool {
    let [mut leads, mut seconds] = [0, 1].map(|slice| Bench::of_slice(&[150], slice, 2));
    let roster = seconds.node(1).seat.roster.clone();
    let meters = Vec::from_iter((0..150).filter(|&meter| roster.slot(meter).is_some()).take(51));
    for (slice, bench) in [&mut leads, &mut seconds].into_iter().enumerate() {
        (bench.node(6).round, bench.node(7).round) = (None, None);
        for operator in 1..=5 {
            let knows = operator > 3 || operator == 3 && !(is_copy_old && slice == 1);
            let disowned = meters[if knows { 1 } else { 50 }..].iter().copied().collect();
            let round = bench.node(operator).round.as_mut().expect("it is up");
            round.set_disowned(Arc::new([("D0".to_owned(), disowned)].into()));
        }
    }
    let reports = Vec::from_iter(meters[..50].iter().map(|&meter| seconds.report(meter as usize, 1)));
    seconds.send(&reports, ALL);
    leads.run_until(CUTOFF_MS);
    while seconds.now < CUTOFF_MS + 3_000 {
        seconds.run_until(seconds.now + 1);
        leads.in_flight.extend(seconds.in_flight.iter().filter(|it| it.1.slice == 0).cloned());
    }
    let totals = leads.finish();
    assert_eq!(totals.statements[0].counted, 50);
    totals.statements[0].is_barred()
}

#[test]
fn a_second_workers_old_register_does_not_undo_its_leads_discount() {
    assert!(is_barred_in_second_slice(false));
    assert!(is_barred_in_second_slice(true));
}

/// The totals of these districts, on the seals of operators 1 to 5. Some lanes were begun by a program that marked the first
/// district as renamed, and some registers disown so many of its meters.
fn with_renaming(
    districts: &[usize],
    renamers: &[u8],
    counts: [u64; 7],
    reporting: Range<usize>,
) -> Publication {
    let mut bench = Bench::new(districts);
    for &operator in renamers {
        let count = counts[usize::from(operator) - 1] as u32;
        let first = Declaration::new(vec![(0, count)], 0..count, districts.iter().sum());
        let annex = Annex { renamed: vec![1], meters: Vec::new() };
        store_everywhere(&mut bench, operator, Body::Annexed(first, annex.into()));
    }
    disown(&mut bench, counts);
    (bench.node(6).round, bench.node(7).round) = (None, None);
    bench.send_own_numbers(reporting);
    bench.finish()
}

#[test]
fn a_district_that_stored_lanes_mark_as_renamed_keeps_the_ruling_that_it_had() {
    assert_eq!(with_renaming(&[50], ALL, [0; 7], 0..50).statements[0].wh(), Some((0..50).sum()));
    assert_eq!(with_renaming(&[10, 25, 25], ALL, [0; 7], 0..60).statements[3].wh(), Some((0..60).sum()));
}

/// Operators 1 and 2 side with the utility. A register that lacks one of the meters sees no renaming, and disowns the rest.
#[test]
fn a_district_that_may_have_gone_whole_to_a_depot_hides_no_home_in_the_pool() {
    for (renamers, counts) in [(&[3, 4, 5][..], [0; 7]), (&[3], [0, 0, 0, 48, 48, 0, 0])] {
        let totals = with_renaming(&[49, 1], renamers, counts, 0..50);
        assert!(totals.statements[0].is_barred() && totals.statements[2].wh().is_none(), "{renamers:?}");
    }
}

#[test]
fn two_liars_that_call_a_district_renamed_cost_the_pool_nothing_even_beside_silent_disowned_meters() {
    let totals = with_renaming(&[40, 20], &[1, 2], [10; 7], 10..60);
    assert_eq!(totals.statements[2].wh(), Some((10..60).sum()));
}
