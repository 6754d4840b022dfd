//! Real meters live through moves, swaps and vacancies on any day, under calendars of any length. What each household
//! is billed is held against its true load.

use crate::devices::{Device, Fault, TICKS, hold_sessions};
use crate::town::{NIGHT_AND_DAY, Town};
use gridsum_billing::invoice::{Flow, Invoice};
use gridsum_protocol::{Interval, MeterId};
use jiff::ToSpan;
use jiff::civil::Date;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

const FLAT: &str = "band = [{ name = 'flat' }]";
/// Meters run for a day before billing begins.
const FIRST_DAY: u64 = 1;

fn date(day: u64) -> Date {
    jiff::civil::date(2025, 10, 20) + (day as i64).days()
}

/// By the interval from which they hold: the meters that are removed, and those that get keys.
type Amendments = BTreeMap<Interval, (Vec<MeterId>, Vec<(MeterId, MeterId)>)>;

#[derive(Clone, Copy, PartialEq)]
pub enum Moves {
    /// They are recorded in time, and the home is in the roster.
    Orderly,
    /// Some lie inside vacancies. Most are recorded late, so that blank stays are carried past them.
    Awkward,
    /// They are recorded in time, and the meter's reader is off from before each until after it.
    Unplugged,
    /// They are recorded in time. Most swaps are first planned for the day of the reading before, or a later one, and
    /// put off, and their devices may run on a bench meanwhile.
    PutOff,
}

struct Home {
    meter: MeterId,
    /// Import and export until each boundary.
    wh: Vec<[i64; 2]>,
    devices: Vec<Device>,
    /// When each came to the home. One that runs before then is idle on a bench.
    arrivals: Vec<Interval>,
    /// Each reading of the display, in order.
    readings: Vec<Reading>,
    vacancies: Vec<Range<Interval>>,
}

#[derive(Clone, Copy, Debug)]
struct Reading {
    day: u64,
    at: Interval,
    is_move: bool,
}

impl Home {
    fn new(
        meter: MeterId,
        town: &Town,
        midnights: &[Interval],
        amendments: &mut Amendments,
        kind: Moves,
        rng: &mut StdRng,
    ) -> Self {
        let (committee, last_day) = (Arc::new(town.committee.clone()), midnights.len() as u64 - 2);
        let (midnight, end) = (|day: u64| midnights[day as usize], midnights[midnights.len() - 1] + 1);
        let mut readings = vec![Reading { day: FIRST_DAY, at: midnight(FIRST_DAY), is_move: true }];
        let (mut devices, mut vacancies) = (vec![Device::new(&committee, meter, meter, 0..end)], Vec::new());
        let mut arrivals = vec![0];
        loop {
            let (opened, device) = (readings.last().unwrap().day, devices.last_mut().unwrap());
            let day =
                Some(opened + rng.random_range(6..22)).filter(|day| day + 6 <= last_day).unwrap_or(last_day);
            let mut vacate = |from: Interval, until: Interval, rng: &mut StdRng| {
                amendments.entry(from).or_default().0.push(meter);
                amendments.entry(until).or_default().1.push((meter, device.keys));
                device.faults.extend(
                    rng.random_bool(0.5).then_some(((from + 1) * TICKS..until * TICKS, Fault::Blackout)),
                );
                vacancies.push(from..until);
            };
            if kind == Moves::Orderly && rng.random_bool(0.3) {
                let from = rng.random_range(midnight(opened + 1)..midnight(day - 2));
                vacate(from, rng.random_range(from + 2..midnight(day - 1)), rng);
            }
            let (is_move, is_swap) = [(true, false), (false, true), (true, true)][rng.random_range(0..3)];
            if day == last_day {
                readings.push(Reading { day, at: midnight(day), is_move: true });
                break;
            }
            let at = if is_swap { rng.random_range(midnight(day)..midnight(day + 1)) } else { midnight(day) };
            if kind == Moves::Awkward && !is_swap && rng.random_bool(0.6) {
                let from = rng.random_range(midnight(day - 2)..at);
                vacate(from, rng.random_range(at + 1..midnight(day + 3)), rng);
            }
            if kind == Moves::Unplugged && !is_swap {
                let from = rng.random_range(midnight(day - 2)..at);
                let until = rng.random_range(at + 1..midnight(day + 2));
                device.faults.push((from * TICKS..until * TICKS, Fault::Blackout));
            }
            if is_swap {
                let (keys, mut runs_from) = (device.keys + 1000, at);
                if kind == Moves::PutOff && rng.random_bool(0.8) {
                    let planned_day =
                        if rng.random_bool(0.5) { opened } else { rng.random_range(opened..day) };
                    let earliest = midnight(planned_day).max(readings.last().unwrap().at + 1);
                    let planned = rng.random_range(earliest..=midnight(planned_day + 1)).min(at - 2);
                    let undone =
                        rng.random_range(planned + 1..at.min(midnight((planned_day + 3).min(last_day))));
                    amendments.entry(planned).or_default().1.push((meter, keys));
                    amendments.entry(undone).or_default().1.push((meter, device.keys));
                    runs_from = if rng.random_bool(0.5) { planned } else { at };
                }
                arrivals.push(at);
                device.fitted.end = at + 1;
                amendments.entry(at).or_default().1.push((meter, keys));
                devices.push(Device::new(&committee, meter, keys, runs_from..end));
            }
            readings.push(Reading { day, at, is_move });
        }
        let (mut wh, mut watts) = (vec![[0; 2]], [0; 2]);
        for at in 0..end {
            if at == 0 || readings.iter().any(|it| it.at == at && it.is_move) {
                watts = [[120, 900, 6000][rng.random_range(0..3)], [0, 0, 600][rng.random_range(0..3)]];
            }
            let minutes = (committee.schedule().interval_ms / 60_000) as i64;
            let is_home = i64::from(!vacancies.iter().any(|it| it.contains(&at)));
            let moved = watts.map(|watts| is_home * rng.random_range(0..=2 * watts * minutes / 60));
            wh.push([0, 1].map(|flow| wh[at as usize][flow] + moved[flow]));
        }
        Self { meter, wh, devices, arrivals, readings, vacancies }
    }

    fn kwh(&self, at: Interval) -> [i64; 2] {
        self.wh[at as usize].map(|wh| wh / 1000)
    }

    /// The readings from each household's coming to its going.
    fn households(&self) -> Vec<&[Reading]> {
        let moves = Vec::from_iter((0..self.readings.len()).filter(|&at| self.readings[at].is_move));
        moves.windows(2).map(|at| &self.readings[at[0]..=at[1]]).collect()
    }

    fn rows(&self, readings: &[Reading]) -> String {
        let cells = |it: Reading| format!("{},{},{}", date(it.day), self.kwh(it.at)[0], self.kwh(it.at)[1]);
        readings.windows(2).map(|it| format!("{},{},{}\n", self.meter, cells(it[0]), cells(it[1]))).collect()
    }
}

fn record_moves(town: &Town, homes: &[Home]) {
    let mut moves = String::from("meter,day\n");
    for home in homes {
        moves.extend(home.households()[1..].iter().map(|it| format!("{},{}\n", home.meter, date(it[0].day))));
    }
    town.write("moves.csv", &moves);
    town.run(0, "moves moves.csv");
}

struct Life {
    town: Town,
    homes: Vec<Home>,
    /// The first day of each period, and the one after the last.
    bounds: Vec<u64>,
    midnights: Vec<Interval>,
}

impl Life {
    fn new(seed: u64, minutes: u64, kind: Moves) -> Self {
        let (rng, count) = (&mut StdRng::seed_from_u64(seed), (6 * minutes).min(40));
        let meters = Vec::from_iter((0..count).map(|meter| ("Harbour", meter)));
        let town = Town::with_interval(minutes * 60_000, &std::env::temp_dir(), None, &meters);
        let mut bounds = vec![FIRST_DAY];
        (0..4).for_each(|at| bounds.push(bounds[at] + rng.random_range(7..19)));
        let second = |day| date(day).in_tz("Europe/Brussels").unwrap().timestamp().as_second() as u64;
        let midnights =
            Vec::from_iter((0..=bounds[4] + 1).map(|day| (second(day) - second(0)) / 60 / minutes));
        let mut amendments = Amendments::new();
        let mut homes =
            Vec::from_iter((0..count).map(|it| Home::new(it, &town, &midnights, &mut amendments, kind, rng)));

        let (office, mut lived) = (town.open_office(), 0);
        let in_time = if kind == Moves::Awkward { homes.len() / 3 } else { homes.len() };
        record_moves(&town, &homes[..in_time]);
        for days in bounds.windows(2) {
            let bands = if rng.random_bool(0.5) { FLAT } else { NIGHT_AND_DAY };
            town.calendar(&date(days[0]).to_string(), &date(days[1] - 1).to_string(), bands);
            let call = midnights[days[1] as usize + 1];
            amendments
                .range(lived..=call)
                .for_each(|(&from, (remove, rekey))| town.amend(from, remove, rekey));
            homes.par_iter_mut().for_each(|Home { devices, arrivals, wh, .. }| {
                for (device, &arrival) in devices.iter_mut().zip(&*arrivals) {
                    (lived..=call).for_each(|at| device.pass(at, wh[at.max(arrival) as usize]));
                }
            });
            town.await_office();
            // A meter that was off at a call, or out of the roster, has two periods to answer for.
            for salt in call..=call + u64::from(matches!(kind, Moves::Unplugged | Moves::PutOff)) {
                let all = homes.iter_mut().flat_map(|it| it.devices.iter_mut().zip(&it.arrivals));
                let fitted = all.filter(|(it, arrival)| (**arrival..it.fitted.end).contains(&call));
                hold_sessions(&town, &office, fitted.map(|it| it.0).collect(), salt);
            }
            lived = call + 1;
        }
        record_moves(&town, &homes[in_time..]);
        town.write("tariff.toml", "currency = 'EUR'\nimport = { '*' = 0.3 }\nexport = { '*' = 0.05 }");
        Self { town, homes, bounds, midnights }
    }

    /// Records the displays of some households, by their number in the home, and returns what is wrong then.
    fn audit(&self, is_read: fn(usize) -> bool, seen: &mut BTreeSet<String>) -> Vec<String> {
        let mut rows = format!("{}\n", crate::displays::HEADER);
        for home in &self.homes {
            rows.extend((0..).zip(home.households()).filter(|it| is_read(it.0)).map(|it| home.rows(it.1)));
        }
        self.town.write("displays.csv", &rows);
        self.town.run(0, "displays displays.csv");
        let of_period =
            |day: &u64| self.town.json(0, &format!("invoices --tariff tariff.toml --period {}", date(*day)));
        let with_invoice =
            |bill: serde_json::Value| (serde_json::from_value::<Invoice>(bill.clone()).unwrap(), bill);
        let (all, mut faults) =
            (Vec::from_iter(self.bounds[..4].iter().flat_map(of_period).map(with_invoice)), Vec::new());
        seen.extend(
            all.iter().map(|(_, it)| format!("{} {}", it["basis"], it["shared_by"]).replace('"', "")),
        );
        seen.extend(all.iter().filter(|(_, it)| !it["gap_kwh"].is_null()).map(|_| "gap".into()));
        let carrying = all.iter().filter(|(_, it)| !it["carried_intervals"].is_null());
        seen.extend(carrying.map(|(_, it)| format!("carried {}", it["shared_by"]).replace('"', "")));
        for home in &self.homes {
            let own = || all.iter().filter(|(it, _)| it.meter == home.meter);
            let mut demand =
                |holds: bool, what: String| {
                    let bills = String::from_iter(own().map(|(it, bill)| {
                        format!(
                            "\n  {} to {}: {:?} {} {}",
                            it.first_day,
                            it.last_day,
                            kwh(it),
                            bill["basis"],
                            bill["display"]
                        )
                    }));
                    let Home { meter, readings, vacancies, .. } = home;
                    faults.extend((!holds).then(|| {
                        format!("meter {meter}: {what}\n  {readings:?}, vacant {vacancies:?}{bills}")
                    }));
                };
            for day in FIRST_DAY..self.bounds[4] {
                let (from, until) = (self.midnights[day as usize], self.midnights[day as usize + 1]);
                let is_vacant = home.vacancies.iter().any(|it| it.start <= from && until <= it.end);
                let count = own().filter(|(it, _)| (it.first_day..=it.last_day).contains(&date(day))).count();
                demand(count == 1 || (count == 0 && is_vacant), format!("day {day} is on {count} invoices"));
            }
            for Reading { day, at, .. } in home.readings.iter().filter(|it| it.is_move) {
                let is_cut = own().all(|(it, _)| date(*day) <= it.first_day || it.last_day < date(*day));
                demand(is_cut, format!("an invoice spans the move of day {day}"));
                let vacancy = home.vacancies.iter().find(|it| it.contains(at));
                seen.extend(vacancy.map(|_| "move in a vacancy".into()));
            }
            for (invoice, _) in own().filter(|(it, _)| !it.estimated) {
                let at = |day: Date| home.kwh(self.midnights[(day - date(0)).get_days() as usize]);
                let (from, until) = (at(invoice.first_day), at(invoice.last_day + 1.day()));
                let is_true = (0..2).all(|flow| kwh(invoice)[flow].abs_diff(until[flow] - from[flow]) <= 2);
                demand(is_true, format!("the invoice from {} is called exact", invoice.first_day));
            }
            // Whichever displays are read, the periods' runs together bill one device's statements once.
            let is_stated = |(it, bill): &(Invoice, serde_json::Value)| {
                ["statement", "spread", "apportioned"].contains(&bill["basis"].as_str().unwrap())
                    && it.lines.iter().all(|line| line.estimated.is_none())
            };
            if home.devices.len() == 1 && home.vacancies.is_empty() && own().all(is_stated) {
                let [from, until] = [0, 4].map(|at| home.kwh(self.midnights[self.bounds[at] as usize]));
                for flow in 0..2 {
                    let (billed, used) =
                        (own().map(|(it, _)| kwh(it)[flow]).sum::<i64>(), until[flow] - from[flow]);
                    let is_whole = billed.abs_diff(used) <= own().count() as u64 + 1;
                    demand(is_whole, format!("in all, {billed} kWh are billed for {used}"));
                }
            }
            for (_, readings) in (0..).zip(home.households()).filter(|it| is_read(it.0)) {
                let (came, went) = (readings[0], readings[readings.len() - 1]);
                let theirs =
                    || own().filter(|(it, _)| (date(came.day)..date(went.day)).contains(&it.last_day));
                let is_used = theirs().all(|(_, it)| it["display"].is_null() || it["display"] == "settled");
                demand(is_used, format!("a true display from day {} is not used", came.day));
                for flow in 0..2 {
                    let (billed, used) = (
                        theirs().map(|(it, _)| kwh(it)[flow]).sum::<i64>(),
                        home.kwh(went.at)[flow] - home.kwh(came.at)[flow],
                    );
                    let rounding = (theirs().count() + readings.len()) as u64 + 2;
                    demand(
                        billed.abs_diff(used) <= rounding,
                        format!("from day {}, {billed} kWh are billed for {used}", came.day),
                    );
                }
            }
        }
        faults
    }
}

fn kwh(invoice: &Invoice) -> [i64; 2] {
    [Flow::Import, Flow::Export]
        .map(|flow| invoice.lines.iter().filter(|it| it.flow == flow).map(|it| it.kwh as i64).sum())
}

/// Returns each basis that was seen, with what the statement was shared by.
pub fn play(seeds: Range<u64>, kind: Moves) -> BTreeSet<String> {
    let (mut seen, mut failed) = (BTreeSet::new(), BTreeSet::new());
    for seed in seeds {
        let life = Life::new(seed, [1, 3, 5, 10, 15, 30, 60][seed as usize % 7], kind);
        let rounds: [fn(usize) -> bool; 3] = [|_| false, |household| household % 2 == 1, |_| true];
        for (round, is_read) in rounds.into_iter().enumerate() {
            for fault in life.audit(is_read, &mut seen).iter().take(3) {
                println!("seed {seed}, round {round}, periods {:?}, {fault}", life.bounds);
                failed.insert(seed);
            }
        }
    }
    assert_eq!(failed, BTreeSet::new(), "these seeds fail");
    seen
}

#[test]
fn each_household_pays_for_what_its_display_moved_at_each_length_of_interval() {
    let seen = play(0..7, Moves::Orderly);
    for kind in
        ["statement null", "partial null", "display null", "apportioned enrolment", "apportioned display"]
    {
        assert!(seen.contains(kind), "no invoice is of the kind {kind}");
    }
}

#[test]
fn each_household_pays_for_what_its_display_moved_though_the_reader_is_off_at_each_move() {
    assert!(play(4..7, Moves::Unplugged).contains("gap"));
}

#[test]
fn each_household_pays_for_what_its_display_moved_though_swaps_are_put_off() {
    assert!(play(4..7, Moves::PutOff).contains("partial null"));
}

#[test]
#[ignore = "by hand: a town takes some seconds; GRIDSUM_SEEDS=100..200 chooses them"]
fn the_same_for_many_more_households() {
    let seeds = std::env::var("GRIDSUM_SEEDS").unwrap_or("100..200".into());
    let (from, until) = seeds.split_once("..").unwrap();
    for kind in [Moves::Awkward, Moves::Orderly, Moves::Unplugged, Moves::PutOff] {
        play(from.parse().unwrap()..until.parse().unwrap(), kind);
    }
}
