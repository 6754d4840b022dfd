//! Figures that people read from displays, and the estimates that they settle.

use crate::homes::{WEEK, statement};
use crate::town;
use crate::town::{NIGHT_AND_DAY, Town};
use gridsum_billing::invoice::Invoice;
use gridsum_billing::unbelieved::{Doubt, Grounds};
use gridsum_protocol::MeterId;
use gridsum_protocol::billing::{Calendar, Statement};

on_both!(
    the_energy_of_a_households_last_stay_is_billed_though_little_of_it_was_timed,
    invoices_after_a_forgotten_fall_stay_marked_though_the_display_is_read
);

pub const HEADER: &str = "meter,opened,opening_import,opening_export,closed,closing_import,closing_export";
const DAYS: [(&str, &str); 3] =
    [("2025-10-27", "2025-11-02"), ("2025-11-03", "2025-11-09"), ("2025-11-10", "2025-11-16")];

fn weeks(town: &Town) -> [Calendar; 3] {
    town.write("tariff.toml", "currency = 'EUR'\nimport = { '*' = 0.3 }\nexport = { '*' = 0.05 }");
    DAYS.map(|(first, last)| town.calendar(first, last, NIGHT_AND_DAY))
}

/// 672 kWh.
fn stated(calendar: &Calendar, meter: MeterId) -> Statement {
    statement(calendar, meter, WEEK, |_| 1000)
}

fn blank(calendar: &Calendar, meter: MeterId) -> Statement {
    Statement { import: Vec::new(), export: Vec::new(), ..stated(calendar, meter) }
}

fn record(town: &Town, code: i32, arguments: &str, rows: &str) -> String {
    town.write("displays.csv", &format!("{HEADER}\n{rows}\n"));
    town.run(code, &format!("displays displays.csv {arguments}")).1
}

/// Each invoice of a week, as its basis, its import and export, and what became of the display's figures.
fn billed(town: &Town, meter: MeterId, week: usize) -> String {
    let describe = |bill: &serde_json::Value| {
        let lines = |flow| bill["lines"].as_array().unwrap().iter().filter(move |it| it["flow"] == flow);
        let [import, export] =
            ["import", "export"].map(|flow| lines(flow).map(|it| it["kwh"].as_u64().unwrap()).sum::<u64>());
        let [basis, display] = ["basis", "display"].map(|name| bill[name].as_str().unwrap_or_default());
        format!("{basis} {import} {export} {display}").trim_end().to_owned()
    };
    let bills = town.json(
        0,
        &format!("invoices --tariff tariff.toml --meter {meter} --every-household --period {}", DAYS[week].0),
    );
    Vec::from_iter(bills.iter().map(describe)).join(", ")
}

/// Meter 1's household moves out after a blank week of 3,360 kWh. Meter 2 is silent for two weeks, and meter 3 for all.
fn the_energy_of_a_households_last_stay_is_billed_though_little_of_it_was_timed(database: Option<String>) {
    let town = town(database, &[("Harbour", 1..60)]);
    let [a, b, c] = weeks(&town);
    town.publish(b.period().end, |_, _| Some(1000));
    let office = town.open_office();
    town.write("moves.csv", "meter,day\n1,2025-11-10\n");
    town.run(0, "moves moves.csv");
    town.send(&office, [stated(&a, 1), blank(&b, 1), stated(&c, 1), stated(&b, 2)]);
    town.send(&office, (4..60).flat_map(|meter| [&a, &b, &c].map(|week| stated(week, meter))));
    let others = || {
        let [series, balances] =
            ["series", "reconcile"].map(|it| town.run(0, &format!("{it} --period {}", DAYS[1].0)));
        (series, balances, billed(&town, 3, 1))
    };
    let before = others();
    assert_eq!(billed(&town, 1, 1), "history 672 0");

    let rows = "1,2025-10-27,10000,50,2025-11-10,14032,62\n2,2025-10-27,0,0,2025-11-17,1673,0";
    record(&town, 0, "", rows);
    let all = || [1, 2].map(|meter| [0, 1, 2].map(|week| billed(&town, meter, week)));
    let settled = [
        ["statement 672 0", "display 3360 12 settled", "statement 672 0"],
        ["display 501 0 settled", "statement 672 0", "display 500 0 settled"],
    ];
    assert_eq!(all(), settled);
    assert!(others() == before);
    let export = town.run(0, &format!("export --period {}", DAYS[1].0)).0;
    assert!(
        export.contains("1,Harbour,2025-11-03,2025-11-09,true,display,import,night+day,3360"),
        "{export}"
    );

    drop(office);
    town.restore(None);
    drop(town.open_office());
    assert_eq!(all(), settled);
    record(&town, 0, "--undo", rows);
    assert_eq!(billed(&town, 1, 1), "history 672 0");
}

/// Both devices are replaced at noon on the second Thursday. Meter 1's new one states its own time, and meter 2's nothing.
#[test]
fn a_swap_is_settled_by_the_old_display_alone() {
    let town = town(None, &[("Harbour", 1..3)]);
    let [a, b, _] = weeks(&town);
    let swap = b.midnight(3) + 48;
    town.amend(swap, &[], &[(1, 101), (2, 102)]);
    let office = town.open_office();
    town.send(&office, [stated(&a, 1), stated(&a, 2)]);
    let new = Statement { unmetered: 336, ..statement(&b, 1, WEEK, |at| if at < swap { 0 } else { 1000 }) };
    let request = [town.seal_as(101, new.clone())];
    assert!(town.is_receipt(&request[0], &town.post(&office, &request)[0]));
    assert_eq!(billed(&town, 1, 1), "partial 672 0");

    record(&town, 0, "", "1,2025-10-27,0,0,2025-11-06,2672,0\n2,2025-10-27,0,0,2025-11-06,2672,0");
    assert_eq!(billed(&town, 1, 1), "partial 2336 0 settled");
    assert_eq!(billed(&town, 2, 1), "display 2000 0 settled, history 336 0");
    let bill =
        town.json(0, &format!("invoices --tariff tariff.toml --meter 1 --period {}", DAYS[1].0)).remove(0);
    assert_eq!(serde_json::from_value::<Invoice>(bill).unwrap().check(&new, &b), []);

    // The new display's figures leave the old one's share as it is, and settle the silent week that follows.
    record(&town, 0, "", "1,2025-11-06,5,0,2025-11-17,441,0");
    assert_eq!(
        [1, 2].map(|week| billed(&town, 1, week)),
        ["partial 2336 0 settled", "display 100 0 settled"]
    );
}

/// The same, but the swaps of the odd meters were first planned for Monday, and put off. The households of meters 3 and 4
/// move on the day of the visit, and the new devices of meters 5 and 6 run for two hours before their keys hold.
#[test]
fn a_swap_that_was_put_off_is_billed_and_settled_like_any_other() {
    let town = town(None, &[("Harbour", 1..7)]);
    let [a, b, _] = weeks(&town);
    let swap = b.midnight(3) + 48;
    town.amend(b.midnight(0) + 24, &[], &[(1, 101), (3, 103), (5, 105)]);
    town.amend(b.midnight(1) + 48, &[], &[(1, 1), (3, 3), (5, 5)]);
    town.amend(swap, &[], &Vec::from_iter((1..7).map(|meter| (meter, 100 + meter))));
    let office = town.open_office();
    town.write("moves.csv", "meter,day\n3,2025-11-06\n4,2025-11-06\n");
    town.run(0, "moves moves.csv");
    town.send(&office, (1..7).map(|meter| stated(&a, meter)));
    for meter in 1..7 {
        let fitted = if meter < 5 { swap } else { swap - 8 };
        let new = statement(&b, meter, WEEK, |at| if at < fitted { 0 } else { 1000 });
        let new = Statement { unmetered: (fitted - b.first) as u16, ..new };
        let request = [town.seal_as(100 + meter, new)];
        assert!(town.is_receipt(&request[0], &town.post(&office, &request)[0]));
    }
    let all = |meters: [MeterId; 3]| meters.map(|meter| billed(&town, meter, 1));
    let estimated = [all([1, 3, 5]), all([2, 4, 6])];

    let rows = |figures| Vec::from_iter((1..7).map(|meter| format!("{meter},{figures}"))).join("\n");
    record(&town, 0, "", &rows("2025-10-27,0,0,2025-11-06,2672,0"));
    assert_eq!(billed(&town, 1, 1), "partial 2336 0 settled");
    assert_eq!(all([1, 3, 5]), all([2, 4, 6]));
    record(&town, 0, "", &rows("2025-11-06,5,0,2025-11-17,441,0"));
    assert_eq!(billed(&town, 1, 2), "display 100 0 settled");
    assert_eq!(all([1, 3, 5]), all([2, 4, 6]));
    assert_eq!(estimated[0], estimated[1]);
}

#[test]
fn figures_that_cannot_be_right_settle_nothing_and_say_why() {
    let town = town(None, &[("Harbour", 1..7)]);
    let [a, ..] = weeks(&town);
    town.send(&town.open_office(), (1..7).map(|meter| stated(&a, meter)));
    let rows = "1,2025-10-20,0,0,2025-11-10,2000,0\n2,2025-10-29,0,0,2025-11-10,2000,0\n\
                3,2025-10-27,0,0,2025-11-10,600,0\n4,2025-10-27,0,0,2025-11-10,30000,0\n5,2025-10-27,0,0,2025-11-10,671,0";
    let said = record(&town, 0, "", rows);
    let warnings = Vec::from_iter(said.lines().filter(|it| it.contains("not used so far")));
    assert!(warnings.len() == 4 && warnings[3].contains("line 5: it is beyond the meter's class"), "{said}");
    let expected = ["days_not_billed", "cuts_statement", "below_statements", "beyond_class"];
    assert_eq!(
        [1, 2, 3, 4].map(|meter| billed(&town, meter, 1)),
        expected.map(|why| format!("history 672 0 {why}"))
    );
    assert_eq!(billed(&town, 5, 1), "display 0 0 settled");
    let said = town.run(0, &format!("invoices --tariff tariff.toml --period {}", DAYS[1].0)).1;
    assert!(
        said.contains("1 invoice(s) are settled") && said.contains("4 invoice(s) have display figures"),
        "{said}"
    );

    for (row, why) in [
        ("6,2025-11-03,0,0,2025-11-08,9,0", "6 days or more"),
        ("6,2025-11-03,0,0,2025-11-03,9,0", "a later day"),
        ("6,2025-11-03,0,0,2025-11-09,9 kWh,0", "is not a number of kWh"),
        ("6,2025-11-03,10.000,0,2025-11-09,12.016,0", "may be in thousands"),
        ("6,2025-11-03,-1,0,2025-11-09,9,0", "is not a number of kWh"),
        ("6,2025-11-03,0,,2025-11-09,9,4", "both figures of export"),
        ("6,2025-11-03,,0,2025-11-09,9,0", "`opening_import` needs a value"),
        ("NULL,2025-11-03,0,0,2025-11-09,9,0", "`meter` needs a value"),
        (
            "6,2025-11-03,99990,0,2025-11-09,9,0",
            "cannot go from 99990 to 9; if it has rolled over, add 100000 ",
        ),
        ("5,2025-11-09,0,0,2025-11-17,9,0", "has other figures"),
        ("7,2025-11-03,0,0,2025-11-09,9,0", "never enrolled"),
    ] {
        let said = record(&town, 1, "", row);
        assert!(said.contains("line 2") && said.contains(why), "{row}: {said}");
    }
    town.execute("UPDATE displays SET import_kwh = 6710 WHERE meter = 5");
    assert!(town.run(3, "export").1.contains("display figures of meter 5 are damaged"));
}

fn send_as(town: &Town, office: &crate::town::Office, keys: MeterId, statement: Statement) {
    let request = [town.seal_as(keys, statement)];
    assert!(town.is_receipt(&request[0], &town.post(office, &request)[0]));
}

/// What a home's check makes of the invoice of the household of a day, once `change` has been at it.
fn doubt(town: &Town, day: &str, of: (&Statement, &Calendar), change: fn(&mut Invoice)) -> Option<Doubt> {
    let bill = town
        .json(0, &format!("invoices --tariff tariff.toml --meter {} --period {day}", of.0.meter))
        .remove(0);
    let mut invoice = serde_json::from_value(bill.clone()).unwrap();
    change(&mut invoice);
    serde_json::from_value::<Grounds>(bill).unwrap().doubt(&invoice, of.0, of.1)
}

/// On the second Friday, a household that takes 12 kWh a day makes way for one that takes 96.
#[test]
fn a_display_decides_each_households_part_of_a_statement_that_covers_a_move() {
    let town = town(None, &[("Harbour", 1..3)]);
    let [a, b, _] = weeks(&town);
    let of = |week: &Calendar| statement(week, 1, WEEK, |at| if at < b.midnight(4) { 125 } else { 1000 });
    town.send(&town.open_office(), [of(&a), of(&b), stated(&a, 2), stated(&b, 2)]);
    town.write("moves.csv", "meter,day\n1,2025-11-07\n");
    town.run(0, "moves moves.csv");
    assert_eq!(billed(&town, 1, 1), "apportioned 192 0, apportioned 144 0");
    record(
        &town,
        0,
        "",
        "1,2025-10-27,0,0,2025-11-07,133,0\n2,2025-10-27,0,0,2025-11-03,900,0\n2,2025-11-03,0,0,2025-11-10,10,0",
    );
    assert_eq!(
        [0, 1].map(|week| billed(&town, 1, week)),
        ["statement 85 0", "apportioned 48 0 settled, apportioned 288 0"]
    );
    assert_eq!(
        [0, 1].map(|week| billed(&town, 2, week)),
        ["above", "below"].map(|it| format!("statement 672 0 {it}_statements"))
    );

    for day in ["2025-11-06", "2025-11-07"] {
        assert_eq!(doubt(&town, day, (&of(&b), &b), |_| ()), Some(Doubt::Shared));
        let beyond_the_statement = |it: &mut Invoice| {
            (it.lines[0].kwh, it.lines[0].amount) = (1000, 300.into());
            it.total = Invoice::sum(&it.lines, &[], 2).unwrap();
        };
        assert_eq!(doubt(&town, day, (&of(&b), &b), beyond_the_statement), None);
    }
}

/// Each is replaced at noon: meter 1 on the second week's last day, and the others on the third's first. By then only
/// meter 3's old device has stated the second week.
#[test]
fn a_swap_on_a_periods_last_or_first_day_bills_each_hour_once() {
    let town = town(None, &[("Harbour", 1..4)]);
    let [a, b, c] = weeks(&town);
    town.amend(c.first - 48, &[], &[(1, 101)]);
    town.amend(c.first + 48, &[], &[(2, 102), (3, 103)]);
    let office = town.open_office();
    town.send(&office, [stated(&a, 1), stated(&a, 2), stated(&a, 3), stated(&b, 3)]);
    send_as(&town, &office, 101, Statement { unmetered: 624, ..blank(&b, 1) });
    let with_carried = |at| if at < c.first + 48 { 2000 } else { 1000 };
    send_as(&town, &office, 101, Statement { carried: 48, ..statement(&c, 1, WEEK, with_carried) });
    for meter in [2, 3] {
        let since_noon = statement(&c, meter, WEEK, |at| if at < c.first + 48 { 0 } else { 1000 });
        send_as(&town, &office, 100 + meter, Statement { unmetered: 48, ..since_noon });
    }
    record(
        &town,
        0,
        "",
        "1,2025-10-27,0,0,2025-11-09,1296,0\n2,2025-10-27,0,0,2025-11-10,1392,0\n3,2025-10-27,0,0,2025-11-10,1392,0",
    );
    assert_eq!(
        [1, 2, 3].map(|meter| [1, 2].map(|week| billed(&town, meter, week))),
        [
            ["partial 672 0 settled", "apportioned 672 0"],
            ["display 672 0 settled", "partial 672 0 settled"],
            ["statement 672 0", "partial 672 0 settled"]
        ]
    );
}

/// A household that takes 12 kWh a day leaves after the second Monday. The next gets a new device at 06:00.
#[test]
fn a_household_has_no_part_in_the_statement_of_a_device_that_came_after_it() {
    let town = town(None, &[("Harbour", 1..3)]);
    let [a, b, _] = weeks(&town);
    let swap = b.midnight(1) + 24;
    town.amend(swap, &[], &[(1, 101), (2, 102)]);
    let office = town.open_office();
    town.send(&office, [statement(&a, 1, WEEK, |_| 125)]);
    let new = |meter| Statement {
        unmetered: 120,
        ..statement(&b, meter, WEEK, |at| if at < swap { 0 } else { 1000 })
    };
    [1, 2].into_iter().for_each(|meter| send_as(&town, &office, 100 + meter, new(meter)));
    town.write("moves.csv", "meter,day\n1,2025-11-04\n2,2025-11-04\n");
    town.run(0, "moves moves.csv");
    assert_eq!(
        [1, 2].map(|meter| billed(&town, meter, 1)),
        ["history 13 0, apportioned 576 0", "unknown 0 0, apportioned 576 0"]
    );
    record(&town, 0, "", "1,2025-10-27,0,0,2025-11-04,97,0");
    assert_eq!(billed(&town, 1, 1), "display 12 0 settled, apportioned 552 0");
    assert_eq!(doubt(&town, "2025-11-04", (&new(1), &b), |_| ()), Some(Doubt::Shared));
}

/// Both homes take nothing, and are out of the roster, from Wednesday to Friday. Only the first is switched off.
#[test]
fn a_vacancy_takes_no_share_of_a_statement_if_the_home_was_off_or_the_display_says_so() {
    let town = town(None, &[("Harbour", 1..4)]);
    let [a, ..] = weeks(&town);
    let vacancy = a.midnight(2)..a.midnight(5);
    town.amend(vacancy.start, &[1, 2], &[]);
    town.amend(vacancy.end, &[], &[(1, 1), (2, 2)]);
    let of = |meter| statement(&a, meter, WEEK, |at| if vacancy.contains(&at) { 0 } else { 1000 });
    let off = Statement { spread: vec![108, 180], ..of(1) };
    town.send(&town.open_office(), [off.clone(), of(2)]);
    assert_eq!([1, 2].map(|meter| billed(&town, meter, 0)), ["apportioned 384 0", "apportioned 219 0"]);
    assert_eq!(doubt(&town, DAYS[0].0, (&off, &a), |_| ()), Some(Doubt::Shared));
    record(&town, 0, "", "1,2025-10-27,0,0,2025-11-03,384,0\n2,2025-10-27,0,0,2025-11-03,384,0");
    assert_eq!(
        [1, 2].map(|meter| billed(&town, meter, 0)),
        ["apportioned 384 0", "apportioned 384 0 settled"]
    );
}

#[test]
fn a_homes_invoice_has_nothing_of_the_household_before_or_after() {
    let town = town(None, &[("Harbour", 1..2)]);
    let [a, ..] = weeks(&town);
    town.send(&town.open_office(), [stated(&a, 1)]);
    town.write("moves.csv", "meter,day\n1,2025-10-30\n");
    town.run(0, "moves moves.csv");
    let command = "invoices --tariff tariff.toml --meter 1";
    for (day, first_day) in [("2025-10-29", "2025-10-27"), ("2025-11-02", "2025-10-30")] {
        let bills = town.json(0, &format!("{command} --period {day}"));
        assert_eq!(Vec::from_iter(bills.iter().map(|it| &it["first_day"])), [first_day]);
    }
    let (out, said) = town.run(3, command);
    assert!(out.is_empty() && said.contains("several households"), "{said}");
}

/// Each meter states a fall in the first week. Meter 1 has forgotten it by the second, and meter 2 sees it return.
fn invoices_after_a_forgotten_fall_stay_marked_though_the_display_is_read(database: Option<String>) {
    use gridsum_protocol::billing::OpenFalls;
    let town = town(database, &[("Harbour", 1..3)]);
    let [a, b, c] = weeks(&town);
    let of = |week, meter, at_last_statement, now| Statement {
        falls: OpenFalls { at_last_statement, now },
        ..stated(week, meter)
    };
    let all =
        [1, 2].map(|meter| [of(&a, meter, false, true), of(&b, meter, meter == 2, false), stated(&c, meter)]);
    town.send(&town.open_office(), all.concat());
    let are_marked = |meter| [0, 1, 2].map(|week| billed(&town, meter, week) != "statement 672 0");
    assert_eq!([1, 2].map(are_marked), [[false, true, true], [false; 3]]);
    assert_eq!(doubt(&town, DAYS[2].0, (&stated(&c, 1), &c), |_| ()), Some(Doubt::Marked));
    record(&town, 0, "", "1,2025-10-27,0,0,2025-11-10,1344,0");
    assert_eq!(are_marked(1), [false, true, true]);
}

/// Each register is 20 kWh too low from the first week until the third. In the second, meter 1 loses its records of that.
#[test]
fn a_dips_return_is_not_billed_as_exact_though_the_meter_has_forgotten_the_dip() {
    use crate::devices::{Device, Fault, TICKS, hold_sessions};
    let town = town(None, &[("Harbour", 1..3)]);
    let (weeks, committee) = (weeks(&town), std::sync::Arc::new(town.committee.clone()));
    let (office, loss, end) = (town.open_office(), weeks[1].midnight(5), weeks[2].period().end + 300);
    let mut devices = [1, 2].map(|meter| Device::new(&committee, meter, meter, 0..end + 1));
    for device in &mut devices {
        device.faults.push((loss * TICKS..loss * TICKS + 1, Fault::Blackout));
        device
            .faults
            .push((weeks[0].midnight(2) * TICKS..weeks[2].midnight(3) * TICKS, Fault::Offset(0, -20_000)));
    }
    for at in 0..=end {
        if at == loss {
            devices[0].lose_history(at);
        }
        devices.iter_mut().for_each(|device| device.pass(at, [1000 * at as i64, 0]));
        if at == loss - 1 || at + 3 > end {
            hold_sessions(&town, &office, devices.iter_mut().collect(), at);
        }
    }
    assert_eq!(
        [1, 2].map(|meter| billed(&town, meter, 2).starts_with("spread")),
        [true; 2],
        "{}",
        billed(&town, 1, 2)
    );
    let bills = town.json(0, &format!("invoices --tariff tariff.toml --period {}", DAYS[2].0));
    assert!(bills[0]["forgotten_fall"] == true && bills[1]["forgotten_fall"].is_null());
    let last = devices[0].meter.answers().unwrap().pop().unwrap().statement;
    assert_eq!(doubt(&town, DAYS[2].0, (&last, &weeks[2]), |_| ()), Some(Doubt::Marked));

    // The display is read while the register is still too low.
    record(&town, 0, "", "1,2025-10-27,0,0,2025-11-10,1344,0");
    assert!(billed(&town, 1, 2).starts_with("spread"), "{}", billed(&town, 1, 2));
}

/// The home is out of the roster from the first Friday to the second Wednesday. One household has only days between.
#[test]
fn a_household_of_a_vacancy_is_given_no_invoice_of_another() {
    let town = town(None, &[("Harbour", 1..3)]);
    let [a, b, _] = weeks(&town);
    town.amend(a.midnight(4), &[1], &[]);
    town.amend(b.midnight(2) + 40, &[], &[(1, 1)]);
    town.send(&town.open_office(), [stated(&a, 1), stated(&b, 1)]);
    town.write("moves.csv", "meter,day\n1,2025-11-01\n1,2025-11-05\n");
    town.run(0, "moves moves.csv");
    let command = |day| format!("invoices --tariff tariff.toml --meter 1 --period {day}");
    for day in ["2025-11-02", "2025-11-03"] {
        let (out, said) = town.run(3, &command(day));
        assert!(out.is_empty() && said.contains("not enrolled for the household"), "{said}");
    }
    for (first, last) in [("2025-10-27", "2025-10-31"), ("2025-11-05", "2025-11-09")] {
        let bill = town.json(0, &command(last)).remove(0);
        assert_eq!([&bill["first_day"], &bill["last_day"]], [first, last]);
    }
}

/// Each device comes on the first Friday, so its first stay is carried. On the second Thursday, a household that takes
/// 12 kWh a day makes way for one that takes 96. In the second home it is the other way round.
#[test]
fn a_display_decides_each_part_of_a_statement_that_carries_a_blank_stay() {
    let town = town(None, &[("Harbour", 1..3)]);
    let [a, b, c] = weeks(&town);
    town.amend(a.midnight(4), &[], &[(1, 101), (2, 102)]);
    let office = town.open_office();
    let first = |meter| Statement { unmetered: 384, ..blank(&a, meter) };
    let second = |meter, old: i64, new| Statement {
        carried: 288,
        ..statement(&b, meter, WEEK, |at| if at < b.midnight(3) { 2 * old } else { new })
    };
    for (meter, old, new) in [(1, 125, 1000), (2, 1000, 125)] {
        for it in [first(meter), second(meter, old, new), statement(&c, meter, WEEK, |_| new)] {
            send_as(&town, &office, 100 + meter, it);
        }
    }
    town.write("moves.csv", "meter,day\n1,2025-11-06\n2,2025-11-06\n");
    town.run(0, "moves moves.csv");
    let old = "1,2025-10-31,0,0,2025-11-06,72,0\n2,2025-10-31,0,0,2025-11-06,576,0";
    let new = "1,2025-11-06,0,0,2025-11-17,1056,0\n2,2025-11-06,0,0,2025-11-17,133,0";
    for rows in [old, new, &format!("{old}\n{new}")] {
        record(&town, 0, "", rows);
        // The first week's four days without a statement are estimated from that household's own three.
        assert_eq!(
            [1, 2].map(|meter| [0, 1].map(|week| billed(&town, meter, week).replace(" settled", ""))),
            [
                ["partial 84 0", "apportioned 36 0, apportioned 384 0"],
                ["partial 672 0", "apportioned 288 0, apportioned 48 0"]
            ]
        );
        assert_eq!(doubt(&town, "2025-11-06", (&second(1, 125, 1000), &b), |_| ()), Some(Doubt::Shared));
        record(&town, 0, "--undo", rows);
    }
}

/// A household comes on the second Tuesday, and the key changes at noon. The first display is read in the night
/// before, and the second at noon.
#[test]
fn a_row_may_open_at_the_move_or_at_the_change_of_key_on_its_day() {
    let town = town(None, &[("Harbour", 1..3)]);
    let [_, b, _] = weeks(&town);
    let swap = b.midnight(1) + 48;
    town.amend(swap, &[], &[(1, 101), (2, 102)]);
    let office = town.open_office();
    for meter in [1, 2] {
        let since_noon = statement(&b, meter, WEEK, |at| if at < swap { 0 } else { 1000 });
        send_as(&town, &office, 100 + meter, Statement { unmetered: 144, ..since_noon });
    }
    town.write("moves.csv", "meter,day\n1,2025-11-04\n2,2025-11-04\n");
    town.run(0, "moves moves.csv");
    record(&town, 0, "", "1,2025-11-04,0,0,2025-11-10,576,0\n2,2025-11-04,0,0,2025-11-10,528,0");
    assert_eq!(
        [1, 2].map(|meter| billed(&town, meter, 1)),
        ["unknown 0 0, apportioned 576 0 settled", "unknown 0 0, apportioned 528 0"]
    );
}

/// Both homes are out of the roster from Wednesday to Friday, and state the same. The first takes 384 kWh on its other
/// days. The second takes as much evenly, and its row adds up only the days on which it was enrolled.
///
/// Pins a limit: journal/bugs/bug-running-meter-cut-in-vacancy.md.
#[test]
fn only_the_display_tells_what_a_meter_that_runs_on_through_a_vacancy_took_while_enrolled() {
    let town = town(None, &[("Harbour", 1..3)]);
    let [a, ..] = weeks(&town);
    let vacancy = a.midnight(2)..a.midnight(5);
    town.amend(vacancy.start, &[1, 2], &[]);
    town.amend(vacancy.end, &[], &[(1, 1), (2, 2)]);
    let idle = statement(&a, 1, WEEK, |at| if vacancy.contains(&at) { 0 } else { 1000 });
    let even = statement(&a, 2, WEEK, |_| 571);
    assert_eq!(idle.import, even.import);
    town.send(&town.open_office(), [idle, even]);
    assert_eq!([1, 2].map(|meter| billed(&town, meter, 0)), ["apportioned 219 0"; 2]);
    record(&town, 0, "", "1,2025-10-27,0,0,2025-11-03,384,0\n2,2025-10-27,0,0,2025-11-03,219,0");
    assert_eq!(
        [1, 2].map(|meter| billed(&town, meter, 0)),
        ["apportioned 384 0 settled", "apportioned 219 0 settled"]
    );
}

/// Each week has another household, which takes so many Wh in each interval. The reader is off on each Sunday and
/// Monday between them, and the meter can only spread those two days' energy evenly.
fn with_gaps(weeks: &[Calendar; 3], meter: MeterId, wh: [i64; 3]) -> [Statement; 3] {
    let gaps = [0, 1].map(|at| weeks[at].midnight(6)..weeks[at + 1].midnight(1));
    let gap = |at| gaps.iter().position(|it| it.contains(&at));
    [0, 1, 2].map(|number| {
        let week = &weeks[number];
        let stated =
            statement(week, meter, WEEK, |at| gap(at).map_or(wh[number], |it| (wh[it] + wh[it + 1]) / 2));
        Statement { spread: spread(week, |at| gap(at).is_some()), ..stated }
    })
}

/// How many of each band's intervals lie in gaps.
fn spread(week: &Calendar, is_in_gap: impl Fn(u64) -> bool) -> Vec<u16> {
    let in_band = |band| week.period().filter(|&at| is_in_gap(at) && week.band(at) == Some(band)).count();
    vec![in_band(0) as u16, in_band(1) as u16]
}

/// A row for each of these weeks in which the display moved by so much.
fn weekly_rows(meter: MeterId, kwh: [Option<u64>; 3]) -> String {
    let days = [DAYS[0].0, DAYS[1].0, DAYS[2].0, "2025-11-17"];
    let row = |week: usize| Some(format!("{meter},{},0,0,{},{},0\n", days[week], days[week + 1], kwh[week]?));
    (0..3).filter_map(row).collect()
}

/// The first household took 24 kWh a day, and the others 120.
#[test]
fn displays_settle_the_energy_of_a_gap_across_a_move() {
    let town = town(None, &[("Harbour", 1..3)]);
    let weeks = weeks(&town);
    let office = town.open_office();
    town.write("moves.csv", "meter,day\n1,2025-11-03\n");
    town.run(0, "moves moves.csv");
    let stated = with_gaps(&weeks, 1, [250, 1250, 1250]);
    town.send(&office, stated[..2].to_vec());
    assert_eq!([0, 1].map(|week| billed(&town, 1, week)), ["spread 216 0", "spread 792 0"]);
    for (kwh, expected) in [
        ([Some(168), None, None], ["spread 168 0 settled", "spread 840 0"]),
        ([None, Some(840), None], ["spread 168 0", "spread 840 0 settled"]),
        ([Some(168), Some(840), None], ["spread 168 0 settled", "spread 840 0 settled"]),
    ] {
        record(&town, 0, "", &weekly_rows(1, kwh));
        assert_eq!([0, 1].map(|week| billed(&town, 1, week)), expected);
        for week in 0..2 {
            assert_eq!(doubt(&town, DAYS[week].0, (&stated[week], &weeks[week]), |_| ()), Some(Doubt::Gap));
        }
        let one_more = |it: &mut Invoice| {
            let line = &mut it.lines[0];
            (line.kwh, line.amount) = (line.kwh + 1, line.amount + line.price);
            it.total = Invoice::sum(&it.lines, &[], 2).unwrap();
        };
        assert_eq!(doubt(&town, DAYS[1].0, (&stated[1], &weeks[1]), one_more), None);
        let without_gaps = Statement { spread: vec![0, 0], ..stated[1].clone() };
        assert_eq!(doubt(&town, DAYS[1].0, (&without_gaps, &weeks[1]), |_| ()), None);
        record(&town, 0, "--undo", &weekly_rows(1, kwh));
    }
}

/// The second household of meter 1 gains as much in one gap as it loses in the other. That of meter 2 takes nothing,
/// and the first of meter 3 has a blank statement.
#[test]
fn displays_settle_a_household_that_has_a_gap_at_each_end_or_a_blank_neighbour() {
    let town = town(None, &[("Harbour", 1..4)]);
    let weeks = weeks(&town);
    let loads = [[250, 1250, 2250], [1000, 0, 500], [250, 1250, 1250]];
    let mut stated = [1, 2, 3].map(|meter| with_gaps(&weeks, meter, loads[meter as usize - 1]));
    stated[2][0] = Statement { spread: stated[2][0].spread.clone(), ..blank(&weeks[0], 3) };
    town.send(&town.open_office(), stated.concat());
    let used = loads.map(|it| it.map(|wh| wh as u64 * 672 / 1000));
    let rows = (1..).zip(used).map(|(meter, kwh)| weekly_rows(meter, kwh.map(Some)));
    record(&town, 0, "", &rows.collect::<String>());
    assert_eq!(
        [1, 2, 3].map(|meter| [0, 1, 2].map(|week| billed(&town, meter, week).replace(" settled", ""))),
        [
            ["spread 168 0", "spread 840 0", "spread 1512 0"],
            ["spread 672 0", "spread 0 0", "spread 336 0"],
            ["display 168 0", "spread 840 0", "spread 840 0"]
        ]
    );
}

/// Meter 1's second statement has no gap, and meter 2's has one of one interval. Meter 3's agrees with its own display.
/// Meter 4's is another device's, and meter 5's has not come.
#[test]
fn no_energy_moves_where_a_gap_cannot_explain_the_display() {
    let town = town(None, &[("Harbour", 1..6)]);
    let weeks = weeks(&town);
    town.amend(weeks[1].first, &[], &[(4, 104)]);
    let office = town.open_office();
    for meter in 1..6 {
        let [first, second, _] = with_gaps(&weeks, meter, [250, 1250, 1250]);
        town.send(&office, [first]);
        match meter {
            1 | 2 => town.send(&office, [Statement { spread: vec![meter as u16 - 1, 0], ..second }]),
            3 => town.send(&office, [second]),
            4 => send_as(&town, &office, 104, second),
            _ => {}
        }
        record(&town, 0, "", &weekly_rows(meter, [Some(168), (meter == 3).then_some(792), None]));
        assert_eq!(billed(&town, meter, 0), "spread 216 0 below_statements", "meter {meter}");
    }
    assert_eq!([2, 3, 4].map(|meter| billed(&town, meter, 1)), ["spread 792 0"; 3]);
    assert_eq!(billed(&town, 1, 1), "statement 792 0");
}

/// The first household took 576 kWh, of which the display shows a quarter. Meter 2's row was multiplied by hand, and
/// recorded before its statement came.
#[test]
fn a_display_without_its_ratio_moves_no_energy_to_the_next_household() {
    let town = town(None, &[("Harbour", 1..3)]);
    let [a, ..] = weeks(&town);
    let (office, multiplied) = (town.open_office(), "2,2025-10-27,0,0,2025-11-02,576,0");
    town.write("moves.csv", "meter,day\n1,2025-11-02\n2,2025-11-02\n");
    town.run(0, "moves moves.csv");
    record(&town, 0, "", multiplied);
    town.send(&office, [1, 2].map(|meter| Statement { has_ratio: true, ..stated(&a, meter) }));
    assert!(record(&town, 1, "", "1,2025-10-27,0,0,2025-11-02,144,0").contains("meter 1 has a ratio"));
    assert_eq!(billed(&town, 1, 0), "apportioned 576 0, apportioned 96 0");
    assert!(billed(&town, 2, 0).contains("lacks_figure"), "nothing says that it was multiplied");
    record(&town, 0, "--undo", multiplied);
    town.write(
        "more.csv",
        &format!("{HEADER},ratio\n1,2025-10-27,10.75,0,2025-11-02,154.8,0,4\n{multiplied},1"),
    );
    town.run(0, "displays more.csv");
    assert_eq!(
        [1, 2].map(|meter| billed(&town, meter, 0)),
        ["apportioned 576 0 settled, apportioned 96 0"; 2]
    );
}

/// The swap is planned for Monday, put off, and made at noon on Thursday. The new device ran idle on a bench until then.
#[test]
fn displays_settle_a_swap_that_was_put_off_while_the_new_device_ran_on_a_bench() {
    let town = town(None, &[("Harbour", 1..3)]);
    let [a, b, c] = weeks(&town);
    let swap = b.midnight(3) + 48;
    town.amend(b.midnight(0) + 24, &[], &[(1, 101)]);
    town.amend(b.midnight(1) + 48, &[], &[(1, 1)]);
    town.amend(swap, &[], &[(1, 101), (2, 102)]);
    let office = town.open_office();
    for meter in [1, 2] {
        town.send(&office, [stated(&a, meter)]);
        send_as(
            &town,
            &office,
            100 + meter,
            statement(&b, meter, WEEK, |at| if at < swap { 0 } else { 1000 }),
        );
        send_as(&town, &office, 100 + meter, stated(&c, meter));
        let rows =
            format!("{meter},2025-10-27,0,0,2025-11-06,772,0\n{meter},2025-11-06,0,0,2025-11-17,1008,0");
        record(&town, 0, "", &rows);
    }
    let [put_off, planned_once] = [1, 2].map(|meter| billed(&town, meter, 1));
    assert_eq!(planned_once, "partial 436 0 settled");
    assert_eq!(put_off, planned_once);
}

/// Both devices are replaced five hours before the second week ends. Meter 1's swap was first planned for Monday.
#[test]
fn a_swap_that_was_put_off_until_a_periods_last_hours_is_settled_like_any_other() {
    let town = town(None, &[("Harbour", 1..3)]);
    let [a, b, c] = weeks(&town);
    town.amend(b.midnight(0) + 24, &[], &[(1, 101)]);
    town.amend(b.midnight(1) + 48, &[], &[(1, 1)]);
    town.amend(c.first - 20, &[], &[(1, 101), (2, 102)]);
    let office = town.open_office();
    for meter in [1, 2] {
        town.send(&office, [stated(&a, meter)]);
        send_as(&town, &office, 100 + meter, Statement { unmetered: 652, ..blank(&b, meter) });
        let with_carried = statement(&c, meter, WEEK, |at| if at < c.first + 20 { 2000 } else { 1000 });
        send_as(&town, &office, 100 + meter, Statement { carried: 20, ..with_carried });
        record(&town, 0, "", &format!("{meter},2025-10-27,0,0,2025-11-09,772,0"));
    }
    assert_eq!([1, 2].map(|meter| billed(&town, meter, 1)), ["partial 120 0 settled"; 2]);
}

/// The second household stays for six days of the second week, and the reader is off from before each move until the
/// next period. Each home has other loads, or other displays that are read.
#[test]
fn true_displays_settle_a_short_stay_that_has_a_gap_at_each_end() {
    let town = town(None, &[("Harbour", 0..27 * 7)]);
    let weeks = weeks(&town);
    let bounds = [weeks[0].first, weeks[1].first, weeks[1].midnight(6), weeks[2].period().end];
    let days = ["2025-10-27", "2025-11-03", "2025-11-09", "2025-11-17"];
    let gaps = [weeks[0].midnight(6)..weeks[1].midnight(2), weeks[1].midnight(5)..weeks[2].midnight(3)];
    let wh = |meter: u64, household: usize| [0, 250, 2000][(meter / 3u64.pow(household as u32) % 3) as usize];
    let used =
        |meter, household: usize| wh(meter, household) * (bounds[household + 1] - bounds[household]) / 1000;
    let is_read = |meter: u64, household: usize| (meter / 27 + 1) >> household & 1 == 1;
    let (mut moves, mut rows, mut statements) = (String::from("meter,day\n"), String::new(), Vec::new());
    for meter in 0..27 * 7 {
        let truly = |at| wh(meter, bounds.partition_point(|it| *it <= at) - 1) as i64;
        let means = gaps.clone().map(|gap| gap.clone().map(truly).sum::<i64>() / gap.count() as i64);
        let gap = |at| gaps.iter().position(|it| it.contains(&at));
        statements.extend(weeks.iter().map(|week| Statement {
            spread: spread(week, |at| gap(at).is_some()),
            ..statement(week, meter, WEEK, |at| gap(at).map_or(truly(at), |it| means[it]))
        }));
        moves += &format!("{meter},{}\n{meter},{}\n", days[1], days[2]);
        for at in (0..3).filter(|&at| is_read(meter, at)) {
            rows += &format!("{meter},{},0,0,{},{},0\n", days[at], days[at + 1], used(meter, at));
        }
    }
    town.send(&town.open_office(), statements);
    town.write("moves.csv", &moves);
    town.run(0, "moves moves.csv");
    record(&town, 0, "", &rows);
    let mut billed = [[0; 3]; 27 * 7];
    for bill in
        DAYS.iter().flat_map(|it| town.json(0, &format!("invoices --tariff tariff.toml --period {}", it.0)))
    {
        assert!(bill["display"].is_null() || bill["display"] == "settled", "{bill}");
        let invoice: Invoice = serde_json::from_value(bill).unwrap();
        let household = days.partition_point(|day| **day <= *invoice.first_day.to_string()) - 1;
        billed[invoice.meter as usize][household] += invoice.lines.iter().map(|it| it.kwh).sum::<u64>();
    }
    for (meter, billed) in (0..).zip(billed) {
        let used = [0, 1, 2].map(|household| used(meter, household));
        let is_own = (0..3).all(|at| !is_read(meter, at) || billed[at].abs_diff(used[at]) <= 3);
        let is_whole = billed.iter().sum::<u64>().abs_diff(used.iter().sum()) <= 3;
        assert!(is_own && is_whole, "meter {meter}: {billed:?} for {used:?}");
    }
}

/// Without figures on its other side, a gap of a day can explain any row that the class allows.
#[test]
fn a_row_beside_a_blank_statement_is_believed_as_far_as_the_class_allows_in_their_gap() {
    let town = town(None, &[("Harbour", 1..3)]);
    let (weeks, office) = (weeks(&town), town.open_office());
    for (meter, kwh) in [(1, 216 + 3146), (2, 216 + 3160)] {
        let [first, second, _] = with_gaps(&weeks, meter, [250, 1250, 1250]);
        town.send(&office, [first, Statement { spread: second.spread, ..blank(&weeks[1], meter) }]);
        record(&town, 0, "", &weekly_rows(meter, [Some(kwh), None, None]));
    }
    assert_eq!(
        [1, 2].map(|meter| billed(&town, meter, 0)),
        ["spread 3362 0 settled", "spread 216 0 above_statements"]
    );
}

#[test]
fn a_display_may_have_decimals_and_no_export() {
    let town = town(None, &[("Harbour", 1..4)]);
    let [.., c] = weeks(&town);
    town.send(&town.open_office(), [statement(&c, 1, WEEK, |_| -100)]);
    assert!(record(&town, 1, "", "1,2025-10-27,120,,2025-11-03,220,").contains("has stated export"));
    let rows = "1,2025-10-27,120.0,3.0,2025-11-03,220.0,5.0\n2,2025-10-27,120.9,,2025-11-03,220.4,";
    record(&town, 0, "", rows);
    town.write("more.csv", &format!("{}\n3;2025-10-27;120,9;;2025-11-03;220,4;", HEADER.replace(',', ";")));
    town.run(0, "displays more.csv");
    assert_eq!(
        [1, 2, 3].map(|meter| billed(&town, meter, 0)),
        ["display 100 2 settled", "display 100 0 settled", "display 100 0 settled"]
    );
}

/// A household stays from the second Tuesday to the Friday. Meter 2's device is replaced after as short a time.
#[test]
fn a_row_of_a_few_days_settles_a_households_or_a_devices_only_stay() {
    let town = town(None, &[("Harbour", 1..3)]);
    let [a, b, _] = weeks(&town);
    town.amend(b.midnight(1) + 40, &[], &[(2, 102)]);
    town.amend(b.midnight(4) + 40, &[], &[(2, 202)]);
    town.send(&town.open_office(), [stated(&a, 1), stated(&b, 1), stated(&a, 2)]);
    town.write("moves.csv", "meter,day\n1,2025-11-04\n1,2025-11-07\n");
    town.run(0, "moves moves.csv");
    for slip in ["1,2025-11-04,0,0,2025-11-06,72,0", "2,2025-11-07,0,0,2025-11-08,72,0"] {
        assert!(record(&town, 1, "", slip).contains("6 days or more"));
    }
    record(&town, 0, "", "1,2025-11-04,0,0,2025-11-07,72,0\n2,2025-11-04,0,0,2025-11-07,72,0");
    assert_eq!(billed(&town, 1, 1), "apportioned 150 0, apportioned 72 0 settled, apportioned 450 0");
    assert!(billed(&town, 2, 1).contains("display 112 0 settled"), "{}", billed(&town, 2, 1));
}

#[test]
fn the_display_from_the_start_of_billing_settles_a_household_that_leaves_in_the_first_days() {
    let town = town(None, &[("Harbour", 1..3)]);
    let [first, ..] = weeks(&town);
    town.send(&town.open_office(), [stated(&first, 1)]);
    town.write("moves.csv", "meter,day\n1,2025-10-30\n");
    town.run(0, "moves moves.csv");
    assert!(record(&town, 1, "", "1,2025-10-28,0,,2025-10-30,600,").contains("6 days or more"));
    record(&town, 0, "", "1,2025-10-27,0,,2025-10-30,600,");
    assert!(billed(&town, 1, 0).starts_with("apportioned 600 0 settled, apportioned 72 0"));
}

#[test]
fn undoing_a_row_that_is_not_recorded_says_so() {
    let town = town(None, &[("Harbour", 1..3)]);
    let [first, ..] = weeks(&town);
    town.send(&town.open_office(), [stated(&first, 1)]);
    let figures = |meter| format!("{HEADER}\n{meter},2025-11-03,0,,2025-11-10,600,\n");
    let moves = |meter| format!("meter,day\n{meter},2025-10-30\n");
    for (command, [held, slip]) in [("displays", [1, 2].map(figures)), ("moves", [1, 2].map(moves))] {
        town.write("held.csv", &held);
        town.write("slip.csv", &slip);
        town.run(0, &format!("{command} held.csv"));
        let (out, said) = town.run(1, &format!("{command} slip.csv --undo"));
        assert!(out.starts_with("Forgot 0 ") && said.contains("line 2: it is not recorded"), "{out}{said}");
        assert!(town.run(0, &format!("{command} held.csv --undo")).0.starts_with("Forgot 1 "));
    }
}

/// Each device has one sample in each interval, and its register is so far off during these intervals.
fn live_through(
    town: &Town,
    devices: &mut [crate::devices::Device],
    off: (std::ops::Range<u64>, i64),
    end: u64,
) {
    use crate::devices::{Fault, TICKS, hold_sessions};
    let office = town.open_office();
    for device in devices.iter_mut() {
        device.faults.push((off.0.start * TICKS..off.0.end * TICKS, Fault::Offset(0, off.1)));
    }
    for at in 0..=end {
        devices.iter_mut().for_each(|device| device.pass(at, [1000 * at as i64, 0]));
        if at % 96 < 3 {
            hold_sessions(
                town,
                &office,
                devices.iter_mut().filter(|it| it.fitted.contains(&at)).collect(),
                at,
            );
        }
    }
}

fn is_right_or_marked(billed: &str) -> bool {
    assert!(!billed.is_empty() && !billed.starts_with("unknown"), "{billed}");
    billed == "statement 672 0" || !billed.starts_with("statement")
}

/// The register falls in the first week, the meter then loses its folder with its key, and the register returns in the third.
#[test]
#[should_panic(expected = "known issue: lost-folder-forgets-dip")]
fn a_dips_return_is_not_billed_as_exact_though_the_meter_has_lost_its_whole_folder() {
    let town = town(None, &[("Harbour", 1..3)]);
    let (weeks, committee) = (weeks(&town), std::sync::Arc::new(town.committee.clone()));
    let (loss, end) = (weeks[0].midnight(5), weeks[2].period().end + 300);
    town.amend(loss, &[], &[(1, 101)]);
    let mut devices = [(1, 0..loss), (101, loss..end + 1)]
        .map(|(keys, fitted)| crate::devices::Device::new(&committee, 1, keys, fitted));
    live_through(&town, &mut devices, (weeks[0].midnight(3)..weeks[2].midnight(3), -20_000), end);
    let billed = billed(&town, 1, 2);
    assert!(is_right_or_marked(&billed), "known issue: lost-folder-forgets-dip: {billed}");
}

/// The register is 20 kWh too high from the first week until that has been stated.
#[test]
#[should_panic(expected = "known issue: uncontradicted-sample")]
fn a_leap_that_outlasts_its_statement_is_not_billed_as_exact() {
    let town = town(None, &[("Harbour", 1..3)]);
    let (weeks, committee) = (weeks(&town), std::sync::Arc::new(town.committee.clone()));
    let end = weeks[1].period().end;
    let mut devices = [crate::devices::Device::new(&committee, 1, 1, 0..end + 1)];
    live_through(&town, &mut devices, (weeks[0].midnight(3)..weeks[1].midnight(5), 20_000), end);
    let billed = billed(&town, 1, 0);
    assert!(is_right_or_marked(&billed), "known issue: uncontradicted-sample: {billed}");
}

/// The rows are recorded before any statement. Meter 1 then states export, meter 2 a ratio, and meter 3 neither.
#[test]
fn a_figure_that_a_row_left_out_is_not_taken_for_zero_once_a_statement_has_it() {
    let town = town(None, &[("Harbour", 1..4)]);
    let ([week, ..], office) = (weeks(&town), town.open_office());
    town.write("moves.csv", "meter,day\n1,2025-10-31\n2,2025-10-31\n3,2025-10-31\n");
    town.run(0, "moves moves.csv");
    assert!(record(&town, 1, "", "1,2025-10-27,0,NULL,2025-10-31,100,NULL").contains("has \"NULL\""));
    record(&town, 0, "", &[1, 2, 3].map(|meter| format!("{meter},2025-10-27,0,,2025-10-31,100,")).join("\n"));
    let mut statements = [1, 2, 3].map(|meter| stated(&week, meter));
    (statements[0].export[0].kwh, statements[1].has_ratio) = (70, true);
    town.send(&office, statements);
    let firsts = [1, 2, 3].map(|meter| billed(&town, meter, 0).split(',').next().unwrap().to_owned());
    assert_eq!(
        firsts,
        ["apportioned 384 40 lacks_figure", "apportioned 384 0 lacks_figure", "apportioned 100 0 settled"]
    );
}

/// Meter 1's first week is blank, with a ratio. Meter 2 states nothing until the second.
#[test]
fn a_row_without_its_ratio_settles_no_days_that_have_no_figures() {
    let town = town(None, &[("Harbour", 1..3)]);
    let ([a, b, _], office) = (weeks(&town), town.open_office());
    record(&town, 0, "", "1,2025-10-27,0,0,2025-11-03,6,0\n2,2025-10-27,0,0,2025-11-03,6,0");
    town.send(&office, [blank(&a, 1), stated(&b, 2)].map(|it| Statement { has_ratio: true, ..it }));
    let bills = [1, 2].map(|meter| billed(&town, meter, 0));
    assert!(bills.iter().all(|it| it.ends_with("lacks_figure")), "{bills:?}");
}
