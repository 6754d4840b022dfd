//! Measures a gateway: `cargo test --release -p gridsum-gateway --test coap -- --ignored --nocapture NAME`.
//!
//! CPU time is that of the gateway's threads alone. Memory is the growth of the whole process's, actors included.
//! No meter sends twice here, so a receipt that is missing is a datagram that was lost.

use crate::site::{GATEWAY_THREADS, Site};
use crate::stage::{ACKS, Role, report, spoiled};
use gridsum_os::udp::{Peer, Receiver, Sender, Socket};
use gridsum_protocol::coap;
use gridsum_protocol::datagram::Request;
use std::fs;
use std::net::IpAddr;
use std::time::{Duration, Instant};

/// As the real program has.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Enough for the kernel to spread them over the gateway's sockets.
const SENDERS: usize = 16;
const METERS_ADDRESS: [u8; 4] = [127, 0, 0, 1];

#[test]
#[ignore = "a benchmark"]
fn at_rising_rates() {
    for rate in [1_000, 5_000, 20_000, 50_000, 100_000, 200_000] {
        measure([ACKS; 7], rate, &[], Duration::from_secs(2));
    }
}

#[test]
#[ignore = "a benchmark"]
fn beside_five_times_as_much_junk() {
    for source in [METERS_ADDRESS, [127, 0, 0, 2]] {
        println!("junk from {source:?}:");
        measure([ACKS; 7], 20_000, &[source; 5], Duration::from_secs(2));
    }
}

#[test]
#[ignore = "a benchmark"]
fn while_acks_take_ten_seconds() {
    measure([Role::Slow(Duration::from_secs(10)); 7], 50_000, &[], Duration::from_secs(12));
}

/// Sends for five seconds, and listens for `afterwards`. With each reading goes a forgery from each of `junk`.
fn measure(roles: [Role; 7], rate: u64, junk: &[[u8; 4]], afterwards: Duration) {
    let (site, meters, burst) = (Site::with(roles, 500_000, |_| {}), 5 * rate, Duration::from_secs(5));
    let forgeries = |meter| (0..).zip(junk).map(move |(n, &from)| (from, spoiled(meter, crate::EVERYONE, n)));
    let parcels = |meter| forgeries(meter).chain([(METERS_ADDRESS, report(meter))]);
    let request = |(from, parcel)| {
        let peer = Peer { remote: site.address, local: Some(IpAddr::from(from)) };
        (peer, coap::request(1, b"test", Request::parcel(&parcel)))
    };
    let requests: Vec<_> = (0..meters).flat_map(parcels).map(request).collect();
    let (cpu_before, memory_before, start) = (cpu_ns(), memory_bytes("VmRSS"), Instant::now());
    let crowd = |requests: &[(Peer, Vec<u8>)]| {
        let socket = Socket::bind(([0; 4], 0).into()).unwrap();
        let (mut sender, mut receiver) = (Sender::new(&socket), Receiver::new(&socket));
        let (mut sent, mut receipts, mut wire_bytes) = (0, 0, 0);
        while start.elapsed() < burst + afterwards {
            let due = (start.elapsed().div_duration_f64(burst).min(1.0) * requests.len() as f64) as usize;
            for (peer, request) in &requests[std::mem::replace(&mut sent, due)..due] {
                wire_bytes += request.len() as u64 + 28;
                sender.push(*peer, request.clone());
            }
            sender.flush();
            let batch = receiver.read().unwrap();
            let drained = batch.drained();
            for datagram in batch {
                wire_bytes += datagram.bytes.len() as u64 + 28;
                receipts +=
                    u64::from(coap::read_response(datagram.bytes).is_some_and(|(_, it)| it.is_receipt()));
            }
            if drained {
                std::thread::sleep(Duration::from_millis(2));
            }
        }
        (receipts, wire_bytes)
    };
    let (receipts, wire_bytes) = std::thread::scope(|scope| {
        let crowds =
            requests.chunks(requests.len().div_ceil(SENDERS)).map(|part| scope.spawn(|| crowd(part)));
        let results = crowds.collect::<Vec<_>>().into_iter().map(|crowd| crowd.join().unwrap());
        results.fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1))
    });
    println!(
        "{rate}/s: {receipts} receipts for {meters} meters, {} dropped, {} busy, {} given up; each cost {:.1} us, {} bytes of memory and {} on the wire",
        site.metric("gridsum_kernel_drops_total{kind=\"datagram\"}"),
        site.events("busy"),
        site.events("given_up"),
        cpu_ns().saturating_sub(cpu_before) as f64 / 1e3 / meters as f64,
        memory_bytes("VmHWM").saturating_sub(memory_before) / meters,
        wire_bytes / meters,
    );
}

fn memory_bytes(field: &str) -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    1024 * line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap()
}

fn cpu_ns() -> u64 {
    let threads = fs::read_dir("/proc/self/task").unwrap().map(|entry| entry.unwrap().path());
    threads
        .filter(|thread| {
            fs::read_to_string(thread.join("comm")).is_ok_and(|name| name.trim() == GATEWAY_THREADS)
        })
        .filter_map(|thread| fs::read_to_string(thread.join("schedstat")).ok())
        .map(|line| line.split(' ').next().unwrap().parse::<u64>().unwrap())
        .sum()
}
