//! A month of short intervals, from real meters' samples to the office's invoices.

use crate::devices::{Device, hold_sessions};
use crate::town::Town;
use gridsum_billing::invoice::{Flow, Invoice};
use gridsum_billing::{Decimal, civil};
use rayon::prelude::*;
use std::sync::Arc;

const BANDS: &str = "band = [{ name = 'night', hours = '22:00-07:00' }, { name = 'peak', hours = '17:15-19:45' }, \
                     { name = 'day' }]";
const TARIFF: &str =
    "currency = 'EUR'\nimport = { night = 0.10, peak = 0.50, day = 0.30 }\nexport = { '*' = 0.05 }";

/// The month has the day on which the clocks go back.
fn bill_a_month(minutes: u64, homes: u64) -> Town {
    let meters = Vec::from_iter((0..homes).map(|meter| ("Harbour", meter)));
    let town = Town::with_interval(minutes * 60_000, &std::env::temp_dir(), None, &meters);
    let calendar = town.calendar("2025-10-20", "2025-11-19", BANDS);
    let (committee, end) = (Arc::new(town.committee.clone()), calendar.period().end);
    assert_eq!(end * minutes, 31 * 1440 + 60);
    let band = |interval| {
        let start = civil::start(&calendar, interval).unwrap();
        match i32::from(start.hour()) * 100 + i32::from(start.minute()) {
            ..700 | 2200.. => 0,
            1715..1945 => 1,
            _ => 2,
        }
    };
    let bands = Vec::from_iter((0..=end).map(band));
    let wh = |meter: u64, at: u64| {
        ((3 + 9 * bands[at as usize]) * minutes + (at * at + meter) % (11 + meter)) as i64
    };
    let live = |meter| {
        let (mut device, mut true_wh) = (Device::new(&committee, meter, meter, 0..end + 1), 0);
        for boundary in 0..=end {
            device.pass(boundary, [true_wh, 0]);
            true_wh += wh(meter, boundary);
        }
        device
    };
    let mut devices: Vec<_> = (0..homes).into_par_iter().map(live).collect();
    town.publish(end, |meter, at| devices[meter as usize].sent.get(&at).copied());
    let office = town.open_office();
    hold_sessions(&town, &office, devices.iter_mut().collect(), 0);

    town.write("tariff.toml", TARIFF);
    let invoices = town.json(0, "invoices --tariff tariff.toml --period 2025-10-20");
    assert_eq!(invoices.len() as u64, homes);
    for (meter, invoice) in (0..).zip(invoices) {
        let invoice: Invoice = serde_json::from_value(invoice).unwrap();
        let true_kwh = [0, 1, 2].map(|band| {
            let own = (0..end).filter(|&at| bands[at as usize] == band);
            (own.map(|at| wh(meter, at)).sum::<i64>() + 500) / 1000
        });
        let billed = invoice.lines.iter().filter(|it| it.flow == Flow::Import).map(|it| it.kwh as i64);
        assert_eq!((Vec::from_iter(billed), invoice.estimated), (true_kwh.into(), false));
        assert_eq!(invoice.total, Decimal::new(10 * true_kwh[0] + 50 * true_kwh[1] + 30 * true_kwh[2], 2));
        let statement = devices[meter as usize].meter.answers().unwrap().remove(0).statement;
        assert_eq!(invoice.check(&statement, &calendar), []);
    }
    town
}

#[test]
fn a_month_of_minutes_is_invoiced_exactly() {
    bill_a_month(1, 3);
}

#[test]
fn a_month_of_five_minutes_is_invoiced_exactly_and_closes_against_its_totals() {
    let balances = bill_a_month(5, 50).json(0, "reconcile --period 2025-10-20");
    assert!(!balances.is_empty() && balances.iter().all(|it| it["verdict"] == "closes"), "{balances:?}");
}

#[test]
fn figures_of_under_twelve_and_a_half_hours_are_not_believed() {
    let town =
        Town::with_interval(300_000, &std::env::temp_dir(), None, &[("Harbour", 149), ("Harbour", 150)]);
    let calendar = town.calendar("2025-10-20", "2025-10-26", BANDS);
    let end = calendar.period().end;
    town.publish(end, |_, _| None);
    let of_few_intervals = |meter| {
        let metered = end - meter..end;
        let reading = |at| if metered.contains(&at) { 100 } else { 0 };
        let whole = crate::homes::statement(&calendar, meter, civil::whole(&calendar), reading);
        gridsum_protocol::billing::Statement { unmetered: metered.start as u16, ..whole }
    };
    town.send(&town.open_office(), [149, 150].map(of_few_intervals));
    assert_eq!(crate::select(&town, &["believed_intervals"], "statements ORDER BY meter"), ["0", "150"]);
}

#[test]
fn statements_are_called_for_a_day_after_the_period_at_any_length_of_interval() {
    for minutes in [1, 5, 15, 60] {
        let town = Town::with_interval(minutes * 60_000, &std::env::temp_dir(), None, &[("Harbour", 1)]);
        town.calendar("2025-10-20", "2025-10-26", "band = [{ name = 'flat' }]");
        let _office = town.start_office("--admin-listen 127.0.0.1:0");
        town.await_office();
        let metrics = crate::operating::get(&town, "/metrics").1;
        let [since_end, since_call] = ["without_calendar", "called"].map(|name| {
            let start = format!("gridsum_office_{name}_seconds ");
            metrics.lines().find_map(|line| line.strip_prefix(&start)?.parse::<i64>().ok()).unwrap()
        });
        assert_eq!(since_end - since_call, 86_400, "{minutes} minutes");
    }
}
