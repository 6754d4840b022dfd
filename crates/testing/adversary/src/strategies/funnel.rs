//! Tries to leave each meter that it relays for with one honest holder, and to seal without that operator.
//!
//! It forwards only to its fellows and the first honest operator, shows the meter their tags, and always says that it is crowded.
//! It passes every other report, so that no seal waits for that operator's lane. Give that operator the slowest link.

use super::censor::Censor;
use super::{Attack, Fate};
use crate::plot::Plot;
use gridsum_aggregator::message::Message;
use gridsum_aggregator::relay::message::{Forward, Forwarded, RelayMessage};
use gridsum_crypto::dealing::split_clue;
use gridsum_node::peers::Envelope;
use gridsum_protocol::lane::{Body, Entry, Slot};
use gridsum_protocol::report::Report;
use gridsum_protocol::{Interval, Operator};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(super) struct Funnel {
    /// The meters whose reports a colluder has relayed.
    victims: BTreeSet<(Interval, Slot)>,
    /// The passes of the last batch, by peer. They wait for the next, since a report may be verified before it is forwarded.
    held: BTreeMap<(Interval, Operator), Vec<Entry>>,
}

impl Funnel {
    fn note_victims(&mut self, plot: &Plot, forward: &Forward) {
        let slot = |member| {
            let Forwarded::Report(bytes) = member else { return None };
            plot.seat.roster.slot(Report::decode(bytes.slice_ref(split_clue(&bytes).0)).ok()?.header().meter)
        };
        let slots = forward.groups.iter().flat_map(|group| group.members.iter()).filter_map(slot);
        self.victims.extend(slots.map(|slot| (forward.interval, slot)));
    }
}

impl Attack for Funnel {
    fn tick(&mut self, plot: &mut Plot) {
        let oldest = plot.interval().unwrap_or(0).saturating_sub(1);
        self.victims = self.victims.split_off(&(oldest, 0));
        self.held.retain(|(interval, _), _| *interval >= oldest);
    }

    fn has_own_relay(&self) -> bool {
        true
    }

    fn crowding(&self, _: bool) -> bool {
        true
    }

    fn retell(&mut self, plot: &mut Plot, interval: Interval, to: Operator, body: Body) -> Vec<Body> {
        let mut passes = self.held.remove(&(interval, to)).unwrap_or_default();
        passes.retain(|entry| !self.victims.contains(&(interval, entry.slot)));
        let mut told =
            Vec::from_iter((!passes.is_empty()).then(|| Body::Attested { passes, fails: Vec::new() }));
        match body {
            Body::Attested { passes, .. } => _ = self.held.insert((interval, to), passes),
            other => told.extend(Censor::default().retell(plot, interval, to, other)),
        }
        told
    }

    fn outbound(&mut self, plot: &mut Plot, to: Operator, envelope: &Envelope) -> Fate {
        match envelope {
            Envelope::Relay(RelayMessage::Forward(forward))
                if plot.is_liar(to) || plot.honest().first() == Some(&to) =>
            {
                self.note_victims(plot, forward);
                Fate::Pass
            }
            Envelope::Relay(RelayMessage::Forward(forward)) => {
                Fate::Swap(Envelope::Relay(RelayMessage::Forward(Forward { groups: Vec::new(), ..*forward })))
            }
            Envelope::Relay(RelayMessage::Custody(_)) if !plot.is_liar(to) => Fate::Drop,
            &Envelope::Round(interval, Message::Reports { request, .. }) => {
                Fate::Swap(Envelope::Round(interval, Message::Reports { request, reports: Vec::new() }))
            }
            _ => Censor::default().outbound(plot, to, envelope),
        }
    }

    fn inbound(&mut self, plot: &mut Plot, from: Operator, envelope: &Envelope) -> bool {
        match envelope {
            Envelope::Relay(RelayMessage::Forward(forward)) if plot.is_liar(from) => {
                self.note_victims(plot, forward)
            }
            Envelope::Relay(RelayMessage::Verdicts(_)) => return false,
            _ => {}
        }
        true
    }
}
