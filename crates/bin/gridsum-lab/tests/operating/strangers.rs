//! What one anonymous address can make a real node hold.

use crate::site::{Site, until};
use gridsum_lab::siege::{Http2, connect};
use std::fs;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Asks for a path on 65,000 streams, and gives no window for any response.
fn hoard(site: &Site, path: &str, check: impl Fn()) {
    site.runtime.block_on(async {
        let (mut heads, mut requests) =
            connect(site.nodes[0].public.address(), 0).await.unwrap().into_split();
        let taking =
            tokio::spawn(async move { while heads.read(&mut [0; 1 << 14]).await.is_ok_and(|n| n > 0) {} });
        let mut wire = Http2::default();
        requests.write_all(&Http2::greeting(0)).await.unwrap();
        for _ in 0..130 {
            let volley: Vec<_> = (0..500).flat_map(|_| wire.get(path)).collect();
            if requests.write_all(&volley).await.is_err() {
                break;
            }
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            check();
        }
        taking.abort();
    });
}

fn resident_mb(site: &Site) -> u64 {
    let status =
        fs::read_to_string(format!("/proc/{}/status", site.nodes[0].pid().as_raw_nonzero())).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() / 1024
}

#[test]
fn responses_that_are_never_taken_hold_little_memory_and_no_files() {
    let mut site = Site::running();
    let burst = site.burst();
    site.assert_served(0, &burst);
    let files =
        || fs::read_dir(format!("/proc/{}/fd", site.nodes[0].pid().as_raw_nonzero())).unwrap().count();
    let (before_mb, files_before) = (resident_mb(&site), files());
    let roster = format!("/v1/rosters/{}", site.committee.terms().first_roster);
    let stubs = format!("/v1/intervals/{}/stubs", burst.interval);
    for path in ["/openapi.json", "/v1/totals.xml?last=100", "/v1/events", &roster, &stubs] {
        hoard(&site, path, || {
            assert!(resident_mb(&site) < before_mb + 500, "{path}: {} MB", resident_mb(&site));
            assert!(files() < files_before + 100, "{path}: {} open files", files());
        });
    }
    assert!(site.metric(0, r#"gridsum_refusals_total{reason="displaced"}"#) > Some(0.0));
    site.nodes[1].kill();
    let after = site.burst();
    site.assert_served(0, &after);
}

#[test]
fn a_stream_of_false_amendments_stops_no_interval() {
    let mut site = Site::running();
    site.nodes[1].kill();
    let address = site.nodes[0].public.address();
    let pester = |number| async move {
        loop {
            let mut socket = connect(address, number).await.unwrap();
            let head = "POST /v1/amendments HTTP/1.1\r\nhost: a\r\ncontent-length: 100000\r\n\r\n";
            socket.write_all(&[head.as_bytes(), &[0; 100_000]].concat()).await.unwrap();
            let _ = socket.read_u8().await;
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    };
    let pests: Vec<_> = (0..100).map(|number| site.runtime.spawn(pester(number))).collect();
    until("the node has callers", || site.metric(0, "gridsum_connections").filter(|count| *count > 0.0));
    let burst = site.burst();
    site.assert_served(0, &burst);
    pests.iter().for_each(|pest| pest.abort());
}
