//! Does everything just before the timeout that waits for it, and looks alive throughout.
//!
//! As leader it sends its vote at the last moment, which stops the leader's timer, and never the proposal
//! that the vote names. The view then lasts until its second, longer timer. It never helps a view to end.

use super::{Attack, Fate};
use crate::plot::Plot;
use crate::votes::{self, Vote};
use gridsum_aggregator::Tuning;
use gridsum_aggregator::message::Message;
use gridsum_node::LEADER_TIMEOUT;
use gridsum_node::peers::Envelope;
use gridsum_protocol::Operator;
use gridsum_protocol::lane::Body;

pub(super) struct Stall;

impl Attack for Stall {
    fn outbound(&mut self, plot: &mut Plot, to: Operator, envelope: &Envelope) -> Fate {
        let tuning = Tuning::default();
        let just_before = |timeout_ms: u64| Fate::Delay(timeout_ms * 3 / 4);
        if plot.as_lead(envelope).is_some() {
            return just_before(LEADER_TIMEOUT.as_millis() as u64);
        }
        match envelope {
            _ if plot.is_liar(to) => Fate::Pass,
            // A leader that has been silent is skipped, so it votes: for a block that nobody proposed.
            Envelope::Engine(interval, ..) => {
                let view = votes::read(envelope).and_then(|(_, vote)| match vote {
                    Vote::Notarize(vote) => Some(vote.proposal.round.view().get()),
                    _ => None,
                });
                let ballots = &plot.scene(*interval).ballots;
                let idle = view.map(|view| ballots.support(&ballots.block(view, Default::default())));
                idle.and_then(|mut votes| votes.pop()).map_or(Fate::Drop, Fate::Swap)
            }
            Envelope::Round(_, Message::Status(_)) => Fate::Pass,
            Envelope::Round(_, Message::Proposal(_)) => Fate::Drop,
            Envelope::Round(_, Message::Batches(batches)) => match batches.last().map(|batch| &batch.body) {
                Some(Body::Attested { .. }) => just_before(tuning.patience_ms),
                _ => just_before(tuning.patience_ms + tuning.grace_ms),
            },
            // What only the liar has is awaited until the request is lost. For a run, another peer is asked sooner.
            Envelope::Round(_, Message::Reports { .. }) => just_before(4 * tuning.retry_ms),
            Envelope::Round(_, Message::Ids { .. }) => just_before(2 * tuning.retry_ms),
            Envelope::Round(_, Message::Run { .. }) => just_before(tuning.retry_ms / 2),
            _ => just_before(tuning.retry_ms),
        }
    }

    fn inbound(&mut self, plot: &mut Plot, from: Operator, envelope: &Envelope) -> bool {
        let is_impatient = match envelope {
            Envelope::Round(_, Message::Pull { author, .. }) => *author == plot.me,
            Envelope::Round(_, Message::WantProposal(_)) => true,
            _ => false,
        };
        plot.score.heard += u64::from(is_impatient && !plot.is_liar(from));
        true
    }
}
