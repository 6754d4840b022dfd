//! How much real time a statement's figures need, and what becomes of the energy of stays that have less.

use crate::clocks::{flat, import_kwh, start};
use crate::flash::Leaves;
use crate::town::*;
use crate::world::World;
use gridsum_meter::Record;
use gridsum_protocol::Interval;
use gridsum_protocol::billing::{Call, Request, Response, Statement};
use gridsum_protocol::roster::Class;
use rand::{RngExt, SeedableRng};

const SECOND: Interval = FIRST + WEEK;

/// The reader is unplugged for the first week, in which the home takes 3,360 kWh. In the second it takes 672.
fn home_with_a_blank_week(world: &World) -> Home {
    let mut home = Home::after(world, 0, plain);
    home.live_unseen(FIRST..SECOND, |_| (5000, 0));
    home.live(SECOND..SECOND + WEEK, |_| (1000, 0));
    home
}

fn weeks(home: &mut Home, world: &World, count: u64) -> Vec<Statement> {
    Vec::from_iter((0..count).map(|week| home.statement(world, &day_and_night(FIRST + week * WEEK, 7))))
}

#[test]
fn figures_need_six_days_of_timed_intervals() {
    let world = World::new();
    for timed in [96, 575, 576] {
        let mut home = Home::after(&world, timed, plain);
        home.sample_after(0, start(SECOND));
        assert_eq!(weeks(&mut home, &world, 1)[0].is_blank(), timed < 576);
    }
}

/// One real day passes in the nights, or in an evening peak, and six more in the other band.
#[test]
fn a_clock_that_skips_a_band_gets_no_figure_for_one_day() {
    let world = World::new();
    for hours in [0..36, 68..84] {
        let calendar = calendar(FIRST, &[96; 35], |position| usize::from(hours.contains(&(position % 96))));
        let (mut home, spied) = (Home::after(&world, 0, plain), 96u64.div_ceil(hours.end - hours.start));
        for day in 0..spied + 10 {
            let parts = if day < spied { [hours.clone(), 0..0] } else { [0..hours.start, hours.end..96] };
            for part in parts.into_iter().filter(|part| !part.is_empty()) {
                let midnight = FIRST + day * 96;
                home.sample_after(0, start(midnight + part.start));
                home.live(midnight + part.start..midnight + part.end, plain);
            }
        }
        home.sample_after(0, start(FIRST + 5 * WEEK));
        let import = figures(&home.ask(&world, &calendar, &[]).unwrap()[0].import);
        assert!(matches!(import[..], [(0b11, _)]), "{import:?}");
    }
}

/// Two real days pass in each week. They add up to a statement in every third.
#[test]
fn a_meter_that_times_a_part_of_each_week_still_states_all_its_energy() {
    let (world, load) = (World::new(), |_| (1000, 500));
    let mut home = Home::after(&world, 0, load);
    for first in (FIRST..).step_by(WEEK as usize).take(6) {
        home.live(first..first + 192, load);
        home.live_unseen(first + 192..first + WEEK, load);
    }
    home.sample(start(FIRST + 6 * WEEK));
    for (statement, week) in weeks(&mut home, &world, 6).iter().zip(0..) {
        let all = |kwh| Vec::from_iter((week % 3 == 2).then_some((0b11, kwh)));
        assert_eq!((figures(&statement.import), figures(&statement.export)), (all(2016), all(1008)));
        assert_eq!(u64::from(statement.carried), week % 3 * WEEK);
    }
}

/// The meter is fitted one interval before the week ends. What that took moves to any interval of the next week.
#[test]
fn energy_that_is_carried_shows_no_more_than_if_it_was_used_later() {
    let world = World::new();
    let view = |secret: u64| {
        let mut home = Home::new(&world, 7);
        home.live(SECOND - 1..SECOND, |_| (secret * 672, 0));
        home.live(SECOND..SECOND + WEEK, |interval| (noise(0, interval) + 6 - secret, 0));
        weeks(&mut home, &world, 2)
    };
    assert!(view(0)[0].is_blank() && view(0)[1].carried == 1);
    assert_eq!(view(0), view(6));
}

/// The profile is overwritten, so that a week lies in a timed gap of a century and has next to none of its energy.
#[test]
fn a_share_of_a_gap_does_not_hide_what_is_carried() {
    let (world, far) = (World::new(), FIRST + 5200 * WEEK);
    let mut home = Home::after(&world, 1, |_| (3000, 0));
    home.sample_after(0, start(SECOND));
    assert!(weeks(&mut home, &world, 1)[0].is_blank());
    home.sample_after(0, start(far));
    home.live(far..far + 100 * 96, plain);
    let second = home.statement(&world, &flat(SECOND, 7));
    assert!(second.is_blank(), "{second:?}");
}

#[test]
fn nothing_is_carried_past_a_move_or_past_days_without_a_calendar() {
    let world = World::new();
    let stays = home_with_a_blank_week(&world).ask(&world, &flat(FIRST, 14), &[7]).unwrap();
    assert_eq!((stays[0].is_blank(), import_kwh(&stays[1]), stays[1].carried), (true, 672, 0));

    // The office's call says when the household came.
    for (household_from, kwh) in
        [(0, 4032), (FIRST, 4032), (FIRST + 96, 672), (SECOND, 672), (SECOND + 96, 672)]
    {
        let mut home = home_with_a_blank_week(&world);
        weeks(&mut home, &world, 1);
        let mut office = Office::new(world.sign(&flat(SECOND, 7), 5), &[]);
        let key = config(7).secret.enrolment(7, Class::Household).exchange_key;
        let call = Call { calendar: office.signed.calendar.digest(), moves: Vec::new(), household_from };
        home.run_session(0, |request| match request {
            Request::Enquiry(it) => Response::Call(Office::secret().call(it, call.clone(), &key).unwrap()),
            Request::Statement(sealed) if Office::secret().open(sealed).unwrap().statement.is_blank() => {
                Response::Receipt(Office::secret().receipt(sealed))
            }
            _ => office.answer(request),
        });
        assert_eq!(import_kwh(&office.statements[0]), kwh, "{household_from}");
    }

    let mut home = home_with_a_blank_week(&world);
    weeks(&mut home, &world, 1);
    home.live(SECOND + WEEK..SECOND + WEEK + 96, |_| (1000, 0));
    assert_eq!(import_kwh(&home.ask(&world, &flat(SECOND + 96, 7), &[]).unwrap()[0]), 672);
}

/// The household moves out at the end of its blank week, so it has no later statement. The office bills that week by the display.
#[test]
fn a_households_last_stay_is_blank_if_little_of_it_was_timed() {
    let world = World::new();
    let stays = home_with_a_blank_week(&world).ask(&world, &flat(FIRST, 14), &[7]).unwrap();
    assert_eq!(import_kwh(&stays[1]), 672);
    assert!(stays[0].is_blank());
}

#[test]
fn no_power_cut_and_no_lost_record_drops_what_is_carried_or_states_it_twice() {
    let world = World::new();
    let mut lived = home_with_a_blank_week(&world);
    lived.live(SECOND + WEEK..SECOND + 2 * WEEK, |_| (1000, 0));
    weeks(&mut lived, &world, 1);
    let records = lived.flash.0.borrow().records.clone();
    let copy = || {
        let mut home = Home { registers: lived.registers, ..Home::new(&world, 7) };
        home.flash.0.borrow_mut().records = records.clone();
        home.reboot(&world);
        home
    };
    let check = |mut home: Home| {
        home.reboot(&world);
        assert_eq!(Vec::from_iter(weeks(&mut home, &world, 3).iter().map(import_kwh)), [0, 4032, 672]);
    };
    for leaves in [Leaves::Old, Leaves::New, Leaves::Half, Leaves::Nothing] {
        for write in 1..=2 {
            let mut home = copy();
            let cut = home.flash.writes() + write;
            home.flash.0.borrow_mut().cut = Some((cut, leaves));
            assert!(home.ask(&world, &day_and_night(SECOND, 7), &[]).is_err());
            home.flash.0.borrow_mut().cut = None;
            check(home);
        }
    }
    for record in [Record::Statements, Record::StatementsCopy] {
        let (lost, mut rolled_back) = (copy(), copy());
        lost.flash.set(record, None);
        check(lost);
        weeks(&mut rolled_back, &world, 2);
        rolled_back.flash.set(record, records.get(&record).cloned());
        check(rolled_back);
    }
}

/// The clock is put forward by up to five days, or the reader is unplugged as long, between spells of up to four.
#[test]
fn in_random_weeks_all_energy_is_stated_once_and_each_figure_holds_six_real_days() {
    let (world, mut carried) = (World::new(), 0);
    for seed in 0..20 {
        let (mut home, mut rng) = (Home::after(&world, 0, plain), rand::rngs::StdRng::seed_from_u64(seed));
        let (mut at, mut true_kwh) = (FIRST, 0);
        // Only intervals that the meter sees export anything, so the export counts them.
        while at < FIRST + 5 * WEEK {
            let (seen, unseen) = (rng.random_range(1..400), rng.random_range(2..480));
            home.live(at..at + seen, |_| (1000, 1000));
            let is_real = rng.random();
            home.live_unseen(at..at + unseen, |_| (if is_real { 3000 } else { 0 }, 0));
            at += seen + unseen;
            home.sample_after(if is_real { start(at) - home.now() } else { 0 }, start(at));
            true_kwh += seen + if is_real { 3 * unseen } else { 0 };
        }
        home.live(at..FIRST + 8 * WEEK, |_| (1000, 1000));
        let statements = weeks(&mut home, &world, 8);
        let stated_kwh: u64 = statements.iter().map(import_kwh).sum();
        assert!(stated_kwh.abs_diff(true_kwh + FIRST + 8 * WEEK - at) <= 8, "seed {seed}");
        for statement in statements.iter().filter(|it| !it.is_blank()) {
            assert!(
                statement.export.iter().map(|it| it.kwh).sum::<u64>() >= 575,
                "seed {seed}: {statement:?}"
            );
            carried += usize::from(statement.carried > 0);
        }
    }
    assert!(carried >= 20, "only {carried} statements carried anything");
}
