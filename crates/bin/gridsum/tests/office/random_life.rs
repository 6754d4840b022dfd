//! A random town lives through two periods, with real meters and a real office, and keeps its true energy.
//!
//! Nobody lies. The wrong samples and clocks are those that a meter can notice before it states: the others are the
//! limit `uncontradicted-sample`.

use crate::devices::{Device, Fault, TICKS, hold_sessions};
use crate::town::{INDUSTRIAL, NIGHT_AND_DAY, Town, enrolment};
use gridsum_meter::Record;
use gridsum_protocol::amendment::RosterChange;
use gridsum_protocol::billing::Calendar;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::roster::{Enrolment, Roster};
use gridsum_protocol::{Interval, MeterId};
use jiff::ToSpan;
use jiff::civil::{Date, date};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

pub const DISTRICTS: [&str; 2] = ["Harbour", "Quay"];
const HOMES: MeterId = 128;
const THREE_BANDS: &str = "band = [{ name = 'night', hours = '22:00-07:00' }, { name = 'peak', hours = '17:00-20:00' }, \
                           { name = 'day' }]";
/// The days on which meters hold their sessions, counted from a period's end.
const SESSION_DAYS: [u16; 3] = [1, 2, 4];
/// How long samples or a clock stay wrong. That ends before the first call, and so is contradicted by then.
const FAULT_INTERVALS_MAX: u64 = 90;
/// Towns from this seed on have more kinds of wrong samples. Those before it keep the lives that once showed bugs.
const SUBTLE_SEEDS_FROM: u64 = 10_000;
/// From this one on, other faults follow a leap closely, and a clock may stay wrong.
const TANGLED_SEEDS_FROM: u64 = 20_000;

/// A town has only some of these, so that one does not always hide what another does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event {
    Move,
    /// It is recorded only after the statements are in.
    LateMove,
    OtherDistrict,
    NewKey,
    NewHouse,
    Removal,
    Gap,
    WrongSample,
    WrongClock,
    Swap,
    Rot,
    /// The meter misses the first period's sessions.
    Away,
    /// It never reaches the office.
    Silent,
    LateReadings,
}

pub struct Home {
    pub meter: MeterId,
    pub events: Vec<Event>,
    /// Its true import and export in each interval.
    pub wh: Vec<[i64; 2]>,
    /// Its district and the number of its keys, from each of these intervals on, if it is enrolled.
    pub rows: Vec<(Interval, Option<(&'static str, MeterId)>)>,
    /// Each new household's first day, and whether it is recorded late.
    pub moves: Vec<(Date, bool)>,
    pub devices: Vec<Device>,
    /// Readings that are in no total.
    missed: BTreeSet<Interval>,
}

impl Home {
    pub fn row(&self, interval: Interval) -> Option<(&'static str, MeterId)> {
        self.rows.iter().rfind(|row| row.0 <= interval)?.1
    }

    /// All that was done to it, for a failure's message.
    pub fn story(&self) -> String {
        let devices =
            Vec::from_iter(self.devices.iter().map(|it| (it.keys, &it.fitted, it.is_fast, &it.faults)));
        format!("meter {}: {:?} {:?} {:?} {devices:?}", self.meter, self.events, self.rows, self.moves)
    }

    pub fn counted(&self, interval: Interval) -> Option<i64> {
        let (_, keys) = self.row(interval).filter(|_| !self.missed.contains(&interval))?;
        self.devices.iter().find(|it| it.keys == keys)?.sent.get(&interval).copied()
    }
}

pub struct Life {
    pub town: Town,
    pub homes: Vec<Home>,
    /// Each period's first day, and its calendar.
    pub periods: Vec<(Date, Calendar)>,
}

/// What all homes of a town share.
struct Plan {
    /// The days of each period, counted from the town's first.
    periods: [Range<u16>; 2],
    /// The intervals from which the roster changes.
    amendments: BTreeSet<Interval>,
    events: Vec<Event>,
    /// The chance of each event, for each home.
    chance: f64,
    end: Interval,
    is_subtle: bool,
    is_tangled: bool,
}

fn day(number: u16) -> Date {
    date(2025, 10, 20) + i32::from(number).days()
}

/// The clocks go back on the seventh day.
fn midnight(number: u16) -> Interval {
    Interval::from(number) * 96 + if number > 6 { 4 } else { 0 }
}

impl Plan {
    fn new(rng: &mut StdRng, seed: u64) -> Self {
        use Event::*;
        let (is_subtle, is_tangled) = (seed >= SUBTLE_SEEDS_FROM, seed >= TANGLED_SEEDS_FROM);
        let first = rng.random_range(1..3);
        let second = first + [7, 14, 16].choose(rng).unwrap();
        let periods = [first..second, second..second + [7, 15].choose(rng).unwrap()];
        let all = [
            Move,
            LateMove,
            OtherDistrict,
            NewKey,
            NewHouse,
            Removal,
            Gap,
            WrongSample,
            WrongClock,
            Swap,
            Rot,
            Away,
            Silent,
            LateReadings,
        ];
        let share = *[0.2, 0.5, 1.0].choose(rng).unwrap();
        let events = all.into_iter().filter(|_| rng.random_bool(share)).collect();
        let (chance, end) = (*[0.02, 0.06, 0.2].choose(rng).unwrap(), midnight(periods[1].end + 5));
        let mut plan =
            Self { periods, amendments: BTreeSet::new(), events, chance, end, is_subtle, is_tangled };
        plan.amendments = (0..5).map(|_| plan.moment(rng)).collect();
        plan
    }

    /// Many are at or near a midnight, or a period's end, where they can do most harm.
    fn moment(&self, rng: &mut StdRng) -> Interval {
        let ends = [self.periods[0].start, self.periods[0].end, self.periods[1].end];
        let [any, end] = [rng.random_range(1..=ends[2]), *ends.choose(rng).unwrap()];
        let off = [0, 0, 0, -1, 1, -2, rng.random_range(-48..48), rng.random_range(-48..48)];
        midnight(*[any, any, end].choose(rng).unwrap()).saturating_add_signed(*off.choose(rng).unwrap())
    }

    fn home(&self, meter: MeterId, committee: &Arc<Committee>, rng: &mut StdRng) -> Home {
        let (size, is_solar) = (rng.random_range(50..700), rng.random_bool(0.15));
        let size = if INDUSTRIAL.contains(&meter) { 40 * size } else { size };
        let load = |at: Interval| {
            let sun = if is_solar && (40..60).contains(&(at % 96)) { 2 * size } else { 0 };
            let net = rng.random_range(10..size) * if (68..80).contains(&(at % 96)) { 2 } else { 1 } - sun;
            [net.max(0), (-net).max(0)]
        };
        let (wh, district) = (Vec::from_iter((0..self.end).map(load)), DISTRICTS[meter as usize % 2]);
        let mut home = Home {
            meter,
            events: Vec::new(),
            wh,
            rows: vec![(0, Some((district, meter)))],
            moves: Vec::new(),
            devices: vec![Device::new(committee, meter, meter, 0..Interval::MAX)],
            missed: BTreeSet::new(),
        };
        // Trouble comes in heaps, so that events meet in one home.
        let chance = if rng.random_bool(0.1) { 0.5 } else { self.chance };
        home.events = self.events.iter().copied().filter(|_| rng.random_bool(chance)).collect();
        home.events.retain(|it| !matches!(it, Event::Silent | Event::Removal) || rng.random_bool(0.3));
        self.amend(&mut home, committee, rng);
        for event in home.events.clone() {
            for _ in 0..rng.random_range(1..3) {
                self.befall(&mut home, event, rng);
            }
        }
        home
    }

    /// Gives a home its rows of the roster, and its devices.
    fn amend(&self, home: &mut Home, committee: &Arc<Committee>, rng: &mut StdRng) {
        let (mut district, mut keys) = home.rows[0].1.unwrap();
        if home.events.contains(&Event::NewHouse) {
            (home.rows[0].1, home.devices[0].fitted.start) = (None, Interval::MAX);
        }
        for &from in &self.amendments {
            // A device is fitted or taken away when the roster says so, or a little before or after.
            let off = [0, 0, -1, 1, rng.random_range(-300..300)];
            let (near, device) =
                (from.saturating_add_signed(*off.choose(rng).unwrap()), home.devices.last_mut().unwrap());
            let is_enrolled = home.rows.last().unwrap().1.is_some();
            match home.events.choose(rng).filter(|_| rng.random_bool(0.6)) {
                _ if !is_enrolled && rng.random() => continue,
                _ if !is_enrolled => device.fitted = device.fitted.start.min(near)..Interval::MAX,
                Some(Event::OtherDistrict) => district = DISTRICTS[usize::from(district == DISTRICTS[0])],
                Some(Event::NewKey) => {
                    device.fitted.end = *[near, Interval::MAX].choose(rng).unwrap();
                    keys += 150;
                    home.devices.push(Device::new(committee, home.meter, keys, near..Interval::MAX));
                }
                Some(Event::Removal) => {
                    device.fitted.end = *[near, Interval::MAX].choose(rng).unwrap();
                    home.rows.push((from, None));
                    continue;
                }
                _ => continue,
            }
            home.rows.push((from, Some((district, keys))));
        }
        home.devices.iter_mut().for_each(|device| device.is_fast = rng.random());
    }

    fn befall(&self, home: &mut Home, event: Event, rng: &mut StdRng) {
        let from = self.moment(rng);
        let tick = from * TICKS + rng.random_range(0..TICKS);
        let ticks = [1, 2, 4, rng.random_range(1..FAULT_INTERVALS_MAX * TICKS)];
        let mut ticks = tick..tick + ticks.choose(rng).unwrap();
        // An offset of less than an interval's energy is never contradicted.
        let least_wh = 2 * home.wh.iter().flatten().max().unwrap();
        let fault = match event {
            Event::Move | Event::LateMove => {
                let [any, first] = [rng.random_range(0..self.periods[1].end), self.periods[0].start];
                return home
                    .moves
                    .push((day(*[any, first + 7].choose(rng).unwrap()), event == Event::LateMove));
            }
            Event::LateReadings => return home.missed.extend(from..from + rng.random_range(1..20)),
            Event::Gap => {
                ticks.end += *[0, 0, rng.random_range(0..900) * TICKS].choose(rng).unwrap();
                *[Fault::Silence, Fault::Blackout, Fault::SwitchedOff].choose(rng).unwrap()
            }
            Event::WrongSample if self.is_tangled && rng.random() => return self.tangle(home, least_wh, rng),
            Event::WrongClock if self.is_tangled && rng.random() => {
                ticks.end = *[ticks.end + 900 * TICKS, self.end * TICKS].choose(rng).unwrap();
                Fault::Clock(*[1, 4, 16].choose(rng).unwrap())
            }
            Event::WrongSample if self.is_subtle && rng.random_bool(0.3) => {
                home.missed.extend(from - 1..from + 5);
                Fault::Creep(rng.random_range(0..2), least_wh * [1, 3].choose(rng).unwrap())
            }
            // However small it is, a leap at the boundary alone is contradicted by a sample that follows at once.
            Event::WrongSample
                if self.is_subtle && home.devices.iter().all(|it| it.is_fast) && rng.random() =>
            {
                ticks = from * TICKS + 1..from * TICKS + 2;
                Fault::Offset(rng.random_range(0..2), rng.random_range(1..least_wh / 2))
            }
            // The registers are reset, under the same serial number.
            Event::Swap if self.is_subtle && rng.random() => Fault::Swap(20_000, 0),
            Event::WrongSample if rng.random_bool(0.3) => Fault::Zero([rng.random(), rng.random()]),
            Event::WrongSample => {
                let wh = least_wh * [1, 3, 100, 100_000].choose(rng).unwrap() * [1, -1].choose(rng).unwrap();
                // After a smaller dip, an interval's own energy can pass for the register's return.
                let wh = if wh < 0 { wh.min(-2 * least_wh) } else { wh };
                // The reading that ends in a leap may be sent before the leap is contradicted.
                home.missed.extend([from - 1, from].into_iter().filter(|_| wh > 0));
                Fault::Offset(rng.random_range(0..2), wh)
            }
            Event::WrongClock => {
                Fault::Clock(*[1, 2, 4, 96, 700, 50_000, -1, -4, -96, -700, -2_000_000].choose(rng).unwrap())
            }
            // A register at 0 cannot dip, and would only freeze.
            Event::Swap => Fault::Swap(*[20_000, 50_000_000].choose(rng).unwrap(), 1),
            Event::Rot => Fault::Rot(*Vec::from_iter(Record::all().skip(3).take(16)).choose(rng).unwrap()),
            _ => return,
        };
        home.inflict(ticks, fault);
    }

    /// A register gains too much before a period's end, and falls back after it. Then comes a gap, a reset or some small falls.
    fn tangle(&self, home: &mut Home, least_wh: i64, rng: &mut StdRng) {
        let (end, flow) = (midnight(self.periods.choose(rng).unwrap().end), rng.random_range(0..2));
        let (from, until) = (end - rng.random_range(0..20), end + rng.random_range(1..40));
        home.missed.extend(from - 1..from + 5);
        home.inflict(from * TICKS..until * TICKS, Fault::Creep(flow, least_wh));
        let next = (until + rng.random_range(2..6)) * TICKS;
        match rng.random_range(0..3) {
            0 => home.inflict(next..next + rng.random_range(20..50) * TICKS, Fault::Silence),
            1 => home.inflict(next..next + 1, Fault::Swap(20_000, 0)),
            _ if home.devices.iter().all(|it| it.is_fast) => {
                for tick in (0..6).map(|blip| next + 3 * blip * TICKS + 1) {
                    home.inflict(tick..tick + 1, Fault::Offset(flow, 1));
                }
            }
            _ => {}
        }
    }
}

impl Home {
    fn inflict(&mut self, ticks: Range<u64>, fault: Fault) {
        let device = self.devices.iter_mut().rfind(|it| it.fitted.contains(&(ticks.start / TICKS)));
        // A meter can only tell a wrong sample from the right ones around it.
        let is_apart = |device: &&mut Device| {
            let near = ticks.start.saturating_sub(2 * TICKS)..ticks.end + 2 * TICKS;
            let is_near = |other: &Range<u64>| other.start < near.end && near.start < other.end;
            device.fitted.start * TICKS <= near.start && !device.faults.iter().any(|it| is_near(&it.0))
        };
        if let Some(device) = device.filter(is_apart) {
            device.faults.push((ticks, fault));
        }
    }
}

impl Life {
    pub fn new(seed: u64, database: Option<String>) -> Self {
        let rng = &mut StdRng::seed_from_u64(seed);
        let plan = Plan::new(rng, seed);
        // The homes need the committee, which needs their roster. So they are made twice, with the same chances.
        let homes = |town: &Town| {
            let (committee, rng) = (Arc::new(town.committee.clone()), &mut StdRng::seed_from_u64(!seed));
            let meters = (0..HOMES).chain(INDUSTRIAL.take(if seed.is_multiple_of(3) { 2 } else { 0 }));
            Vec::from_iter(meters.map(|meter| plan.home(meter, &committee, rng)))
        };
        let first = homes(&Town::new(&std::env::temp_dir(), None, &[("Harbour", 0)]));
        let first = Vec::from_iter(first.iter().filter_map(|home| home.row(0)));
        let town = Town::new(&std::env::temp_dir(), database, &first);
        let mut life = Self { homes: homes(&town), town, periods: Vec::new() };
        life.live(&plan, [NIGHT_AND_DAY, THREE_BANDS].choose(rng).unwrap());
        life
    }

    fn live(&mut self, plan: &Plan, bands: &str) {
        let calls = plan.periods.iter().flat_map(|days| SESSION_DAYS.map(|after| midnight(days.end + after)));
        let (calls, office, mut lived) = (BTreeSet::from_iter(calls), self.town.start_office(""), 0);
        for &stop in plan.amendments.union(&calls) {
            self.homes.par_iter_mut().for_each(|home| {
                let mut true_wh =
                    [0, 1].map(|flow| home.wh[..lived as usize].iter().map(|it| it[flow]).sum());
                for boundary in lived..=stop {
                    home.devices.iter_mut().for_each(|device| device.pass(boundary, true_wh));
                    true_wh = [0, 1].map(|flow| true_wh[flow] + home.wh[boundary as usize][flow]);
                }
            });
            lived = stop + 1;
            let homes = &self.homes;
            let home = |meter| &homes[homes.partition_point(|it| it.meter < meter)];
            self.town.publish(stop, |meter, interval| home(meter).counted(interval));
            if plan.amendments.contains(&stop) {
                self.amend(stop);
            }
            if !calls.contains(&stop) {
                continue;
            }
            if let Some(days) = plan.periods.get(self.periods.len()).filter(|it| midnight(it.end) < stop) {
                let [first, last] = [days.start, days.end - 1].map(|it| day(it).to_string());
                self.periods.push((day(days.start), self.town.calendar(&first, &last, bands)));
                self.town.eventually("the database", || {
                    self.town.command("status").output().unwrap().status.success()
                });
                self.town.await_office();
                self.record_moves(false);
            }
            self.town.await_office();
            let is_heard = |home: &&mut Home| {
                !home.events.contains(&Event::Silent)
                    && (self.periods.len() > 1 || !home.events.contains(&Event::Away))
            };
            for salt in 0..3 {
                let devices = self.homes.iter_mut().filter(is_heard).flat_map(|home| &mut home.devices);
                hold_sessions(
                    &self.town,
                    &office,
                    devices.filter(|it| it.fitted.contains(&stop)).collect(),
                    stop + salt,
                );
            }
        }
        self.record_moves(true);
    }

    fn amend(&mut self, from: Interval) {
        let row = |home: &Home| {
            home.row(from)
                .map(|(district, keys)| (district, Enrolment { meter: home.meter, ..enrolment(keys) }))
        };
        let changed = || self.homes.iter().filter(|home| home.row(from) != home.row(from - 1));
        let removed = Vec::from_iter(changed().filter(|home| row(home).is_none()).map(|home| home.meter));
        let mut rows = Vec::from_iter(changed().filter_map(row));
        rows.sort_by_key(|row| row.0);
        self.town.roster = Roster::new(self.homes.iter().filter_map(row)).unwrap();
        if let Some(change) = RosterChange::split(&removed, rows).pop().filter(|_| changed().next().is_some())
        {
            self.town.adopt(from, change);
        }
    }

    fn record_moves(&self, with_late: bool) {
        let (mut text, now) =
            ("meter,day\n".to_owned(), self.town.served.read().unwrap().publications.len() as u64);
        for home in
            self.homes.iter().filter(|home| home.rows.iter().any(|row| row.0 <= now && row.1.is_some()))
        {
            let moves = home.moves.iter().filter(|(_, is_late)| with_late || !is_late);
            text.extend(moves.map(|(day, _)| format!("{},{day}\n", home.meter)));
        }
        self.town.write("moves.csv", &text);
        self.town.run(0, "moves moves.csv");
    }
}
