//! Honest towns in which everything happens at once, billed against their true energy.

use crate::homes::{reading, statement};
use crate::random_households::{self, Moves};
use crate::town;
use crate::town::NIGHT_AND_DAY;
use gridsum_billing::invoice::Invoice;
use gridsum_protocol::billing::{Statement, Stay};
use gridsum_protocol::{Interval, MeterId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;

const METERS: MeterId = 150;

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Plain,
    Silent,
    /// A new household comes on this day.
    Move(u8),
    OtherDistrict,
    NewDevice,
    /// It has no samples for four days from this interval on.
    Gap(Interval),
}

#[test]
fn each_figure_of_a_random_town_is_right_or_marked_and_nobody_is_accused() {
    (0..4).for_each(play);
}

#[test]
fn each_household_pays_for_its_own_though_moves_lie_in_vacancies_and_blank_stays_are_carried() {
    let seen = random_households::play(0..7, Moves::Awkward);
    for kind in ["move in a vacancy", "carried null", "carried display"] {
        assert!(seen.contains(kind), "no town has the kind {kind}");
    }
}

fn play(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut town = town(None, &[("Harbour", 0..90), ("Quay", 90..METERS)]);
    let calendar = town.calendar("2025-10-20", "2025-11-02", NIGHT_AND_DAY);
    let fates = Vec::from_iter((0..METERS).map(|meter| match rng.random_range(0..30) {
        0 => Fate::Silent,
        1 | 2 => Fate::Move(rng.random_range(1..14)),
        3..6 if meter < 90 => Fate::OtherDistrict,
        6 => Fate::NewDevice,
        7 => Fate::Gap(rng.random_range(0..900)),
        _ => Fate::Plain,
    }));
    let with = |fate| Vec::from_iter((0..METERS).filter(|&meter| fates[meter as usize] == fate));
    let (replaced, switched, end) =
        (rng.random_range(100..600), rng.random_range(700..1300), calendar.period().end);
    let is_in_gap = |meter: MeterId, at| matches!(fates[meter as usize], Fate::Gap(from) if (from..from + 384).contains(&at));
    let is_late = |meter: MeterId, at: Interval| (meter * 31 + at * 17 + seed).is_multiple_of(211);
    let counted = |meter, at| (!is_in_gap(meter, at) && !is_late(meter, at)).then(|| reading(meter, at));
    town.amend(replaced, &[], &Vec::from_iter(with(Fate::NewDevice).iter().map(|&it| (it, it + 1000))));
    town.publish(switched, counted);
    town.enrol(switched, "Quay", &with(Fate::OtherDistrict));
    town.publish(end, counted);

    let (office, mut moves, mut requests) = (town.open_office(), "meter,day\n".to_owned(), Vec::new());
    for (meter, &fate) in (0..).zip(&fates) {
        let state = |from_day, until_day, wh: &dyn Fn(Interval) -> i64| {
            statement(&calendar, meter, Stay { from_day, until_day }, wh)
        };
        let truth = |at| reading(meter, at);
        if let Fate::Move(day) = fate {
            moves += &format!("{meter},{}\n", jiff::civil::date(2025, 10, 20) + jiff::Span::new().days(day));
        }
        match fate {
            Fate::Silent => {}
            Fate::Move(7) => {
                requests.extend([state(0, 7, &truth), state(7, 14, &truth)].map(|it| town.seal(it)))
            }
            Fate::NewDevice => {
                let part = state(0, 14, &|at| if at < replaced { 0 } else { truth(at) });
                requests.push(town.seal_as(meter + 1000, Statement { unmetered: replaced as u16, ..part }));
            }
            Fate::Gap(from) => {
                let mean = (from..from + 384).map(truth).sum::<i64>() / 384;
                let mut it = state(0, 14, &|at| if is_in_gap(meter, at) { mean } else { truth(at) });
                (from..from + 384).for_each(|at| it.spread[calendar.band(at).unwrap()] += 1);
                requests.push(town.seal(it));
            }
            _ => requests.push(town.seal(state(0, 14, &truth))),
        }
    }
    assert!(
        requests.iter().zip(town.post(&office, &requests)).all(|(it, answer)| town.is_receipt(it, &answer))
    );
    town.write("moves.csv", &moves);
    town.run(0, "moves moves.csv");

    town.write(
        "tariff.toml",
        "currency = 'EUR'\nimport = { night = 0.1, day = 0.3 }\nexport = { '*' = 0.05 }",
    );
    let mut days = vec![0; fates.len()];
    for bill in town.json(0, "invoices --tariff tariff.toml") {
        let invoice: Invoice = serde_json::from_value(bill).unwrap();
        let Invoice { meter, stay, estimated, .. } = invoice;
        days[meter as usize] += stay.until_day - stay.from_day;
        let is_exact = matches!(fates[meter as usize], Fate::Plain | Fate::OtherDistrict | Fate::Move(7));
        assert_eq!(estimated, !is_exact, "seed {seed}, meter {meter}");
        let truth = statement(&calendar, meter, stay, |at| reading(meter, at));
        assert!(estimated || invoice.check(&truth, &calendar).is_empty(), "seed {seed}, meter {meter}");
    }
    assert!(days.iter().all(|&days| days == 14), "seed {seed}");

    let (series, mut sums) =
        (town.command("series").output().unwrap().stdout, BTreeMap::<String, i64>::new());
    for row in csv::Reader::from_reader(&series[..]).deserialize::<BTreeMap<String, String>>() {
        let row = row.unwrap();
        let number = |column: &str| row[column].parse::<i64>().unwrap();
        let at = number("interval") as Interval;
        let is_in_quay =
            |meter| meter >= 90 || (at >= switched && fates[meter as usize] == Fate::OtherDistrict);
        let here = (0..METERS).filter(|&meter| is_in_quay(meter) == (row["district"] == "Quay"));
        let error_wh = number("final_wh") - here.map(|meter| reading(meter, at)).sum::<i64>();
        assert!(error_wh.abs() <= if row["basis"] == "signed" { 0 } else { 5000 }, "seed {seed}: {row:?}");
        *sums.entry(row["district"].clone()).or_default() += number("final_wh") + number("residual_wh");
    }
    for balance in town.json(0, "reconcile").iter().filter(|it| it["band"].is_null()) {
        let billed = ["stated_wh", "estimated_wh", "carried_wh"].map(|it| balance[it].as_i64().unwrap());
        let error_wh = sums[balance["district"].as_str().unwrap()] - billed.iter().sum::<i64>();
        assert!(error_wh.abs() <= 1, "seed {seed}: {balance}");
    }
}
