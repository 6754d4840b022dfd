//! Meters that are still enrolled, though the register says that they are gone or have other keys.

use crate::operator::{OWN_KEYS, Operator, RULE, Row, register, removals, signed_for};
use gridsum_protocol::application::Objection::*;
use gridsum_protocol::cover::Count;
use gridsum_protocol::registry::Registry;
use gridsum_register::{Basis, Register, RosterCheck};
use std::ops::Range;

fn rows(meters: Range<u64>, district: &'static str, keys: u8) -> Vec<Row> {
    meters.map(|meter| (meter, Some((district, keys)))).collect()
}

fn check(operator: &Operator, register: &Register) -> RosterCheck {
    RosterCheck::of(&Registry::new(&operator.roster()), register)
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
#[should_panic(expected = "known issue: meters-taken-away")]
fn meters_that_the_utility_has_taken_away_give_no_cover() {
    let mut operator = Operator::new(&[("Harbour", 150)]);
    let register = register(&[removals(0..49), rows(49..150, "Harbour", OWN_KEYS)].concat());
    operator.offer(Basis::Register(&register), &[]);
    let (held, roster) = (check(&operator, &register).disowned(), operator.roster());
    let with_one_home = Count { counted: held + 1, ..roster.districts()[0].count() };
    assert!(
        !RULE.apply([with_one_home]).fates[0].is_in_system_total(),
        "known issue: meters-taken-away: {held} meters in a depot and one home get a total"
    );
}
