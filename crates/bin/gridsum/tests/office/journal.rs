//! Whatever the database goes back to, the journal brings back all that only the office knew. No meter helps.

use crate::homes::honest;
use crate::postgres::Postgres;
use crate::town::{NIGHT_AND_DAY, Office, Town};
use crate::{select, town};
use gridsum_protocol::billing::{Calendar, Response, Statement};
use std::path::Path;

on_both!(
    a_statement_comes_back_however_old_the_backup_is,
    every_backup_and_none_give_the_same_invoices,
    a_journal_that_is_missing_or_behind_stops_the_office_until_one_is_written,
    a_database_that_never_had_a_journal_is_copied_into_one,
    a_replay_that_lacks_a_calendar_holds_up_invoices_until_it_has_it,
    a_statement_that_was_set_aside_stays_there_in_a_new_journal,
    an_office_of_schema_5_stores_no_statement_once_its_database_is_upgraded,
    a_journal_that_was_begun_by_mistake_is_joined_to_the_real_one,
    an_empty_database_without_its_journal_does_not_pass_for_a_new_office,
    an_office_whose_journal_may_share_the_databases_disk_does_not_start,
    a_key_that_was_given_up_stays_so_after_any_restore
);

const TARIFF: &str = "currency = 'EUR'\nimport = { night = 0.1, day = 0.3 }\nexport = { '*' = 0 }";
const HEAD_BYTES: usize = 256;
const RUN: &str = "run --office-key office.key --listen 127.0.0.1:0";
const JOURNAL: &str = "office.journal";

fn week(town: &Town, number: i32) -> Calendar {
    let day =
        |days: i32| (jiff::civil::date(2025, 10, 20) + jiff::Span::new().days(7 * number + days)).to_string();
    town.write("tariff.toml", TARIFF);
    town.calendar(&day(0), &day(6), NIGHT_AND_DAY)
}

fn invoices(town: &Town, day: &str) -> String {
    town.run(0, &format!("invoices --tariff tariff.toml --period {day}")).0
}

fn stored(town: &Town) -> Vec<String> {
    select(town, &["period", "meter", "import_kwh"], "statements ORDER BY period, meter")
}

fn moves(town: &Town, arguments: &str, rows: &str) {
    town.write("moves.csv", &format!("meter,day\n{rows}\n"));
    town.run(0, &format!("moves moves.csv {arguments}"));
}

/// Makes the database look like one of schema 5, which knows no journal.
fn downgrade(town: &Town) {
    town.execute(
        "DELETE FROM settings WHERE name = 'journal'; DROP TABLE displays;
         DROP VIEW silent_meters; DROP TABLE silences; DROP TABLE newest_list;
         ALTER TABLE statements RENAME COLUMN row_checksum TO checksum;
         UPDATE settings SET value = '5' WHERE name = 'schema'",
    );
}

/// The backup is seven weeks old. A meter keeps six statements, so only the journal has the oldest.
fn a_statement_comes_back_however_old_the_backup_is(database: Option<String>) {
    let town = town(database, &[("Harbour", 1..3)]);
    let weeks = Vec::from_iter((0..7).map(|number| week(&town, number)));
    let office = town.open_office();
    town.back_up("backup");
    town.send(&office, weeks.iter().map(|week| honest(week, 1)));
    let before = stored(&town);
    drop(office);
    for backup in [Some("backup"), None] {
        town.restore(backup);
        let _office = town.open_office();
        assert_eq!((stored(&town), before.len()), (before.clone(), 7));
    }
}

/// Meter 3 is given a new key after it has stated, and meter 4's row is deleted, whereupon it states something else.
fn every_backup_and_none_give_the_same_invoices(database: Option<String>) {
    let town = town(database, &[("Harbour", 0..60)]);
    let (first, office) = (week(&town, 0), town.open_office());
    town.back_up("0");
    moves(&town, "", "1,2025-10-23\n2,2025-10-24");
    town.send(&office, (1..55).map(|meter| honest(&first, meter)));
    invoices(&town, "2025-10-20");
    town.back_up("1");
    let third = week(&town, 2);
    town.amend(100, &[], &[(3, 103)]);
    town.await_office();
    town.run(0, "give-up 2025-10-30");
    moves(&town, "--undo", "2,2025-10-24");
    town.back_up("2");
    town.execute("DELETE FROM statements WHERE meter = 4");
    town.send(&office, [Statement { meter: 4, ..honest(&first, 5) }, honest(&first, 55), honest(&third, 1)]);
    let request = [town.seal_as(103, Statement { meter: 3, ..honest(&first, 7) })];
    assert!(town.is_receipt(&request[0], &town.post(&office, &request)[0]));
    let all = || {
        let aside = select(&town, &["COUNT(*)"], "superseded_statements WHERE meter = 3");
        (
            stored(&town),
            aside,
            ["2025-10-20", "2025-11-03"].map(|day| invoices(&town, day)),
            town.run(0, "status"),
        )
    };
    let before = all();
    assert!(before.1 == ["1"] && before.2[0].contains("1,Harbour,2025-10-23") && before.3.1.is_empty());
    drop(office);
    for backup in [Some("2"), Some("0"), None, Some("1")] {
        town.restore(backup);
        let _office = town.open_office();
        assert_eq!(all(), before, "{backup:?}");
    }
}

fn a_replay_that_lacks_a_calendar_holds_up_invoices_until_it_has_it(database: Option<String>) {
    let town = town(database, &[("Harbour", 1..3)]);
    let (first, office) = (week(&town, 0), town.open_office());
    town.back_up("backup");
    town.send(&office, [honest(&first, 1)]);
    town.back_up("later");
    let before = invoices(&town, "2025-10-20");
    drop(office);
    // A command needs no office, and no key, if the database knows the meters and the calendar.
    town.restore(Some("backup"));
    assert!(town.run(0, "status").1.contains("not level"));
    assert_eq!(invoices(&town, "2025-10-20"), before);

    let second = week(&town, 1);
    town.send(&town.open_office(), [honest(&second, 1)]);
    town.restore(Some("later"));
    for command in ["invoices --tariff tariff.toml", "export", "reconcile", "new-journal other"] {
        let (out, said) = town.run(3, command);
        assert!(out.is_empty() && said.contains("behind its journal"), "{said}");
    }
    drop(town.open_office());
    assert_eq!(stored(&town).len(), 2);
}

fn a_journal_that_is_missing_or_behind_stops_the_office_until_one_is_written(database: Option<String>) {
    let town = town(database, &[("Harbour", 1..4)]);
    let (week, office, journal) = (week(&town, 0), town.open_office(), town.path(JOURNAL));
    moves(&town, "", "1,2025-10-23");
    town.back_up("backup");
    let older = std::fs::read(&journal).unwrap();
    town.send(&office, [honest(&week, 1)]);
    moves(&town, "--undo", "1,2025-10-23");
    let is_stopped = |office: &Office, why: &str| {
        // A repeat gets no receipt either.
        assert_eq!(
            town.post(office, &[1, 2].map(|meter| town.seal(honest(&week, meter)))),
            [Response::Wait, Response::Wait]
        );
        for command in ["invoices --tariff tariff.toml", "moves moves.csv", "run --office-key office.key"] {
            let (out, said) = town.run(3, command);
            assert!(out.is_empty() && said.contains(why), "{command}: {said}");
        }
    };
    std::fs::write(&journal, older).unwrap();
    is_stopped(&office, "older than the database");
    assert!(town.run(3, &format!("new-journal {JOURNAL}")).1.contains("move it away"));
    std::fs::remove_file(&journal).unwrap();
    is_stopped(&office, "is missing");
    assert!(!journal.exists());

    town.run(0, &format!("new-journal {JOURNAL}"));
    town.send(&office, [honest(&week, 2)]);
    let before = invoices(&town, "2025-10-20");
    drop(office);
    for backup in [Some("backup"), None] {
        town.restore(backup);
        let _office = town.open_office();
        assert_eq!(invoices(&town, "2025-10-20"), before);
    }
}

fn a_database_that_never_had_a_journal_is_copied_into_one(database: Option<String>) {
    let town = town(database, &[("Harbour", 0..60)]);
    let week = week(&town, 0);
    town.send(&town.open_office(), (1..55).map(|meter| honest(&week, meter)));
    moves(&town, "", "1,2025-10-23");
    invoices(&town, "2025-10-20");
    town.send(&town.open_office(), [honest(&week, 55)]);
    let before = invoices(&town, "2025-10-20");
    downgrade(&town);
    std::fs::remove_file(town.path(JOURNAL)).unwrap();
    assert_eq!(invoices(&town, "2025-10-20"), before);
    assert!(Town::refusal(&mut town.command(RUN)).is_some(), "it may be a backup from before the journal");
    drop(town.start_office("--begin-journal"));
    drop(town.open_office());
    town.restore(None);
    drop(town.open_office());
    assert_eq!(invoices(&town, "2025-10-20"), before);
}

/// The programs of commit 1bd5d95f made it with `gridsum-lab week --hourly`, and its invoices. Its totals are left out.
#[test]
fn a_database_of_schema_5_gives_the_same_invoices_and_a_journal_that_restores_them() {
    let (town, stored) = (
        town(None, &[("Harbour", 1..2)]),
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/office/stored/schema-5"),
    );
    for name in ["office.sqlite", "tariff.toml"] {
        std::fs::copy(stored.join(name), town.path(name)).unwrap();
    }
    let before = std::fs::read_to_string(stored.join("invoices.csv")).unwrap();
    town.restore(Some("office.sqlite"));
    assert_eq!(invoices(&town, "2025-10-20"), before);
    town.run(0, &format!("new-journal {JOURNAL}"));
    town.restore(Some("office.sqlite"));
    town.execute("DELETE FROM statements; DELETE FROM moves; DELETE FROM move_copies");
    assert_eq!(invoices(&town, &format!("2025-10-20 --journal {JOURNAL}")), before);
}

/// A standby that lagged takes over, and nothing is restarted.
#[test]
#[ignore = "needs PostgreSQL"]
fn postgresql_may_go_back_under_a_running_office() {
    let postgres = Postgres::new();
    let town = town(Some(postgres.url()), &[("Harbour", 1..3)]);
    let (week, office) = (week(&town, 0), town.open_office());
    town.execute("CREATE TABLE earlier AS SELECT * FROM settings");
    town.send(&office, [honest(&week, 1)]);
    town.execute(
        "SELECT pg_advisory_xact_lock(7400);
         DELETE FROM statements; DELETE FROM settings; INSERT INTO settings SELECT * FROM earlier",
    );
    town.eventually("the statement", || stored(&town).len() == 1);
}

#[test]
fn a_repeat_is_appended_once_and_a_torn_end_costs_nothing() {
    let town = town(None, &[("Harbour", 1..3)]);
    let (week, office) = (week(&town, 0), town.open_office());
    town.send(&office, [honest(&week, 1)]);
    moves(&town, "", "1,2025-10-23");
    let once = std::fs::read(town.path(JOURNAL)).unwrap();
    town.send(&office, [honest(&week, 1)]);
    moves(&town, "", "1,2025-10-23");
    assert_eq!(std::fs::read(town.path(JOURNAL)).unwrap(), once);
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&town.path(JOURNAL).metadata().unwrap()) & 0o077, 0);

    std::fs::write(town.path(JOURNAL), [&once[..], &[0x55; 1000]].concat()).unwrap();
    town.send(&office, [honest(&week, 2)]);
    drop(office);
    town.restore(None);
    drop(town.open_office());
    assert_eq!(stored(&town).len(), 2);
}

/// A trigger fails the last write of the transaction, which follows the append.
#[test]
fn a_statement_whose_commit_fails_gets_no_receipt_and_is_appended_once() {
    let town = town(None, &[("Harbour", 1..3)]);
    let (week, office) = (week(&town, 0), town.open_office());
    town.execute(
        "CREATE TRIGGER no_room BEFORE UPDATE ON settings WHEN NEW.name = 'journal' BEGIN SELECT RAISE(ABORT, 'full'); END",
    );
    let (request, length) = ([town.seal(honest(&week, 1))], || town.path(JOURNAL).metadata().unwrap().len());
    let empty = length();
    let lengths = [(); 3].map(|()| (assert_eq!(town.post(&office, &request), [Response::Wait]), length()).1);
    town.execute("DROP TRIGGER no_room");
    town.send(&office, [honest(&week, 1)]);
    assert!(empty < length() && lengths == [length(); 3] && stored(&town).len() == 1);
}

/// Each seventh byte that a restore needs is changed in turn, and the file is cut there.
#[test]
fn no_damage_to_a_journal_passes_for_a_whole_restore() {
    let town = town(None, &[("Harbour", 1..3)]);
    let (week, office) = (week(&town, 0), town.open_office());
    town.back_up("backup");
    let applied = HEAD_BYTES..town.path(JOURNAL).metadata().unwrap().len() as usize;
    [1, 2].into_iter().for_each(|meter| town.send(&office, [honest(&week, meter)]));
    drop(office);
    let sound = std::fs::read(town.path(JOURNAL)).unwrap();
    for at in (0..sound.len()).step_by(7).filter(|at| !applied.contains(at)) {
        let mut changed = sound.clone();
        changed[at] ^= 4;
        for bytes in [&changed, &sound[..at]] {
            std::fs::write(town.path(JOURNAL), bytes).unwrap();
            town.restore(Some("backup"));
            let (out, said) = town.run(3, "export --period 2025-10-20");
            assert!(out.is_empty() && said.contains("new-journal"), "{at}: {said}");
        }
    }
}

#[test]
fn damage_that_no_restore_has_met_yet_stops_an_office_until_it_has_a_new_journal() {
    let town = town(None, &[("Harbour", 1..3)]);
    let week = week(&town, 0);
    town.send(&town.open_office(), [honest(&week, 1)]);
    let mut bytes = std::fs::read(town.path(JOURNAL)).unwrap();
    bytes[HEAD_BYTES + 8] ^= 1;
    std::fs::write(town.path(JOURNAL), bytes).unwrap();
    town.write("office.log", "");
    let office = town.start_office("--admin-listen 127.0.0.1:0");
    town.eventually("the error", || town.log().contains("is damaged at byte 256"));
    assert_eq!(crate::operating::get(&town, "/readyz").0, 503);

    let request = [town.seal(honest(&week, 2))];
    assert_eq!(town.post(&office, &request), [Response::Wait]);
    town.write("moves.csv", "meter,day\n1,2025-10-23\n");
    assert!(town.run(3, "moves moves.csv").1.contains("is damaged at byte 256"));
    assert!(town.run(0, "status").1.contains("is damaged at byte 256"));
    std::fs::remove_file(town.path(JOURNAL)).unwrap();
    town.run(0, &format!("new-journal {JOURNAL}"));
    town.send(&office, [honest(&week, 2)]);
    drop(office);
    town.restore(None);
    drop(town.open_office());
    assert_eq!(stored(&town).len(), 2);
}

/// The journal has been replaced twice. Its volume is away in a restore, so another is written, and then it is back.
#[test]
fn a_journal_that_was_taken_for_lost_does_not_pass_for_the_successor_of_a_later_one() {
    for backup in [None, Some("backup")] {
        let (town, new_journal) = (town(None, &[("Harbour", 1..3)]), format!("new-journal {JOURNAL}"));
        week(&town, 0);
        drop(town.open_office());
        town.back_up("backup");
        for _ in 0..2 {
            std::fs::remove_file(town.path(JOURNAL)).unwrap();
            town.run(0, &new_journal);
        }
        std::fs::rename(town.path(JOURNAL), town.path("away")).unwrap();
        town.restore(backup);
        assert!(Town::refusal(&mut town.command(RUN)).is_some());
        town.run(0, &new_journal);
        drop(town.open_office());
        moves(&town, "", "1,2025-10-23");
        let said = Town::refusal(&mut town.command(&format!("{RUN} --journal away")));
        assert!(said.is_some_and(|it| it.contains("older than the database")), "{backup:?}");
        assert_eq!(select(&town, &["COUNT(*)"], "moves"), ["1"]);
    }
}

/// It is copied in several transactions, and replayed in several.
#[test]
fn a_large_database_is_copied_whole() {
    let town = town(None, &[("Harbour", 0..9000)]);
    let weeks = [0, 1].map(|number| honest(&week(&town, number), 0));
    let office = town.open_office();
    for (first, week) in (0..9).flat_map(|thousand| weeks.iter().map(move |week| (1000 * thousand, week))) {
        town.send(&office, (first..first + 1000).map(|meter| Statement { meter, ..week.clone() }));
    }
    drop(office);
    std::fs::remove_file(town.path(JOURNAL)).unwrap();
    town.run(0, &format!("new-journal {JOURNAL}"));
    println!("{} bytes", town.path(JOURNAL).metadata().unwrap().len());
    town.restore(None);
    drop(town.open_office());
    assert_eq!(select(&town, &["COUNT(*)"], "statements"), ["18000"]);
}

#[test]
fn a_journal_that_has_been_replaced_says_where_it_goes_on() {
    let town = town(None, &[("Harbour", 1..3)]);
    let week = week(&town, 0);
    drop(town.open_office());
    town.back_up("backup");
    town.run(0, "new-journal second.journal");
    town.send(&town.open_office(), [honest(&week, 1)]);
    town.restore(Some("backup"));
    assert!(town.run(3, "export").1.contains("second.journal; give that as --journal"));
    assert!(town.run(0, "export --journal second.journal").0.contains(",false,statement,"));
}

#[test]
fn a_journal_serves_one_deployment_and_its_folder_is_never_made() {
    let (first, second) = (town(None, &[("Harbour", 1..3)]), town(None, &[("Harbour", 1..4)]));
    drop(first.open_office());
    let run = |journal: &Path| {
        second.run(3, &format!("run --office-key office.key --journal {}", journal.display())).1
    };
    assert!(run(&first.path(JOURNAL)).contains("another deployment"));
    assert!(run(Path::new("volume/office.journal")).contains("mount its volume"));
    assert!(run(Path::new("committee.toml")).contains("no office's journal"));
}

/// Meter 1's row is deleted, whereupon it states something else. A replay then sets its first statement aside.
fn a_statement_that_was_set_aside_stays_there_in_a_new_journal(database: Option<String>) {
    let town = town(database, &[("Harbour", 1..3)]);
    let (week, office) = (week(&town, 0), town.open_office());
    town.send(&office, [honest(&week, 1)]);
    town.execute("DELETE FROM statements");
    town.send(&office, [Statement { meter: 1, ..honest(&week, 5) }]);
    let before = invoices(&town, "2025-10-20");
    drop(office);
    for _ in 0..2 {
        town.restore(None);
        drop(town.open_office());
        assert_eq!(invoices(&town, "2025-10-20"), before);
        assert_eq!(select(&town, &["COUNT(*)"], "superseded_statements"), ["1"]);
        std::fs::remove_file(town.path(JOURNAL)).unwrap();
        town.run(0, &format!("new-journal {JOURNAL}"));
    }
}

/// No office has started since the restore. Without the move, one household would be billed for two, and called exact.
#[test]
fn a_command_on_a_backup_from_before_the_journal_finds_the_one_beside_it() {
    let town = town(None, &[("Harbour", 1..3)]);
    let week = week(&town, 0);
    town.send(&town.open_office(), [honest(&week, 1)]);
    town.execute("DELETE FROM settings WHERE name = 'journal'");
    town.back_up("backup");
    town.send(&town.open_office(), [honest(&week, 2)]);
    moves(&town, "", "1,2025-10-23");
    let before = invoices(&town, "2025-10-20");
    town.restore(Some("backup"));
    assert_eq!(invoices(&town, "2025-10-20"), before);
}

/// A trigger stops the command where a kill might: the old journal names the new one, which is still empty.
#[test]
fn a_new_journal_that_is_cut_short_loses_nothing_of_the_old_one() {
    let town = town(None, &[("Harbour", 1..3)]);
    let (week, office) = (week(&town, 0), town.open_office());
    town.back_up("backup");
    town.send(&office, [honest(&week, 1)]);
    town.execute(
        r#"CREATE TRIGGER cut BEFORE UPDATE ON settings WHEN NEW.value LIKE '%"generation":2%'
           BEGIN SELECT RAISE(ABORT, 'cut short'); END"#,
    );
    assert!(town.run(3, "new-journal second.journal").1.contains("cut short"));
    let has_receipt = town.post(&office, &[town.seal(honest(&week, 2))]) != [Response::Wait];
    drop(office);
    town.restore(Some("backup"));
    assert!(town.run(3, "export").1.contains("second.journal; give that as --journal"));
    town.run(0, "export --journal second.journal");
    assert_eq!((stored(&town).len(), has_receipt), (1, false));
}

/// Such an office looks at the schema only when it starts. This is how it writes, with no word to the journal.
fn an_office_of_schema_5_stores_no_statement_once_its_database_is_upgraded(database: Option<String>) {
    let town = town(database, &[("Harbour", 1..3)]);
    drop(town.open_office());
    downgrade(&town);
    let sql = "INSERT INTO statements (period, meter, from_day, until_day, metered_intervals, believed_intervals,
               over_class, import_kwh, export_kwh, statement, checksum) VALUES (0, 1, 0, 7, 0, 0, 0, 0, 0, '', 0)";
    town.runtime.block_on(async {
        let store = gridsum_office::Store::open(&town.database).await.unwrap();
        assert!(sqlx::raw_sql(sql).execute(store.pool()).await.unwrap_err().to_string().contains("checksum"));
    });
}

/// An empty database is started while the journal is away, and is told to begin one.
fn a_journal_that_was_begun_by_mistake_is_joined_to_the_real_one(database: Option<String>) {
    let town = town(database, &[("Harbour", 1..3)]);
    let week = week(&town, 0);
    town.send(&town.open_office(), [honest(&week, 1)]);
    std::fs::rename(town.path(JOURNAL), town.path("real.journal")).unwrap();
    town.restore(None);
    drop(town.start_office("--begin-journal"));
    town.send(&town.open_office(), [honest(&week, 2)]);
    assert_eq!(stored(&town).len(), 1);
    assert!(town.run(3, "export --journal real.journal").1.contains("another's"));

    town.execute("DELETE FROM settings WHERE name = 'journal'");
    std::fs::rename(town.path("real.journal"), town.path(JOURNAL)).unwrap();
    for _ in 0..2 {
        drop(town.open_office());
        assert_eq!(stored(&town).len(), 2);
        town.restore(None);
    }
}

fn an_empty_database_without_its_journal_does_not_pass_for_a_new_office(database: Option<String>) {
    let town = town(database, &[("Harbour", 1..3)]);
    assert_eq!(Town::refusal(&mut town.command(RUN)), None, "before any calendar, it is a first start");
    let week = week(&town, 0);
    town.send(&town.open_office(), [honest(&week, 1)]);
    std::fs::rename(town.path(JOURNAL), town.path("real.journal")).unwrap();
    town.restore(None);
    for _ in 0..2 {
        let said = Town::refusal(&mut town.command(RUN));
        assert!(said.is_some_and(|it| it.contains("If this is a restore")) && !town.path(JOURNAL).exists());
    }
    let office = town.start_office("--journal real.journal");
    town.await_office();
    assert_eq!(stored(&town).len(), 1);

    drop(office);
    town.restore(None);
    assert!(Town::refusal(&mut town.command(RUN)).is_some());
    town.run(0, &format!("new-journal {JOURNAL}"));
    town.send(&town.open_office(), [honest(&week, 2)]);
}

fn an_office_whose_journal_may_share_the_databases_disk_does_not_start(database: Option<String>) {
    let (is_sqlite, town) = (database.is_none(), town(database, &[("Harbour", 1..3)]));
    let refusal = |more: &str| {
        Town::refusal(town.command(&format!("{RUN} {more}")).env_remove("GRIDSUM_ACCEPT_ONE_DISK"))
    };
    let is_refused = |more: &str| refusal(more).is_some_and(|it| it.contains("other storage with --journal"));
    assert!(is_refused("") && !town.path(JOURNAL).exists());
    drop(town.open_office());
    assert!(is_refused(""));

    let volume = tempfile::tempdir_in("/dev/shm").unwrap();
    let [link, moved] = ["link", JOURNAL].map(|name| volume.path().join(name));
    std::os::unix::fs::symlink(town.path(JOURNAL), &link).unwrap();
    assert!(!is_sqlite || is_refused(&format!("--journal {}", link.display())));
    std::fs::copy(town.path(JOURNAL), &moved).unwrap();
    assert_eq!(refusal(&format!("--journal {}", moved.display())), None);
}

/// The first week names a key that is lost, and the meter still holds its statement.
fn a_key_that_was_given_up_stays_so_after_any_restore(database: Option<String>) {
    let mut town = town(database, &[("Harbour", 1..3)]);
    let new =
        std::mem::replace(&mut town.office, gridsum_protocol::billing::OfficeSecret::from_seed(&[8; 32]));
    let lost = format!("--lost-key {}", gridsum_protocol::Hash(town.office.public().signing.0));
    week(&town, 0);
    town.office = new;
    let second = week(&town, 1);
    let start = |arguments: &str| {
        town.write("office.log", "");
        let office = town.start_office(&format!("--admin-listen 127.0.0.1:0 {arguments}"));
        town.await_office();
        (town.called_for(&office, 1, second.first, 3).is_some(), crate::operating::get(&town, "/readyz"))
    };
    let unaware = start("--begin-journal");
    town.back_up("backup");
    assert!(matches!(start(&lost), (true, (200, _))));
    for backup in [Some("backup"), None, None] {
        town.restore(backup);
        assert!(matches!(start(""), (true, (200, _))), "{backup:?}");
        std::fs::remove_file(town.path(JOURNAL)).unwrap();
        town.run(0, &format!("new-journal {JOURNAL}"));
    }
    assert!(matches!(unaware, (false, (503, why)) if why.contains(&lost)));
}

/// The journal is mounted read-only, for one command alone. Backups that name it would take it for whole.
#[test]
#[ignore = "needs user namespaces"]
fn a_journal_that_can_be_read_is_not_replaced_unless_it_can_be_marked_so() {
    let town = town(None, &[("Harbour", 1..3)]);
    week(&town, 0);
    drop(town.open_office());
    let script =
        format!("mount -o bind,ro {JOURNAL} {JOURNAL} && exec \"$0\" office new-journal second.journal");
    let mut command = std::process::Command::new("unshare");
    command.args(["-rm", "sh", "-c", &script, env!("CARGO_BIN_EXE_gridsum")]).current_dir(town.path(""));
    let said =
        String::from_utf8(command.env("GRIDSUM_DATABASE", &town.database).output().unwrap().stderr).unwrap();
    assert!(said.contains("cannot be marked as replaced") && !town.path("second.journal").exists(), "{said}");
    std::fs::rename(town.path(JOURNAL), town.path("away")).unwrap();
    town.run(0, "new-journal second.journal");
}

#[test]
fn a_damaged_journal_that_is_left_in_place_says_that_it_has_been_replaced() {
    let town = town(None, &[("Harbour", 1..3)]);
    let week = week(&town, 0);
    town.send(&town.open_office(), [honest(&week, 1)]);
    town.back_up("backup");
    let mut bytes = std::fs::read(town.path(JOURNAL)).unwrap();
    bytes[HEAD_BYTES + 8] ^= 1;
    std::fs::write(town.path(JOURNAL), bytes).unwrap();
    let office = town.start_office("");
    town.eventually("the error", || town.log().contains("is damaged at byte 256"));
    drop(office);
    town.run(0, "new-journal second.journal");
    town.restore(Some("backup"));
    assert!(town.run(3, "export").1.contains("second.journal; give that as --journal"));
}
