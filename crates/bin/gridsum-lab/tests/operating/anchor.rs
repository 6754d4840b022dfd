//! A node and its anchor, as their operator sees them.

use crate::site::{Site, refusal, until};
use crate::support::gridsum;
use gridsum_fixtures::process::{Guarded, expect};
use gridsum_lab::anchor::OFF_VARIABLE;
use gridsum_lab::testbed::Port;
use std::fs;
use std::path::PathBuf;
use std::process::Stdio;

/// The anchor of a site's first node.
struct Anchor {
    folder: PathBuf,
    port: Port,
    admin: Port,
}

impl Anchor {
    fn install(site: &Site) -> Self {
        let (folder, node) = (site.folder.path().join("anchor"), &site.nodes[0]);
        let anchor = Self { folder, port: Port::reserve().unwrap(), admin: Port::reserve().unwrap() };
        fs::create_dir(&anchor.folder).unwrap();
        expect(0, gridsum("key anchor").arg(node.folder.path().join("anchor.key")));
        fs::copy(node.folder.path().join("anchor.key"), anchor.folder.join("key")).unwrap();
        node.configure(&format!("[anchor]\naddress = '{}'\nkey_file = 'anchor.key'", anchor.port.address()));
        anchor
    }

    fn start(&self) -> Guarded {
        let (listen, admin) = (self.port.address(), self.admin.address());
        let mut command = gridsum(&format!(
            "anchor --key-file key --data-dir data --listen {listen} --admin-listen {admin}"
        ));
        Guarded::start(command.current_dir(&self.folder).stderr(Stdio::null()))
    }
}

/// A running site whose first node has an anchor that outlives it, and that has seen all of each interval still open.
pub fn site_with_lasting_anchor() -> (Site, impl Sized) {
    let mut site = Site::prepare("http");
    let anchor = Anchor::install(&site);
    let running = anchor.start();
    site.start_all();
    for _ in 0..2 {
        let burst = site.burst();
        site.assert_served(0, &burst);
    }
    (site, (running, anchor))
}

fn check(site: &Site) -> (Option<i32>, String) {
    let output = gridsum("node --check --config").arg(site.nodes[0].folder.config()).output().unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn wait_for(site: &Site, metric: &str, holds: fn(f64) -> bool) {
    until(metric, || site.metric(0, &format!("gridsum_anchor_{metric}")).filter(|value| holds(*value)));
}

#[test]
fn an_anchor_that_is_away_or_damaged_shows_in_the_check_the_log_and_the_metrics_and_loses_nothing() {
    let mut site = Site::prepare("http");
    let anchor = Anchor::install(&site);
    let (code, said) = check(&site);
    assert!(code == Some(1) && said.contains("FAILED  its anchor") && said.contains("refused"), "{said}");
    let running = anchor.start();
    site.start_all();
    let before = site.burst();
    assert_eq!(check(&site).0, Some(0));
    let (_, own) =
        site.get(&Default::default(), &format!("http://{}/metrics", anchor.admin.address())).unwrap();
    assert!(own.contains(r#"gridsum_anchor_requests_total{outcome="written"}"#), "{own}");

    drop(running);
    wait_for(&site, "up", |up| up == 0.0);
    assert!(site.admin(0, "/readyz").unwrap().1.contains("its anchor does not answer"));
    until("the log says why", || site.nodes[0].log().find("until the anchor at 127.0.0.1"));
    let during = site.burst();

    fs::write(anchor.folder.join("data/cells"), "rotten").unwrap();
    let _running = anchor.start();
    wait_for(&site, "damaged", |damaged| damaged == 1.0);
    wait_for(&site, "fills_total", |fills| fills > 0.0);
    assert!(check(&site).1.contains("cells.damaged"));
    fs::remove_file(anchor.folder.join("data/cells.damaged")).unwrap();
    wait_for(&site, "damaged", |damaged| damaged == 0.0);
    site.wait_ready(0);
    // Every total now needs the first node.
    site.nodes[3].kill();
    let after = site.burst();
    [before, during, after].iter().for_each(|burst| site.assert_served(0, burst));
}

#[test]
fn a_ceremony_notes_an_anchor_as_the_first_only_before_the_operator_has_a_key() {
    let site = Site::prepare("http");
    let anchor = Anchor::install(&site);
    let note = |operator: &str| {
        let folder = site.folder.path().join(operator);
        fs::create_dir_all(folder.join("keys")).unwrap();
        fs::copy(anchor.folder.join("key"), folder.join("keys/anchor.key")).unwrap();
        let details = format!("--name Any --url http://any.example:7100 --anchor {}", anchor.port.address());
        expect(0, gridsum(&format!("ceremony card --dir . --exchange post {details}")).current_dir(&folder));
        fs::read(folder.join("keys/anchor.first")).ok()
    };
    assert_eq!(note("early"), None);
    let _running = anchor.start();
    assert_eq!(note("early"), None);
    let noted = note("later");
    assert!(noted.is_some());
    assert_eq!(note("later"), noted);
}

#[test]
fn settings_that_say_nothing_of_an_anchor_serve_and_raise_an_alert_until_one_is_declined() {
    let mut site = Site::prepare("http");
    let (code, said) = check(&site);
    assert!(code == Some(0) && said.contains("this node has no anchor"), "{said}");
    site.nodes[1].configure("[anchor]\ndeclined = true");
    for node in &mut site.nodes {
        let mut command = node.command();
        command.env(OFF_VARIABLE, "1");
        node.start_as(command);
    }
    site.start_all();
    let burst = site.burst();
    site.assert_served(0, &burst);
    assert_eq!([0, 1].map(|node| site.metric(node, "gridsum_anchor_missing")), [Some(1.0), Some(0.0)]);
}

#[test]
fn a_node_does_not_start_on_half_an_anchor() {
    let site = Site::prepare("http");
    let (node, sound) = (&site.nodes[0], fs::read_to_string(site.nodes[0].folder.config()).unwrap());
    for (table, named) in [
        ("", "either `address` and `key_file`, or `declined = true`"),
        ("address = 'a:1'\nkey_file = 'operator.key'\ndeclined = true", "either `address`"),
        ("address = 'https://a'\nkey_file = 'anchor.key'", "not a host and a port"),
        ("address = 'a:1'\nkey_file = 'anchor.key'", "gridsum key anchor"),
        ("address = 'a:1'\nkey_file = 'operator.key'", "is not an anchor's key"),
    ] {
        fs::write(
            node.folder.config(),
            format!("{sound}\n[anchor]\n{}", table.replace("a:1", "127.0.0.1:1")),
        )
        .unwrap();
        let said = refusal(&mut node.command());
        assert!(said.contains(named), "{said}");
    }
}
