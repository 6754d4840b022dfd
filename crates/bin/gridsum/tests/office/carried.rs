//! Blank stays, and the later statements that carry their energy.

use crate::homes::{WEEK, statement};
use crate::town;
use crate::town::{NIGHT_AND_DAY, Office, Town, exchange_secret};
use gridsum_billing::invoice::Invoice;
use gridsum_protocol::billing::{Calendar, Enquiry, Figure, Request, Response, Statement};
use gridsum_protocol::{Interval, MeterId};

on_both!(
    energy_that_is_carried_is_billed_once_and_on_its_own_days,
    a_call_says_since_when_the_first_stays_household_has_lived_there,
    a_blank_stay_gets_its_share_however_short_the_next_is,
    time_before_a_meter_was_enrolled_takes_no_share_of_its_next_statement,
    time_on_a_test_bench_takes_no_share_of_the_next_statement
);

const DAYS: [(&str, &str); 4] = [
    ("2025-10-27", "2025-11-02"),
    ("2025-11-03", "2025-11-09"),
    ("2025-11-10", "2025-11-16"),
    ("2025-11-17", "2025-11-23"),
];

fn blank(calendar: &Calendar, meter: MeterId, carried: u32) -> Statement {
    Statement { import: Vec::new(), export: Vec::new(), ..stated(calendar, meter, 0, carried) }
}

fn stated(calendar: &Calendar, meter: MeterId, wh: i64, carried: u32) -> Statement {
    Statement { carried, ..statement(calendar, meter, WEEK, |_| wh) }
}

/// A meter's invoice for a week, with its basis and its import.
fn billed(town: &Town, meter: MeterId, week: usize) -> (Invoice, String, u64) {
    let bill = town
        .json(
            0,
            &format!(
                "invoices --tariff tariff.toml --meter {meter} --every-household --period {}",
                DAYS[week].0
            ),
        )
        .remove(0);
    let (basis, invoice) =
        (bill["basis"].as_str().unwrap().into(), serde_json::from_value::<Invoice>(bill).unwrap());
    let kwh = invoice.lines.iter().map(|line| line.kwh).sum();
    (invoice, basis, kwh)
}

fn energy_that_is_carried_is_billed_once_and_on_its_own_days(database: Option<String>) {
    let town = town(database, &[("Harbour", 1..7)]);
    let [a, b, c, d] = DAYS.map(|(first, last)| town.calendar(first, last, NIGHT_AND_DAY));
    town.amend(c.first, &[], &[(4, 1004)]);
    town.write(
        "tariff.toml",
        "currency = 'EUR'\nimport = { night = 0.1, day = 0.3 }\nexport = { '*' = 0.05 }",
    );
    let office = town.open_office();
    let weeks = |meter| {
        [0, 1, 2, 3].map(|week| billed(&town, meter, week)).map(|(_, basis, kwh)| format!("{basis} {kwh}"))
    };
    town.send(&office, (1..7).map(|meter| stated(&a, meter, 1000, 0)));
    town.send(&office, [1, 2, 4, 5, 6].map(|meter| blank(&b, meter, 0)));
    assert_eq!(weeks(1)[1], "history 672");

    let carrying = stated(&c, 1, 6000, 672);
    town.send(&office, [carrying.clone(), stated(&d, 1, 1000, 0)]);
    assert_eq!(weeks(1), ["statement 672", "apportioned 2016", "apportioned 2016", "statement 672"]);
    let (mut invoice, ..) = billed(&town, 1, 2);
    assert_eq!(invoice.check(&carrying, &c), []);
    invoice.estimated = false;
    assert_ne!(invoice.check(&carrying, &c), []);
    // The whole of the statement on one invoice would bill the blank week twice.
    assert_ne!(billed(&town, 1, 2).0.check(&Statement { carried: 0, ..carrying }, &c), []);

    // Two blanks in a row, whose energy together is more than the class allows in one week.
    town.send(&office, [blank(&c, 2, 672), stated(&d, 2, 60_001, 1344)]);
    assert_eq!(weeks(2)[1..], ["apportioned 13440", "apportioned 13440", "apportioned 13440"]);

    // The blank is lost, and comes back. Until then its week is estimated, and no other is billed its energy.
    town.send(&office, [stated(&c, 3, 6000, 672)]);
    assert!(weeks(3)[1].starts_with("history") && weeks(3)[2] == "apportioned 2016");
    town.send(&office, [blank(&b, 3, 0)]);
    assert_eq!(weeks(3)[1], "apportioned 2016");

    // A new key may not state the past, nor may a statement that carries other intervals, or none.
    let request = town.seal_as(1004, stated(&c, 4, 6000, 672));
    assert!(town.is_receipt(&request, &town.post(&office, std::slice::from_ref(&request))[0]));
    town.send(&office, [stated(&c, 5, 6000, 671), stated(&c, 6, 6000, 0)]);
    assert_eq!([4, 5, 6].map(|meter| billed(&town, meter, 1).1), ["history"; 3]);
    assert_eq!(weeks(6)[2], "statement 4032");

    let (_, summary) = town.run(0, &format!("invoices --tariff tariff.toml --period {}", DAYS[3].0));
    assert!(summary.contains("1 invoice(s) share their statement with blank stays before"), "{summary}");
    let export = town.run(0, &format!("export --period {}", DAYS[1].0)).0;
    assert!(
        export.contains("1,Harbour,2025-11-03,2025-11-09,true,apportioned,import,night+day,2016"),
        "{export}"
    );
}

/// The home takes five times as much in its blank week, so its two shares are far from what was counted.
#[test]
fn a_share_of_carried_energy_accuses_no_district() {
    let town = town(None, &[("Harbour", 1..61)]);
    let [a, b] = [0, 1].map(|week| town.calendar(DAYS[week].0, DAYS[week].1, NIGHT_AND_DAY));
    town.publish(b.period().end, |meter, at| (meter > 1 || at >= b.first).then_some(1000));
    let office = town.open_office();
    town.send(&office, (2..61).flat_map(|meter| [&a, &b].map(|week| stated(week, meter, 1000, 0))));
    town.send(&office, [blank(&a, 1, 0), stated(&b, 1, 6000, 672)]);
    for (day, _) in &DAYS[..2] {
        let rows = town.command(&format!("reconcile --csv --period {day}")).output().unwrap().stdout;
        let rows = String::from_utf8(rows).unwrap();
        assert!(rows.lines().count() == 4 && !rows.contains("under_"), "{rows}");
    }
}

/// Three weeks are blank. Half the homes use energy only in the first, on five days, and the rest only in the fourth.
#[test]
fn a_share_that_is_a_quarter_of_what_was_counted_accuses_no_district() {
    let town = town(None, &[("Harbour", 1..51), ("Hill", 51..101)]);
    let weeks = DAYS.map(|(first, last)| town.calendar(first, last, NIGHT_AND_DAY));
    let (first, last) = (weeks[0].first..weeks[0].midnight(5), weeks[3].period());
    town.publish(last.end, |meter, at| match meter < 51 {
        true => Some(if first.contains(&at) { 1400 } else { 0 }),
        false => Some(if last.contains(&at) { 1000 } else { 0 }),
    });
    let office = town.open_office();
    for (week, carried) in weeks[..3].iter().zip([0, 672, 1344]) {
        town.send(&office, (1..101).map(|meter| blank(week, meter, carried)));
    }
    town.send(&office, (1..101).map(|meter| stated(&weeks[3], meter, 1000, 2016)));
    let rows = [3, 0].map(|week| {
        let rows = town.command(&format!("reconcile --csv --period {}", DAYS[week].0)).output().unwrap();
        String::from_utf8(rows.stdout).unwrap()
    });
    assert!(rows.iter().all(|it| it.lines().count() == 7 && !it.contains("under_")), "{}", rows.concat());
}

fn a_call_says_since_when_the_first_stays_household_has_lived_there(database: Option<String>) {
    let town = town(database, &[("Harbour", 1..9)]);
    let before = town.calendar("2025-10-27", "2025-11-02", NIGHT_AND_DAY);
    let now = town.calendar("2025-11-03", "2025-11-23", NIGHT_AND_DAY);
    let office = town.open_office();
    let moves = "2,2025-01-01\n3,2025-10-31\n4,2025-11-03\n5,2025-11-05\n5,2025-11-13\n6,2025-11-13\n7,2025-11-22\n8,2025-11-24";
    town.write("moves.csv", &format!("meter,day\n{moves}\n"));
    town.run(0, "moves moves.csv");
    let expected = [0, before.first, before.midnight(4), now.first, now.midnight(2), 0, now.midnight(19), 0];
    assert_eq!(Vec::from_iter((1..9).map(|meter| household_from(&town, &office, meter, &now))), expected);
}

/// Meter 1 knows only 30 intervals of its second week, and meter 2 is removed after as many. Meter 3 states too much.
fn a_blank_stay_gets_its_share_however_short_the_next_is(database: Option<String>) {
    let town = town(database, &[("Harbour", 1..54)]);
    let [a, b] = [0, 1].map(|week| town.calendar(DAYS[week].0, DAYS[week].1, NIGHT_AND_DAY));
    town.amend(b.first + 30, &[2], &[]);
    town.write("tariff.toml", "currency = 'EUR'\nimport = { '*' = 0.3 }\nexport = { '*' = 0.05 }");
    let office = town.open_office();
    town.send(&office, (1..4).map(|meter| blank(&a, meter, 0)));
    let night =
        |it: Statement| Statement { import: vec![Figure { bands: 1, kwh: 30_000 }, it.import[1]], ..it };
    let short = Statement { unmetered: 642, ..stated(&b, 1, 2000, 672) };
    town.send(&office, [short, stated(&b, 2, 2000, 672), night(stated(&b, 3, 0, 672))]);
    town.send(&office, (4..54).flat_map(|meter| [&a, &b].map(|week| stated(week, meter, 100, 0))));
    let first =
        [1, 2, 3].map(|meter| billed(&town, meter, 0)).map(|(_, basis, kwh)| format!("{basis} {kwh}"));
    // The estimate is the mean of those two, of which the larger counts as the other, and of 50 homes with 67 kWh.
    assert_eq!(first, ["apportioned 1286", "apportioned 672", "peers 91"]);
}

/// A meter was tried on a bench before the first week, and lay on a shelf until it was fitted for that week's last day.
/// Were the week carried, the shelf would get nearly half of what the home used, and nobody would be billed for it.
fn time_before_a_meter_was_enrolled_takes_no_share_of_its_next_statement(database: Option<String>) {
    let mut town = town(database, &[("Harbour", 1..2)]);
    let [a, b] = [0, 1].map(|week| town.calendar(DAYS[week].0, DAYS[week].1, NIGHT_AND_DAY));
    town.enrol(a.midnight(6), "Harbour", &[2, 3, 4]);
    // A change of district does not interrupt an enrolment.
    town.enrol(b.first + 50, "Hill", &[1]);
    town.write("tariff.toml", "currency = 'EUR'\nimport = { '*' = 0.3 }\nexport = { '*' = 0.05 }");
    let office = town.open_office();
    // Meter 3 was fitted four days before it was enrolled. The office lacks the blank of meter 4.
    let shelved = Statement { spread: vec![216, 360], ..blank(&a, 2, 0) };
    town.send(&office, [shelved, Statement { unmetered: 192, ..blank(&a, 3, 0) }]);
    let from = [1, 2, 3, 4].map(|meter| household_from(&town, &office, meter, &b));
    let (wh, carried) = if from[1] <= a.first { (8000 / 7, 672) } else { (1000, 0) };
    town.send(&office, [stated(&b, 2, wh, carried)]);
    let (_, basis, kwh) = billed(&town, 2, 1);
    assert_eq!((&*basis, kwh), ("statement", 672));
    assert_eq!(from, [0, a.midnight(5), a.midnight(5), a.midnight(5)]);
}

/// Both meters ran for four days before they were enrolled and fitted, and then for the week's last day. Meter 2 lay
/// on a shelf meanwhile, and meter 3 was on a test bench, which gave it samples. The homes take 96 kWh a day.
fn time_on_a_test_bench_takes_no_share_of_the_next_statement(database: Option<String>) {
    let mut town = town(database, &[("Harbour", 1..2)]);
    let [a, b] = [0, 1].map(|week| town.calendar(DAYS[week].0, DAYS[week].1, NIGHT_AND_DAY));
    town.enrol(a.midnight(6), "Harbour", &[2, 3]);
    town.write("tariff.toml", "currency = 'EUR'\nimport = { '*' = 0.3 }\nexport = { '*' = 0.05 }");
    let office = town.open_office();
    let [shelved, benched] = [(2, vec![144, 240]), (3, vec![3, 5])].map(|(meter, spread)| {
        town.send(&office, [Statement { unmetered: 192, spread, ..blank(&a, meter, 0) }]);
        let is_carried = household_from(&town, &office, meter, &b) <= a.midnight(2);
        let (wh, carried) = if is_carried { (8000 / 7, 480) } else { (1000, 0) };
        town.send(&office, [stated(&b, meter, wh, carried)]);
        [0, 1].map(|week| billed(&town, meter, week).2).iter().sum::<u64>()
    });
    assert!(shelved >= 672);
    assert!(benched >= 672, "{benched} kWh");
}

/// The same, but the meter was on the bench for one day only. The home takes 768 kWh in its eight days.
///
/// Pins a limit: journal/bugs/bug-last-bench-day-takes-share.md.
#[test]
fn a_last_day_on_a_test_bench_takes_one_days_share_of_the_next_statement_until_the_display_is_read() {
    let mut town = town(None, &[("Harbour", 1..2)]);
    let [a, b] = [0, 1].map(|week| town.calendar(DAYS[week].0, DAYS[week].1, NIGHT_AND_DAY));
    town.enrol(a.midnight(6), "Harbour", &[2]);
    town.write("tariff.toml", "currency = 'EUR'\nimport = { '*' = 0.3 }\nexport = { '*' = 0.05 }");
    let office = town.open_office();
    town.send(&office, [Statement { unmetered: 480, ..blank(&a, 2, 0) }]);
    assert_eq!(household_from(&town, &office, 2, &b), a.midnight(5));
    town.send(&office, [stated(&b, 2, 8000 / 7, 192)]);
    let kwh = || {
        let both = [0, 1].map(|week| billed(&town, 2, week));
        assert!(both.iter().all(|it| it.0.estimated));
        both[0].2 + both[1].2
    };
    assert_eq!(kwh(), 768 - 768 / 9);
    town.write("displays.csv", &format!("{}\n2,2025-11-02,0,0,2025-11-10,768,0", crate::displays::HEADER));
    town.run(0, "displays displays.csv");
    assert_eq!(kwh(), 768);
}

fn household_from(town: &Town, office: &Office, meter: MeterId, due: &Calendar) -> Interval {
    let enquiry = Enquiry { meter, from: due.first, oldest_held: u64::MAX, nonce: [7; 16] };
    let Response::Call(sealed) = town.post(office, &[Request::Enquiry(enquiry)]).remove(0) else {
        panic!("it is not called");
    };
    sealed.open(&exchange_secret(meter)).unwrap().call.household_from
}
