//! Seeded lives of a meter, from its sources' bytes to what it signs, among pauses, backlogs, steps of the clock, damage
//! and restarts. Each reading and statement is held to the true load. All in virtual time, which is also the uptime.

use crate::daemon::backlog::{SignBacklog, TelegramBacklog};
use crate::daemon::clock::{Clock, ClockReading};
use crate::daemon::feed::Feed;
use crate::daemon::load_tests::telegram;
use crate::daemon::sample::{Sampler, TimeSource, Timing};
use crate::daemon::{SampleSource, csv};
use crate::town;
use crate::world::{INTERVAL_MS, World, config};
use gridsum_meter::Config;
use gridsum_meter::home::{Home, Identity};
use gridsum_protocol::Interval;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;

const INTERVAL_S: u64 = INTERVAL_MS / 1000;
/// Second 0 of a life, an interval before a midnight.
const BIRTH_S: u64 = 1_767_225_600 - INTERVAL_S;
const PACE_S: u64 = 10;
const TOLERANCE_MS: u64 = 30_000;
/// The operators would date no reading by a clock that is much further ahead.
const CLOCK_OFF_S_MAX: i64 = 80;
/// How far from its boundary a sample can truly be: that, the tolerance, and a hold-up of twice the tolerance.
const REACH_S: u64 = CLOCK_OFF_S_MAX as u64 + 3 * TOLERANCE_MS / 1000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Source {
    Rows,
    RowsWithSigns,
    Telegrams,
}

/// What is so in one second.
#[derive(Clone, Copy, Default)]
struct Second {
    wh: u64,
    clock_off_s: i64,
    /// When what the source writes now is read.
    read_s: u64,
    is_paused: bool,
    restarts: bool,
    damage: Option<u8>,
}

/// Faults come in one interval of `rarity`, and end near its close, where they matter.
fn fate(seed: u64, intervals: u64, rarity: u32) -> Vec<Second> {
    let (rng, mut wh) = (&mut StdRng::seed_from_u64(seed), 7_654_321);
    let mut life = Vec::from_iter((0..intervals * INTERVAL_S + 2 * REACH_S).map(|read_s| {
        wh += rng.random_range(1..20);
        Second { wh, read_s, damage: rng.random_ratio(1, 30).then(|| rng.random()), ..Second::default() }
    }));
    for close_s in (2..=intervals).map(|it| it * INTERVAL_S) {
        let faults = if rng.random_ratio(1, rarity) { rng.random_range(1..=3) } else { 0 };
        for _ in 0..faults {
            let end = (close_s + rng.random_range(0..160) - 80) as usize;
            match rng.random_range(0..4) {
                0 => life[end].restarts = true,
                1 => {
                    let off_s = rng.random_range(-1..=1) * rng.random_range(20..=CLOCK_OFF_S_MAX);
                    life[end..].iter_mut().for_each(|it| it.clock_off_s = off_s);
                }
                kind => {
                    let length =
                        if rng.random() { rng.random_range(2..100) } else { rng.random_range(100..1200) };
                    for second in &mut life[end - length..end] {
                        second.read_s = second.read_s.max(end as u64);
                        second.is_paused |= kind == 2;
                    }
                }
            }
        }
    }
    for at in (0..life.len()).rev() {
        life[at].read_s = life[life[at].read_s as usize].read_s;
    }
    life
}

fn wall_s(life: &[Second], second: u64) -> u64 {
    (BIRTH_S + second).saturating_add_signed(life[second as usize].clock_off_s)
}

/// Each line or telegram, with the second in which it is written.
fn writings(source: Source, life: &[Second], seconds: Range<u64>) -> Vec<(u64, String)> {
    let mut all = Vec::new();
    for second in seconds.filter(|it| it % PACE_S == 0) {
        let (Second { wh, damage, .. }, time) = (life[second as usize], wall_s(life, second));
        let text = match (source, damage.map(|it| it % 4)) {
            (Source::Telegrams, None) => telegram(wh, 0),
            (Source::Telegrams, _) => telegram(wh, 0).replace("*Wh", "0*Wh"),
            (_, None) => format!("{time},{wh},0\n"),
            (_, Some(0)) => format!("{time},,\n"),
            (_, Some(1)) => format!("{time},\"{wh},0\n"),
            (_, Some(2)) => format!("{time},{}\n", wh / 100),
            (_, Some(_)) => format!("{},{wh},0\n", time % 100_000_000),
        };
        all.push((second, text));
        all.extend((source == Source::RowsWithSigns).then(|| (second, "\n".into())));
    }
    all
}

/// One run of the program.
struct Process<'a> {
    life: &'a [Second],
    home: &'a Home,
    signed: &'a mut BTreeMap<Interval, i64>,
    clock: Clock,
    second: u64,
}

impl Process<'_> {
    fn now(&mut self) -> ClockReading {
        self.clock.read(wall_s(self.life, self.second) * 1000, self.second * 1000)
    }

    /// Does what the daemon does in each second until this one.
    fn wait_until(&mut self, second: u64) -> ClockReading {
        while self.second < second {
            if !self.life[self.second as usize].is_paused {
                let now = self.now().now_ms;
                if now % INTERVAL_MS < 40_000 {
                    self.home.with(|meter| meter.handle_timeout(now)).unwrap();
                }
                if let Some((interval, _)) = self.home.peek(|meter| meter.agenda(now).find(|it| it.1 <= now))
                {
                    let wh = self.home.peek(|meter| meter.reading(interval)).unwrap();
                    assert_eq!(*self.signed.entry(interval).or_insert(wh), wh, "a second reading");
                    self.home.with(|meter| meter.settle(now, interval)).unwrap();
                }
            }
            self.second += 1;
        }
        self.now()
    }

    fn read(self, source: Source, until_s: u64) {
        let (life, home, written) = (self.life, self.home, writings(source, self.life, self.second..until_s));
        let written = Vec::from_iter(written.into_iter().filter(|it| life[it.0 as usize].read_s < until_s));
        let text = String::from_iter(written.iter().map(|it| it.1.as_str()));
        let (process, next, offset) = (RefCell::new(self), Cell::new(0), Cell::new(0));
        let take = || {
            let (second, text) = &written[next.replace(next.get() + 1)];
            offset.set(offset.get() + text.len());
            life[*second as usize].read_s
        };
        let now = || process.borrow_mut().wait_until(take());
        let mut feed = Feed::new(&home.peek(|meter| *meter.schedule()), TOLERANCE_MS);
        let mut tell = |event| feed.handle(home, process.borrow_mut().now().now_ms, event).map(drop);
        if source != Source::Telegrams {
            let signs =
                (source == Source::RowsWithSigns).then(|| SignBacklog::new(INTERVAL_MS, TOLERANCE_MS));
            let ended =
                csv::read_rows(format!("time,import_wh,export_wh\n{text}").as_bytes(), signs, now, tell);
            return assert!(
                matches!(ended, Ok(()) | Err(crate::daemon::DaemonError::NoUsableRow)),
                "{ended:?}"
            );
        }
        let mut sampler = Sampler::new(Timing {
            clock: TimeSource::Host,
            winter_offset_hours: 1,
            tolerance_ms: TOLERANCE_MS,
        });
        while next.get() < written.len() {
            let backlog = TelegramBacklog::new(process.borrow_mut().now().uptime_ms, TOLERANCE_MS);
            let input = &text.as_bytes()[offset.get()..];
            SampleSource::Tcp(String::new())
                .read_telegrams(input, backlog, now, &mut sampler, &mut tell)
                .unwrap();
            // Opening the input anew discards what waits in it.
            while written.get(next.get()).is_some_and(|it| it.0 <= process.borrow().second) {
                take();
            }
        }
    }
}

/// Plays and judges one life. Returns how many readings were signed.
fn live(world: &World, seed: u64, intervals: u64, rarity: u32) -> u64 {
    let source = [Source::Rows, Source::RowsWithSigns, Source::Telegrams][seed as usize % 3];
    let (life, folder, mut signed) =
        (fate(seed, intervals, rarity), tempfile::tempdir().unwrap(), BTreeMap::new());
    let Config { meter, class, secret, .. } = config();
    Identity { meter, district: "A".into(), class, secret }.establish(folder.path()).unwrap();
    let bills = intervals > town::WEEK;
    let open = || {
        let adjust = |it: &mut Config| {
            (it.boot, it.has_repeats, it.bills) = (Some(1), source == Source::RowsWithSigns, bills)
        };
        Home::open(folder.path(), world.trusted(), adjust).unwrap()
    };
    let (end_s, mut second) = (life.len() as u64, 0);
    for until_s in (0..end_s).filter(|&it| life[it as usize].restarts).chain([end_s]) {
        Process { life: &life, home: &open(), signed: &mut signed, clock: Clock::default(), second }
            .read(source, until_s);
        second = until_s;
    }

    // What the register showed at the samples that could stand for an interval's close.
    let shown = |interval: Interval| {
        let close_s = interval * INTERVAL_S - BIRTH_S;
        let near = (close_s.saturating_sub(REACH_S)..=close_s + REACH_S).filter(|it| it % PACE_S == 0);
        Vec::from_iter(near.map(|it| life[it as usize].wh as i64))
    };
    let mut ends = Vec::new();
    for (&interval, wh) in &signed {
        let starts = if signed.contains_key(&(interval - 1)) { ends } else { shown(interval - 1) };
        ends = shown(interval);
        ends.retain(|end| starts.contains(&(end - wh)));
        assert!(
            !ends.is_empty(),
            "seed {seed}, {source:?}: {wh} Wh until second {}",
            interval * INTERVAL_S - BIRTH_S
        );
    }
    if bills {
        let calendar = world.sign(&town::calendar(BIRTH_S / INTERVAL_S + 2, &[96; 7], |_| 0), 7);
        let now = (BIRTH_S + end_s) * 1000;
        let answers = open().with(|meter| Ok(meter.answer(now, &calendar, &[]).map(|()| meter.answers())));
        let statement = answers.unwrap().unwrap().unwrap().remove(0).statement;
        let true_wh = life[((town::WEEK + 1) * INTERVAL_S) as usize].wh - life[INTERVAL_S as usize].wh;
        assert!(
            (statement.import[0].kwh * 1000).abs_diff(true_wh) < 5000,
            "seed {seed}: {statement:?} for {true_wh} Wh"
        );
    }
    signed.len() as u64
}

#[test]
fn whatever_holds_up_or_damages_its_input_a_meter_signs_only_what_was_used() {
    let world = World::new();
    let signed: u64 = (0..12).map(|seed| live(&world, seed, 40, 2)).sum();
    assert!((240..470).contains(&signed), "of 480 readings, {signed} were signed");
}

#[test]
fn and_it_states_what_was_used_in_a_week() {
    live(&World::new(), 2, town::WEEK + 8, 10);
}

#[test]
#[ignore = "by hand: takes minutes"]
fn the_same_for_many_more_seeds() {
    let world = World::new();
    for seed in 100..2100 {
        live(&world, seed, 40, 2);
    }
    for seed in 100..130 {
        live(&world, seed, town::WEEK + 8, 10);
    }
}
