//! Lab keys. All follow from one seed, so machines that share nothing else agree on them.
//!
//! Whoever knows the seed can open every reading. They are for experiments and nothing else.

use crate::scenario::Script;
use anyhow::Result;
use gridsum_ceremony::Endpoints;
use gridsum_crypto::hash;
use gridsum_meter::{MeterSecret, Recipient};
use gridsum_protocol::committee::{Committee, Terms};
use gridsum_protocol::keys::OperatorSecrets;
use gridsum_protocol::rehearsal::{Rehearsal, lab_utility};
use gridsum_protocol::{Hash, MeterId, Operator, Slice, Threshold, UnixMs};
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;

/// Every secret of a committee and of its meters.
#[derive(Clone, Copy, Debug)]
pub struct Keys {
    /// Where they all come from.
    pub seed: u64,
    /// The size of the committee.
    pub threshold: Threshold,
}

impl Keys {
    /// One meter's secret.
    pub fn meter(&self, meter: MeterId) -> MeterSecret {
        self.meter_secret("gridsum/1 lab meter", meter)
    }

    /// The secret of someone who poses as this meter.
    pub fn forger(&self, meter: MeterId) -> MeterSecret {
        self.meter_secret("gridsum/1 lab forger", meter)
    }

    /// Each operator's secrets, operator 1 first.
    pub fn operators(&self) -> Vec<OperatorSecrets> {
        self.unplaced().operators
    }

    /// See [`Committee::keyset`]. It is the same for every roster, schedule and address.
    pub fn keyset(&self) -> Hash {
        self.terms().keyset()
    }

    /// What meters need to make reports before there is a committee file.
    pub fn recipient(&self) -> Result<Recipient> {
        Ok(Recipient::new(&self.terms())?)
    }

    /// Terms with the real keys, and placeholders for all else.
    pub fn terms(&self) -> Terms {
        self.unplaced().terms
    }

    /// Signs the committee file, marked as the lab's. `addresses` says where each worker is.
    pub fn committee(
        &self,
        script: &Script,
        zero: UnixMs,
        roster: Hash,
        slices: Slice,
        addresses: impl Fn(Operator, Slice) -> Endpoints,
    ) -> Result<Committee> {
        let mut rehearsal = self.rehearsal(roster, slices, |_, _| Default::default());
        for (operator, member) in self.threshold.operators().zip(&mut rehearsal.terms.members) {
            for (worker, slice) in member.workers.iter_mut().zip(0..) {
                *worker = addresses(operator, slice).into_worker(worker.link_key);
            }
        }
        rehearsal.terms.utility = lab_utility().public();
        rehearsal.terms.schedule = script.schedule(zero);
        rehearsal.terms.coverage_min_percent = script.coverage_min_percent;
        // A partition may leave all of a scenario's intervals undecided at once.
        let ample = rehearsal.terms.notice_intervals.max(script.intervals + 1);
        rehearsal.terms.notice_intervals = script.notice_intervals.unwrap_or(ample);
        Ok(rehearsal.sign()?)
    }

    /// The committee before its terms are settled and signed.
    pub fn rehearsal(
        &self,
        roster: Hash,
        slices: Slice,
        addresses: impl Fn(Operator, Slice) -> (String, String),
    ) -> Rehearsal {
        Rehearsal::new(self.threshold, slices, roster, addresses, &mut self.rng())
    }

    fn unplaced(&self) -> Rehearsal {
        self.rehearsal(Hash::default(), 1, |_, _| Default::default())
    }

    fn rng(&self) -> ChaCha20Rng {
        ChaCha20Rng::from_seed(hash("gridsum/1 lab committee", &[&self.seed.to_le_bytes()]).0)
    }

    fn meter_secret(&self, tag: &str, meter: MeterId) -> MeterSecret {
        MeterSecret::from_bytes(hash(tag, &[&self.seed.to_le_bytes(), &meter.to_le_bytes()]).0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_committee_file_is_known_as_the_labs_whatever_the_seed() -> Result<()> {
        let (script, nowhere) = (Script::new(10.0, 3.0, 1, Vec::new())?, |_, _| Default::default());
        for (seed, operators) in [(0, 7), (1, 4), (u64::MAX, 10)] {
            let keys = Keys { seed, threshold: Threshold::new(operators)? };
            assert!(keys.committee(&script, 0, Hash::default(), 1, nowhere)?.has_lab_keys());
        }
        Ok(())
    }
}
