//! Ends its lane as soon as an interval opens, as if the cutoff had passed.
//!
//! Ended lanes are what overrules a slow clock. If the liars' alone were enough, honest operators would stop
//! admitting before the meters have sent.

use super::Attack;
use crate::plot::Plot;
use gridsum_aggregator::message::Message;
use gridsum_node::peers::Envelope;
use gridsum_protocol::Interval;
use gridsum_protocol::lane::Body;

#[derive(Default)]
pub(super) struct EndEarly {
    /// The newest interval whose lane it has ended.
    ended: Option<Interval>,
}

impl Attack for EndEarly {
    fn tick(&mut self, plot: &mut Plot) {
        let Some(interval) = plot.interval().filter(|interval| Some(*interval) > self.ended) else { return };
        // Accomplices are told the same, or the lane would fork.
        for peer in plot.seat.clone().counterparts() {
            let Some(end) = plot.append(interval, peer.operator, Body::End) else { continue };
            plot.lie(peer.operator, &Envelope::Round(interval, Message::Batches(vec![end])));
            self.ended = Some(interval);
        }
    }
}
