//! Spends a far operator's round trips three times over, on branches that are tiny.
//!
//! First the far operator's seal reaches a fork, which the others must fetch from it. Then the others are given a seal
//! that they prefer to its, and whose branch it must fetch from them. Last, after both liars' views have been used up, a
//! third branch is decided behind its back. Each is a little longer than the one that its fetcher follows.
//!
//! The last honest operator is meant to be the far one. The liars must lead in a row, and the first of them forks.

use super::shun::inventions;
use super::{Attack, Fate};
use crate::branch::Branch;
use crate::plot::Plot;
use crate::votes::{self, Vote};
use commonware_consensus::Viewable;
use commonware_consensus::types::View;
use gridsum_aggregator::message::Message;
use gridsum_node::peers::{EngineChannel, Envelope};
use gridsum_protocol::lane::{Batch, Body, Head};
use gridsum_protocol::{Interval, Operator, UnixMs};

/// The lane is forked this long after the cutoff, when the far operator has yet to seal.
const FORK_MS: u64 = 1_900;
/// For so long views are short, and the liars help them to fail.
const SHORT_VIEWS_MS: u64 = 3_900;
/// The second liar hands its branch over this long into its view.
const HOLD_MS: u64 = 7_700;

#[derive(Default)]
pub(super) struct Shuttle {
    /// Only the first is attacked.
    interval: Option<Interval>,
    has_forked: bool,
    /// When a near operator was first seen to run its engine.
    voting_since: Option<UnixMs>,
    has_proposed: bool,
}

impl Attack for Shuttle {
    fn tick(&mut self, plot: &mut Plot) {
        self.interval = self.interval.or(plot.interval());
        let Some(interval) = self.interval else { return };
        let is_due = plot.now >= plot.seat.committee.schedule().cutoff(interval) + FORK_MS;
        if is_due && !std::mem::replace(&mut self.has_forked, true) && forker(plot, interval) == plot.me {
            let long = branch(plot, interval, 20, 10);
            let stout = [0..2, 2..40].map(|positions| inventions(plot, plot.me, positions));
            let stout = plot.forge(interval, plot.me, Head::default(), stout);
            for peer in plot.honest() {
                let told = if near(plot).contains(&peer) { &stout } else { &long };
                plot.lie(peer, &say(interval, told.batches()));
            }
        }
    }

    fn retell(&mut self, _: &mut Plot, _: Interval, _: Operator, _: Body) -> Vec<Body> {
        Vec::new()
    }

    fn outbound(&mut self, _: &mut Plot, _: Operator, envelope: &Envelope) -> Fate {
        if matches!(envelope, Envelope::Round(_, Message::Status(_))) { Fate::Pass } else { Fate::Drop }
    }

    fn inbound(&mut self, plot: &mut Plot, from: Operator, envelope: &Envelope) -> bool {
        let (&Envelope::Round(interval, _) | &Envelope::Engine(interval, ..)) = envelope else { return true };
        if self.interval != Some(interval) || plot.is_liar(from) {
            return true;
        }
        let (is_near, is_forker) = (near(plot).contains(&from), forker(plot, interval) == plot.me);
        plot.score.heard += u64::from(matches!(envelope, Envelope::Round(_, Message::Backfill { .. })));
        if let Envelope::Engine(_, EngineChannel::Ping, ping) = envelope {
            plot.lie(from, &Envelope::Engine(interval, EngineChannel::Echo, ping.clone()));
            if is_near && self.voting_since.is_none() {
                self.voting_since = Some(plot.now);
                if !is_forker {
                    offer_a_cheap_seal(plot, interval);
                }
            }
        }
        let are_views_short = self.voting_since.is_none_or(|since| plot.now < since + SHORT_VIEWS_MS);
        let ballots = &plot.scene(interval).ballots;
        let mut votes = Vec::new();
        match votes::read(envelope) {
            Some((_, vote @ Vote::Nullify(_))) if are_views_short => {
                votes.extend(ballots.nullify(vote.view().get()))
            }
            Some((_, Vote::Notarize(vote))) if ballots.is_led_by_a_colluder(vote.view()) => {
                votes = ballots.support(&vote.proposal)
            }
            _ => {}
        }
        let begun = ballots.failed_view(envelope).map(View::next).filter(|view| ballots.leads(*view));
        if is_near {
            votes.iter().for_each(|vote| plot.lie(from, vote));
        }
        if let Some(view) = begun.filter(|_| is_near && !is_forker && !are_views_short && !self.has_proposed)
        {
            self.has_proposed = true;
            propose(plot, interval, view.get());
        }
        !matches!(envelope, Envelope::Engine(..))
    }
}

/// It reaches fewer entries than the far operator's does.
fn offer_a_cheap_seal(plot: &mut Plot, interval: Interval) {
    let hidden = branch(plot, interval, 3, 15);
    let seal = plot.forge(interval, plot.me, Head::default(), [Body::Seal(heads(plot, &hidden))]);
    for peer in near(plot) {
        plot.lie_in_order(peer, &say(interval, seal.batches()));
        plot.lie_in_order(peer, &newest_first(interval, &hidden));
    }
}

fn propose(plot: &mut Plot, interval: Interval, view: u64) {
    let hidden = branch(plot, interval, 4, 15);
    let heads = heads(plot, &hidden);
    let seals = plot.seals_with(interval, &heads, 0);
    for peer in near(plot) {
        plot.propose(interval, view, peer, seals.clone());
        plot.lie_later(HOLD_MS, peer, newest_first(interval, &hidden));
    }
}

/// So many batches in the forker's lane. The first has so many entries, which sets the branch apart.
fn branch(plot: &mut Plot, interval: Interval, entries: usize, batches: usize) -> Branch {
    let forker = forker(plot, interval);
    let bodies = [inventions(plot, forker, 0..entries)].into_iter().chain(vec![Body::End; batches - 1]);
    plot.forge(interval, forker, Head::default(), bodies)
}

fn heads(plot: &Plot, branch: &Branch) -> Vec<Head> {
    let mut heads = plot.empty_heads();
    heads[branch.author.index()] = branch.head();
    heads
}

fn say<'a>(interval: Interval, batches: impl Iterator<Item = &'a Batch>) -> Envelope {
    Envelope::Round(interval, Message::Batches(batches.cloned().collect()))
}

fn newest_first(interval: Interval, branch: &Branch) -> Envelope {
    say(interval, Vec::from_iter(branch.batches()).into_iter().rev())
}

fn near(plot: &Plot) -> Vec<Operator> {
    plot.honest().split_last().map_or(Vec::new(), |(_, near)| near.to_vec())
}

/// The colluder that leads just before the other.
fn forker(plot: &mut Plot, interval: Interval) -> Operator {
    let (me, size, liars) = (plot.me, plot.seat.threshold().size() as u64, plot.liars());
    let ballots = &plot.scene(interval).ballots;
    let is_first = |view: View| ballots.leads(view) && ballots.is_led_by_a_colluder(view.next());
    let is_me = (1..=size).map(View::new).any(is_first);
    liars.into_iter().find(|&liar| (liar == me) == is_me).unwrap_or(me)
}
