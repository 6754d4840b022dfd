//! What can be checked of the statements before any list is read: their counts, and the rules on refusal.

use crate::finding::{Finding, Findings, Flaw, Subject};
use gridsum_protocol::committee::{Committee, Terms};
use gridsum_protocol::roster::Roster;
use gridsum_protocol::totals::{Outcome, Publication, Refusal, Statement};

/// Checks that there is one statement for each district of the signed roster, and one for the system. Nothing
/// else can be checked unless there is.
pub fn check_layout(publication: &Publication, roster: &Roster) -> Result<(), Finding> {
    let signed = publication.signed.summary.roster;
    if signed != roster.digest() {
        return Err(Finding::OtherRoster { signed, given: roster.digest() });
    }
    let (stated, actual) = (publication.statements.len(), roster.districts().len() + 1);
    if stated != actual {
        return Err(Finding::StatementCount { stated, actual });
    }
    let subjects =
        roster.districts().iter().map(|d| Subject::District(d.name.clone())).chain([Subject::System]);
    let misplaced =
        subjects.enumerate().find(|(i, expected)| Subject::of(&publication.statements[*i]) != *expected);
    misplaced.map_or(Ok(()), |(position, expected)| Err(Finding::Misplaced { position, expected }))
}

/// Checks each statement's counts, and that it is refused exactly if the rules demand it.
pub fn check(
    committee: &Committee,
    publication: &Publication,
    roster: &Roster,
    findings: &mut Findings,
) -> Coverage {
    let terms = committee.terms();
    let (mut opened, mut pool) = (Count::default(), Count::default());
    let mut districts = Vec::new();
    for (statement, district) in publication.districts().iter().zip(roster.districts()) {
        let counted = statement.list.iter().map(|part| u64::from(part.count)).sum();
        let count = Count { counted, enrolled: district.meters.len() as u64 };
        let ruling = count.may_open(terms);
        check_one(statement, count, committee.slices().into(), ruling, findings);
        districts.push(ruling.is_ok());
        if ruling.is_ok() { opened.add(count) } else { pool.add(count) }
    }

    let pool_ruling = pool.may_open(terms);
    let coverage = Coverage { districts, pool: pool_ruling.is_ok() };
    let counted = opened.counted + if coverage.pool { pool.counted } else { 0 };
    let ruling = if counted > 0 { Ok(()) } else { pool_ruling };
    if let Some(system) = publication.statements.last() {
        check_one(system, Count { counted, enrolled: opened.enrolled + pool.enrolled }, 0, ruling, findings);
    }
    coverage
}

fn check_one(
    statement: &Statement,
    count: Count,
    parts: usize,
    ruling: Result<(), Refusal>,
    findings: &mut Findings,
) {
    let mut flaw = |flaw| findings.flaw(statement, flaw);
    if statement.list.len() != parts {
        flaw(Flaw::Parts { stated: statement.list.len(), actual: parts });
    }
    if statement.enrolled != count.enrolled {
        flaw(Flaw::Enrolled { stated: statement.enrolled, actual: count.enrolled });
    }
    if statement.counted != count.counted {
        flaw(Flaw::Counted { stated: statement.counted, actual: count.counted });
    }
    match (statement.outcome, ruling) {
        (Outcome::Published { .. }, Err(reason)) => flaw(Flaw::MustRefuse(reason)),
        (Outcome::Refused { .. }, Ok(())) => flaw(Flaw::MustPublish),
        (Outcome::Refused { reason: stated }, Err(actual)) if stated != actual => {
            flaw(Flaw::Reason { stated, actual });
        }
        _ => {}
    }
}

/// What the rules say that the system's total covers.
#[derive(Debug, Default)]
pub struct Coverage {
    /// For each district, whether it may be opened by itself. The others make the pool.
    pub districts: Vec<bool>,
    /// Whether the pool may be opened.
    pub pool: bool,
}

#[derive(Clone, Copy, Default)]
struct Count {
    counted: u64,
    enrolled: u64,
}

impl Count {
    fn add(&mut self, other: Self) {
        self.counted += other.counted;
        self.enrolled += other.enrolled;
    }

    fn may_open(self, terms: &Terms) -> Result<(), Refusal> {
        terms.may_open(self.counted, self.enrolled)
    }
}
