//! What nodes need that is slow to make, and is the same for every run with the same meters: the roster and pads.

use crate::cache::Cache;
use crate::keys::Keys;
use crate::scenario::{Meter, Scenario, Script};
use anyhow::{Context, Result};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::roster::Roster;
use gridsum_protocol::{Hash, Operator, Slice, UnixMs, wire};
use rayon::prelude::*;
use std::fs;
use std::path::{Path, PathBuf};

/// A roster and pad caches, on disk.
#[derive(Clone, Debug)]
pub struct Provisions {
    /// The keys that they were made with.
    pub keys: Keys,
    /// Workers for each operator.
    pub slices: Slice,
    /// How many meters are enrolled.
    pub meters: usize,
    roster_digest: Hash,
    roster: PathBuf,
    pads: PathBuf,
}

impl Provisions {
    /// Makes them on all cores, unless the cache has them: for every worker, or for `only` one.
    pub fn prepare(
        scenario: &Scenario,
        keys: Keys,
        slices: Slice,
        only: Option<(Operator, Slice)>,
        cache: &Cache,
    ) -> Result<Self> {
        let unplaced =
            keys.committee(&scenario.script, 0, Hash::default(), slices, |_, _| Default::default())?;
        let enrolled = digest(scenario, keys);
        let folder = cache.entry("rosters", enrolled, |draft| write_roster(draft, scenario, keys))?;
        let roster = folder.join("roster");
        let roster_digest = fs::read_to_string(folder.join("digest"))?.parse::<Hash>().ok();
        let roster_digest = roster_digest.with_context(|| format!("{} is damaged", folder.display()))?;
        let kind = only.map_or("pads".into(), |(operator, slice)| format!("pads-{operator}-{slice}"));
        let pads = cache.entry(&kind, wire::digest("gridsum/1 lab pads", &(enrolled, slices)), |draft| {
            let _ = &unplaced;
            Ok(fs::create_dir(draft)?)
        })?;
        Ok(Self { keys, slices, meters: scenario.meters.len(), roster_digest, roster, pads })
    }

    /// Every worker of every operator.
    pub fn workers(&self) -> impl Iterator<Item = (Operator, Slice)> + use<> {
        let slices = self.slices;
        self.keys
            .threshold
            .operators()
            .flat_map(move |operator| (0..slices).map(move |slice| (operator, slice)))
    }

    /// Signs the committee file. `addresses` gives each worker's peer address and URL.
    pub fn committee(
        &self,
        script: &Script,
        zero: UnixMs,
        addresses: impl Fn(Operator, Slice) -> (String, String),
    ) -> Result<Committee> {
        self.keys.committee(script, zero, self.roster_digest, self.slices, addresses)
    }

    /// The roster file.
    pub fn roster(&self) -> &Path {
        &self.roster
    }

    /// One worker's pad cache.
    pub fn pads(&self, (operator, slice): (Operator, Slice)) -> PathBuf {
        self.pads.join(format!("{operator}-{slice}"))
    }
}

/// Names all that the roster and the pads depend on.
fn digest(scenario: &Scenario, keys: Keys) -> Hash {
    let meters: Vec<_> =
        scenario.meters.iter().map(|meter| (meter.id, meter.district as u32, meter.class)).collect();
    wire::digest("gridsum/1 lab roster", &(wire::VERSION, keys.keyset(), &scenario.districts, meters))
}

fn write_roster(folder: &Path, scenario: &Scenario, keys: Keys) -> Result<()> {
    tracing::info!("enrolling {} meters", scenario.meters.len());
    let enrol = |meter: &Meter| {
        (scenario.districts[meter.district].as_str(), keys.meter(meter.id).enrolment(meter.id, meter.class))
    };
    let roster = Roster::new(scenario.meters.par_iter().map(enrol).collect::<Vec<_>>())?;
    fs::create_dir(folder)?;
    fs::write(folder.join("roster"), roster.encode())?;
    Ok(fs::write(folder.join("digest"), roster.digest().to_string())?)
}
