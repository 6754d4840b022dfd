//! Simulated meters, up to millions in a process, each with its own keys, proofs and retries.

mod datagrams;
mod fates;
mod hacked;
mod overhear;
mod plan;
mod reports;
mod running;
mod uploads;

pub use datagrams::{Lossy, Network};
pub use gridsum_fixtures::{Flaw, Maker, Reading, Signed};
pub use hacked::{HACKED_AFTERMATH_MS, Hacked};
pub use running::{Route, RunningFleet};

pub(crate) use datagrams::{Tally, Wire};

use crate::cache::Cache;
use crate::keys::Keys;
use crate::scenario::Scenario;
use anyhow::{Context, Result, ensure};
use datagrams::Links;
use gridsum_protocol::committee::Terms;
use gridsum_protocol::{Hash, MeterId, Operator};
use plan::Send;
use std::sync::Arc;

/// Datagrams in one meter's name, and whom each is for.
pub(crate) type Volley = (MeterId, Vec<(Operator, Vec<u8>)>);

/// The meters of a scenario, or of a part of it, with all their reports made.
pub struct Fleet {
    /// That of the committee that the reports are for.
    keyset: Hash,
    keys: Keys,
    readings: Vec<Reading>,
    /// One for each reading.
    reports: Vec<Signed>,
    sends: Vec<Send>,
    links: Arc<Links>,
}

impl Fleet {
    /// Makes the part's reports on all cores, or takes them from the cache. It needs no other part's keys.
    pub fn prepare(scenario: &Scenario, part: Part, keys: Keys, cache: Option<&Cache>) -> Result<Self> {
        Self::prepare_for(&keys.terms(), scenario, part, keys, cache)
    }

    /// The same for a committee whose keys do not follow from the seed, such as a later epoch's.
    pub fn prepare_for(
        terms: &Terms,
        scenario: &Scenario,
        part: Part,
        keys: Keys,
        cache: Option<&Cache>,
    ) -> Result<Self> {
        let (readings, sends) = plan::plan(scenario, part, keys.threshold);
        let kind = format!("reports-{}-of-{}", part.index, part.count);
        let maker = Maker::with_terms(keys, terms)?;
        let reports = reports::prepare(&readings, &maker, cache.map(|cache| (cache, kind.as_str())))?;
        Ok(Self {
            keyset: terms.keyset(),
            keys,
            readings,
            reports,
            sends,
            links: Links::new(scenario).into(),
        })
    }

    pub(crate) fn into_reports(self) -> Vec<Signed> {
        self.reports
    }

    /// How many distinct readings it will send.
    pub fn readings(&self) -> usize {
        self.readings.len()
    }
}

/// One of several equal shares of a scenario's meters, written `I/N`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    /// Which. Part 0 is another name for the last, so machines may count from 0 or from 1.
    pub index: usize,
    /// Of how many.
    pub count: usize,
}

impl Part {
    /// All of the meters.
    pub const WHOLE: Self = Self { index: 1, count: 1 };

    /// Tells whether it has the meter at a position of `meters.csv`. All meters of a shared link are in one part.
    fn of(self, scenario: &Scenario) -> impl Fn(usize) -> bool {
        let links = scenario.link_numbers();
        move |position| {
            (links[scenario.meters[position].district].unwrap_or(position) + 1) % self.count
                == self.index % self.count
        }
    }
}

impl std::str::FromStr for Part {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("expected I/N, as in 2/5")?;
        let part = Self { index: index.parse()?, count: count.parse()? };
        ensure!(part.count > 0 && part.index <= part.count, "there is no part {index} of {count}");
        Ok(part)
    }
}

/// Real meters do not wait for an aggregator's cores. Without the right to this, the thread competes as an equal.
pub(crate) fn be_punctual() {
    let _ = rustix::process::nice(-20);
}
