//! How long a real office takes to verify, store and invoice every meter's statement, and in how much memory.
//!
//! `cargo bench -p gridsum --bench office`. `METERS` sets how many, `DISTRICT_METERS` how many are in a district, and
//! `GRIDSUM_DATABASE` names an empty PostgreSQL database to use in place of SQLite.
//! The meters and the operators are played by this process, on the same cores.

#![allow(clippy::unwrap_used, reason = "a failure here ends the benchmark")]

#[path = "../tests/office/town.rs"]
mod town;

use futures::StreamExt;
use gridsum_protocol::billing::{Calendar, Enquiry, Figure, Request, Response, Statement, batch};
use rand::seq::SliceRandom;
use rayon::prelude::*;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::{Duration, Instant};
use town::{Office, Town};

const POSTS_AT_ONCE: usize = 48;
const BANDS: &str = "band = [{ name = 'peak', hours = '17:00-21:00' }, { name = 'night', hours = '22:00-07:00' }, { name = 'day' }]";
const TARIFF: &str = "currency = 'EUR'\nimport = { peak = 0.412, night = 0.185, day = 0.302 }\nexport = { '*' = 0.04 }\n\
                      charge = [{ name = 'standing charge', per_day = 0.2 }]";

fn main() {
    let stating: u64 = std::env::var("METERS").map_or(2_000_000, |count| count.parse().unwrap());
    // One more in each hundred stays silent, so that there are estimates to make.
    let count = stating + stating / 100;
    let size = std::env::var("DISTRICT_METERS").map_or(5000, |count| count.parse().unwrap());
    let names = Vec::from_iter((0..count.div_ceil(size)).map(|number| format!("D{number}")));
    let meters = Vec::from_iter((0..count).map(|meter| (&*names[meter as usize % names.len()], meter)));
    let town =
        Town::new(env!("CARGO_TARGET_TMPDIR").as_ref(), std::env::var("GRIDSUM_DATABASE").ok(), &meters);
    let calendar = town.calendar("2025-10-20", "2025-10-26", BANDS);
    town.publish(calendar.period().end, |meter, at| {
        // Every other district is dark for two hours.
        Some(150).filter(|_| meter as usize % names.len() % 2 == 1 || !(300..308).contains(&at))
    });
    town.write("tariff.toml", TARIFF);
    // The silent ones are spread evenly. By chance, a small district could have too many for a final series.
    let mut meters = Vec::from_iter(0..stating);
    // Meters do not come in the order of their numbers, and that is what an index finds hardest.
    meters.shuffle(&mut rand::rng());
    let model = model(&calendar);
    let statements: Vec<_> =
        meters.par_iter().map(|&meter| town.seal(Statement { meter, ..model.clone() })).collect();
    let enquiries = Vec::from_iter(
        meters
            .iter()
            .map(|&meter| Request::Enquiry(Enquiry { meter, from: 0, oldest_held: 0, nonce: [0; 16] })),
    );

    println!(
        "{stating} statements, {} cores\n{:32} {:>8} {:>9}",
        rayon::current_num_threads(),
        "",
        "seconds",
        "peak MiB"
    );
    let (start, mut office) = (Instant::now(), None);
    step("fetch the roster and the totals", || peak_mib(office.insert(town.open_office()).child.0.id()));
    let office = office.unwrap();
    step("answer enquiries", || post(&town, &office, &enquiries));
    step("verify and store statements", || post(&town, &office, &statements));
    step("invoice as CSV", || run(&town, "invoices --tariff tariff.toml", ",total,", count));
    step("invoice as JSON", || run(&town, "invoices --tariff tariff.toml --json", "\"total\"", count));
    step("reconcile", || run(&town, "reconcile --csv", ",closes", 4 * names.len() as u64));
    step("the final series", || run(&town, "series", ",outage,outage,", 8 * names.len().div_ceil(2) as u64));
    println!("{:32} {:8.1}", "all", start.elapsed().as_secs_f64());
    assert_eq!(town.json(0, "status")[0]["stating_meters"], stating);
}

/// A meter that takes 150 Wh in each interval.
fn model(calendar: &Calendar) -> Statement {
    let kwh = |band| (calendar.bands.iter().filter(|&it| it == band).count() as u64 * 150 + 500) / 1000;
    let import = (0..3).map(|band| Figure { bands: 1 << band, kwh: kwh(band) }).collect();
    let (stay, export) = (gridsum_billing::civil::whole(calendar), vec![Figure { bands: 7, kwh: 0 }]);
    Statement {
        meter: 0,
        calendar: calendar.digest(),
        stay,
        import,
        export,
        spread: vec![0; 3],
        unmetered: 0,
        over_class: false,
        falls: Default::default(),
        has_ratio: false,
        carried: 0,
    }
}

fn step(name: &str, work: impl FnOnce() -> u64) {
    let (start, peak_mib) = (Instant::now(), work());
    println!("{name:32} {:8.1} {peak_mib:9}", start.elapsed().as_secs_f64());
}

/// Posts in batches, as gateways do, and verifies one receipt of each.
fn post(town: &Town, office: &Office, requests: &[Request]) -> u64 {
    let post = async |batch: &[Request]| {
        let responses = office.link.post(batch).await.unwrap();
        assert!(
            responses.iter().all(|it| matches!(it, Response::Call(_) | Response::Receipt(_))),
            "{}",
            town.log()
        );
        assert!(matches!(responses[0], Response::Call(_)) || town.is_receipt(&batch[0], &responses[0]));
    };
    town.runtime.block_on(
        futures::stream::iter(requests.chunks(batch::REQUESTS_MAX)).for_each_concurrent(POSTS_AT_ONCE, post),
    );
    peak_mib(office.child.0.id())
}

/// Runs a command, in whose output so many lines must hold `marker`.
fn run(town: &Town, arguments: &str, marker: &str, expected: u64) -> u64 {
    let mut child = town.command(arguments).stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let (lines, mut peak) = (BufReader::new(child.stdout.take().unwrap()).lines(), 0);
    std::thread::scope(|scope| {
        let counting = scope.spawn(|| lines.filter(|line| line.as_ref().unwrap().contains(marker)).count());
        while !counting.is_finished() {
            peak = peak.max(peak_mib(child.id()));
            std::thread::sleep(Duration::from_millis(20));
        }
        assert_eq!(counting.join().unwrap() as u64, expected);
    });
    assert!(child.wait().unwrap().success());
    peak
}

/// The most memory that a process has had resident, or 0 once it has ended.
fn peak_mib(process: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    line.map_or(0, |kib| kib.replace("kB", "").trim().parse::<u64>().unwrap() / 1024)
}
