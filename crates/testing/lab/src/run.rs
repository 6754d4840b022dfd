//! Playing a scenario on this machine, from the first key to the last line of the record.

use crate::cache::Cache;
use crate::clock::{Clock, Ms, seconds};
use crate::fleet::{Fleet, Hacked, Part, RunningFleet};
use crate::keys::Keys;
use crate::observer::{Observed, Observer};
use crate::provisions::Provisions;
use crate::record::{self, Summary};
use crate::scenario::{Fault, FaultKind, Scenario};
use crate::testbed::{Setting, Testbed};
use crate::transport::Transport;
use anyhow::Result;
use gridsum_client::now_ms;
use gridsum_protocol::{OperatorSet, Slice};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::time::timeout;

/// A run whose work is done still plays the changes of fault that come this soon after the last cutoff or send.
const EPILOGUE_MS: Ms = 120_000;
/// Once all else is done, how long an operator that is up again has to serve the totals too.
const CATCH_UP: Duration = Duration::from_secs(60);

/// How to play a scenario.
#[derive(Clone, Debug)]
pub struct Run {
    /// The `gridsum-lab` program.
    pub program: PathBuf,
    /// The keys, and the size of the committee.
    pub keys: Keys,
    /// Workers for each operator.
    pub workers: Slice,
    /// Threads for each worker, if not the node's own default.
    pub threads: Option<usize>,
    /// How meters reach the committee.
    pub transport: Transport,
    /// Whether the meters that have no row are played as [`Hacked`].
    pub hacked: bool,
    /// Keeps what is slow to make, for later runs.
    pub state: Option<PathBuf>,
}

/// How a run went.
#[derive(Clone, Debug)]
pub struct Ending {
    /// What was written to `summary.json`.
    pub summary: Summary,
    /// Whether every total was fetched, and every living meter answered, before the deadline.
    pub complete: bool,
}

impl Run {
    /// Plays the scenario in `folder` and writes its record to `out`. Dropping the future stops the nodes.
    pub async fn play(&self, folder: &Path, out: &Path) -> Result<Ending> {
        let started = now_ms();
        let scenario = Scenario::load(folder, self.keys.threshold)?;
        record::begin(out)?;
        let state = self.state.as_deref().map(Cache::open).transpose()?;
        // Not in the system's temporary folder: that may be memory, where a sync costs nothing.
        let scratch =
            tempfile::Builder::new().prefix(".run-").tempdir_in(state.as_ref().map_or(out, Cache::folder))?;
        let cache = state.clone().map_or_else(|| Cache::open(&scratch.path().join("cache")), Ok)?;

        let (script, work_ms, deadline_ms) =
            (scenario.script.clone(), scenario.last_work_ms(), scenario.deadline_ms());
        let (links, districts) = (scenario.links.clone(), scenario.districts.clone());
        let (keys, workers, hacked) = (self.keys, self.workers, self.hacked);
        let prepare = move || {
            let provisions = Provisions::prepare(&scenario, keys, workers, None, &cache)?;
            let hacked =
                hacked.then(|| Hacked::prepare(&scenario, Part::WHOLE, keys, state.as_ref())).transpose()?;
            anyhow::Ok((provisions, Fleet::prepare(&scenario, Part::WHOLE, keys, state.as_ref())?, hacked))
        };
        let (provisions, fleet, hacked) = tokio::task::spawn_blocking(prepare).await??;

        let setting = Setting {
            program: self.program.clone(),
            folder: scratch.path().to_owned(),
            logs: out.join("logs"),
            threads: self.threads,
            hooked: OperatorSet::default(),
            gateways: self.transport.gateway_count(&links),
            links: self.transport.told(&links).into(),
        };
        let mut testbed = Testbed::start(&setting, &provisions, &script).await?;
        let (committee, clock) = (testbed.committee().clone(), testbed.clock());
        record::write_committee(out, &committee)?;
        let observer = Observer::start(committee.clone(), script.intervals)?;
        let network = testbed.network(self.transport.lossy);
        let route = self.transport.route(&links, Default::default(), || Ok(network.clone()))?;
        let mut running_fleet = RunningFleet::launch(fleet, committee, route)?;
        hacked.map(|hacked| running_fleet.add_hacked(hacked, &network)).transpose()?;

        let mut complete = false;
        let play = async {
            tokio::join!(running_fleet.finished(), observer.complete(OperatorSet::default()));
            complete = true;
            epilogue(&testbed, &observer, &script.faults, work_ms).await;
        };
        tokio::select! {
            () = play => {}
            () = clock.sleep_until(deadline_ms) => {}
            () = testbed.failed() => {}
        }
        let accounts = testbed.stop()?;
        running_fleet.stop()?;

        let (observed, mut fleet) = (observer.finish(), running_fleet.figures());
        fleet.own.get_or_insert_default().gateways = accounts.gateways;
        let aggregators = keys.threshold.operators().zip(accounts.aggregators);
        let summary = Summary {
            fleet,
            publish_ms: observed.iter().map(Observed::publish_ms).collect(),
            aggregators: aggregators
                .map(|(operator, usage)| usage + running_fleet.datagrams_at(operator))
                .collect(),
            setup_s: seconds(Clock { zero: started }.at(clock.zero)),
            faults: accounts.faults,
        };
        record::write_outcomes(&out.join("outcomes.csv"), running_fleet.outcomes())?;
        record::write_observed(out, &observed)?;
        record::write_links(&out.join("links.csv"), &links, &districts, &summary.fleet)?;
        record::write_summary(out, &summary)?;
        Ok(Ending { summary, complete })
    }
}

/// Lets the remaining faults play out, and then hears from every operator that is in a state to answer.
async fn epilogue(testbed: &Testbed, observer: &Observer, faults: &[Fault], work_ms: Ms) {
    let changes = faults.iter().flat_map(Fault::changes).filter(|&time| time <= work_ms + EPILOGUE_MS);
    let end_ms = changes.fold(testbed.clock().now(), Ms::max);
    testbed.clock().sleep_until(end_ms).await;
    let hindered = |operator| {
        let hinders = |fault: &Fault| fault.is_active(end_ms) && !matches!(fault.kind, FaultKind::Slow(_));
        faults.iter().any(|fault| hinders(fault) && fault.nodes.contains(operator))
    };
    let sound = testbed.committee().threshold().operators().filter(|&operator| !hindered(operator)).collect();
    if timeout(CATCH_UP, observer.complete(sound)).await.is_err() {
        tracing::warn!("an aggregator that is up has not served every total after {CATCH_UP:?}");
    }
}
