//! Samples that were too high, and later events that make the meter lose sight of the fall that showed it.

use crate::clocks::start;
use crate::town::*;
use crate::world::World;
use gridsum_meter::Record;
use gridsum_protocol::Interval;
use gridsum_protocol::billing::Statement;
use std::ops::Range;

const END: Interval = FIRST + WEEK;
/// How many intervals after the sample before it a dip's return is seen. With none it is a leap too, and marked as one.
const PAUSES: [u64; 2] = [0, 1];

/// The home takes 1 kWh in each interval, and gives its next sample after the pause.
fn live_after(home: &mut Home, pause: u64, intervals: Range<Interval>) {
    home.live_unseen(intervals.start..intervals.start + pause, |_| (1000, 0));
    home.live(intervals.start + pause..intervals.end, |_| (1000, 0));
}

fn first_week(home: &mut Home, world: &World) -> Statement {
    home.statement(world, &calendar(FIRST, &[96; 7], |_| 0))
}

fn is_right_or_marked(statement: &Statement, kwh: u64) -> bool {
    figures(&statement.import) == [(1, kwh)] || statement.spread[0] > 0 || statement.unmetered > 0
}

/// The register gains 20 kWh in four steps before the week's end, and loses them ten hours after it.
fn after_a_leap_in_parts(world: &World) -> Home {
    let mut home = Home::after(world, WEEK - 20, |_| (1000, 0));
    home.live(END - 20..END + 40, |at| (if at < END - 16 { 6000 } else { 1000 }, 0));
    home.registers.import_wh -= 19_000;
    home.sample(start(END + 41));
    home
}

/// No sample comes for six hours after the fall. What the home used meanwhile looks like a jump back.
#[test]
fn a_leap_in_parts_is_not_stated_as_exact_though_a_gap_follows_its_fall() {
    let (world, load) = (World::new(), |_| (1000, 0));
    let [without, with] = [0, 24].map(|gap| {
        let mut home = after_a_leap_in_parts(&world);
        home.live_unseen(END + 41..END + 41 + gap, load);
        home.live(END + 41 + gap..END + 96, load);
        first_week(&mut home, &world)
    });
    assert!(is_right_or_marked(&without, WEEK));
    assert!(is_right_or_marked(&with, WEEK), "{with:?}");
}

/// The meter is replaced just after the fall. Its successor's first sample is 0, and the next is true.
#[test]
fn a_leap_is_not_stated_as_exact_though_the_next_meters_first_sample_is_too_low() {
    let (world, load) = (World::new(), |_| (1000, 0));
    let [without, with] = [500_000, 0].map(|first_wh| {
        let mut home = Home::after(&world, WEEK - 20, load);
        home.live(END - 20..END + 4, |at| (if at == END - 20 { 9000 } else { 1000 }, 0));
        home.registers.import_wh -= 7000;
        home.sample(start(END + 5));
        home.registers.device = 2;
        for (after_ms, wh) in [(100_000, first_wh), (110_000, 500_000)] {
            home.registers.import_wh = wh;
            home.sample(start(END + 5) + after_ms);
        }
        home.live(END + 6..END + 96, load);
        first_week(&mut home, &world)
    });
    assert!(is_right_or_marked(&without, WEEK));
    assert!(is_right_or_marked(&with, WEEK), "{with:?}");
}

/// The sample at the week's end is 4 kWh too high. Those at some of the next boundaries are 1 Wh too high.
#[test]
fn an_undercut_sample_is_not_stated_as_exact_though_small_falls_follow() {
    let (world, load) = (World::new(), |_| (5000, 0));
    let [without, with] = [3, 4].map(|small| {
        let mut home = Home::after(&world, WEEK - 1, load);
        for boundary in END..=END + small {
            home.live_unseen(boundary - 1..boundary, load);
            let (true_wh, at_ms) = (home.registers.import_wh, start(boundary));
            let off_wh = if boundary == END { 4000 } else { 1 };
            for (at_ms, off_wh) in [(at_ms - 1000, 0), (at_ms, off_wh), (at_ms + 1000, 0)] {
                home.registers.import_wh = true_wh + off_wh;
                home.sample(at_ms);
            }
        }
        home.live_unseen(END + small..END + small + 1, load);
        home.live(END + small + 1..END + 96, load);
        first_week(&mut home, &world)
    });
    assert!(is_right_or_marked(&without, 5 * WEEK));
    assert!(is_right_or_marked(&with, 5 * WEEK), "{with:?}");
}

/// The faulty register is set to 0 some hours after its fall, under the same serial number.
#[test]
fn a_leap_in_parts_is_not_stated_as_exact_though_a_reset_follows_its_fall() {
    let (world, load) = (World::new(), |_| (1000, 0));
    let [without, with] = [false, true].map(|is_reset| {
        let mut home = after_a_leap_in_parts(&world);
        home.live(END + 41..END + 55, load);
        if is_reset {
            home.registers.import_wh = 0;
        }
        home.live(END + 56..END + 96, load);
        first_week(&mut home, &world)
    });
    assert!(is_right_or_marked(&without, WEEK));
    assert!(is_right_or_marked(&with, WEEK), "{with:?}");
}

/// Tariffs drop out of a sum one after the other. All but one are back in the second week, and that one in the third.
#[test]
fn the_return_from_each_of_many_dips_is_not_stated_as_exact() {
    let (world, load) = (World::new(), |_| (1000, 0));
    let cases = [(2, 1), (2, 2), (6, 1), (6, 4), (6, 6)];
    for ((dips, last), pause) in cases.into_iter().flat_map(|it| PAUSES.map(|pause| (it, pause))) {
        let mut home = Home::after(&world, 100, load);
        for dip in 1..=dips {
            home.registers.import_wh -= 4000 * dip - 1000;
            home.live(FIRST + 91 + 10 * dip..FIRST + 100 + 10 * dip, load);
        }
        home.live(FIRST + 100 + 10 * dips..END + 100, load);
        home.registers.import_wh += 4000 * ((1..=dips).sum::<u64>() - last);
        live_after(&mut home, pause, END + 100..END + WEEK + 100);
        first_week(&mut home, &world);
        home.ask(&world, &calendar(END, &[96; 7], |_| 0), &[]).unwrap();
        home.registers.import_wh += 4000 * last;
        live_after(&mut home, pause, END + WEEK + 100..END + 2 * WEEK);
        let statement = home.statement(&world, &calendar(END + WEEK, &[96; 7], |_| 0));
        assert!(is_right_or_marked(&statement, WEEK), "{last} of {dips}, {pause}: {statement:?}");
    }
}

/// What the home uses in a gap takes a register that is too low past its old level. It jumps back in the next week.
#[test]
fn the_return_from_a_dip_is_not_stated_as_exact_though_a_gap_has_passed_for_it() {
    let (world, load) = (World::new(), |_| (1000, 0));
    for pause in PAUSES {
        let mut home = Home::after(&world, 100, load);
        home.registers.import_wh -= 19_000;
        home.live(FIRST + 101..FIRST + 110, load);
        home.live_unseen(FIRST + 110..FIRST + 140, load);
        home.live(FIRST + 140..END + 100, load);
        first_week(&mut home, &world);
        home.registers.import_wh += 20_000;
        live_after(&mut home, pause, END + 100..END + WEEK);
        let statement = home.statement(&world, &calendar(END, &[96; 7], |_| 0));
        assert!(is_right_or_marked(&statement, WEEK), "{pause}: {statement:?}");
    }
}

#[test]
fn the_weeks_after_a_fall_are_exact_again() {
    let (world, load) = (World::new(), |_| (1000, 0));
    let mut home = after_a_leap_in_parts(&world);
    home.live(END + 41..END + 2 * WEEK, load);
    let statements = home.ask(&world, &calendar(FIRST, &[96; 21], |_| 0), &[7, 14]).unwrap();
    assert_eq!(Vec::from_iter(statements.iter().map(|it| it.spread[0] > 0)), [true, true, false]);
    assert_eq!(figures(&statements[2].import), [(1, WEEK)]);
}

/// The home takes 1 kWh in each interval. Its register dips, and then sinks by 1 Wh in each of some samples.
#[test]
fn a_heavy_use_does_not_make_up_for_a_dip_that_small_falls_have_crowded_out() {
    let (world, load) = (World::new(), |_| (1000, 0));
    let is_wrong = |(depth_wh, small): (u64, u64)| {
        let mut home = Home::after(&world, 100, load);
        home.registers.import_wh -= depth_wh - 1000;
        home.live(FIRST + 101..FIRST + 110, load);
        for fall in 1..=small {
            home.registers.import_wh -= 1;
            home.sample(start(FIRST + 110) + 10_000 * fall);
        }
        home.live(FIRST + 110..END + 100, load);
        first_week(&mut home, &world);
        home.registers.import_wh += depth_wh;
        live_after(&mut home, 1, END + 100..END + WEEK);
        let statement = home.statement(&world, &calendar(END, &[96; 7], |_| 0));
        !is_right_or_marked(&statement, WEEK)
    };
    assert_eq!([(4000, 0), (4000, 6), (4000, 12), (6000, 6), (8000, 6)].map(is_wrong), [false; 5]);
}

/// The older outbox knows of a deep dip, which has returned since. The copy knows of a shallow one, which has not.
#[test]
fn the_return_from_a_dip_is_not_stated_as_exact_though_the_outbox_went_back_into_a_deeper_one() {
    let (world, load) = (World::new(), |_| (1000, 0));
    let mut home = Home::after(&world, 100, load);
    home.registers.import_wh -= 24_000;
    home.live(FIRST + 101..FIRST + 110, load);
    let old = home.flash.get(Record::Outbox);
    home.registers.import_wh += 26_000;
    home.live(FIRST + 111..FIRST + 150, load);
    home.registers.import_wh -= 8000;
    home.live(FIRST + 151..FIRST + 200, load);
    home.flash.set(Record::Outbox, old);
    home.reboot(&world);
    home.live(FIRST + 200..END + 100, load);
    first_week(&mut home, &world);
    home.registers.import_wh += 9000;
    live_after(&mut home, 1, END + 100..END + WEEK);
    let statement = home.statement(&world, &calendar(END, &[96; 7], |_| 0));
    assert!(is_right_or_marked(&statement, WEEK), "{statement:?}");
}

/// Only the copy knows of the shallow dip. A deep one comes and goes after the outbox is lost.
#[test]
fn the_return_from_a_deeper_dip_does_not_make_up_for_one_that_the_outbox_has_lost() {
    let (world, load) = (World::new(), |_| (1000, 0));
    let mut home = Home::after(&world, 100, load);
    home.registers.import_wh -= 8000;
    home.live(FIRST + 101..FIRST + 150, load);
    home.flash.set(Record::Outbox, None);
    home.reboot(&world);
    home.live(FIRST + 150..FIRST + 200, load);
    home.registers.import_wh -= 24_000;
    home.live(FIRST + 201..FIRST + 210, load);
    home.registers.import_wh += 26_000;
    home.live(FIRST + 211..END + 100, load);
    first_week(&mut home, &world);
    home.registers.import_wh += 9000;
    live_after(&mut home, 1, END + 100..END + WEEK);
    let statement = home.statement(&world, &calendar(END, &[96; 7], |_| 0));
    assert!(is_right_or_marked(&statement, WEEK), "{statement:?}");
}

#[test]
fn statements_show_the_office_that_a_fall_was_forgotten_with_all_the_records() {
    let (world, load) = (World::new(), |_| (1000, 0));
    let [sound, kept, lost] = [(0, true), (19_000, false), (19_000, true)].map(|(dip_wh, is_lost)| {
        let mut home = Home::after(&world, 100, load);
        home.registers.import_wh -= dip_wh;
        home.live(FIRST + 101..END + 100, load);
        let first = first_week(&mut home, &world);
        if is_lost {
            home = Home { registers: home.registers, ..Home::unseen(&world, 7) };
        }
        home.live(END + 100..END + WEEK, load);
        let second = home.statement(&world, &calendar(END, &[96; 7], |_| 0));
        (first.falls.now, second.falls.at_last_statement)
    });
    assert_eq!([sound, kept, lost], [(false, false), (true, true), (true, false)]);
}

#[test]
fn no_point_is_hidden_after_the_page_at_which_the_last_statement_ended_is_lost() {
    let (world, load) = (World::new(), |_| (1000, 0));
    let mut home = Home::after(&world, WEEK, load);
    first_week(&mut home, &world);
    home.live(END..END + WEEK - 3, load);
    (0..Record::PAGES).for_each(|page| home.flash.set(Record::Page(page), None));
    home.meter.answers().unwrap();
    home.live(END + WEEK - 3..END + WEEK + 1, load);
    let statement = home.statement(&world, &calendar(END, &[96; 7], |_| 0));
    assert!(is_right_or_marked(&statement, WEEK), "{statement:?}");
}
