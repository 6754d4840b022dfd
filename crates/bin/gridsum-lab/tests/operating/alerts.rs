//! The shipped rules, routes and dashboard, in a real Prometheus and a real Alertmanager.

use crate::site::{Site, until};
use crate::support::{gridsum, town};
use axum::routing::post;
use axum::{Json, Router, extract};
use gridsum_client::access::Access;
use gridsum_fixtures::process::{Guarded, expect};
use gridsum_lab::testbed::Port;
use parking_lot::Mutex;
use serde_json::Value;
use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

#[test]
#[ignore = "needs Alertmanager"]
fn expired_certificates_page_the_operator_and_a_renewal_brings_the_readings_back() {
    const PAGES: [&str; 3] = ["CertificateExpiryImminent", "ReadingsLost", "DistrictOutage"];
    let mut site = Site::prepare("https");
    site.certify(0);
    let monitoring = Monitoring::start(&site);
    let _alertmanager = monitoring.start_alertmanager(&site);
    site.nodes.iter_mut().for_each(|node| node.start());
    let (_, reports) = site.reports();
    let turned_away = site.send(reports);

    until("the pager has gone off", || monitoring.has_heard("firing", &PAGES));
    let (status, why) = site.admin(0, "/readyz").unwrap();
    assert!(status == 503 && why.contains("its certificate has expired"), "{why}");
    for line in ["its certificate has expired", "readings are being lost", "cannot be reached over TCP"] {
        until(&format!("the log says that {line}"), || site.nodes[0].log().find(line));
    }
    assert_eq!(site.metric(0, r#"gridsum_reachable{path="tcp"}"#), Some(0.0));
    assert_eq!(expect(3, &mut site.status("--ca ca.pem")).matches("certificate expired").count(), 4);
    drop(turned_away);

    // The same processes, and clients with the same file of authorities.
    for node in &site.nodes {
        expect(0, gridsum("certificate --renew --out").arg(node.tls()));
    }
    (0..4).for_each(|node| site.wait_ready(node));
    until("the pages are resolved", || {
        site.burst();
        monitoring.has_heard("resolved", &PAGES)
    });
    let burst = site.burst();
    site.assert_served(0, &burst);
    until("it can reach itself", || {
        site.metric(0, r#"gridsum_reachable{path="tcp"}"#).filter(|&up| up == 1.0)
    });
    assert!(monitoring.heard.lock().contains("heartbeat firing GridsumHeartbeat"));
}

#[test]
#[ignore = "needs Prometheus"]
fn promtool_accepts_the_alert_rules_and_their_tests() {
    expect(0, Command::new("promtool").args(["check", "config"]).arg(deploy("prometheus/prometheus.yml")));
    expect(0, Command::new("promtool").args(["test", "rules"]).arg(deploy("prometheus/alerts.test.yml")));
    expect(0, Command::new("amtool").arg("check-config").arg(deploy("prometheus/alertmanager.yml")));
}

#[test]
#[ignore = "needs Prometheus"]
fn a_real_prometheus_scrapes_a_node_and_has_data_for_every_panel_and_alert() {
    let mut site = Site::prepare_for("https", &town(&[("Town", 55), ("Hamlet", 5)]));
    site.certify(365);
    site.start_all();
    let (folder, monitoring) = (site.folder.path().to_owned(), Monitoring::start(&site));
    site.burst();

    let query = |expression: &str| {
        let http = Access::default().client().unwrap().build().unwrap();
        let request = http
            .get(format!("http://{}/api/v1/query", monitoring.prometheus.address()))
            .query(&[("query", expression)]);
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

#[test]
fn every_alert_names_a_section_of_the_operating_guide() {
    let guide = fs::read_to_string(deploy("../docs/runbooks.md")).unwrap();
    for file in ["prometheus/alerts.yml", "prometheus/gateway-alerts.yml"] {
        let rules = fs::read_to_string(deploy(file)).unwrap();
        let runbooks: Vec<_> =
            rules.lines().filter_map(|line| line.trim().strip_prefix("runbook: ")).collect();
        assert_eq!(runbooks.len(), rules.matches("- alert:").count());
        runbooks.iter().for_each(|name| assert!(guide.contains(&format!("## {name}\n")), "{name}"));
    }
}

/// Prometheus and Alertmanager for a site's first node. They run the shipped files, with other ports and shorter waits.
struct Monitoring {
    prometheus: Port,
    /// What the webhooks have been told, each as `receiver status alert`.
    heard: Arc<Mutex<BTreeSet<String>>>,
    alertmanager: Port,
    _process: Guarded,
}

impl Monitoring {
    fn start(site: &Site) -> Self {
        let [prometheus, alertmanager] = [(); 2].map(|()| Port::reserve().unwrap());
        let (webhooks, heard) = Self::listen(site);
        let changes = [
            ("127.0.0.1:7390", site.nodes[0].admin.address().to_string()),
            ("127.0.0.1:9093", alertmanager.address().to_string()),
            ("127.0.0.1:5001", webhooks.to_string()),
            (": 15s", ": 1s".into()),
            ("group_interval: 5m", "group_interval: 1s".into()),
        ];
        for file in ["prometheus.yml", "alertmanager.yml", "alerts.yml", "gateway-alerts.yml"] {
            let text = fs::read_to_string(deploy("prometheus").join(file)).unwrap();
            let text = changes.iter().fold(text, |text, (old, new)| text.replace(old, new));
            fs::write(site.folder.path().join(file), text).unwrap();
        }
        let mut command = Command::new("prometheus");
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"]);
        command.arg("--rules.alert.resend-delay=1s").stderr(Stdio::null());
        let _process = serve(&mut command, site, &prometheus);
        Self { prometheus, heard, alertmanager, _process }
    }

    fn start_alertmanager(&self, site: &Site) -> Guarded {
        let mut command = Command::new(deploy("../scripts/alertmanager"));
        command.args([
            "--config.file=alertmanager.yml",
            "--storage.path=silences",
            "--cluster.listen-address=",
        ]);
        serve(command.arg("--log.level=error"), site, &self.alertmanager)
    }

    fn listen(site: &Site) -> (SocketAddr, Arc<Mutex<BTreeSet<String>>>) {
        let heard = Arc::new(Mutex::new(BTreeSet::new()));
        let notes = heard.clone();
        let hear = async move |extract::Path(receiver): extract::Path<String>, Json(message): Json<Value>| {
            for alert in message["alerts"].as_array().unwrap() {
                let [status, name] =
                    [&alert["status"], &alert["labels"]["alertname"]].map(|it| it.as_str().unwrap());
                notes.lock().insert(format!("{receiver} {status} {name}"));
            }
        };
        let listener = site.runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap();
        site.runtime
            .spawn(async { axum::serve(listener, Router::new().route("/{receiver}", post(hear))).await });
        (address, heard)
    }

    fn has_heard(&self, status: &str, pages: &[&str]) -> Option<()> {
        pages
            .iter()
            .all(|name| self.heard.lock().contains(&format!("page {status} Gridsum{name}")))
            .then_some(())
    }
}

fn serve(command: &mut Command, site: &Site, port: &Port) -> Guarded {
    command.arg(format!("--web.listen-address={}", port.address())).current_dir(site.folder.path());
    Guarded::start(command)
}

fn deploy(file: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../deploy").join(file)
}
