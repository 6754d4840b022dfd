//! Intervals of one and five minutes: a month's bill is exact, and shows no more than one of quarter hours.

use crate::town::{Home, calendar, figures, kwh, noise};
use crate::world::World;
use gridsum_meter::Record;
use gridsum_meter::billing::Declined;
use gridsum_protocol::billing::{Calendar, CalendarError, Statement};
use std::ops::Range;

/// Times here are in minutes.
const HOUR: u64 = 60;
const DAY: u64 = 24 * HOUR;
const WEEK: u64 = 7 * DAY;
/// The first period starts so long after the first interval.
const ORIGIN: u64 = DAY;

/// A home whose committee's intervals last for so many minutes.
struct Life {
    minutes: u64,
    world: World,
    home: Home,
}

fn at_both_lengths(test: impl Fn(u64) + Sync) {
    std::thread::scope(|scope| {
        scope.spawn(|| test(5));
        test(1);
    });
}

impl Life {
    fn new(minutes: u64) -> Self {
        let world = World::with_interval(minutes * 60_000);
        let mut home = Home::unseen(&world, 7);
        home.config.readings_max = 1;
        home.reboot(&world);
        Self { minutes, world, home }
    }

    fn sample(&mut self, minute: u64) {
        self.home.sample((ORIGIN + minute) * 60_000);
    }

    /// `load` gives each minute's import.
    fn live(&mut self, span: Range<u64>, load: impl Fn(u64) -> u64) {
        self.sample(span.start);
        for start in span.step_by(self.minutes as usize) {
            self.live_unseen(start..start + self.minutes, &load);
            self.sample(start + self.minutes);
        }
    }

    fn live_unseen(&mut self, span: Range<u64>, load: impl Fn(u64) -> u64) {
        self.home.live_unseen(span, |minute| (load(minute), 0));
    }

    /// It names a band for each `step` minutes.
    fn calendar_by(&self, step: u64, span: Range<u64>, band: impl Fn(u64) -> usize) -> Calendar {
        let days = |length| vec![(DAY / length) as u16; ((span.end - span.start) / DAY) as usize];
        Calendar {
            first: (ORIGIN + span.start) / self.minutes,
            start_ms: (ORIGIN + span.start) * 60_000,
            interval_ms: self.minutes * 60_000,
            days: days(self.minutes),
            ..calendar(1, &days(step), |position| band(span.start + position * step))
        }
    }

    fn ask(&mut self, calendar: &Calendar) -> Result<Statement, Declined> {
        let statement = self.home.ask(&self.world, calendar, &[])?.remove(0);
        assert!(statement.fits(calendar));
        Ok(statement)
    }

    fn state(&mut self, span: Range<u64>, band: impl Fn(u64) -> usize) -> Result<Statement, Declined> {
        self.ask(&self.calendar_by(15, span, band))
    }

    fn spread_minutes(&self, statement: &Statement) -> u64 {
        statement.spread.iter().map(|&it| u64::from(it) * self.minutes).sum()
    }
}

fn usual(minute: u64) -> u64 {
    noise(0, minute) / 15
}

fn night_or_day(minute: u64) -> usize {
    usize::from((7 * HOUR..22 * HOUR).contains(&(minute % DAY)))
}

fn true_figures(span: Range<u64>, bands: usize, band: impl Fn(u64) -> usize) -> Vec<(u16, u64)> {
    let figure = |number| (1u16 << number, kwh(span.clone().filter(|&it| band(it) == number).map(usual)));
    (0..bands).map(figure).collect()
}

fn bands(statement: &Statement) -> Vec<u16> {
    statement.import.iter().map(|it| it.bands).collect()
}

#[test]
fn the_longest_period_is_exact_in_sixteen_bands_though_it_is_asked_for_a_month_late() {
    at_both_lengths(|minutes| {
        let (mut life, spot) = (Life::new(minutes), |minute| noise(1, minute / 15) as usize % 16);
        life.live(0..65 * DAY, usual);
        for period in [0..35 * DAY, 35 * DAY..65 * DAY] {
            let statement = life.state(period.clone(), spot).unwrap();
            assert_eq!(figures(&statement.import), true_figures(period, 16, spot));
            assert_eq!((life.spread_minutes(&statement), statement.unmetered), (0, 0));
        }
    });
}

#[test]
fn a_missed_sample_every_hour_marks_only_its_two_intervals() {
    at_both_lengths(|minutes| {
        let mut life = Life::new(minutes);
        for hour in (0..31 * DAY).step_by(HOUR as usize) {
            let gap = hour + 20..hour + 20 + 2 * minutes;
            life.live(hour..gap.start, usual);
            life.live_unseen(gap.clone(), usual);
            life.live(gap.end..hour + HOUR, usual);
        }
        let statement = life.state(0..31 * DAY, night_or_day).unwrap();
        assert_eq!(figures(&statement.import), true_figures(0..31 * DAY, 2, night_or_day));
        assert_eq!(statement.spread, [31 * 9 * 2, 31 * 15 * 2]);
    });
}

#[test]
fn a_meter_fitted_late_in_a_month_counts_every_unmetered_interval() {
    at_both_lengths(|minutes| {
        let (mut life, fitted) = (Life::new(minutes), 24 * DAY + 10);
        life.live(fitted..31 * DAY, usual);
        let statement = life.state(0..31 * DAY, night_or_day).unwrap();
        assert_eq!(figures(&statement.import), true_figures(fitted..31 * DAY, 2, night_or_day));
        let counts = (u64::from(statement.unmetered), statement.over_class, statement.carried);
        assert_eq!(counts, (fitted / minutes, false, 0));
    });
}

#[test]
fn a_reading_beyond_the_class_is_not_averaged_away_in_its_quarter_hour() {
    at_both_lengths(|minutes| {
        let mut life = Life::new(minutes);
        life.live(0..WEEK, |minute| if minute == DAY + 7 { 33_000 } else { usual(minute) });
        assert!(life.state(0..WEEK, night_or_day).unwrap().over_class);
    });
}

#[test]
fn a_fault_inside_a_quarter_hour_leaves_the_sum_right_and_the_statement_marked() {
    at_both_lengths(|minutes| {
        for (off_wh, off_minutes) in [(20_000, 0), (900_000, 0), (-7_000_000, 0), (0, 125), (0, -125)] {
            for (from, length) in [(5, minutes), (0, 20), (10, 185)] {
                let (mut life, from) = (Life::new(minutes), 2 * DAY + 6 * HOUR + from);
                life.live(0..from, usual);
                for end in (from + minutes..=WEEK).step_by(minutes as usize) {
                    life.live_unseen(end - minutes..end, usual);
                    let (home, is_wrong) = (&mut life.home, i64::from(end <= from + length));
                    let true_wh = home.registers.import_wh;
                    home.registers.import_wh = true_wh.strict_add_signed(is_wrong * off_wh);
                    let shown = (ORIGIN + end).strict_add_signed(is_wrong * off_minutes);
                    home.sample_after(minutes * 60_000, shown * 60_000);
                    home.registers.import_wh = true_wh;
                }
                let statement = life.state(0..WEEK, |_| 0).unwrap();
                let case =
                    format!("{minutes}: {off_wh} Wh, {off_minutes} minutes, {from}+{length}: {statement:?}");
                assert_eq!(figures(&statement.import), true_figures(0..WEEK, 1, |_| 0), "{case}");
                assert!(life.spread_minutes(&statement) >= length, "{case}");
            }
        }
    });
}

/// The clock is put forward inside one quarter hour, and back by as much three hours later.
#[test]
fn a_small_step_of_the_clock_is_found_though_its_gap_was_folded() {
    let (mut life, from) = (Life::new(1), 2 * DAY + 6 * HOUR + 2);
    life.live(0..from, usual);
    for end in from + 1..=WEEK {
        life.live_unseen(end - 1..end, usual);
        life.home.sample_after(60_000, (ORIGIN + end + if end <= from + 180 { 6 } else { 0 }) * 60_000);
    }
    let statement = life.state(0..WEEK, night_or_day).unwrap();
    assert!(life.spread_minutes(&statement) >= 180, "{statement:?}");
}

#[test]
fn a_band_needs_twelve_and_a_half_hours() {
    at_both_lengths(|minutes| {
        let mut life = Life::new(minutes);
        life.live(0..WEEK, usual);
        let mut state = |length| life.state(0..WEEK, |minute| usize::from(minute < length));
        assert_eq!(state(735), Err(CalendarError::NarrowBand(1).into()));
        assert_eq!(bands(&state(750).unwrap()), [1, 2]);
    });
}

/// No honest operator signs it. If five have, it is answered, so that later bills do not wait for ever.
#[test]
fn a_band_of_fifty_short_intervals_gets_no_figure() {
    let mut life = Life::new(5);
    life.live(0..WEEK, usual);
    let evening =
        life.calendar_by(5, 0..WEEK, |minute| usize::from((17 * HOUR..22 * HOUR).contains(&minute)));
    assert_eq!(evening.check(&life.world.trusted()), Err(CalendarError::NarrowBand(1)));
    assert_eq!(bands(&life.ask(&evening).unwrap()), [3]);
}

/// The band is filled up with nights in which the register stands still, as one for export does.
#[test]
fn a_band_in_which_the_register_moved_for_under_twelve_and_a_half_hours_is_merged() {
    at_both_lengths(|minutes| {
        for (moving, expected) in [(5 * HOUR, vec![3]), (735, vec![3]), (750, vec![1, 2])] {
            let mut life = Life::new(minutes);
            life.live(0..WEEK, |minute| usual(minute) * night_or_day(minute) as u64);
            let band = |minute| usize::from(minute >= 7 * HOUR + moving) * night_or_day(minute);
            assert_eq!(bands(&life.state(0..WEEK, band).unwrap()), expected, "{moving}");
        }
    });
}

#[test]
fn a_band_of_one_evening_and_a_power_cut_is_merged() {
    at_both_lengths(|minutes| {
        let mut life = Life::new(minutes);
        life.live(0..22 * HOUR, usual);
        life.live(32 * HOUR..WEEK, usual);
        let band = |minute| usize::from((17 * HOUR..32 * HOUR).contains(&minute));
        assert_eq!(bands(&life.state(0..WEEK, band).unwrap()), [3]);
    });
}

#[test]
fn figures_need_six_days_however_many_intervals_fewer_have() {
    at_both_lengths(|minutes| {
        for (fitted, is_blank) in [(DAY, false), (DAY + minutes, true)] {
            let mut life = Life::new(minutes);
            life.live(fitted..WEEK, usual);
            assert_eq!(life.state(0..WEEK, night_or_day).unwrap().is_blank(), is_blank);
        }
    });
}

/// Homes that differ only in when they used 4 kWh within one quarter hour give the same statements.
#[test]
fn a_period_that_ends_inside_a_quarter_hour_shows_nothing_of_its_parts() {
    at_both_lengths(|minutes| {
        let view = |kettle: u64| {
            let mut life = Life::new(minutes);
            life.live(0..2 * WEEK + 15, |minute| usual(minute) + 4000 * u64::from(minute == WEEK + kettle));
            [5, WEEK + 5].map(|first| life.state(first..first + WEEK, |_| 0).unwrap())
        };
        assert_eq!(view(2), view(12));
    });
}

#[test]
fn a_calendar_with_a_band_for_each_interval_is_exact_unless_it_splits_quarter_hours() {
    for (late, spread) in [(0, 0), (5, 14 * 15)] {
        let (mut life, band) = (Life::new(5), |minute| night_or_day(minute + DAY - late));
        life.live(0..WEEK, usual);
        let statement = life.ask(&life.calendar_by(5, 0..WEEK, band)).unwrap();
        assert_eq!(life.spread_minutes(&statement), spread);
        assert!(spread > 0 || figures(&statement.import) == true_figures(0..WEEK, 2, band));
    }
}

/// The meter of c17f7cf5 lived through the first week and ten minutes, and kept a point for each interval.
#[test]
fn a_stored_profile_of_five_minutes_is_billed_by_the_interval_and_goes_on() {
    let mut life = Life::new(5);
    let pages: Vec<Vec<u8>> =
        gridsum_protocol::wire::decode(include_bytes!("five-minute-pages.bin")).unwrap();
    (0..).zip(pages).for_each(|(number, page)| life.home.flash.set(Record::Page(number), Some(page)));
    life.home.reboot(&life.world);
    life.live_unseen(0..WEEK + 10, usual);
    life.live(WEEK + 10..WEEK + 31 * DAY, usual);
    let band = |minute: u64| (minute / 5 % 3) as usize;
    let old = life.ask(&life.calendar_by(5, 0..WEEK, band)).unwrap();
    assert_eq!(figures(&old.import), true_figures(0..WEEK, 3, band));
    let new = life.state(WEEK..WEEK + 31 * DAY, night_or_day).unwrap();
    assert_eq!(figures(&new.import), true_figures(WEEK..WEEK + 31 * DAY, 2, night_or_day));
    assert_eq!(life.spread_minutes(&new), 0);
}

#[test]
fn a_statement_waits_two_days_for_a_sample_after_a_leap() {
    at_both_lengths(|minutes| {
        let mut life = Life::new(minutes);
        life.live(0..WEEK, |minute| if minute == WEEK - 1 { 900_000 } else { usual(minute) });
        life.home.registers.at_ms += 47 * HOUR * 60_000;
        assert_eq!(life.state(0..WEEK, night_or_day), Err(Declined::NotOver));
        life.home.registers.at_ms += 2 * HOUR * 60_000;
        assert!(life.state(0..WEEK, night_or_day).is_ok());
    });
}

#[test]
fn sessions_are_an_hour_apart() {
    at_both_lengths(|minutes| {
        let meter = Life::new(minutes).home.meter;
        let first = meter.next_billing_session(DAY * 60_000);
        assert_eq!(meter.next_billing_session(first) - first, HOUR * 60_000);
    });
}

/// With a gap in every eight minutes, the period's last quarter hour has two, and 11 other minutes.
#[test]
fn in_a_folder_only_the_gaps_themselves_are_spread() {
    for (every, days, last_step) in [(20, 66, 15), (8, 66, 11)] {
        let (mut life, period) = (Life::new(1), (days - 1).min(31) * DAY);
        life.home.flash.0.borrow_mut().has_room = true;
        for from in (0..days * DAY).step_by(every as usize) {
            life.live(from..from + 1, usual);
            life.live_unseen(from + 1..from + 3, usual);
            life.live(from + 3..from + every, usual);
        }
        let statement = life.state(0..period, |_| 0).unwrap();
        assert_eq!(figures(&statement.import), true_figures(0..period, 1, |_| 0));
        // A gap after the period may hide a leap, and so marks its last step.
        assert_eq!(life.spread_minutes(&statement), 2 * period / every + last_step, "{every}");
    }
}

#[test]
fn a_missed_minute_in_every_twenty_does_not_overwrite_the_start_of_a_month() {
    let mut life = Life::new(1);
    for from in (0..38 * DAY).step_by(20) {
        life.live(from..from + 9, usual);
        life.live_unseen(from + 9..from + 11, usual);
        life.live(from + 11..from + 20, usual);
    }
    let statement = life.state(0..31 * DAY, |_| 0).unwrap();
    assert_eq!(figures(&statement.import), true_figures(0..31 * DAY, 1, |_| 0));
    // A gap after the period marks its last quarter hour, which has a gap of its own.
    assert_eq!(life.spread_minutes(&statement), 2 * 31 * DAY / 20 + 13);
}

#[test]
fn a_statement_says_whether_its_meter_has_a_ratio() {
    for has_ratio in [false, true] {
        let mut life = Life::new(15);
        life.home.config.has_ratio = has_ratio;
        life.home.reboot(&life.world);
        life.live(0..WEEK, usual);
        let statement = life.state(0..WEEK, night_or_day).unwrap();
        assert_eq!((statement.has_ratio, statement.carried), (has_ratio, 0));
    }
}
