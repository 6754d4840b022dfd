//! A register gives a district a second name, in the column `also`.

use crate::operator::{OWN_KEYS, Operator, register, removals, rows, signed_for};
use crate::snapshots::Town;
use gridsum_protocol::amendment::Overlap;
use gridsum_protocol::application::Objection::*;
use gridsum_register::{Basis, Register};
use std::ops::Range;

/// For each range of meters, its district and that one's second name.
fn with_names(parts: &[(Range<u64>, &str, &str)]) -> anyhow::Result<Register> {
    let key = &hex::encode([OWN_KEYS; 32]);
    let lines = parts.iter().flat_map(|(meters, name, also)| {
        meters
            .clone()
            .map(move |meter| format!("{meter},{name},household,{key},{key},installed,{also},North\n"))
    });
    let header = "meter,district,class,signing_key,exchange_key,status,also,DSO\n".to_owned();
    Register::parse((header + &String::from_iter(lines)).as_bytes())
}

#[test]
fn a_district_that_the_register_has_only_renamed_keeps_its_cover() {
    let mut town = Town::new(&[("Harbour", 100)]);
    let term = town.adopt(0, &rows(0..100, "Port", OWN_KEYS), Overlap::ForANotice);
    for (name, also) in [("Port", "Harbour"), ("Harbour", "Port")] {
        let register = with_names(&[(0..100, name, also)]).unwrap();
        assert_eq!([0, term].map(|term| town.disowned(&register, None, term)), [""; 2]);
    }
    let one_name = with_names(&[(0..100, "Port", "")]).unwrap();
    assert_eq!(town.disowned(&one_name, None, 0), "Harbour 0-99", "a depot looks the same");
}

#[test]
fn a_second_name_gives_no_cover_to_a_meter_that_is_fitted_elsewhere() {
    let register = with_names(&[(0..49, "Depot", "n/a"), (49..100, "Port", "Harbour")]).unwrap();
    assert_eq!(Town::new(&[("Harbour", 100)]).disowned(&register, None, 0), "Harbour 0-48");
}

#[test]
fn nor_to_any_while_the_roster_has_the_first_name_too() {
    let mut town = Town::new(&[("Harbour", 100), ("Depot", 100)]);
    let register = with_names(&[(0..49, "Depot", "Harbour"), (1000..1100, "Depot", "Harbour")]).unwrap();
    town.adopt(0, &removals(1000..1100), Overlap::None);
    assert_eq!(town.disowned(&register, Some(1), 0), "Harbour 0-48");
}

#[test]
fn a_register_is_refused_unless_each_second_name_is_one_whole_districts() {
    for (parts, why) in [
        ([(0..49, "Port", "Harbour"), (49..99, "Port", "")], "differ in the column `also`"),
        ([(0..49, "Port", "Harbour"), (49..99, "Port", "Hill")], "differ in the column `also`"),
        ([(0..49, "Depot", "Harbour"), (49..99, "Harbour", "")], "the name of two districts"),
        ([(0..49, "Depot", "Caf\u{e9}"), (49..99, "Port", "Cafe\u{301}")], "the name of two districts"),
        ([(0..49, "Hill", "Harbour"), (49..99, "Harbour", "Hill")], "the name of two districts"),
    ] {
        let error = with_names(&parts).unwrap_err().to_string();
        assert!(error.contains(why), "{error}");
    }
}

#[test]
fn a_renaming_needs_a_person_and_passes_only_whole_and_once_the_register_has_both_names() {
    let (mut operator, renaming) = (Operator::new(&[("Harbour", 200)]), rows(0..200, "Port", OWN_KEYS));
    let (one, both) =
        (register(&rows(0..200, "Harbour", OWN_KEYS)), with_names(&[(0..200, "Port", "Harbour")]).unwrap());
    assert_eq!(operator.offer(Basis::Register(&both), &renaming), [Some(Move); 200]);
    assert_eq!(operator.offer(Basis::Register(&one), &renaming), [Some(Renaming); 200]);
    operator.approve(&renaming[..90]);
    assert_eq!(signed_for(&operator.offer(Basis::Register(&both), &renaming)), 0);
    assert_eq!(operator.offer(Basis::Register(&both), &renaming[..90]), [Some(Renaming); 90]);
    let mut operator = Operator::new(&[("Harbour", 200)]);
    operator.approve(&renaming);
    for basis in [Basis::Register(&one), Basis::UnreadableRegister] {
        assert_eq!(operator.offer(basis, &renaming), [Some(Renaming); 200]);
    }
    assert_eq!(operator.offer(Basis::Register(&both), &renaming), [None; 200]);
}

/// Its totals are refused until then, and nobody should give a depot the district's name to end that.
#[test]
fn a_district_can_follow_a_register_that_has_only_its_new_name() {
    let (mut operator, moves) = (Operator::new(&[("Harbour", 200)]), rows(0..200, "Depot", OWN_KEYS));
    operator.approve(&moves);
    assert_eq!(operator.offer(Basis::Register(&register(&moves)), &moves), [None; 200]);
}
