//! Clocks that are wrong for a while, and what becomes of the readings and the energy of that time.

use crate::clocks::{flat, import_kwh, start};
use crate::town::*;
use crate::world::{INTERVAL_MS, World, close};
use gridsum_meter::Entry;
use gridsum_protocol::Interval;
use gridsum_protocol::billing::Statement;

const YEAR: u64 = 365 * 96;

/// The home takes 1 Wh in each second, and its clock shows one interval while eight hours pass.
#[test]
fn a_reading_does_not_cover_eight_hours() {
    let (mut home, mut entries) = (Home::after(&World::new(), 0, plain), Vec::new());
    for step in 1..=2880 {
        home.registers.import_wh += 10;
        entries.extend(home.sample_after(10_000, start(FIRST) + step * INTERVAL_MS / 2880));
    }
    assert!(!entries.iter().any(|entry| matches!(entry, Entry::Reading { .. })), "{entries:?}");
}

/// Whoever answers the meter's time requests shows it dates that are years apart, each for one real interval.
#[test]
fn a_clock_that_was_ahead_for_some_intervals_costs_no_others() {
    let world = World::new();
    for (visits, has_receipt) in [(8, false), (8, true), (30, true)] {
        let mut home = Home::after(&world, 4, plain);
        (FIRST..FIRST + 4).for_each(|interval| home.vouch(interval));
        if has_receipt {
            home.meter.settle(home.now(), FIRST + 3).unwrap();
        }
        for interval in (1..=visits).map(|visit| FIRST + visit * 8 * YEAR) {
            home.sample_after(5_000, start(interval));
            home.sample_after(INTERVAL_MS, close(interval));
            home.vouch(interval);
        }
        home.reboot(&world);
        for interval in [FIRST + 40, FIRST + WEEK, FIRST + 7 * YEAR] {
            home.sample_after(INTERVAL_MS, start(interval));
            assert_eq!(home.sample_after(INTERVAL_MS, close(interval)), [Entry::Reading { interval, wh: 0 }]);
        }
        assert!(home.meter.post(home.now(), FIRST + 3, 1).is_err(), "what has passed stays spent");
    }
}

/// The clock is put back by just one interval, so no reading is left in the future.
#[test]
fn a_reading_is_withdrawn_if_the_uptime_shows_that_the_clock_has_been_put_back() {
    let mut home = Home::after(&World::new(), 1, plain);
    assert_eq!(home.meter.agenda(home.now()).count(), 1);
    home.sample_after(INTERVAL_MS, close(FIRST));
    assert_eq!(home.meter.agenda(home.now()).count(), 0);
}

/// At noon the clock is two days ahead, for one sample or for three hours. The home takes 2 kW, day and night.
#[test]
fn a_clock_that_is_two_days_ahead_for_a_while_moves_no_energy_between_bands() {
    let (world, load, noon) = (World::new(), |_| (500, 0), FIRST + 96 + 48);
    for wrong in [0, 12] {
        let mut home = Home::after(&world, noon - FIRST, load);
        home.sample_after(0, start(noon + 2 * 96));
        home.live(noon + 2 * 96..noon + 2 * 96 + wrong, load);
        home.live(noon + wrong..FIRST + 4 * WEEK, load);
        let statement = home.statement(&world, &day_and_night(FIRST, 28));
        assert_eq!((figures(&statement.import), statement.over_class), (vec![(1, 504), (2, 840)], false));
    }
}

/// On its second day, the clock of a household that is to move out shows the midnight of the move. That household takes
/// 1,344 kWh in its week, and the next one 168.
#[test]
fn a_clock_that_shows_a_later_midnight_does_not_bill_the_next_household() {
    let (world, moved, large) = (World::new(), FIRST + WEEK, |_| (2000, 0));
    for wrong in [0, 2, 40] {
        let mut home = Home::after(&world, 100, large);
        home.sample_after(0, start(moved));
        home.live(moved..moved + wrong, large);
        home.live(FIRST + 100 + wrong..moved, large);
        // A few samples are missing, so nothing seems to be beyond the class.
        home.live_unseen(moved..moved + 4, |_| (250, 0));
        home.live(moved + 4..moved + WEEK, |_| (250, 0));
        let statements = home.ask(&world, &flat(FIRST, 14), &[7]).unwrap();
        assert_eq!(Vec::from_iter(statements.iter().map(import_kwh)), [1344, 168], "{wrong}");
    }
}

/// Only four intervals are claimed twice, but three days' energy lies an hour off.
#[test]
fn days_under_a_clock_that_was_an_hour_off_are_stated_as_gaps() {
    let (world, from, until) = (World::new(), FIRST + 400, FIRST + 688);
    for off in [4, -4] {
        let mut home = Home::after(&world, from - FIRST, plain);
        home.sample_after(0, start(from.wrapping_add_signed(off)));
        home.live(from.wrapping_add_signed(off)..until.wrapping_add_signed(off), plain);
        home.sample_after(0, start(until));
        home.live(until..FIRST + 2 * WEEK, plain);
        let statement = home.statement(&world, &day_and_night(FIRST, 14));
        assert!((288..300).contains(&statement.spread.iter().sum::<u16>()), "{off}: {statement:?}");
        assert!(statement.fits(&day_and_night(FIRST, 14)));
    }
}

/// The clock is an hour ahead for five days. It is put right either shortly before the period ends, or shortly after one
/// boundary has had no sample.
#[test]
fn all_the_days_since_a_clock_was_put_forward_are_stated_as_gaps_once_it_is_put_back() {
    let (world, end) = (World::new(), FIRST + WEEK);
    for (until, missed) in [(end - 20, 0), (end - 90, 2)] {
        let mut home = Home::after(&world, until - 480 - FIRST, plain);
        home.sample_after(0, start(until - 476));
        home.live(until - 476..until - 10, plain);
        home.live(until - 10 + missed..until + 4, plain);
        home.sample_after(0, start(until));
        home.live(until..end, plain);
        let statement = home.statement(&world, &day_and_night(FIRST, 7));
        assert!((480..510).contains(&statement.spread.iter().sum::<u16>()), "{missed}: {statement:?}");
    }
}

/// The meter was fitted during the period, so it has no point at the period's start.
#[test]
fn a_clock_that_falls_back_before_the_period_erases_nothing_of_a_new_meters_energy() {
    let (world, load) = (World::new(), |_| (1000, 0));
    for (lived, wrong) in [(550, 0), (550, 50), (5, 0), (5, 50), (60, 110)] {
        let (mut home, fall) = (Home::new(&world, 7), FIRST + 10 + lived);
        home.live(FIRST + 10..fall, load);
        home.live(5..5 + wrong, load);
        home.live(fall + wrong..FIRST + WEEK, load);
        let statement = home.statement(&world, &flat(FIRST, 7));
        assert_eq!((import_kwh(&statement), statement.unmetered), (WEEK - 10, 10), "{lived} {wrong}");
    }
}

#[test]
fn a_recording_that_is_played_again_changes_no_statement() {
    let world = World::new();
    let (mut once, mut twice) = (Home::after(&world, WEEK, plain), Home::after(&world, 400, plain));
    twice.registers = Home::after(&world, 0, plain).registers;
    twice.live(FIRST..FIRST + WEEK, plain);
    let calendar = day_and_night(FIRST, 7);
    assert_eq!(twice.ask(&world, &calendar, &[]), once.ask(&world, &calendar, &[]));
}

/// From the second day on the clock is four hours ahead. Nobody puts it right, and the meter hears no operator. The home takes 4 kW at night only.
#[test]
fn a_clock_that_stays_ahead_moves_no_energy_between_bands_unmarked() {
    let (world, calendar) = (World::new(), day_and_night(FIRST, 7));
    let load = |interval| (if (28..88).contains(&((interval - FIRST) % 96)) { 1 } else { 1000 }, 0);
    let mut home = Home::after(&world, 96, load);
    home.sample_after(0, start(FIRST + 112));
    home.live(FIRST + 112..FIRST + WEEK + 16, |interval| load(interval - 16));
    let statement = home.statement(&world, &calendar);
    let is_marked = statement.spread.iter().sum::<u16>() > 67;
    assert!(is_marked || statement.import[1].kwh < 20, "{statement:?}");
}

/// The clock is four hours behind from the start, and is put right after the first week. No operator is heard.
#[test]
fn a_step_of_the_clock_marks_the_unconfirmed_week_before_it() {
    let world = World::new();
    let mut home = Home::after(&world, WEEK + 10, plain);
    home.sample_after(0, start(FIRST + WEEK + 26));
    home.live(FIRST + WEEK + 26..FIRST + WEEK + 96, plain);
    let statement = home.statement(&world, &day_and_night(FIRST, 7));
    assert!(statement.spread.iter().sum::<u16>() > 0, "{statement:?}");
}

/// The same, but the clock has been put forward by a minute, and then the machine boots.
#[test]
fn a_boot_does_not_keep_a_later_step_from_marking_the_unconfirmed_week() {
    let world = World::new();
    let mut home = Home::after(&world, WEEK + 5, plain);
    home.sample_after(INTERVAL_MS - 60_000, start(FIRST + WEEK + 6));
    home.live(FIRST + WEEK + 6..FIRST + WEEK + 8, plain);
    home.reboot(&world);
    home.live(FIRST + WEEK + 8..FIRST + WEEK + 10, plain);
    home.sample_after(0, start(FIRST + WEEK + 26));
    home.live(FIRST + WEEK + 26..FIRST + WEEK + 96, plain);
    let statement = home.statement(&world, &day_and_night(FIRST, 7));
    assert!(statement.spread.iter().sum::<u16>() > 0, "{statement:?}");
}

/// The machine boots with a clock that is four hours ahead, at its very first start or on the second day. No operator has ever
/// been heard when the second week is stated. The home takes 4 kW at night only.
#[test]
fn a_clock_that_is_ahead_from_a_boot_on_moves_no_energy_between_bands_unmarked() {
    let world = World::new();
    let load = |interval| (if (28..88).contains(&((interval - FIRST) % 96)) { 1 } else { 1000 }, 0);
    for lived in [0, 96] {
        let mut home = Home::unseen(&world, 7);
        home.config.vouches_for_clock = false;
        home.reboot(&world);
        if lived > 0 {
            home.live(FIRST..FIRST + lived, load);
            home.reboot(&world);
        }
        home.sample_after(0, start(FIRST + lived + 16));
        home.live(FIRST + lived + 16..FIRST + 2 * WEEK + 16, |interval| load(interval - 16));
        let statement = home.ask(&world, &day_and_night(FIRST, 14), &[7]).unwrap().remove(1);
        assert_eq!(statement.spread.iter().sum::<u16>(), WEEK as u16, "{lived}: {statement:?}");
    }
}

/// The meter has just had a receipt, so it could know that next week has not come.
#[test]
fn a_meter_signs_nothing_for_next_week() {
    let mut home = Home::after(&World::new(), 4, plain);
    home.meter.settle(home.now(), FIRST + 3).unwrap();
    home.sample_after(5000, start(FIRST + WEEK));
    home.sample_after(INTERVAL_MS, close(FIRST + WEEK));
    assert!(home.meter.report(FIRST + WEEK).is_err());
}

/// The reader is unplugged, or its clock is jammed, for the second week. The registers run all the while.
#[test]
fn the_energy_of_a_blank_stay_is_in_a_later_statement() {
    let (world, load) = (World::new(), |_| (1000, 0));
    let mut home = Home::after(&world, WEEK, load);
    home.live_unseen(FIRST + WEEK..FIRST + 2 * WEEK, |_| (5000, 0));
    home.live(FIRST + 2 * WEEK..FIRST + 3 * WEEK, load);
    let weeks = [0, 1, 2].map(|week| home.statement(&world, &flat(FIRST + week * WEEK, 7)));
    let stated = weeks.each_ref().map(import_kwh);
    assert_eq!(stated.iter().sum::<u64>(), 7 * WEEK, "{stated:?}");
}

/// The month has four invented moves. After each real day, the clock is put forward to the next of them.
#[test]
fn five_weeks_that_pass_in_five_days() {
    let world = World::new();
    let mut home = Home::after(&world, 0, plain);
    for (first, kwh) in (FIRST..).step_by(WEEK as usize).zip([48, 96, 3, 144, 24]) {
        home.live(first..first + 96, |_| (kwh * 1000 / 96, 0));
        home.sample_after(0, start(first + WEEK));
    }
    let statements = home.ask(&world, &flat(FIRST, 35), &[7, 14, 21, 28]).unwrap();
    let stated = Vec::from_iter(statements.iter().map(import_kwh));
    assert!(statements.iter().all(Statement::is_blank), "{stated:?}");
}

/// Shows the meter one interval, in which the home uses so much. Returns whether a report is then due for it.
fn is_sent_for(home: &mut Home, interval: Interval, wh: u64) -> bool {
    home.sample_after(1000, close(interval - 1));
    home.registers.import_wh += wh;
    home.sample_after(INTERVAL_MS, close(interval));
    home.meter.agenda(close(interval) + 30_000).any(|(due, _)| due == interval)
}

/// Whoever sets the clock could otherwise ask of each real quarter hour whether it equals that interval's reading.
#[test]
fn a_clock_that_shows_an_interval_again_learns_nothing_of_the_second_reading() {
    let world = World::new();
    for has_receipt in [true, false] {
        let mut home = Home::new(&world, 7);
        assert!(is_sent_for(&mut home, FIRST, 251));
        home.vouch(FIRST);
        if has_receipt {
            home.meter.settle(home.now(), FIRST).unwrap();
        }
        let is_sent = [250, 252, 251].map(|wh| is_sent_for(&mut home, FIRST, wh));
        assert_eq!(is_sent, [false; 3]);
    }
}
