//! Seven nodes on a wound clock, with the keys for two epochs.

use super::WoundClock;
use super::story::{DISTRICTS, START_MS, Story};
use crate::cache::Cache;
use crate::folder::{Addresses, NodeFolder};
use crate::keys::Keys;
use crate::provisions::Provisions;
use crate::scenario::{Meter, Scenario, Script};
use crate::testbed::Port;
use anyhow::Result;
use gridsum_ceremony::KeyFolder;
use gridsum_fixtures::process::Logged;
use gridsum_protocol::committee::{Committee, Terms};
use gridsum_protocol::cover::COVERAGE_DEFAULT_PERCENT;
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Interval, Operator};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub(super) struct Operators {
    pub running: BTreeMap<Operator, Logged>,
    pub clock: WoundClock,
    pub first: Arc<Committee>,
    /// Its keys are in place, and it waits for the operators to approve it.
    second: Committee,
    program: PathBuf,
    folder: PathBuf,
    _ports: Vec<[Port; 3]>,
}

impl Operators {
    /// Prepares every node's folder, and starts none. The cutoff is one `step` of the clock.
    pub fn found(program: &Path, folder: &Path, keys: Keys, story: &Story, step: Interval) -> Result<Self> {
        let script = Script {
            notice_intervals: None,
            window_ms: None,
            interval_ms: story.interval_ms.cast_signed(),
            cutoff_ms: (step * story.interval_ms).cast_signed(),
            // This sets the notice. Three steps are under way at once, and meters get a fourth to hear of a handover.
            intervals: 4 * step,
            coverage_min_percent: COVERAGE_DEFAULT_PERCENT,
            faults: Vec::new(),
        };
        let meters = story.homes.iter().map(|it| Meter {
            id: it.meter,
            district: it.district,
            class: Class::Household,
        });
        let districts = DISTRICTS.map(|(name, _)| name.into()).into();
        let scenario =
            Scenario { script, districts, meters: meters.collect(), rows: Vec::new(), links: Vec::new() };
        let provisions = Provisions::prepare(&scenario, keys, 1, None, &Cache::open(&folder.join("cache"))?)?;

        let ports = provisions.workers().map(|_| Ok([Port::reserve()?, Port::reserve()?, Port::reserve()?]));
        let ports = ports.collect::<Result<Vec<_>>>()?;
        let addresses = |operator: Operator| ports[operator.index()].each_ref().map(Port::address);
        let first = provisions.committee(&scenario.script, START_MS + story.interval_ms, |operator, _| {
            let [http, upload, peer] = addresses(operator);
            let [url, upload_url] = [http, upload].map(|address| format!("http://{address}"));
            gridsum_ceremony::Endpoints { peer_address: peer.to_string(), url, upload_url }
        })?;
        fs::write(folder.join("committee.toml"), first.to_toml())?;

        // The same operators, with new coalition keys.
        let mut next =
            Keys { seed: !keys.seed, ..keys }.rehearsal(Default::default(), 1, |_, _| Default::default());
        next.operators.iter_mut().zip(keys.operators()).for_each(|(new, old)| new.signing = old.signing);
        let (previous, coalition_keys) = (first.fingerprint(), next.terms.coalition_keys);
        next.terms = Terms { epoch: 1, previous, coalition_keys, ..first.terms().clone() };
        let second = next.sign()?;

        for (worker @ (operator, _), secrets) in provisions.workers().zip(&next.operators) {
            let (node, [listen, upload_listen, peer_listen]) =
                (NodeFolder::at(&folder.join(format!("operator{operator}")))?, addresses(operator));
            node.fill(
                &provisions,
                &first,
                worker,
                Addresses { listen, upload_listen, peer_listen, detours: Vec::new() },
                Some(1),
            )?;
            KeyFolder::around(node.path().join("operator.key")).keep_secrets(second.terms(), secrets)?;
        }
        let clock = WoundClock(folder.join("clock"));
        clock.set(START_MS)?;
        let (program, folder, running) = (program.into(), folder.into(), BTreeMap::new());
        Ok(Self { running, clock, first: first.into(), second, program, folder, _ports: ports })
    }

    /// Has each operator approve the second committee, so that its node signs for the handover.
    pub fn approve_second(&self) -> Result<()> {
        self.first.threshold().operators().try_for_each(|operator| {
            let key_file = self.folder.join(format!("operator{operator}/operator.key"));
            KeyFolder::around(key_file).approve(&self.second).map(drop)
        })
    }

    /// Starts each node that is not running.
    pub fn start(&mut self) -> Result<()> {
        for operator in self.first.threshold().operators() {
            if !self.running.contains_key(&operator) {
                let name = format!("operator{operator}");
                let arguments = format!("lab-node --config {name}/node.toml --clock clock");
                self.running.insert(operator, super::launch(&self.program, &self.folder, &name, &arguments)?);
            }
        }
        Ok(())
    }
}
