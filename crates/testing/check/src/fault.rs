//! The scenario's faults, and the sets of aggregators that they strike.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use std::{fmt, ops::BitOr};

/// How far from its scheduled time a fault may strike.
pub const STRIKE_SLACK_MS: f64 = 2_000.0;

#[derive(Debug, Deserialize)]
pub struct Fault {
    pub kind: Kind,
    pub nodes: Nodes,
    pub at_s: f64,
    pub until_s: Option<f64>,
    #[serde(default)]
    pub delay_ms: f64,
    #[serde(default)]
    pub offset_ms: f64,
    /// Strikes one worker of each aggregator, which need not silence it. The number wraps around.
    pub worker: Option<u32>,
}

impl Fault {
    pub fn at_ms(&self) -> f64 {
        self.at_s * 1000.0
    }

    pub fn until_ms(&self) -> f64 {
        self.until_s.map_or(f64::INFINITY, |until_s| until_s * 1000.0)
    }

    pub fn overlaps(&self, from_ms: f64, to_ms: f64) -> bool {
        self.at_ms() <= to_ms && self.until_ms() > from_ms
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} of {:?} at {} s", format!("{:?}", self.kind).to_lowercase(), self.nodes, self.at_s)
    }
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Kill,
    Wipe,
    Rollback,
    Pause,
    Partition,
    Isolate,
    Slow,
    Skew,
    Lie,
}

impl Kind {
    /// Whether meters cannot reach the node.
    pub fn silences(self) -> bool {
        matches!(self, Self::Kill | Self::Wipe | Self::Rollback | Self::Pause | Self::Isolate)
    }

    pub fn loses_disk(self) -> bool {
        matches!(self, Self::Wipe | Self::Rollback)
    }
}

/// A set of the aggregators 1..=10.
#[derive(Clone, Copy, Default, Deserialize, PartialEq)]
#[serde(try_from = "Vec<u32>")]
pub struct Nodes(u16);

impl Nodes {
    pub const ANY: Self = Self(0b111_1111_1110);

    /// Parses digits, as in `12457`. Aggregator 10 is `a`.
    pub fn parse(digits: &str) -> Result<Self> {
        digits.chars().try_fold(Self::default(), |nodes, digit| {
            nodes.with(digit.to_digit(11).with_context(|| format!("`{digits}` is not a list like `135`"))?)
        })
    }

    fn with(self, node: u32) -> Result<Self> {
        ensure!(
            (1..=10).contains(&node),
            "there is no aggregator {node}: they are numbered from 1, to 10 at most"
        );
        Ok(Self(self.0 | 1 << node))
    }

    pub fn contains(self, node: u32) -> bool {
        (1..=10).contains(&node) && self.0 & 1 << node != 0
    }

    pub fn iter(self) -> impl Iterator<Item = u32> {
        (1..=10).filter(move |&node| self.contains(node))
    }

    pub fn filter(self, keep: impl Fn(u32) -> bool) -> Self {
        Self(self.iter().filter(|&node| keep(node)).map(|node| 1 << node).sum())
    }

    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }
}

impl BitOr for Nodes {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl TryFrom<Vec<u32>> for Nodes {
    type Error = anyhow::Error;

    fn try_from(nodes: Vec<u32>) -> Result<Self> {
        nodes.into_iter().try_fold(Self::default(), Self::with)
    }
}

impl fmt::Debug for Nodes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}
