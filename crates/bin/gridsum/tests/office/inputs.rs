//! What people give the office: days, and the place of its database.

use crate::postgres::Postgres;
use crate::town::NIGHT_AND_DAY;
use crate::{select, town};

/// The calendar is of Brussels, two hours ahead of UTC.
#[test]
fn a_day_that_is_given_as_an_instant_is_the_local_day_or_is_refused() {
    let town = town(None, &[("Harbour", 1..2)]);
    town.calendar("2025-10-20", "2025-10-26", NIGHT_AND_DAY);
    drop(town.open_office());
    for (text, is_taken) in [
        ("2025-10-23", true),
        ("2025-10-23 00:00:00", true),
        ("2025-10-23T14:30", true),
        ("2025-10-23T00:00:00+02:00", true),
        ("2025-10-23 00:00:00+00", true),
        ("2025-10-22 22:00:00+00", true),
        ("2025-10-22T22:00:00.000Z", true),
        ("2025-10-22T18:00[America/New_York]", true),
        ("2025-10-22 22:00:00", false),
        ("2025-10-22T23:00:00+00:00", false),
        ("2025-10-23T00:00:00+09:00", false),
    ] {
        town.write("moves.csv", &format!("meter,day\n1,{text}\n"));
        let said = town.run(i32::from(!is_taken), "moves moves.csv").1;
        assert_eq!(
            select(&town, &["day"], "moves"),
            Vec::from_iter(is_taken.then_some("2025-10-23")),
            "{text}"
        );
        assert_eq!(said.contains("line 2"), !is_taken);
        town.execute("DELETE FROM moves; DELETE FROM move_copies");
    }
    town.write(
        "tariff.toml",
        "contracts = 'contracts.csv'\ncurrency = 'EUR'\nimport = { '*' = 1 }\nexport = { '*' = 0 }",
    );
    town.write("contracts.csv", "meter,day,tariff\n1,2025-10-20 22:00:00+00,tariff.toml\n");
    assert!(town.json(0, "invoices --tariff tariff.toml --period 2025-10-20")[0]["tariff"].is_null());
    assert!(town.run(2, "export --period 2025-10-26T23:00+00:00").1.contains("in doubt"));
}

/// Each host is a folder with no server in it.
#[test]
fn a_database_in_no_form_makes_a_stray_file_or_shows_its_password() {
    let town = town(None, &[("Harbour", 1..2)]);
    let files = || std::fs::read_dir(town.path("")).unwrap().count();
    let (before, host) = (files(), town.path("").display().to_string());
    for (text, why) in [
        ("host=HOST dbname=gridsum password=hunter2", "cannot open the database on PostgreSQL"),
        ("password=hunter2", "cannot open the database on PostgreSQL"),
        ("postgresql+psycopg://u:hunter2@/x?host=HOST", "cannot open the database on PostgreSQL"),
        ("jdbc:postgresql:///x?password=hunter2&host=HOST", "cannot open the database on PostgreSQL"),
        (" postgres://u:hunter2@/x", "cannot open the database on PostgreSQL"),
        ("password=a hunter2", "has no ="),
        ("password='hunter2", "not closed"),
        ("user=u;password=hunter2", "spaces between"),
        ("user= password=hunter2", "inside its user"),
        ("dbname=x,password=hunter2", "inside its dbname"),
        ("dbname=postgres://u:hunter2@/x", "inside its dbname"),
        ("postgres:///x&password=hunter2", "inside its dbname"),
        ("jdbc:postgresql:///x?user=u;Password=hunter2", "inside its user"),
        ("postgres://u:1/hunter2@localhost/x?host=HOST", "%2F"),
        ("postgres://u:hunter2?@localhost/x?host=HOST", "%2F"),
        ("postgres:///x?password=a&hunter2=b", "%2F"),
        ("postgres://u:hunter2@localhost:1,localhost:2/x?host=HOST,HOST", "list of hosts"),
        ("host=HOST,HOST password=hunter2", "list of hosts"),
        ("postgres://u:hunter2@/x?channel_binding=require", "channel_binding"),
        ("postgres://u:hunter2@/x?sslcrl=crl.pem", "sslcrl"),
        ("Host=db;Password=hunter2", "must be the path"),
        ("mysql://u:hunter2@db/x", "must be the path"),
        ("postgres:/u:hunter2@db/x", "must be the path"),
        ("'postgres://u:hunter2@db/x'", "must be the path"),
        ("u:hunter2@db", "must be the path"),
        ("sqlite:office.db", "must be the path"),
        ("${DATABASE_URL}", "must be the path"),
        (" ", "must be the path"),
    ] {
        for arguments in ["status", "run --office-key office.key --listen 127.0.0.1:0 --log debug"] {
            let mut command = town.command(arguments);
            command.env("PGHOST", &host).env("GRIDSUM_DATABASE", text.replace("HOST", &host));
            let mut child = command
                .stdout(std::process::Stdio::null())
                .stderr(std::process::Stdio::piped())
                .spawn()
                .unwrap();
            town.eventually("an end", || child.try_wait().unwrap().is_some() || files() > before);
            drop(child.kill());
            let output = child.wait_with_output().unwrap();
            let said = String::from_utf8(output.stderr).unwrap();
            assert_eq!((files(), output.status.code()), (before, Some(3)), "{text}");
            assert!(said.contains(why) && !said.contains("hunter2"), "{text}: {said}");
        }
    }
}

/// The server has no TLS.
#[test]
#[ignore = "needs PostgreSQL"]
fn each_form_of_a_connection_string_connects_unless_it_asks_for_more_than_there_is() {
    let postgres = Postgres::new();
    let town = town(Some(postgres.url()), &[("Harbour", 1..2)]);
    drop(town.open_office());
    let (url, host) = (postgres.url(), postgres.url().split_once("?host=").unwrap().1.to_owned());
    let pairs = format!("host={host} user=office dbname=postgres");
    for (text, variable, code) in [
        (pairs.clone(), "PGAPPNAME", 0),
        (url.replace("postgres:", "postgresql+psycopg:"), "PGAPPNAME", 0),
        (url.replace("postgres:", "jdbc:postgresql:"), "PGAPPNAME", 0),
        (format!("{url}&target_session_attrs=read-write&channel_binding=prefer"), "PGAPPNAME", 0),
        (
            format!("{pairs} target_session_attrs=read-write options='-c default_transaction_read_only=on'"),
            "PGAPPNAME",
            3,
        ),
        (format!("{url}&requiressl=1"), "PGAPPNAME", 3),
        (format!("{url}&channel_binding=require"), "PGAPPNAME", 3),
        (url.clone(), "PGREQUIRESSL", 3),
        (url.clone(), "PGSSLMODE", 3),
    ] {
        let output =
            town.command("status").env("GRIDSUM_DATABASE", &text).env(variable, "1").output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{text} {variable}: {output:?}");
    }
}

#[test]
fn a_password_in_the_wrong_place_is_not_repeated_and_other_slips_are_named() {
    let town = town(None, &[("Harbour", 1..2)]);
    for arguments in [
        "status postgres://u:hunter2@localhost/x",
        "postgres://u:hunter2@localhost/x status",
        "status postgres:///x?password=hunter2",
        "status --databse=postgres://u:hunter2@localhost/x",
        "status --database password= hunter2",
        "give-up --database user=u password=hunter2",
        "give-up --database password= hunter2",
        "export --period postgres://u:hunter2@localhost/x",
        "export --green-button=postgres://u:hunter2@localhost/x",
        "moves password=hunter2",
        "displays postgres://u:hunter2@localhost/x",
        "losses password=hunter2",
        "new-journal password=hunter2",
    ] {
        let said = town.run(2, arguments).1;
        assert!(!said.contains("hunter2"), "{arguments}: {said}");
    }
    for (arguments, slip) in [("--tarif t.toml", "'--tarif'"), ("--tariff t.toml --period soon", "'soon'")] {
        let said =
            town.run(2, &format!("invoices --database postgres://u:hunter2@localhost/x {arguments}")).1;
        assert!(said.contains(slip) && !said.contains("hunter2"), "{said}");
    }
}

#[test]
fn a_standing_file_that_lacks_a_band_in_a_later_period_fails_its_review() {
    let town = town(None, &[("Harbour", 1..3)]);
    let office = gridsum_billing::file::Standing::office_line(&town.office.public());
    let review = |name: &str| {
        let bands = format!(
            "{{ name = '{name}', dates = [2025-10-22] }}, {{ name = 'night', hours = '22:00-07:00' }}"
        );
        let head = "time_zone = 'Europe/Brussels'\nfirst_day = 2025-10-20\nevery = '7 days'";
        town.write("standing.toml", &format!("{office}\n{head}\nband = [{bands}, {{ name = 'day' }}]"));
        town.gridsum("calendar review standing.toml").output().unwrap()
    };
    let said = String::from_utf8(review("holiday").stderr).unwrap();
    assert!(said.contains("from 2025-10-27") && said.contains("another band's name"), "{said}");
    assert!(review("night").status.success());
}
