//! What outlasts an interval's reports: the auditor's record, and a receipt's check against the list.

use crate::receipts::receipt;
use crate::server::Conduct::{Honest, Lacking, Pruned};
use crate::server::serve;
use crate::world::{INTERVAL, SMALL_POOL, World, meter};
use gridsum_audit::record::{Entry, Outcome, Record};
use gridsum_audit::{Claims, Finding, online};
use gridsum_protocol::answer::Verdict;
use std::fs;
use tokio::runtime::Runtime;

#[test]
fn a_receipt_is_held_against_the_list_once_the_reports_are_pruned_and_two_liars_cannot_bring_that_about() {
    let runtime = Runtime::new().unwrap();
    let audit = |conduct, meters: &[u64]| {
        let (world, reader) = runtime.block_on(serve(World::new(SMALL_POOL), conduct));
        let saved = |index: &u64| receipt(&world, &world.report(meter(0, *index), |_| {}), Verdict::Saved, 5);
        let claims = Claims { receipts: meters.iter().map(saved).collect(), ..Claims::default() };
        let publication = &world.published.publication;
        let is_pruned = runtime.block_on(online::are_reports_pruned(&reader, publication));
        let conclusion =
            online::audit(runtime.handle(), &reader, publication, claims, None).map(|it| it.audit.conclude());
        (is_pruned, conclusion.ok().map(|it| (it.has_reports, it.receipts.len(), it.findings)))
    };
    assert_eq!(audit([Pruned; 7], &[1]), (true, Some((false, 1, vec![]))));
    let dropped = vec![Finding::SavedNotListed { meter: meter(0, 60) }];
    assert_eq!(audit([Pruned; 7], &[1, 60]), (true, Some((false, 1, dropped))));
    assert_eq!(audit([Pruned; 7], &[]), (true, None), "nothing passes without a receipt to check");
    let beside_liars = |others| [Pruned, Pruned, others, others, others, others, others];
    assert_eq!(audit(beside_liars(Honest), &[1]), (false, Some((true, 1, vec![]))));
    assert_eq!(audit(beside_liars(Lacking), &[1]), (false, None));
}

#[test]
fn no_line_of_a_record_can_be_changed_moved_or_overruled_and_a_torn_one_costs_only_itself() {
    let (world, folder) = (World::new(&[60]), tempfile::tempdir().unwrap());
    let (key, other) = (&world.rehearsal.utility, &world.rehearsal.operators[0].signing);
    let record = Record::new(folder.path(), &world.committee, key.public());
    let passed = Entry::of(&world.audit_with(Claims::default()).conclude(), 0);
    assert_eq!((passed.outcome, passed.reports), (Outcome::Passed, 60));
    let entry = |later, outcome| Entry { interval: INTERVAL + later, outcome, ..passed.clone() };
    let entries = [entry(0, Outcome::Passed), entry(1, Outcome::Failed), entry(2, Outcome::Passed)];
    entries[..2].iter().for_each(|entry| record.append(entry, key).unwrap());
    let file = folder.path().read_dir().unwrap().next().unwrap().unwrap().path();
    let text = fs::read_to_string(&file).unwrap();

    fs::write(&file, format!("{text}{}", &text[..40])).unwrap();
    assert_eq!(record.resume().unwrap(), entries[..2]);
    for entry in [&entries[2], &entry(1, Outcome::Passed), &entry(5000, Outcome::Passed)] {
        record.append(entry, key).unwrap();
    }
    let read = || record.read(0..1000).map(|it| (it.entries, it.unsigned_lines)).unwrap();
    assert_eq!(read(), (entries.to_vec(), 0));
    assert_eq!(folder.path().read_dir().unwrap().count(), 2, "each month has its file");
    assert!(Record::new(folder.path(), &world.committee, other.public()).resume().is_err());
    assert!(Record::new(folder.path(), &World::new(&[61]).committee, key.public()).resume().is_err());

    fs::write(&file, text.replace("failed", "passed").replace('\n', "\r\n")).unwrap();
    assert_eq!(read(), (entries[..1].to_vec(), 1));
}
