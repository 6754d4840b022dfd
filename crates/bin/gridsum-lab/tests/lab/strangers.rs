//! Readers, and questions about the past, share nothing with the open interval.

use crate::support::{Running, town};
use gridsum_fixtures::process::expect;
use gridsum_lab::scenario::{Row, Scenario, Script};
use gridsum_lab::siege::{Http2, Siege, connect};
use gridsum_meter::Dealer;
use gridsum_protocol::rehearsal::LAB_TOKEN;
use gridsum_protocol::roster::Class;
use gridsum_protocol::upload::Upload;
use gridsum_protocol::{Interval, Operator};
use std::fs;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::io::AsyncWriteExt;

/// Every meter sends in every interval.
fn busy_town(meters: usize, intervals: Interval) -> Scenario {
    let mut scenario = town(&[("A", meters)]);
    scenario.script = Script::new(8.0, 6.0, intervals, Vec::new()).unwrap();
    let again = |interval| scenario.rows.iter().map(move |row| Row { interval, ..*row });
    scenario.rows = (0..intervals).flat_map(again).collect();
    scenario
}

/// How many bytes the first node has read from files.
fn bytes_read(running: &Running) -> u64 {
    let config = running.testbed.folder(Operator(1), 0).unwrap().config();
    let is_node = |process: &fs::DirEntry| {
        let command = fs::read_to_string(process.path().join("cmdline")).unwrap_or_default();
        command.contains(config.to_str().unwrap()) && !command.contains("\0mirror\0")
    };
    let node = fs::read_dir("/proc").unwrap().flatten().find(is_node).unwrap();
    let counts = fs::read_to_string(node.path().join("io")).unwrap();
    counts.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

/// Questions go round more intervals than a cache would hold, and large uploads about them follow.
#[test]
fn questions_about_past_intervals_load_no_list_and_make_no_reading_late() {
    const METERS: usize = 1000;
    const QUESTIONS: u64 = 300;
    let running = Running::start_with(&busy_town(METERS, 5), 4, 1);
    let url =
        |operator| running.testbed.committee().worker(Operator(operator), 0).unwrap().upload_url.clone();
    let dealer = Dealer::new(1, Class::Household, running.keys.meter(1), &running.keys.recipient().unwrap());
    let question = |interval, copies| {
        let parcel = dealer.parcel(interval, 7).unwrap();
        let report = (&parcel.report()[..], parcel.ticket(Operator(1)));
        Upload::encode(interval, false, std::iter::repeat_n(report, copies))
    };
    let (small, large) = ([0, 1, 2].map(|interval| question(interval, 1)), question(0, 4096));

    running.publication(3);
    let jam = async |address: SocketAddr, small: Vec<_>, large: Vec<u8>, sent: Arc<AtomicUsize>| {
        let (mut socket, mut wire) = (connect(address, 0).await?, Http2::with_token(LAB_TOKEN));
        let questions =
            small.iter().cycle().take(20_000).flat_map(|body: &Vec<u8>| wire.post("/v1/reports", body));
        let volley: Vec<_> = Http2::greeting(0).into_iter().chain(questions).collect();
        for piece in volley.chunks(1 << 20) {
            let Ok(()) = socket.write_all(piece).await else { break };
            sent.fetch_add(piece.len(), Relaxed);
        }
        let head = format!(
            "POST /v1/reports HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {LAB_TOKEN}\r\ncontent-length: {}\r\n\r\n",
            large.len()
        );
        let mut held = vec![socket];
        for _ in 0..24 {
            let mut socket = connect(address, 0).await?;
            let _ = socket.write_all(&[head.as_bytes(), &large].concat()).await;
            held.push(socket);
        }
        std::future::pending::<std::io::Result<()>>().await
    };
    let jams = [2, 3, 4].map(|operator| {
        let address = url(operator).trim_start_matches("http://").parse().unwrap();
        let (small, sent) = (small.iter().map(|body| body.to_vec()).collect(), Arc::<AtomicUsize>::default());
        (running.runtime.spawn(jam(address, small, large.to_vec(), sent.clone())), sent)
    });
    assert_eq!(running.publication(4).statements.pop().unwrap().counted, METERS as u64);
    for (jam, sent) in jams {
        assert!(!jam.is_finished() && sent.load(Relaxed) > 0, "a jam could not connect, or sent nothing");
        jam.abort();
    }

    let (before, http) =
        (bytes_read(&running), gridsum_client::access::Access::default().client().unwrap().build().unwrap());
    for body in small.iter().cycle().take(QUESTIONS as usize) {
        let request = http.post(format!("{}/v1/reports", url(1))).bearer_auth(LAB_TOKEN).body(body.clone());
        running.runtime.block_on(async { request.send().await?.error_for_status()?.bytes().await }).unwrap();
    }
    let each = (bytes_read(&running) - before) / QUESTIONS;
    assert!((1..20_000).contains(&each), "a question read {each} bytes, and a list has 40,000");
}

#[test]
fn a_siege_of_every_route_costs_no_reading_and_stops_no_audit() {
    let scenario = busy_town(100, 2);
    let running = Running::start_with(&scenario, 4, 1);
    let siege = Siege::of_every_route(running.testbed.committee(), &scenario);
    let tally = siege.tally();
    let siege = running.runtime.spawn(siege.run(120, Duration::from_secs(300)));
    for interval in 0..2 {
        assert_eq!(running.publication(interval).statements.pop().unwrap().counted, 100);
    }
    let mut audit = crate::support::gridsum("audit --interval 1 --committee");
    expect(0, audit.arg(running.committee_file()));
    assert!(!siege.is_finished());
    assert!(tally.requests.load(Relaxed) > 1000 && tally.bytes_taken.load(Relaxed) > 0, "{tally}");
}
