//! No key, pad, share, reading, token or hidden part of a report is in what nodes, gateways and meters say at their most talkative.

use crate::needles::Needles;
use crate::site::{METERS, Site, refusal, until};
use crate::support::{gridsum, town};
use base64::prelude::{BASE64_STANDARD, Engine};
use gridsum_client::access::Access;
use gridsum_client::now_ms;
use gridsum_crypto::dealing::Part;
use gridsum_crypto::pad::{ExchangeSecret, operator_pads};
use gridsum_fixtures::process::{Guarded, expect};
use gridsum_fixtures::{Flaw, Reading, flawed, opening, share};
use gridsum_lab::keys::Keys;
use gridsum_lab::testbed::Port;
use gridsum_meter::{Dealer, Identity};
use gridsum_protocol::answer::Verdict;
use gridsum_protocol::parcel::Parcel;
use gridsum_protocol::report::Report;
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Interval, MeterId};
use std::fs::{self, File};
use std::process::Command;

/// Industrial meters, whose readings are long enough to search for. The last two are played by `meter run`.
const CLASS: Class = Class::Industrial;
const HOMES: [MeterId; 2] = [METERS - 1, METERS];
const HOME_WH_A_SECOND: i64 = 411_111_113;
const WRONG_TOKEN: &str = "gridsum_meant_for_another_operator";

struct Search {
    site: Site,
    keys: Keys,
    needles: Needles,
    /// Each thing that was said, and by whom.
    said: Vec<(String, Vec<u8>)>,
}

#[test]
fn logs_metrics_pages_and_errors_hold_no_secret() {
    let mut scenario = town(&[("A", METERS as usize)]);
    scenario.meters.iter_mut().for_each(|meter| meter.class = CLASS);
    let site = Site::prepare_for("https", &scenario);
    let keys = Keys { seed: 0, threshold: site.committee.threshold() };
    let mut it = Search { site, keys, needles: Needles::default(), said: Vec::new() };
    it.know_keys();
    it.close_the_doors();
    (0..4).for_each(|node| it.start(node));
    it.site.start_all();

    // A restart reads the pads, the reports and the ledger back from the disk.
    let interval = until("an interval saves enough readings", || it.burst());
    it.site.nodes[0].kill();
    it.start(0);
    it.site.wait_ready(0);
    it.run_homes();
    (0..4).for_each(|node| it.read_pages(node, interval));
    it.damage_a_key_file();

    for (node, log) in it.site.nodes.iter().map(|node| node.log()).enumerate() {
        assert!(log.contains("\"TRACE\""), "node {node} is not at its most talkative");
        it.said.push((format!("node {node}"), log.into()));
    }
    for (who, text) in &it.said {
        let found = it.needles.search(text);
        assert!(found.is_empty(), "{who} gave away {} secrets, such as {}", found.len(), found[0]);
    }
}

impl Search {
    fn start(&mut self, node: usize) {
        let mut command = self.site.nodes[node].command();
        command.env("GRIDSUM_LOG", "trace");
        self.site.nodes[node].start_as(command);
    }

    fn know_keys(&mut self) {
        for secrets in self.keys.operators() {
            self.needles.add_bytes("an operator's key", &*secrets.signing.seed());
            self.needles.add_bytes("a link key", &*secrets.signing.link_key(0).seed());
            for (_, secret) in &secrets.coalitions {
                self.needles.add_bytes("a coalition's key", &*secret.to_bytes());
            }
        }
        for secret in (1..=METERS).map(|meter| self.keys.meter(meter)) {
            self.needles.add_bytes("a meter's key", secret.as_bytes());
            self.needles
                .add_bytes("a meter's key", &*ExchangeSecret::from_seed(secret.as_bytes()).to_bytes());
        }
    }

    /// Gives each node a certificate, and lets in only the holder of a token.
    fn close_the_doors(&mut self) {
        let (mut authorities, mut tokens) = (Vec::new(), String::new());
        for (node, member) in self.site.nodes.iter().zip(&self.site.committee.terms().members) {
            let (tls, token) = (node.folder.path().join("tls"), node.folder.path().join("token"));
            let admitted = gridsum("token a --may-upload --out").arg(&token).output().unwrap();
            for (command, output) in [("certificate", node.certified.clone().unwrap()), ("token", admitted)] {
                node.configure(std::str::from_utf8(&output.stdout).unwrap());
                self.said.push((command.into(), [output.stdout, output.stderr].concat()));
            }
            authorities.extend(fs::read(tls.join("ca.pem")).unwrap());
            let pem = fs::read_to_string(tls.join("key.pem")).unwrap();
            let der = BASE64_STANDARD
                .decode(pem.lines().filter(|l| !l.starts_with('-')).collect::<String>())
                .unwrap();
            // In an ECPrivateKey, the version is followed by the secret's tag and length.
            let version = der.windows(4).position(|bytes| bytes == [2, 1, 1, 4]).unwrap();
            self.needles.add_bytes("a TLS key", &der[version + 5..]);

            let token = fs::read_to_string(token).unwrap().trim().to_owned();
            let random = token.strip_prefix("gridsum_").unwrap();
            self.needles.add_text("a token", &random[..16]);
            self.needles.add_bytes("a token", random.as_bytes());
            tokens += &format!("{} = {token:?}\n", hex::encode(member.key.0));
            crate::site::give_token(&mut self.site.client, member.key, token);
        }
        self.needles.add_text("a token", WRONG_TOKEN);
        fs::write(self.site.folder.path().join("tokens"), tokens).unwrap();
        fs::write(self.site.folder.path().join("ca.pem"), &authorities).unwrap();
        self.site.client.access.ca_pem = Some(authorities);
    }

    /// Meter 1 signs two readings, and meter 2 has a bad proof. Returns the interval, if it has a total.
    fn burst(&mut self) -> Option<Interval> {
        let interval = self.site.committee.schedule().last_opened(now_ms())? + 1;
        let recipient = self.keys.recipient().unwrap();
        let mut reports = Vec::new();
        for (meter, wh) in (1..HOMES[0]).chain([1]).zip((1_200_000_007..).step_by(1_000_003)) {
            let dealer = Dealer::new(meter, CLASS, self.keys.meter(meter), &recipient);
            let report = match meter {
                2 => flawed(&dealer, &Reading { meter, class: CLASS, interval, wh, flaw: Flaw::BadProof })
                    .unwrap(),
                _ => dealer.report(interval, wh).unwrap(),
            };
            self.know_reading(wh);
            self.needles.add_bytes("a blinding", &opening(&dealer, &report).unwrap().to_bytes()[1]);
            self.know_shares(&dealer, &report);
            self.know_hidden_part(&report);
            reports.push(Parcel::new(&report, dealer.ticket_keys()));
        }
        until("it opens", || (self.site.committee.schedule().opening(interval) < now_ms()).then_some(()));
        let deliveries = self.site.outcomes(self.site.send(reports));
        let saved = deliveries.iter().filter(|delivery| delivery.outcome == Some(Verdict::Saved));
        (saved.count() >= 50).then_some(interval)
    }

    fn know_reading(&mut self, wh: i64) {
        self.needles.add_number("a reading", wh);
        self.needles.add_number("a shifted reading", wh + CLASS.shift());
    }

    fn know_hidden_part(&mut self, report: &Report) {
        let dealing = report.dealing();
        self.needles.add_bytes("a nonce", dealing.part(Part::Nonce));
        self.needles.add_bytes("the offsets", &dealing.part(Part::Offsets)[8..]);
        self.needles.add_bytes("a share's commitment", &dealing.commitments()[1]);
        for part in [Part::Norms, Part::Tag, Part::Claims] {
            self.needles.add_bytes("a range proof", dealing.part(part));
        }
    }

    fn know_shares(&mut self, dealer: &Dealer, report: &Report) {
        let (header, threshold) = (report.header(), self.keys.threshold);
        let key = self.keys.meter(header.meter).enrolment(header.meter, CLASS).exchange_key;
        for (operator, secrets) in threshold.operators().zip(self.keys.operators()) {
            let pads = operator_pads(&self.site.committee.keyset(), header.meter, &key, &secrets.coalitions)
                .unwrap();
            pads.iter().for_each(|pad| self.needles.add_bytes("a pad", &pad.0));
            let share = share(dealer, operator, report).unwrap();
            share.to_bytes().iter().for_each(|half| self.needles.add_bytes("a share", half));
        }
    }

    /// One home goes through a gateway and the other does not. Each has a row that cannot be read.
    fn run_homes(&mut self) {
        let (folder, port) = (self.site.folder.path().to_owned(), Port::reserve().unwrap());
        let talkative = |arguments: String, log: &str| {
            let mut command = gridsum(&format!("{arguments} --committee committee.toml"));
            let log = File::create(folder.join(log)).unwrap();
            command
                .current_dir(&folder)
                .env("GRIDSUM_CA", "ca.pem")
                .env("GRIDSUM_LOG", "trace")
                .stdout(log.try_clone().unwrap())
                .stderr(log);
            command
        };
        let listen = format!("gateway --tokens tokens --listen {}", port.address());
        let _gateway = Guarded::start(&mut talkative(listen, "gateway.log"));
        until("the gateway listens", || std::net::TcpStream::connect(port.address()).ok());

        let (start, mut rows) = (now_ms() as i64 / 1000 - 3, String::from("time,import_wh,export_wh\n"));
        for second in 0..9 {
            let register = (second + 100) * HOME_WH_A_SECOND;
            self.needles.add_number("a register", register);
            rows += &format!("{},{register},0\n{},{register}x,0\n", start + second, start + second);
        }
        (3..=4).for_each(|seconds| self.know_reading(seconds * HOME_WH_A_SECOND));
        fs::write(folder.join("rows.csv"), rows).unwrap();
        let run = |(meter, route): (MeterId, String)| {
            let identity =
                Identity { meter, district: "A".into(), class: CLASS, secret: self.keys.meter(meter) };
            identity.establish(&folder.join(format!("home{meter}"))).unwrap();
            let mut command =
                talkative(format!("meter run --csv --dir home{meter} {route}"), &format!("{meter}.log"));
            Guarded::start(command.stdin(File::open(folder.join("rows.csv")).unwrap()))
        };
        let routes = [format!("--gateway http://{} --no-direct", port.address()), String::new()];
        for mut home in HOMES.into_iter().zip(routes).map(run).collect::<Vec<_>>() {
            home.0.wait().unwrap();
        }
        for (name, proof) in
            [("gateway".into(), "TRACE")].into_iter().chain(HOMES.map(|m| (m.to_string(), "Receipt")))
        {
            let log = fs::read_to_string(folder.join(format!("{name}.log"))).unwrap();
            assert!(log.contains(proof), "{log}");
            self.said.push((format!("{name}.log"), log.into()));
        }
    }

    fn read_pages(&mut self, node: usize, interval: Interval) {
        let base = format!("https://{}", self.site.nodes[node].public.address());
        let (anyone, at) = (&self.site.client.access, format!("/v1/intervals/{interval}"));
        let pages =
            ["/", "/readyz", "/v1/status", "/v1/committee", "/v1/totals", "/v1/totals.csv", "/v1/evidence"];
        let of_interval = ["", "/entries", "/stubs", "/meters/3"].map(|page| format!("{at}{page}"));
        for page in pages.map(String::from).into_iter().chain(of_interval) {
            let request = || async {
                let response =
                    anyone.client().ok()?.build().ok()?.get(format!("{base}{page}")).send().await.ok()?;
                response.error_for_status().ok()?.bytes().await.ok()
            };
            let body = until(&format!("{page} is served"), || self.site.runtime.block_on(request()));
            self.said.push((page, body.into()));
        }
        let mistaken = Access { token: Some(WRONG_TOKEN.into()), ..anyone.clone() };
        let (status, text) = self.site.get(&mistaken, &format!("{base}/v1/status")).unwrap();
        assert_eq!(status, 401);
        self.said.push(("a refusal".into(), text.into()));
        self.said.push(("the metrics".into(), self.site.admin(node, "/metrics").unwrap().1.into()));
    }

    /// A parser's complaint is apt to quote the line that it stopped at.
    fn damage_a_key_file(&mut self) {
        let (node, folder) = (&mut self.site.nodes[3], self.site.folder.path());
        let damage = |path| {
            let text = fs::read_to_string(&path).unwrap();
            fs::write(path, text.replace("\"\n", "\n")).unwrap();
        };
        node.kill();
        damage(node.folder.path().join("operator.key"));
        self.said.push(("a node's error".into(), refusal(&mut node.command()).into()));
        let home = format!("home{}", HOMES[0]);
        let mut fail = |mut command: Command| {
            let error = expect(3, command.args(["--committee", "committee.toml"]).current_dir(folder));
            self.said.push((format!("{command:?}"), error.into()));
        };
        damage(folder.join("tokens"));
        fail(gridsum("status --tokens tokens"));
        damage(folder.join(&home).join("key.json"));
        fail(gridsum(&format!("meter submit --interval 0 --wh 1 --dir {home}")));
    }
}
