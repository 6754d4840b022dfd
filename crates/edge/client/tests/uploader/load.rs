//! Measures the uploader: `cargo test --release -p gridsum-client --test uploader -- --ignored --nocapture NAME`.
//!
//! CPU time is that of the uploader's threads alone. Memory is the whole process's, actors included.

use crate::stage::{ACKS, Role, Stage, report};
use gridsum_client::uploader::Batching;
use gridsum_client::{SendOptions, UploaderConfig};
use std::fs;
use std::time::{Duration, Instant};
use tokio::runtime::Builder;

#[test]
#[ignore = "a benchmark"]
fn in_batches() {
    for reports_max in [1024, 32, 4, 1] {
        let batching = Batching { reports_max, ..Batching::default() };
        println!("up to {reports_max} in an upload:");
        measure(
            1000 * reports_max.max(50) as u64,
            [ACKS; 7],
            UploaderConfig { batching, ..UploaderConfig::default() },
        );
    }
}

#[test]
#[ignore = "a benchmark"]
fn two_million_outstanding_with_two_operators_paused() {
    let slow = Role::Slow(Duration::from_secs(10));
    measure(
        2_000_000,
        [Role::Paused, Role::Stonewalls, slow, slow, slow, slow, slow],
        UploaderConfig::default(),
    );
}

/// Memory must stay level, though one operator takes no request and never hangs up.
#[test]
#[ignore = "a benchmark"]
fn against_a_stone_wall() {
    Builder::new_multi_thread().worker_threads(4).enable_all().build().unwrap().block_on(async {
        let stage = Stage::new([Role::Stonewalls, ACKS, ACKS, ACKS, ACKS, ACKS, Role::Dead], 1).await;
        let uploader =
            stage.uploader(UploaderConfig { straggler_bytes_max: 64 << 20, ..UploaderConfig::default() });
        for round in 1..=100 {
            crate::deliver(&uploader, 0..20_000, SendOptions::default()).await;
            if round % 25 == 0 {
                println!("after {} reports: {}", round * 20_000, peak_memory());
            }
        }
    });
}

fn measure(reports: u64, roles: [Role; 7], config: UploaderConfig) {
    let runtime = |name| Builder::new_multi_thread().worker_threads(8).thread_name(name).enable_all().build();
    let (actors, uploaders) = (runtime("actor").unwrap(), runtime("uploader").unwrap());
    let stage = actors.block_on(Stage::new(roles, 1));
    let uploader = uploaders.block_on(async { stage.uploader(config) });
    let start = Instant::now();
    let pending: Vec<_> =
        (0..reports).map(|meter| uploader.deliver(report(meter), SendOptions::default())).collect();
    let handed_over = start.elapsed();
    uploaders.block_on(async {
        for delivery in pending {
            assert!(delivery.await.outcome.is_some());
        }
    });
    println!(
        "{reports} reports handed over in {handed_over:.1?} and saved in {:.1?}; each cost {:.1} us, {} bytes out, {} in; {}",
        start.elapsed(),
        cpu_ns("uploader") as f64 / 1e3 / reports as f64,
        uploader.traffic().sent / reports,
        uploader.traffic().received / reports,
        peak_memory(),
    );
}

fn peak_memory() -> String {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    status.lines().find(|line| line.starts_with("VmHWM")).unwrap().into()
}

fn cpu_ns(thread_name: &str) -> u64 {
    let threads = fs::read_dir("/proc/self/task").unwrap().map(|entry| entry.unwrap().path());
    threads
        .filter(|thread| fs::read_to_string(thread.join("comm")).unwrap().trim() == thread_name)
        .map(|thread| fs::read_to_string(thread.join("schedstat")).unwrap())
        .map(|line| line.split(' ').next().unwrap().parse::<u64>().unwrap())
        .sum()
}
