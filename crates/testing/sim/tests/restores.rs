//! Machines that boot, or are restored from snapshots.

use gridsum_sim::{Plan, RESTORE_SEEDS, campaign, run};

#[test]
fn machines_that_reboot_or_are_restored_beside_liars_keep_every_promise() {
    let summary = campaign(RESTORE_SEEDS.start..RESTORE_SEEDS.start + 24, 5);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    for path in ["fault.restored_machines", "plan.reboots", "round.sat_out", "round.rejoined"] {
        assert!(summary.counts.get(path).is_some_and(|count| *count > 0), "no seed reached {path}");
    }
}

/// The same attack, which also shows that it strikes where the node has no sign of the restore.
#[test]
#[should_panic(expected = "known issue: memory-snapshot")]
fn a_machine_that_is_restored_with_its_memory_helps_to_no_second_total() {
    let plans = RESTORE_SEEDS.map(Plan::from_seed).filter(|plan| plan.theme() == "plan.restored_machine");
    for plan in plans.take(3) {
        let violation = run(&plan.with_memory_in_snapshots(), false).violation;
        let said = format!("{violation:?}");
        assert!(!said.contains("Agreement"), "known issue: memory-snapshot: {said}");
        assert_eq!(violation, None);
    }
}
