//! Many random lives of a meter, with dips, leaps, clock steps, reboots and outages, held against the true energy.
//!
//! The faults are those that a meter can notice. What it cannot is in `journal/bugs/bug-uncontradicted-sample.md`.

use crate::clocks::start;
use crate::town::*;
use crate::world::{INTERVAL_MS, World, close};
use gridsum_meter::Sample;
use gridsum_protocol::billing::Statement;
use gridsum_protocol::{Interval, UnixMs};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;
use std::ops::Range;

const TICK_MS: u64 = 10_000;
/// Two weeks are billed. The life goes on until the last fault's doubt has ended.
const BILLED: Interval = 2 * WEEK;
const LIVED: Interval = BILLED + 200;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// Import, export or both show 0.
    Zero([bool; 2]),
    /// Import is so much too low, as when one tariff is missing from a sum, or too high.
    Offset(i64),
    /// The clock is so many intervals off.
    Clock(i64),
    /// No samples come.
    Silence,
    /// The machine is off, and boots afterwards.
    Blackout,
    /// The home's breaker is open, and the meter is told.
    SwitchedOff,
}

struct Life {
    /// The true import and export at each boundary.
    registers: Vec<[u64; 2]>,
    pace_ms: u64,
    faults: Vec<(Range<UnixMs>, Fault)>,
    /// The program restarts at each tick with this chance, or the machine boots.
    restarts: f64,
}

impl Life {
    fn new(net_wh: impl Fn(Interval) -> i64, has_faults: bool, rng: &mut StdRng) -> Self {
        let mut registers = vec![[rng.random_range(6_000_000..9_000_000), rng.random_range(1..30_000)]];
        for (at, wh) in (0..LIVED).map(|at| (at as usize, net_wh(at))) {
            let [import_wh, export_wh] = registers[at];
            registers.push([import_wh + wh.max(0).unsigned_abs(), export_wh + wh.min(0).unsigned_abs()]);
        }
        let pace_ms = [TICK_MS, INTERVAL_MS][rng.random_range(0..2)];
        let (mut faults, mut from) = (Vec::new(), FIRST + rng.random_range(4..100));
        while has_faults && from < FIRST + BILLED {
            // Most begin at a boundary, where they can do most harm.
            let begins_ms =
                start(from) + [0, 0, 1, rng.random_range(0..90)][rng.random_range(0..4)] * TICK_MS;
            let mut lasts_ms = [1, 3, rng.random_range(1..3000)][rng.random_range(0..3)] * TICK_MS;
            let fault = match rng.random_range(0..9) {
                0 | 1 => Fault::Zero([[true, false], [false, true], [true, true]][rng.random_range(0..3)]),
                2 => Fault::Offset(-rng.random_range(40_000..5_000_000)),
                3 if pace_ms == TICK_MS && rng.random() => {
                    lasts_ms = TICK_MS;
                    Fault::Offset(rng.random_range(1000..30_000))
                }
                3 => Fault::Offset(rng.random_range(100_000..1_000_000_000)),
                4 => Fault::Clock([2, 4, 96, 500, 50_000][rng.random_range(0..5)]),
                5 => Fault::Clock(-rng.random_range(2..96)),
                6 => Fault::Silence,
                7 => Fault::Blackout,
                _ => Fault::SwitchedOff,
            };
            faults.push((begins_ms..begins_ms + lasts_ms, fault));
            from += 2 * lasts_ms / INTERVAL_MS + rng.random_range(6..300);
        }
        Self { registers, pace_ms, faults, restarts: if has_faults { 0.0002 } else { 0.0 } }
    }

    /// Each interval's energy flows in its middle, so every sample near a boundary has the same registers.
    fn registers(&self, at_ms: UnixMs) -> [u64; 2] {
        let (passed, into_ms) = ((at_ms - start(FIRST)) / INTERVAL_MS, at_ms % INTERVAL_MS);
        let [from, to] = [passed, (passed + 1).min(LIVED)].map(|at| self.registers[at as usize]);
        [0, 1].map(|it| from[it] + (to[it] - from[it]) * (into_ms.clamp(50_000, 850_000) - 50_000) / 800_000)
    }

    fn moved(&self, interval: Interval) -> [u64; 2] {
        let at = (interval - FIRST) as usize;
        [0, 1].map(|it| self.registers[at + 1][it] - self.registers[at][it])
    }

    /// Returns the home, and the readings that it sent between their interval's true close and its cutoff.
    fn live(&self, world: &World, rng: &mut StdRng) -> (Home, BTreeMap<Interval, i64>) {
        let (mut home, mut counted, mut uptime_ms) = (Home::unseen(world, rng.random()), BTreeMap::new(), 0);
        let mut slot = 0;
        home.config.boot = Some(0);
        home.reboot(world);
        for true_ms in (start(FIRST)..=start(FIRST + LIVED)).step_by(TICK_MS as usize) {
            let fault = self.faults.iter().find(|it| it.0.contains(&true_ms));
            let (mut now, mut shown) = (true_ms, self.registers(true_ms));
            uptime_ms += TICK_MS;
            match fault.map(|it| it.1) {
                Some(Fault::Zero(which)) => shown = [0, 1].map(|it| if which[it] { 0 } else { shown[it] }),
                Some(Fault::Offset(wh)) => shown[0] = shown[0].saturating_add_signed(wh),
                Some(Fault::Clock(off)) => now = now.saturating_add_signed(off * INTERVAL_MS.cast_signed()),
                Some(Fault::SwitchedOff) => home.meter.interrupt(now).unwrap(),
                Some(Fault::Blackout) if fault.is_some_and(|it| true_ms + TICK_MS < it.0.end) => continue,
                _ => {}
            }
            let fault = fault.map(|it| it.1);
            // A restart forgets that the newest reading waits for a sample. That takes two faults within seconds.
            let restarts = true_ms % INTERVAL_MS > 60_000 && rng.random_bool(self.restarts);
            if fault == Some(Fault::Blackout) || restarts {
                if fault == Some(Fault::Blackout) || rng.random() {
                    (home.config.boot, uptime_ms) = (Some(true_ms), rng.random_range(0..2 * INTERVAL_MS));
                }
                home.reboot(world);
            }
            // As in the firmware, a sample is also taken when the clock is set.
            if std::mem::replace(&mut slot, now / self.pace_ms) != slot && fault != Some(Fault::Silence) {
                let [import_wh, export_wh] = shown;
                home.registers = Sample { at_ms: now, uptime_ms, import_wh, export_wh, device: 1 };
                home.meter.sample(now, home.registers).unwrap();
            }
            if fault == Some(Fault::SwitchedOff) {
                home.meter.interrupt(now).unwrap();
            }
            // While its clock is ahead, a device is told so, and holds back what is past its cutoff.
            let is_sent = |&(interval, due): &(Interval, UnixMs)| {
                due <= now && close(interval) <= true_ms && now <= true_ms
            };
            for (interval, _) in Vec::from_iter(home.meter.agenda(now).filter(is_sent)) {
                if true_ms <= close(interval) + 60_000 {
                    counted.insert(interval, home.meter.reading(interval).unwrap());
                }
                home.meter.settle(now, interval).unwrap();
            }
        }
        (home, counted)
    }

    fn check_readings(&self, counted: &BTreeMap<Interval, i64>, seed: u64) {
        for (&interval, &wh) in counted {
            let [import_wh, export_wh] = self.moved(interval).map(u64::cast_signed);
            assert_eq!(wh, import_wh - export_wh, "seed {seed}, interval {interval}: {:?}", self.faults);
            let is_off = |(when, fault): &(Range<UnixMs>, Fault)| {
                *fault == Fault::SwitchedOff && when.start < close(interval) && start(interval) < when.end
            };
            assert!(!self.faults.iter().any(is_off), "seed {seed}: interval {interval} had no supply");
        }
        // Readings begin once a register has moved in a way that no step of over 10 Wh explains.
        let is_fine = |interval: &Interval| {
            let (from, moved) = (self.registers[(interval - FIRST) as usize], self.moved(*interval));
            let steps = [12, 14, 15, 16, 18, 20, 21, 25, 27, 35, 49];
            let is_step = |it: usize| steps.iter().any(|step| from[it] % step == 0 && moved[it] % step == 0);
            (0..2).any(|it| moved[it] % 100 != 0 && !is_step(it))
        };
        if let Some(begun) = (FIRST..FIRST + LIVED).find(is_fine).filter(|_| self.faults.is_empty()) {
            assert!((begun..FIRST + LIVED - 1).all(|it| counted.contains_key(&it)), "seed {seed}");
        }
    }

    /// A figure may be wrong by no more than the energy of as many intervals as the statement marks.
    fn check_statement(&self, statement: &Statement, first: Interval, seed: u64) {
        let marked = u64::from(statement.spread.iter().sum::<u16>() + statement.unmetered);
        assert!(
            !statement.over_class && (marked == 0 || !self.faults.is_empty()),
            "seed {seed}: {statement:?}"
        );
        let calendar = day_and_night(first, 7);
        for (register, figures) in [&statement.import, &statement.export].into_iter().enumerate() {
            let largest_wh = (FIRST..FIRST + LIVED).map(|it| self.moved(it)[register]).max().unwrap();
            for figure in figures {
                let is_in = |it: &Interval| figure.bands >> calendar.band(*it).unwrap() & 1 == 1;
                let true_wh: u64 = calendar.period().filter(is_in).map(|it| self.moved(it)[register]).sum();
                let error_wh = true_wh.abs_diff(figure.kwh * 1000);
                assert!(
                    error_wh <= 500 + marked * largest_wh,
                    "seed {seed}: {true_wh} {statement:?} {:?}",
                    self.faults
                );
            }
        }
    }
}

fn play(seeds: Range<u64>, net_wh: impl Fn(u64, Interval) -> i64) {
    let (world, mut read, mut whole, lives) = (World::new(), 0, 0, seeds.end - seeds.start);
    for seed in seeds {
        let rng = &mut StdRng::seed_from_u64(seed);
        let life = Life::new(|interval| net_wh(seed, interval), seed % 8 != 0, rng);
        let (mut home, counted) = life.live(&world, rng);
        life.check_readings(&counted, seed);
        read += counted.len() as u64;

        let weeks = [FIRST, FIRST + WEEK].map(|first| {
            let statement = home.statement(&world, &day_and_night(first, 7));
            life.check_statement(&statement, first, seed);
            statement
        });
        // With no fault around the end, and no interval unmetered, gaps only move energy between the figures.
        let end = start(FIRST + BILLED);
        let is_end_clear = !life.faults.iter().any(|it| it.0.end + 100 * INTERVAL_MS > end);
        if is_end_clear && weeks.iter().all(|it| it.unmetered == 0 && !it.is_blank()) {
            let stated: u64 = weeks.iter().flat_map(|it| &it.import).map(|it| it.kwh * 1000).sum();
            let true_wh = life.registers(end)[0] - life.registers[0][0];
            assert!(stated.abs_diff(true_wh) <= 2000, "seed {seed}: {stated} {true_wh} {:?}", life.faults);
            whole += 1;
        }
    }
    println!("{read} readings were counted in {lives} lives, and {whole} lives' energy was stated whole");
    assert!(read > lives * LIVED * 8 / 10 && whole > lives / 3, "silence would pass too");
}

#[test]
fn in_random_lives_each_reading_and_each_figure_is_right_or_missing_or_marked() {
    play(0..100, |seed, interval| {
        let is_sunny = seed % 2 == 1 && (40..56).contains(&(interval % 96));
        noise(seed, interval).cast_signed() - if is_sunny { 1500 } else { 0 }
    });
}

#[test]
#[ignore = "needs samples"]
fn the_same_in_the_lives_of_real_homes() {
    let path = std::env::var("GRIDSUM_SAMPLES").unwrap() + "/households/swiss-15min-2018-w47.csv";
    let table = std::fs::read_to_string(path).unwrap();
    let row = |line: &str| Vec::from_iter(line.split(',').skip(1).map(|wh| wh.parse::<i64>().unwrap()));
    let rows = Vec::from_iter(table.lines().skip(1).map(row));
    play(0..134, |seed, interval| rows[interval as usize % rows.len()][seed as usize * 4].max(-30_000));
}
