//! A committee of real processes on this machine, and the faults that strike it.

mod anchor;
mod attendant;
mod keeper;
mod ports;
mod process;
mod proxy;
mod sampler;
mod snapshot;
mod supervisor;
mod switch;
mod tether;

pub use ports::Port;
pub use supervisor::Accounts;
pub use tether::tether;

pub(crate) use proxy::Link;
pub(crate) use tether::tethered;

use crate::clock::Clock;
use crate::fleet::{Lossy, Network};
use crate::folder::{Addresses, NodeFolder};
use crate::gateways::Gateways;
use crate::gauge;
use crate::provisions::Provisions;
use crate::scenario::{DistrictLink, Fault, Script};
use anchor::Anchor;
use anyhow::{Context, Result, anyhow, bail};
use gridsum_client::access::Access;
use gridsum_client::now_ms;
use gridsum_fixtures::process::tail;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::{Operator, OperatorSet, Slice, UnixMs};
use process::Process;
use proxy::Proxies;
use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use supervisor::Supervisor;
use tokio::sync::watch;
use tokio::task::JoinSet;

/// Nodes must be ready this long before time zero, so that meters and observers can get ready too.
const MARGIN: Duration = Duration::from_millis(500);
const READY_PATIENCE: Duration = Duration::from_secs(120);

/// Running nodes. Dropping it kills them, and so does the death of this process.
pub struct Testbed {
    committee: Arc<Committee>,
    orders: Option<mpsc::Sender<Vec<Fault>>>,
    supervisor: Option<JoinHandle<Result<Accounts>>>,
    active: watch::Receiver<Vec<Fault>>,
    sites: BTreeMap<(Operator, Slice), Site>,
    gateways: Gateways,
    _proxies: Proxies,
    /// Its task ends when this is dropped.
    attendant: JoinSet<Result<()>>,
}

/// How to run the nodes.
#[derive(Clone, Debug)]
pub struct Setting {
    /// The `gridsum-lab` program.
    pub program: PathBuf,
    /// Gets a folder for each worker, and the committee file. The caller removes it.
    pub folder: PathBuf,
    /// Gets a log for each worker.
    pub logs: PathBuf,
    /// For each worker, if not the node's own default.
    pub threads: Option<usize>,
    /// Operators that may be made to skew or lie by a fault that is not in the script.
    pub hooked: OperatorSet,
    /// How many gateways to start beside the nodes.
    pub gateways: usize,
    /// The links that those are told of.
    pub links: Vec<DistrictLink>,
}

/// Where one worker lives.
struct Site {
    folder: NodeFolder,
    http: Port,
    upload: Port,
    peer: Port,
}

impl Testbed {
    /// Starts every worker, and returns once all are ready, a moment before time zero.
    ///
    /// Time zero is signed into the committee file, so it must be guessed before the nodes start. If they turn
    /// out to need longer, they are started afresh for a later one.
    pub async fn start(setting: &Setting, provisions: &Provisions, script: &Script) -> Result<Self> {
        gauge::allow_many_files();
        let mut lead = Duration::from_millis(2500) + Duration::from_micros(5) * provisions.meters as u32;
        loop {
            let started = Instant::now();
            let zero = now_ms() + lead.as_millis() as UnixMs;
            let mut testbed = Self::spawn(setting, provisions, script, zero).await?;
            testbed.ready(setting, READY_PATIENCE + 4 * lead).await?;
            testbed.gateways.ready().await?;
            let needed = started.elapsed() + MARGIN;
            if needed <= lead {
                tracing::info!("the committee is ready; time zero is in {:.1?}", testbed.clock().until(0));
                testbed.strike(script.faults.clone());
                if attendant::may_be_needed(&script.faults, testbed.committee.threshold()) {
                    let workers =
                        testbed.sites.values().map(|site| (site.http.address(), site.folder.clone()));
                    testbed.attendant.spawn(attendant::attend(testbed.committee.clone(), workers.collect()));
                }
                return Ok(testbed);
            }
            tracing::info!("the nodes needed {needed:.1?} to get ready; starting them for a later time zero");
            lead = needed.mul_f64(1.5);
        }
    }

    /// The committee file.
    pub fn committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// Counts from the close of interval 0.
    pub fn clock(&self) -> Clock {
        Clock { zero: self.committee.schedule().first_close_ms }
    }

    /// One worker's folder.
    pub fn folder(&self, operator: Operator, slice: Slice) -> Option<&NodeFolder> {
        self.sites.get(&(operator, slice)).map(|site| &site.folder)
    }

    /// How meters reach the workers and gateways with datagrams.
    pub fn network(&self, lossy: Lossy) -> Network {
        Network {
            relayed: false,
            untold: false,
            whole: false,
            sources: None,
            workers: self.sites.values().map(|site| Some(site.http.address())).collect(),
            slices: self.committee.slices(),
            gateways: self.gateways.addresses(),
            faults: self.active.clone(),
            lossy,
        }
    }

    /// Schedules more faults. Only the links and nodes that were prepared at the start can be cut or hooked.
    pub fn strike(&self, faults: Vec<Fault>) {
        // If the supervisor is gone, `failed` says why.
        let _ = self.orders.as_ref().map(|orders| orders.send(faults));
    }

    /// Returns only if something has gone wrong, such as a node exiting by itself. [`Self::stop`] says what.
    pub async fn failed(&self) {
        let mut active = self.active.clone();
        while active.changed().await.is_ok() {}
    }

    /// Kills the nodes and the gateways.
    pub fn stop(&mut self) -> Result<Accounts> {
        let gateways = self.gateways.stop();
        self.orders = None;
        let supervisor = self.supervisor.take().context("the nodes were stopped already")?;
        let accounts = supervisor.join().map_err(|_| anyhow!("the supervisor panicked"))??;
        Ok(Accounts { gateways: gateways?, ..accounts })
    }

    async fn spawn(
        setting: &Setting,
        provisions: &Provisions,
        script: &Script,
        zero: UnixMs,
    ) -> Result<Self> {
        let slices = provisions.slices;
        let (announce, active) = watch::channel(Vec::new());
        let mut proxies = Proxies::new(active.clone());
        let mut route = async |from, to, port: &Port| {
            let link = Link { from, to, slices };
            let touched = script.faults.iter().any(|fault| link.is_touched(fault));
            anyhow::Ok(if touched { Some(proxies.open(link, port.address()).await?) } else { None })
        };

        let (mut sites, mut public) = (BTreeMap::new(), BTreeMap::<_, [SocketAddr; 2]>::new());
        for worker in provisions.workers() {
            let folder = NodeFolder::at(&setting.folder.join(name(worker)))?;
            let site =
                Site { folder, http: Port::reserve()?, upload: Port::reserve()?, peer: Port::reserve()? };
            let http = route(None, worker, &site.http).await?.unwrap_or(site.http.address());
            let upload = route(None, worker, &site.upload).await?.unwrap_or(site.upload.address());
            public.insert(worker, [http, upload]);
            sites.insert(worker, site);
        }
        let committee = provisions.committee(script, zero, |operator, slice| {
            let worker = (operator, slice);
            let [url, upload_url] = public[&worker].map(|address| format!("http://{address}"));
            gridsum_ceremony::Endpoints {
                peer_address: sites[&worker].peer.address().to_string(),
                url,
                upload_url,
            }
        })?;

        fs::create_dir_all(&setting.logs)?;
        let mut processes: Vec<Process> = Vec::new();
        for (&worker, site) in &sites {
            let mut detours = Vec::new();
            for (&peer, other) in sites.iter().filter(|(peer, _)| **peer != worker) {
                detours.extend(route(Some(worker), peer, &other.peer).await?.map(|address| (peer, address)));
            }
            let addresses = Addresses {
                listen: site.http.address(),
                upload_listen: site.upload.address(),
                peer_listen: site.peer.address(),
                detours,
            };
            site.folder.fill(provisions, &committee, worker, addresses, setting.threads)?;
            let hooks = |fault: &Fault| fault.kind.needs_hook() && fault.hits(worker.0, worker.1, slices);
            let hooked = setting.hooked.contains(worker.0) || script.faults.iter().any(hooks);
            let log = log_path(&setting.logs, worker);
            fs::write(&log, "")?;
            let mut process = Process::new(worker, site.folder.clone(), setting.program.clone(), hooked, log);
            let (key, name) =
                (crate::anchor::key(&provisions.keys, worker.0), format!("anchor-{}", worker.0));
            if worker.1 == 0 && crate::anchor::is_wanted() {
                let log = setting.logs.join(format!("{name}.log"));
                process.anchor = Some(Anchor::new(setting.folder.join(name), &key, log)?);
            }
            processes.push(process);
            if let Some(anchor) = &processes[processes.len() - 1 - usize::from(worker.1)].anchor {
                site.folder.set_anchor(&anchor.address().to_string(), &key)?;
            }
        }
        let file = setting.folder.join("committee.toml");
        fs::write(&file, committee.to_toml())?;
        let gateways = Gateways::start(
            &setting.program,
            &file,
            &setting.logs,
            setting.gateways,
            provisions.meters,
            &setting.links,
        )?;

        let supervisor = Supervisor::new(processes, slices, Clock { zero }, announce)?;
        let (orders, inbox) = mpsc::channel();
        let supervisor =
            std::thread::Builder::new().name("supervisor".into()).spawn(move || supervisor.run(&inbox))?;
        let (orders, supervisor) = (Some(orders), Some(supervisor));
        Ok(Self {
            committee: Arc::new(committee),
            orders,
            supervisor,
            active,
            sites,
            gateways,
            _proxies: proxies,
            attendant: JoinSet::new(),
        })
    }

    async fn ready(&mut self, setting: &Setting, patience: Duration) -> Result<()> {
        let http = Access::default().client()?.timeout(Duration::from_secs(5)).build()?;
        let deadline = Instant::now() + patience;
        let urls: Vec<_> = self.sites.iter().map(|(worker, site)| (*worker, site.http.address())).collect();
        for (worker, address) in urls {
            let url = format!("http://{address}/readyz");
            while !http.get(&url).send().await.is_ok_and(|response| response.status().is_success()) {
                if tokio::time::timeout(Duration::from_millis(25), self.failed()).await.is_ok() {
                    return self.stop().map(drop);
                }
                if Instant::now() > deadline {
                    let log = tail(&log_path(&setting.logs, worker));
                    bail!("{} was not ready after {patience:.0?}. {log}", name(worker));
                }
            }
        }
        Ok(())
    }
}

impl Drop for Testbed {
    fn drop(&mut self) {
        let _ = self.stop();
    }
}

fn name((operator, slice): (Operator, Slice)) -> String {
    format!("node-{operator}-{slice}")
}

fn log_path(logs: &Path, worker: (Operator, Slice)) -> PathBuf {
    logs.join(format!("{}.log", name(worker)))
}
