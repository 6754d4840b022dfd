//! Five operators that have all booted go on, and no restore that the manual allows passes for that.

use gridsum_sim::{Anchors, Plan, RestoredAnchor, Rule, Unaware, campaign_of, run};
use rayon::prelude::*;

fn broken_rule(plan: Plan) -> Option<Rule> {
    run(&plan, false).violation.map(|violation| violation.rule)
}

fn broken_in_seeds(plan: impl Fn(u64) -> Plan + Sync) -> Vec<Option<Rule>> {
    (0..3).into_par_iter().map(|seed| broken_rule(plan(seed))).collect()
}

#[test]
fn a_blackout_beside_faulty_operators_needs_nobody() {
    let summary = campaign_of(Plan::blackout_beside_faulty, 0..32, 5);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    for path in
        ["fault.reboots", "fault.killed_anchors", "fault.kills", "fault.denied_boots", "lies.equivocate"]
    {
        assert!(summary.counts.get(path).is_some_and(|count| *count > 0), "no seed reached {path}");
    }
}

/// The power fails before any log has an entry.
#[test]
fn nor_does_one_at_the_close() {
    let seeds = [1047, 1144, 1267];
    assert_eq!(broken_in_seeds(|at| Plan::blackout_beside_faulty(seeds[at as usize])), [None; 3]);
}

#[test]
#[ignore = "by hand: it plays fresh seeds, from the one in GRIDSUM_SEED on"]
fn nor_do_many_more() {
    let first = std::env::var("GRIDSUM_SEED").map_or(32, |it| it.parse().expect("a seed is a number"));
    let summary = campaign_of(Plan::blackout_beside_faulty, first..first + 300, 20);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
}

#[test]
fn a_restored_node_beside_boots_helps_to_no_second_total_if_its_anchor_is_sound_blank_or_lacking() {
    let plan = |seed, anchor| Plan::restore_beside_boots(seed, anchor, Unaware::Reboot);
    assert_eq!(broken_in_seeds(|seed| plan(seed, RestoredAnchor::Restarted)), [None; 3]);
    assert_eq!(broken_in_seeds(|seed| plan(seed, RestoredAnchor::Blank)), [None; 3]);
    let lacking = |seed| plan(seed, RestoredAnchor::Restored).with_anchors(Anchors::Declined);
    assert_eq!(broken_in_seeds(lacking), [None; 3]);
}

#[test]
fn nor_does_one_whose_anchor_is_damaged() {
    for anchor in [RestoredAnchor::Damaged, RestoredAnchor::DamagedAndOld] {
        let plan = |seed| Plan::restore_beside_boots(seed, anchor, Unaware::Reboot);
        assert_eq!(broken_in_seeds(plan), [None; 3], "{anchor:?}");
    }
}

#[test]
fn nor_does_a_restored_site_beside_late_first_starts() {
    let plan = |seed| Plan::restore_beside_boots(seed, RestoredAnchor::Restored, Unaware::FirstStart);
    assert_eq!(broken_in_seeds(plan), [None; 3]);
}

/// Its witnesses have published, and have no round from which to show it its batches.
#[test]
fn nor_does_one_beside_boots_that_can_hear_its_witnesses() {
    let plan = |seed| Plan::restore_beside_boots(seed, RestoredAnchor::Restored, Unaware::Reboot);
    assert_eq!(broken_in_seeds(|seed| plan(seed).with_no_cuts_after_the_restore()), [None; 3]);
}

/// Pins a limit: journal/bugs/bug-restored-site-passes-for-blackout.md.
#[test]
fn a_restored_site_beside_two_liars_and_two_boots_passes_for_a_blackout() {
    let plan = |seed| Plan::restore_beside_boots(seed, RestoredAnchor::Restored, Unaware::Reboot);
    assert!(broken_in_seeds(plan).contains(&Some(Rule::Agreement)));
}

#[test]
#[should_panic(expected = "known issue: uneven-return-waits")]
fn sites_that_come_back_on_both_sides_of_an_opening_need_nobody() {
    let broken = broken_rule(Plan::uneven_return(false));
    assert!(matches!(broken, None | Some(Rule::Liveness)), "{broken:?}");
    assert_eq!(broken, None, "known issue: uneven-return-waits");
}

#[test]
fn a_reboot_of_the_early_nodes_ends_that_wait() {
    assert_eq!(run(&Plan::uneven_return(true), false).violation, None);
}

#[test]
fn a_clock_that_is_ahead_for_a_moment_after_a_blackout_stops_no_later_interval() {
    assert_eq!(run(&Plan::blackout_with_a_fast_clock(), false).violation, None);
}

#[test]
#[should_panic(expected = "known issue: missed-restore-waits")]
fn a_peer_that_has_missed_a_restore_can_be_one_of_the_five() {
    let [control, broken] = [false, true].map(|it| broken_rule(Plan::blackout_after_a_missed_restore(it)));
    assert!(control.is_none() && matches!(broken, None | Some(Rule::Liveness)), "{control:?} {broken:?}");
    assert_eq!(broken, None, "known issue: missed-restore-waits");
}

#[test]
fn any_number_of_machines_that_boot_with_one_wrong_time_lose_no_reading_while_their_anchors_run() {
    let broken = |count| Some((count, run(&Plan::boots_with_one_wrong_time(count), false).violation?));
    assert_eq!((1..8).into_par_iter().filter_map(broken).collect::<Vec<_>>(), []);
    let without = run(&Plan::boots_with_one_wrong_time(7).with_anchors(Anchors::Declined), false).violation;
    assert!(without.is_some(), "the clocks did no harm");
}

/// These strike before the recovery begins, while it fetches, and after it.
#[test]
fn a_recovery_is_taken_up_again_after_a_restart_at_any_moment() {
    let broken = |ms| Some((ms, run(&Plan::restart_in_a_recovery(ms), false).violation?));
    assert_eq!((2..40).into_par_iter().filter_map(|step: u64| broken(50 * step)).collect::<Vec<_>>(), []);
}
