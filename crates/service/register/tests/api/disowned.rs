//! Meters that are still enrolled, though the register says that they are gone or have other keys.

use crate::operator::{OWN_KEYS, Operator, RULE, register, removals, rows, signed_for};
use gridsum_protocol::application::Objection::*;
use gridsum_protocol::cover::Count;
use gridsum_protocol::registry::Registry;
use gridsum_register::{Basis, Register, RosterCheck};

fn check(operator: &Operator, register: &Register) -> RosterCheck {
    RosterCheck::of(&Registry::new(&operator.roster()), register, operator.rule)
}

#[test]
fn new_meters_wait_until_the_utility_removes_those_that_they_replace() {
    let mut operator = Operator::new(&[("Harbour", 150), ("Hill", 150)]);
    let (old, new, elsewhere) = (removals(0..49), rows(500..549, "Harbour", 2), rows(1500..1501, "Hill", 2));
    let register = register(&[&old[..], &new, &elsewhere].concat());
    let basis = Basis::Register(&register);
    assert_eq!(operator.offer(basis, &new), [Some(Disowned); 49]);
    assert_eq!(operator.offer(basis, &elsewhere), [None]);
    operator.approve(&new);
    assert_eq!(
        operator.offer(basis, &new),
        [Some(Disowned); 49],
        "an approval of the new ones is not enough"
    );

    let exchange = [old, new].concat();
    assert_eq!(signed_for(&operator.offer(basis, &exchange)), 7, "5% of the removals need nobody");
    operator.approve_by(basis, &exchange);
    assert_eq!(signed_for(&operator.offer(basis, &exchange)), 91);
    assert_eq!(check(&operator, &register).disowned(), 0);
}

#[test]
fn a_whole_generation_of_meters_is_replaced_on_one_review() {
    let mut operator = Operator::new(&[("Harbour", 1000)]);
    let exchange = [removals(0..1000), rows(2000..3000, "Harbour", 2)].concat();
    let register = register(&exchange);
    operator.offer(Basis::Register(&register), &exchange);
    operator.approve_by(Basis::Register(&register), &exchange);
    operator.offer(Basis::Register(&register), &exchange);
    assert_eq!(check(&operator, &register), RosterCheck::default());
    assert_eq!(operator.roster().districts()[0].meters.len(), 1000);
}

#[test]
fn an_addition_may_leave_a_twentieth_of_a_district_disowned_and_no_more() {
    for (stolen, objection) in [(10, None), (11, Some(Disowned))] {
        let mut operator = Operator::new(&[("Harbour", 199)]);
        let (rekeyed, new) = (rows(0..stolen, "Harbour", 2), rows(500..501, "Harbour", 2));
        let register = register(&[&rekeyed[..], &new].concat());
        assert_eq!(operator.assess(Basis::Register(&register), &new).objections, [objection]);
        // The cure is never held back, and counts in the same run.
        assert_eq!(operator.offer(Basis::Register(&register), &[new[0], rekeyed[0]]), [None, None]);
    }
}

#[test]
fn no_move_leaves_a_home_among_disowned_meters_or_takes_it_there() {
    let mut operator = Operator::new(&[("Harbour", 1000), ("Hill", 1000)]);
    let (out, back) = (rows(600..1000, "Hill", OWN_KEYS), rows(1000..1001, "Harbour", OWN_KEYS));
    operator.approve(&out);
    let register_of = |gone| register(&[&removals(0..gone), &out[..], &back].concat());
    assert_eq!(operator.offer(Basis::Register(&register_of(49)), &out), [Some(Disowned); 400]);
    operator.approve(&back);
    assert_eq!(operator.offer(Basis::Register(&register_of(60)), &back), [Some(Disowned)]);
}

#[test]
fn the_check_of_the_roster_counts_what_a_register_disowns_and_what_it_lacks() {
    let operator = Operator::new(&[("Harbour", 100), ("Hill", 100)]);
    let harbour = [removals(0..3), rows(3..6, "Harbour", 2), rows(6..100, "Harbour", OWN_KEYS)].concat();
    let hill = [removals([1000, 7777]), rows(1001..1090, "Hill", OWN_KEYS)].concat();
    let found = check(&operator, &register(&[harbour, hill].concat()));
    assert_eq!(
        (found.disowned(), &found.exposed[..], found.unregistered),
        (7, &["Harbour".to_owned()][..], 10)
    );
    assert_eq!(found.warnings().len(), 3);
}

/// The utility takes 49 meters to its depot and applies for nothing. Operators are paged, but cannot remove a meter.
#[test]
fn meters_that_the_utility_has_taken_away_give_no_cover() {
    let register = register(&[removals(0..49), rows(49..150, "Harbour", OWN_KEYS)].concat());
    demand_no_cover(Operator::new(&[("Harbour", 150)]), &register);
}

/// The register is true: the old meters work, with their keys, on the utility's own premises.
#[test]
fn meters_that_were_fitted_again_elsewhere_are_no_cover_for_the_district_that_they_left() {
    let mut operator = Operator::new(&[("Harbour", 150), ("Depot", 100)]);
    let (old, new) = (rows(0..49, "Depot", OWN_KEYS), rows(500..549, "Harbour", 2));
    let register = register(&[&old[..], &new].concat());
    let basis = Basis::Register(&register);
    assert_eq!(operator.offer(basis, &new), [Some(Disowned); 49]);
    let found = check(&operator, &register);
    assert_eq!((found.disowned(), &found.exposed[..]), (49, &["Harbour".to_owned()][..]));

    let exchange = [old, new].concat();
    operator.approve_by(basis, &exchange);
    assert_eq!(signed_for(&operator.offer(basis, &exchange)), 98);
    assert_eq!(check(&operator, &register).disowned(), 0);
}

#[test]
fn a_person_can_approve_moves_that_the_register_has_yet_to_hear_of() {
    let mut operator = Operator::new(&[("Harbour", 150), ("Hill", 100)]);
    let (register, moves) = (register(&rows(0..150, "Harbour", OWN_KEYS)), rows(0..50, "Hill", OWN_KEYS));
    operator.approve_by(Basis::Register(&register), &moves);
    assert_eq!(operator.offer(Basis::Register(&register), &moves), [None; 50]);
}

/// With a coverage of 4%, 49 meters read a home among 1,049, of which they are under a twentieth.
#[test]
fn where_little_coverage_is_asked_for_fewer_disowned_meters_hold_back_additions() {
    let mut operator = Operator::new(&[("Harbour", 1000)]);
    operator.rule.coverage_min_percent = 4;
    let new = rows(2000..2049, "Harbour", 2);
    let register = register(&[&removals(0..49), &new[..]].concat());
    assert_eq!(operator.offer(Basis::Register(&register), &new), [Some(Disowned); 49]);
    assert_eq!(check(&operator, &register).exposed, ["Harbour"]);
}

/// The new meters are fitted and enrolled beside the old ones, which the utility takes away only afterwards.
#[test]
fn meters_that_are_taken_away_after_their_successors_were_enrolled_give_no_cover() {
    let mut operator = Operator::new(&[("Harbour", 150)]);
    let new = rows(500..549, "Harbour", 2);
    let side_by_side = register(&[&rows(0..150, "Harbour", OWN_KEYS), &new[..]].concat());
    assert_eq!(operator.offer(Basis::Register(&side_by_side), &new), [None; 49]);
    demand_no_cover(
        operator,
        &register(&[removals(0..49), rows(49..150, "Harbour", OWN_KEYS), new].concat()),
    );
}

/// No district is exposed, but with a coverage of 4% each may join the pool with only its disowned meters.
#[test]
fn a_few_disowned_meters_in_each_of_many_districts_give_the_pool_no_cover() {
    let mut operator = Operator::new(&[("Harbour", 400), ("Hill", 400), ("Valley", 400)]);
    operator.rule.coverage_min_percent = 4;
    let found = check(&operator, &register(&removals((0..17).chain(1000..1016).chain(2000..2016))));
    assert_eq!((found.disowned(), found.exposed.len()), (49, 0));
    let discounts = found.discounts();
    let with_one_home = [("Harbour", 18), ("Hill", 16), ("Valley", 16)].map(|(name, counted)| {
        (Count { counted, enrolled: 400 }, discounts.get(name).map_or(0, |it| it.len() as u64))
    });
    let ruling = operator.rule.apply_discounting(with_one_home);
    assert!(ruling.system.is_err(), "49 meters in a depot and one home get a total");
}

#[test]
fn meters_give_no_cover_if_the_utility_has_taken_away_nine_tenths_of_a_district() {
    let register = register(&[removals(0..49), rows(49..55, "Harbour", OWN_KEYS)].concat());
    let discount = check(&Operator::new(&[("Harbour", 55)]), &register).discounts()["Harbour"].len() as u64;
    let fates = RULE.apply_discounting([(Count { counted: 50, enrolled: 55 }, discount)]).fates;
    assert!(!fates[0].is_in_system_total(), "one home and 49 in a depot get a total");
}

#[test]
fn no_share_of_all_meters_in_depots_is_cover_in_a_district_that_is_nearly_whole() {
    let whole = |meters| Count { counted: meters, enrolled: meters };
    let is_opened = |others| {
        RULE.apply_discounting([(whole(50), 49), (whole(39_950), others)]).fates[0].is_in_system_total()
    };
    assert_eq!([1_951, 1_952, 39_950].map(is_opened), [false; 3]);
}

#[test]
fn a_mass_is_most_of_the_roster_or_over_a_thousand_meters_and_a_twentieth_that_were_not_disowned_before() {
    let named = |meters: u64| [("Harbour".to_owned(), (0..meters).collect())].into();
    let is_mass =
        |(before, now, enrolled)| gridsum_register::is_mass_disowning(&named(before), &named(now), enrolled);
    assert_eq!(
        [(0, 500, 1_000), (0, 1_000, 3_000), (0, 2_000, 40_000), (1, 2_001, 40_000)].map(is_mass),
        [false; 4]
    );
    assert_eq!([(0, 1_001, 1_001), (0, 2_001, 40_000), (9_000, 11_001, 40_000)].map(is_mass), [true; 3]);
    assert_eq!([(0, 501, 1_000), (0, 1_001, 3_000)].map(is_mass), [true; 2]);
}

#[test]
fn a_whole_town_is_a_mass_however_small() {
    let all = [("Harbour".to_owned(), (0..900).collect())].into();
    let waits = gridsum_register::is_mass_disowning(&Default::default(), &all, 900);
    assert!(waits);
}

fn demand_no_cover(mut operator: Operator, register: &Register) {
    operator.offer(Basis::Register(register), &[]);
    let (found, roster) = (check(&operator, register), operator.roster());
    let (held, discount) = (found.disowned(), found.discounts()["Harbour"].len() as u64);
    let with_one_home = Count { counted: held + 1, ..roster.districts()[0].count() };
    assert!(
        !RULE.apply_discounting([(with_one_home, discount)]).fates[0].is_in_system_total(),
        "{held} meters in a depot and one home get a total"
    );
}

/// A home may join them before the register can be read again.
#[test]
fn a_district_that_has_gone_whole_to_a_depot_is_no_cover_for_a_new_home() {
    let found = check(&Operator::new(&[("Harbour", 50)]), &register(&rows(0..50, "Depot", OWN_KEYS)));
    let discount = found.discounts().get("Harbour").map_or(0, |it| it.len() as u64);
    assert!(
        !RULE.apply_discounting([(Count { counted: 51, enrolled: 51 }, discount)]).fates[0]
            .is_in_system_total()
    );
}

#[test]
fn meters_in_a_depot_give_no_cover_whatever_the_register_says_of_the_last_home() {
    let operator = Operator::new(&[("Harbour", 100), ("Hill", 100)]);
    let joined = [rows(99..100, "Depot", OWN_KEYS), rows(1000..1001, "Depot", OWN_KEYS)].concat();
    for rest in [
        vec![],
        rows(99..100, "Harbour", OWN_KEYS),
        rows(99..100, "Harbour", 2),
        rows(99..100, "Port", OWN_KEYS),
        joined,
        removals([99]),
        rows(99..100, "Depot", 2),
    ] {
        let found = check(&operator, &register(&[&rows(0..99, "Depot", OWN_KEYS)[..], &rest].concat()));
        assert!(found.discounts()["Harbour"].is_superset(&(0..99).collect()), "{rest:?}");
    }
}

#[test]
fn an_export_that_respells_every_district_is_a_mass() {
    let operator = Operator::new(&[("Harbour", 20), ("Hill", 20)]);
    let respelt = register(&[rows(0..20, "HARBOUR", OWN_KEYS), rows(1000..1020, "HILL", OWN_KEYS)].concat());
    let found = check(&operator, &respelt).discounts().clone();
    assert!(gridsum_register::is_mass_disowning(&Default::default(), &found, 40));
}
