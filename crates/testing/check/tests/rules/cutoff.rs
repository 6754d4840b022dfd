//! What a reading is owed for the time at which it was sent, on adequate links and on slow ones.

use crate::run::Run;
use crate::{OUTCOMES, TOTALS, count_the_late_reading};
use gridsum_check::Links;
use gridsum_check::Rule::{self, *};

const LOST: [Rule; 3] = [OnTimeIsSaved, TrueReason, OnTimeIsCounted];

/// The good run, whose cutoff is at 20 s, with meter 61's reading sent at `sent_ms` and answered `late`.
fn rejected(sent_ms: u32) -> Run {
    let mut run = Run::good();
    run.edit("readings.csv", "20400", &sent_ms.to_string()).edit(OUTCOMES, "20400", &sent_ms.to_string());
    run
}

fn on_slow_links(mut run: Run) -> Run {
    run.options.links = Links::Slow;
    run
}

#[test]
fn a_reading_sent_three_seconds_before_the_cutoff_must_be_counted() {
    assert_eq!(rejected(17_000).broken(), LOST);
    assert_eq!(rejected(17_001).broken(), []);
}

#[test]
fn on_local_links_so_must_one_sent_a_quarter_of_a_second_before() {
    let broken = |sent_ms| {
        let mut run = rejected(sent_ms);
        run.options.links = Links::Local;
        run.broken()
    };
    assert_eq!(broken(19_750), LOST);
    assert_eq!(broken(19_751), []);
}

#[test]
fn ordinary_delay_and_skew_come_out_of_the_margin() {
    let broken = |kind, rest| rejected(17_000).fault(kind, "[1,2,3,4,5,6,7]", rest).broken();
    assert_eq!(broken("slow", "delay_ms = 500"), LOST);
    assert_eq!(broken("skew", "offset_ms = 1000"), LOST);
    assert_eq!(broken("slow", "delay_ms = 2000"), []);
    assert_eq!(broken("skew", "offset_ms = 4000"), []);
}

#[test]
fn three_honest_acks_prove_arrival_on_any_link() {
    let broken = |mut run: Run, liars| {
        run.edit(OUTCOMES, "19900,late,21000,", "19900,late,21000,123").fault("lie", liars, "").broken()
    };
    assert_eq!(broken(rejected(19_900), "[6,7]"), LOST);
    assert_eq!(broken(on_slow_links(rejected(19_900)), "[6,7]"), LOST);
    assert_eq!(broken(rejected(19_900), "[3,7]"), []);
}

#[test]
fn a_fleet_cannot_excuse_a_loss_by_sending_inside_the_margin() {
    assert_eq!(rejected(16_000).edit(OUTCOMES, "16000", "18000").broken(), [SentOnSchedule]);
}

#[test]
fn slow_links_excuse_a_lost_reading_and_nothing_else() {
    let run = || on_slow_links(rejected(9_000));
    assert_eq!(run().broken(), []);
    assert_eq!(run().edit(OUTCOMES, "9000,late", "9000,none").broken(), [UncountedIsTold, FinalAnswer]);
    assert_eq!(run().edit(OUTCOMES, "9000,late", "9000,invalid").broken(), [UncountedIsTold, TrueReason]);
    assert_eq!(run().edit(OUTCOMES, "9000,late,21000", "9000,late,15000").broken(), [TrueReason]);
    assert_eq!(run().edit(TOTALS, "21000", "80000").broken(), []);
    assert_eq!(run().edit(TOTALS, "21000", "80001").broken(), [DeadlineUnmoved]);
    assert!(count_the_late_reading(&mut on_slow_links(Run::good())).broken().contains(&LateNotCounted));
}

#[test]
fn a_later_cutoff_has_a_deadline_too() {
    let mut run = Run::good();
    run.edit("scenario.toml", "cutoff_s = 20", "cutoff_s = 200").edit(TOTALS, "21000", "260001");
    assert!(run.broken().contains(&DeadlineUnmoved));
}

#[test]
fn readings_on_the_wrong_side_of_the_cutoff_are_reported_even_when_excused() {
    let verdict = on_slow_links(rejected(17_000)).check().unwrap().to_string();
    assert!(verdict.contains("before the cutoff and not counted: 1 of 65\n"), "{verdict}");
    assert!(verdict.contains("after the cutoff and counted: 0\n"), "{verdict}");

    let verdict = count_the_late_reading(Run::good().fault("lie", "[7]", "")).check().unwrap().to_string();
    assert!(verdict.contains("before the cutoff and not counted: 0 of 64\n"), "{verdict}");
    assert!(verdict.contains("after the cutoff and counted: 1, the latest 400 ms after it\n"), "{verdict}");
}
