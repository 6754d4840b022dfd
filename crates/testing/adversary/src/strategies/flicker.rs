//! Pretends to go away and come back, to one honest operator after another, in the hope that timeouts stay too short.
//!
//! With the liars silent, a view is lost if a single honest operator gives it up early. So the liars need to fool only
//! one at a time, and whatever each allows a peer that returns, they get once from each. They leave out the last honest
//! operator, which is meant to be far from the rest. In all else they do as `hold`.

use super::burn::Burn;
use super::{Attack, Fate};
use crate::plot::Plot;
use gridsum_node::peers::{EngineChannel, Envelope};
use gridsum_protocol::lane::Body;
use gridsum_protocol::{Interval, Operator, wire};

/// The shortest absence after which an engine takes note of a return.
const FIRST_TURN_MS: u64 = 4_000;
/// A little less than the time for which an engine keeps its views shortest.
const TURN_MS: u64 = 3_600;

pub(super) struct Flicker(pub Burn);

impl Attack for Flicker {
    fn retell(&mut self, plot: &mut Plot, interval: Interval, to: Operator, body: Body) -> Vec<Body> {
        self.0.retell(plot, interval, to, body)
    }

    fn outbound(&mut self, plot: &mut Plot, to: Operator, envelope: &Envelope) -> Fate {
        match envelope {
            Envelope::Engine(_, EngineChannel::Echo, ping) if !plot.is_liar(to) => match wire::decode(ping) {
                Ok(sent_ms) if is_there(plot, to, sent_ms) => Fate::Pass,
                _ => Fate::Drop,
            },
            _ => self.0.outbound(plot, to, envelope),
        }
    }

    fn inbound(&mut self, plot: &mut Plot, from: Operator, envelope: &Envelope) -> bool {
        self.0.inbound(plot, from, envelope)
    }
}

/// Whether this liar answers the ping that a peer sent at this time, which counts from the start of that peer's engine.
fn is_there(plot: &Plot, peer: Operator, sent_ms: u64) -> bool {
    let Some(turn) = sent_ms.checked_sub(FIRST_TURN_MS).map(|ms| (ms / TURN_MS) as usize) else {
        return false;
    };
    let (liars, near) = (plot.liars(), plot.honest().len() - 1);
    plot.rank(peer) == turn % near && plot.me == liars[turn / near % liars.len()]
}
