//! The traps in `docs/billing.md`, each tried by a utility that has every operator's signature and every gateway.
//!
//! An attack finds no reading if the meter declines, or if all that the attacker gets is the same whatever that
//! reading was.

use crate::town::*;
use crate::world::{World, close};
use gridsum_meter::Dealer;
use gridsum_meter::billing::Declined;
use gridsum_protocol::Interval;
use gridsum_protocol::billing::{Calendar, CalendarError, Statement};
use gridsum_protocol::roster::{Class, Roster, RosterError};

/// Noon on the second day.
const TARGET: Interval = FIRST + 96 + 48;

/// Asserts that `attack` gets the same from homes whose energy at [`TARGET`] differs by up to 4 kWh. The difference
/// moves to `elsewhere`, so the bill is the same.
fn assert_blind<T: PartialEq + std::fmt::Debug>(
    elsewhere: Interval,
    attack: impl Fn(&dyn Fn(Interval) -> u64) -> T,
) -> T {
    let view = |secret: u64| {
        attack(&move |interval| match interval {
            TARGET => secret,
            _ if interval == elsewhere => 4002 - secret,
            _ => 0,
        })
    };
    [1, 700, 2300].into_iter().for_each(|secret| assert_eq!(view(secret), view(4001), "{secret} Wh shows"));
    view(4001)
}

/// A price can only multiply a whole band's figure. To weigh one interval apart takes a band of its own.
#[test]
fn prices_that_single_out_intervals() {
    let world = World::new();
    let mut home = Home::after(&world, WEEK, plain);
    let one_dearer = calendar(FIRST, &[96; 7], |position| usize::from(FIRST + position == TARGET));
    let fifteen_weights =
        calendar(FIRST, &[96; 7], |position| if position < 15 { position as usize + 1 } else { 0 });
    let forty_nine = calendar(FIRST, &[96; 7], |position| usize::from(position < 49));
    for calendar in [one_dearer, fifteen_weights, forty_nine] {
        assert_eq!(home.ask(&world, &calendar, &[]), Err(CalendarError::NarrowBand(1).into()));
    }
}

#[test]
fn bands_that_differ_by_one_interval() {
    let world = World::new();
    let mut home = Home::after(&world, WEEK, plain);
    let band = |extra| move |position| usize::from(position < 60 || FIRST + position == extra);
    home.ask(&world, &calendar(FIRST, &[96; 7], band(0)), &[]).unwrap();
    home.reboot(&world);
    assert_eq!(home.ask(&world, &calendar(FIRST, &[96; 7], band(TARGET)), &[]), Err(Declined::Overlap));
}

#[test]
fn periods_that_differ_by_one_interval() {
    let world = World::new();
    let mut home = Home::after(&world, 3 * WEEK + 1, plain);
    let flat = |first, days: &[u16]| calendar(first, days, |_| 0);
    home.ask(&world, &flat(FIRST + WEEK, &[96; 7]), &[]).unwrap();
    home.reboot(&world);
    let longer = flat(FIRST + WEEK, &[96, 96, 96, 96, 96, 96, 97]);
    let shifted = [FIRST, FIRST + 1, FIRST + WEEK - 1, FIRST + WEEK + 1, FIRST + 2 * WEEK - 1]
        .map(|at| flat(at, &[96; 7]));
    for calendar in shifted.into_iter().chain([longer, flat(FIRST, &[96; 21])]) {
        assert_eq!(home.ask(&world, &calendar, &[]), Err(Declined::Overlap));
    }
    assert!(home.ask(&world, &flat(FIRST + 2 * WEEK, &[96; 7]), &[]).is_ok());
}

/// Were a remainder carried forward, the interval between two periods would show in the second.
#[test]
fn an_interval_left_out_between_two_periods() {
    let world = World::new();
    let view = |secret| {
        let load = |interval| (if interval == FIRST + WEEK { secret } else { noise(0, interval) }, 0);
        let mut home = Home::after(&world, 2 * WEEK + 1, load);
        [FIRST, FIRST + WEEK + 1].map(|first| home.ask(&world, &day_and_night(first, 7), &[]).unwrap())
    };
    assert_eq!(view(1), view(4001));
}

#[test]
fn a_move_out_one_interval_into_a_period() {
    let world = World::new();
    let mut home = Home::after(&world, 3 * WEEK, plain);
    let flat = |days: &[u16]| calendar(FIRST, days, |_| 0);
    let tiny_days = [&[1, 0, 0, 0, 0, 0, 0][..], &[96; 7]].concat();
    assert_eq!(home.ask(&world, &flat(&tiny_days), &[7]), Err(CalendarError::PartDay.into()));
    let long_intervals = Calendar { interval_ms: 86_400_000, ..flat(&[1; 7]) };
    assert_eq!(home.ask(&world, &long_intervals, &[]), Err(CalendarError::Foreign.into()));
    for moves in [&[1][..], &[6], &[20], &[7, 8]] {
        assert_eq!(home.ask(&world, &flat(&[96; 21]), moves), Err(Declined::ShortStay));
    }
    let first = home.ask(&world, &flat(&[96; 21]), &[8]).unwrap();
    assert_eq!(home.ask(&world, &flat(&[96; 21]), &[9]).unwrap(), first);
}

/// The band has its 50 intervals in the period, and only the target among them is before the move.
#[test]
fn a_move_that_cuts_one_interval_off_a_band() {
    let world = World::new();
    let calendar = calendar(FIRST, &[96; 14], |position| {
        usize::from(FIRST + position == TARGET || position >= 14 * 96 - 49)
    });
    assert_blind(TARGET + 200, |secret| {
        Home::after(&world, 2 * WEEK, |k| (noise(0, k) + secret(k), 0)).ask(&world, &calendar, &[7]).unwrap()
    });
}

#[test]
fn a_meter_fitted_one_interval_before_the_end() {
    let world = World::new();
    let mut home = Home::new(&world, 7);
    home.live(FIRST + WEEK - 1..FIRST + WEEK, plain);
    let statement = home.statement(&world, &day_and_night(FIRST, 7));
    assert!(
        statement.import.is_empty()
            && statement.export.is_empty()
            && statement.fits(&day_and_night(FIRST, 7))
    );
}

#[test]
fn an_export_band_of_49_night_intervals_and_one_at_noon() {
    let world = World::new();
    let is_bait = |position| FIRST + position == TARGET || position % 96 < 7;
    let calendar =
        calendar(FIRST, &[96; 7], |position| if is_bait(position) { 0 } else { 1 + position as usize % 2 });
    let sun = |interval| if (32..64).contains(&((interval - FIRST) % 96)) { noise(1, interval) } else { 0 };
    let seen = assert_blind(TARGET + 2, |secret| {
        Home::after(&world, WEEK, |k| (noise(0, k), sun(k) + secret(k))).ask(&world, &calendar, &[]).unwrap()
    });
    let bands = |all: &[_]| Vec::from_iter(figures(all).into_iter().map(|(bands, _)| bands));
    assert_eq!((bands(&seen[0].import), bands(&seen[0].export)), (vec![1, 2, 4], vec![3, 4]));
}

/// The utility cuts the power for the band's other 49 intervals. What is spread over the gap must not pass for cover.
#[test]
fn a_band_of_one_interval_and_a_power_cut() {
    let world = World::new();
    let cut = TARGET + 1..TARGET + 50;
    let calendar =
        calendar(FIRST, &[96; 7], |position| usize::from((TARGET..cut.end).contains(&(FIRST + position))));
    assert_blind(FIRST, |secret| {
        let load = |interval| (noise(0, interval) + secret(interval), 0);
        let mut home = Home::after(&world, cut.start - FIRST, load);
        home.live_unseen(cut.start..cut.start + 1, |_| (60, 0));
        home.live(cut.end..FIRST + WEEK, load);
        home.ask(&world, &calendar, &[]).unwrap()
    });
}

/// Fifty homes' statements less their district's totals are the one reading that was kept out, and the rounding.
#[test]
fn statements_less_the_totals_with_one_reading_uncounted() {
    let (world, weeks) = (World::new(), 3);
    let calendars =
        (0..weeks).map(|week| calendar(FIRST + week * WEEK, &[96; 7], |position| position as usize % 12));
    let (calendars, mut errors_wh) = (Vec::from_iter(calendars), vec![0; weeks as usize * 12]);
    for meter in 1..=50 {
        let mut home = Home::new(&world, meter);
        home.live(FIRST..FIRST + weeks * WEEK, |interval| (noise(meter.into(), interval), 0));
        for (calendar, errors_wh) in calendars.iter().zip(errors_wh.chunks_mut(12)) {
            let statement = home.statement(&world, calendar);
            for (band, figure) in statement.import.iter().enumerate() {
                let true_wh: u64 =
                    calendar.period().skip(band).step_by(12).map(|k| noise(meter.into(), k)).sum();
                errors_wh[band] += (figure.kwh * 1000) as i64 - true_wh as i64;
            }
        }
    }
    let error_wh =
        (errors_wh.iter().map(|error| error * error).sum::<i64>() / errors_wh.len() as i64).isqrt();
    println!("the attacker's error is {error_wh} Wh");
    // Guessing the mean of all readings is wrong by 433 Wh.
    assert!(error_wh > 1500);
}

/// A statement that left out what was not counted would give it away, less one that did not.
#[test]
fn a_statement_over_counted_intervals_only() {
    let (world, calendar) = (World::new(), day_and_night(FIRST, 7));
    let statements = |is_delivered: fn(Interval) -> bool| -> Vec<Statement> {
        let mut home = Home::new(&world, 7);
        for interval in FIRST..FIRST + WEEK {
            home.live(interval..interval + 1, plain);
            if is_delivered(interval) {
                home.meter.settle(close(interval), interval).unwrap();
            }
        }
        home.ask(&world, &calendar, &[]).unwrap()
    };
    assert_eq!(statements(|interval| interval != TARGET), statements(|_| true));
    assert_eq!(statements(|_| false), statements(|_| true));
}

/// Every byte of a billing session is the same for homes whose registers differ by less than the rounding.
#[test]
fn a_register_in_wh_by_another_route() {
    let world = World::new();
    let overheard = |start_wh, extra_wh: u64| {
        let (mut home, mut requests) = (Home::new(&world, 7), Vec::new());
        home.registers.import_wh = start_wh;
        home.live(FIRST..FIRST + WEEK, |interval| {
            (if interval == TARGET { 1000 + extra_wh } else { 1000 }, 0)
        });
        let mut office = Office::new(world.sign(&day_and_night(FIRST, 7), 7), &[]);
        home.run_session(0, |request| {
            requests.push(request.clone());
            office.answer(request)
        });
        assert_eq!(office.statements.len(), 1);
        requests
    };
    assert_eq!(overheard(0, 0), overheard(123_456_789, 499));
}

/// Operators get net energy alone, so there is no export for them to add up.
#[test]
fn export_totals_for_each_interval() {
    let world = World::new();
    let report = |load| {
        let mut home = Home::after(&world, 1, |_| load);
        home.vouch(FIRST);
        home.meter.report(FIRST).unwrap().report
    };
    let net =
        Dealer::alone(7, Class::Household, config(7).secret, &world.trusted()).unwrap().report(FIRST, 100);
    assert_eq!([report((100, 0)), report((900, 800))], [net.clone().unwrap(), net.unwrap()]);
}

/// Totals are by district, and no roster has a meter in a second group.
#[test]
fn supplier_totals_beside_district_totals() {
    let enrol = |meter: u8| config(meter).secret.enrolment(meter.into(), Class::Household);
    let groups = (1..=50)
        .map(|meter| ("district", enrol(meter)))
        .chain((50..=99).map(|meter| ("supplier", enrol(meter))));
    assert_eq!(Roster::new(groups), Err(RosterError::Twice(50)));
}
