//! A small town on short intervals, for as long as anyone cares to watch.

mod background;
mod stage;
mod town;
mod visitor;

pub use background::on_half_of_the_cores;
pub use stage::{Stage, Wishes};
pub use town::{Prepared, Town};
pub use visitor::stand_ins;

pub(crate) use town::reading;

use crate::cache::Cache;
use crate::clock::Ms;
use crate::fleet::{Route, RunningFleet};
use crate::provisions::Provisions;
use crate::record::FleetFigures;
use crate::scenario::{Fault, FaultKind, Script};
use crate::testbed::{Setting, Testbed};
use anyhow::{Result, bail};
use gridsum_audit::Conclusion;
use gridsum_client::access::Access;
use gridsum_client::reader::{Reader, WAIT_MAX, Which};
use gridsum_protocol::cover::METERS_MIN;
use gridsum_protocol::list::Listed;
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Interval, OperatorSet, ReportId};
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tempfile::TempDir;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use visitor::Visitor;

/// How long an interval may take after its cutoff before the demo gives up.
const PATIENCE: Duration = Duration::from_secs(120);

/// Seven running aggregators and their meters. Dropping it stops them and removes their files.
pub struct Demo {
    // Declared first, so that the nodes are gone before their folder is removed.
    testbed: Testbed,
    town: Town,
    reader: Reader,
    visitor: Visitor,
    _folder: TempDir,
}

/// How one interval went.
#[derive(Debug)]
pub struct Round {
    /// What the meters saw.
    pub fleet: FleetFigures,
    /// From the cutoff to the verified totals.
    pub after_cutoff_ms: Ms,
    /// For each statement, the sum of the readings on its list, which only the demo can know. It is `None` if the
    /// list has a report that someone else sent, such as a copy of the visitor's meter. The audit still checks that one.
    pub true_wh: Vec<Option<i64>>,
    /// The audit, with the totals that it checked.
    pub audit: Conclusion,
}

impl Demo {
    /// The two aggregators that [`Self::disrupt`] strikes: 6 and 7.
    pub const VICTIMS: OperatorSet = OperatorSet(0b110_0000);

    /// Starts the aggregators. Interval 0 closes a moment later, so have it prepared.
    pub async fn start(program: PathBuf, town: Town) -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("gridsum-demo-").tempdir()?;
        let (scenario, cache) = (town.scenario(0..1)?, Cache::open(&folder.path().join("cache"))?);
        let (script, keys): (Script, _) = (scenario.script.clone(), town.keys);
        let provisions =
            spawn_blocking(move || Provisions::prepare(&scenario, keys, 1, None, &cache)).await??;
        let (path, logs) = (folder.path().to_owned(), folder.path().join("logs"));
        let setting = Setting {
            program,
            folder: path,
            logs,
            threads: Some(2),
            hooked: Self::VICTIMS,
            gateways: 0,
            links: Vec::new(),
        };
        let testbed = Testbed::start(&setting, &provisions, &script).await?;
        let reader = Reader::new(testbed.committee().clone(), &Access::default())?;
        let visitor = Visitor::welcome(folder.path(), &setting.program, &town, testbed.committee())?;
        Ok(Self { testbed, town, reader, visitor, _folder: folder })
    }

    /// The nodes: their committee file, their clock, and the faults in force.
    pub fn testbed(&self) -> &Testbed {
        &self.testbed
    }

    /// The meters.
    pub fn town(&self) -> &Town {
        &self.town
    }

    /// A file for a shell to `source`. It names the committee file, and a meter that is the visitor's to play.
    pub fn settings_file(&self) -> &Path {
        &self.visitor.settings
    }

    /// Kills two aggregators, or makes them lie, from now and for this long.
    pub fn disrupt(&self, kind: FaultKind, duration_ms: Ms) {
        let at_ms = self.testbed.clock().now();
        let fault =
            Fault { kind, nodes: Self::VICTIMS, worker: None, at_ms, until_ms: Some(at_ms + duration_ms) };
        self.testbed.strike(vec![fault]);
    }

    /// Sends an interval's reports when it closes, then fetches and audits its totals.
    ///
    /// `progress` is told, several times a second, how many readings are saved and how many there are.
    pub async fn play(&self, prepared: Prepared, mut progress: impl FnMut(usize, usize)) -> Result<Round> {
        let Prepared { interval, scenario, fleet } = prepared;
        let (readings, clock) = (fleet.readings(), self.testbed.clock());
        let close_ms = scenario.script.close_ms(interval);
        let cutoff_ms = close_ms + scenario.script.cutoff_ms;
        let running_fleet = RunningFleet::launch(fleet, self.testbed.committee().clone(), Route::default())?;
        let report_progress = async {
            clock.sleep_until(close_ms).await;
            while clock.now() < cutoff_ms + PATIENCE.as_millis() as Ms {
                progress(running_fleet.saved(), readings);
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        };
        let finish = async {
            let publication = self.publication(interval).await;
            let after_cutoff_ms = clock.now() - cutoff_ms;
            let list = self.list(&publication).await;
            running_fleet.finished().await;
            (publication, after_cutoff_ms, list)
        };
        let (publication, after_cutoff_ms, list) = tokio::select! {
            finished = finish => finished,
            () = report_progress => bail!("interval {interval} was not finished {PATIENCE:?} after its cutoff"),
            () = self.testbed.failed() => bail!("an aggregator has stopped"),
        };
        let sent = running_fleet.outcomes().map(|outcome| (outcome.report, outcome.wh));
        let sent = sent.chain(self.visitor.sent(interval)).collect();
        let true_wh = true_sums(&sent, &list);
        let (runtime, reader) = (Handle::current(), self.reader.clone());
        let audit =
            move || gridsum_audit::online::audit(&runtime, &reader, &publication, Default::default(), None);
        let audit = spawn_blocking(audit).await??.audit.conclude();
        Ok(Round { fleet: running_fleet.figures(), after_cutoff_ms, true_wh, audit })
    }

    /// Stops the aggregators, and fails with the log of any that had stopped by itself.
    pub fn stop(mut self) -> Result<()> {
        self.testbed.stop().map(drop)
    }

    async fn publication(&self, interval: Interval) -> Publication {
        loop {
            match self.reader.publication(Which::Interval(interval), WAIT_MAX).await {
                Ok(publication) => return publication,
                Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    }

    async fn list(&self, publication: &Publication) -> Vec<Vec<Listed>> {
        loop {
            match self.reader.list(publication, 0).await {
                Ok(list) => return list,
                Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    }
}

impl Round {
    /// Whether every published total is the true sum, where that is known, and the audit found nothing wrong.
    pub fn is_right(&self) -> bool {
        let totals = self.audit.publication.statements.iter().zip(&self.true_wh);
        let mut compared = totals.filter_map(|(statement, &wh)| statement.wh().zip(wh));
        self.audit.passed() && compared.all(|(signed_wh, true_wh)| signed_wh == true_wh)
    }
}

/// Each district's sum, and then the system's, which leaves out the small districts if they are small together.
fn true_sums(sent: &HashMap<ReportId, i64>, list: &[Vec<Listed>]) -> Vec<Option<i64>> {
    let sum = |entries: &Vec<Listed>| entries.iter().map(|entry| sent.get(&entry.report)).sum();
    let mut sums: Vec<Option<i64>> = list.iter().map(sum).collect();
    let is_small = |count: usize| count < METERS_MIN as usize;
    let pool = list.iter().map(Vec::len).filter(|&count| is_small(count)).sum();
    let covered = list.iter().zip(&sums).filter(|(entries, _)| !is_small(entries.len()) || !is_small(pool));
    sums.push(covered.map(|(_, &wh)| wh).sum());
    sums
}
