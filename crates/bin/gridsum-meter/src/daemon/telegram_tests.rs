//! The project's real telegrams, all the way from the port to the meter's readings.

use crate::daemon::backlog::TelegramBacklog;
use crate::daemon::clock::ClockReading;
use crate::daemon::feed::Feed;
use crate::daemon::sample::{Sampler, SourceEvent, TimeSource, Timing};
use crate::daemon::source::SampleSource;
use gridsum_meter::home::{Home, Identity};
use gridsum_meter::{Entry, Loss, MeterSecret};
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Interval, Threshold};
use std::cell::Cell;

const NAMES: [&str; 5] = ["dsmr-2.2", "dsmr-4.2", "dsmr-5.0", "belgium-fluvius", "austria-sagemcom"];
/// Telegrams in an interval. They come every ten seconds.
const STEPS: u64 = 90;
const FIRST: Interval = 10;

/// Plays a telegram from just before interval [`FIRST`] until three have passed. `edit` is given each one's number, counted
/// from the start of the interval before, and may change its text.
fn play(name: &str, edit: impl Fn(u64, String) -> String) -> Vec<Entry> {
    play_with_restarts(name, &[], edit)
}

/// The same, and the reader of telegrams starts afresh just before those with these numbers.
fn play_with_restarts(name: &str, restarts: &[u64], edit: impl Fn(u64, String) -> String) -> Vec<Entry> {
    let path = format!("{}/../../../tests/data/p1/{name}.txt", env!("CARGO_MANIFEST_DIR"));
    let real = std::fs::read_to_string(path).unwrap();
    let (body, checksum) = real.rsplit_once('!').unwrap();
    let telegram = |step| {
        let body = edit(step, body.into()) + "!";
        let crc = crc::Crc::<u16>::new(&crc::CRC_16_ARC).checksum(body.as_bytes());
        if checksum.trim().is_empty() { body + "\r\n" } else { format!("{body}{crc:04X}\r\n") }
    };
    let folder = tempfile::tempdir().unwrap();

    let nowhere = |_, _| Default::default();
    let rehearsal =
        Rehearsal::new(Threshold::new(4).unwrap(), 1, Default::default(), nowhere, &mut rand::rng());
    let secret = MeterSecret::from_bytes([1; 32]);
    Identity { meter: 1, district: "A".into(), class: Class::Household, secret }
        .establish(folder.path())
        .unwrap();
    let home = Home::open(folder.path(), rehearsal.sign().unwrap().into(), |_| {}).unwrap();

    let now_ms = Cell::new(home.peek(|meter| meter.schedule().start(FIRST)) - 60_000);
    let timing = Timing { clock: TimeSource::Host, winter_offset_hours: 1, tolerance_ms: 30_000 };
    let now = || {
        now_ms.set(now_ms.get() + 10_000);
        ClockReading { now_ms: now_ms.get(), uptime_ms: now_ms.get(), ..ClockReading::default() }
    };
    let mut entries = Vec::new();
    let source = SampleSource::Tcp(String::new());
    for run in [&[STEPS - 5], restarts, &[4 * STEPS + 5]].concat().windows(2) {
        // One connection stands for the many that a meter which is slower than its period would get.
        let backlog = TelegramBacklog::new(now_ms.get(), 10_000_000);
        let mut feed = Feed::new(&home.peek(|meter| *meter.schedule()), timing.tolerance_ms);
        let mut tell = |event| {
            assert!(
                !matches!(&event, SourceEvent::Skipped(why) if !why.contains("TRIPPED")),
                "{name}: {event:?}"
            );
            feed.handle(&home, now_ms.get(), event).map(|more| entries.extend(more))
        };
        let text = String::from_iter((run[0]..run[1]).map(telegram));
        source.read_telegrams(text.as_bytes(), backlog, now, &mut Sampler::new(timing), &mut tell).unwrap();
    }
    entries
}

/// Adds to the import register, in the telegram's own format.
fn use_wh(text: String, wh: u64) -> String {
    let at = text.find(":1.8.0(").or(text.find(":1.8.1(")).unwrap() + 7;
    let old = text[at..].split('*').next().unwrap();
    let digits = old.replace('.', "");
    let mut new = format!("{:01$}", digits.parse::<u64>().unwrap() + wh, digits.len());
    old.find('.').into_iter().for_each(|point| new.insert(point, '.'));
    [&text[..at], &new, &text[at + old.len()..]].concat()
}

/// The first, second or third.
fn reading(number: u64) -> Entry {
    Entry::Reading { interval: FIRST - 1 + number, wh: 270 }
}

#[test]
fn every_real_telegram_gives_readings() {
    for name in NAMES {
        assert_eq!(play(name, |step, text| use_wh(text, 3 * step)), [1, 2, 3].map(reading), "{name}");
    }
}

#[test]
fn none_does_if_it_shows_whole_kwh() {
    for name in NAMES {
        let entries = play(name, |step, text| use_wh(text, step / 70 * 1000));
        assert_eq!(entries, [Entry::Lost(Loss::Coarse); 3], "{name}");
    }
}

#[test]
fn an_open_breaker_costs_every_interval_that_it_is_open_in() {
    let off = Entry::Lost(Loss::SwitchedOff);
    for name in ["dsmr-2.2", "belgium-fluvius"] {
        for (open, expected) in [
            (2 * STEPS + 2..3 * STEPS - 2, [reading(1), off, reading(3)]),
            (2 * STEPS + 40..2 * STEPS + 41, [reading(1), off, reading(3)]),
            (2 * STEPS..2 * STEPS + 1, [off, off, reading(3)]),
        ] {
            let entries = play(name, |step, text| {
                let breaker = if open.contains(&step) { "96.3.10(0)" } else { "96.3.10(1)" };
                use_wh(text, 3 * step).replace("96.3.10(1)", breaker)
            });
            assert_eq!(entries, expected, "{name} {open:?}");
        }
    }
}

#[test]
fn so_does_a_breaker_whose_state_is_in_words_or_unknown() {
    for state in ["96.3.10(OFF)", "96.50.68(OFF)", "96.3.10(TRIPPED)"] {
        let entries = play("belgium-fluvius", |step, text| {
            use_wh(text, 3 * step)
                .replace("96.3.10(1)", if step == 2 * STEPS + 40 { state } else { "96.3.10(ON)" })
        });
        assert_eq!(entries, [reading(1), Entry::Lost(Loss::SwitchedOff), reading(3)], "{state}");
    }
}

#[test]
fn a_power_failure_that_the_meter_has_counted_costs_its_interval() {
    for count in ["96.7.21(0", "96.7.9(0"] {
        let entries = play("dsmr-5.0", |step, text| {
            use_wh(text, 3 * step)
                .replace(count, &(count.to_owned() + if step > 2 * STEPS + 40 { "1" } else { "" }))
        });
        assert_eq!(entries, [reading(1), Entry::Lost(Loss::SwitchedOff), reading(3)]);
    }
}

#[test]
fn a_power_failure_that_is_counted_during_a_restart_costs_its_interval_and_a_restart_alone_none() {
    for (name, count) in [("dsmr-5.0", "96.7.21(0"), ("dsmr-4.2", "96.7.9(0")] {
        let entries =
            play_with_restarts(name, &[STEPS + 40, 2 * STEPS + 40, 3 * STEPS + 40], |step, text| {
                use_wh(text, 3 * step)
                    .replace(count, &(count.to_owned() + if step >= 2 * STEPS + 40 { "1" } else { "" }))
            });
        assert_eq!(entries, [reading(1), Entry::Lost(Loss::SwitchedOff), reading(3)], "{name}");
    }
}
