//! The log says what is wrong, and the table `meter_notices` says with which meter.

use crate::damage::change;
use crate::homes::honest;
use crate::town::{NIGHT_AND_DAY, Town};
use crate::{select, town};
use gridsum_office::Store;
use gridsum_protocol::billing::{Calendar, Statement};

on_both!(
    damaged_and_refused_meters_are_named_in_the_database_and_not_in_the_log,
    a_flood_of_refusals_leaves_a_bounded_table_and_pushes_out_no_other_kind,
    statements_are_taken_without_the_table_and_the_next_start_makes_it
);

/// No time, port or digest in the log has these numbers in it.
const METERS: [u64; 4] = [7_000_000_000_001, 7_000_000_000_002, 7_000_000_000_003, 7_000_000_000_004];

fn harbour(database: Option<String>) -> (Town, Calendar) {
    let town = town(database, &[("Harbour", METERS[0]..METERS[3])]);
    let week = town.calendar("2025-10-20", "2025-10-26", NIGHT_AND_DAY);
    town.write("tariff.toml", "currency = 'EUR'\nimport = { '*' = 0.3 }\nexport = { '*' = 0 }");
    (town, week)
}

fn damaged_and_refused_meters_are_named_in_the_database_and_not_in_the_log(database: Option<String>) {
    let ((town, week), [enrolment, statement, rekeyed, stranger]) = (harbour(database), METERS);
    let office = town.open_office();
    town.send(&office, [enrolment, statement, rekeyed].map(|meter| honest(&week, meter)));
    change(&town, &format!("UPDATE enrolments SET district = 'Farm' WHERE meter = {enrolment}"), None);
    change(&town, &format!("UPDATE statements SET row_checksum = 0 WHERE meter = {statement}"), None);
    town.amend(week.period().end - 1, &[enrolment, statement], &[(rekeyed, 70)]);
    town.await_office();
    town.post(&office, &[town.seal(honest(&week, stranger))]);

    let expected = [
        format!("{enrolment}  a stored enrolment is damaged"),
        format!("{statement} 2025-10-20 a stored statement is damaged"),
        format!("{stranger} 2025-10-20 the office knows of no such meter in this period"),
    ];
    let notices = || select(&town, &["meter", "first_day", "notice"], "meter_notices ORDER BY meter");
    town.eventually("the notices", || notices() == expected);
    assert_eq!(select(&town, &["meter"], "superseded_statements"), [rekeyed.to_string()]);
    let log = town.log();
    for warning in ["enrolment is damaged", "statement is damaged", "set aside", "no such meter"] {
        assert!(log.contains(warning), "{log}");
    }
    assert!(METERS.iter().all(|meter| !log.contains(&meter.to_string())), "{log}");
}

fn a_flood_of_refusals_leaves_a_bounded_table_and_pushes_out_no_other_kind(database: Option<String>) {
    let (town, week) = harbour(database);
    let office = town.open_office();
    let (sound, count) =
        (honest(&week, METERS[0]), |rows: &str| select(&town, &["COUNT(*)"], rows).remove(0));
    town.post(&office, &[town.seal(Statement { import: Vec::new(), ..sound.clone() })]);
    for first in (0..11_000).step_by(1_000) {
        let meters = first..first + 1_000;
        let requests = Vec::from_iter(meters.map(|meter| town.seal(Statement { meter, ..sound.clone() })));
        requests.chunks(250).for_each(|requests| drop(town.post(&office, requests)));
        let newest = format!("meter_notices WHERE meter BETWEEN {first} AND {first} + 999");
        town.eventually("the notices", || count(&newest) == "1000");
    }
    assert_eq!([count("meter_notices"), count("meter_notices WHERE meter < 1000")], ["10001", "0"]);
    assert_eq!(count(&format!("meter_notices WHERE meter = {}", METERS[0])), "1");
}

/// So it is with a database or a backup from before there was one.
fn statements_are_taken_without_the_table_and_the_next_start_makes_it(database: Option<String>) {
    let (town, week) = harbour(database);
    let (office, stranger) = (town.open_office(), [town.seal(honest(&week, METERS[3]))]);
    town.runtime.block_on(async {
        let store = Store::open(&town.database).await.unwrap();
        sqlx::query("DROP TABLE meter_notices").execute(store.pool()).await.unwrap();
        store.pool().close().await;
    });
    town.post(&office, &stranger);
    town.eventually("the warning", || town.log().contains("meter_notices lacks"));
    town.send(&office, [honest(&week, METERS[0])]);
    assert!(!town.log().contains(&METERS[3].to_string()), "{}", town.log());

    drop(office);
    let office = town.open_office();
    town.post(&office, &stranger);
    town.eventually("the notice", || select(&town, &["meter"], "meter_notices") == [METERS[3].to_string()]);
    assert_eq!(select(&town, &["meter"], "statements"), [METERS[0].to_string()]);
}

/// Pins a limit: journal/bugs/bug-logs-name-meters.md.
#[test]
fn a_commands_error_names_a_damaged_statements_meter_and_no_figure() {
    let (town, week) = harbour(None);
    town.send(&town.open_office(), [honest(&week, METERS[0])]);
    change(&town, "UPDATE statements SET row_checksum = 0", None);
    let (_, said) = town.run(3, "invoices --tariff tariff.toml --period 2025-10-20");
    assert!(said.contains("damaged"), "{said}");
    assert!(said.contains(&METERS[0].to_string()) && !said.contains("Wh"), "{said}");
}
