//! The lab's keys, and the committee file that a scenario makes of them.

pub use gridsum_fixtures::Keys;

use crate::scenario::Script;
use anyhow::Result;
use gridsum_ceremony::Endpoints;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::rehearsal::lab_utility;
use gridsum_protocol::{Hash, Operator, Slice, UnixMs};

impl Script {
    /// Signs the committee file, marked as the lab's. `addresses` says where each worker is.
    pub fn committee(
        &self,
        keys: Keys,
        zero: UnixMs,
        roster: Hash,
        slices: Slice,
        addresses: impl Fn(Operator, Slice) -> Endpoints,
    ) -> Result<Committee> {
        let mut rehearsal = keys.rehearsal(roster, slices, |_, _| Default::default());
        for (operator, member) in keys.threshold.operators().zip(&mut rehearsal.terms.members) {
            for (worker, slice) in member.workers.iter_mut().zip(0..) {
                *worker = addresses(operator, slice).into_worker(worker.link_key);
            }
        }
        rehearsal.terms.utility = lab_utility().public();
        rehearsal.terms.schedule = self.schedule(zero);
        rehearsal.terms.coverage_min_percent = self.coverage_min_percent;
        // A partition may leave all of a scenario's intervals undecided at once.
        let ample = rehearsal.terms.notice_intervals.max(self.intervals + 1);
        rehearsal.terms.notice_intervals = self.notice_intervals.unwrap_or(ample);
        Ok(rehearsal.sign()?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use gridsum_protocol::Threshold;

    #[test]
    fn a_committee_file_is_known_as_the_labs_whatever_the_seed() -> Result<()> {
        let (script, nowhere) = (Script::new(10.0, 3.0, 1, Vec::new())?, |_, _| Default::default());
        for (seed, operators) in [(0, 7), (1, 4), (u64::MAX, 10)] {
            let keys = Keys { seed, threshold: Threshold::new(operators)? };
            assert!(script.committee(keys, 0, Hash::default(), 1, nowhere)?.has_lab_keys());
        }
        Ok(())
    }
}
