//! A run on many machines that share no disk. Each derives what it needs from the scenario and the seed.

use crate::cache::Cache;
use crate::clock::{Clock, Ms};
use crate::fleet::{Fleet, HACKED_AFTERMATH_MS, Hacked, Network, Part, RunningFleet};
use crate::folder::{Addresses, NodeFolder};
use crate::gateways::Gateways;
use crate::gather::{self, Gatherer};
use crate::keys::Keys;
use crate::observer::{Observed, Observer};
use crate::provisions::{Only, Provisions};
use crate::record::{self, FleetFigures, Summary};
use crate::run::Ending;
use crate::scenario::Scenario;
use crate::transport::Transport;
use anyhow::{Context, Result, ensure};
use gridsum_ceremony::files::read_committee;
use gridsum_ceremony::{Endpoints, usual_upload_port};
use gridsum_client::access::Access;
use gridsum_client::uploader::Batching;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::{Hash, Operator, OperatorSet, Slice, UnixMs};
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::time::timeout;

/// How long a node that is still starting has to serve its committee file.
const COMMITTEE_PATIENCE: Duration = Duration::from_secs(300);
/// How long the observer waits for operators that lag. It cannot know which of them are meant to be down.
const STRAGGLERS: Duration = Duration::from_secs(10);
const UPLOAD_DELAY_MS: Ms = 3000;
/// Parts give up at the deadline, and then still have to upload: for this long, and more for each row.
const UPLOADS: Duration = Duration::from_secs(60);
/// A row of outcomes takes this long at 100 Mbit/s.
const UPLOAD_OF_ROW: Duration = Duration::from_micros(10);

/// Where a worker runs: `HOST[:PORT[:PEER_PORT[:UPLOAD_PORT]]]`. By default readers and meters use port 7400, peers
/// the port after that, and uploads the port 1000 above the peers'.
#[derive(Clone, Debug)]
pub struct Host {
    name: String,
    port: u16,
    peer_port: u16,
    upload_port: u16,
}

impl std::str::FromStr for Host {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut fields = text.splitn(4, ':');
        let name = fields.next().unwrap_or_default().to_owned();
        let port = fields.next().map_or(Ok(7400), str::parse::<u16>).context("bad port")?;
        let peer_port =
            fields.next().map_or(Ok(port.wrapping_add(1)), str::parse).context("bad peer port")?;
        let upload_port =
            fields.next().map_or(Ok(usual_upload_port(peer_port)), str::parse).context("bad upload port")?;
        Ok(Self { name, port, peer_port, upload_port })
    }
}

/// One worker's place in a committee that is spread over machines.
#[derive(Clone, Debug)]
pub struct Placement {
    /// Every worker's host: operator 1's workers in order, then operator 2's, and so on.
    pub hosts: Vec<Host>,
    /// This worker's position among them.
    pub position: usize,
    /// See [`Only::roster_digest`].
    pub roster_digest: Option<Hash>,
    /// The host and the port of its operator's anchor, if the caller starts one.
    pub anchor: Option<String>,
}

impl Placement {
    /// The slow step: the roster and this worker's pads, unless the cache has them.
    pub fn provision(&self, scenario: &Scenario, keys: Keys, cache: &Cache) -> Result<Provisions> {
        let (hosts, operators) = (self.hosts.len(), keys.threshold.size());
        ensure!(
            hosts > 0 && hosts % operators == 0,
            "{hosts} hosts cannot be shared by {operators} operators"
        );
        ensure!(self.position < hosts, "there is no host {} among {hosts}; they count from 0", self.position);
        let slices = Slice::try_from(hosts / operators)?;
        let only = Only { worker: self.worker(slices), roster_digest: self.roster_digest };
        Provisions::prepare(scenario, keys, slices, Some(only), cache)
    }

    /// The quick step: signs the committee file for this time zero, and fills the worker's folder afresh.
    pub fn install(
        &self,
        folder: &NodeFolder,
        provisions: &Provisions,
        scenario: &Scenario,
        zero: UnixMs,
        threads: Option<usize>,
    ) -> Result<Committee> {
        let committee = provisions.committee(&scenario.script, zero, |operator, slice| {
            let Host { name, port, peer_port, upload_port } =
                &self.hosts[operator.index() * usize::from(provisions.slices) + usize::from(slice)];
            let [url, upload_url] = [port, upload_port].map(|port| format!("http://{name}:{port}"));
            Endpoints { peer_address: format!("{name}:{peer_port}"), url, upload_url }
        })?;
        let Host { port, peer_port, upload_port, .. } = self.hosts[self.position];
        let [listen, peer_listen, upload_listen] =
            [port, peer_port, upload_port].map(|port| SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)));
        let addresses = Addresses { listen, upload_listen, peer_listen, detours: Vec::new() };
        let worker = self.worker(provisions.slices);
        folder.fill(provisions, &committee, worker, addresses, threads)?;
        self.anchor
            .iter()
            .try_for_each(|at| folder.set_anchor(at, &crate::anchor::key(&provisions.keys, worker.0)))?;
        folder.write_faults(&scenario.script.faults)?;
        Ok(committee)
    }

    fn worker(&self, slices: Slice) -> (Operator, Slice) {
        let slices = usize::from(slices);
        (Operator((self.position / slices + 1) as u8), (self.position % slices) as Slice)
    }
}

/// Reads a committee file, or fetches it if `source` is a node's URL. That may end in `?epoch=E`.
pub async fn committee(source: &str) -> Result<Arc<Committee>> {
    if !source.contains("://") {
        return read_committee(source.as_ref()).map(Arc::new);
    }
    let http = Access::default().client()?.timeout(Duration::from_secs(10)).build()?;
    let (node, query) = source.split_at(source.find('?').unwrap_or(source.len()));
    let url = format!("{}/v1/committee{query}", node.trim_end_matches('/'));
    let deadline = Instant::now() + COMMITTEE_PATIENCE;
    loop {
        match async { http.get(&url).send().await?.error_for_status()?.bytes().await }.await {
            Ok(body) => return Ok(Arc::new(Committee::new(serde_json::from_slice(&body).context(url)?)?)),
            Err(error) if error.is_builder() || Instant::now() > deadline => return Err(error).context(url),
            Err(_) => tokio::time::sleep(Duration::from_millis(rand::random_range(100..500))).await,
        }
    }
}

/// One part of a fleet, ready to meet a committee that is already running.
pub struct Detachment<'a> {
    /// The scenario that it is a part of.
    pub scenario: &'a Scenario,
    /// Which part, unless it is the whole.
    pub part: Option<Part>,
    /// How its meters reach the committee. Any gateways are its own.
    pub transport: Transport,
    /// How reports are gathered, if they share uploads.
    pub batching: Batching,
    /// The `gridsum-lab` program.
    pub program: &'a Path,
    /// The gatherer's URL, if there is one.
    pub upload: Option<&'a str>,
    /// Its number among the gatherer's parts, if that is not its own.
    pub upload_as: Option<usize>,
}

impl Detachment<'_> {
    /// Plays the part and writes its outcomes.
    pub async fn play(
        &self,
        fleet: Fleet,
        hacked: Option<Hacked>,
        committee: Arc<Committee>,
        out: &Path,
    ) -> Result<FleetFigures> {
        let clock = clock(&committee, self.scenario)?;
        if clock.now() > 0 {
            tracing::warn!("time zero was {} ms ago, so the first sends are behind their time", clock.now());
        }
        fs::create_dir_all(out).with_context(|| format!("cannot make {}", out.display()))?;
        record::ensure_apart(out)?;
        let part = self.part.unwrap_or(Part::WHOLE);
        let file = tempfile::NamedTempFile::new()?;
        fs::write(&file, committee.to_toml())?;
        let Scenario { links, districts, .. } = self.scenario;
        let (logs, count) = (out.join(format!("logs-{}", part.index)), self.transport.gateway_count(links));
        let mut gateways = Gateways::start(
            self.program,
            file.path(),
            &logs,
            count,
            fleet.readings(),
            self.transport.told(links),
        )?;
        gateways.ready().await?;
        let network = || Ok(Network { gateways: gateways.addresses(), ..Network::of(&committee)? });
        let route = self.transport.route(links, self.batching, network)?;
        let (mut running_fleet, is_hacked) =
            (RunningFleet::launch(fleet, committee.clone(), route)?, hacked.is_some());
        hacked.map(|hacked| running_fleet.add_hacked(hacked, &Network::of(&committee)?)).transpose()?;
        if timeout(clock.until(self.scenario.deadline_ms()), running_fleet.finished()).await.is_err() {
            tracing::warn!("some meters had no final answer by the deadline");
        }
        if is_hacked {
            let script = &self.scenario.script;
            clock
                .sleep_until(script.close_ms(script.intervals - 1) + script.cutoff_ms + HACKED_AFTERMATH_MS)
                .await;
        }
        running_fleet.stop()?;
        let suffix = self.part.map(|part| format!("-{}", part.index)).unwrap_or_default();
        let path = out.join(format!("outcomes{suffix}.csv"));
        record::write_outcomes(&path, running_fleet.outcomes())?;
        if self.upload.is_some() {
            // Any sooner, it would compete with what is being measured.
            clock.sleep_until(self.scenario.last_work_ms() + UPLOAD_DELAY_MS).await;
        } else if count > 0 {
            // A gateway may still owe slow operators their copies.
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let mut figures = running_fleet.figures();
        record::write_links(&out.join(format!("links{suffix}.csv")), links, districts, &figures)?;
        let own = figures.own.get_or_insert_default();
        own.gateways = gateways.stop()?;
        if let Some(url) = self.upload {
            let number = self.upload_as.unwrap_or(part.index);
            gather::upload(url, number, &path, own, left_for_uploads(clock, self.scenario)).await?;
        }
        let _ = timeout(STRAGGLERS, running_fleet.idle()).await;
        Ok(figures)
    }
}

/// Watches a committee and writes the rest of the record. With `gather`, it also receives that many parts.
///
/// With `ends_with_parts`, the record ends at the last interval that those played, which may be before the scenario's.
pub async fn observe(
    scenario: &Scenario,
    committee: Arc<Committee>,
    gather: Option<(SocketAddr, usize)>,
    ends_with_parts: bool,
    out: &Path,
) -> Result<Ending> {
    fs::create_dir_all(out).with_context(|| format!("cannot make {}", out.display()))?;
    record::ensure_apart(out)?;
    record::write_committee(out, &committee)?;
    let clock = clock(&committee, scenario)?;
    let gatherer = match gather {
        Some((address, parts)) => Some(Gatherer::start(address, parts, out).await?),
        None => None,
    };
    let (everyone, deadline_ms) = (committee.threshold().operators().collect(), scenario.deadline_ms());
    let mut observer = Observer::start(committee, scenario.script.intervals)?;
    let (mut complete, mut fleet) = (true, FleetFigures::default());
    if !ends_with_parts {
        complete = timeout(clock.until(deadline_ms), observer.complete(OperatorSet::default())).await.is_ok();
    }
    if let Some(mut gatherer) = gatherer {
        if timeout(left_for_uploads(clock, scenario), gatherer.complete()).await.is_err() {
            tracing::error!("parts {:?} never sent their outcomes", gatherer.missing());
            complete = false;
        }
        fleet = gatherer.figures()?;
        if ends_with_parts {
            observer.end_with(gatherer.last_interval()?.unwrap_or(0));
            complete &=
                timeout(clock.until(deadline_ms), observer.complete(OperatorSet::default())).await.is_ok();
        }
    }
    let _ = timeout(STRAGGLERS, observer.complete(everyone)).await;

    let observed = observer.finish();
    let publish_ms = observed.iter().map(Observed::publish_ms).collect();
    let summary = Summary { fleet, publish_ms, aggregators: Vec::new(), setup_s: 0.0, faults: Vec::new() };
    record::write_observed(out, &observed)?;
    record::write_links(&out.join("links.csv"), &scenario.links, &scenario.districts, &summary.fleet)?;
    record::write_summary(out, &summary)?;
    Ok(Ending { summary, complete })
}

fn left_for_uploads(clock: Clock, scenario: &Scenario) -> Duration {
    clock.until(scenario.deadline_ms()) + UPLOADS + UPLOAD_OF_ROW.mul_f64(scenario.rows.len() as f64)
}

fn clock(committee: &Committee, scenario: &Scenario) -> Result<Clock> {
    let zero = committee.schedule().first_close_ms;
    let same = *committee.schedule() == scenario.script.schedule(zero);
    ensure!(same, "the committee's interval or cutoff is not the scenario's");
    Ok(Clock { zero })
}
