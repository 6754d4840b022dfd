//! Homes under different loads, from every kind of source to the moments at which their readings are due. All in virtual time.

use crate::daemon::backlog::{SignBacklog, TelegramBacklog};
use crate::daemon::clock::ClockReading;
use crate::daemon::error::DaemonError;
use crate::daemon::feed::Feed;
use crate::daemon::home_assistant::api::SensorValues;
use crate::daemon::home_assistant::freshness::Freshness;
use crate::daemon::sample::{Sampler, SourceEvent, TimeSource, Timing};
use crate::daemon::{HomeAssistant, SampleSource, csv};
use gridsum_meter::home::{Home, Identity};
use gridsum_meter::{Entry, Loss, MeterSecret, Sample};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::Class;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Threshold, UnixMs};
use std::cell::Cell;
use std::fmt::Write;

const INTERVAL_S: u64 = 900;
/// The start of the first whole interval.
const START_S: u64 = 1_767_225_600;
/// Every source starts so long before that.
const LEAD_S: u64 = 203;
const INTERVALS: u64 = 8;
const SECONDS: u64 = LEAD_S + INTERVALS * INTERVAL_S + 60;
const SOURCES: [Source; 5] =
    [Source::Telegrams, Source::Rows, Source::RowsOnChange, Source::Sensors, Source::SensorsWithClock];
const WITH_POWER: [Source; 2] = [Source::Telegrams, Source::SensorsWithClock];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Source {
    Telegrams,
    Rows,
    /// With a sign of life every ten seconds.
    RowsOnChange,
    /// Home Assistant, with a power that wavers and a clock that is updated every second.
    Sensors,
    /// With a steady power, and a clock that is updated every ten seconds.
    SensorsWithClock,
    /// The same, but every half minute.
    Pulses,
}

/// A home's import register and power, so many seconds after its source has started.
type Shown<'a> = &'a dyn Fn(u64) -> (u64, i64);

#[derive(Default, Debug)]
struct Outcome {
    /// Each reading's interval, and how many ms after its close it was due.
    sent: Vec<(u64, u64)>,
    readings: Vec<i64>,
    losses: Vec<Loss>,
}

fn time_ms(second: u64) -> UnixMs {
    (START_S - LEAD_S + second) * 1000
}

fn at(now_ms: UnixMs) -> ClockReading {
    ClockReading { now_ms, uptime_ms: now_ms, ..ClockReading::default() }
}

pub(crate) fn telegram(wh: u64, w: i64) -> String {
    let code = if w < 0 { "16.7.0" } else { "1.7.0" };
    let body = format!("/ABC5\r\n\r\n1-0:1.8.0({wh}*Wh)\r\n1-0:{code}({w}*W)\r\n!");
    let crc = crc::Crc::<u16>::new(&crc::CRC_16_ARC).checksum(body.as_bytes());
    format!("{body}{crc:04X}\r\n")
}

/// What a source tells, each with the time at which it does.
fn events(source: Source, shown: Shown, tolerance_ms: u64) -> Vec<(UnixMs, SourceEvent)> {
    let (mut told, mut last_ms, mut text) = (Vec::new(), 0, String::new());
    let mut tell = |event| {
        if let SourceEvent::Sample(sample, _) = &event {
            last_ms = sample.at_ms;
        }
        told.push((last_ms, event));
        Ok(())
    };
    match source {
        Source::Telegrams => {
            text.extend((0..SECONDS).step_by(10).map(shown).map(|(wh, w)| telegram(wh, w)));
            let mut times = (0..).step_by(10).map(time_ms).map(at);
            let mut sampler =
                Sampler::new(Timing { clock: TimeSource::Host, winter_offset_hours: 1, tolerance_ms });
            let (source, backlog) =
                (SampleSource::Tcp(String::new()), TelegramBacklog::new(time_ms(0), u64::MAX));
            source
                .read_telegrams(text.as_bytes(), backlog, || times.next().unwrap(), &mut sampler, &mut tell)
                .unwrap();
        }
        Source::Rows => csv::read(rows(shown, |second| second % 10 == 0, false).as_bytes(), tell).unwrap(),
        Source::RowsOnChange => {
            let text = rows(shown, |second| has_moved(shown, second), true);
            csv::read_paced_by_use(text.as_bytes(), tell).unwrap();
        }
        Source::Sensors | Source::SensorsWithClock | Source::Pulses => {
            return polls(source, shown, tolerance_ms);
        }
    }
    told
}

fn has_moved(shown: Shown, second: u64) -> bool {
    second == 0 || shown(second).0 != shown(second - 1).0
}

fn rows(shown: Shown, has_row: impl Fn(u64) -> bool, has_signs: bool) -> String {
    let mut text = "time,import_wh,export_wh\n".to_owned();
    for (second, time) in (0..SECONDS).map(|second| (second, time_ms(second) / 1000)) {
        if has_row(second) {
            writeln!(text, "{time},{},0", shown(second).0).unwrap();
        }
        if has_signs && second % 10 == 0 {
            writeln!(text, "{time}").unwrap();
        }
    }
    text
}

fn polls(source: Source, shown: Shown, tolerance_ms: u64) -> Vec<(UnixMs, SourceEvent)> {
    let update_s = match source {
        Source::Sensors => 1,
        Source::Pulses => 30,
        _ => 10,
    };
    polls_with_signs(source, shown, tolerance_ms, &|second| second / update_s)
}

/// `sign` gives the state of the sensor for signs of life.
fn polls_with_signs(
    source: Source,
    shown: Shown,
    tolerance_ms: u64,
    sign: &dyn Fn(u64) -> u64,
) -> Vec<(UnixMs, SourceEvent)> {
    let (url, token_file, export_energy, power, export_power) = Default::default();
    let (import_energy, alive) = (vec!["sensor.energy".into()], None);
    let sensors = HomeAssistant {
        url,
        token_file,
        import_energy,
        export_energy,
        power,
        export_power,
        alive,
        outage: None,
    };
    let mut freshness = Freshness::new(&sensors, INTERVAL_S * 1000, tolerance_ms);
    let poll = |second| {
        let ((wh, w), now_ms) = (shown(second), time_ms(second));
        let power_w = w as f64 + if source == Source::Sensors { (second % 5) as f64 - 2.0 } else { 0.0 };
        let alive = vec![sign(second).to_string()];
        let values = SensorValues { import_wh: vec![wh], export_wh: vec![], power_w, alive };
        freshness
            .check(values, now_ms, at(now_ms))
            .unwrap_or_default()
            .into_iter()
            .map(move |it| (now_ms, it))
    };
    (0..SECONDS).flat_map(poll).collect()
}

fn live(
    events: Vec<(UnixMs, SourceEvent)>,
    has_repeats: bool,
    tolerance_ms: u64,
) -> Result<Outcome, DaemonError> {
    live_with_restart(events, has_repeats, tolerance_ms, None)
}

fn live_with_restart(
    events: Vec<(UnixMs, SourceEvent)>,
    has_repeats: bool,
    tolerance_ms: u64,
    restart_s: Option<u64>,
) -> Result<Outcome, DaemonError> {
    let (folder, nowhere) = (tempfile::tempdir().unwrap(), |_, _| Default::default());
    let mut all =
        Rehearsal::new(Threshold::new(4).unwrap(), 1, Default::default(), nowhere, &mut rand::rng());
    let schedule = Schedule::new((START_S + INTERVAL_S) * 1000, INTERVAL_S * 1000, 60_000);
    all.terms.schedule = schedule;
    // Its own moment is early in the window, so any wait for a sample shows.
    let mut secrets = (1..).map(|byte| MeterSecret::from_bytes([byte; 32]));
    let secret = secrets.find(|secret| secret.phase() < u32::MAX / 30).unwrap();
    Identity { meter: 1, district: "A".into(), class: Class::Household, secret }
        .establish(folder.path())
        .unwrap();
    // A folder that has never been used gives up the intervals until today. An earlier version's readings say less.
    std::fs::create_dir(folder.path().join("readings")).unwrap();
    std::fs::write(folder.path().join("readings/0.json"), "").unwrap();
    let adjust =
        |it: &mut gridsum_meter::Config| (it.has_repeats, it.tolerance_ms) = (has_repeats, tolerance_ms);
    let home = Home::open(folder.path(), all.sign().unwrap().into(), adjust)?;

    let (mut feed, mut events) = (Feed::new(&schedule, tolerance_ms), events.into_iter().peekable());
    let mut outcome = Outcome::default();
    for now in (0..SECONDS).map(time_ms) {
        if restart_s.map(time_ms) == Some(now) {
            feed = Feed::new(&schedule, tolerance_ms);
        }
        while let Some((_, event)) = events.next_if(|it| it.0 <= now) {
            for entry in feed.handle(&home, now, event)? {
                outcome.losses.extend(if let Entry::Lost(loss) = entry { Some(loss) } else { None });
            }
        }
        if let Some((interval, due)) = home.peek(|meter| meter.agenda(now).find(|&(_, due)| due <= now)) {
            outcome.sent.push((interval, due.max(now) - schedule.close(interval)));
            outcome.readings.extend(home.peek(|meter| meter.reading(interval)));
            home.with(|meter| meter.settle(now, interval))?;
        }
    }
    Ok(outcome)
}

fn play_with(source: Source, tolerance_ms: u64, shown: Shown) -> Outcome {
    let has_repeats = !matches!(source, Source::Telegrams | Source::Rows);
    live(events(source, shown, tolerance_ms), has_repeats, tolerance_ms).unwrap()
}

fn play(source: Source, shown: Shown) -> Outcome {
    play_with(source, 30_000, shown)
}

fn steady(watts: u64, step_wh: u64) -> impl Fn(u64) -> (u64, i64) {
    move |second| ((7_654_330 + second * watts / 3600) / step_wh * step_wh, watts as i64)
}

fn assert_all_are_read(outcome: &Outcome, watts: u64, off_wh: u64, case: &str) {
    let is_right = |wh: &i64| wh.abs_diff(watts as i64 / 4) <= off_wh;
    assert!(
        outcome.readings.len() == 8 && outcome.readings.iter().all(is_right),
        "{case}, {watts} W: {outcome:?}"
    );
}

#[test]
fn homes_under_any_load_are_counted_in_the_same_intervals_and_send_at_the_same_moments() {
    for source in SOURCES {
        for (step_wh, tolerance_ms) in [(1, 30_000), (10, 30_000), (10, 90_000)] {
            let [idle, quiet, busy] = [0, 100, 1500].map(|watts| {
                let outcome = play_with(source, tolerance_ms, &steady(watts, step_wh));
                assert_all_are_read(&outcome, watts, step_wh, &format!("{source:?}, steps of {step_wh}"));
                outcome.sent
            });
            assert!(idle == quiet && quiet == busy, "{source:?}: {idle:?}, {quiet:?}, {busy:?}");
        }
    }
}

/// The operators' word dates a reading by its last sample. If that followed the load, an old word would date only some.
#[test]
fn their_samples_have_the_same_times_even_under_a_long_tolerance() {
    for source in SOURCES.into_iter().chain([Source::Pulses]) {
        let [quiet, busy] = [30, 1500].map(|watts| {
            let times = events(source, &steady(watts, 1), 90_000).into_iter().filter_map(|it| match it.1 {
                SourceEvent::Sample(sample, _) => Some(sample.at_ms),
                _ => None,
            });
            Vec::from_iter(times.filter(|at_ms| (time_ms(LEAD_S)..time_ms(7000)).contains(at_ms)))
        });
        assert!(quiet == busy && quiet.len() > 600, "{source:?}");
    }
}

#[test]
fn sensors_that_change_only_with_each_wh_give_one_moment_under_any_load() {
    let moments = [0, 7, 31, 67, 103, 210, 430, 1010, 2300, 7100].map(|watts| {
        let outcome = play(Source::Pulses, &steady(watts, 1));
        assert_all_are_read(&outcome, watts, 2, "pulses");
        outcome.sent
    });
    assert!(moments.iter().all(|it| *it == moments[0] && it.iter().all(|it| it.1 < 37_000)), "{moments:?}");
}

/// Its movements are all the same, as a coarse register's would be if the repeats between them counted as movements of 0.
#[test]
fn a_steady_load_on_a_sensor_that_is_updated_every_half_minute_is_not_taken_for_coarse_steps() {
    let shown = |second: u64| (7_654_321 + second / 30 * 36, 4320);
    assert_all_are_read(&play(Source::Pulses, &shown), 4320, 0, "every 30 s");
}

#[test]
fn a_source_that_hangs_gives_no_zeros() {
    let mut events = events(Source::RowsOnChange, &steady(100, 1), 30_000);
    events.retain(|it| it.0 < time_ms(LEAD_S + 2 * INTERVAL_S + 400));
    assert_eq!(live(events, true, 30_000).unwrap().readings, [25; 2]);
}

/// What a home of this power sends, whose sensors are updated in these seconds from the start of the first interval.
fn updated(tolerance_ms: u64, watts: u64, is_update: &dyn Fn(i64) -> bool) -> Outcome {
    let last = |second| (0..=second).rfind(|&it| is_update(it as i64 - LEAD_S as i64)).unwrap_or(0);
    let shown = |second| (steady(watts, 1)(last(second)).0 + last(second) % 2 * watts.min(1), watts as i64);
    live(polls_with_signs(Source::SensorsWithClock, &shown, tolerance_ms, &last), true, tolerance_ms).unwrap()
}

/// At 3,600 W a reading is its own length in seconds. Each of these befalls the close of the fourth interval.
#[test]
fn a_hang_of_home_assistant_moves_no_boundary_beyond_the_tolerance() {
    type IsUpdate<'a> = &'a dyn Fn(i64) -> bool;
    let hangs: [(IsUpdate, &[i64]); 5] = [
        (&|it| it <= -58 || it >= 200, &[900; 6]),
        (&|it| it <= -31 || it >= 200, &[900; 6]),
        (&|it| it <= -28 || it >= 200, &[900, 900, 900, 872, 928, 900, 900, 900]),
        // The first sign after a hang does not count, and the second reaches back.
        (&|it| it <= -200 || it == 25 || it >= 56, &[900; 6]),
        (&|it| it <= -200 || it == -3 || it >= 28, &[900, 900, 900, 928, 872, 900, 900, 900]),
    ];
    for (is_update, readings) in hangs {
        let [busy, idle] = [3600, 0].map(|watts| updated(30_000, watts, &|second| is_update(second - 3600)));
        let is_right = |(wh, true_wh): (&i64, &i64)| wh.abs_diff(*true_wh) <= 1;
        assert!(
            busy.readings.len() == readings.len() && busy.readings.iter().zip(readings).all(is_right),
            "{busy:?}"
        );
        assert_eq!(busy.sent, idle.sent);
    }
}

/// The tolerance is as large beside the interval as the default is beside one of a few minutes.
#[test]
fn nor_does_it_make_a_reading_of_under_three_quarters_of_an_interval() {
    // A reading that starts late, and one that ends early, each by a stand-in.
    for [start_s, end_s] in [[100, -300], [200, -100]] {
        let is_update =
            |it: i64| !(2300..2700 + start_s).contains(&it) && !(3601 + end_s..4100).contains(&it);
        let Outcome { readings, .. } = updated(350_000, 3600, &is_update);
        assert!(readings.len() >= 6 && readings.iter().all(|&wh| wh >= 675), "{readings:?}");
    }
}

#[test]
fn sensors_that_are_updated_up_to_a_minute_apart_lose_no_reading() {
    for update_s in [7, 31, 47, 59] {
        assert_all_are_read(&updated(30_000, 3600, &|second| second % update_s == 0), 3600, 60, "seldom");
    }
}

/// These are updates every 22 s at intervals of a minute with the default tolerance, all fifteen times as slow.
///
/// Pins a limit: journal/bugs/bug-slow-sensors-lose-minutes.md.
#[test]
fn those_that_are_updated_two_or_three_times_in_an_interval_lose_about_a_quarter() {
    let read = |update_s| updated(450_000, 3600, &|second| second % update_s == 0).readings.len();
    assert!(read(15) >= 7);
    assert!((read(15) * 3 / 4..read(15)).contains(&read(330)), "{} of {}", read(330), read(15));
}

/// The source is away for 200 s after it.
#[test]
fn a_last_sign_that_was_held_up_moves_no_boundary_beyond_the_tolerance() {
    let last_s = LEAD_S + 4 * INTERVAL_S - 50;
    let written = (LEAD_S % 10..SECONDS).step_by(10).filter(|it| !(last_s + 1..last_s + 200).contains(it));
    let (mut text, mut arrivals) = ("time,import_wh,export_wh\n".to_owned(), Vec::new());
    for second in written {
        writeln!(text, "{},{},0\n", time_ms(second) / 1000, steady(3600, 1)(second).0 + second / 10 % 2)
            .unwrap();
        arrivals.extend([at(time_ms(second + if second == last_s { 25 } else { 0 })); 2]);
    }
    let (mut arrivals, mut events, mut last_ms) = (arrivals.into_iter(), Vec::new(), 0);
    let tell = |event| {
        if let SourceEvent::Sample(sample, _) = &event {
            last_ms = sample.at_ms;
        }
        events.push((last_ms, event));
        Ok(())
    };
    let signs = Some(SignBacklog::new(INTERVAL_S * 1000, 30_000));
    csv::read_rows(text.as_bytes(), signs, || arrivals.next().unwrap(), tell).unwrap();
    let Outcome { readings, .. } = live(events, true, 30_000).unwrap();
    assert!(readings.len() >= 6, "{readings:?}");
    assert!(readings.iter().all(|wh| wh.abs_diff(900) <= 31), "{readings:?}");
}

/// What a home of this power sends, whose telegrams have no time. Each is given with the second in which it is written and
/// the one in which it arrives. Without `is_checked` they have no checksum either.
fn held_up(watts: u64, is_checked: bool, telegrams: &[(u64, u64)]) -> Outcome {
    let timing = Timing { clock: TimeSource::Host, winter_offset_hours: 1, tolerance_ms: 30_000 };
    let (mut sampler, mut events, next) = (Sampler::new(timing), Vec::new(), Cell::new(0));
    let text = |&(second, _): &(u64, u64)| {
        let text = telegram(steady(watts, 1)(second).0 + second / 7 % 2 * watts.min(1), watts as i64);
        if is_checked { text } else { format!("{}!\r\n", text.split_once('!').unwrap().0) }
    };
    while let Some(&(written_s, _)) = telegrams.get(next.get()) {
        // The input is opened anew after the last arrival, or else while the source is away.
        let last_s = next.get().checked_sub(1).map_or(0, |last| telegrams[last].1);
        let opened_s = if written_s > last_s + 60 { written_s } else { last_s };
        let backlog = TelegramBacklog::new(time_ms(opened_s), 30_000);
        let input = String::from_iter(telegrams[next.get()..].iter().take(70).map(text));
        let now = || at(time_ms(telegrams[next.replace(next.get() + 1)].1));
        let mut tell = |event| {
            events.push((time_ms(telegrams[next.get() - 1].1), event));
            Ok(())
        };
        let source = SampleSource::Tcp(String::new());
        source.read_telegrams(input.as_bytes(), backlog, now, &mut sampler, &mut tell).unwrap();
    }
    live(events, false, 30_000).unwrap()
}

/// Telegrams come every 10 s. One from before a close is held up, and the source is then away for 200 s.
#[test]
fn nor_does_a_last_telegram() {
    let close_s = LEAD_S + 4 * INTERVAL_S;
    for (before_s, late_s, count) in [(50, 25, 6), (40, 12, 6), (40, 29, 6), (20, 5, 8), (20, 0, 8)] {
        for is_checked in [true, false] {
            let last_s = close_s - before_s;
            // Without checksums, one more must follow it.
            let away = last_s + if is_checked { 1 } else { 11 }..last_s + 200;
            let written = (LEAD_S % 10..SECONDS).step_by(10).filter(|it| !away.contains(it));
            let arrival = |it| if (last_s..away.start).contains(&it) { it.max(last_s + late_s) } else { it };
            let telegrams = Vec::from_iter(written.map(|it| (it, arrival(it))));
            let [busy, idle] = [3600, 0].map(|watts| held_up(watts, is_checked, &telegrams));
            let case = format!("{before_s} {late_s} {is_checked}: {busy:?}");
            assert!(busy.readings.iter().all(|wh| wh.abs_diff(900) <= 31), "{case}");
            assert!(!is_checked || busy.readings.len() == count, "{case}");
            assert!(busy.readings.len() >= 6 && busy.sent == idle.sent, "{case}");
        }
    }
}

#[test]
fn a_slow_dongle_that_keeps_its_pace_is_not_taken_to_be_late() {
    for pace_s in [7, 19, 29, 31, 47, 59] {
        let telegrams = Vec::from_iter((1..SECONDS).step_by(pace_s).map(|it| (it, it)));
        assert_all_are_read(&held_up(3600, true, &telegrams), 3600, 60, &format!("every {pace_s} s"));
    }
}

#[test]
fn an_unusable_row_is_not_passed_over_for_an_older_value() {
    let mut samples = Vec::new();
    let text = "time,import_wh,export_wh\n1,5,0\n10\n20\n21,x,0\n30\n31,7,0\n40\n";
    let tell = |event| {
        samples.extend(if let SourceEvent::Sample(it, _) = event {
            Some((it.at_ms, it.import_wh))
        } else {
            None
        });
        Ok(())
    };
    csv::read_paced_by_use(text.as_bytes(), tell).unwrap();
    assert_eq!(samples, [(10_000, 5), (20_000, 5), (40_000, 7)]);
}

/// The import of each sample that these lines give, after a header and a first row.
fn sampled(lines: &str, is_paced_by_use: bool) -> Vec<u64> {
    let (text, mut samples) = (format!("time,import_wh,export_wh\n1767225600,5,0\n{lines}"), Vec::new());
    let tell = |event| {
        samples.extend(if let SourceEvent::Sample(it, _) = event { Some(it.import_wh) } else { None });
        Ok(())
    };
    match is_paced_by_use {
        true => csv::read_paced_by_use(text.as_bytes(), tell).unwrap(),
        false => csv::read(text.as_bytes(), tell).unwrap(),
    }
    samples
}

#[test]
fn a_row_with_empty_cells_or_a_piece_of_one_is_no_sign_of_life() {
    for row in ["1767225610,,", "1767225610,", ",1767225610,", ",,", "17672"] {
        assert_eq!(sampled(&format!("{row}\n1767225620\n1767225621,7,0\n1767225630\n"), true), [7], "{row}");
    }
}

#[test]
fn a_damaged_row_costs_only_itself() {
    let endless = "9".repeat(2 << 20);
    for row in ["1767225610,6,\"", "\"1767225610,6,0", "1767225610,6\",\"0", "225610,6,0", &endless] {
        assert_eq!(sampled(&format!("{row}\n1767225620,7,0\n1767225630,\"8\",0\n"), false), [5, 7, 8]);
    }
}

/// Live rows in these seconds, which the meter is told nothing about.
fn undeclared(shown: Shown, has_row: &dyn Fn(u64) -> bool) -> Result<Outcome, DaemonError> {
    let mut events = Vec::new();
    let tell = |event| {
        if let SourceEvent::Sample(sample, _) = event {
            events.push((sample.at_ms, event));
        }
        Ok(())
    };
    csv::read(rows(shown, has_row, false).as_bytes(), tell).unwrap();
    live(events, crate::daemon::SampleSource::Csv { is_paced_by_use: false }.has_repeats(), 30_000)
}

/// A fridge takes the home from 60 to 180 W and back.
#[test]
fn rows_that_come_at_each_step_are_refused_though_nobody_has_said_so() {
    let fridge = |second: u64| {
        (
            7_654_321
                + (second * 60 + second.min(second / 1200 * 600 + (second % 1200).min(600)) * 120) / 3600,
            0,
        )
    };
    let outcome = |has_row: &dyn Fn(u64) -> bool| undeclared(&fridge, has_row);
    assert!(matches!(outcome(&|second| has_moved(&fridge, second)), Err(DaemonError::PacedByUse)));
    for pace_s in [1, 20, 30, 60] {
        assert!(outcome(&|second| second % pace_s == 0 && second % 700 > 100).is_ok(), "every {pace_s} s");
    }
}

/// A car charges, so that each second's telegram is 1 Wh further. The dongle's radio holds them up now and then.
#[test]
fn telegrams_that_are_held_up_under_a_steady_load_do_not_stop_the_meter() {
    for (watts, pace_s, stall_s) in [(3680, 1, 3), (3600, 1, 9), (10_800, 1, 14), (360, 10, 25)] {
        let events = (0..SECONDS).step_by(pace_s as usize).map(|second| {
            let cycle_s = second % (17 * pace_s);
            let at_ms = time_ms(second + stall_s.max(cycle_s) - cycle_s);
            let import_wh = steady(watts, 1)(second).0;
            let sample = Sample { at_ms, uptime_ms: at_ms, import_wh, export_wh: 0, device: 1 };
            (at_ms, SourceEvent::Sample(sample, Default::default()))
        });
        let outcome = live(events.collect(), false, 30_000).unwrap_or_else(|it| panic!("{watts} W: {it}"));
        assert_all_are_read(&outcome, watts, watts * stall_s / 3600 + 1, "held up");
    }
}

/// A steady sampler gives the same rows.
#[test]
fn undeclared_rows_at_each_step_do_not_show_a_steady_load() {
    let [quiet, busy] = [300, 3600].map(|watts| {
        let shown = steady(watts, 1);
        undeclared(&shown, &|second| has_moved(&shown, second)).unwrap().sent
    });
    assert!(quiet.len() == 8 && busy.len() == 8, "{quiet:?}, {busy:?}");
    assert_eq!(quiet, busy);
}

#[test]
fn a_script_can_tell_of_an_outage() {
    for line in ["Outage", "outage,,", ",outage,", "1767229000,outage,outage"] {
        assert_outage_is_told(line);
    }
}

fn assert_outage_is_told(line: &str) {
    let mut events = Vec::new();
    let rows = rows(&steady(900, 1), |second| second % 10 == 0, false);
    let mut lines = Vec::from_iter(rows.lines());
    lines.insert(lines.len() / 2 + 30, line);
    let tell = |event| {
        let at_ms = if let SourceEvent::Sample(sample, _) = event { Some(sample.at_ms) } else { None };
        events.push((at_ms.or(events.last().map(|it: &(UnixMs, _)| it.0)).unwrap(), event));
        Ok(())
    };
    csv::read(lines.join("\n").as_bytes(), tell).unwrap();
    let outcome = live(events, false, 30_000).unwrap();
    assert_eq!((outcome.sent.len(), outcome.losses), (7, vec![Loss::SwitchedOff]), "{line}");
}

/// With under one step within the tolerance, such a source cannot be told from a dead one.
#[test]
fn but_they_give_fewer_readings_at_a_low_load() {
    let readings = [0, 20, 61, 121].map(|watts| {
        let shown = steady(watts, 1);
        undeclared(&shown, &|second| has_moved(&shown, second)).map_or(0, |it| it.sent.len())
    });
    assert!(readings[0] == 0 && readings[1] < 8 && readings[3] == 8, "{readings:?}");
}

#[test]
fn a_round_value_that_stands_is_counted_only_if_the_power_is_zero() {
    for source in WITH_POWER {
        assert_all_are_read(&play(source, &|_| (7_654_000, 0)), 0, 0, "idle");
        assert_eq!(play(source, &|_| (7_654_000, 400)).losses, [Loss::Coarse; 8], "{source:?}");
    }
}

#[test]
fn a_register_that_is_updated_too_seldom_gives_no_reading_and_says_why() {
    for source in WITH_POWER {
        for (update_s, late_s, watts) in
            [(3600, 0, 1320), (3600, 0, 101), (1800, 0, 402), (900, 10, 1320), (300, 100, 907)]
        {
            let updated = |second: u64| (second + 3600 - LEAD_S - late_s) / update_s * update_s;
            let outcome = play(source, &|second| (7_654_321 + updated(second) * watts / 3600, watts as i64));
            // An hour's energy within one poll is a leap as well.
            let is_named = outcome.losses.chunks(4).all(|it| it[..3] == [Loss::Lag; 3]);
            assert!(outcome.losses.len() == 8 && is_named, "{source:?}, every {update_s} s: {outcome:?}");
        }
    }
}

/// Its readings would show when the home uses next to nothing.
#[test]
fn nor_does_it_give_any_when_the_load_has_ended() {
    let shown = |second: u64| match second.saturating_sub(LEAD_S) < 3600 {
        true => (7_654_321, 1320),
        false => (7_654_321 + 1397, 0),
    };
    assert_eq!(play(Source::Telegrams, &shown).losses, [Loss::Lag; 8]);
}

#[test]
fn one_that_is_updated_every_half_minute_or_at_each_boundary_loses_nothing() {
    for (update_s, late_s) in [(30, 7), (900, 0)] {
        let updated = |second: u64| (second + 3600 - LEAD_S - late_s) / update_s * update_s;
        let outcome = play(Source::Telegrams, &|second| (7_654_321 + updated(second) * 4380 / 3600, 4380));
        assert_all_are_read(&outcome, 4380, 1, &format!("every {update_s} s"));
    }
}

#[test]
fn one_that_is_updated_every_minute_is_read_under_any_load() {
    let updated = |second: u64| (second + 3600 - LEAD_S - 10) / 60 * 60;
    for watts in [200, 2500, 2520] {
        let outcome =
            play(Source::Telegrams, &|second| (7_654_321 + updated(second) * watts / 3600, watts as i64));
        assert_all_are_read(&outcome, watts, 1, "every minute");
    }
}

#[test]
fn a_leap_that_the_power_contradicts_is_no_reading() {
    for (source, leap_wh) in WITH_POWER.into_iter().flat_map(|it| [(it, 400), (it, 1400)]) {
        let shown = |second| (steady(600, 1)(second).0 + if second >= 1500 { leap_wh } else { 0 }, 600);
        let outcome = play(source, &shown);
        assert_eq!((outcome.readings, outcome.losses), (vec![150; 7], vec![Loss::Leap]), "{source:?}");
    }
}

/// A charger of 22 kW runs for 200 s in each 500. The power shows all of it, one phase, or nothing.
#[test]
fn a_register_that_works_never_passes_for_one_that_leaps() {
    let charged_s = |second: u64| second / 500 * 200 + (second % 500).saturating_sub(300);
    for (update_s, seen_w) in [10, 60].into_iter().flat_map(|it| [22_000, 7300, 0].map(|w| (it, w))) {
        let shown = |second: u64| {
            let updated = second / update_s * update_s;
            (
                7_654_321 + (updated * 300 + charged_s(updated) * 22_000) / 3600,
                if second % 500 >= 300 { 300 + seen_w } else { 300 },
            )
        };
        for source in WITH_POWER {
            assert_eq!(play(source, &shown).readings.len(), 8, "{source:?}, {update_s} s, {seen_w} W");
        }
    }
}

/// It lags by less than two steps, as a register that works does.
#[test]
#[should_panic(expected = "known issue: slow-register-shows-load")]
fn one_that_is_updated_every_five_minutes_is_read_under_all_loads_or_none() {
    let read = [200, 400].map(|watts| {
        let shown = |second: u64| (7_654_321 + (second + 300) / 300 * 300 * watts / 3600, watts as i64);
        play(Source::Telegrams, &shown).readings.len()
    });
    assert!(matches!(read, [0 | 8, 0]), "{read:?}");
    assert!(read[0] == read[1], "known issue: slow-register-shows-load");
}

/// Its readings would show when the load is low again.
#[test]
fn one_that_has_been_late_three_times_gives_no_reading_until_it_moves_quickly() {
    let low_s = LEAD_S + 3 * INTERVAL_S + 200;
    let true_wh = |second: u64| 7_654_321 + (second.min(low_s) * 780 + second * 124) / 3600;
    for (mended_s, read) in [(SECONDS, 0), (LEAD_S + 5 * INTERVAL_S + 400, 2)] {
        let updated = |second: u64| if second < mended_s { second / 300 * 300 } else { second };
        let shown = |second: u64| (true_wh(updated(second)), if second < low_s { 904 } else { 124 });
        assert_eq!(play(Source::Telegrams, &shown).readings, vec![31; read]);
        let restarted =
            live_with_restart(events(Source::Telegrams, &shown, 30_000), false, 30_000, Some(low_s + 600));
        assert_eq!(restarted.unwrap().readings, vec![31; read], "after a restart");
    }
}

/// It is frozen at each of the first three boundaries. Its samples are too far apart to show any quicker movement.
#[test]
fn or_until_it_moves_with_two_samples_in_a_row() {
    let events = (LEAD_S..SECONDS).step_by(300).zip(0..).flat_map(|(second, count)| {
        let (at_ms, moves) =
            (time_ms(second), if count < 10 { u64::next_multiple_of(count, 3) } else { count + 2 });
        let sample =
            Sample { at_ms, uptime_ms: at_ms, import_wh: 1001 + moves * 101, export_wh: 0, device: 1 };
        [SourceEvent::Power(1212), SourceEvent::Sample(sample, Default::default())].map(|it| (at_ms, it))
    });
    assert_eq!(live(events.collect(), false, 30_000).unwrap().readings, [303; 4]);
}

/// Telegrams with both registers, each second's given by its import, its export and its power.
fn both_ways(shown: impl Fn(u64) -> (u64, u64, i64)) -> Outcome {
    let events = (0..SECONDS).step_by(10).flat_map(|second| {
        let ((import_wh, export_wh, watts), at_ms) = (shown(second), time_ms(second));
        let sample = Sample { at_ms, uptime_ms: at_ms, import_wh, export_wh, device: 1 };
        [SourceEvent::Power(watts), SourceEvent::Sample(sample, Default::default())].map(|it| (at_ms, it))
    });
    live(events.collect(), false, 30_000).unwrap()
}

#[test]
fn a_meter_whose_power_has_no_sign_is_read_while_the_home_exports() {
    for step_wh in [1, 10] {
        assert_eq!(both_ways(|second| (1001, steady(720, step_wh)(second).0, 730)).readings, [-180; 8]);
    }
}

#[test]
fn a_rising_export_does_not_vouch_for_a_frozen_import() {
    let flowed_wh = |second: u64| 1001 + (second / 600 * 300 + (second % 600).min(300)) / 3;
    let outcome = both_ways(|second| {
        let watts = if second / 300 % 2 == 0 { 1200 } else { -1200 };
        (flowed_wh(second.min(700)), flowed_wh(second + 300), watts)
    });
    assert_eq!(outcome.losses, [Loss::Lag; 8]);
}

/// A diverter of surplus sun switches a heater so fast that the meter counts nothing in either direction.
#[test]
fn a_power_that_swings_about_zero_silences_no_meter() {
    let outcome = both_ways(|second| (1001, 2002, if second / 20 % 2 == 0 { 1500 } else { -1500 }));
    assert_eq!(outcome.readings, [0; 8]);
}

#[test]
fn a_register_that_freezes_costs_the_intervals_at_whose_ends_it_is_frozen() {
    for source in WITH_POWER {
        // The second has been frozen since long before the source started, and thaws in the second interval.
        for (frozen, stale_wh, read) in [(2300..4000, 0, 5), (0..1500, 700, 6)] {
            let outcome = play(source, &|second| match frozen.contains(&second) {
                true => (steady(1200, 1)(frozen.start).0 - stale_wh, 1200),
                false => steady(1200, 1)(second),
            });
            assert_eq!(outcome.readings, vec![300; read], "{source:?}, {frozen:?}: {outcome:?}");
        }
    }
}

#[test]
fn so_does_one_that_was_frozen_already_when_its_source_started_just_before_a_boundary() {
    let first = LEAD_S + INTERVAL_S - 20;
    let shown = |second: u64| {
        (steady(1200, 1)(second).0.min(if second < first + 400 { 7_654_333 } else { u64::MAX }), 1200)
    };
    let mut events = events(Source::Telegrams, &shown, 30_000);
    events.retain(|it| it.0 >= time_ms(first));
    assert_eq!(live(events, false, 30_000).unwrap().readings, [300; 6]);
}

/// It has a backstop, and so no register for export. Its silence would show when the sun gives more than the home uses.
#[test]
fn a_meter_that_does_not_count_export_is_read_while_the_home_exports() {
    let sunrise = LEAD_S + 2 * INTERVAL_S + 7;
    let shown =
        |second: u64| (steady(1200, 1)(second.min(sunrise)).0, if second < sunrise { 1200 } else { -600 });
    assert_eq!(play(Source::Telegrams, &shown).readings, [300, 300, 0, 0, 0, 0, 0, 0]);
}

#[test]
fn a_power_below_the_starting_current_silences_no_meter() {
    for source in WITH_POWER {
        assert_all_are_read(&play(source, &|_| (7_654_321, 18)), 0, 0, "18 W");
    }
}

#[test]
fn a_sensor_that_is_a_32_bit_float_gives_each_reading_within_a_step() {
    // The last two pass a power of two, where the step doubles.
    for (first_wh, step_wh) in
        [(700_001, 1), (40_000_001, 4), (70_000_001, 8), (65_535_901, 8), (131_071_901, 16)]
    {
        for (watts, unit_wh) in [(90, 1000.0), (180, 1.0), (900, 1000.0)] {
            let single = |wh: f64| (f64::from((wh / unit_wh) as f32) * unit_wh).round() as u64;
            let shown = |second| (single(first_wh as f64 + (second * watts) as f64 / 3600.0), watts as i64);
            assert_all_are_read(
                &play(Source::Sensors, &shown),
                watts,
                step_wh + 1,
                &format!("from {first_wh}"),
            );
        }
    }
}
