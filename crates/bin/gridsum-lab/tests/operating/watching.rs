//! What an operator sees: `gridsum status`, the log, and the metrics through a real Prometheus.

use crate::site::{Node, Site, until};
use crate::support::{Guarded, expect, gridsum};
use gridsum_client::access::Access;
use gridsum_lab::testbed::Port;
use rustix::net::sockopt::Timeout;
use rustix::net::{AddressFamily, SocketType};
use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};
use std::fs;
use std::net::{SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

#[test]
fn status_names_the_operators_that_a_late_total_waits_for() {
    let mut site = Site::running();
    let status = |site: &Site, options: &str| {
        let mut command = gridsum(&format!("status {options} --committee"));
        command.arg(site.folder.path().join("committee.toml"));
        command
    };
    assert!(expect(0, &mut status(&site, "--late-after 90")).contains("No total is late"));

    site.nodes[1].kill();
    site.nodes[3].kill();
    until("operators 2 and 4 are named, and no others", || {
        let output = status(&site, "--late-after 1 --json").output().unwrap();
        let survey: Value = serde_json::from_slice(&output.stdout).unwrap();
        (survey["late"]["waiting_for"] == json!([2, 4])).then_some(())
    });
    let text = expect(1, &mut status(&site, "--late-after 1"));
    assert!(text.contains("LATE") && text.contains("Waiting for operators 2, 4."), "{text}");

    site.start_all();
    until("the totals are out", || {
        status(&site, "--late-after 1").output().unwrap().status.success().then_some(())
    });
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
        rustix::net::connect(&caller, &address)
    });
    assert!(calls.any(|call| call.is_err()));
    kill_process(node.pid(), Signal::CONT).unwrap();

    let datagrams = until("the datagrams are counted", || drops("datagram").filter(|&count| count > 0.0));
    until("the connection is counted", || drops("connection").filter(|&count| count > 0.0));
    let mut status = gridsum("status --late-after 900 --committee");
    let text = expect(0, status.arg(site.folder.path().join("committee.toml")));
    assert!(text.contains(&format!("dropped {datagrams} datagrams")), "{text}");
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
#[ignore = "needs Prometheus"]
fn promtool_accepts_the_alert_rules_and_their_tests() {
    expect(0, Command::new("promtool").args(["check", "config"]).arg(deploy("prometheus/prometheus.yml")));
    expect(0, Command::new("promtool").args(["test", "rules"]).arg(deploy("prometheus/alerts.test.yml")));
}

#[test]
#[ignore = "needs Prometheus"]
fn a_real_prometheus_scrapes_a_node_and_has_data_for_every_panel_and_alert() {
    let mut site = Site::running();
    let (folder, port) = (site.folder.path().to_owned(), Port::reserve().unwrap());
    let scrape =
        json!({"job_name": "gridsum", "static_configs": [{"targets": [site.nodes[0].admin.address()]}]});
    let config = json!({"global": {"scrape_interval": "1s"}, "scrape_configs": [scrape]});
    fs::write(folder.join("prometheus.yml"), config.to_string()).unwrap();
    let mut command = Command::new("prometheus");
    command.current_dir(&folder).args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"]);
    command.arg(format!("--web.listen-address={}", port.address())).stderr(Stdio::null());
    let _prometheus = Guarded(command.spawn().unwrap());
    let burst = site.burst();
    site.assert_served(0, &burst);

    let query = |expression: &str| {
        let http = Access::default().client().unwrap().build().unwrap();
        let request =
            http.get(format!("http://{}/api/v1/query", port.address())).query(&[("query", expression)]);
        let text = site.runtime.block_on(async { request.send().await.ok()?.text().await.ok() })?;
        serde_json::from_str::<Value>(&text).ok()?["data"]["result"].get(0).cloned()
    };
    until("Prometheus has seen readings saved", || {
        query(r#"gridsum_round_events_total{event="certified"} > 0"#)
    });
    let dashboard: Value =
        serde_json::from_slice(&fs::read(deploy("grafana/dashboard.json")).unwrap()).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        for target in panel["targets"].as_array().unwrap() {
            let expression =
                target["expr"].as_str().unwrap().replace("$instance", ".*").replace("$__rate_interval", "1m");
            until(&format!("{expression} has data"), || query(&expression));
        }
    }

    let (_, metrics) = site.admin(0, "/metrics").unwrap();
    fs::write(folder.join("metrics"), &metrics).unwrap();
    expect(
        0,
        Command::new("promtool")
            .args(["check", "metrics"])
            .stdin(fs::File::open(folder.join("metrics")).unwrap()),
    );
    let rules = fs::read_to_string(deploy("prometheus/alerts.yml")).unwrap();
    let words = rules.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    for name in words.filter(|word| word.starts_with("gridsum_") || word.starts_with("process_")) {
        assert!(
            metrics.lines().any(|line| line.split(['{', ' ']).next() == Some(name)),
            "no node has {name}"
        );
    }
}

fn deploy(file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../deploy").join(file)
}
