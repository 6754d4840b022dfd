//! One honest operator, and the history that comes of what it signs for. The other four would decide alike.

use gridsum_crypto::Point;
use gridsum_protocol::MeterId;
use gridsum_protocol::amendment::{Change, Overlap, RosterChange};
use gridsum_protocol::application::Objection;
use gridsum_protocol::cover::{COVERAGE_DEFAULT_PERCENT, METERS_MIN, Rule};
use gridsum_protocol::registry::Registry;
use gridsum_protocol::roster::{Class, Enrolment, Roster};
use gridsum_register::{Approval, Assessment, Basis, Case, Register, RowChange, assess};

pub const RULE: Rule = Rule { meters_min: METERS_MIN, coverage_min_percent: COVERAGE_DEFAULT_PERCENT };

/// A meter, and unless it is to be removed, its district and the number of its keys.
pub type Row = (MeterId, Option<(&'static str, u8)>);
/// The number of the keys that every meter of the first roster has.
pub const OWN_KEYS: u8 = 1;

pub struct Operator {
    pub first: Roster,
    pub adopted: Vec<Change>,
    /// The places in `adopted` of the changes that had no overlap.
    pub at_once: Vec<usize>,
    pub approvals: Vec<Approval>,
    pub rows_max: Option<u64>,
    pub rule: Rule,
    pub ending_overlaps: std::collections::HashSet<MeterId>,
    pub overlap: Overlap,
}

impl Operator {
    /// The meters of the district at position `n` are numbered from `1000 * n`.
    pub fn new(districts: &[(&'static str, u64)]) -> Self {
        let meters = districts.iter().zip(0..).flat_map(|(&(name, size), position)| {
            (0..size).map(move |meter| (name, enrolment(1000 * position + meter, OWN_KEYS)))
        });
        Self {
            first: Roster::new(meters).unwrap(),
            adopted: Vec::new(),
            at_once: Vec::new(),
            approvals: Vec::new(),
            rows_max: None,
            rule: RULE,
            ending_overlaps: Default::default(),
            overlap: Overlap::ForANotice,
        }
    }

    pub fn assess_pieces(&self, basis: Basis, run: &[RosterChange]) -> Assessment {
        let adopted: Vec<_> = self.adopted.iter().collect();
        let overlap_of = |at| if self.at_once.contains(&at) { Overlap::None } else { Overlap::ForANotice };
        let case = Case {
            adopted_overlaps: &Vec::from_iter((0..adopted.len()).map(overlap_of)),
            first: &self.first,
            adopted: &adopted,
            ending_overlaps: &self.ending_overlaps,
            overlaps: &vec![self.overlap; run.len()],
            rule: self.rule,
            approvals: &self.approvals,
            basis,
            rows_max: self.rows_max,
        };
        assess(&case, &Vec::from_iter(run))
    }

    /// Each row is a piece of its own, so that objections come in the order of the rows.
    pub fn assess(&self, basis: Basis, rows: &[Row]) -> Assessment {
        self.assess_pieces(basis, &pieces(rows))
    }

    /// Adopts the rows that it would sign for, as the utility's command brings about. Returns its objections.
    pub fn offer(&mut self, basis: Basis, rows: &[Row]) -> Vec<Option<Objection>> {
        let objections = self.assess(basis, rows).objections;
        let confirmed = rows.iter().zip(&objections).filter(|(_, objection)| objection.is_none());
        let run = pieces(&confirmed.map(|(row, _)| *row).collect::<Vec<_>>());
        let run = RowChange::pack(run.iter().flat_map(RowChange::all_of));
        assert_eq!(
            self.assess_pieces(basis, &run).ground.is_some(),
            !run.is_empty(),
            "its opinion was false"
        );
        self.adopted.extend(run.into_iter().map(Change::Roster));
        objections
    }

    /// A person approves all these rows.
    pub fn approve(&mut self, rows: &[Row]) {
        self.approve_by(Basis::Nothing, rows);
    }

    /// A person approves those of these rows that wait.
    pub fn approve_by(&mut self, basis: Basis, rows: &[Row]) {
        self.approvals.push(self.assess(basis, rows).review.approval());
    }

    pub fn roster(&self) -> Roster {
        let mut registry = Registry::new(&self.first);
        self.adopted.iter().for_each(|change| registry.apply(change));
        registry.roster()
    }
}

pub fn pieces(rows: &[Row]) -> Vec<RosterChange> {
    let piece = |&(meter, to): &Row| match to {
        None => RosterChange::split(&[meter], []),
        Some((district, keys)) => RosterChange::split(&[], [(district, enrolment(meter, keys))]),
    };
    rows.iter().flat_map(piece).collect()
}

/// A register that says just what these rows do.
pub fn register(rows: &[Row]) -> Register {
    let line = |&(meter, to): &Row| match to {
        None => format!("{meter},,,,,removed\n"),
        Some((district, keys)) => format!("{meter},{district},household,{0},{0}\n", hex::encode([keys; 32])),
    };
    Register::parse(rows.iter().map(line).collect::<String>().as_bytes()).unwrap()
}

pub fn enrolment(meter: MeterId, keys: u8) -> Enrolment {
    Enrolment {
        meter,
        class: Class::Household,
        signing_key: Point([keys; 32]),
        exchange_key: Point([keys; 32]),
    }
}

pub fn rows(meters: std::ops::Range<u64>, district: &'static str, keys: u8) -> Vec<Row> {
    meters.map(|meter| (meter, Some((district, keys)))).collect()
}

pub fn removals(meters: impl IntoIterator<Item = MeterId>) -> Vec<Row> {
    meters.into_iter().map(|meter| (meter, None)).collect()
}

pub fn signed_for(objections: &[Option<Objection>]) -> usize {
    objections.iter().filter(|objection| objection.is_none()).count()
}
