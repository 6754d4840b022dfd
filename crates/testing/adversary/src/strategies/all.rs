//! Switches among the other strategies at random, several times a second. Colluders switch together.

use super::{Attack, Fate, Strategy};
use crate::plot::Plot;
use gridsum_aggregator::Arrival;
use gridsum_node::peers::Envelope;
use gridsum_protocol::answer::Answer;
use gridsum_protocol::lane::Body;
use gridsum_protocol::{Interval, Operator, wire};

/// Short enough that one close meets several strategies.
const TURN_MS: u64 = 300;

pub(super) struct All([Box<dyn Attack>; Strategy::PURE.len()]);

impl Default for All {
    fn default() -> Self {
        Self(Strategy::PURE.map(Strategy::attack))
    }
}

impl All {
    fn current(&mut self, plot: &Plot) -> &mut dyn Attack {
        let since_zero_ms = plot.now.wrapping_sub(plot.seat.committee.schedule().first_close_ms);
        let draw = wire::digest("gridsum/1 liars' turn", &(plot.seed, since_zero_ms / TURN_MS));
        &mut *self.0[usize::from(draw.0[0]) % self.0.len()]
    }
}

impl Attack for All {
    fn tick(&mut self, plot: &mut Plot) {
        self.current(plot).tick(plot);
    }

    fn retell(&mut self, plot: &mut Plot, interval: Interval, to: Operator, body: Body) -> Vec<Body> {
        self.current(plot).retell(plot, interval, to, body)
    }

    fn outbound(&mut self, plot: &mut Plot, to: Operator, envelope: &Envelope) -> Fate {
        self.current(plot).outbound(plot, to, envelope)
    }

    fn inbound(&mut self, plot: &mut Plot, from: Operator, envelope: &Envelope) -> bool {
        self.current(plot).inbound(plot, from, envelope)
    }

    fn arrivals(&mut self, plot: &mut Plot, interval: Interval, arrivals: &[Arrival]) -> Vec<(u16, Answer)> {
        self.current(plot).arrivals(plot, interval, arrivals)
    }
}
