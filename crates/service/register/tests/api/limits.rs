//! What a node never signs for by itself, whatever its register says.

use crate::operator::{OWN_KEYS, Operator, Row, pieces, register, removals, signed_for};
use gridsum_protocol::amendment::{Change, RosterChange, Rows};
use gridsum_protocol::application::Objection::{self, *};
use gridsum_protocol::roster::DISTRICTS_MAX;
use gridsum_register::Basis;

/// Offers rows to an operator whose register says the same.
fn offer(operator: &mut Operator, rows: &[Row]) -> Vec<Option<Objection>> {
    operator.offer(Basis::Register(&register(rows)), rows)
}

#[test]
fn a_move_a_new_district_and_a_row_that_changes_nothing_wait() {
    let mut operator = Operator::new(&[("Harbour", 200), ("Depot", 50)]);
    let rows = [
        (1, Some(("Depot", OWN_KEYS))),
        (500, Some(("Annex", 2))),
        (2, Some(("Harbour", OWN_KEYS))),
        (999, None),
    ];
    assert_eq!(offer(&mut operator, &rows), [Move, SmallDistrict, NoChange, NoChange].map(Some));
}

#[test]
fn a_removal_and_an_enrolment_elsewhere_are_a_move_in_one_run_or_two() {
    let mut operator = Operator::new(&[("Harbour", 200), ("Hill", 200)]);
    let again = (1, Some(("Hill", OWN_KEYS)));
    assert_eq!(operator.offer(Basis::UtilitysWord, &[(1, None), again]), [None, Some(Repeated)]);
    assert_eq!(offer(&mut operator, &[again]), [Some(Move)]);
    assert_eq!(offer(&mut operator, &[(1, Some(("Harbour", OWN_KEYS)))]), [None]);
}

#[test]
fn removals_and_new_keys_together_stop_at_a_twentieth_of_each_district() {
    let mut operator = Operator::new(&[("Harbour", 200), ("Hill", 200)]);
    assert_eq!(signed_for(&offer(&mut operator, &removals(0..6))), 6);
    let rekeyed = Vec::from_iter((10..20).map(|meter| (meter, Some(("Harbour", 2)))));
    assert_eq!(offer(&mut operator, &rekeyed)[3..5], [None, Some(OverLimit)]);
    assert_eq!(signed_for(&offer(&mut operator, &removals(1000..1020))), 10);
}

#[test]
fn meters_that_a_register_adds_earn_no_room_to_remove_others() {
    let mut operator = Operator::new(&[("Harbour", 200)]);
    let added = Vec::from_iter((200..1000).map(|meter| (meter, Some(("Harbour", 2)))));
    assert_eq!(signed_for(&offer(&mut operator, &added)), 800);
    assert_eq!(signed_for(&offer(&mut operator, &removals(0..50))), 10);
}

#[test]
fn on_the_utilitys_word_additions_count_too() {
    let mut operator = Operator::new(&[("Harbour", 200)]);
    let added = Vec::from_iter((200..300).map(|meter| (meter, Some(("Harbour", 2)))));
    assert_eq!(signed_for(&operator.offer(Basis::UtilitysWord, &added)), 10);
    assert_eq!(signed_for(&operator.offer(Basis::UtilitysWord, &added)), 0);
}

#[test]
fn no_district_is_taken_below_the_size_that_a_total_needs() {
    for (size, removed) in [(30, 0), (50, 0), (51, 1), (52, 2), (53, 2)] {
        assert_eq!(signed_for(&offer(&mut Operator::new(&[("Harbour", size)]), &removals(0..9))), removed);
    }
}

#[test]
fn a_district_does_not_outgrow_the_pool_that_others_need_with_nobody_looking() {
    let mut operator = Operator::new(&[("Hamlet", 49), ("Hill", 30)]);
    assert_eq!(offer(&mut operator, &[(500, Some(("Hamlet", 2)))]), [Some(SmallDistrict)]);
}

#[test]
fn rows_that_five_others_signed_for_use_the_allowance_up() {
    let mut operator = Operator::new(&[("Harbour", 200)]);
    operator.adopted.extend(pieces(&removals(0..9)).into_iter().map(Change::Roster));
    assert_eq!(signed_for(&offer(&mut operator, &removals(10..20))), 1);
}

#[test]
fn a_run_with_padding_is_not_signed_for() {
    let (operator, good) = (Operator::new(&[("Harbour", 200)]), pieces(&removals([1])).remove(0));
    let empty_district = vec![Rows { name: "Harbour".into(), meters: Vec::new() }];
    let signs = |run: &[RosterChange]| operator.assess_pieces(Basis::UtilitysWord, run).ground.is_some();
    assert!(!signs(&[]) && !signs(&[good.clone(), RosterChange::default()]));
    assert!(!signs(&[RosterChange { enrol: empty_district, ..good.clone() }]) && signs(&[good]));
}

#[test]
fn not_even_a_person_can_approve_more_districts_than_a_roster_holds() {
    let mut operator = Operator::new(&[("Harbour", 50)]);
    let row = |meter: u64| (meter + 1000, Some((&*format!("D{meter}").leak(), 2)));
    let rows = Vec::from_iter((0..DISTRICTS_MAX as u64).map(row));
    operator.approve(&rows);
    assert_eq!(operator.offer(Basis::Nothing, &rows)[DISTRICTS_MAX - 2..], [None, Some(RosterFull)]);
}

#[test]
fn a_register_that_the_utility_feeds_cannot_grow_the_history_past_the_operators_ceiling() {
    let mut operator = Operator::new(&[("Harbour", 100)]);
    let additions =
        |meters: std::ops::Range<u64>| Vec::from_iter(meters.map(|it| (it, Some(("Harbour", 2)))));
    assert_eq!(operator.assess(Basis::Nothing, &[]).review.ceiling.rows_max, 3_000_000);
    operator.rows_max = Some(110);
    assert_eq!(offer(&mut operator, &additions(500..512))[9..], [None, Some(OverCeiling), Some(OverCeiling)]);

    // A removal still passes, but gives no room back, and neither new keys nor an approval get round the limit.
    assert_eq!(offer(&mut operator, &removals([500])), [None]);
    assert_eq!(offer(&mut operator, &additions(0..1)), [Some(OverCeiling)]);
    operator.approve(&additions(510..512));
    let review = operator.assess(Basis::Nothing, &additions(510..512)).review;
    assert_eq!((review.rows.len(), review.rows_waiting()), (0, 2));
    assert!(review.ceiling.advice().unwrap().contains("set `roster_rows_max` to 112 or more"));

    operator.rows_max = Some(112);
    assert_eq!(operator.offer(Basis::Nothing, &additions(510..512)), [None, None]);
}

#[test]
fn no_more_rows_are_heard_or_put_before_a_person_than_could_ever_pass() {
    let mut operator = Operator::new(&[("Harbour", 100)]);
    operator.rows_max = Some(110);
    let objections = operator.assess(Basis::Nothing, &removals(5000..6000)).objections;
    assert_eq!(objections, [vec![Some(NoChange); 110], vec![Some(OverCeiling); 890]].concat());
    let added = Vec::from_iter((5000..6000).map(|meter| (meter, Some(("Harbour", 2)))));
    let review = operator.assess(Basis::Nothing, &added).review;
    assert_eq!((review.rows.len(), review.rows_waiting()), (110, 1000));
}

#[test]
fn a_row_that_lowers_a_class_under_the_same_key_waits_for_a_person() {
    use gridsum_protocol::roster::{Class, Enrolment};
    let mut operator = Operator::new(&[("Harbour", 400)]);
    let works =
        |meter| ("Harbour", Enrolment { class: Class::Industrial, ..crate::operator::enrolment(meter, 1) });
    let raising = RosterChange::split(&[], [0, 1].map(works));
    assert_eq!(operator.assess_pieces(Basis::UtilitysWord, &raising).objections, [None; 2]);
    operator.adopted.extend(raising.into_iter().map(Change::Roster));

    let lowering = [(0, Some(("Harbour", 1))), (1, Some(("Harbour", 2)))];
    let register = register(&lowering);
    assert_eq!(operator.assess(Basis::Register(&register), &lowering).objections, [Some(LowerClass), None]);
    let shown = operator.assess(Basis::Nothing, &lowering).review.rows;
    assert_eq!(Vec::from_iter(shown.iter().map(|row| row.lowers_class)), [true, false]);
    operator.approve(&lowering);
    assert_eq!(operator.offer(Basis::Register(&register), &lowering), [None; 2]);
}

#[test]
fn a_key_that_was_ended_at_once_comes_back_only_by_an_approval_whatever_the_register_says() {
    let keys = |number| [(0, Some(("Harbour", number)))];
    let (own, removal) = (crate::operator::OWN_KEYS, [(0, None)]);
    // Each has the rows that were adopted, and those of them that had no overlap.
    for (adopted, at_once, objection) in [
        (vec![keys(2)], vec![0], Some(RevokedKey)),
        (vec![keys(2), keys(2)], vec![1], Some(RevokedKey)),
        (vec![keys(2), keys(3)], vec![0], Some(RevokedKey)),
        (vec![keys(2), removal], vec![0, 1], Some(RevokedKey)),
        (vec![removal, keys(2)], vec![0, 1], Some(RevokedKey)),
        (vec![keys(2)], vec![], None),
        (vec![removal], vec![0], None),
    ] {
        let (mut operator, stale) = (Operator::new(&[("Harbour", 400)]), register(&keys(own)));
        let changes = adopted.iter().flat_map(|rows| crate::operator::pieces(rows));
        operator.adopted.extend(changes.map(gridsum_protocol::amendment::Change::Roster));
        operator.at_once = at_once;
        for basis in [Basis::Register(&stale), Basis::UtilitysWord] {
            assert_eq!(operator.assess(basis, &keys(own)).objections, [objection], "{adopted:?}");
        }
        operator.approve(&keys(own));
        assert_eq!(operator.assess(Basis::Register(&stale), &keys(own)).objections, [None]);
    }
}
