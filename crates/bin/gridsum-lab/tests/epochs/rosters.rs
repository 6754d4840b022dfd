//! What a run of small changes to the roster costs a node's disk.

use crate::deployment::{Deployment, METERS, eventually, row, secret};
use gridsum_protocol::roster::Class;
use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

const CHANGES: u64 = 20;

#[test]
fn twenty_changes_of_one_row_leave_no_twenty_rosters_and_auditors_still_get_each() {
    let (operators, meters) = ([1, 2, 3, 4], (1..=METERS).map(|meter| row(meter, "Harbour", meter)));
    let mut it = Deployment::found(&operators, meters.collect(), "--interval 1s --cutoff 1s --notice 3");
    operators.into_iter().for_each(|operator| it.start_node((operator, 0)));
    eventually("the nodes", || operators.into_iter().all(|operator| it.is_ready((operator, 0))));

    let rekeyed = |meter| row(meter, "Harbour", 100 + meter);
    let change = |meter| {
        it.write("row.csv", rekeyed(meter));
        let first = it.amend("roster change --enrol row.csv --at-once");
        // One mirror can be ahead of the rest, and the next change must be signed to follow this one.
        let path = format!("/v1/adoptions/{}", meter - 1);
        let is_served =
            |operator| it.ask((operator, 0), &path, None).is_some_and(|(status, _)| status == 200);
        eventually("every mirror to have it", || operators.into_iter().all(is_served));
        first
    };
    let firsts = Vec::from_iter((1..=CHANGES).map(change));
    let signed = BTreeSet::from_iter(firsts.iter().map(|&first| it.publication(first).signed.summary.roster));
    assert_eq!(signed.len() as u64, CHANGES);

    // No change names this meter, so whatever holds its key is a whole roster.
    let untouched = secret(METERS).enrolment(METERS, Class::Household).signing_key.0;
    let first_roster = it.path("op1/roster.bin").metadata().unwrap().ino();
    assert_eq!(files_holding(&it.path("op1"), &untouched), [first_roster].into());

    for (meter, first) in (1..).zip(firsts) {
        let shown = it.run(0, &format!("roster show --interval {first}"));
        assert!(shown.contains(&rekeyed(meter)) && !shown.contains(&rekeyed(meter + 1)), "{shown}");
        let audit = it.json(&format!("audit --interval {first}"));
        assert_eq!(audit["changes"].as_array().unwrap().len() as u64, meter);
        assert_eq!(audit["changes"][0]["signed"][0]["ground"], "approval");
    }
}

/// Returns inodes, since the public folder has a second name for the first roster. A file that its node removes
/// meanwhile holds nothing.
fn files_holding(path: &Path, bytes: &[u8]) -> BTreeSet<u64> {
    if let Ok(entries) = path.read_dir() {
        return entries.flatten().flat_map(|entry| files_holding(&entry.path(), bytes)).collect();
    }
    let holds = std::fs::read(path).is_ok_and(|file| file.windows(bytes.len()).any(|it| it == bytes));
    path.metadata().ok().filter(|_| holds).map(|about| about.ino()).into_iter().collect()
}
