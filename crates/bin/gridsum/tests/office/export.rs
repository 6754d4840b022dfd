//! Beside a billing system: energy without prices, and a tariff for each meter.

use crate::homes::{WEEK, statement};
use crate::town;
use crate::town::{NIGHT_AND_DAY, Town};

/// Meter 1 feeds in and meter 2 has a move. Meter 3 has long gaps, meter 4 is half unmetered, and meter 5 is silent.
fn stated() -> Town {
    let town = town(None, &[("Harbour", 1..6)]);
    let calendar = town.calendar("2025-10-20", "2025-10-26", NIGHT_AND_DAY);
    let mut statements = [1, 2, 3, 4].map(|meter| statement(&calendar, meter, WEEK, |_| 1000));
    statements[0].export[0].kwh = 30;
    statements[2].spread[0] = 100;
    statements[3].unmetered = 338;
    town.send(&town.open_office(), statements);
    town.write("moves.csv", "meter,day\n2,2025-10-23\n");
    town.run(0, "moves moves.csv");
    town
}

#[test]
fn the_export_has_the_invoices_energy_and_no_price() {
    let town = stated();
    let exported = town.run(0, "export").0;
    let first = [
        "meter,district,first_day,last_day,estimated,basis,kind,bands,kwh",
        "1,Harbour,2025-10-20,2025-10-26,false,statement,import,night,256",
        "1,Harbour,2025-10-20,2025-10-26,false,statement,import,day,420",
        "1,Harbour,2025-10-20,2025-10-26,false,statement,export,night+day,30",
    ];
    assert!(exported.lines().take(4).eq(first), "{exported}");
    town.write("tariff.toml", "currency = 'EUR'\nimport = { night = 0.1, day = 0.3 }\nexport = { '*' = 0 }");
    let invoices = town.run(0, "invoices --tariff tariff.toml").0;
    let energy = |csv: &str| {
        let rows = csv.lines().skip(1).map(|line| Vec::from_iter(line.split(',').map(String::from)));
        let has_energy = |row: &Vec<String>| !["", "0"].contains(&&*row[8]);
        Vec::from_iter(rows.filter(has_energy).map(|row| [&row[..4], &row[6..9]].concat()))
    };
    assert_eq!(energy(&exported), energy(&invoices));
    let mut bases = Vec::from_iter(exported.lines().skip(4).map(|line| line.split_once(",true,").unwrap().1));
    bases = bases.iter().map(|rest| rest.split(',').next().unwrap()).collect();
    bases.dedup();
    assert_eq!(bases, ["apportioned", "spread", "partial", "peers"]);
}

#[test]
fn each_invoice_has_the_tariff_of_its_meters_contract_on_its_first_day() {
    let town = stated();
    let flat = |price| format!("currency = 'EUR'\nimport = {{ '*' = {price} }}\nexport = {{ '*' = 0 }}\n");
    town.write("tariff.toml", &format!("contracts = 'contracts.csv'\n{}", flat(1)));
    town.write("green.toml", &flat(2));
    let contracts = "meter,day,tariff\n1,2024-01-01,gone.toml\n1,2025-01-01,green.toml\n2,2025-10-23,green.toml\n\
                     3,2025-10-21,green.toml\n4,2025-10-27,to-come.toml\n";
    town.write("contracts.csv", contracts);
    let bills = town.json(0, "invoices --tariff tariff.toml");
    let prices = Vec::from_iter(bills.iter().map(|it| it["lines"][0]["price"].as_str().unwrap()));
    assert_eq!(prices, ["2", "1", "2", "1", "1", "1"]);
    assert!(bills[0]["tariff"] == "green.toml" && bills[1]["tariff"].is_null());

    town.write("francs.toml", &flat(1).replace("EUR", "CHF"));
    let mistakes = [
        ("5,2025-01-01,francs.toml", "must be in EUR"),
        ("5,2025-01-01,grean.toml", "cannot read grean.toml"),
        ("5,January,green.toml", "contracts.csv, line 7"),
        ("2,2025-10-23,tariff.toml", "another row"),
    ];
    for (row, complaint) in mistakes {
        town.write("contracts.csv", &format!("{contracts}{row}\n"));
        let (out, errors) = town.run(3, "invoices --tariff tariff.toml");
        assert!(out.is_empty() && errors.contains(complaint), "{errors}");
    }
}
