//! Measures the courier: `cargo test --release -p gridsum-client --test courier -- --ignored --nocapture NAME`.
//!
//! CPU time is that of the courier's threads alone. Memory is the whole process's, actors included.

use crate::stage::{ACKS, Role, Stage, report};
use gridsum_client::{CourierConfig, SendOptions};
use std::fs;
use std::time::{Duration, Instant};
use tokio::runtime::Builder;

#[test]
#[ignore = "a benchmark"]
fn in_batches() {
    measure(1_000_000, [ACKS; 7], CourierConfig::default());
}

#[test]
#[ignore = "a benchmark"]
fn two_million_outstanding_with_two_operators_paused() {
    let slow = Role::Slow(Duration::from_secs(10));
    measure(
        2_000_000,
        [Role::Paused, Role::Stonewalls, slow, slow, slow, slow, slow],
        CourierConfig::default(),
    );
}

#[test]
#[ignore = "a benchmark"]
fn one_by_one() {
    let config = CourierConfig { batching: None, ..CourierConfig::default() };
    measure(100_000, [Role::Slow(Duration::from_secs(10)); 7], config);
}

fn measure(reports: u64, roles: [Role; 7], config: CourierConfig) {
    let runtime = |name| Builder::new_multi_thread().worker_threads(8).thread_name(name).enable_all().build();
    let (actors, couriers) = (runtime("actor").unwrap(), runtime("courier").unwrap());
    let stage = actors.block_on(Stage::new(roles, 1));
    let courier = couriers.block_on(async { stage.courier(config) });
    let start = Instant::now();
    let pending: Vec<_> =
        (0..reports).map(|meter| courier.deliver(report(meter), SendOptions::default())).collect();
    let handed_over = start.elapsed();
    couriers.block_on(async {
        for delivery in pending {
            assert!(delivery.await.outcome.is_some());
        }
    });
    let status = fs::read_to_string("/proc/self/status").unwrap();
    println!(
        "{reports} reports handed over in {handed_over:.1?} and saved in {:.1?}; each cost {:.1} us, {} bytes out, {} in; {}",
        start.elapsed(),
        cpu_ns("courier") as f64 / 1e3 / reports as f64,
        courier.traffic().sent / reports,
        courier.traffic().received / reports,
        status.lines().find(|line| line.starts_with("VmHWM")).unwrap(),
    );
}

fn cpu_ns(thread_name: &str) -> u64 {
    let threads = fs::read_dir("/proc/self/task").unwrap().map(|entry| entry.unwrap().path());
    threads
        .filter(|thread| fs::read_to_string(thread.join("comm")).unwrap().trim() == thread_name)
        .map(|thread| fs::read_to_string(thread.join("schedstat")).unwrap())
        .map(|line| line.split(' ').next().unwrap().parse::<u64>().unwrap())
        .sum()
}
