//! A good record passes, each rule can fail, and faults excuse exactly what they should.

#![allow(clippy::unwrap_used)]

mod committees;
mod coverage;
mod cutoff;
mod run;

use gridsum_check::Rule::{self, *};
use run::Run;

const OUTCOMES: &str = "outcomes.csv";
const LISTS: &str = "included.csv";
const TOTALS: &str = "totals.jsonl";

/// The match is exhaustive, so a new rule does not compile until something breaks it.
fn violate(rule: Rule, run: &mut Run) -> &mut Run {
    match rule {
        SavedIsFiveAcks => run.edit(OUTCOMES, "id7,5000,saved,5100,12345", "id7,5000,saved,5100,12344"),
        SavedIsCounted => run.drop_lines(LISTS, "id60"),
        CountedOnce => run.add(LISTS, "0,A,7,id7"),
        FiveSigners => run.edit(TOTALS, "[1,2,3,4,5]", "[1,2,3,4,4]"),
        ExactSum => run.edit(TOTALS, "610", "611"),
        ListLength => run.edit(TOTALS, ":61,", ":62,"),
        ListedWasSent => run.edit(LISTS, "id60", "phantom"),
        ListedInOwnDistrict => run.edit(LISTS, "A,60", "B,60"),
        ListsComplete => run.drop_lines(TOTALS, "\"B\""),
        OneTotal => {
            run.edit(TOTALS, r#"3,"signers":[1,2,3,4,5],"from":2"#, r#"4,"signers":[1,2,3,4,5],"from":2"#)
        }
        DarkIsRefused => run.add("scenario.toml", "coverage_min_percent = 96"),
        SmallIsRefused => run.edit(TOTALS, r#""refused","wh":null"#, r#""published","wh":30"#),
        NoSubtraction => {
            run.edit(TOTALS, r#"null,"status":"published","wh":610"#, r#"null,"status":"published","wh":640"#)
        }
        Deadline => run.fault("kill", "[6,7]", "").edit(TOTALS, "21000", "120001"),
        DeadlineUnmoved => run.edit(TOTALS, "21000", "80001"),
        LargeIsPublished => run.edit(TOTALS, r#""published","wh":610"#, r#""refused","wh":null"#),
        OnTimeIsSaved => run.edit(OUTCOMES, "id7,5000,saved,5100,12345", "id7,5000,none,,1234"),
        LateNotCounted => count_the_late_reading(run),
        LateIsTold => run.edit(OUTCOMES, "20400,late", "20400,none"),
        UncountedIsTold => {
            run.edit("readings.csv", "20400", "19000").edit(OUTCOMES, "20400,late", "19000,none")
        }
        RejectedNotCounted => run.edit(OUTCOMES, "id63,5000,none,", "id63,5000,late,21000"),
        TrueReason => run.edit(OUTCOMES, "id64,5000,late", "id64,5000,invalid"),
        FinalAnswer => run.edit(OUTCOMES, "5000,invalid", "5000,none"),
        RightUnderPartition => run.fault("partition", "[7]", "").edit(TOTALS, "610", "611"),
        PublishedAfterHealing => run.fault("partition", "[1,2,3]", "until_s = 200").drop_lines(TOTALS, "{"),
        RightAfterCrash => run.fault("wipe", "[2]", "until_s = 1").edit(TOTALS, "610", "611"),
        PublishedAfterRecovery => run.fault("kill", "[1,2,3]", "until_s = 1").drop_lines(TOTALS, "{"),
        InvalidNotCounted => run.add(LISTS, "0,A,62,id62"),
        OnTimeIsCounted => drop_the_partial_reading(run),
        OneRowEach => run.edit(OUTCOMES, "60,0,10,", "60,0,11,"),
        NoStrays => run.add(LISTS, "1,A,7,id7"),
        SentOnSchedule => run.edit(OUTCOMES, "id64,5000", "id64,20100"),
        LinksPlayed => run.link(50, 0).edit("links.csv", "A,50", "A,500"),
        LinksCarriedAll => run.link(50, 0).edit(OUTCOMES, "saved,19000", "saved,6000"),
        SummaryAgrees => run.summarise().edit("summary.json", "\"saved\":63", "\"saved\":64"),
        FaultsStruck => run.fault("pause", "[7]", "").summarise().edit("summary.json", "0.01", "null"),
        LiarsLied => run.fault("lie", "[6,7]", "").summarise().edit("summary.json", "sent\":9", "sent\":0"),
        DownIsSilent => run.fault("kill", "[5]", ""),
        SplitDelays => run.fault("partition", "[1,2,3]", "until_s = 40"),
    }
}

fn count_the_late_reading(run: &mut Run) -> &mut Run {
    run.edit(OUTCOMES, "20400,late,21000,", "20400,saved,21000,12345").add(LISTS, "0,A,61,id61");
    run.edit(TOTALS, "610,\"meters\":61", "620,\"meters\":62")
}

fn drop_the_partial_reading(run: &mut Run) -> &mut Run {
    run.drop_lines(LISTS, "id63").edit(TOTALS, "610,\"meters\":61", "600,\"meters\":60")
}

#[test]
fn a_good_record_passes_and_yields_its_figures() {
    let verdict = Run::good().check().unwrap();
    assert!(verdict.passed, "{verdict}");
    assert_eq!(verdict.figures.intervals[0].cutoff_to_last_total_ms, Some(1000.0));
    assert_eq!(verdict.figures.ack_ms.unwrap().p99, 100);
    assert_eq!(verdict.figures.outcomes["saved"], 63);
}

#[test]
fn each_rule_can_fail_and_is_documented() {
    for &rule in Rule::ALL {
        assert!(violate(rule, &mut Run::good()).broken().contains(&rule), "{rule:?} did not fail");
        let row = format!("- {} `{}`: {}\n", rule.promise(), rule.name(), rule.statement());
        assert!(include_str!("../../../../../docs/scenarios.md").contains(&row), "the docs lack {row}");
    }
}

#[test]
fn the_deadline_is_owed_only_with_five_healthy_connected_nodes() {
    let owed = |faults: &[(&str, &str, &str)]| {
        let mut run = Run::good();
        for (kind, nodes, rest) in faults {
            run.fault(kind, nodes, rest);
        }
        let figures = run.check().unwrap().figures.intervals.remove(0);
        (figures.deadline_owed, figures.completion_owed)
    };
    assert_eq!(owed(&[("lie", "[6,7]", ""), ("kill", "[7]", "worker = 1")]), (true, true));
    assert_eq!(owed(&[("lie", "[6,7]", ""), ("pause", "[1]", "until_s = 9")]), (false, true));
    assert_eq!(owed(&[("partition", "[1,2,3,4,5]", "")]), (true, true));
    assert_eq!(owed(&[("partition", "[1,2]", ""), ("kill", "[3]", "")]), (false, false));
    assert_eq!(owed(&[("slow", "[1,2,3,4,5,6,7]", "delay_ms = 80")]), (true, true));
    assert_eq!(owed(&[("kill", "[6,7]", ""), ("wipe", "[1]", "until_s = 1")]), (false, false));
}

#[test]
fn only_a_liar_or_a_slow_clock_excuses_counting_a_late_reading() {
    let broken = |kind, rest| count_the_late_reading(Run::good().fault(kind, "[7]", rest)).broken();
    assert_eq!(broken("lie", ""), []);
    assert_eq!(broken("skew", "offset_ms = -900"), []);
    assert!(broken("skew", "offset_ms = 900").contains(&LateNotCounted));

    let mut after_the_decision = Run::good();
    count_the_late_reading(&mut after_the_decision).fault("lie", "[7]", "").edit(OUTCOMES, "20400", "22000");
    assert!(after_the_decision.broken().contains(&LateNotCounted));
}

#[test]
fn a_dying_meter_is_owed_a_place_only_if_three_honest_nodes_heard_it() {
    let broken = |liars| drop_the_partial_reading(Run::good().fault("lie", liars, "")).broken();
    assert_eq!(broken("[5,7]"), []);
    assert_eq!(broken("[6,7]"), [OnTimeIsCounted]);
}

#[test]
fn a_shared_link_excuses_a_lost_reading_only_if_it_has_no_room() {
    let broken = |kbit_s| {
        let mut run = Run::good();
        run.link(kbit_s, 9).drop_lines(LISTS, "id60").edit(TOTALS, "610,\"meters\":61", "600,\"meters\":60");
        run.edit(OUTCOMES, "id60,5000,saved,19000,12345", "id60,5000,late,21000,");
        assert_eq!(run.check().unwrap().figures.links[0].lost, 1);
        run.broken()
    };
    assert!(broken(50).contains(&OnTimeIsCounted));
    assert_eq!(broken(25), []);
}

#[test]
fn a_dying_meter_is_owed_a_place_only_if_its_link_dropped_nothing() {
    let broken = |dropped| drop_the_partial_reading(Run::good().link(50, dropped)).broken();
    assert_eq!((broken(0), broken(1)), (vec![OnTimeIsCounted], vec![]));
}

#[test]
fn a_record_that_ignores_a_link_or_its_bytes_fails() {
    let mut run = Run::good();
    run.link(50, 0).files.remove("links.csv");
    assert_eq!(run.broken(), [LinksPlayed, LinksCarriedAll]);
    assert_eq!(
        Run::good().link(50, 0).edit("links.csv", "30000,20000", "20000,30000").broken(),
        [LinksCarriedAll]
    );
    assert_eq!(Run::good().link(50, 0).edit("links.csv", "0,8", "0,4").broken(), [LinksPlayed]);
}

#[test]
fn a_run_on_many_machines_needs_no_summary_and_may_come_in_parts() {
    let mut run = Run::good();
    let header = run.files[OUTCOMES].lines().next().unwrap().to_owned();
    run.drop_lines(OUTCOMES, "id63")
        .add("outcomes-2.csv", &header)
        .add("outcomes-2.csv", "63,0,10,id63,5000,none,,");
    run.fault("kill", "[7]", "").add("summary.json", "{}").options.external_faults = true;
    assert_eq!(run.broken(), []);
}

#[test]
fn a_bad_row_is_an_error_that_names_its_line() {
    let error = Run::good().edit("readings.csv", "partial:135", "partial:19").check().unwrap_err();
    assert!(format!("{error:#}").contains("readings.csv, line 67: there is no aggregator 9"), "{error:#}");
}
