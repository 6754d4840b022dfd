//! What an operator sees: `gridsum status`, the log, and the metrics.

use crate::site::{Node, Site, until};
use crate::support::{status_text, town};
use gridsum_fixtures::process::expect;
use rustix::net::sockopt::Timeout;
use rustix::net::{AddressFamily, SocketType};
use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};
use std::fs;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

#[test]
fn a_late_total_is_enough_to_fail_the_status() {
    let mut site = Site::prepare("http");
    site.nodes[..2].iter_mut().for_each(|node| node.start());
    let output = until("the first totals are late", || {
        let output = site.status("--late-after 1").output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains("LATE").then_some(output)
    });
    assert!(!String::from_utf8_lossy(&output.stdout).contains("OUTAGE"));
    assert_eq!(output.status.code(), Some(1));
}

#[test]
fn status_names_the_operators_that_a_late_total_waits_for() {
    let mut site = Site::running();
    assert!(status_text(&mut site.status("--late-after 90")).contains("No total is late"));

    site.nodes[1].kill();
    site.nodes[3].kill();
    until("operators 2 and 4 are named, and no others", || {
        let output = site.status("--late-after 1 --json").output().unwrap();
        let survey: Value = serde_json::from_slice(&output.stdout).unwrap();
        (survey["late"]["waiting_for"] == json!([2, 4])).then_some(())
    });
    let text = expect(1, &mut site.status("--late-after 1"));
    assert!(text.contains("LATE") && text.contains("Waiting for operators 2, 4."), "{text}");

    site.start_all();
    until("the totals are out", || {
        String::from_utf8(site.status("--late-after 1").output().unwrap().stdout)
            .unwrap()
            .find("No total is late")
    });
    status_text(&mut site.status("--late-after 90"));
    for line in site.nodes[0].log().lines() {
        assert!(serde_json::from_str::<Value>(line).is_ok_and(|entry| entry["level"].is_string()), "{line}");
    }
}

#[test]
fn what_the_kernel_drops_while_a_node_is_stalled_shows_in_its_status_metrics_and_log() {
    let site = Site::running();
    let (node, address) = (&site.nodes[0], site.nodes[0].public.address());
    let drops = |kind| site.metric(0, &format!("gridsum_kernel_drops_total{{kind=\"{kind}\"}}"));
    assert_eq!((drops("datagram"), drops("connection")), (Some(0.0), Some(0.0)));

    // More than the largest buffer holds, all for one socket.
    let (crowd, sent) = (UdpSocket::bind("127.0.0.1:0").unwrap(), 60_000);
    kill_process(node.pid(), Signal::STOP).unwrap();
    (0..sent).for_each(|_| drop(crowd.send_to(&[0; 1400], address)));
    // A connection keeps its place in the queue even after it is closed.
    let mut calls = (0..70_000).map(|n: u32| {
        let caller = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None)?;
        rustix::net::sockopt::set_socket_timeout(&caller, Timeout::Send, Some(Duration::from_millis(200)))?;
        rustix::net::bind(&caller, &SocketAddr::from(([127, 0, 1, (n % 250 + 1) as u8], 0)))?;
        rustix::net::connect(&caller, &node.upload.address())
    });
    assert!(calls.any(|call| call.is_err()));
    kill_process(node.pid(), Signal::CONT).unwrap();

    until("the datagrams are counted", || drops("datagram").filter(|&count| count > 0.0));
    until("the connection is counted", || drops("connection").filter(|&count| count > 0.0));
    let text = until("the mirror's status shows them", || {
        // The count can still rise, while the node empties its socket.
        let datagrams = drops("datagram")?;
        Some(status_text(&mut site.status("--late-after 900")))
            .filter(|text| text.contains(&format!("dropped {datagrams} datagrams")))
    });
    assert_eq!(text.matches("overloaded").count(), 1, "{text}");
    until("it is logged", || node.log().find("overloaded"));
}

#[test]
fn a_node_with_another_committee_file_says_so_and_is_not_ready() {
    let mut site = Site::prepare("http");
    let file = site.nodes[3].folder.path().join("committee.toml");
    fs::write(&file, site.other_committee().to_toml()).unwrap();
    site.nodes.iter_mut().for_each(Node::start);
    until("it says why it is not ready", || {
        let why = "differs from that of operator 1, operator 2, operator 3;";
        site.admin(3, "/readyz").filter(|(status, text)| *status == 503 && text.contains(why))
    });
    for node in 0..3 {
        until("the others name it", || site.nodes[node].log().find("differs from that of operator 4;"));
        site.wait_ready(node);
    }

    site.nodes[3].kill();
    fs::write(&file, site.committee.to_toml()).unwrap();
    fs::remove_dir_all(site.nodes[3].folder.data()).unwrap();
    site.nodes[0].kill();
    site.nodes[3].start();
    let burst = site.burst();
    site.assert_served(3, &burst);
    (1..4).for_each(|node| site.wait_ready(node));
}

#[test]
fn status_tells_a_district_that_is_dark_from_one_that_is_too_small() {
    let mut site = Site::prepare_for("http", &town(&[("Lit", 55), ("Hamlet", 5), ("Dark", 50)]));
    site.start_all();
    let text = until("status has seen the lit districts report", || {
        site.burst();
        let output = site.status("--late-after 900").output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        text.contains("counted 60 of 110").then(|| assert_eq!(output.status.code(), Some(1))).map(|()| text)
    });
    assert!(text.contains("OUTAGE: readings are being lost") && !text.contains("Lit"), "{text}");
    assert!(text.contains("No total, for want of readings: Dark."), "{text}");
    assert!(text.contains("which is no outage: Hamlet."), "{text}");
    for (district, trouble) in [("Dark", "silenced"), ("Hamlet", "too_small")] {
        let series = format!("gridsum_district_trouble{{district={district:?},trouble={trouble:?}}}");
        assert_eq!(site.metric(0, &series), Some(1.0));
    }
}

#[test]
fn a_district_that_is_too_small_raises_no_alarm() {
    let mut site = Site::prepare_for("http", &town(&[("Lit", 55), ("Hamlet", 5)]));
    site.start_all();
    let text = until("status is content", || {
        site.burst();
        let output = site.status("--late-after 900").output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        text.contains("counted 60 of 60").then(|| assert!(output.status.success())).map(|()| text)
    });
    assert!(text.contains("Hamlet") && !text.contains("OUTAGE"), "{text}");
}
