use super::*;
use crate::Origin;
use crate::testing::{METERS, context, entry, operators, store};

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

    /// Finds every report good. Returns when each job started, its meters, and whether it checked proofs.
    fn run(&mut self) -> Vec<(u64, Vec<Slot>, bool)> {
        let mut jobs = Vec::new();
        for now in (0..5_000).step_by(10) {
            self.cx.clock.set(now);
            while let Some(checks) = self.verifier.next_checks(true, &mut self.table, &mut self.cx) {
                checks.reports.iter().for_each(|report| self.conclude(report.entry, Finding::Good));
                jobs.push((now, checks.reports.iter().map(|it| it.entry.slot).collect(), checks.proofs));
            }
        }
        jobs
    }
}

#[test]
fn an_operator_checks_its_own_proofs_at_once_and_those_of_silent_peers_turn_by_turn() {
    let mut rig = Rig::with((0..7).map(|slot| entry(slot, 1)));
    let (jobs, tuning) = (rig.run(), rig.cx.tuning);
    assert_eq!(jobs[0], (tuning.linger_ms, vec![0, 1, 2], true));
    assert_eq!(jobs[1..].iter().map(|job| &job.1[..]).collect::<Vec<_>>(), [[3], [4], [5], [6]]);
    assert!(jobs.windows(2).all(|pair| pair[1].0 >= pair[0].0 + tuning.patience_ms));
    assert_eq!(rig.verifier.backlog(), 0);
}

#[test]
fn three_passes_spare_the_proof_and_two_do_not() {
    for (passes, proofs) in [(2, true), (3, false)] {
        let mut rig = Rig::with([entry(6, 1)]);
        rig.hear_passes(entry(6, 1), passes);
        assert!(matches!(rig.run()[..], [(_, _, checked)] if checked == proofs));
    }
}

#[test]
fn of_two_good_reports_from_one_meter_one_is_passed_and_the_pair_is_exposed() {
    let mut rig = Rig::with([entry(0, 1), entry(0, 2)]);
    rig.run();
    let attested = Body::Attested { passes: vec![entry(0, 1)], fails: Vec::new() };
    assert_eq!([(); 2].map(|()| rig.verifier.next_attestations()), [Some(attested), None]);
    assert!(matches!(rig.verifier.next_exposure(), Some(Task::Expose(pair)) if pair.len() == 2));
}

#[test]
fn a_bad_report_is_failed_only_once_another_lane_passes_it_and_a_forged_one_never() {
    let mut rig = Rig::with([entry(0, 1), entry(1, 1)]);
    rig.conclude(entry(0, 1), Finding::Bad);
    rig.conclude(entry(1, 1), Finding::Forged);
    assert_eq!((rig.verifier.next_attestations(), rig.verifier.backlog()), (None, 0));
    for (slot, passes) in [(0, 1), (0, 2), (1, 1)] {
        rig.hear_passes(entry(slot, 1), passes);
    }
    let attested = Body::Attested { passes: Vec::new(), fails: vec![entry(0, 1)] };
    assert_eq!(rig.verifier.next_attestations(), Some(attested));
}
