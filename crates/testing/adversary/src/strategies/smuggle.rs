//! Tries to have a seal decided that reaches as much as a seal can, and that only a bare quorum has resolved.
//!
//! From the start one colluder shows such a seal to `f + 1` honest operators, and all serve them the invented branches
//! that it reaches. As leader each proposes those branches, and the colluders vote for them. The other honest
//! operators are needed for the totals, and must trace the branches after the decision.

use super::shun::inventions;
use super::{Attack, Fate};
use crate::plot::Plot;
use crate::votes::{self, Vote};
use gridsum_aggregator::message::Message;
use gridsum_node::peers::Envelope;
use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Body, Head};
use gridsum_protocol::{Interval, Operator};
use std::collections::BTreeMap;

/// A branch has this many batches, if they hold it.
const BATCHES: usize = 512;

#[derive(Default)]
pub(super) struct Smuggle {
    /// The heads that lead to the hidden branches.
    hidden: BTreeMap<Interval, Vec<Head>>,
}

impl Attack for Smuggle {
    fn retell(&mut self, _: &mut Plot, _: Interval, _: Operator, _: Body) -> Vec<Body> {
        Vec::new()
    }

    fn outbound(&mut self, plot: &mut Plot, to: Operator, envelope: &Envelope) -> Fate {
        match envelope {
            &Envelope::Round(interval, Message::Status(ref status)) => {
                // Beside its hidden branch the seal is a fork, so the other colluders keep their names clean.
                let is_bearer = plot.liars().last() == Some(&plot.me) && audience(plot).contains(&to);
                if is_bearer && status.heads[plot.me.index()] == Head::default() {
                    let heads = self.heads(plot, interval);
                    let seal = plot.append(interval, to, Body::Seal(heads));
                    plot.lie(to, &Envelope::Round(interval, Message::Batches(seal.into_iter().collect())));
                }
                Fate::Pass
            }
            Envelope::Round(_, Message::Run { .. }) => Fate::Pass,
            Envelope::Round(..) | Envelope::Engine(..) => Fate::Drop,
            Envelope::Archive(_) | Envelope::Amendment(_) | Envelope::Relay(_) | Envelope::Calendar(_) => {
                Fate::Pass
            }
        }
    }

    fn inbound(&mut self, plot: &mut Plot, from: Operator, envelope: &Envelope) -> bool {
        if !plot.is_liar(from) {
            plot.score.heard += u64::from(matches!(envelope, Envelope::Round(_, Message::Backfill { .. })));
            if let &Envelope::Round(interval, _) = envelope {
                plot.views_to_lead(interval).into_iter().for_each(|view| self.lead(plot, interval, view));
            }
            return true;
        }
        // A colluder's only votes are for its own proposals.
        if let Some((interval, Vote::Notarize(vote))) = votes::read(envelope) {
            for vote in plot.scene(interval).ballots.support(&vote.proposal) {
                plot.honest().into_iter().for_each(|peer| plot.lie(peer, &vote));
            }
        }
        false
    }
}

impl Smuggle {
    fn lead(&mut self, plot: &mut Plot, interval: Interval, view: u64) {
        let heads = self.heads(plot, interval);
        let seals = plot.seals_with(interval, &heads, 0);
        for peer in plot.seat.clone().counterparts() {
            plot.propose(interval, view, peer.operator, seals.clone());
        }
    }

    /// Makes an interval's hidden branches, the first time.
    fn heads(&mut self, plot: &mut Plot, interval: Interval) -> Vec<Head> {
        let hide = || {
            let (mut heads, entries, audience) = (plot.empty_heads(), 2 * plot.meters(), audience(plot));
            let size = entries.div_ceil(BATCHES).clamp(1, BATCH_ENTRIES_MAX);
            for author in plot.liars() {
                let bodies =
                    (0..entries).step_by(size).map(|at| inventions(plot, author, at..entries.min(at + size)));
                let branch = plot.forge(interval, author, Head::default(), bodies);
                heads[author.index()] = branch.head();
                plot.scene(interval).hidden.push((branch, audience.clone()));
            }
            heads
        };
        self.hidden.entry(interval).or_insert_with(hide).clone()
    }
}

fn audience(plot: &Plot) -> Vec<Operator> {
    plot.honest().into_iter().rev().take(plot.seat.threshold().witnesses()).collect()
}
