//! Passes each meter's first report as soon as it arrives, with no check, and fails nothing.
//!
//! A hacked meter can make any value fit `f` honest operators. With these passes it is then one short of a quorum.

use super::Attack;
use crate::plot::Plot;
use gridsum_aggregator::Arrival;
use gridsum_aggregator::message::Message;
use gridsum_node::peers::Envelope;
use gridsum_protocol::answer::Answer;
use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Body, Entry, Slot};
use gridsum_protocol::{Interval, Operator};
use std::collections::{BTreeMap, BTreeSet};

/// How many intervals' passes are remembered.
const INTERVALS_MAX: usize = 4;

#[derive(Default)]
pub(super) struct Abet {
    passed: BTreeMap<Interval, BTreeSet<Slot>>,
}

impl Attack for Abet {
    fn arrivals(&mut self, plot: &mut Plot, interval: Interval, arrivals: &[Arrival]) -> Vec<(u16, Answer)> {
        let passed = self.passed.entry(interval).or_default();
        let entries: Vec<Entry> =
            arrivals.iter().map(|it| it.entry).filter(|it| passed.insert(it.slot)).collect();
        for passes in entries.chunks(BATCH_ENTRIES_MAX) {
            for peer in plot.seat.clone().counterparts() {
                let body = Body::Attested { passes: passes.to_vec(), fails: Vec::new() };
                let Some(batch) = plot.append(interval, peer.operator, body) else { continue };
                plot.lie(peer.operator, &Envelope::Round(interval, Message::Batches(vec![batch])));
            }
        }
        if self.passed.len() > INTERVALS_MAX {
            self.passed.pop_first();
        }
        Vec::new()
    }

    fn retell(&mut self, _: &mut Plot, _: Interval, _: Operator, body: Body) -> Vec<Body> {
        if matches!(body, Body::Attested { .. }) { Vec::new() } else { vec![body] }
    }
}
