//! Lives in which faults of both registers and of the clock overlap, and each week is stated soon after its end.
//!
//! The home gives a sample every minute. Each fault begins and ends between two of them, so the meter is shown it. One that
//! is only found out by its end is over before the next call.

use crate::clocks::start;
use crate::town::*;
use crate::world::{INTERVAL_MS, World};
use gridsum_meter::{Meter, Record, Sample};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use std::ops::Range;

const TICKS: u64 = 15;
const WEEK_TICKS: u64 = WEEK * TICKS;
/// How long after its end a week is stated.
const CALL_TICKS: u64 = 60 * TICKS;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// A register is off by so much.
    Offset(usize, i64),
    Frozen(usize),
    /// A register is a sum of which the largest part is frozen, and gains 1 Wh at each tick.
    Creeping(usize),
    /// A register loses 1 Wh at each tick, and counts nothing.
    Sinking(usize),
    /// The clock is off by so many intervals. A boot leaves it as it is.
    Clock(i64),
    /// The next process has only the records, as when the machine's memory is lost.
    Restart,
    /// It also has the last sample, as is usual on Linux.
    WarmRestart,
    Boot,
    /// The program takes no samples.
    Down,
    /// It takes them only at boundaries.
    Sparse,
}

type Faults = [(Range<u64>, Fault)];

fn true_wh(seed: u64, flow: usize, tick: u64) -> u64 {
    let is_day = (28..88).contains(&(tick / TICKS % 96));
    let wh = 11 + (seed + tick * tick) % 13;
    [[3 * wh, wh], [0, wh]][flow][usize::from(is_day)]
}

/// Returns what is wrong with each statement that has no mark, and how many are right.
fn live(world: &World, seed: u64, late_ms: u64, faults: &Faults) -> (Vec<String>, u64) {
    let (mut home, mut wrong, mut right) = (Home::unseen(world, 7), Vec::new(), 0);
    let (mut counted, mut shown, mut booted) = ([7_654_321u64, 987_654], [0; 2], 0);
    home.config.boot = Some(0);
    home.reboot(world);
    let mut week = 0;
    for tick in 0..=3 * WEEK_TICKS + CALL_TICKS {
        let passed_ms = tick * INTERVAL_MS / TICKS;
        let (mut at_ms, mut wh) = (start(FIRST) + passed_ms + late_ms, counted);
        for (ticks, fault) in faults.iter().filter(|it| it.0.contains(&tick)) {
            match *fault {
                Fault::Offset(flow, by) => wh[flow] = wh[flow].wrapping_add_signed(by),
                Fault::Clock(by) => at_ms = at_ms.wrapping_add_signed(by * INTERVAL_MS.cast_signed()),
                Fault::Boot => (home.config.boot, booted) = (Some(ticks.start), passed_ms),
                _ => {}
            }
        }
        for (_, fault) in faults.iter().filter(|it| it.0.contains(&tick)) {
            match *fault {
                Fault::Frozen(flow) => wh[flow] = shown[flow],
                Fault::Creeping(flow) => wh[flow] = shown[flow] + 1,
                Fault::Sinking(flow) => wh[flow] = shown[flow] - 1,
                Fault::Boot | Fault::Restart => home.reboot(world),
                Fault::WarmRestart => {
                    home.reboot(world);
                    home.meter.inherit(home.registers);
                }
                _ => {}
            }
        }
        let uptime_ms = passed_ms - booted;
        home.registers = Sample { at_ms, uptime_ms, import_wh: wh[0], export_wh: wh[1], device: 1 };
        let is_skipped = |fault| fault == Fault::Down || (fault == Fault::Sparse && tick % TICKS > 0);
        if !faults.iter().any(|it| is_skipped(it.1) && it.0.contains(&tick)) {
            home.meter.sample(at_ms, home.registers).unwrap();
        }
        (shown, counted) = (wh, [0, 1].map(|flow| counted[flow] + true_wh(seed, flow, tick)));

        if tick >= (week + 1) * WEEK_TICKS + CALL_TICKS
            && tick % TICKS == 0
            && let calendar = day_and_night(FIRST + week * WEEK, 7)
            && let Ok([statement]) = home.ask(world, &calendar, &[]).as_deref()
        {
            let is_right =
                [&statement.import, &statement.export].iter().enumerate().all(|(flow, figures)| {
                    figures.iter().all(|figure| {
                        let is_in = |tick: &u64| {
                            figure.bands >> calendar.band(FIRST + tick / TICKS).unwrap() & 1 == 1
                        };
                        let ticks = (week * WEEK_TICKS..(week + 1) * WEEK_TICKS).filter(is_in);
                        figure.kwh.abs_diff(kwh(ticks.map(|tick| true_wh(seed, flow, tick)))) <= 1
                    })
                });
            let is_exact = statement.spread == [0, 0] && statement.unmetered == 0 && statement.carried == 0;
            if (is_exact && !is_right) || (!is_exact && faults.is_empty() && (week > 0 || late_ms == 0)) {
                wrong.push(format!(
                    "week {week}: {:?} {:?}",
                    figures(&statement.import),
                    figures(&statement.export)
                ));
            }
            (week, right) = (week + 1, right + u64::from(is_exact && is_right));
        }
    }
    (wrong, right)
}

fn faults(rng: &mut StdRng) -> Vec<(Range<u64>, Fault)> {
    let mut faults = Vec::<(Range<u64>, Fault)>::new();
    for _ in 0..rng.random_range(0..6) {
        let (end, flow) = (rng.random_range(1..=2) * WEEK_TICKS, usize::from(rng.random_bool(0.2)));
        let reach = *[30, 600, 9000].choose(rng).unwrap();
        let from = end - rng.random_range(1..reach);
        let (soon, late) = (end + rng.random_range(1..600), from + rng.random_range(1..2 * WEEK_TICKS));
        let wh = *[3000, 7000, 20_000, 90_000].choose(rng).unwrap();
        let fault = match rng.random_range(0..9) {
            0..=2 => (from..late, Fault::Offset(flow, -wh)),
            3 => (from..*[from + 1, from + 40, soon].choose(rng).unwrap(), Fault::Offset(flow, wh)),
            4 => (soon.min(from + 900) - 500..soon.min(from + 900), Fault::Frozen(0)),
            5 => (from..from + rng.random_range(1..8), Fault::Sinking(flow)),
            6 => (from..late, Fault::Clock(*[-16, -4, 4, 16].choose(rng).unwrap())),
            7 => (from..from + 1, Fault::Restart),
            _ => (from..from + 1, Fault::Boot),
        };
        // Two changes in one step could cancel, and a new process has no sample to compare its first with.
        let edges = |ticks: &Range<u64>| [ticks.start, ticks.end];
        let is_near = |other: &(Range<u64>, Fault)| {
            let is_hidden = |stuck: &(Range<u64>, Fault), ticks| {
                matches!(stuck.1, Fault::Frozen(_)) && edges(ticks).iter().any(|it| stuck.0.contains(it))
            };
            edges(&other.0).iter().any(|it| edges(&fault.0).iter().any(|own| own.abs_diff(*it) <= 2 * TICKS))
                || is_hidden(other, &fault.0)
                || is_hidden(&fault, &other.0)
        };
        if !faults.iter().any(is_near) {
            faults.push(fault);
        }
    }
    faults
}

fn play(seeds: Range<u64>) {
    let (world, mut exact, mut failed, lives) = (World::new(), 0, Vec::new(), seeds.end - seeds.start);
    for seed in seeds {
        let faults = faults(&mut StdRng::seed_from_u64(seed));
        let (wrong, right) = live(&world, seed, seed % 2 * 40_000, &faults);
        if !wrong.is_empty() {
            println!("seed {seed}: {wrong:?} {faults:?}");
            failed.push(seed);
        }
        exact += right;
    }
    println!("{exact} statements were exact in {lives} lives");
    assert_eq!(failed, [0; 0], "these seeds fail");
    assert!(exact > lives / 2, "marking everything would pass too");
}

#[test]
fn in_lives_of_overlapping_faults_each_statement_is_right_or_marked() {
    play(0..20);
}

#[test]
#[ignore = "by hand: GRIDSUM_SEEDS=20..2000 chooses the lives"]
fn the_same_in_many_more_lives_of_overlapping_faults() {
    let seeds = std::env::var("GRIDSUM_SEEDS").unwrap_or("20..2000".into());
    let (from, until) = seeds.split_once("..").unwrap();
    play(from.parse().unwrap()..until.parse().unwrap());
}

fn assert_right_or_marked(late_ms: u64, faults: &Faults) {
    assert_eq!(live(&World::new(), 0, late_ms, faults).0, [""; 0], "{faults:?}");
}

/// Import is 3 kWh too low from the first week to the third. In the first it is also too high, or frozen, for ten hours.
#[test]
fn the_return_from_a_dip_is_not_stated_as_exact_though_a_leap_has_passed_for_it() {
    let dip = (1000..2 * WEEK_TICKS + 5000, Fault::Offset(0, -3000));
    assert_right_or_marked(0, &[dip, (3000..3600, Fault::Offset(0, 20_000))]);
    let dip = (1000..2 * WEEK_TICKS + 5000, Fault::Offset(0, -3000));
    assert_right_or_marked(0, &[dip, (3000..3600, Fault::Frozen(0))]);
}

/// The home takes 600 kW for an hour.
#[test]
fn a_home_that_stays_beyond_its_class_is_named_though_each_of_its_samples_is_a_leap() {
    let world = World::new();
    let mut home = Home::after(&world, 100, plain);
    for minute in 1..=60 {
        home.registers.import_wh += 10_000;
        home.sample(start(FIRST + 100) + minute * 60_000);
    }
    home.live(FIRST + 104..FIRST + WEEK, plain);
    assert!(home.ask(&world, &day_and_night(FIRST, 7), &[]).unwrap()[0].over_class);
}

/// It takes 240 kW for two hours of each day, also on the day of the call. With one sample in each interval, it is idle otherwise.
#[test]
fn later_leaps_neither_keep_a_home_from_being_named_nor_show_how_often_it_was_beyond_its_class() {
    let world = World::new();
    for (samples, usual_wh) in [(15, 41), (1, 0)] {
        let mut home = Home::after(&world, 3, plain);
        for passed in 3..WEEK + 60 {
            for sample in 1..=samples {
                let is_heavy = (40..48).contains(&(passed % 96));
                home.registers.import_wh += if is_heavy { 60_015 / samples } else { usual_wh };
                home.sample(start(FIRST + passed) + sample * INTERVAL_MS / samples);
            }
        }
        let statement = home.statement(&world, &day_and_night(FIRST, 7));
        // The week's last interval is marked, and the first of each day's leaps.
        assert_eq!((statement.over_class, statement.spread), (true, vec![1, 7]), "with {samples} samples");
    }
}

/// It is beyond its class all through the second week, and for two minutes more. A part of its sum thaws six minutes later.
#[test]
fn a_thaw_marks_the_week_before_though_other_leaps_came_first_in_its_interval() {
    let (world, end) = (World::new(), 2 * WEEK_TICKS);
    let (mut home, mut held_wh) = (Home::after(&world, 3, plain), 0);
    for tick in 3 * TICKS + 1..end + CALL_TICKS {
        home.registers.import_wh += if (WEEK_TICKS - 40..end + 2).contains(&tick) { 9000 } else { 41 };
        held_wh += 30;
        if !(end - 600..end + 8).contains(&tick) {
            home.registers.import_wh += std::mem::take(&mut held_wh);
        }
        home.sample(start(FIRST) + tick * INTERVAL_MS / TICKS);
    }
    home.ask(&world, &day_and_night(FIRST, 7), &[]).unwrap();
    let statement = home.statement(&world, &day_and_night(FIRST + WEEK, 7));
    assert_eq!((statement.over_class, statement.spread), (true, vec![1, 0]));
}

#[test]
fn a_register_that_thaws_after_a_weeks_end_marks_both_weeks() {
    for late_ms in [0, 40_000] {
        assert_right_or_marked(late_ms, &[(WEEK_TICKS - 100..WEEK_TICKS + 1, Fault::Frozen(0))]);
        assert_right_or_marked(late_ms, &[(WEEK_TICKS - 100..WEEK_TICKS + 100, Fault::Frozen(0))]);
    }
    let frozen = (2 * WEEK_TICKS - 100..2 * WEEK_TICKS + 100, Fault::Frozen(0));
    assert_right_or_marked(0, &[(1000..u64::MAX, Fault::Offset(0, -7000)), frozen]);
}

#[test]
fn a_leap_that_cost_a_reading_is_not_stated_as_exact_though_it_lasts() {
    for wh in [5000, 900_000] {
        assert_right_or_marked(0, &[(1000..u64::MAX, Fault::Offset(0, wh))]);
    }
}

/// Six small falls in a row leave no room for the dip, nor for one of their own.
#[test]
fn a_homes_use_does_not_make_up_for_a_dip_that_small_falls_have_crowded_out() {
    let dip = (1000..2 * WEEK_TICKS + 5000, Fault::Offset(0, -3000));
    assert_right_or_marked(0, &[dip, (2000..2006, Fault::Sinking(0))]);
}

/// The clock is put forward, and a boot puts it right. Then it is put back by as much.
#[test]
fn a_step_of_the_clock_does_not_undo_one_of_an_earlier_boot() {
    let (ahead, behind) = ((1000..2000, Fault::Clock(16)), (3000..u64::MAX, Fault::Clock(-16)));
    assert_right_or_marked(0, &[ahead, (2000..2001, Fault::Boot), behind]);
}

/// Import falls by so much in the first week and jumps back in the second. After `low_intervals`, the outbox is replaced
/// by what is made of an older one. Returns whether each of the next two weeks is marked.
fn marks_after(
    fall_wh: u64,
    low_intervals: u64,
    replace: fn(Option<Vec<u8>>) -> Option<Vec<u8>>,
) -> [bool; 2] {
    let (world, load, end) = (World::new(), |_| (1000, 0), FIRST + WEEK);
    let mut home = Home::after(&world, 100, load);
    let older = home.flash.get(Record::Outbox);
    home.registers.import_wh -= fall_wh;
    home.sample(home.now() + 60_000);
    if low_intervals > 0 {
        home.live(FIRST + 101..FIRST + 101 + low_intervals, load);
    }
    home.flash.set(Record::Outbox, replace(older));
    home.reboot(&world);
    home.live(FIRST + 101 + low_intervals..end + 100, load);
    home.ask(&world, &day_and_night(FIRST, 7), &[]).unwrap();
    home.registers.import_wh += fall_wh + 1000;
    home.live(end + 101..end + 2 * WEEK, load);
    [end, end + WEEK]
        .map(|first| home.ask(&world, &day_and_night(first, 7), &[]).unwrap()[0].spread != [0, 0])
}

#[test]
fn the_return_from_a_dip_is_not_stated_as_exact_though_the_outbox_was_lost() {
    assert_eq!(marks_after(19_000, 99, |_| Some(b"junk".into())), [true, false]);
    assert_eq!(marks_after(19_000, 99, |_| None), [true, false]);
}

#[test]
fn nor_if_the_outbox_was_lost_in_the_interval_of_the_fall() {
    assert_eq!(marks_after(19_000, 0, |_| None), [true, false]);
}

#[test]
fn nor_if_the_outbox_went_back_to_before_the_dip() {
    assert_eq!(marks_after(19_000, 99, |older| older), [true, false]);
}

#[test]
fn a_lost_outbox_marks_no_later_week_if_no_register_has_fallen() {
    assert_eq!(marks_after(0, 99, |_| None), [false; 2]);
}

#[test]
fn a_register_that_thaws_as_its_reader_restarts_marks_both_weeks() {
    // The second comes just after a boundary.
    for thaw in [WEEK_TICKS + 100, WEEK_TICKS + 106] {
        for (at, fault) in
            [thaw - 1, thaw].into_iter().flat_map(|at| [(at, Fault::Restart), (at, Fault::Boot)])
        {
            assert_right_or_marked(0, &[(WEEK_TICKS - 100..thaw, Fault::Frozen(0)), (at..at + 1, fault)]);
        }
    }
}

#[test]
fn a_leap_in_two_steps_on_either_side_of_a_weeks_end_marks_both_weeks() {
    for wh in [9000, 900_000] {
        assert_right_or_marked(
            0,
            &[WEEK_TICKS, WEEK_TICKS + 1].map(|from| (from..u64::MAX, Fault::Offset(0, wh))),
        );
    }
}

#[test]
fn a_leap_beyond_the_class_is_not_stated_as_exact_though_it_comes_at_a_restart() {
    assert_right_or_marked(0, &[(1000..u64::MAX, Fault::Offset(0, 90_000)), (1000..1001, Fault::Restart)]);
}

/// By night the export register stands still, and by day it moves.
#[test]
fn restarts_alone_mark_nothing() {
    let restarts =
        Vec::from_iter((1..WEEK_TICKS * 3).step_by(211).map(|at| (at..at + 1, Fault::WarmRestart)));
    assert_eq!(live(&World::new(), 0, 0, &restarts), (vec![], 3));
}

#[test]
fn a_boot_a_gap_or_a_restart_without_the_last_sample_marks_no_later_week() {
    for (length, fault) in [(1, Fault::Boot), (1, Fault::Restart), (40, Fault::Down)] {
        assert_eq!(live(&World::new(), 0, 0, &[(1000..1000 + length, fault)]), (vec![], 2), "{fault:?}");
    }
}

/// The first week ends at midnight, and the home exports from seven o'clock on.
#[test]
fn a_register_that_froze_alone_and_thaws_at_a_restart_marks_both_weeks() {
    let thaw = WEEK_TICKS + 30 * TICKS + 14;
    let faults = [(WEEK_TICKS - 100..thaw, Fault::Frozen(0)), (thaw..thaw + 1, Fault::Restart)];
    assert_eq!(live(&World::new(), 0, 0, &faults).0, [""; 0]);
}

#[test]
fn a_leap_that_a_home_could_have_caused_is_not_stated_as_exact_though_it_comes_as_the_program_starts() {
    for at in [WEEK_TICKS + 30 * TICKS + 14, WEEK_TICKS + 31 * TICKS] {
        for start in [Fault::Restart, Fault::WarmRestart, Fault::Boot].map(|fault| (at..at + 1, fault)) {
            for fault in [Fault::Frozen(0), Fault::Creeping(0)] {
                assert_right_or_marked(0, &[(WEEK_TICKS - 100..at, fault), start.clone()]);
            }
            assert_right_or_marked(0, &[(at..u64::MAX, Fault::Offset(0, 9000)), start]);
        }
    }
}

/// The program is down over the fourth boundary of the second week, and starts again five minutes after it.
#[test]
fn a_register_that_thaws_just_after_a_missed_boundary_marks_both_weeks() {
    let up = WEEK_TICKS + 4 * TICKS + 5;
    let faults = |down, thaw| {
        [(WEEK_TICKS - 100..thaw, Fault::Frozen(0)), (down..up, Fault::Down), (up..up + 1, Fault::Restart)]
    };
    // It is noticed if no boundary was missed, and if it comes a sample sooner or later.
    for (down, thaw) in [(up - 3, up + 1), (up - 10, up), (up - 10, up + 2)] {
        assert_right_or_marked(0, &faults(down, thaw));
    }
    let (wrong, _) = live(&World::new(), 0, 0, &faults(up - 10, up + 1));
    assert_eq!(wrong, [""; 0]);
}

/// The first restart misses a boundary and cures nothing. The second cures the freeze.
#[test]
fn a_register_that_thaws_at_a_second_restart_marks_both_weeks() {
    let up = WEEK_TICKS + 4 * TICKS + 5;
    for second in [Fault::Restart, Fault::Boot] {
        let (frozen, down) = ((WEEK_TICKS - 100..up + 3, Fault::Frozen(0)), (up - 10..up, Fault::Down));
        assert_right_or_marked(0, &[frozen, down, (up..up + 1, Fault::Restart), (up + 3..up + 4, second)]);
    }
}

/// The reader gives old values, then none, and then true ones. The program runs all the while.
#[test]
fn a_register_that_thaws_while_no_samples_come_marks_both_weeks() {
    let down = WEEK_TICKS + 4 * TICKS - 5;
    for thaw in [down + 16, down + 20, down + 200] {
        assert_right_or_marked(0, &[(WEEK_TICKS - 100..thaw, Fault::Frozen(0)), (down..thaw, Fault::Down)]);
    }
}

/// It was frozen for a day, and thaws by more than the class allows in an interval.
#[test]
fn a_thaw_beyond_the_class_marks_both_weeks_though_each_interval_has_one_sample() {
    let frozen = (WEEK_TICKS - 96 * TICKS..WEEK_TICKS + 4 * TICKS, Fault::Frozen(0));
    assert_right_or_marked(0, &[(0..u64::MAX, Fault::Sparse), frozen]);
}

#[test]
fn a_leap_marks_both_weeks_though_the_register_never_quite_stood_still() {
    assert_right_or_marked(0, &[(WEEK_TICKS - 100..WEEK_TICKS + 100, Fault::Creeping(0))]);
}

#[test]
fn one_sample_in_each_interval_marks_nothing() {
    assert_eq!(live(&World::new(), 0, 0, &[(0..u64::MAX, Fault::Sparse)]), (vec![], 3));
}

/// Import is 19 kWh too low from the first week until after that is stated. Both records are lost meanwhile.
#[test]
fn the_return_from_a_dip_is_not_stated_as_exact_though_both_records_were_lost() {
    let (world, load, end) = (World::new(), |_| (1000, 0), FIRST + WEEK);
    let mut home = Home::after(&world, 100, load);
    home.registers.import_wh -= 19_000;
    home.live(FIRST + 101..FIRST + 200, load);
    [Record::Outbox, Record::Spent].into_iter().for_each(|record| home.flash.set(record, None));
    Meter::format(&mut home.flash, &home.config, Some(FIRST + 200)).unwrap();
    home.reboot(&world);
    home.live(FIRST + 200..end + 100, load);
    home.ask(&world, &day_and_night(FIRST, 7), &[]).unwrap();
    home.registers.import_wh += 20_000;
    home.live_unseen(end + 100..end + 101, load);
    home.live(end + 101..end + WEEK, load);
    let statement = home.statement(&world, &day_and_night(end, 7));
    let is_right = statement.import.iter().map(|it| it.kwh).sum::<u64>() == WEEK;
    assert!(is_right || statement.spread != [0, 0], "{statement:?}");
}

/// Import falls by so much in the first week. Both records are lost, and the register jumps back, after so many intervals.
/// Returns the third week's import, and whether that is marked.
fn after_losing_both_records(dip_wh: u64, lost: u64, back: u64) -> (u64, bool) {
    let (world, load) = (World::new(), |_| (1000, 0));
    let mut home = Home::after(&world, 100, load);
    home.registers.import_wh -= dip_wh;
    for passed in 101..3 * WEEK {
        if passed == lost {
            [Record::Outbox, Record::Spent].into_iter().for_each(|record| home.flash.set(record, None));
            Meter::format(&mut home.flash, &home.config, Some(FIRST + lost)).unwrap();
            home.reboot(&world);
        }
        if passed > WEEK && passed % WEEK == 100 {
            home.ask(&world, &day_and_night(FIRST + passed - 100 - WEEK, 7), &[]).unwrap();
        }
        home.registers.import_wh += if passed == back { dip_wh } else { 0 };
        home.live_unseen(FIRST + passed..FIRST + passed + 1, load);
        home.sample(start(FIRST + passed + 1));
    }
    let statement = home.statement(&world, &day_and_night(FIRST + 2 * WEEK, 7));
    (statement.import.iter().map(|it| it.kwh).sum(), statement.spread != [0, 0])
}

#[test]
fn lost_records_mark_a_later_week_only_if_a_register_is_still_too_low() {
    assert_eq!(after_losing_both_records(0, 200, 0), (WEEK, false));
    assert_eq!(after_losing_both_records(2500, 200, 150), (WEEK, false));
    assert_eq!(after_losing_both_records(19_000, 200, WEEK + 200), (WEEK, false));
    assert!(after_losing_both_records(19_000, 200, 2 * WEEK + 200).1);
}

#[test]
fn the_return_from_a_dip_is_not_stated_as_exact_though_both_records_were_lost_after_its_week_was_stated() {
    let (kwh, is_marked) = after_losing_both_records(19_000, WEEK + 200, 2 * WEEK + 200);
    assert!(kwh == WEEK || is_marked, "{kwh}");
}

/// Import is 5 kWh too low for ten intervals, in which the outbox is lost.
#[test]
fn the_return_from_a_dip_gives_no_reading_though_the_outbox_was_lost() {
    let (world, load) = (World::new(), |_| (501, 0));
    let mut home = Home::after(&world, 100, load);
    home.registers.import_wh -= 5000;
    home.live(FIRST + 101..FIRST + 105, load);
    home.flash.set(Record::Outbox, None);
    home.reboot(&world);
    home.live(FIRST + 105..FIRST + 110, load);
    home.live(FIRST + 110..FIRST + 120, |it| (if it == FIRST + 110 { 5501 } else { 501 }, 0));
    let readings = Vec::from_iter((FIRST + 110..FIRST + 120).filter_map(|it| home.meter.reading(it)));
    assert_eq!(readings, [501; 9]);
}

/// Import falls for good in the first week. A freeze over the second week's end then ends in a leap of that size.
#[test]
fn a_leap_that_passes_for_a_falls_return_marks_the_week_before() {
    let (end, fall) = (2 * WEEK_TICKS, (1000..u64::MAX, Fault::Offset(0, -7000)));
    let creeping = (end - 100..end + 100, Fault::Creeping(0));
    // Small falls crowd the deep one out.
    assert_right_or_marked(0, &[fall.clone(), (2000..2006, Fault::Sinking(0)), creeping.clone()]);
    assert_right_or_marked(0, &[fall, creeping]);
}

/// By day the export register moves, so the home does not seem to stand still.
#[test]
fn so_does_one_that_comes_at_a_start_or_in_a_gap() {
    let (end, fall) = (2 * WEEK_TICKS, (1000..u64::MAX, Fault::Offset(0, -20_000)));
    let thaw = end + 33 * TICKS + 14;
    let frozen = (end - 100..thaw, Fault::Frozen(0));
    for hidden in
        [(thaw..thaw + 1, Fault::Boot), (thaw..thaw + 1, Fault::Restart), (thaw - 40..thaw, Fault::Down)]
    {
        let faults = [fall.clone(), frozen.clone(), hidden, (2000..2006, Fault::Sinking(0))];
        assert_right_or_marked(0, &faults);
        assert_right_or_marked(0, &faults[..3]);
    }
}

/// Import falls by so much, and is then reset. Returns how many intervals of the next day but one have no reading.
fn lost_after_a_fall_and_a_reset(fall_wh: u64, samples: u64) -> usize {
    let (mut home, at) = (Home::after(&World::new(), 10, plain), FIRST + 10);
    for (after_ms, wh) in [(10_000, fall_wh), (20_000, 7_000_000)] {
        home.registers.import_wh -= wh;
        home.sample(start(at) + after_ms);
    }
    let is_lost = |interval| {
        for sample in 1..=samples {
            home.registers.import_wh += 615 / samples;
            home.sample(start(interval) + sample * INTERVAL_MS / samples);
        }
        home.meter.reading(interval).is_none()
    };
    (at..at + 3 * 96).map(is_lost).skip(2 * 96).filter(|&it| it).count()
}

#[test]
fn a_small_fall_just_before_a_reset_does_not_silence_a_meter() {
    for (fall_wh, samples) in [(1, 15), (30, 15), (499, 1), (600, 15)] {
        assert_eq!(lost_after_a_fall_and_a_reset(fall_wh, samples), 0, "{fall_wh} Wh");
    }
}

#[test]
fn nor_does_a_larger_one_where_samples_are_far_apart() {
    assert_eq!(lost_after_a_fall_and_a_reset(600, 1), 0);
}

/// The second fall is no reset: a tariff that holds most of the sum is missing for five hours.
#[test]
fn the_watch_for_a_fall_resumes_once_a_later_one_that_looked_like_a_reset_returns() {
    let mut home = Home::after(&World::new(), 10, |_| (251, 0));
    let offsets_wh = [(10, -1000), (20, -7_000_000), (40, 7_000_000), (50, 1000)];
    for interval in 10..60 {
        let offset_wh = offsets_wh.iter().find(|it| it.0 == interval).map_or(0, |it| it.1);
        home.registers.import_wh = home.registers.import_wh.wrapping_add_signed(251 + offset_wh);
        home.sample(start(FIRST + interval + 1));
        let reading = home.meter.reading(FIRST + interval);
        assert!(reading == Some(251) || (reading.is_none() && interval < 53), "{interval}: {reading:?}");
    }
}
