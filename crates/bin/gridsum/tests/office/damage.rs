//! One value changes in the database, which may have no checksums of its own.

use crate::homes::{WEEK, honest, reading, statement};
use crate::town::{NIGHT_AND_DAY, Town};
use crate::{select, town};
use gridsum_office::Store;
use gridsum_protocol::billing::{Calendar, SignedCalendar, Statement};
use gridsum_protocol::wire;

on_both!(
    a_damaged_enrolment_changes_no_invoice,
    a_damaged_enrolment_costs_no_statement_and_holds_up_no_other_meter,
    an_amendment_makes_no_exact_invoice_of_a_lost_enrolment,
    no_order_of_amendments_leaves_a_sound_database_that_is_called_damaged,
    a_damaged_calendar_dates_no_invoice,
    a_damaged_move_bills_no_household_for_another,
    a_damaged_move_is_in_no_call,
    a_damaged_index_hides_no_move,
    a_damaged_index_leaves_no_meter_out_of_a_run,
    a_lost_row_hides_no_move,
    a_lost_row_leaves_no_meter_out_of_a_run,
    a_lost_row_hides_no_means,
    a_lost_count_of_adoptions_costs_no_statement,
    a_damaged_statement_of_an_earlier_period_is_nobodys_history,
    damaged_means_show_no_neighbour,
    a_damaged_count_of_adoptions_hides_no_amendment,
    a_damaged_total_is_not_called_signed,
    a_lost_mark_hides_no_meter_that_exceeds_its_class
);

const TARIFF: &str = "currency = 'EUR'\nimport = { night = 0.1, '*' = 0.3 }\nexport = { '*' = 0 }
                      charge = [{ name = 'standing', per_day = 1 }]";
const INVOICES: &str = "invoices --tariff tariff.toml --period 2025-10-27";

fn weeks(town: &Town) -> [Calendar; 2] {
    town.write("tariff.toml", TARIFF);
    [("2025-10-20", "2025-10-26"), ("2025-10-27", "2025-11-02")]
        .map(|(first, last)| town.calendar(first, last, NIGHT_AND_DAY))
}

/// Changes one row. `bytes` is the value of `$1`.
#[track_caller]
pub fn change(town: &Town, sql: &str, bytes: Option<Vec<u8>>) {
    let changed = town.runtime.block_on(async {
        let store = Store::open(&town.database).await.unwrap();
        let query = sqlx::query(sqlx::AssertSqlSafe(sql.to_owned()));
        let changed = bytes.into_iter().fold(query, |query, it| query.bind(it)).execute(store.pool()).await;
        store.pool().close().await;
        changed.unwrap().rows_affected()
    });
    assert_eq!(changed, 1, "{sql}");
}

/// Takes the last meter's only row out of a table's index, and leaves it in the table. No office may be running.
fn hide_last_row(town: &Town, table: &str, meter: u64) {
    let is_postgres = town.database.starts_with("postgres");
    let page = town.runtime.block_on(async {
        let store = Store::open(&town.database).await.unwrap();
        let run =
            async |sql: String| sqlx::raw_sql(sqlx::AssertSqlSafe(sql)).execute(store.pool()).await.unwrap();
        let mut page = None;
        if is_postgres {
            let ready =
                |is| format!("UPDATE pg_index SET indisready = {is} WHERE indrelid = '{table}'::regclass");
            run(format!("CREATE TABLE hidden AS SELECT * FROM {table} WHERE meter = {meter}")).await;
            run(format!("DELETE FROM {table} WHERE meter = {meter}")).await;
            run(ready(false)).await;
            run(format!("INSERT INTO {table} SELECT * FROM hidden")).await;
            run(ready(true)).await;
            // A large table is read by its index anyway.
            run("ALTER ROLE CURRENT_USER SET enable_seqscan = off".into()).await;
        } else {
            run("PRAGMA wal_checkpoint(TRUNCATE)".into()).await;
            let sql = "SELECT (rootpage - 1) * page_size FROM sqlite_schema, pragma_page_size()
                       WHERE type = 'index' AND tbl_name = $1";
            page = Some(sqlx::query_scalar::<_, i64>(sql).bind(table).fetch_one(store.pool()).await.unwrap());
        }
        store.pool().close().await;
        page
    });
    if let Some(page) = page {
        // The fifth byte of an SQLite page counts its entries.
        let mut bytes = std::fs::read(&town.database).unwrap();
        bytes[page as usize + 4] -= 1;
        std::fs::write(&town.database, bytes).unwrap();
    }
}

/// The command must stop, print nothing, and say why.
#[track_caller]
fn stops(town: &Town, arguments: &str, why: &str) {
    let (out, said) = town.run(3, arguments);
    assert!(out.is_empty() && said.contains(why), "{out}{said}");
}

/// Meter 4 changes district in the second week, so it has two rows. Days without a row pay no standing charge.
fn a_damaged_enrolment_changes_no_invoice(database: Option<String>) {
    let mut town = town(database, &[("Farm", 0..1), ("Harbour", 4..6)]);
    let [_, week] = weeks(&town);
    town.enrol(1024, "Farm", &[4]);
    town.send(&town.open_office(), [honest(&week, 4)]);
    let invoice = format!("{INVOICES} --meter 4 --every-household");
    let sound = town.run(0, &invoice).0;
    assert!(sound.contains("false,statement,charge,standing,,,7"), "{sound}");
    for (column, row, before, after) in [
        ("until_interval", "meter = 4 AND from_interval = 0", "1024", "0"),
        ("until_interval", "meter = 4 AND from_interval > 0", "NULL", "1100"),
        ("from_interval", "meter = 4 AND until_interval IS NULL", "1024", "1280"),
        ("meter", "from_interval = 1024", "4", "12"),
        ("district", "meter = 4 AND from_interval > 0", "'Farm'", "'Fare'"),
        ("class", "meter = 4 AND from_interval > 0", "'household'", "'industrial'"),
    ] {
        change(&town, &format!("UPDATE enrolments SET {column} = {after} WHERE {row}"), None);
        stops(&town, &invoice, "enrolment of meter 4 is damaged");
        change(&town, &format!("UPDATE enrolments SET {column} = {before} WHERE {row}"), None);
        assert_eq!(town.run(0, &invoice).0, sound);
    }
}

/// Meter 4's key is damaged, and meter 6's only row comes to be another's. Then both are removed.
fn a_damaged_enrolment_costs_no_statement_and_holds_up_no_other_meter(database: Option<String>) {
    let town = town(database, &[("Harbour", 4..8)]);
    let ([_, week], office) = (weeks(&town), town.open_office());
    town.send(&office, [4, 6].map(|meter| honest(&week, meter)));
    let mut key = crate::town::enrolment(4).signing_key.0;
    key[3] ^= 1;
    change(&town, "UPDATE enrolments SET signing_key = $1 WHERE meter = 4", Some(key.into()));
    change(&town, "UPDATE enrolments SET meter = 14 WHERE meter = 6", None);
    town.amend(week.period().end - 1, &[4, 6, 7], &[]);
    town.await_office();
    assert_eq!(select(&town, &["meter"], "statements ORDER BY meter"), ["4", "6"]);
    assert_eq!(select(&town, &["meter"], "enrolments WHERE until_interval > 0"), ["7"]);
    stops(&town, &format!("{INVOICES} --meter 4"), "enrolment of meter 4 is damaged");

    let requests = [4, 5].map(|meter| town.seal(honest(&week, meter)));
    let responses = town.post(&office, &requests);
    assert_eq!([0, 1].map(|at| town.is_receipt(&requests[at], &responses[at])), [false, true]);
}

/// Meter 4's only row comes to be another's, and then it changes district. The new row alone is sound, and
/// lacks the days before.
fn an_amendment_makes_no_exact_invoice_of_a_lost_enrolment(database: Option<String>) {
    let mut town = town(database, &[("Farm", 0..1), ("Harbour", 4..6)]);
    let ([_, week], office) = (weeks(&town), town.open_office());
    town.send(&office, [honest(&week, 4)]);
    change(&town, "UPDATE enrolments SET meter = 12 WHERE meter = 4", None);
    town.enrol(1024, "Farm", &[4]);
    town.await_office();
    assert_eq!(town.json(0, &format!("{INVOICES} --meter 4"))[0]["estimated"], true);
    stops(&town, INVOICES, "enrolment of meter 12 is damaged");
    assert_eq!(select(&town, &["meter"], "statements"), ["4"]);
}

/// Meters leave, come back, change district and key, and come for the first time. Two offices store that at once.
fn no_order_of_amendments_leaves_a_sound_database_that_is_called_damaged(database: Option<String>) {
    let mut town = town(database, &[("Farm", 0..1), ("Harbour", 4..9)]);
    let [_, week] = weeks(&town);
    let offices = [town.open_office(), town.open_office()];
    town.amend(20, &[4, 5], &[]);
    town.enrol(21, "Farm", &[5, 6, 30]);
    town.amend(22, &[6, 30], &[(7, 70)]);
    town.await_office();
    town.amend(23, &[], &[(7, 7), (8, 8)]);
    town.enrol(24, "Harbour", &[4, 6, 30]);
    town.enrol(1024, "Farm", &[4]);
    town.await_office();
    for (meter, office) in [0, 4, 5, 6, 7, 8, 30].into_iter().zip(offices.iter().cycle()) {
        town.send(office, [honest(&week, meter)]);
    }
    let invoices = town.json(0, INVOICES);
    assert!(invoices.len() == 7 && invoices.iter().all(|it| it["estimated"] == false), "{invoices:?}");
    assert!(!town.log().contains("damaged"), "{}", town.log());
}

/// One bit moves the week by three days, so its energy would be billed for other days.
fn a_damaged_calendar_dates_no_invoice(database: Option<String>) {
    let town = town(database, &[("Harbour", 4..5)]);
    let [_, week] = weeks(&town);
    town.send(&town.open_office(), [honest(&week, 4)]);
    let stored = town.runtime.block_on(async {
        let store = Store::open(&town.database).await.unwrap();
        let query = sqlx::query_scalar::<_, Vec<u8>>("SELECT calendar FROM periods WHERE period > 0");
        let stored = query.fetch_one(store.pool()).await.unwrap();
        store.pool().close().await;
        stored
    });
    let mut signed: SignedCalendar = wire::decode_versioned(&stored).unwrap();
    signed.calendar.start_ms ^= 1 << 28;
    change(&town, "UPDATE periods SET calendar = $1 WHERE period > 0", Some(wire::encode_versioned(&signed)));
    stops(&town, "export --period 2025-10-30", "a calendar in the database is damaged");
}

/// Without its move, one exact invoice would bill two households' energy.
fn a_damaged_move_bills_no_household_for_another(database: Option<String>) {
    let town = town(database, &[("Harbour", 4..6)]);
    let [_, week] = weeks(&town);
    town.send(&town.open_office(), [honest(&week, 4)]);
    town.write("moves.csv", "meter,day\n4,2025-10-30\n");
    let invoice = format!("{INVOICES} --meter 4 --every-household");
    for damage in ["day = '2024-10-30'", "meter = 5", "meter = 68"] {
        town.run(0, "moves moves.csv");
        assert!(!town.run(0, &invoice).0.contains("false"));
        change(&town, &format!("UPDATE moves SET {damage}"), None);
        stops(&town, &invoice, "a stored move of meter");
        change(&town, "DELETE FROM moves", None);
    }
}

fn a_damaged_index_hides_no_move(database: Option<String>) {
    let town = town(database, &[("Harbour", 4..6)]);
    let [_, week] = weeks(&town);
    town.send(&town.open_office(), [honest(&week, 4)]);
    town.write("moves.csv", "meter,day\n4,2025-10-30\n");
    town.run(0, "moves moves.csv");
    let invoice = format!("{INVOICES} --meter 4 --every-household");
    let sound = town.run(0, &invoice).0;
    assert!(sound.contains("2025-10-30"), "{sound}");
    hide_last_row(&town, "moves", 4);
    assert_eq!(town.run(0, &invoice).0, sound);
}

fn a_damaged_index_leaves_no_meter_out_of_a_run(database: Option<String>) {
    let town = town(database, &[("Harbour", 4..7)]);
    let [_, week] = weeks(&town);
    town.send(&town.open_office(), [4, 5, 6].map(|meter| honest(&week, meter)));
    assert_eq!(town.json(0, INVOICES).len(), 3);
    hide_last_row(&town, "enrolments", 6);
    let said = town.run(3, INVOICES).1;
    assert!(said.contains("found only 2 of the period's 3 enrolments"), "{said}");
    stops(&town, &format!("{INVOICES} --meter 6"), "the index of `enrolments` is damaged");
    stops(&town, &format!("{INVOICES} --meter 7"), "was not enrolled");
}

/// One flipped bit can take a row from a table of PostgreSQL. Here it is deleted.
fn a_lost_row_hides_no_move(database: Option<String>) {
    let town = town(database, &[("Harbour", 4..6)]);
    let [_, week] = weeks(&town);
    town.send(&town.open_office(), [honest(&week, 4)]);
    let invoice = format!("{INVOICES} --meter 4 --every-household");
    let unmoved = town.run(0, &invoice).0;
    town.write("moves.csv", "meter,day\n4,2025-10-30\n");
    town.run(0, "moves moves.csv");
    let moved = town.run(0, &invoice).0;
    assert_ne!(moved, unmoved);
    change(&town, "DELETE FROM moves", None);
    assert_eq!(town.run(0, &invoice).0, moved);
    town.run(0, "moves --undo moves.csv");
    assert_eq!(town.run(0, &invoice).0, unmoved);
}

/// Later amendments do not make up for it.
fn a_lost_row_leaves_no_meter_out_of_a_run(database: Option<String>) {
    let mut town = town(database, &[("Farm", 0..1), ("Harbour", 4..7)]);
    weeks(&town);
    let _office = town.open_office();
    change(&town, "DELETE FROM enrolments WHERE meter = 6", None);
    stops(&town, INVOICES, "has only 3 of its 4 rows");
    stops(&town, &format!("{INVOICES} --meter 6"), "has only 3 of its 4 rows");
    town.enrol(1024, "Farm", &[4, 30]);
    town.await_office();
    stops(&town, INVOICES, "has only 5 of its 6 rows");
}

/// Meter 0 is silent. If the means were forgotten, its two estimates would differ by meter 51's statement.
fn a_lost_row_hides_no_means(database: Option<String>) {
    let town = town(database, &[("Harbour", 0..52)]);
    let ([_, week], office) = (weeks(&town), town.open_office());
    town.send(&office, (1..51).map(|meter| statement(&week, meter, WEEK, |_| 100)));
    let invoice = format!("{INVOICES} --meter 0 --every-household");
    let first = town.run(0, &invoice).0;
    town.send(&office, [statement(&week, 51, WEEK, |_| 0)]);
    // Each run puts back the row that was lost before it.
    for name in ["means 676", "means again 676", "means 676"] {
        change(&town, &format!("DELETE FROM settings WHERE name = '{name}'"), None);
        assert_eq!(town.run(0, &invoice).0, first);
    }
}

/// The office goes through the amendments again. At the first it would set aside the statement of meter 4's last key.
fn a_lost_count_of_adoptions_costs_no_statement(database: Option<String>) {
    let town = town(database, &[("Harbour", 4..6)]);
    let [_, week] = weeks(&town);
    town.amend(20, &[], &[(4, 40)]);
    town.amend(21, &[], &[(4, 4)]);
    town.send(&town.open_office(), [4, 5].map(|meter| honest(&week, meter)));
    change(&town, "DELETE FROM settings WHERE name = 'adoptions'", None);
    // One that comes meanwhile still counts.
    town.amend(22, &[], &[(5, 50)]);
    let _office = town.open_office();
    assert_eq!(select(&town, &["meter"], "statements"), ["4"]);
}

/// The index's entry for the count of adoptions comes to lead to a sound row with a larger number, and PostgreSQL does
/// not look at that row's name. The office would pass over the next amendments, and bill a thief's statement as exact.
#[test]
#[ignore = "needs PostgreSQL"]
fn a_damaged_index_puts_no_setting_in_the_place_of_another() {
    let server = crate::postgres::Postgres::new();
    let town = town(Some(server.url()), &[("Harbour", 4..6)]);
    let ([_, week], office) = (weeks(&town), town.open_office());
    town.send(&office, [honest(&week, 4)]);
    drop(office);
    let live = |is| format!("UPDATE pg_index SET indislive = {is} WHERE indrelid = 'settings'::regclass");
    // With no index in sight, the row is changed within its page, and its entry goes on leading to it.
    let swap = "UPDATE settings SET (name, value, checksum) =
                (SELECT name, value, checksum FROM settings WHERE name = 'enrolment rows') WHERE name = 'adoptions'";
    for sql in [&live(false), swap, &live(true)] {
        change(&town, sql, None);
    }
    town.runtime.block_on(async {
        let store = Store::open(&town.database).await.unwrap();
        let by_index = sqlx::raw_sql("ALTER ROLE CURRENT_USER SET enable_seqscan = off");
        by_index.execute(store.pool()).await.unwrap();
        store.pool().close().await;
    });
    town.amend(100, &[], &[(4, 40)]);
    let _office = town.start_office("");
    stops(&town, &format!("{INVOICES} --meter 4"), "the index of `settings` is damaged");
}

/// Changes the SQLite file. `damage` is also told where the first page of this table's index begins.
fn damage_index(town: &Town, table: &str, damage: impl FnOnce(&mut [u8], usize)) {
    let rest = format!("sqlite_schema, pragma_page_size() WHERE type = 'index' AND tbl_name = '{table}'");
    let page = select(town, &["(rootpage - 1) * page_size"], &rest)[0].parse().unwrap();
    town.runtime.block_on(async {
        let store = Store::open(&town.database).await.unwrap();
        sqlx::raw_sql("PRAGMA wal_checkpoint(TRUNCATE)").execute(store.pool()).await.unwrap();
        store.pool().close().await;
    });
    let mut bytes = std::fs::read(&town.database).unwrap();
    damage(&mut bytes, page);
    std::fs::write(&town.database, bytes).unwrap();
}

/// The index's second pointer comes to lead to its first entry. Meter 4 would get two exact invoices for one week.
#[test]
fn a_damaged_index_bills_no_statement_twice() {
    let town = town(None, &[("Harbour", 4..7)]);
    let [_, week] = weeks(&town);
    town.send(&town.open_office(), [4, 5, 6].map(|meter| honest(&week, meter)));
    damage_index(&town, "statements", |bytes, page| bytes.copy_within(page + 8..page + 10, page + 10));
    stops(&town, INVOICES, "the index of `statements` is damaged");
}

/// The index's pointer to its last page comes to lead to its first, which has more entries. So the count is no help.
#[test]
fn a_damaged_index_puts_no_meters_in_the_place_of_others() {
    let town = town(None, &[("Harbour", 0..5000)]);
    weeks(&town);
    drop(town.open_office());
    damage_index(&town, "enrolments", |bytes, page| {
        let first = page + usize::from(u16::from_be_bytes([bytes[page + 12], bytes[page + 13]]));
        bytes.copy_within(first..first + 4, page + 8);
    });
    let output = town.command(INVOICES).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(
        output.status.code() == Some(3) && said.contains("the index of `enrolments` is damaged"),
        "{said}"
    );
}

/// Meter 0 is silent. If the means were forgotten, its two estimates would differ by meter 51's statement.
#[test]
fn a_damaged_index_hides_no_means() {
    let town = town(None, &[("Harbour", 0..52)]);
    let ([_, week], office) = (weeks(&town), town.open_office());
    town.send(&office, (1..51).map(|meter| statement(&week, meter, WEEK, |_| 100)));
    let invoice = format!("{INVOICES} --meter 0 --every-household");
    let first = town.run(0, &invoice).0;
    town.send(&office, [statement(&week, 51, WEEK, |_| 0)]);
    drop(office);
    change(&town, "DELETE FROM settings WHERE name = 'means again 676'", None);
    damage_index(&town, "settings", |bytes, page| {
        let name = bytes[page..].windows(9).position(|it| it == b"means 676").unwrap();
        bytes[page + name + 8] ^= 1;
    });
    assert_eq!(town.run(0, &invoice).0, first);
}

/// The meter would cut its period on the wrong day, and both invoices would be exact.
fn a_damaged_move_is_in_no_call(database: Option<String>) {
    let town = town(database, &[("Harbour", 4..6)]);
    let month = town.calendar("2025-10-20", "2025-11-16", NIGHT_AND_DAY);
    let office = town.open_office();
    town.write("moves.csv", "meter,day\n4,2025-11-03\n");
    town.run(0, "moves moves.csv");
    change(&town, "UPDATE moves SET day = '2025-11-07'", None);
    assert_eq!([4, 5].map(|meter| town.called_for(&office, meter, 0, 0)), [None, Some(month.digest())]);
    change(&town, "DELETE FROM moves", None);
    town.run(0, "moves moves.csv");
    assert_eq!(town.called_for(&office, 4, 0, 0), Some(month.digest()));
}

/// Meter 5 has never stated. Its estimate would be its neighbour's statement.
fn a_damaged_statement_of_an_earlier_period_is_nobodys_history(database: Option<String>) {
    let town = town(database, &[("Harbour", 4..6)]);
    let [before, _] = weeks(&town);
    town.send(&town.open_office(), [honest(&before, 4)]);
    change(&town, "UPDATE statements SET meter = 5", None);
    stops(
        &town,
        &format!("{INVOICES} --meter 5"),
        "statement of meter 5 is damaged, in the period from 2025-10-20",
    );
}

/// Meter 0 is silent. If the means were forgotten, its two estimates would differ by meter 51's statement.
fn damaged_means_show_no_neighbour(database: Option<String>) {
    let town = town(database, &[("Harbour", 0..52)]);
    let ([_, week], office) = (weeks(&town), town.open_office());
    town.send(&office, (1..51).map(|meter| statement(&week, meter, WEEK, |_| 100)));
    let invoice = format!("{INVOICES} --meter 0 --every-household");
    let first = town.run(0, &invoice).0;
    town.send(&office, [statement(&week, 51, WEEK, |_| 0)]);
    assert_eq!(town.run(0, &invoice).0, first);

    change(&town, "UPDATE settings SET name = 'means 677' WHERE name = 'means 676'", None);
    stops(&town, &invoice, "setting \"means 677\" is damaged");
    change(&town, "UPDATE settings SET name = 'means 676' WHERE name = 'means 677'", None);
    // The count of meters falls from 50 to 18.
    change(
        &town,
        "UPDATE settings SET value = REPLACE(value, '32000000', '12000000') WHERE name = 'means 676'",
        None,
    );
    stops(&town, &invoice, "setting \"means 676\" is damaged");
}

/// The office would pass over the next amendments, and bill a thief's statement as exact.
fn a_damaged_count_of_adoptions_hides_no_amendment(database: Option<String>) {
    let town = town(database, &[("Harbour", 4..6)]);
    let ([_, week], office) = (weeks(&town), town.open_office());
    town.send(&office, [honest(&week, 4)]);
    drop(office);
    change(&town, "UPDATE settings SET value = '1' WHERE name = 'adoptions'", None);
    town.amend(100, &[], &[(4, 40)]);
    let _office = town.start_office("");
    stops(&town, &format!("{INVOICES} --meter 4"), "setting \"adoptions\" is damaged");
}

fn a_damaged_total_is_not_called_signed(database: Option<String>) {
    let town = town(database, &[("Harbour", 0..50)]);
    let [week, _] = weeks(&town);
    town.publish(week.period().end, |meter, interval| Some(reading(meter, interval)));
    town.send(&town.open_office(), (0..50).map(|meter| honest(&week, meter)));
    town.run(0, "series");
    let row = "WHERE interval_number = 675 AND district = 'Harbour'";
    change(&town, &format!("UPDATE totals SET net_wh = net_wh + 4096 {row}"), None);
    for command in ["series", "reconcile"] {
        stops(&town, command, "a stored total of intervals 673 to 675 is damaged");
    }
}

fn a_lost_mark_hides_no_meter_that_exceeds_its_class(database: Option<String>) {
    let town = town(database, &[("Harbour", 4..5)]);
    let [_, week] = weeks(&town);
    town.send(&town.open_office(), [Statement { over_class: true, ..honest(&week, 4) }]);
    change(&town, "UPDATE statements SET over_class = 0", None);
    assert_eq!(town.json(0, INVOICES)[0]["over_class"], true);
}
