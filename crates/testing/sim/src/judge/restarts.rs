//! What a restarted worker does in its own name, against what its peers had told it by then.
//!
//! A worker that acts too early does harm only if its disk is also old, and then it counts among the `f`, whom no
//! other rule blames. So the order of events is judged, and not their outcome.

use super::wire::own_batches;
use super::{Judge, Rule};
use crate::log;
use gridsum_aggregator::message::Message;
use gridsum_node::peers::{EngineChannel, Envelope};
use gridsum_protocol::{Interval, Operator};
use std::collections::BTreeMap;

/// The present run of each host that started when some interval had opened.
pub(super) type Restarts = BTreeMap<usize, Restart>;

pub(super) struct Restart {
    /// An earlier run may have taken part in any interval up to this one.
    doubtful: Interval,
    /// For each peer whose status has come, the fewest batches that it claimed to know of this host's lane.
    claims: BTreeMap<Interval, BTreeMap<Operator, u32>>,
}

impl Judge {
    /// Notes that a host's process starts, and the newest interval that has opened.
    pub fn note_start(&self, host: usize, opened: Option<Interval>) {
        let mut restarts = self.restarts.lock();
        restarts.remove(&host);
        restarts.extend(opened.map(|doubtful| (host, Restart { doubtful, claims: BTreeMap::new() })));
    }

    /// Notes a message as it reaches a host.
    pub fn note_delivery(&self, from: usize, to: usize, bytes: &[u8]) {
        let [sender, receiver] = [from, to].map(|host| self.plan.hosts[host].operator);
        if let Some(restart) = self.restarts.lock().get_mut(&to)
            && let Ok(Envelope::Round(interval, Message::Status(status))) = Envelope::decode(bytes)
            && let Some(head) = status.heads.get(receiver.index()).filter(|_| interval <= restart.doubtful)
        {
            let claim = restart.claims.entry(interval).or_default().entry(sender).or_insert(head.batches);
            *claim = head.batches.min(*claim);
        }
    }

    /// A vote needs the statuses of `2f` peers. A new batch must also follow all that those knew of the lane.
    pub(super) fn require_caught_up(&self, host: usize, envelope: &Envelope) {
        let operator = self.plan.hosts[host].operator;
        let (interval, deed, written) = match envelope {
            Envelope::Engine(interval, EngineChannel::Votes, _) => (interval, "voted", u32::MAX),
            Envelope::Round(interval, message @ (Message::Batches(_) | Message::Compact(_))) => {
                let Some(batch) = own_batches(operator, message).next() else { return };
                (interval, "wrote to its lane", batch.place().1)
            }
            _ => return,
        };
        let restarts = self.restarts.lock();
        let Some(restart) = restarts.get(&host).filter(|restart| *interval <= restart.doubtful) else {
            return;
        };
        let claims = restart.claims.get(interval).into_iter().flat_map(BTreeMap::values);
        let confirmers = claims.filter(|claim| **claim <= written).count();
        log::count("restarts.deeds_checked", 1);
        if confirmers < 2 * self.plan.threshold.faults() {
            let detail = format!(
                "host {host} {deed} in interval {interval}, having caught up with {confirmers} peers"
            );
            self.fail(Rule::Restart, detail);
        }
    }
}
