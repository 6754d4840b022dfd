//! Operators with anchors: what those stop, what they spare a person, and that no fault of theirs costs more than time.

use gridsum_sim::{
    ACCIDENT_SEEDS, ANCHOR_SEEDS, Anchors, HANDOVER_SEEDS, Outcome, Plan, RELAY_SEEDS, RESTORE_SEEDS, Rule,
    STALL_SEEDS, campaign, campaign_of, run,
};
use rayon::prelude::*;

fn has_reached(outcome: &Outcome, path: &str) -> bool {
    outcome.counts.get(path).is_some_and(|count| *count > 0)
}

fn broken_rule(plan: Plan, anchors: Anchors) -> Option<Rule> {
    run(&plan.with_anchors(anchors), false).violation.map(|violation| violation.rule)
}

/// The first plans of a theme.
fn plans(theme: &str, count: usize) -> Vec<Plan> {
    ANCHOR_SEEDS.map(Plan::from_seed).filter(|plan| plan.theme() == theme).take(count).collect()
}

/// Plays each plan with anchors, which must keep every promise and stop a node, and without, which must give some a second total.
fn only_anchors_stop(plans: Vec<Plan>) {
    let play = |plan: Plan| {
        let outcome = run(&plan.clone().with_anchors(Anchors::Kept), false);
        assert_eq!(outcome.violation, None, "{plan}");
        let is_stopped = has_reached(&outcome, "round.refused_by_the_anchor");
        is_stopped
            && broken_rule(plan.without_blame_for_returns(), Anchors::Declined) == Some(Rule::Agreement)
    };
    assert!(plans.into_par_iter().map(play).filter(|has_struck| *has_struck).count() > 0);
}

#[test]
fn seeds_with_anchors_keep_every_promise() {
    let summary = campaign(ANCHOR_SEEDS.start..ANCHOR_SEEDS.start + 60, 5);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    let faults =
        ["killed", "paused", "wiped", "slow", "restored", "replaced"].map(|it| format!("fault.{it}_anchors"));
    for path in
        faults.iter().map(String::as_str).chain(["anchor.deeds_checked", "anchor.fills", "anchor.retries"])
    {
        assert!(summary.counts.get(path).is_some_and(|count| *count > 0), "no seed reached {path}");
    }
}

#[test]
fn a_machine_that_is_restored_with_its_memory_helps_to_no_second_total() {
    let restored = RESTORE_SEEDS.map(Plan::from_seed).filter(|plan| plan.theme() == "plan.restored_machine");
    only_anchors_stop(restored.take(3).map(Plan::with_memory_in_snapshots).collect());
    only_anchors_stop(plans("plan.resumed_machine", 3));
}

#[test]
fn three_operators_that_are_restored_together_help_to_no_second_total() {
    only_anchors_stop(plans("plan.restored_together", 3));
}

/// The liars keep their copies to themselves, and the other two operators never had one.
#[test]
fn and_still_serve_the_totals_that_they_had_signed() {
    plans("plan.restored_together", 4).into_par_iter().map(Plan::with_later_cuts_for_good).for_each(|plan| {
        assert_eq!(run(&plan.clone().with_anchors(Anchors::Kept), false).violation, None, "{plan}");
    });
}

#[test]
fn three_operators_that_are_restored_to_before_their_first_start_help_to_no_second_total() {
    let plans =
        plans("plan.restored_together", 2).into_iter().map(Plan::with_restores_to_before_the_first_start);
    only_anchors_stop(plans.flat_map(|plan| [plan.clone().without_first_anchors(), plan]).collect());
}

#[test]
fn two_live_clones_help_to_no_second_total() {
    only_anchors_stop(plans("plan.live_clones", 3));
}

#[test]
fn a_spare_that_starts_early_with_no_record_helps_to_no_second_total() {
    only_anchors_stop(vec![Plan::unheard_spare(1, true, true)]);
}

#[test]
fn an_anchor_that_is_restored_with_its_site_or_is_a_spares_own_stands_in_for_nobody() {
    let plans = [plans("plan.restored_site", 4), plans("plan.spare_with_its_own_anchor", 4)].concat();
    plans.into_par_iter().for_each(|plan| {
        let outcome = run(&plan, false);
        assert_eq!(outcome.violation, None, "{plan}");
        assert!(has_reached(&outcome, "round.sat_out"), "{plan}");
    });
}

/// These plans hold without anchors, so only an anchor that vouches falsely can break them.
fn hold(plan: impl Fn(u64) -> Plan + Sync) {
    let play = |seed| [Anchors::Declined, Anchors::Kept].map(|it| broken_rule(plan(seed), it));
    assert_eq!((0..4).into_par_iter().map(play).collect::<Vec<_>>(), [[None; 2]; 4]);
}

#[test]
fn a_resumed_anchor_vouches_for_nobody_although_its_clock_was_ahead() {
    hold(|seed| Plan::resumed_anchor_that_seemed_younger(seed, true));
}

#[test]
fn a_resumed_anchor_vouches_for_nobody_although_an_answer_was_held_back() {
    hold(|seed| Plan::resumed_anchor_that_seemed_younger(seed, false));
}

#[test]
fn a_resumed_anchor_vouches_for_nobody_although_a_slow_answer_is_asked_for_again() {
    hold(|step| Plan::resumed_anchor_with_a_slow_answer(100 * step));
}

/// One of these strikes the answer to the round's first write.
#[test]
fn beside_absent_operators_a_reboot_needs_nobody_whichever_answer_is_slow() {
    let broken = |ms| Some((ms, broken_rule(Plan::boot_with_a_slow_answer(ms), Anchors::Kept)?));
    assert_eq!((0..8).into_par_iter().filter_map(|step: u64| broken(100 * step)).collect::<Vec<_>>(), []);
}

#[test]
fn a_resumed_anchor_vouches_for_nobody_although_its_nodes_clock_went_back_with_it() {
    hold(|seed| Plan::resumed_anchor_beside_a_clock_that_went_back(seed, false));
    hold(|seed| Plan::resumed_anchor_beside_a_clock_that_went_back(seed, true));
}

#[test]
fn a_resumed_anchor_vouches_for_nobody_although_it_was_whole_a_moment_ago() {
    hold(Plan::told_to_recover_from_a_resumed_anchor);
}

#[test]
fn what_holds_without_anchors_holds_with_them_and_with_ones_that_forget_everything() {
    let ranges = [
        (0, 30),
        (RESTORE_SEEDS.start, 12),
        (STALL_SEEDS.start, 6),
        (RELAY_SEEDS.start, 3),
        (ACCIDENT_SEEDS.start, 3),
        (HANDOVER_SEEDS.start, 2),
    ];
    let mut plans = Vec::from_iter(
        ranges.into_iter().flat_map(|(first, count)| first..first + count).map(Plan::from_seed),
    );
    plans.extend([false, true].map(|it| Plan::served_elsewhere(0, it)));
    plans.extend([false, true].map(|it| Plan::unheard_spare(1, it, !it)));
    plans.extend([false, true].map(|it| Plan::restart_in_the_vote(0, it)));
    plans.extend([
        Plan::spare_across_a_handover(1),
        Plan::rollback_between_acks(0),
        Plan::reboots_before_the_vote(0),
    ]);
    plans.extend([Plan::late_first_start(3), Plan::boot_between_intervals(0, true, true)]);
    let plans = plans
        .iter()
        .flat_map(|plan| [Anchors::Kept, Anchors::Forgetful].map(|it| plan.clone().with_anchors(it)));
    let failure = |plan: Plan| run(&plan, false).violation.map(|violation| format!("{violation}\n{plan}"));
    let failures: Vec<_> =
        Vec::from_iter(plans).into_par_iter().with_max_len(1).filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn beside_absent_operators_a_reboot_or_a_move_needs_nobody_unless_the_anchor_has_forgotten() {
    let plans =
        [plans("plan.boot_beside_absent", 4), vec![Plan::boot_between_intervals(0, true, false)]].concat();
    let play = |plan: Plan| {
        assert_eq!(broken_rule(plan.clone(), Anchors::Kept), None, "{plan}");
        broken_rule(plan, Anchors::Forgetful)
    };
    assert_eq!(plans.into_par_iter().map(play).collect::<Vec<_>>(), [Some(Rule::Liveness); 5]);
}

/// The spare serves on the word of `2f` peers and the anchor. Once that is wiped, only the liars' side knows of it.
#[test]
fn a_return_from_a_spare_that_the_anchor_vouched_for_is_safe_whatever_becomes_of_the_anchor() {
    let spares = [(1, false), (2, false), (0, true), (1, true)];
    let plans = spares.map(|(seed, is_clone)| Plan::served_elsewhere(seed, is_clone));
    let plans =
        Vec::from_iter(plans.iter().flat_map(Plan::with_anchors_struck_at_returns).chain(plans.clone()));
    let broken: Vec<_> = plans.into_par_iter().map(|plan| broken_rule(plan, Anchors::Kept)).collect();
    assert_eq!(broken, [None; 20]);
}

/// Pins a limit: journal/bugs/bug-move-waits.md.
#[test]
fn beside_absent_operators_a_restart_waits_only_if_its_anchor_could_have_vouched_for_a_spare_and_forgotten() {
    let broken =
        |down_ms, is_wiped, anchors| broken_rule(Plan::restart_beside_absent(0, down_ms, is_wiped), anchors);
    assert_eq!(broken(8_000, false, Anchors::Kept), None);
    assert_eq!(broken(8_000, true, Anchors::Forgetful), None);
    assert_eq!(broken(4_000, true, Anchors::Kept), None);
    assert_eq!(broken(5_000, true, Anchors::Kept), Some(Rule::Liveness));
}

#[test]
#[should_panic(expected = "known issue: forgetful-anchor-waits")]
fn beside_absent_operators_a_restart_gives_totals_though_its_anchor_has_forgotten() {
    let broken = broken_rule(Plan::restart_beside_absent(0, 5_000, true), Anchors::Kept);
    assert!(matches!(broken, None | Some(Rule::Liveness)), "{broken:?}");
    assert_eq!(broken, None, "known issue: forgetful-anchor-waits");
}

/// All peers confirm its disk, but none can say how it has voted.
#[test]
#[should_panic(expected = "known issue: forgetful-anchor-waits")]
fn so_does_one_beside_operators_that_answer_it_and_keep_their_votes_back() {
    let broken =
        |down_ms, is_wiped| broken_rule(Plan::restart_beside_voteless(0, down_ms, is_wiped), Anchors::Kept);
    assert_eq!([broken(8_000, false), broken(4_000, true)], [None; 2]);
    let broken = broken(8_000, true);
    assert!(matches!(broken, None | Some(Rule::Liveness)), "{broken:?}");
    assert_eq!(broken, None, "known issue: forgetful-anchor-waits");
}

/// The first anchor has run on and knows nothing of the spare, and only one honest peer on that side does.
#[test]
fn a_second_move_with_the_first_files_is_safe_whichever_anchor_the_spare_had() {
    (0..4).into_par_iter().for_each(|seed| {
        let plan = |has_own_anchor| Plan::second_move_with_the_first_files(seed, has_own_anchor);
        let broken = [
            broken_rule(plan(false), Anchors::Kept),
            broken_rule(plan(true), Anchors::Declined),
            broken_rule(plan(true), Anchors::Kept),
        ];
        assert_eq!(broken, [None; 3], "seed {seed}");
    });
}

#[test]
fn an_anchor_that_has_missed_a_boot_in_which_another_served_vouches_for_nobody() {
    hold(Plan::clone_restored_to_the_first_anchor);
}

#[test]
fn beside_absent_operators_boots_that_never_reach_the_anchor_need_nobody() {
    assert_eq!(broken_rule(Plan::boots_beside_absent(3_000, true), Anchors::Kept), None);
}

/// Some of these boots end between the writes to the record and to the anchor.
#[test]
fn beside_absent_operators_boots_that_are_cut_short_need_nobody() {
    let broken = |up_ms| Some((up_ms, broken_rule(Plan::boots_beside_absent(up_ms, false), Anchors::Kept)?));
    assert_eq!((1..=12).into_par_iter().filter_map(|step: u64| broken(50 * step)).collect::<Vec<_>>(), []);
}

#[test]
fn two_blank_machines_help_to_no_second_total_whichever_anchors_they_have() {
    let plans = (0..3).flat_map(|seed| [false, true].map(|is_late| Plan::two_first_starts(seed, is_late)));
    Vec::from_iter(plans.flatten().flat_map(|plan| {
        [plan.clone().without_first_anchors(), plan.clone().with_restarted_anchors(), plan]
    }))
    .into_par_iter()
    .for_each(|plan| assert_eq!(run(&plan, false).violation, None, "{plan}"));
}

#[test]
fn beside_two_absent_operators_a_late_first_start_with_an_anchor_gives_totals() {
    let broken = |late, absent, anchors| broken_rule(Plan::late_first_start_beside(late, absent), anchors);
    for anchors in [Anchors::Kept, Anchors::Declined] {
        assert_eq!([broken(0, 2, anchors), broken(1, 1, anchors)], [None; 2]);
    }
    assert_eq!(broken(1, 2, Anchors::Declined), Some(Rule::Liveness), "it might be a blank spare");
    assert_eq!([1, 3, 5].map(|late| broken(late, 2, Anchors::Kept)), [None; 3]);
}

#[test]
fn a_first_start_on_time_needs_no_fifth_peer_and_with_one_needs_no_unbroken_anchor() {
    assert_eq!(broken_rule(Plan::timely_first_starts_beside(2), Anchors::Kept), None);
    assert_eq!(
        broken_rule(Plan::timely_first_starts_beside(1).with_restarted_anchors(), Anchors::Kept),
        None
    );
}

#[test]
fn beside_absent_operators_a_first_start_gives_totals_though_its_anchor_has_restarted() {
    assert_eq!(
        broken_rule(Plan::timely_first_starts_beside(2).with_restarted_anchors(), Anchors::Kept),
        None
    );
}

/// The anchor might be a copy of the first, which would then vouch for another blank machine.
#[test]
#[should_panic(expected = "known issue: forgetful-anchor-waits")]
fn beside_absent_operators_a_first_start_gives_totals_though_its_anchor_has_rebooted() {
    assert_eq!(broken_rule(Plan::timely_first_starts_beside(1).with_rebooted_anchors(), Anchors::Kept), None);
    let broken = broken_rule(Plan::timely_first_starts_beside(2).with_rebooted_anchors(), Anchors::Kept);
    assert!(matches!(broken, None | Some(Rule::Liveness)), "{broken:?}");
    assert_eq!(broken, None, "known issue: forgetful-anchor-waits");
}

#[test]
fn beside_absent_operators_a_reboot_needs_nobody_though_its_own_clock_is_fast_for_a_moment() {
    let broken = |ahead_ms| broken_rule(Plan::boot_with_a_fast_clock(ahead_ms), Anchors::Kept);
    assert_eq!([0, 3_000].map(broken), [None; 2]);
}

#[test]
fn beside_absent_operators_a_reboot_needs_nobody_though_all_clocks_had_jumped() {
    let broken = |lasts_ms| broken_rule(Plan::boot_after_all_clocks_jumped(lasts_ms), Anchors::Kept);
    assert_eq!([20_000, 50_000].map(broken), [None; 2]);
}

#[test]
fn beside_absent_operators_a_reboot_needs_nobody_though_the_anchors_clock_has_stepped() {
    let broken = |ahead_ms| broken_rule(Plan::boot_after_the_anchors_clock_stepped(ahead_ms), Anchors::Kept);
    assert_eq!([0, 3_000, 30_000].map(broken), [None; 3]);
}

#[test]
fn a_lost_log_that_holds_up_later_intervals_is_recovered_if_the_anchor_has_stayed_up() {
    (0..3).into_par_iter().for_each(|seed| {
        let outcome = run(&Plan::wiped_beside_absent(seed, false), false);
        assert_eq!(outcome.violation, None, "seed {seed}");
        assert!(has_reached(&outcome, "anchor.recoveries"), "seed {seed}");
    });
    assert_eq!(broken_rule(Plan::wiped_beside_absent(0, true), Anchors::Kept), Some(Rule::Liveness));
}

#[test]
fn so_is_one_behind_an_interval_that_is_stuck() {
    let summary = campaign_of(Plan::wiped_behind_a_stuck_interval, 0..3, 5);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    for path in ["anchor.recoveries", "epochs.abstentions"] {
        assert!(summary.counts.get(path).is_some_and(|count| *count > 0), "no seed reached {path}");
    }
}

#[test]
fn a_node_that_crashes_while_it_recovers_a_lost_log_contradicts_nothing() {
    let summary = campaign_of(Plan::told_to_recover, 0..24, 5);
    let refused = campaign_of(|seed| Plan::told_to_recover(seed).with_anchors(Anchors::Forgetful), 0..6, 5);
    for (summary, path) in [(summary, "anchor.recoveries_of_votes"), (refused, "anchor.recoveries_refused")] {
        assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
        assert!(summary.counts.get(path).is_some_and(|count| *count > 0), "no seed reached {path}");
    }
}

#[test]
fn a_lost_log_is_recovered_though_no_peer_has_its_last_batches() {
    let summary = campaign_of(Plan::wiped_before_sending, 0..12, 5);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert!(summary.counts.get("anchor.recoveries").is_some_and(|count| *count >= 12));
}

#[test]
fn an_interval_whose_voter_loses_its_disk_in_the_vote_on_a_change_is_finished_and_holds_up_no_later_one() {
    let summary = campaign_of(Plan::wiped_in_the_vote_on_a_change, 0..8, 5);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert!(summary.counts.get("anchor.recoveries_of_votes").is_some_and(|count| *count >= 6));
}

/// Nobody can abstain, so this also shows that the vote of those plans is on a change.
#[test]
#[should_panic(expected = "known issue: forgetful-anchor-waits")]
fn nor_does_it_hold_up_later_ones_if_the_anchor_loses_its_disk_too() {
    let violation = run(&Plan::wiped_in_the_vote_on_a_change(0).with_anchors_lost_too(), false).violation;
    assert!(violation.as_ref().is_none_or(|it| it.rule == Rule::Liveness), "{violation:?}");
    assert_eq!(violation, None, "known issue: forgetful-anchor-waits");
}

#[test]
fn an_interval_that_cannot_be_recovered_holds_up_no_later_one() {
    let summary = campaign_of(Plan::stuck_beside_absent, 0..8, 5);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert!(summary.counts.get("epochs.abstentions").is_some_and(|count| *count > 0));
}

#[test]
fn a_voter_that_has_forgotten_a_change_helps_nobody_to_go_on_without_it() {
    let summary = campaign_of(Plan::stuck_on_a_hidden_change, 0..8, 5);
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
    assert!(summary.counts.get("epochs.adoptions_beside_abstentions").is_some_and(|count| *count > 0));
}

#[test]
fn a_blackout_that_costs_one_or_two_disks_needs_nobody_once_all_are_back() {
    let cases = [(3, 1), (4, 1), (7, 1), (3, 2), (7, 2)]
        .map(|(sites, lost)| [(sites, lost, false), (sites, lost, true)]);
    let broken = |case @ (sites, lost, is_in_the_vote)| {
        Some((case, run(&Plan::blackout_with_lost_disks(sites, lost, is_in_the_vote), false).violation?))
    };
    assert_eq!(cases.concat().into_par_iter().filter_map(broken).collect::<Vec<_>>(), []);
}

#[test]
fn any_number_of_sites_restart_node_and_anchor_in_their_first_boot_and_need_nobody() {
    let broken = |sites| Some((sites, run(&Plan::slow_restarts_in_the_first_boot(sites), false).violation?));
    assert_eq!((1..8).into_par_iter().filter_map(broken).collect::<Vec<_>>(), []);
}

#[test]
fn a_restart_after_a_blackout_that_cost_two_disks_needs_nobody() {
    let broken = |restarts| broken_rule(Plan::restart_after_a_blackout(restarts), Anchors::Kept);
    assert_eq!([false, true].map(broken), [None; 2]);
}

#[test]
fn a_node_that_returns_without_its_data_as_two_sites_lose_power_needs_nobody() {
    let broken = [false, true].map(|it| broken_rule(Plan::return_into_a_blackout(it), Anchors::Kept));
    assert_eq!(broken, [None; 2]);
}

#[test]
fn a_blackout_needs_nobody_beside_a_restored_machine_or_without_anchors() {
    let plan = Plan::blackout_with_lost_disks(3, 1, false);
    let restored = run(&plan.clone().with_restores_for_lost_disks(), false);
    assert!(has_reached(&restored, "round.refused_by_the_anchor"));
    assert_eq!([restored.violation.map(|it| it.rule), broken_rule(plan, Anchors::Declined)], [None; 2]);
}

#[test]
fn beside_absent_operators_a_machine_that_has_moved_outlasts_a_restart_of_its_anchor_unless_that_forgets() {
    let broken = |before_ms, is_wiped| {
        broken_rule(Plan::anchor_restart_after_a_move(before_ms, is_wiped), Anchors::Kept)
    };
    assert_eq!([broken(12_000, false), broken(500, false)], [None; 2]);
    assert_eq!(broken(12_000, true), Some(Rule::Liveness), "the old machine might have the real anchor");
}
