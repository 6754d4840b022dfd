//! Which meters one reading of a register disowns under each of the rosters that a history makes.

use crate::operator::{OWN_KEYS, Operator, Row, pieces, register, removals, rows};
use gridsum_fixtures::played::Signers;
use gridsum_protocol::amendment::{Amendment, Overlap};
use gridsum_protocol::history::History;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::{Hash, Interval, Threshold};
use gridsum_register::{Register, RowChange, Snapshot, TermCheck};
use std::sync::Arc;

pub struct Town {
    all: Rehearsal,
    first: Roster,
    history: History,
}

impl Town {
    pub fn new(districts: &[(&'static str, u64)]) -> Self {
        let (first, threshold) = (Operator::new(districts).first, Threshold::new(4).unwrap());
        let all = Rehearsal::new(threshold, 1, first.digest(), |_, _| Default::default(), &mut rand::rng());
        Self { history: History::new(Arc::new(all.sign().unwrap())), all, first }
    }

    /// Returns the term that they begin.
    pub fn adopt(&mut self, interval: Interval, rows: &[Row], overlap: Overlap) -> Interval {
        let (committee, head) = (self.history.committee_chain().newest().clone(), self.history.next_place());
        let piece = RowChange::pack(pieces(rows).iter().flat_map(RowChange::all_of)).remove(0);
        let rows = Amendment::sign_rows(head, piece, overlap, &self.all.utility);
        let signers = Signers { of: &self.all, count: 4, roster: Hash::default() };
        self.history.extend(signers.adopt(interval, rows).into()).unwrap();
        interval + committee.terms().notice_intervals
    }

    fn check(&self, register: &Register, seen: Option<u64>, term: Interval) -> TermCheck {
        let mut snapshot = Snapshot::new(Arc::new(register.clone()), seen);
        snapshot.check(&self.history, &self.first, &[term].into());
        snapshot.terms.remove(&term).unwrap()
    }

    /// Each district's disowned meters, as its name, their first and their last. None between those is left out.
    pub fn disowned(&self, register: &Register, seen: Option<u64>, term: Interval) -> String {
        let found = self.check(register, seen, term).disowned;
        let district = |(name, meters): (_, &std::collections::BTreeSet<u64>)| {
            let (first, last) = (meters.first().unwrap(), meters.last().unwrap());
            assert_eq!(meters.len() as u64, last - first + 1, "{meters:?}");
            format!("{name} {first}-{last}")
        };
        Vec::from_iter(found.iter().map(district)).join(", ")
    }
}

#[test]
fn a_node_that_catches_up_holds_each_roster_that_it_learns_against_the_register() {
    let mut town = Town::new(&[("Harbour", 60)]);
    let (swaps, later) = (rows(0..12, "Harbour", 2), rows(60..62, "Harbour", OWN_KEYS));
    let register = register(&[&swaps[..], &removals(60..62)].concat());
    let term = town.adopt(0, &[swaps, later].concat(), Overlap::None);
    assert_eq!([0, term].map(|term| town.disowned(&register, None, term)), ["Harbour 0-11", "Harbour 60-61"]);
}

#[test]
fn meters_whose_removal_is_not_yet_in_force_still_give_no_cover() {
    let mut town = Town::new(&[("Harbour", 150), ("Hill", 100)]);
    let register = register(&removals((0..49).chain([1000])));
    let term = town.adopt(0, &removals(0..47), Overlap::None);
    let found = [0, term].map(|term| town.disowned(&register, Some(1), term));
    assert_eq!(found, ["Harbour 0-48, Hill 1000-1000", "Harbour 47-48, Hill 1000-1000"]);
}

#[test]
fn former_keys_give_no_cover_in_the_district_that_their_meters_have_moved_to() {
    let mut town = Town::new(&[("Harbour", 100), ("Hill", 100)]);
    let moves = [rows(1000..1049, "Harbour", 2), rows(1049..1060, "Harbour", OWN_KEYS)].concat();
    let (register, term) = (register(&moves), town.adopt(0, &moves, Overlap::ForANotice));
    let (within, after) =
        (town.adopt(1, &removals([7]), Overlap::None), town.adopt(term, &removals([8]), Overlap::None));
    for seen in [None, Some(0), Some(1), Some(3)] {
        let found = [0, term, within, after].map(|term| town.disowned(&register, seen, term));
        assert_eq!(found, ["Hill 1000-1059", "Harbour 1000-1048", "Harbour 1000-1048", ""], "{seen:?}");
    }
}

#[test]
fn nor_do_keys_that_a_meter_had_between_two_swaps() {
    let mut town = Town::new(&[("Harbour", 100)]);
    town.adopt(0, &rows(0..49, "Harbour", 2), Overlap::ForANotice);
    let back = town.adopt(1, &rows(0..49, "Harbour", OWN_KEYS), Overlap::ForANotice);
    assert_eq!(town.disowned(&register(&rows(0..49, "Harbour", OWN_KEYS)), Some(2), back), "Harbour 0-48");
}

#[test]
fn a_register_that_fails_during_a_roll_out_disowns_none_of_the_rows_that_are_approved_meanwhile() {
    let mut town = Town::new(&[("Harbour", 100), ("Hill", 100)]);
    let register = register(&[rows(0..100, "Harbour", OWN_KEYS), removals([500])].concat());
    let approved = [
        rows(0..90, "Harbour", 2),
        rows(90..95, "Hill", OWN_KEYS),
        rows(95..99, "Hill", 2),
        rows(500..501, "Hill", 2),
    ];
    let term = town.adopt(0, &approved.concat(), Overlap::ForANotice);
    assert_eq!(town.disowned(&register, Some(0), term), "");
    assert_eq!(
        town.check(&register, Some(1), term).disowned["Harbour"].len(),
        90,
        "one that is read afterwards does"
    );
}

#[test]
fn no_later_row_gives_cover_to_a_meter_that_had_none_or_to_a_planned_device() {
    let line = |meter, keys: u8, status| {
        format!("{meter},Harbour,household,{0},{0},{status}\n", hex::encode([keys; 32]))
    };
    let swaps =
        String::from_iter((0..49).map(|it| line(it, OWN_KEYS, "installed") + &line(it, 2, "planned")));
    let (depot, van) = (register(&removals(0..49)), Register::parse(swaps.as_bytes()).unwrap());
    for (register, district, keys) in [
        (&depot, "Harbour", OWN_KEYS),
        (&depot, "Harbour", 2),
        (&depot, "Hill", OWN_KEYS),
        (&van, "Harbour", 2),
        (&van, "Hill", 2),
    ] {
        let mut town = Town::new(&[("Harbour", 100), ("Hill", 100)]);
        let term = town.adopt(0, &rows(0..49, district, keys), Overlap::None);
        assert_eq!(town.disowned(register, Some(0), term), format!("{district} 0-48"));
    }
}

/// The removal of meter 0 is adopted, and the register hears of it during the notice.
#[test]
fn a_removal_is_a_mass_only_if_it_takes_most_of_the_roster_that_it_leaves() {
    let is_mass = |enrolled, removed| {
        let (mut town, register) = (Town::new(&[("Harbour", enrolled)]), register(&removals(removed)));
        let terms = [0, town.adopt(0, &removals([0]), Overlap::None)];
        terms.iter().any(|term| town.check(&register, Some(1), *term).is_mass(&Default::default()))
    };
    assert!(!is_mass(2, 0..1), "half of the town");
    assert!(is_mass(3, 0..2), "most of the roster in force");
    assert!(is_mass(4, 1..3), "most of the roster to come");
}
