use super::*;
use crate::Origin;
use crate::testing::{METERS, context, entry, operators, store};
use gridsum_protocol::lane::{Entry, Slot};

struct Rig {
    verifier: Verifier,
    table: Table,
    cx: Context,
}

impl Rig {
    fn with(entries: impl IntoIterator<Item = Entry>) -> Self {
        let (mut table, cx) = (Table::new(METERS), context());
        let mut verifier = Verifier::new(&cx);
        for entry in entries {
            verifier.enqueue(store(&mut table, entry, Origin::Meter), true, &mut table, &cx);
        }
        Self { verifier, table, cx }
    }

    fn conclude(&mut self, entry: Entry, finding: Finding) {
        self.verifier.conclude(self.table.intern(&entry), finding, &mut self.table, &mut self.cx);
    }

    fn hear_passes(&mut self, entry: Entry, count: u8) {
        let key = self.table.intern(&entry);
        self.table[key].passes = operators(count);
        self.verifier.note_pass(Operator(7), key, count, &mut self.table, &mut self.cx);
    }

    /// Finds every report good. Returns when each job started, its meters, and whether it checked signatures.
    fn run(&mut self) -> Vec<(u64, Vec<Slot>, bool)> {
        let mut jobs = Vec::new();
        for now in (0..5_000).step_by(10) {
            self.cx.clock.set(now);
            while let Some(checks) = self.verifier.next_checks(true, &mut self.table, &mut self.cx) {
                checks.reports.iter().for_each(|report| self.conclude(report.entry, Finding::Good));
                jobs.push((
                    now,
                    checks.reports.iter().map(|it| it.entry.slot).collect(),
                    checks.reports.iter().any(|it| !it.signed),
                ));
            }
        }
        jobs
    }
}

#[test]
fn an_operator_checks_its_own_signatures_at_once_and_those_of_silent_peers_turn_by_turn() {
    let mut rig = Rig::with((0..7).map(|slot| entry(slot, 1)));
    let (jobs, tuning) = (rig.run(), rig.cx.tuning);
    assert_eq!(jobs[0], (tuning.tick_ms, vec![0, 1, 3], true));
    assert_eq!(jobs[1..].iter().map(|job| &job.1[..]).collect::<Vec<_>>(), [[2], [5], [6], [4]]);
    assert!(jobs.windows(2).all(|pair| pair[1].0 >= pair[0].0 + tuning.patience_ms));
    assert_eq!(rig.verifier.backlog(), 0);
}

#[test]
fn three_passes_spare_the_signature_and_two_do_not() {
    for (passes, signatures) in [(2, true), (3, false)] {
        let mut rig = Rig::with([entry(6, 1)]);
        rig.hear_passes(entry(6, 1), passes);
        assert!(matches!(rig.run()[..], [(_, _, checked)] if checked == signatures));
    }
}

#[test]
fn of_two_good_reports_from_one_meter_one_is_passed_and_the_pair_is_exposed() {
    let mut rig = Rig::with([entry(0, 1), entry(0, 2)]);
    rig.run();
    let attested = Body::Attested { passes: vec![entry(0, 1)], fails: Vec::new() };
    assert_eq!([(); 2].map(|()| rig.verifier.next_attestations(&rig.table)), [Some(attested), None]);
    assert!(matches!(rig.verifier.next_conflict_proof(), Some(Task::ProveConflict(pair)) if pair.len() == 2));
}

#[test]
fn a_bad_report_is_failed_only_once_another_lane_passes_it_and_a_forged_one_never() {
    let mut rig = Rig::with([entry(0, 1), entry(1, 1)]);
    rig.conclude(entry(0, 1), Finding::Bad);
    rig.conclude(entry(1, 1), Finding::Forged);
    assert_eq!((rig.verifier.next_attestations(&rig.table), rig.verifier.backlog()), (None, 0));
    for (slot, passes) in [(0, 1), (0, 2), (1, 1)] {
        rig.hear_passes(entry(slot, 1), passes);
    }
    let attested = Body::Attested { passes: Vec::new(), fails: vec![entry(0, 1)] };
    assert_eq!(rig.verifier.next_attestations(&rig.table), Some(attested));
}

#[test]
fn the_end_does_not_wait_for_a_report_that_is_not_due_or_whose_meter_has_its_pass() {
    let mut rig = Rig::with([entry(0, 1)]);
    rig.run();
    for (entry, due) in [(entry(0, 2), true), (entry(1, 1), false)] {
        rig.verifier.enqueue(store(&mut rig.table, entry, Origin::Meter), due, &mut rig.table, &rig.cx);
    }
    assert_eq!(rig.verifier.backlog(), 0);
}

#[test]
fn every_conflict_is_counted_once_and_only_the_first_few_become_evidence() {
    let mut rig = Rig::with((0..METERS as Slot).flat_map(|slot| [entry(slot, 1), entry(slot, 2)]));
    rig.run();
    rig.hear_passes(entry(0, 1), 3);
    assert_eq!(rig.cx.counters.conflicts, METERS as u64);
    assert_eq!(std::iter::from_fn(|| rig.verifier.next_conflict_proof()).count(), CONFLICTS_EXPOSED_MAX);
}

#[test]
fn signatures_and_bad_reports_are_counted() {
    let mut rig = Rig::with((0..3).map(|slot| entry(slot, 1)));
    rig.conclude(entry(0, 1), Finding::Bad);
    rig.run();
    assert_eq!((rig.cx.counters.signatures_checked, rig.cx.counters.invalid), (2, 1));
}

#[test]
fn a_backlog_of_attestations_is_cut_into_batches_that_peers_will_take() {
    let mut verifier = Verifier::new(&context());
    let mut table = Table::new(1);
    [verifier.passes, verifier.fails] =
        [1, 2].map(|it| vec![table.intern(&entry(0, it)); BATCH_ENTRIES_MAX].into());
    let entries = std::iter::from_fn(|| verifier.next_attestations(&table)).map(|body| body.entries());
    assert_eq!(entries.collect::<Vec<_>>(), [BATCH_ENTRIES_MAX; 2]);
}
