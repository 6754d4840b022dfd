//! What an estimate may rest on, and what it must not give away.

use crate::homes::{WEEK, statement};
use crate::town;
use crate::town::{INDUSTRIAL, NIGHT_AND_DAY, Town};
use gridsum_protocol::billing::{Calendar, Figure, SignedStatement, Statement};
use gridsum_protocol::{MeterId, wire};

on_both!(
    estimates_from_before_and_after_a_restore_do_not_show_the_statement_that_came_between,
    means_take_in_fifty_statements_at_a_time,
    an_amendment_leaves_a_damaged_statement_and_its_neighbour
);

fn weeks(town: &Town) -> [Calendar; 2] {
    [("2025-10-20", "2025-10-26"), ("2025-10-27", "2025-11-02")]
        .map(|(first, last)| town.calendar(first, last, "band = [{ name = 'flat' }]"))
}

fn stated(calendar: &Calendar, meter: MeterId, import: u64, export: u64) -> Statement {
    let [import, export] = [import, export].map(|kwh| vec![Figure { bands: 1, kwh }]);
    Statement { import, export, ..statement(calendar, meter, WEEK, |_| 0) }
}

/// A meter's basis in the second week, and its figures.
fn exported(town: &Town, meter: MeterId) -> String {
    let csv = town.run(0, "export --period 2025-10-27").0;
    let rows = csv.lines().map(|line| Vec::from_iter(line.split(',')));
    let rows = Vec::from_iter(rows.filter(|row| row[0] == meter.to_string()));
    format!("{} {}", rows[0][5], Vec::from_iter(rows.iter().map(|row| row[8])).join(" "))
}

/// Each home takes 100 Wh in an interval, and the works a hundred times that.
#[test]
fn a_silent_works_with_no_past_gets_no_figure_and_is_called_neither_fraud_nor_loss() {
    let works = INDUSTRIAL.start;
    let town = town(None, &[("Harbour", 0..50), ("Harbour", works..works + 1)]);
    let [_, week] = weeks(&town);
    town.publish(week.period().end, |meter, _| Some(if meter == works { 10_000 } else { 100 }));
    town.send(&town.open_office(), (0..50).map(|meter| stated(&week, meter, 67, 0)));
    assert_eq!(exported(&town, works), "unknown ");
    town.write("tariff.toml", "currency = 'EUR'\nimport = { flat = 1 }\nexport = { flat = 1 }");
    let (bill, said) = town.run(0, &format!("invoices --tariff tariff.toml --json --meter {works}"));
    assert!(
        bill.contains(r#""estimated":true"#) && bill.contains(r#""lines":[]"#) && said.contains("by hand")
    );
    assert!(town.json(1, "reconcile").iter().all(|it| it["verdict"] == "unknown"));
    let fed = "Harbour,main,2025-10-27T00:00+01:00,2025-11-03T00:00+01:00,10080";
    town.write("feeders.csv", &format!("district,feeder,start,end,kwh\n{fed}"));
    assert!(town.json(1, "losses feeders.csv")[0]["loss_wh"].is_null());
}

/// Meters 0 and 1 are silent, and only 0 has a past. Only it and meter 2 have panels. The first week is an hour longer.
#[test]
fn no_estimate_follows_a_few_homes_that_alone_have_stated_or_alone_feed_in() {
    for (homes, expected) in [(3, ["history 99 50", "unknown "]), (60, ["history 200 50", "peers 200 0"])] {
        let town = town(None, &[("Harbour", 0..homes)]);
        let [before, now] = weeks(&town);
        let mut all = vec![stated(&before, 0, 100, 50)];
        for (meter, export) in (2..homes).map(|meter| (meter, if meter == 2 { 50 } else { 0 })) {
            all.extend([stated(&before, meter, 100, export), stated(&now, meter, 200, 3 * export)]);
        }
        town.send(&town.open_office(), all);
        assert_eq!([0, 1].map(|meter| exported(&town, meter)), expected);
    }
}

/// Meter 0 is billed Harbour's mean. If meter 100 were billed that of all, the two would give away the farm's other homes.
#[test]
fn the_estimates_of_two_districts_do_not_differ_by_a_few_homes() {
    let town = town(None, &[("Farm", 100..103), ("Harbour", 0..51)]);
    let [_, week] = weeks(&town);
    let kwh = |meter| if meter < 100 { 100 } else { 2000 };
    town.send(
        &town.open_office(),
        (1..51).chain([101, 102]).map(|meter| stated(&week, meter, kwh(meter), 0)),
    );
    assert_eq!([0, 100].map(|meter| exported(&town, meter)), ["peers 100 0"; 2]);
}

/// Meters 0 and 1 are silent, and only 0 has a past. Meter 2 states just under the most that a peer may.
#[test]
fn one_meter_does_not_move_its_neighbours_estimates_by_stating_much() {
    for (hacked_before, hacked_now) in [(100, 2700), (2700, 100)] {
        let town = town(None, &[("Harbour", 0..52)]);
        let [before, now] = weeks(&town);
        let honest = (3..52).flat_map(|meter| [&before, &now].map(|week| stated(week, meter, 100, 0)));
        let hacked = [stated(&before, 2, hacked_before, 0), stated(&now, 2, hacked_now, 0)];
        town.send(&town.open_office(), honest.chain(hacked).chain([stated(&before, 0, 300, 0)]));
        assert_eq!([0, 1].map(|meter| exported(&town, meter)), ["history 300 0", "peers 100 0"]);
    }
}

/// Meter 0 is silent, and is sent its invoice before and after the statement of meter 1 has come.
#[test]
fn a_silent_meters_estimates_from_two_runs_do_not_show_the_statement_that_came_between() {
    let later_estimate = |late_kwh| {
        let town = town(None, &[("Harbour", 0..52)]);
        let ([_, week], office) = (weeks(&town), town.open_office());
        town.send(&office, (2..52).map(|meter| stated(&week, meter, if meter < 27 { 100 } else { 700 }, 0)));
        assert_eq!(exported(&town, 0), "peers 400 0");
        town.send(&office, [stated(&week, 1, late_kwh, 0)]);
        exported(&town, 0)
    };
    assert!(later_estimate(10) == later_estimate(600));
}

/// The same, but between the runs the database goes back to a backup from before the first.
fn estimates_from_before_and_after_a_restore_do_not_show_the_statement_that_came_between(
    database: Option<String>,
) {
    let town = town(database, &[("Harbour", 0..52)]);
    let ([_, week], office) = (weeks(&town), town.open_office());
    town.send(&office, (2..52).map(|meter| stated(&week, meter, 400, 0)));
    town.back_up("backup");
    assert_eq!(exported(&town, 0), "peers 400 0");
    drop(office);
    for backup in [Some("backup"), None] {
        town.restore(backup);
        town.send(&town.open_office(), [stated(&week, 1, 10, 0)]);
        assert_eq!(exported(&town, 0), "peers 400 0");
    }
}

/// One bit of meter 1's figure flips on the disk, which turns 400 kWh into 912.
#[test]
fn a_statement_that_is_damaged_in_the_database_is_not_billed() {
    let town = town(None, &[("Harbour", 0..2)]);
    let ([_, week], office) = (weeks(&town), town.open_office());
    town.send(&office, [stated(&week, 1, 400, 0)]);
    town.runtime.block_on(async {
        let store = gridsum_office::Store::open(&town.database).await.unwrap();
        let stored = sqlx::query_scalar::<_, Vec<u8>>("SELECT statement FROM statements");
        let mut signed: SignedStatement =
            wire::decode_versioned(&stored.fetch_one(store.pool()).await.unwrap()).unwrap();
        signed.statement.import[0].kwh ^= 512;
        let flip = sqlx::query("UPDATE statements SET statement = $1").bind(wire::encode_versioned(&signed));
        flip.execute(store.pool()).await.unwrap();
        store.pool().close().await;
    });
    let (csv, said) = town.run(3, "export --period 2025-10-27");
    assert!(!csv.contains("912") && said.contains("statement of meter 1 is damaged"), "{csv}{said}");
}

fn a_damaged_count_of_gaps_stops_the_run(database: Option<String>) {
    let town = town(database, &[("Harbour", 0..2)]);
    let ([_, week], office) = (weeks(&town), town.open_office());
    town.send(&office, [Statement { spread: vec![256], ..stated(&week, 1, 400, 0) }]);
    let is_exact = |csv: &str| csv.lines().any(|row| row.starts_with("1,") && row.contains(",false,"));
    assert!(!is_exact(&town.run(0, "export --period 2025-10-27").0));
    town.runtime.block_on(async {
        let store = gridsum_office::Store::open(&town.database).await.unwrap();
        let stored = sqlx::query_scalar::<_, Vec<u8>>("SELECT statement FROM statements");
        let mut signed: SignedStatement =
            wire::decode_versioned(&stored.fetch_one(store.pool()).await.unwrap()).unwrap();
        signed.statement.spread[0] ^= 256;
        let flip = sqlx::query("UPDATE statements SET statement = $1").bind(wire::encode_versioned(&signed));
        flip.execute(store.pool()).await.unwrap();
        store.pool().close().await;
    });
    let (csv, said) = town.run(3, "export --period 2025-10-27");
    assert!(!is_exact(&csv) && said.contains("statement of meter 1 is damaged"), "{csv}{said}");
}

#[test]
fn a_statement_whose_count_of_gaps_is_damaged_is_not_billed_as_exact() {
    a_damaged_count_of_gaps_stops_the_run(None);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_statement_whose_count_of_gaps_is_damaged_is_not_billed_as_exact_on_postgres() {
    let postgres = crate::postgres::Postgres::new();
    a_damaged_count_of_gaps_stops_the_run(Some(postgres.url()));
}

/// One bit makes meter 4's statement name meter 5. Then meter 4 is removed in the week's last interval.
fn an_amendment_leaves_a_damaged_statement_and_its_neighbour(database: Option<String>) {
    let town = town(database, &[("Harbour", 4..7)]);
    let ([_, week], office) = (weeks(&town), town.open_office());
    town.send(&office, [4, 5].map(|meter| stated(&week, meter, 400, 0)));
    town.runtime.block_on(async {
        let store = gridsum_office::Store::open(&town.database).await.unwrap();
        let stored = sqlx::query_scalar::<_, Vec<u8>>("SELECT statement FROM statements WHERE meter = 4");
        let mut signed: SignedStatement =
            wire::decode_versioned(&stored.fetch_one(store.pool()).await.unwrap()).unwrap();
        signed.statement.meter ^= 1;
        let flip = sqlx::query("UPDATE statements SET statement = $1 WHERE meter = 4");
        flip.bind(wire::encode_versioned(&signed)).execute(store.pool()).await.unwrap();
        store.pool().close().await;
    });
    town.amend(week.period().end - 1, &[4], &[]);
    town.await_office();
    assert_eq!(crate::select(&town, &["meter"], "statements ORDER BY meter"), ["4", "5"]);
    assert_eq!(crate::select(&town, &["meter"], "superseded_statements"), [""; 0]);
    let (_, said) = town.run(3, "export --period 2025-10-27");
    assert!(said.contains("statement of meter 4 is damaged"), "{said}");
}

/// Meters 0 and 200 are silent. Each step brings statements of one figure, and then the invoices are run.
fn means_take_in_fifty_statements_at_a_time(database: Option<String>) {
    let town = town(database, &[("Farm", 200..203), ("Harbour", 0..160)]);
    let ([_, week], office) = (weeks(&town), town.open_office());
    for (meters, kwh, expected) in [
        (1..49, 100, "unknown "),
        (201..203, 100, "peers 100 0"),
        // Harbour has fifty now, but all but two of them were in the pool.
        (49..51, 400, "peers 100 0"),
        (51..98, 400, "peers 100 0"),
        (98..99, 400, "peers 253 0"),
        (99..148, 700, "peers 253 0"),
        (148..149, 700, "peers 404 0"),
    ] {
        town.send(&office, meters.map(|meter| stated(&week, meter, kwh, 0)));
        assert_eq!([0, 200].map(|meter| exported(&town, meter)), [expected; 2]);
    }
}

/// Meter 0 is silent. Meter 100 is in its pool until Harbour has a mean of its own.
#[test]
fn a_district_that_leaves_the_pool_does_not_show_what_it_had_in_it() {
    let town = town(None, &[("Farm", 0..26), ("Hill", 26..51), ("Harbour", 100..151)]);
    let ([_, week], office) = (weeks(&town), town.open_office());
    let peers = (1..51).map(|meter| stated(&week, meter, if meter < 26 { 100 } else { 700 }, 0));
    town.send(&office, peers.chain([stated(&week, 100, 10, 0)]));
    let first = exported(&town, 0);
    town.send(&office, (101..151).map(|meter| stated(&week, meter, 100, 0)));
    assert_eq!([first, exported(&town, 0)], ["peers 392 0"; 2]);
}

/// Fifty more homes feed in by the second run, and only meter 51 of them by night.
#[test]
fn two_runs_do_not_show_the_one_new_home_that_feeds_in_during_a_band() {
    let later_estimate = |night_kwh| {
        let town = town(None, &[("Harbour", 0..101)]);
        let before = town.calendar("2025-10-20", "2025-10-26", "band = [{ name = 'flat' }]");
        let (now, office) = (town.calendar("2025-10-27", "2025-11-02", NIGHT_AND_DAY), town.open_office());
        let fed = |meter, kwh| Statement {
            export: vec![Figure { bands: 1, kwh }, Figure { bands: 2, kwh: 50 }],
            ..statement(&now, meter, WEEK, |_| 1000)
        };
        town.send(&office, (1..51).map(|meter| fed(meter, 100)).chain([stated(&before, 0, 676, 2028)]));
        exported(&town, 0);
        town.send(&office, (52..101).map(|meter| fed(meter, 0)).chain([fed(51, night_kwh)]));
        exported(&town, 0)
    };
    assert_eq!(later_estimate(10), later_estimate(90));
}

/// Meters 0 to 3 are silent in the second week. Their new households came before the first week, on its fourth day,
/// with the second, and on that one's fourth day. None may be shown what another household took.
#[test]
fn a_new_households_estimate_is_not_the_statement_of_the_one_before() {
    let town = town(None, &[("Harbour", 0..54)]);
    let [before, now] = weeks(&town);
    let peers = (4..54).flat_map(|meter| [&before, &now].map(|week| stated(week, meter, 70, 0)));
    town.send(&town.open_office(), peers.chain((0..4).map(|meter| stated(&before, meter, 1400, 0))));
    town.write("moves.csv", "meter,day\n0,2025-10-20\n1,2025-10-23\n2,2025-10-27\n3,2025-10-30\n");
    town.run(0, "moves moves.csv");
    assert_eq!(
        [0, 1, 2, 3].map(|meter| exported(&town, meter)),
        ["history 1400 0", "peers 70 0", "peers 70 0", "history 600 0 40 0"]
    );
}

/// Fifty homes feed in by day, and only meters 1 and 2 by night as well. Whoever has one of those could read off the other.
#[test]
fn an_estimate_does_not_follow_the_few_homes_that_feed_in_during_one_band() {
    for night_kwh in [20, 60] {
        let town = town(None, &[("Harbour", 0..51)]);
        let before = town.calendar("2025-10-20", "2025-10-26", "band = [{ name = 'flat' }]");
        let now = town.calendar("2025-10-27", "2025-11-02", NIGHT_AND_DAY);
        let fed = |meter, kwh: [u64; 2]| Statement {
            export: vec![Figure { bands: 1, kwh: kwh[0] }, Figure { bands: 2, kwh: kwh[1] }],
            ..statement(&now, meter, WEEK, |_| 1000)
        };
        let batteries = [fed(1, [100, 50]), fed(2, [night_kwh, 50]), stated(&before, 0, 676, 2028)];
        town.send(&town.open_office(), (3..51).map(|meter| fed(meter, [0, 50])).chain(batteries));
        assert_eq!(exported(&town, 0), "history 252 420 0 2016");
    }
}

/// Meter 0 is silent. All its peers say that they now feed in a thousand times as much.
#[test]
fn hacked_meters_together_scale_an_estimate_by_four_at_most() {
    let town = town(None, &[("Harbour", 0..51)]);
    let [before, now] = weeks(&town);
    let peers = (1..51).flat_map(|meter| [stated(&before, meter, 100, 1), stated(&now, meter, 100, 1000)]);
    town.send(&town.open_office(), peers.chain([stated(&before, 0, 100, 50)]));
    assert_eq!(exported(&town, 0), "history 100 199");
}

/// Meter 0 is taken off the roster while its house is empty, and enrolled again as a household moves in on the second
/// week's fourth day. Its statement for that week leaves some of that household's intervals out.
#[test]
fn a_household_whose_meter_is_enrolled_as_it_moves_in_is_not_shown_the_one_before() {
    let [little, much] = [700, 1400].map(|former_kwh| {
        let mut town = town(None, &[("Harbour", 0..51)]);
        let [before, now] = weeks(&town);
        town.amend(now.first, &[0], &[]);
        town.enrol(now.midnight(3), "Harbour", &[0]);
        let peers = (1..51).flat_map(|meter| [&before, &now].map(|week| stated(week, meter, 70, 0)));
        let own = [stated(&before, 0, former_kwh, 0), Statement { unmetered: 384, ..stated(&now, 0, 30, 0) }];
        town.send(&town.open_office(), peers.chain(own));
        town.write("moves.csv", "meter,day\n0,2025-10-30\n");
        town.run(0, "moves moves.csv");
        exported(&town, 0)
    });
    assert!(little == much, "{little}, {much}");
}
