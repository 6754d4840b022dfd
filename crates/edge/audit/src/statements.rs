//! The statements' counts, and the rule on which sums may be opened.

use crate::finding::{Finding, Findings, Flaw, Subject};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::cover::{Count, Fate};
use gridsum_protocol::slice_roster::SliceRoster;
use gridsum_protocol::totals::{Outcome, Publication, Refusal, Statement};

/// Checks that there is one statement for each district of the signed roster, and one for the system. Nothing
/// else can be checked unless there is.
pub fn check_layout(publication: &Publication, roster: &SliceRoster) -> Result<(), Finding> {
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

/// Checks each statement's counts, and that it is refused exactly if the rule demands it. Returns what the rule
/// says of each district.
pub fn check(
    committee: &Committee,
    publication: &Publication,
    roster: &SliceRoster,
    findings: &mut Findings,
) -> Vec<Fate> {
    let (slices, is_under_system) = (usize::from(committee.slices()), publication.slice_part(0).is_some());
    let (district_parts, system_parts) =
        if is_under_system && slices > 1 { (0, slices) } else { (slices, 0) };
    let mut counts = Vec::new();
    for (statement, district) in publication.districts().iter().zip(roster.districts()) {
        // Without parts, a district's count is held against the lists once all have been seen.
        let of_parts = statement.list.iter().map(|part| u64::from(part.count)).sum();
        let counted = if district_parts == 0 { statement.counted } else { of_parts };
        counts.push(Count { counted, ..district.count });
    }
    let barred = publication.districts().iter().map(Statement::is_barred);
    let ruling = committee.terms().rule().apply_barring(counts.iter().copied().zip(barred));
    for ((statement, count), fate) in publication.districts().iter().zip(counts).zip(&ruling.fates) {
        check_one(statement, count, district_parts, fate.refusal(), findings);
    }
    if let Some(system) = publication.statements.last() {
        check_one(system, ruling.system_count, system_parts, ruling.system.err(), findings);
    }
    ruling.fates
}

fn check_one(
    statement: &Statement,
    count: Count,
    parts: usize,
    refusal: Option<Refusal>,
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
    match (statement.outcome, refusal) {
        (Outcome::Published { .. }, Some(reason)) => flaw(Flaw::MustRefuse(reason)),
        (Outcome::Refused { .. }, None) => flaw(Flaw::MustPublish),
        (Outcome::Refused { reason: stated }, Some(actual)) if stated != actual => {
            flaw(Flaw::Reason { stated, actual });
        }
        _ => {}
    }
}
