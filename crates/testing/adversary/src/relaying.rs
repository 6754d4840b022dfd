//! A liar's relay, whatever its strategy. It tells every meter that all is well, and never brings a receipt.
//!
//! That costs a meter the most time, and what the relay does with the report decides what it costs the honest operators.
//! So it treats its groups in each of the ways below in turn.

use crate::plot::Plot;
use gridsum_aggregator::relay::message::{Forward, ForwardedGroup, GroupSignature, RelayMessage};
use gridsum_node::net::Envelope;
use gridsum_protocol::Operator;

/// How long after the cutoff the reports that were held back are sent.
const OVERDUE_MS: u64 = 100;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Treatment {
    /// No operator gets it.
    Swallow,
    /// Two honest operators get it, which is too few to be sure of counting, and the rest must fetch it.
    PassToTwo,
    /// All get it, but most with a wrong ticket.
    SpoilTickets,
    /// All get it, just after the cutoff.
    HoldBack,
    /// All get it, so only the receipt is withheld.
    Deliver,
}

/// Sends one peer what it is to have in the place of a forward.
pub(crate) fn forward(plot: &mut Plot, to: Operator, truth: &Forward) {
    use Treatment::*;
    let is_favoured = plot.honest().iter().take(2).any(|&favourite| favourite == to);
    let (mut now, mut later) = (Vec::new(), Vec::new());
    for group in truth.groups.iter().cloned() {
        match [Swallow, PassToTwo, SpoilTickets, HoldBack, Deliver][group.serial.unwrap_or(0) as usize % 5] {
            PassToTwo | SpoilTickets if is_favoured => now.push(group),
            Swallow | PassToTwo => {}
            SpoilTickets => now.push(with_wrong_tickets(group)),
            HoldBack => later.push(group),
            Deliver => now.push(group),
        }
    }
    let envelope = |groups| Envelope::Relay(RelayMessage::Forward(Forward { groups, ..*truth }));
    plot.lie(to, &envelope(now));
    if !later.is_empty() {
        let due_ms = plot.seat.committee.schedule().cutoff(truth.interval) + OVERDUE_MS;
        plot.lie_later(due_ms.saturating_sub(plot.now), to, envelope(later));
    }
}

/// Good acks with tags that no meter will take. An honest relay cannot tell, and may send its note too soon.
pub(crate) fn with_wrong_tags(mut verdicts: Vec<GroupSignature>) -> Envelope {
    verdicts.iter_mut().flat_map(|it| &mut it.tags).for_each(|tag| tag.0[0] ^= 1);
    Envelope::Relay(RelayMessage::Verdicts(verdicts))
}

fn with_wrong_tickets(mut group: ForwardedGroup) -> ForwardedGroup {
    group.tickets.iter_mut().for_each(|ticket| ticket.0[0] ^= 1);
    group
}
