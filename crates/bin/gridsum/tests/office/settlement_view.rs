//! What `gridsum office view` serves. `tests/test_settlement.py` drives its page.

use crate::displays::HEADER;
use crate::homes::{WEEK, statement};
use crate::town;
use crate::town::{NIGHT_AND_DAY, Town};
use gridsum_fixtures::process::Guarded;
use gridsum_protocol::billing::{OpenFalls, Statement};
use serde_json::Value;
use std::io::{BufRead, Read, Write};

on_both!(a_view_that_is_left_running_shows_the_restored_database);

const TARIFF: &str = "currency = 'EUR'\nimport = { '*' = 0.3 }\nexport = { '*' = 0.05 }";

struct View {
    _process: Guarded,
    address: String,
    token: String,
}

impl View {
    fn start(town: &Town) -> Self {
        town.write("tariff.toml", TARIFF);
        let mut command = town.command("view --tariff tariff.toml --listen 127.0.0.1:0");
        let (_process, url) = Guarded::listening(&mut command).unwrap();
        let (address, token) = url.strip_prefix("http://").unwrap().split_once("/#token=").unwrap();
        Self { _process, address: address.into(), token: token.into() }
    }

    fn get(&self, path: &str) -> Value {
        let (mut stream, mut answer) = (std::net::TcpStream::connect(&self.address).unwrap(), String::new());
        write!(stream, "GET /v1/periods{path} HTTP/1.0\r\nauthorization: Bearer {}\r\n\r\n", self.token)
            .unwrap();
        stream.read_to_string(&mut answer).unwrap();
        serde_json::from_str(answer.split_once("\r\n\r\n").unwrap().1).unwrap()
    }
}

fn a_view_that_is_left_running_shows_the_restored_database(database: Option<String>) {
    let town = town(database, &[("Harbour", 0..60)]);
    let week = town.calendar("2025-10-20", "2025-10-26", NIGHT_AND_DAY);
    town.publish(300, |_, _| Some(1000));
    let office = town.open_office();
    town.send(&office, (0..60).map(|meter| statement(&week, meter, WEEK, |_| 1000)));
    town.back_up("backup");
    town.publish(week.period().end, |_, _| Some(1000));
    town.await_office();
    let view = View::start(&town);
    let demand = |stored_intervals: u64| {
        assert_eq!(view.get("")[0]["stored_intervals"], stored_intervals);
        let printed = town.command("reconcile --json").output().unwrap().stdout;
        let balances = printed.lines().map(|it| serde_json::from_str::<Value>(&it.unwrap()).unwrap());
        assert_eq!(view.get("/2025-10-20")["balances"], Value::from_iter(balances));
    };
    demand(676);
    town.eventually("a heartbeat", || view.get("/2025-10-20")["heartbeat_ms"].is_u64());
    drop(office);
    town.restore(Some("backup"));
    demand(300);
}

#[test]
fn an_office_that_is_left_running_signs_for_nothing_once_its_file_is_replaced() {
    let town = town(None, &[("Harbour", 0..2)]);
    let week = town.calendar("2025-10-20", "2025-10-26", NIGHT_AND_DAY);
    let office = town.open_office();
    town.back_up("backup");
    town.restore(Some("backup"));
    let request = [town.seal(statement(&week, 1, WEEK, |_| 1000))];
    let answers = town.runtime.block_on(office.link.post(&request)).unwrap_or_default();
    assert!(!answers.iter().any(|it| town.is_receipt(&request[0], it)));
    town.eventually("a warning", || town.log().contains("moved or replaced"));
}

/// Meter 1's display decides a move, and meter 2's is a slip. Meter 3 forgets a fall.
#[test]
fn the_view_and_the_terminal_word_an_invoices_doubts_alike_and_count_the_same_marks() {
    let town = town(None, &[("Harbour", 1..5)]);
    let [a, b] = [("2025-10-27", "2025-11-02"), ("2025-11-03", "2025-11-09")]
        .map(|(first, last)| town.calendar(first, last, NIGHT_AND_DAY));
    let of = |week, meter, now| Statement {
        falls: OpenFalls { at_last_statement: false, now },
        ..statement(week, meter, WEEK, |_| 1000)
    };
    town.send(
        &town.open_office(),
        (1..5).flat_map(|meter| [of(&a, meter, meter == 3), of(&b, meter, false)]),
    );
    town.write("moves.csv", "meter,day\n1,2025-11-07\n");
    town.run(0, "moves moves.csv");
    town.write(
        "rows.csv",
        &format!("{HEADER}\n1,2025-10-27,0,0,2025-11-07,772,0\n2,2025-10-27,0,0,2025-11-10,13440,0"),
    );
    town.run(0, "displays rows.csv");
    let view = View::start(&town);
    for (meter, said, unsaid) in [
        (1, "shared out by what was read from the display", "by days"),
        (2, "the statements come to less", "has settled"),
        (3, "may be too high", "gaps"),
    ] {
        let command =
            format!("invoices --tariff tariff.toml --period 2025-11-03 --meter {meter} --every-household");
        let (bills, terminal) = (view.get(&format!("/2025-11-03/meters/{meter}")), town.run(0, &command).1);
        for bill in bills.as_array().unwrap() {
            let doubts =
                Vec::from_iter(bill["doubts"].as_array().unwrap().iter().flat_map(Value::as_str)).join(" ");
            assert!(
                doubts.contains(said) && !doubts.contains(unsaid) && terminal.contains(&doubts),
                "{doubts}"
            );
        }
    }
    let (invoices, terminal) = (
        &view.get("/2025-11-03")["invoices"],
        town.run(0, "invoices --tariff tariff.toml --period 2025-11-03").1,
    );
    for (mark, count, meter, words) in [
        ("corrected", 2, "1", "are settled"),
        ("display_refused", 1, "2", "have display figures"),
        ("may_be_too_high", 1, "3", "have `forgotten_fall`"),
    ] {
        assert_eq!(
            (&invoices[mark]["count"], &invoices[mark]["first"][0]["meter"]),
            (&count.into(), &meter.into())
        );
        assert!(terminal.contains(&format!("{count} invoice(s) {words}")), "{terminal}");
    }
    assert!(view.get("/2025-10-27")["invoices"]["may_be_too_high"].is_null());
}
