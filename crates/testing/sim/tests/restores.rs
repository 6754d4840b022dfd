//! Machines that boot, or are restored from snapshots.

use gridsum_sim::{Plan, RESTORE_SEEDS, Rule, campaign, run};

#[test]
fn machines_that_reboot_or_are_restored_beside_liars_keep_every_promise() {
    let summary = campaign(RESTORE_SEEDS.start..RESTORE_SEEDS.start + 24, 5);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    for path in ["fault.restored_machines", "plan.reboots", "round.sat_out", "round.rejoined"] {
        assert!(summary.counts.get(path).is_some_and(|count| *count > 0), "no seed reached {path}");
    }
}

#[test]
fn a_worker_whose_log_has_lost_its_end_before_the_vote_sits_out() {
    for seed in 0..3 {
        let outcome = run(&Plan::rollback_between_acks(seed), false);
        assert_eq!(outcome.violation, None);
        assert!(outcome.counts.get("round.sat_out").is_some_and(|count| *count > 0), "seed {seed}");
    }
}

#[test]
fn a_worker_sits_out_if_votes_that_it_sent_have_rotted_and_only_then() {
    for (seed, do_votes_rot) in (0..3).flat_map(|seed| [(seed, false), (seed, true)]) {
        let outcome = run(&Plan::restart_in_the_vote(seed, do_votes_rot), false);
        let has_reached = |path| outcome.counts.get(path).is_some_and(|count| *count > 0);
        assert_eq!(outcome.violation, None);
        assert!(has_reached("fault.kills"));
        assert!(!has_reached("store.votes_damaged"), "the rot is to pass for a torn write");
        assert_eq!(has_reached("round.sat_out"), do_votes_rot, "seed {seed}");
    }
}

#[test]
fn an_operator_that_has_served_from_another_machine_takes_no_part_from_its_first() {
    for (seed, is_clone) in (0..2).flat_map(|seed| [(seed, false), (seed, true)]) {
        let outcome = run(&Plan::served_elsewhere(seed, is_clone), false);
        assert_eq!(outcome.violation, None, "seed {seed}, {is_clone}");
        assert!(
            outcome.counts.get("round.sat_out").is_some_and(|count| *count > 0),
            "seed {seed}, {is_clone}"
        );
    }
}

#[test]
fn machines_that_reboot_after_their_seals_send_no_vote_and_still_complete_the_quorum() {
    for seed in 0..3 {
        let outcome = run(&Plan::reboots_before_the_vote(seed), false);
        let has_reached = |path| outcome.counts.get(path).is_some_and(|count| *count > 0);
        assert_eq!(outcome.violation, None, "seed {seed}");
        assert!(has_reached("fault.reboots") && !has_reached("fault.pauses"), "seed {seed}");
    }
}

#[test]
fn a_committee_that_first_starts_late_publishes_beside_an_absent_operator() {
    for late in 1..=6 {
        let outcome = run(&Plan::late_first_start(late), false);
        assert_eq!(outcome.violation, None, "{late}");
        assert!(outcome.counts.get("fault.reboots").is_some_and(|count| *count >= late as u64), "{late}");
    }
}

#[test]
fn beside_absent_operators_one_rejoin_ends_the_wait_of_a_machine_that_has_moved() {
    for seed in 0..3 {
        let outcome = run(&Plan::boot_between_intervals(seed, true, true), false);
        assert_eq!(outcome.violation, None, "seed {seed}");
        assert!(outcome.counts.get("round.rejoined").is_some_and(|count| *count > 0), "seed {seed}");
    }
}

#[test]
fn beside_absent_operators_and_without_an_anchor_a_move_waits_and_a_reboot_between_intervals_does_not() {
    let broken = |has_moved| {
        run(&Plan::boot_between_intervals(0, has_moved, false), false).violation.map(|it| it.rule)
    };
    assert_eq!([broken(false), broken(true)], [None, Some(Rule::Liveness)]);
}

#[test]
fn a_spare_that_starts_late_with_no_record_or_early_with_one_helps_to_no_second_total() {
    for (seed, is_blank) in (1..3).flat_map(|seed| [(seed, false), (seed, true)]) {
        let outcome = run(&Plan::unheard_spare(seed, is_blank, !is_blank), false);
        assert_eq!(outcome.violation, None, "seed {seed}, {is_blank}");
        assert!(
            outcome.counts.get("round.sat_out").is_some_and(|count| *count > 0),
            "seed {seed}, {is_blank}"
        );
    }
}

#[test]
fn a_spare_that_only_the_outgoing_committee_has_noted_helps_to_no_second_total() {
    for seed in [1, 3] {
        let outcome = run(&Plan::spare_across_a_handover(seed), false);
        assert_eq!(outcome.violation, None, "seed {seed}");
        assert!(outcome.counts.get("round.sat_out").is_some_and(|count| *count > 0), "seed {seed}");
    }
}
