//! What nodes need that is slow to make, and is the same for every run with the same meters: the roster and pads.

use crate::cache::Cache;
use crate::keys::Keys;
use crate::scenario::{Meter, Scenario, Script};
use anyhow::{Context, Result, ensure};
use gridsum_crypto::hash;
use gridsum_crypto::pad::Pad;
use gridsum_fixtures::{BATCH_METERS, OpenPads};
use gridsum_node::membership::io::pads;
use gridsum_node::membership::io::slice_file::SliceFile;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::roster::{District, Enrolment, Roster};
use gridsum_protocol::slice_roster::{self, SliceRoster};
use gridsum_protocol::{Hash, MeterId, Operator, Slice, UnixMs, wire};
use rayon::prelude::*;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

/// An empty file, which stands in for a roster that was never made.
const NO_ROSTER: &str = "no-roster";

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
    /// `None` if the whole roster was never made.
    roster: Option<PathBuf>,
    /// Laid out as a node's data folder: the pad caches, and without a roster the worker's slice.
    derived: PathBuf,
}

/// The one worker that a machine prepares.
#[derive(Clone, Copy, Debug)]
pub struct Only {
    /// Which.
    pub worker: (Operator, Slice),
    /// The roster's digest, if another machine has worked it out. Then no other slice's keys are made, and the worker
    /// starts from a copy of its slice, as after a restart. It can neither serve the roster nor follow a change.
    pub roster_digest: Option<Hash>,
}

impl Provisions {
    /// Makes them on all cores, unless the cache has them: for every worker, or for `only` one.
    pub fn prepare(
        scenario: &Scenario,
        keys: Keys,
        slices: Slice,
        only: Option<Only>,
        cache: &Cache,
    ) -> Result<Self> {
        let (roster, roster_digest) = match only.and_then(|only| only.roster_digest) {
            Some(digest) => (None, digest),
            None => whole_roster(scenario, keys, cache).map(|(path, digest)| (Some(path), digest))?,
        };
        ensure!(roster.is_some() || slices > 1, "an operator's only worker needs the whole roster");
        let meters = scenario.meters.len();
        let mut provisions = Self { keys, slices, meters, roster_digest, roster, derived: PathBuf::new() };

        let workers = only.map_or_else(|| provisions.workers().collect(), |only| vec![only.worker]);
        let names: Vec<_> =
            workers.iter().map(|&worker| provisions.pad_cache(worker).path(Path::new(""))).collect();
        let digest = hash("gridsum/1 lab pads", &[format!("{names:?}").as_bytes()]);
        let kind = if provisions.roster.is_some() { "pads" } else { "slice" };
        let kind = only.map_or(kind.into(), |only| format!("{kind}-{}-{}", only.worker.0, only.worker.1));
        provisions.derived =
            cache.entry(&kind, digest, |draft| provisions.derive(draft, scenario, &workers))?;
        Ok(provisions)
    }

    /// The digest of the whole roster.
    pub fn roster_digest(&self) -> Hash {
        self.roster_digest
    }

    /// Every worker of every operator.
    pub fn workers(&self) -> impl Iterator<Item = (Operator, Slice)> + use<> {
        let slices = self.slices;
        self.keys
            .threshold
            .operators()
            .flat_map(move |operator| (0..slices).map(move |slice| (operator, slice)))
    }

    /// Signs the committee file. `addresses` says where each worker is.
    pub fn committee(
        &self,
        script: &Script,
        zero: UnixMs,
        addresses: impl Fn(Operator, Slice) -> gridsum_ceremony::Endpoints,
    ) -> Result<Committee> {
        script.committee(self.keys, zero, self.roster_digest, self.slices, addresses)
    }

    /// Gives a worker the roster, as the file `roster`, and its pad cache, in `data_dir`.
    pub fn install(
        &self,
        committee: &Committee,
        worker: (Operator, Slice),
        roster: &Path,
        data_dir: &Path,
    ) -> Result<()> {
        let cache = self.pad_cache(worker);
        // A node overwrites pads that it has done with, which through a link would spoil the cache.
        let (source, target) = (cache.path(&self.derived), cache.path(data_dir));
        make_way(&target)?;
        fs::copy(&source, target).with_context(|| format!("cannot copy {}", source.display()))?;
        if let Some(whole) = &self.roster {
            return link(whole, roster);
        }
        let slice = SliceFile::new(committee, None, worker.1).context("there is only one slice")?;
        link(&slice.path(&self.derived), &slice.path(data_dir))?;
        link(&self.derived.join(NO_ROSTER), roster)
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

    fn derive(&self, folder: &Path, scenario: &Scenario, workers: &[(Operator, Slice)]) -> Result<()> {
        let committee = self.committee(&scenario.script, 0, |_, _| Default::default())?;
        for slice in (0..self.slices).filter(|slice| workers.iter().any(|worker| worker.1 == *slice)) {
            let roster = match &self.roster {
                Some(path) => slice_roster::scan(File::open(path)?, [], &committee, slice)?,
                None => self.enrol_slice(scenario, &committee, slice)?,
            };
            tracing::info!("deriving the aggregators' pads for {} meters", roster.meters().len());
            let operators = workers.iter().filter(|worker| worker.1 == slice).map(|worker| worker.0);
            let operators = Vec::from_iter(operators);
            self.write_pads(folder, &committee, &roster, &operators, slice)?;
            if let Some(file) = SliceFile::new(&committee, None, slice).filter(|_| self.roster.is_none()) {
                file.write(folder, &roster, &self.keys.operators()[operators[0].index()].signing)?;
                File::create(folder.join(NO_ROSTER))?;
            }
        }
        Ok(())
    }

    fn enrol_slice(&self, scenario: &Scenario, committee: &Committee, slice: Slice) -> Result<SliceRoster> {
        let (mut extents, mut meters) = (Vec::new(), Vec::new());
        for (size, district) in enrol(scenario, self.keys, |meter| committee.slice_of(meter) == slice) {
            extents.push((district.name, size, district.meters.len() as u32));
            meters.extend(district.meters);
        }
        Ok(SliceRoster::assemble(self.roster_digest, extents, meters)?)
    }

    /// Derives pads from the meters' side, where one pass over fixed bases serves every operator.
    fn write_pads(
        &self,
        folder: &Path,
        committee: &Committee,
        roster: &SliceRoster,
        operators: &[Operator],
        slice: Slice,
    ) -> Result<()> {
        let open =
            OpenPads::new(self.keys, committee.terms(), |set| operators.iter().any(|it| !set.contains(*it)))?;
        let derive = |rows: &[Enrolment]| open.derive(&Vec::from_iter(rows.iter().map(|row| row.meter)));
        let batches: Vec<_> = roster.meters().par_chunks(BATCH_METERS).map(derive).collect();
        let coalitions = Vec::from_iter(open.coalitions());
        Ok(operators.par_iter().try_for_each(|&operator| {
            let held = |all: &[Pad]| -> Vec<Pad> {
                let held = all.iter().zip(&coalitions).filter(|(_, set)| !set.contains(operator));
                held.map(|(pad, _)| pad.clone()).collect()
            };
            let meters = batches.iter().flat_map(|pads| pads.chunks(coalitions.len()));
            self.pad_cache((operator, slice)).write(folder, meters.map(held))
        })?)
    }
}

/// Nodes only read rosters, or replace them whole, so they can share them with the cache.
fn link(source: &Path, target: &Path) -> Result<()> {
    make_way(target)?;
    let linked = fs::hard_link(source, target).or_else(|_| fs::copy(source, target).map(drop));
    linked.with_context(|| format!("cannot copy {}", source.display()))
}

/// Makes a file's folder, and removes any file of that name, which may be a link to another.
fn make_way(target: &Path) -> Result<()> {
    target.parent().map_or(Ok(()), fs::create_dir_all)?;
    let _ = fs::remove_file(target);
    Ok(())
}

/// Names all that the roster depends on.
fn digest(scenario: &Scenario, keys: Keys) -> Hash {
    let meters: Vec<_> =
        scenario.meters.iter().map(|meter| (meter.id, meter.district as u32, meter.class)).collect();
    wire::digest("gridsum/1 lab roster", &(wire::VERSION, keys.keyset(), &scenario.districts, meters))
}

/// The roster's file and its digest.
fn whole_roster(scenario: &Scenario, keys: Keys, cache: &Cache) -> Result<(PathBuf, Hash)> {
    let folder = cache.entry("rosters", digest(scenario, keys), |folder| {
        let districts = enrol(scenario, keys, |_| true).into_iter().map(|(_, district)| district);
        let roster = Roster::from_districts(districts.collect())?;
        fs::create_dir(folder)?;
        fs::write(folder.join("roster"), roster.encode())?;
        Ok(fs::write(folder.join("digest"), roster.digest().to_string())?)
    })?;
    let digest = fs::read_to_string(folder.join("digest"))?.parse().ok();
    Ok((folder.join("roster"), digest.with_context(|| format!("{} is damaged", folder.display()))?))
}

/// Each district that has any meter, in the roster's order: its size, and the rows of the meters that are `wanted`.
fn enrol(scenario: &Scenario, keys: Keys, wanted: impl Fn(MeterId) -> bool + Sync) -> Vec<(u64, District)> {
    let mut sizes = vec![0; scenario.districts.len()];
    scenario.meters.iter().for_each(|meter| sizes[meter.district] += 1);
    let mut meters: Vec<_> = scenario.meters.par_iter().filter(|meter| wanted(meter.id)).copied().collect();
    tracing::info!("enrolling {} meters", meters.len());
    meters.par_sort_unstable_by_key(|meter| (meter.district, meter.id));
    let district = |(index, name): (usize, &String)| {
        let [start, end] = [index, index + 1].map(|next| meters.partition_point(|it| it.district < next));
        (sizes[index], District { name: name.clone(), meters: rows(&meters[start..end], keys) })
    };
    let mut districts: Vec<_> = scenario.districts.par_iter().enumerate().map(district).collect();
    districts.retain(|(size, _)| *size > 0);
    districts.sort_by(|(_, a), (_, b)| a.name.cmp(&b.name));
    districts
}

/// Each meter's row of the roster.
pub(crate) fn rows(meters: &[Meter], keys: Keys) -> Vec<Enrolment> {
    let enrol = |meters: &[Meter]| keys.enrol(meters.iter().map(|it| (it.id, it.class)));
    meters.par_chunks(BATCH_METERS).flat_map_iter(enrol).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate::Recipe;
    use gridsum_protocol::Threshold;

    #[test]
    fn a_worker_that_is_told_the_digest_gets_the_slice_and_the_pads_that_the_whole_roster_gives() -> Result<()>
    {
        let scenario = Recipe { meters: Some(12), districts: Some(5), ..Recipe::default() }.generate()?;
        let (keys, folder) = (Keys { seed: 1, threshold: Threshold::new(7)? }, tempfile::tempdir()?);
        let (cache, worker) = (Cache::open(folder.path())?, (Operator(2), 1));
        let whole = Provisions::prepare(&scenario, keys, 3, None, &cache)?;
        let only = Only { worker, roster_digest: Some(whole.roster_digest()) };
        let alone = Provisions::prepare(&scenario, keys, 3, Some(only), &cache)?;
        let pads = |from: &Provisions| fs::read(from.pad_cache(worker).path(&from.derived));
        assert_eq!(pads(&alone)?, pads(&whole)?);

        let committee = alone.committee(&scenario.script, 0, |_, _| Default::default())?;
        let (roster, data) = (folder.path().join("roster"), folder.path().join("data"));
        alone.install(&committee, worker, &roster, &data)?;
        let key = keys.operators()[1].signing.public();
        let copy =
            SliceFile::new(&committee, None, 1).and_then(|file| file.read(&data, &key)).context("none")?;
        let scanned = slice_roster::scan(File::open(whole.roster.context("none")?)?, [], &committee, 1)?;
        assert!(!copy.meters().is_empty() && wire::encode(&copy) == wire::encode(&scanned));
        Ok(())
    }
}
