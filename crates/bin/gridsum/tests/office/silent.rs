//! Which meters are not counted, since when, and why.

use crate::operating::get;
use crate::town::{Town, enrolment};
use crate::{select, town};
use gridsum_meter::{Dealer, MeterSecret, Recipient};
use gridsum_protocol::amendment::RosterChange;
use gridsum_protocol::evidence::{Accusation, Evidence};
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Interval, MeterId};

on_both!(
    each_silent_meter_has_its_reason_and_its_time_though_the_office_is_killed,
    a_database_of_schema_6_keeps_its_totals_and_claims_nothing_of_lists_that_it_never_read
);

/// Makes the database one of schema 6.
fn downgrade(town: &Town) {
    town.execute(
        "DROP VIEW silent_meters; DROP TABLE silences; DROP TABLE newest_list;
         UPDATE settings SET value = '6' WHERE name = 'schema'",
    );
}

fn await_list(town: &Town, interval: Interval) {
    town.eventually("the list", || select(town, &["newest"], "newest_list") == [interval.to_string()]);
}

fn silent(town: &Town) -> Vec<String> {
    let columns = ["meter", "reason", "since_interval", "last_counted_interval", "unread_intervals"];
    select(town, &columns, "silent_meters ORDER BY meter")
}

fn each_silent_meter_has_its_reason_and_its_time_though_the_office_is_killed(database: Option<String>) {
    let town = town(database, &[("Harbour", 0..60), ("=Hill", 100..160)]);
    town.served.write().unwrap().lists = Some(Default::default());
    let recipient = Recipient::new(town.committee.terms()).unwrap();
    let dealer = |meter, secret| Dealer::new(meter, Class::Household, secret, &recipient);
    let [own, false_one] = [(); 2].map(|()| MeterSecret::random(&mut rand::rng()));
    town.adopt(20, RosterChange::split(&[], [("Harbour", own.enrolment(5, Class::Household))]).remove(0));
    let (cheat, slandered) = (dealer(5, own), dealer(2, false_one));
    town.amend(200, &[6], &[(4, 1004), (7, 1007)]);
    town.adopt(305, RosterChange::split(&[], [("Harbour", enrolment(70))]).remove(0));
    let accuse = |it: &Dealer| {
        Accusation(Evidence::TwoReadings(Box::new([7, 8].map(|wh| it.report(290, wh).unwrap().stub()))))
    };
    town.served.write().unwrap().evidence = vec![accuse(&cheat), accuse(&slandered)];
    let reading = |meter: MeterId, interval: Interval| {
        let is_silent = matches!(
            (meter, interval),
            (1, _)
                | (2, 12..)
                | (3, 5..250)
                | (4, 205..)
                | (5, 290..)
                | (6, 100..)
                | (7, 280..)
                | (101, 13..)
        );
        (!is_silent).then_some(100)
    };
    town.publish(150, reading);
    let office = town.open_office();
    await_list(&town, 149);
    town.publish(300, reading);
    town.await_office();
    drop(office);
    town.write("office.log", "");
    let _office = town.start_office("--admin-listen 127.0.0.1:0");
    await_list(&town, 299);

    let expected = [
        "1 never_heard 0 null 0",
        "2 stopped 12 11 0",
        "4 new_keys 205 204 0",
        "5 two_readings 290 289 0",
        "7 stopped 280 279 0",
        "70 not_yet_enrolled 305 null 0",
        "101 stopped 13 12 0",
    ];
    assert_eq!(silent(&town), expected);
    let rows = town.json(0, "silent --for 3d");
    assert_eq!(Vec::from_iter(rows.iter().map(|it| it["meter"].as_str().unwrap())), ["1", "2"]);
    assert_eq!(
        (&rows[1]["since_utc"], &rows[1]["silent_seconds"]),
        (&"2025-10-20T01:00:00Z".into(), &259_200.into())
    );
    assert!(
        town.run(0, "silent --district==Hill --csv")
            .0
            .lines()
            .nth(1)
            .unwrap()
            .starts_with("101,'=Hill,stopped,")
    );
    assert!(town.run(3, "silent --district Harbor").1.contains("is it \"Harbour\"?"));
    assert!(town.run(2, "silent --for 3").1.contains("like 90m, 12h or 3d"));
    let has = |gauge: &str| get(&town, "/metrics").1.contains(&format!("gridsum_office_{gauge}\n"));
    assert!(
        ["enrolled_meters 120", "counted_meters 113", "silent_meters 2", "thin_districts 0"].map(has)
            == [true; 4]
    );
    town.publish(301, |meter, interval| reading(meter, interval).filter(|_| meter != 8));
    town.eventually("a thin district", || has("thin_districts 1"));
}

fn a_database_of_schema_6_keeps_its_totals_and_claims_nothing_of_lists_that_it_never_read(
    database: Option<String>,
) {
    let town = town(database, &[("Harbour", 0..60)]);
    let prune =
        |before| town.served.write().unwrap().lists.get_or_insert_default().retain(|it, _| *it >= before);
    let reading =
        |meter, interval| (!matches!((meter, interval), (1, _) | (2, 18..) | (3, 22..))).then_some(100);
    prune(0);
    town.publish(20, reading);
    drop(town.open_office());
    let totals =
        select(&town, &["district", "net_wh"], "totals_by_interval ORDER BY interval_number, district");
    downgrade(&town);
    prune(15);
    assert!(town.run(3, "silent").1.contains("has read no list"));
    let office = town.open_office();
    await_list(&town, 19);
    assert_eq!(
        select(&town, &["district", "net_wh"], "totals_by_interval ORDER BY interval_number, district"),
        totals
    );
    assert_eq!(silent(&town), ["1 unknown 15 null 15", "2 stopped 18 17 0"]);

    drop(office);
    town.publish(30, reading);
    prune(25);
    let _office = town.open_office();
    await_list(&town, 29);
    assert_eq!(silent(&town), ["1 unknown 15 null 20", "2 stopped 18 17 5", "3 stopped 25 19 5"]);
}

/// `METERS` sets how many, and `GRIDSUM_DATABASE` names an empty PostgreSQL database.
#[test]
#[ignore = "a benchmark"]
fn what_a_list_costs_the_office() {
    let count: u64 = std::env::var("METERS").map_or(2_000_000, |count| count.parse().unwrap());
    let names = Vec::from_iter((0..count.div_ceil(5000)).map(|number| format!("D{number}")));
    let scatter = |number: u64| (number ^ (number >> 29)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 4;
    let meters = Vec::from_iter((0..count).map(|it| (&*names[it as usize % names.len()], scatter(it))));
    let town = Town::new(&std::env::temp_dir(), std::env::var("GRIDSUM_DATABASE").ok(), &meters);
    let (office, mut until) = (town.open_office(), 0);
    let core_seconds = || {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", office.child.0.id())).unwrap();
        stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum::<f64>()
    };
    // One in a hundred is dead, and so many in a thousand miss each interval.
    for (name, intervals, missing) in
        [("first", 1, 5), ("usual", 4, 5), ("blackout", 1, 1000), ("its end", 1, 5)]
    {
        let (before, start) = (core_seconds(), std::time::Instant::now());
        until += intervals;
        town.served.write().unwrap().lists = Some(Default::default());
        let is_counted =
            |meter, interval| scatter(meter) % 100 > 0 && scatter(meter + interval + 1) % 1000 >= missing;
        town.publish(until, |meter, interval| is_counted(meter, interval).then_some(100));
        await_list(&town, until - 1);
        let [cost, wall] =
            [core_seconds() - before, start.elapsed().as_secs_f64()].map(|it| it / intervals as f64);
        println!("{name}: {cost:.2} core-seconds and {wall:.2} s for an interval");
    }
    let (start, rows) = (std::time::Instant::now(), town.run(0, "silent --csv").0.lines().count() as u64);
    println!("{rows} silent meters listed in {:.2?}", start.elapsed());
    assert!((count / 100..count / 50).contains(&rows));
}

/// Each interval of a second stands for a quarter hour.
#[test]
fn in_a_rehearsal_a_silence_is_measured_in_the_calendars_days() {
    let meters = Vec::from_iter((0..60).map(|meter| ("Harbour", meter)));
    let town = Town::with_interval(1000, &std::env::temp_dir(), None, &meters);
    town.served.write().unwrap().lists = Some(Default::default());
    town.calendar("2025-10-20", "2025-10-26", "first_interval = 4\nband = [{ name = 'all' }]");
    let _office = town.open_office();
    town.publish(250, |meter, at| (meter != 7 || at < 10).then_some(100));
    await_list(&town, 249);
    assert_eq!(town.json(0, "silent --for 2d")[0]["silent_seconds"], 240 * 900);
    assert!(town.json(0, "silent --for 3d").is_empty());
}
