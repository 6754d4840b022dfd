//! Figures that people read from displays, and the estimates that they settle.

use crate::homes::{WEEK, statement};
use crate::town;
use crate::town::{NIGHT_AND_DAY, Town};
use gridsum_billing::invoice::Invoice;
use gridsum_protocol::MeterId;
use gridsum_protocol::billing::{Calendar, Statement};

on_both!(the_energy_of_a_households_last_stay_is_billed_though_little_of_it_was_timed);

const HEADER: &str = "meter,opened,opening_import,opening_export,closed,closing_import,closing_export";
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
    let bills =
        town.json(0, &format!("invoices --tariff tariff.toml --meter {meter} --period {}", DAYS[week].0));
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
    assert_eq!(billed(&town, 2, 1), "display 2000 0 settled, history 384 0");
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

#[test]
fn figures_that_cannot_be_right_settle_nothing_and_say_why() {
    let town = town(None, &[("Harbour", 1..7)]);
    let [a, ..] = weeks(&town);
    town.send(&town.open_office(), (1..7).map(|meter| stated(&a, meter)));
    let rows = "1,2025-10-20,0,0,2025-11-10,2000,0\n2,2025-10-29,0,0,2025-11-10,2000,0\n\
                3,2025-10-27,0,0,2025-11-10,600,0\n4,2025-10-27,0,0,2025-11-10,30000,0\n5,2025-10-27,0,0,2025-11-10,671,0";
    record(&town, 0, "", rows);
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
        ("6,2025-11-03,0,0,2025-11-09,9.5,0", "a whole number of kWh"),
        ("6,2025-11-03,,0,2025-11-09,9,0", "`opening_import` needs a value"),
("NULL,2025-11-03,0,0,2025-11-09,9,0", "`meter` needs a value"),
        ("6,2025-11-03,99990,0,2025-11-09,9,0", "cannot go from 99990 to 9"),
        ("5,2025-11-09,0,0,2025-11-17,9,0", "has other figures"),
        ("7,2025-11-03,0,0,2025-11-09,9,0", "never enrolled"),
    ] {
        let said = record(&town, 1, "", row);
        assert!(said.contains("line 2") && said.contains(why), "{row}: {said}");
    }
    town.execute("UPDATE displays SET import_kwh = 6710 WHERE meter = 5");
    assert!(town.run(3, "export").1.contains("display figures of meter 5 are damaged"));
}
