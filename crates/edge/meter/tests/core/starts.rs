//! Whoever cuts the power, restarts the program or holds up the telegrams picks the moment. So nothing that the meter
//! does about it may show what the home has used just then.

use crate::clocks::start;
use crate::town::*;
use crate::world::{INTERVAL_MS, World};
use gridsum_meter::{Entry, Power, Sample, SampleNotes};
use gridsum_protocol::billing::Statement;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Attack {
    Boot,
    /// The process before has left no sample, as in a container.
    Restart,
    /// It has left one, ten seconds before.
    WarmRestart,
    /// No sample comes for two intervals.
    HoldUp,
}

/// The attack comes in the second interval after a week's end, in which the home uses `wh`. The one before has `before_wh`.
/// Returns the statements of both weeks, and how many readings the attack's interval and the next two have given.
fn seen(attack: Attack, before_wh: u64, wh: u64) -> (Vec<Statement>, usize) {
    let (world, end) = (World::new(), FIRST + WEEK);
    let mut home = Home::new(&world, 7);
    home.config.boot = Some(1);
    home.reboot(&world);
    home.live(FIRST..end, plain);
    home.live(end..end + 1, |_| (before_wh, 0));
    home.registers.import_wh += wh;
    if attack != Attack::HoldUp {
        home.sample(start(end + 2) - 20_000);
        home.config.boot = Some(1 + u64::from(attack == Attack::Boot));
        home.reboot(&world);
        if attack == Attack::WarmRestart {
            home.meter.inherit(home.registers);
        }
        home.sample(start(end + 2) - 10_000);
    }
    let mut readings = 0;
    for interval in end + 2 + u64::from(attack == Attack::HoldUp)..end + 5 {
        let entries = home.sample_after(start(interval) - home.now(), start(interval));
        readings += entries.iter().filter(|it| matches!(it, Entry::Reading { .. })).count();
        // Each home uses the same in all, and in the same band.
        home.registers.import_wh += if interval == end + 3 { 9001 - wh } else { 0 };
    }
    home.live(end + 4..end + WEEK, plain);
    let ask = |first| home.statement(&world, &day_and_night(first, 7));
    ([FIRST, end].map(ask).into(), readings)
}

#[test]
fn no_start_shows_whether_a_home_has_just_used_much() {
    for attack in [Attack::Boot, Attack::Restart, Attack::WarmRestart, Attack::HoldUp] {
        assert_eq!(seen(attack, 301, 1001), seen(attack, 301, 1201), "{attack:?}");
    }
}

#[test]
fn nor_does_a_boot_or_a_gap_after_an_idle_interval() {
    for attack in [Attack::Boot, Attack::HoldUp] {
        assert_eq!(seen(attack, 0, 1001), seen(attack, 0, 1201), "{attack:?}");
    }
}

/// The last sample before the gap stands for the week's end, but only once the next has come.
#[test]
fn nor_does_a_gap_that_begins_just_before_a_weeks_end() {
    let (world, end) = (World::new(), FIRST + WEEK);
    let marks = [1001, 1201].map(|wh| {
        let mut home = Home::after(&world, WEEK - 2, plain);
        home.sample(start(end - 1));
        home.sample(start(end) - 10_000);
        home.registers.import_wh += wh;
        home.live(end + 2..end + 4, plain);
        home.statement(&world, &day_and_night(FIRST, 7)).spread
    });
    assert_eq!(marks[0], marks[1]);
}

fn shows_nothing_after_an_idle_interval(attack: Attack) -> bool {
    let [least, under, over, most] = [101, 1001, 1201, 2001].map(|wh| seen(attack, 0, wh));
    assert!(least == under && over == most, "{attack:?} shows more than one bit");
    under == over
}

#[test]
fn a_restart_after_an_idle_interval_shows_nothing_that_the_process_before_has_seen() {
    assert!(shows_nothing_after_an_idle_interval(Attack::WarmRestart));
}

#[test]
#[should_panic(expected = "known issue: idle-restart-shows-load")]
fn nor_does_one_that_is_left_no_sample_and_shown_no_power() {
    assert!(shows_nothing_after_an_idle_interval(Attack::Restart), "known issue: idle-restart-shows-load");
}

#[test]
fn it_shows_nothing_if_the_power_has_shown_that_the_home_was_idle() {
    let seen = |power, wh| {
        let world = World::new();
        let mut home = Home::new(&world, 7);
        home.config.boot = Some(1);
        home.reboot(&world);
        home.live(FIRST..FIRST + 4, plain);
        home.sample(start(FIRST + 4));
        let idle = Sample {
            at_ms: start(FIRST + 5),
            uptime_ms: home.registers.uptime_ms + INTERVAL_MS,
            ..home.registers
        };
        home.meter.sample_with(idle.at_ms, idle, SampleNotes { is_repeat: false, power }).unwrap();
        home.registers = Sample { import_wh: idle.import_wh + wh, ..idle };
        home.reboot(&world);
        home.sample_after(800_000, start(FIRST + 5) + 800_000);
        matches!(home.sample_after(100_000, start(FIRST + 6))[..], [Entry::Reading { .. }])
    };
    assert_eq!([101, 1001, 1201, 2001].map(|wh| seen(Power::Quiet { is_idle: false }, wh)), [true; 4]);
    assert_eq!([101, 2001].map(|wh| seen(Power::Counted, wh)), [true, false], "it may have been frozen");
}

/// The register fell by 2.2 kWh in the first week, so a rise of half that may be its return.
#[test]
fn a_gap_marks_the_week_before_whether_or_not_its_rise_may_be_a_falls_return() {
    let (world, end, load) = (World::new(), FIRST + 2 * WEEK, |_| (301, 0));
    let marks = [1001, 1201].map(|wh| {
        let mut home = Home::after(&world, 100, load);
        home.registers.import_wh -= 2200;
        home.sample(home.now() + 60_000);
        home.live(FIRST + 101..end + 1, load);
        home.registers.import_wh += wh;
        home.live(end + 3..end + 6, load);
        home.statement(&world, &day_and_night(FIRST + WEEK, 7)).spread
    });
    assert_eq!(marks[0], marks[1]);
}
