//! An interval in which more than `f` honest operators abstain adopts no change, since the liars could complete their quorum.

use super::{Judge, Rule};
use crate::log;
use gridsum_node::peers::{AmendmentMessage, Envelope};
use gridsum_protocol::{Interval, OperatorSet};
use std::collections::BTreeMap;

/// The operators that follow the protocol, and have sent their own abstention.
pub(super) type Abstainers = BTreeMap<Interval, OperatorSet>;

impl Judge {
    pub(super) fn note_abstention(&self, host: usize, envelope: &Envelope) {
        let operator = self.plan.hosts[host].operator;
        if let Envelope::Amendment(AmendmentMessage::Abstentions(sent)) = envelope
            && sent.signatures.iter().any(|it| it.operator == operator)
        {
            log::count("epochs.abstentions", 1);
            self.abstainers.lock().entry(sent.interval).or_default().insert(operator);
        }
    }

    pub(super) fn check_abstentions(&self) {
        for interval in Vec::from_iter(self.totals.lock().adoptions()) {
            let count = self.abstainers.lock().get(&interval).map_or(0, |it| it.len());
            log::count("epochs.adoptions_beside_abstentions", u64::from(count > 0));
            if count > self.plan.threshold.faults() {
                let detail =
                    format!("interval {interval} adopts a change, though {count} honest operators abstained");
                self.fail(Rule::Agreement, detail);
            }
        }
    }
}
