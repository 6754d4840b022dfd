//! Seeds that every change must pass.

#![allow(clippy::unwrap_used)]

use gridsum_sim::{
    ACCIDENT_SEEDS, AIMED_SEEDS, DEAD_WORKER_SEEDS, HANDOVER_SEEDS, Plan, REGISTER_SEEDS, RELAY_SEEDS,
    STALL_SEEDS, THIN_LINK_SEEDS, campaign, run,
};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

/// A run of seeds that never reaches one of these has stopped testing it.
const PATHS: &[&str] = &[
    "catch_up.lists",
    "catch_up.totals",
    "datagrams.duplicated",
    "datagrams.exchanges_finished",
    "datagrams.hints",
    "datagrams.lost",
    "datagrams.notices",
    "datagrams.replayed",
    "datagrams.reports_taken",
    "disk.writes_lost",
    "disk.writes_torn",
    "engine.leader_changes",
    "evidence.bad_sums",
    "evidence.forks",
    "evidence.two_readings",
    "fault.all_down_at_once",
    "fault.rollbacks",
    "fault.wipes",
    "lanes.followed_to_a_lie",
    "lies.ack_and_drop",
    "lies.all",
    "lies.ambush",
    "lies.bad_sums",
    "lies.burn",
    "lies.censor",
    "lies.end_early",
    "lies.equivocate",
    "lies.flood",
    "lies.impersonate",
    "lies.phantom",
    "lies.probe",
    "lies.shun",
    "lies.smuggle",
    "lies.stall",
    "meter.conflict",
    "meter.invalid",
    "meter.late",
    "meter.late_everywhere",
    "meter.owed_as_on_time",
    "meter.owed_despite_junk",
    "meter.read_after_the_cutoff",
    "plan.false_sums",
    "plan.long_partition",
    "plan.operators_10",
    "privacy.sums_checked",
    "privacy.tallies_checked",
    "restarts.deeds_checked",
    "round.batches_backfilled",
    "round.corrections",
    "round.fetched",
    "round.forged",
    "round.ids_asked",
    "round.recoveries",
    "round.sat_out",
    "round.unreadable",
    "round.wrong_reconstructions",
    "store.files_refetched",
    "store.write_failures",
    "totals.after_a_move",
    "totals.districts_opened",
    "totals.pools_opened",
    "totals.refused_for_coverage",
    "totals.under_a_new_roster",
];

const HANDOVER_PATHS: &[&str] = &[
    "epochs.rivals_approved",
    "epochs.secrets_erased",
    "lies.filibuster",
    "meter.wrong_epoch",
    "totals.after_a_move",
    "totals.opened_after_a_handover",
];

const ACCIDENT_PATHS: &[&str] = &[
    "clock.jumps_ignored",
    "disk.reads_failed",
    "disk.syncs_failed",
    "host.exits",
    "lies.seen_to_arrive",
    "links.connections",
];

const SEEDS: Range<u64> = 0..400;
const HANDOVERS: Range<u64> = HANDOVER_SEEDS.start..HANDOVER_SEEDS.start + 12;
const ACCIDENTS: Range<u64> = ACCIDENT_SEEDS.start..ACCIDENT_SEEDS.start + 16;

#[test]
fn four_hundred_seeds_keep_every_promise_and_reach_the_rare_paths() {
    play(SEEDS, PATHS);
}

/// A seed's cutoff is so soon, and its batches so short, that all from the close on would otherwise travel whole.
#[test]
fn seeds_keep_every_promise_with_compact_batches_across_the_cutoff() {
    let seeds: Vec<_> = (0..200).chain(HANDOVERS.take(4)).chain(ACCIDENTS.take(6)).collect();
    let play = |&seed: &u64| (seed, run(&Plan::from_seed(seed).with_compact_batches(), false));
    let outcomes: Vec<_> = seeds.par_iter().with_max_len(1).map(play).collect();
    for (seed, outcome) in &outcomes {
        assert_eq!(outcome.violation, None, "seed {seed}, with compact batches");
    }
    for (path, seeds_min) in [
        ("lanes.compact_after_the_close", 25),
        ("lanes.compact_after_the_cutoff", 10),
        ("round.ids_asked", 10),
        ("round.wrong_reconstructions", 1),
    ] {
        let reached = outcomes.iter().filter(|(_, it)| it.counts.get(path) > Some(&0)).count();
        assert!(reached >= seeds_min, "only {reached} seeds reached {path}");
    }
}

#[test]
fn totals_come_though_only_three_operators_of_seven_have_all_their_workers() {
    let first = gridsum_sim::DEAD_WORKER_SEEDS.start;
    play(
        first..first + 16,
        &["totals.countersigned", "totals.districts_opened", "plan.operators_7", "meter.saved"],
    );
}

#[test]
fn handovers_keep_every_promise_and_come_to_pass() {
    play(HANDOVERS, HANDOVER_PATHS);
}

#[test]
fn accidents_beside_liars_keep_every_promise_and_need_no_person() {
    play(ACCIDENTS, ACCIDENT_PATHS);
}

#[test]
fn a_huge_reading_that_fits_f_honest_operators_is_not_counted_though_the_liars_pass_it() {
    play(AIMED_SEEDS.start..AIMED_SEEDS.start + 16, &["lies.abet", "meter.invalid", "round.corrections"]);
}

#[test]
fn a_marked_upload_may_count_where_a_slow_clock_reads_it_on_time() {
    [608_277, 609_020].into_iter().for_each(|seed| play(seed..seed + 1, &["fault.skews"]));
}

/// With no other fault, the judge holds every adoption to `f + 1` intervals. The filibuster leaves changes out in odd seeds.
#[test]
fn liars_put_a_change_off_only_while_they_lead() {
    let plans = HANDOVER_SEEDS
        .filter(|seed| seed % 2 == 1)
        .map(Plan::from_seed)
        .filter(|plan| plan.theme() == "plan.filibuster");
    let plans: Vec<_> = plans.take(6).map(Plan::without_faults).collect();
    let outcomes: Vec<_> = std::thread::scope(|scope| {
        let runs: Vec<_> = plans.iter().map(|plan| scope.spawn(|| run(plan, false))).collect();
        runs.into_iter().map(|run| run.join().unwrap()).collect()
    });
    assert!(outcomes.iter().all(|outcome| outcome.violation.is_none()), "{outcomes:#?}");
    let count = |path| outcomes.iter().filter_map(|outcome| outcome.counts.get(path)).sum::<u64>();
    assert!(count("epochs.adoptions_timed") >= 12 && count("epochs.adoptions_put_off") > 0, "{outcomes:#?}");
}

#[test]
fn lost_reports_and_forced_seals_end_in_totals_that_count_every_saved_reading() {
    let paths = [
        "plan.lost_rival",
        "round.declared_lost",
        "round.forced",
        "round.rejoined",
        "round.refused_to_force",
        "meter.saved",
    ];
    play(STALL_SEEDS.start..STALL_SEEDS.start + 15, &paths);
}

#[test]
fn relayed_readings_count_and_get_their_receipts_despite_lying_relays_and_an_eavesdropper() {
    let paths = [
        "plan.relays_in_weather",
        "relays.receipts",
        "relays.receipts_owed",
        "datagrams.hounding",
        "meter.late",
    ];
    play(RELAY_SEEDS.start..RELAY_SEEDS.start + 36, &paths);
}

#[test]
fn meters_on_a_thin_link_are_counted_or_told_despite_lying_relays() {
    let paths = [
        "plan.thin_link",
        "plan.overloaded_link",
        "relays.receipts_owed",
        "relays.notes",
        "datagrams.overflowed",
    ];
    play(THIN_LINK_SEEDS.start..THIN_LINK_SEEDS.start + 8, &paths);
}

#[test]
fn two_lying_relays_and_one_overtaking_copy_do_not_make_a_receipt_late() {
    assert_eq!(run(&Plan::from_seed(3_000_800_089), false).violation, None);
}

#[test]
fn registers_cost_only_the_totals_that_lack_cover_with_one_worker_or_with_dead_ones() {
    let (ordinary, dead) = (REGISTER_SEEDS.start, REGISTER_SEEDS.start + DEAD_WORKER_SEEDS.start);
    play(ordinary..ordinary + 40, &["totals.pools_opened", "totals.refused_as_disowned"]);
    play(dead..dead + 12, &["totals.districts_opened"]);
}

fn play(seeds: Range<u64>, paths: &[&str]) {
    let summary = campaign(seeds, 5);
    assert!(
        summary.failures.is_empty(),
        "replay with `gridsum-lab simulate --replay SEED`: {:#?}",
        summary.failures
    );
    for path in paths {
        assert!(summary.counts.get(path).is_some_and(|count| *count > 0), "no seed reached {path}");
    }
}

#[test]
fn a_failed_sync_of_the_districts_names_keeps_no_totals_from_the_disk() {
    for seed in [2_007_100_033, 2_007_100_059] {
        play(seed..seed + 1, &["disk.syncs_failed"]);
    }
}

#[test]
fn a_seed_replays_exactly_on_any_thread() {
    let play = |seed| run(&Plan::from_seed(seed), false);
    let first: Vec<_> = (0..16).map(play).collect();
    for (seed, outcome) in first.iter().enumerate().rev() {
        assert_eq!(*outcome, std::thread::spawn(move || play(seed as u64)).join().unwrap(), "seed {seed}");
    }
    let with_real_links = ACCIDENT_SEEDS.start + 12;
    let outcome = play(with_real_links);
    assert!(outcome.counts["links.connections"] > 0);
    assert_eq!(outcome, std::thread::spawn(move || play(with_real_links)).join().unwrap());
    assert!(first.windows(2).all(|pair| pair[0].fingerprint != pair[1].fingerprint));
}

#[test]
fn seeds_that_catch_a_mutant_or_a_former_bug_pass_on_the_real_code() {
    let seed =
        |(name, mutant): (_, toml::Value)| Some((mutant.get("seed")?.as_integer().unwrap() as u64, name));
    let mut seeds: BTreeMap<_, _> = mutants().into_iter().filter_map(seed).collect();
    // The tests above play these.
    seeds.retain(|seed, _| ![SEEDS, HANDOVERS, ACCIDENTS].iter().any(|played| played.contains(seed)));
    for (seed, name) in seeds {
        assert_eq!(run(&Plan::from_seed(seed), false).violation, None, "seed {seed}, kept for {name}");
    }
}

#[test]
fn every_mutant_still_has_its_place_in_the_code() {
    for (name, mutant) in mutants() {
        for edit in mutant["edits"].as_array().unwrap() {
            let [file, at] = ["file", "at"].map(|key| edit[key].as_str().unwrap());
            assert!(read(file).contains(at), "{file} has changed; update {name} in tests/mutants.toml");
        }
    }
}

fn mutants() -> toml::Table {
    read("tests/mutants.toml").parse().unwrap()
}

fn read(file: &str) -> String {
    std::fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(file)).unwrap()
}

/// Two of four operators are killed as they count, and come back with clocks an hour ahead.
#[test]
fn nodes_that_restart_with_wrong_clocks_and_take_the_list_from_a_peer_still_serve_its_reports() {
    assert_eq!(run(&Plan::from_seed(2_051_702_054), false).violation, None);
}

/// Reports that waited for their round are behind a sync of 1.5 s, which outlasts the fault that slowed it.
#[test]
fn admission_may_wait_for_a_slow_sync_that_outlasts_its_fault() {
    play(2_051_705_037..2_051_705_038, &["store.write_failures"]);
}

/// Processes restart while their clocks are 15 minutes behind, or an hour or a day ahead.
#[test]
fn processes_that_restart_during_a_jump_go_on_by_the_time_that_they_inherit() {
    for seed in [2_520_000_550, 2_520_000_433, 2_520_000_629] {
        play(seed..seed + 1, &["fault.skews"]);
    }
}
