//! Acks every report on receipt, forged and late ones too, and then denies that it ever held one.
//!
//! Its lane passes nothing and its seal reaches nothing. As leader it proposes both colluders' empty seals and
//! the fewest honest ones, so a reading that was saved with their two acks hangs on three honest operators.

use super::{Attack, Fate};
use crate::plot::Plot;
use gridsum_aggregator::Arrival;
use gridsum_aggregator::message::Message;
use gridsum_node::peers::Envelope;
use gridsum_protocol::answer::{Answer, Verdict};
use gridsum_protocol::lane::Body;
use gridsum_protocol::{Interval, Operator};

pub(super) struct AckAndDrop;

impl Attack for AckAndDrop {
    fn arrivals(&mut self, _: &mut Plot, _: Interval, arrivals: &[Arrival]) -> Vec<(u16, Answer)> {
        arrivals.iter().map(|arrival| (arrival.asker.position(), Answer::Verdict(Verdict::Saved))).collect()
    }

    fn retell(&mut self, plot: &mut Plot, _: Interval, _: Operator, body: Body) -> Vec<Body> {
        match body {
            Body::Attested { .. }
            | Body::Lost(_)
            | Body::Disowned(_)
            | Body::Annexed(..)
            | Body::Afar(_)
            | Body::Booted
            | Body::Named(_) => Vec::new(),
            Body::End => vec![Body::End],
            Body::Seal(_) => vec![Body::Seal(plot.empty_heads())],
        }
    }

    fn outbound(&mut self, plot: &mut Plot, to: Operator, envelope: &Envelope) -> Fate {
        if let Some((interval, view)) = plot.as_lead(envelope) {
            let seals = plot.seals_with(interval, &plot.empty_heads(), 0);
            plot.propose(interval, view, to, seals);
            return Fate::Drop;
        }
        match envelope {
            Envelope::Round(interval, Message::Reports { request, .. }) => {
                let nothing = Message::Reports { request: *request, reports: Vec::new() };
                Fate::Swap(Envelope::Round(*interval, nothing))
            }
            Envelope::Round(_, Message::Sums(..)) => Fate::Drop,
            _ => Fate::Pass,
        }
    }
}
