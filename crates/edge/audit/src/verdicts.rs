//! Judging evidence without an audit of its interval.

use gridsum_protocol::evidence::{Culprit, Evidence};
use gridsum_protocol::history::History;
use gridsum_protocol::slice_roster::{self, ScanError};
use std::io::{Read, Seek};

/// Each proof with whether it holds, by the committee and the roster of its own interval.
pub fn verdicts(
    history: &History,
    mut first_roster: impl Read + Seek,
    mut all: Vec<Evidence>,
) -> Result<Vec<(Evidence, bool)>, ScanError> {
    let committee_at = |interval| history.committee_chain().committee_at(interval);
    // The roster that a proof against a meter needs. One is held at a time.
    let roster_of = |evidence: &Evidence| {
        let Culprit::Meter(meter) = evidence.accused() else { return None };
        Some((history.term_of(evidence.interval()), committee_at(evidence.interval()).slice_of(meter)))
    };
    all.sort_by_key(roster_of);
    let mut hold = Vec::new();
    for alike in all.chunk_by(|a, b| roster_of(a) == roster_of(b)) {
        let scan = |(term, slice)| {
            let changes = history.amendments_at(term).map(|amendment| amendment.change());
            slice_roster::scan(&mut first_roster, changes, committee_at(term), slice)
        };
        let roster = alike.first().and_then(roster_of).map(scan).transpose()?;
        let find = |meter| roster.as_ref().and_then(|roster| Some(*roster.meter(roster.slot(meter)?)));
        hold.extend(alike.iter().map(|it| it.verify_with(committee_at(it.interval()), find).is_some()));
    }
    Ok(all.into_iter().zip(hold).collect())
}
