//! A committee of four whose processes, files and settings a test handles one by one.

use crate::support::{Turn, gridsum, town};
use gridsum_ceremony::Endpoints;
use gridsum_client::access::{Access, authorities_in};
use gridsum_client::now_ms;
use gridsum_client::reader::{Reader, Which};
use gridsum_client::uploader::PendingDelivery;
use gridsum_client::{Delivery, SendOptions, Uploader, UploaderConfig};
use gridsum_fixtures::process::{Guarded, expect, poll};
use gridsum_lab::cache::Cache;
use gridsum_lab::folder::{Addresses, NodeFolder};
use gridsum_lab::keys::Keys;
use gridsum_lab::provisions::Provisions;
use gridsum_lab::scenario::{Scenario, Script};
use gridsum_lab::testbed::Port;
use gridsum_meter::Dealer;
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::committee::{Committee, authority_hash};
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Hash, Interval, Operator, Threshold};
use parking_lot::Mutex;
use rustix::process::Pid;
use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Output, Stdio};
use std::sync::Arc;
use std::time::Duration;
use tempfile::TempDir;
use tokio::runtime::Runtime;

pub const METERS: u64 = 60;
const PATIENCE: Duration = Duration::from_secs(90);

pub struct Site {
    pub nodes: Vec<Node>,
    pub committee: Arc<Committee>,
    /// How the test's meters and readers reach the nodes.
    pub client: UploaderConfig,
    pub runtime: Runtime,
    pub folder: TempDir,
    provisions: Provisions,
    dealers: Vec<Dealer>,
    /// The last interval that the meters have reported for.
    used: Option<Interval>,
    _turn: Turn,
}

/// One interval's readings, once each has a final answer.
pub struct Burst {
    pub interval: Interval,
    pub saved: Vec<u64>,
}

/// Has uploads show this operator a token of its own.
pub fn give_token(client: &mut UploaderConfig, operator: gridsum_protocol::keys::PublicKey, token: String) {
    let tokens = client.tokens.get().into_iter().chain([(operator, token)]);
    client.tokens = std::collections::BTreeMap::from_iter(tokens).into();
}

impl Site {
    /// Writes every node's folder, and starts none. Meter `m` always reads `m` Wh.
    pub fn prepare(scheme: &str) -> Self {
        Self::prepare_for(scheme, &town(&[("A", METERS as usize)]))
    }

    /// The same with other meters, which are the test's to play.
    pub fn prepare_for(scheme: &str, town: &Scenario) -> Self {
        Self::prepare_with(scheme, town, "127.0.0.1")
    }

    /// The same. With https, each card names an authority of that node's, which is for this host.
    pub fn prepare_with(scheme: &str, town: &Scenario, certified_host: &str) -> Self {
        let (turn, folder) = (Turn::wait(), tempfile::tempdir().unwrap());
        let keys = Keys { seed: 0, threshold: Threshold::new(4).unwrap() };
        let cache = Cache::open(&folder.path().join("cache")).unwrap();
        let provisions = Provisions::prepare(town, keys, 1, None, &cache).unwrap();
        let mut nodes: Vec<_> =
            (1..=4).map(|number| Node::new(folder.path().join(format!("{number}")))).collect();
        let addresses = |operator: Operator, _| nodes[operator.index()].endpoints(scheme);
        let mut terms = provisions.committee(&script(), now_ms(), addresses).unwrap().terms().clone();
        for (node, member) in nodes.iter_mut().zip(&mut terms.members).filter(|_| scheme == "https") {
            member.authority = Some(node.make_authority(certified_host));
        }
        let unsigned = keys.rehearsal(terms.first_roster, 1, |_, _| Default::default());
        let committee = Rehearsal { terms, ..unsigned }.sign().unwrap();
        for (node, operator) in nodes.iter().zip(keys.threshold.operators()) {
            let addresses = Addresses {
                listen: node.public.address(),
                upload_listen: node.upload.address(),
                peer_listen: node.peer.address(),
                detours: Vec::new(),
            };
            node.folder.fill(&provisions, &committee, (operator, 0), addresses, Some(1)).unwrap();
        }
        std::fs::write(folder.path().join("committee.toml"), committee.to_toml()).unwrap();
        let recipient = keys.recipient().unwrap();
        let dealers =
            (1..=METERS).map(|m| Dealer::new(m, Class::Household, keys.meter(m), &recipient)).collect();
        let (committee, runtime) = (Arc::new(committee), Runtime::new().unwrap());
        Self {
            nodes,
            committee,
            client: UploaderConfig::default(),
            runtime,
            folder,
            provisions,
            dealers,
            used: None,
            _turn: turn,
        }
    }

    /// Four nodes in plain HTTP, all ready.
    pub fn running() -> Self {
        let mut site = Self::prepare("http");
        site.start_all();
        site
    }

    /// Has each node serve a certificate that lasts this long, and gives the test's clients their authorities.
    pub fn certify(&mut self, days: u16) {
        let mut authorities = Vec::new();
        for node in &mut self.nodes {
            if node.certified.is_none() {
                node.make_authority("127.0.0.1");
            }
            expect(0, gridsum(&format!("certificate --renew --days {days} --out")).arg(node.tls()));
            node.configure(std::str::from_utf8(&node.certified.as_ref().unwrap().stdout).unwrap());
            authorities.extend(std::fs::read(node.tls().join("ca.pem")).unwrap());
        }
        std::fs::write(self.folder.path().join("ca.pem"), &authorities).unwrap();
        self.client.access.ca_pem = Some(authorities);
    }

    /// `gridsum status` for this committee.
    pub fn status(&self, options: &str) -> Command {
        let mut command = gridsum(&format!("status --committee committee.toml {options}"));
        command.current_dir(self.folder.path());
        command
    }

    /// A valid committee file with the same members, whose schedule begins a moment later.
    pub fn other_committee(&self) -> Committee {
        let addresses = |operator: Operator, _| self.nodes[operator.index()].endpoints("http");
        self.provisions.committee(&script(), self.committee.schedule().first_close_ms + 1, addresses).unwrap()
    }

    pub fn start_all(&mut self) {
        self.nodes.iter_mut().filter(|node| node.child.is_none()).for_each(Node::start);
        (0..4).for_each(|node| self.wait_ready(node));
    }

    pub fn wait_ready(&self, node: usize) {
        until("a node is ready", || self.admin(node, "/readyz").filter(|(status, _)| *status == 200));
    }

    /// A GET on a node's admin listener.
    pub fn admin(&self, node: usize, path: &str) -> Option<(u16, String)> {
        self.get(&Access::default(), &format!("http://{}{path}", self.nodes[node].admin.address()))
    }

    /// Takes the copies from the anchor of a node that is down, so that only peers can give it its totals back.
    pub fn empty_shelf(&self, node: usize) {
        let anchor = self.nodes[node].folder.config().with_extension("anchor").join("data");
        assert!(anchor.exists(), "its anchor is elsewhere");
        let _ = std::fs::remove_dir_all(anchor.join("shelf"));
    }

    pub fn get(&self, access: &Access, url: &str) -> Option<(u16, String)> {
        let (status, body) = self.get_or_cut_off(access, url)?;
        Some((status, body?))
    }

    /// The same, but it gives the status of a response whose body is cut off too. One that hangs is no response.
    pub fn get_or_cut_off(&self, access: &Access, url: &str) -> Option<(u16, Option<String>)> {
        self.runtime.block_on(async {
            let response =
                access.client().ok()?.timeout(PATIENCE).build().ok()?.get(url).send().await.ok()?;
            match (response.status().as_u16(), response.text().await) {
                (_, Err(error)) if error.is_timeout() => None,
                (status, body) => Some((status, body.ok())),
            }
        })
    }

    /// The value of one series, written as in `gridsum_peer_up{peer="2",peer_worker="0"}`.
    pub fn metric(&self, node: usize, series: &str) -> Option<f64> {
        let (_, text) = self.admin(node, "/metrics")?;
        text.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
    }

    pub fn reader(&self) -> Reader {
        Reader::new(self.committee.clone(), &self.client.access).unwrap()
    }

    /// Every meter's report for the newest open interval that they have not used.
    pub fn reports(&mut self) -> (Interval, Vec<Parcel>) {
        let fresh = || self.committee.schedule().last_opened(now_ms()).filter(|k| Some(*k) > self.used);
        let interval = until("an interval opens", fresh);
        self.used = Some(interval);
        (
            interval,
            self.dealers.iter().zip(1..).map(|(dealer, wh)| dealer.parcel(interval, wh).unwrap()).collect(),
        )
    }

    /// Has meter 1 sign two readings until node 0 has evidence of that on its disk. Returns the interval.
    pub fn cheat(&mut self) -> Interval {
        until("there is evidence", || {
            let (interval, reports) = self.reports();
            let _rival = self.send(vec![self.dealers[0].parcel(interval, 1_000).unwrap()]);
            self.outcomes(self.send(reports));
            std::thread::sleep(Duration::from_secs(2));
            self.nodes[0]
                .folder
                .data()
                .join(format!("public/evidence/{interval}"))
                .exists()
                .then_some(interval)
        })
    }

    /// Waits for a final answer to each.
    pub fn outcomes(&self, pending: Vec<PendingDelivery>) -> Vec<Delivery> {
        let wait = |pending| self.runtime.block_on(async { tokio::time::timeout(PATIENCE, pending).await });
        pending.into_iter().map(|pending| wait(pending).expect("a final answer")).collect()
    }

    /// Starts reports on their way. They are pursued for as long as the results are kept.
    pub fn send(&self, reports: Vec<Parcel>) -> Vec<PendingDelivery> {
        let _inside = self.runtime.enter();
        let uploader = Uploader::new(self.committee.clone(), self.client.clone()).unwrap();
        reports.into_iter().map(|report| uploader.deliver(report, SendOptions::default())).collect()
    }

    /// Sends readings until an interval has saved enough for a total. On a busy machine some come too late.
    pub fn burst(&mut self) -> Burst {
        until("an interval saves enough readings", || {
            let (interval, reports) = self.reports();
            Some(Burst::of(interval, &self.outcomes(self.send(reports))))
                .filter(|burst| burst.saved.len() >= 50)
        })
    }

    /// Waits until this node serves a burst's total and list, which must hold the saved readings and no others.
    pub fn assert_served(&self, node: usize, burst: &Burst) {
        let source = self.reader().source(Operator(node as u8 + 1), 0);
        let (publication, list) = until("a node serves the total and the list", || {
            self.runtime.block_on(async {
                let publication =
                    source.publication(Which::Interval(burst.interval), Duration::ZERO).await.ok()?;
                let list = source.list(&publication).await.ok()?;
                Some((publication, list))
            })
        });
        assert_eq!(list[0].iter().map(|listed| listed.meter).collect::<Vec<_>>(), burst.saved);
        let sum = burst.saved.iter().sum::<u64>() as i64;
        assert_eq!(publication.districts()[0].wh(), (burst.saved.len() >= 50).then_some(sum));
    }
}

fn script() -> Script {
    Script::new(3.0, 1.0, 8, Vec::new()).unwrap()
}

impl Burst {
    pub fn of(interval: Interval, deliveries: &[Delivery]) -> Self {
        let saved = (1..).zip(deliveries).filter(|(_, delivery)| delivery.outcome == Some(Verdict::Saved));
        Self { interval, saved: saved.map(|(meter, _)| meter).collect() }
    }
}

pub struct Node {
    pub folder: NodeFolder,
    pub public: Port,
    pub upload: Port,
    pub admin: Port,
    peer: Port,
    pub child: Option<Guarded>,
    /// What `gridsum certificate` said when it made the node's authority.
    pub certified: Option<Output>,
    /// Read through a pipe, since some tests leave the node no disk to log to.
    log: Arc<Mutex<String>>,
}

impl Node {
    fn new(folder: PathBuf) -> Self {
        let [public, upload, admin, peer] = [(); 4].map(|()| Port::reserve().unwrap());
        Self {
            folder: NodeFolder::at(&folder).unwrap(),
            public,
            upload,
            admin,
            peer,
            child: None,
            certified: None,
            log: Arc::default(),
        }
    }

    fn endpoints(&self, scheme: &str) -> Endpoints {
        let [url, upload_url] =
            [&self.public, &self.upload].map(|port| format!("{scheme}://{}", port.address()));
        Endpoints { peer_address: self.peer.address().to_string(), url, upload_url }
    }

    fn make_authority(&mut self, host: &str) -> Hash {
        let mut command = gridsum(&format!("certificate --host {host} --out"));
        self.certified = Some(command.arg(self.tls()).output().unwrap());
        authority_hash(&authorities_in(&std::fs::read(self.tls().join("ca.pem")).unwrap())[0])
    }

    /// Where [`Site::certify`] puts its files.
    pub fn tls(&self) -> PathBuf {
        self.folder.path().join("tls")
    }

    /// Adds tables to its settings.
    pub fn configure(&self, text: &str) {
        writeln!(std::fs::File::options().append(true).open(self.folder.config()).unwrap(), "\n{text}")
            .unwrap();
    }

    /// The command that runs it until this test's thread ends.
    pub fn command(&self) -> Command {
        let mut command = gridsum(&format!("lab tether {} -- node --log-json --config", std::process::id()));
        command.arg(self.folder.config()).env("GRIDSUM_NODE_ADMIN_LISTEN", self.admin.address().to_string());
        command.env("RUNTIME_DIRECTORY", self.folder.memory());
        command
    }

    pub fn start(&mut self) {
        self.start_as(self.command());
    }

    pub fn start_as(&mut self, mut command: Command) {
        let ((child, lines), log) = (Guarded::logging(&mut command), self.log.clone());
        std::thread::spawn(move || lines.for_each(|line| *log.lock() += &(line + "\n")));
        self.child = Some(child);
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child.as_ref().unwrap().0)
    }

    pub fn kill(&mut self) {
        self.child = None;
    }

    pub fn log(&self) -> String {
        self.log.lock().clone()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
        if std::thread::panicking() {
            let log = self.log();
            let lines: Vec<_> = log.lines().collect();
            let (earlier, last) = lines.split_at(lines.len().saturating_sub(15));
            let warnings = earlier.iter().filter(|line| !line.contains(r#""level":"INFO""#)).take(25);
            let shown: Vec<_> = warnings.chain(last).copied().collect();
            eprintln!("--- {}\n{}", self.folder.path().display(), shown.join("\n"));
        }
    }
}

/// What a node that must refuse to start says. One that starts after all fails the test, and does not hang it.
#[track_caller]
pub fn refusal(command: &mut Command) -> String {
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    until("the node has refused to start", || child.try_wait().unwrap());
    let output = child.wait_with_output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_eq!(output.status.code(), Some(3), "{error}");
    error
}

/// Asks until there is an answer.
#[track_caller]
pub fn until<T>(what: &str, ask: impl FnMut() -> Option<T>) -> T {
    let Some(answer) = poll(PATIENCE, 100, ask) else { panic!("gave up waiting until {what}") };
    answer
}
