//! What nodes need that is slow to make, and is the same for every run with the same meters: the roster and pads.

use crate::cache::Cache;
use crate::keys::Keys;
use crate::scenario::{Meter, Scenario, Script};
use anyhow::{Context, Result};
use gridsum_crypto::hash;
use gridsum_crypto::pad::{ExchangeSecret, Pad};
use gridsum_node::pads;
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
        let mut provisions =
            Self { keys, slices, meters: scenario.meters.len(), roster_digest, roster, pads: PathBuf::new() };

        let workers: Vec<_> =
            provisions.workers().filter(|worker| only.is_none_or(|only| only == *worker)).collect();
        let names: Vec<_> =
            workers.iter().map(|&worker| provisions.pad_cache(worker).path(Path::new(""))).collect();
        let digest = hash("gridsum/1 lab pads", &[format!("{names:?}").as_bytes()]);
        let kind = only.map_or("pads".into(), |(operator, slice)| format!("pads-{operator}-{slice}"));
        provisions.pads =
            cache.entry(&kind, digest, |draft| provisions.write_pads(draft, &unplaced, &workers))?;
        Ok(provisions)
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

    /// Gives a worker the roster, as the file `roster`, and its pad cache, in `data_dir`.
    pub fn install(&self, worker: (Operator, Slice), roster: &Path, data_dir: &Path) -> Result<()> {
        let cache = self.pad_cache(worker);
        link(&self.roster, roster)?;
        link(&cache.path(&self.pads), &cache.path(data_dir))
    }

    fn pad_cache(&self, (operator, slice): (Operator, Slice)) -> pads::PadCache {
        pads::PadCache {
            keyset: self.keys.keyset(),
            roster: self.roster_digest,
            operator,
            slice,
            slices: self.slices,
        }
    }

    /// Derives pads from the meters' side, where one pass over fixed bases serves every operator.
    fn write_pads(&self, folder: &Path, committee: &Committee, workers: &[(Operator, Slice)]) -> Result<()> {
        tracing::info!("deriving the aggregators' pads");
        let roster = gridsum_ceremony::files::read_roster(&self.roster)?;
        let (keyset, coalition_keys) = (committee.keyset(), committee.terms().prepare_coalition_keys()?);
        let derive = |meter| {
            coalition_keys.pads(&keyset, meter, &ExchangeSecret::from_seed(self.keys.meter(meter).as_bytes()))
        };
        let coalitions: Vec<_> = self.keys.threshold.coalitions().collect();
        for slice in (0..self.slices).filter(|slice| workers.iter().any(|worker| worker.1 == *slice)) {
            let enrolled = roster.districts().iter().flat_map(|district| &district.meters).map(|e| e.meter);
            let meters: Vec<_> = enrolled.filter(|&meter| committee.slice_of(meter) == slice).collect();
            let pads: Vec<_> = meters.into_par_iter().map(derive).collect();
            workers.par_iter().filter(|worker| worker.1 == slice).try_for_each(|&worker| {
                let held = |all: &Vec<Pad>| -> Vec<Pad> {
                    let held = all.iter().zip(&coalitions).filter(|(_, set)| !set.contains(worker.0));
                    held.map(|(pad, _)| pad.clone()).collect()
                };
                self.pad_cache(worker).write(folder, pads.iter().map(held))
            })?;
        }
        Ok(())
    }
}

/// Nodes only read these files, or replace them whole, so they can share them with the cache.
fn link(source: &Path, target: &Path) -> Result<()> {
    target.parent().map_or(Ok(()), fs::create_dir_all)?;
    let _ = fs::remove_file(target);
    let linked = fs::hard_link(source, target).or_else(|_| fs::copy(source, target).map(drop));
    linked.with_context(|| format!("cannot copy {}", source.display()))
}

/// Names all that the roster depends on.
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
