//! The `[[fault]]` entries of `scenario.toml`.

use crate::clock::{Ms, ms_from_seconds, seconds};
use anyhow::{Context, Result, bail, ensure};
pub use gridsum_adversary::Strategy;
use gridsum_protocol::{Operator, OperatorSet, Slice};
use serde::{Deserialize, Serialize};

/// Something that goes wrong with some aggregators for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Entry", into = "Entry")]
pub struct Fault {
    /// What goes wrong.
    pub kind: FaultKind,
    /// With whom.
    pub nodes: OperatorSet,
    /// Only this worker of each, if given.
    pub worker: Option<Slice>,
    /// When it strikes.
    pub at_ms: Ms,
    /// When it ends, if it does.
    pub until_ms: Option<Ms>,
}

/// What a [`Fault`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    /// SIGKILL; restarts on its disk.
    Kill,
    /// SIGKILL; restarts with an empty data folder.
    Wipe,
    /// SIGKILL; restarts on the data folder as it was at this time.
    Rollback(Ms),
    /// SIGSTOP.
    Pause,
    /// Reaches meters and the fault's other nodes, and no other aggregator.
    Partition,
    /// Reaches nobody.
    Isolate,
    /// Its links gain this delay each way.
    Slow(Ms),
    /// Its clock is this far ahead.
    Skew(Ms),
    /// Colludes with the fault's other nodes.
    Lie(Strategy),
}

impl Fault {
    /// Whether it is in force at this time.
    pub fn is_active(&self, now: Ms) -> bool {
        self.at_ms <= now && self.until_ms.is_none_or(|until| now < until)
    }

    /// Whether it strikes this worker. Its number wraps around, so a scenario suits any number of workers.
    pub fn hits(&self, operator: Operator, slice: Slice, slices: Slice) -> bool {
        self.nodes.contains(operator) && self.worker.is_none_or(|worker| worker % slices == slice)
    }

    /// When it starts and ends.
    pub fn changes(&self) -> impl Iterator<Item = Ms> + use<> {
        [self.at_ms].into_iter().chain(self.until_ms)
    }
}

impl FaultKind {
    /// Its name in a scenario and in a record.
    pub fn name(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::Wipe => "wipe",
            Self::Rollback(_) => "rollback",
            Self::Pause => "pause",
            Self::Partition => "partition",
            Self::Isolate => "isolate",
            Self::Slow(_) => "slow",
            Self::Skew(_) => "skew",
            Self::Lie(_) => "lie",
        }
    }

    /// Whether the process is gone while it lasts.
    pub fn kills(self) -> bool {
        matches!(self, Self::Kill | Self::Wipe | Self::Rollback(_))
    }

    /// Whether it happens inside the process, which must then be a lab node.
    pub fn needs_hook(self) -> bool {
        matches!(self, Self::Skew(_) | Self::Lie(_))
    }
}

/// A fault as it is written.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    at_s: f64,
    until_s: Option<f64>,
    kind: String,
    nodes: Vec<u8>,
    worker: Option<Slice>,
    snapshot_s: Option<f64>,
    delay_ms: Option<f64>,
    offset_ms: Option<f64>,
    strategy: Option<Strategy>,
}

impl TryFrom<Entry> for Fault {
    type Error = anyhow::Error;

    fn try_from(entry: Entry) -> Result<Self> {
        let needs = |name| format!("a {} fault needs {name}", entry.kind);
        let ms = |name, value: Option<f64>| ms_from_seconds(name, value.context(needs(name))? / 1000.0);
        let kind = match entry.kind.as_str() {
            "kill" => FaultKind::Kill,
            "wipe" => FaultKind::Wipe,
            "rollback" => {
                let snapshot_s = entry.snapshot_s.context(needs("snapshot_s"))?;
                ensure!(snapshot_s <= entry.at_s, "snapshot_s must not be after at_s");
                FaultKind::Rollback(ms_from_seconds("snapshot_s", snapshot_s)?)
            }
            "pause" => FaultKind::Pause,
            "partition" => FaultKind::Partition,
            "isolate" => FaultKind::Isolate,
            "slow" => FaultKind::Slow(ms("delay_ms", entry.delay_ms)?),
            "skew" => FaultKind::Skew(ms("offset_ms", entry.offset_ms)?),
            "lie" => FaultKind::Lie(entry.strategy.context(needs("strategy"))?),
            other => bail!(
                "{other:?} is no kind of fault; expected kill, wipe, rollback, pause, partition, isolate, \
                 slow, skew or lie"
            ),
        };
        ensure!(!matches!(kind, FaultKind::Slow(..0)), "delay_ms must not be negative");
        ensure!(entry.until_s.is_none_or(|until| until >= entry.at_s), "until_s must not be before at_s");
        if let Some(node) = entry.nodes.iter().find(|node| !(1..=10).contains(*node)) {
            bail!("there is no aggregator {node}; they are numbered from 1");
        }
        Ok(Self {
            kind,
            nodes: entry.nodes.into_iter().map(Operator).collect(),
            worker: entry.worker,
            at_ms: ms_from_seconds("at_s", entry.at_s)?,
            until_ms: entry.until_s.map(|until| ms_from_seconds("until_s", until)).transpose()?,
        })
    }
}

impl From<Fault> for Entry {
    fn from(fault: Fault) -> Self {
        let mut entry = Self {
            at_s: seconds(fault.at_ms),
            until_s: fault.until_ms.map(seconds),
            kind: fault.kind.name().to_owned(),
            nodes: fault.nodes.iter().map(|node| node.0).collect(),
            worker: fault.worker,
            ..Self::default()
        };
        match fault.kind {
            FaultKind::Rollback(snapshot_ms) => entry.snapshot_s = Some(seconds(snapshot_ms)),
            FaultKind::Slow(delay_ms) => entry.delay_ms = Some(delay_ms as f64),
            FaultKind::Skew(offset_ms) => entry.offset_ms = Some(offset_ms as f64),
            FaultKind::Lie(strategy) => entry.strategy = Some(strategy),
            _ => {}
        }
        entry
    }
}

impl std::str::FromStr for Fault {
    type Err = anyhow::Error;

    /// Reads a fault's fields on one line, as in `kind="kill", nodes=[3,6], at_s=2.5`.
    fn from_str(fields: &str) -> Result<Self> {
        let table: toml::Value = format!("{{ {fields} }}").parse()?;
        Ok(table.try_into()?)
    }
}
