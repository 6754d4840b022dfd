//! Totals in SQL.

use crate::town::NIGHT_AND_DAY;
use crate::{select, town};
use gridsum_protocol::totals::Outcome;

on_both!(a_refused_total_is_null_in_every_view, a_forged_total_is_never_stored);

fn a_refused_total_is_null_in_every_view(database: Option<String>) {
    let town = town(database, &[("Harbour", 0..100), ("Hamlet", 100..110)]);
    // Harbour is refused at 01:15 on Monday, and lacks a fifth of its meters all Tuesday.
    let is_out = |meter, interval| (interval == 5 && meter < 61) || (interval / 96 == 1 && meter < 20);
    town.publish(676 + 2, |meter, interval| (!is_out(meter, interval)).then_some(10));
    // With no calendar yet, days are those of UTC.
    let _office = town.open_office();
    assert_eq!(select(&town, &["MIN(local_day)"], "totals_by_day"), ["2025-10-19"]);
    town.calendar("2025-10-20", "2025-10-26", NIGHT_AND_DAY);
    town.eventually("local days", || select(&town, &["MIN(local_day)"], "totals_by_day") == ["2025-10-20"]);

    let percent = "CAST(ROUND(coverage * 100) AS INTEGER)";
    let columns = ["start_utc", "start_local", "district", "net_wh", "refusal", percent];
    let order = "ORDER BY start_utc, district NULLS LAST";
    assert_eq!(
        select(&town, &columns, &format!("totals_by_interval WHERE interval_number IN (4, 5) {order}")),
        [
            "2025-10-19T23:00:00Z 2025-10-20T01:00:00+02:00 Hamlet null too_few_meters 0",
            "2025-10-19T23:00:00Z 2025-10-20T01:00:00+02:00 Harbour 1000 null 100",
            "2025-10-19T23:00:00Z 2025-10-20T01:00:00+02:00 null 1000 null 91",
            "2025-10-19T23:15:00Z 2025-10-20T01:15:00+02:00 Hamlet null too_few_meters 0",
            "2025-10-19T23:15:00Z 2025-10-20T01:15:00+02:00 Harbour null too_few_meters 0",
            "2025-10-19T23:15:00Z 2025-10-20T01:15:00+02:00 null null too_few_meters 0",
        ]
    );
    let sums = |time, rest: &str| {
        let columns = [
            time,
            "net_wh",
            "published_wh",
            "intervals",
            "published_intervals",
            "refused_intervals",
            percent,
        ];
        select(&town, &columns, &format!("{rest} {order}"))
    };
    let hours =
        "local_hour LIKE '2025-10-20T01%' OR local_hour LIKE '2025-10-26T02%' OR local_day = '2025-10-27'";
    assert_eq!(
        sums("local_hour", &format!("totals_by_hour WHERE district = 'Harbour' AND ({hours})")),
        [
            "2025-10-20T01:00+02:00 null 3000 4 3 1 75",
            "2025-10-26T02:00+02:00 4000 4000 4 4 0 100",
            "2025-10-26T02:00+01:00 4000 4000 4 4 0 100",
            "2025-10-27T00:00+01:00 null 2000 4 2 0 50",
        ]
    );
    let days = sums("local_day", "totals_by_day WHERE district = 'Harbour'");
    assert_eq!(days[..2], ["2025-10-20 null 95000 96 95 1 99", "2025-10-21 76800 76800 96 96 0 80"]);
    assert_eq!(days[6..], ["2025-10-26 100000 100000 100 100 0 100", "2025-10-27 null 2000 96 2 0 2"]);
    assert_eq!(
        sums("local_day", "totals_by_day WHERE district = 'Hamlet'")[0],
        "2025-10-20 null null 96 0 96 0"
    );
}

fn a_forged_total_is_never_stored(database: Option<String>) {
    let town = town(database, &[("Harbour", 0..50)]);
    town.publish(10, |_, _| Some(10));
    let swap = |outcome| {
        std::mem::replace(&mut town.served.write().unwrap().publications[6].statements[0].outcome, outcome)
    };
    let truth = swap(Outcome::Published { wh: 499, blinding: [0; 32] });
    let _office = town.start_office("");
    town.eventually("a warning", || town.log().contains("not the ones that were signed"));
    let stored =
        || select(&town, &["COUNT(*)", "SUM(net_wh)"], "totals_by_interval WHERE district = 'Harbour'");
    assert_eq!(stored(), ["6 3000"]);
    swap(truth);
    town.await_office();
    assert_eq!(stored(), ["10 5000"]);
}

/// On 28 March 2026, Nuuk's clocks go from 23:00 to midnight.
#[test]
fn a_day_keeps_its_length_before_one_whose_last_hour_is_skipped() {
    let town = crate::town::Town::with_interval(3_600_000, &std::env::temp_dir(), None, &[("Harbour", 1)]);
    town.publish(162 * 24, |_, _| None);
    let _office = town.start_office("--time-zone America/Nuuk");
    town.await_office();
    let days = "totals_by_day WHERE district IS NULL AND local_day BETWEEN '2026-03-27' AND '2026-03-29' ORDER BY local_day";
    assert_eq!(select(&town, &["intervals"], days), ["24", "23", "24"]);
}
