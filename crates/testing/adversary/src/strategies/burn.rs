//! Uses up views while an honest operator is behind, in the hope that timeouts grow, and then stalls in its own.
//!
//! The liars stand in for the missing operator, so that each view ends at the speed of the network. They never vote to
//! finalize, so nothing is decided. Once the view's number is high they help views only to fail, each after its whole
//! timeout, and once nobody is missing they stop helping. As leaders they then hold each view for as long as it may
//! last. They answer pings throughout, to look well.

use super::{Attack, Fate};
use crate::plot::Plot;
use crate::votes::{self, Vote};
use commonware_consensus::Viewable;
use commonware_consensus::types::View;
use gridsum_aggregator::message::Message;
use gridsum_node::peers::{EngineChannel, Envelope};
use gridsum_protocol::lane::{Body, Head};
use gridsum_protocol::{Interval, Operator};

/// Liars let no view end early from this one on. Timeouts that doubled every fourth view would be 64 times as long by then.
const FIRST_VIEW_HELD: View = View::new(24);

pub(super) struct Burn {
    first_view_held: View,
}

impl Burn {
    pub const RACING: Self = Self { first_view_held: FIRST_VIEW_HELD };
    /// Lets no block have a quorum. Four honest operators vote to finalize such a block, so that the fifth decides it
    /// as soon as it is back. Views that fail leave it only their certificates to fetch.
    pub const HOLDING: Self = Self { first_view_held: View::zero() };
}

impl Attack for Burn {
    /// One that is behind gets a seal that it can never resolve, so that it cannot vote before it has sealed itself.
    fn retell(&mut self, plot: &mut Plot, interval: Interval, to: Operator, body: Body) -> Vec<Body> {
        match body {
            Body::Seal(mut heads) if !plot.is_liar(to) && !plot.scene(interval).ended.contains(to) => {
                heads[plot.me.index()] =
                    Head { batches: 1, entries: 1, digest: plot.phantom(0, 0).id.into() };
                vec![Body::Seal(heads)]
            }
            body => vec![body],
        }
    }

    fn outbound(&mut self, plot: &mut Plot, to: Operator, envelope: &Envelope) -> Fate {
        match (envelope, votes::read(envelope)) {
            (_, Some((_, Vote::Finalize(_)))) => Fate::Drop,
            _ if plot.is_liar(to) => Fate::Pass,
            (_, Some((interval, vote))) => help_or_hold(plot, interval, &vote, self.first_view_held),
            (Envelope::Engine(_, EngineChannel::Certificates | EngineChannel::Repair, _), _) => Fate::Drop,
            (Envelope::Round(_, Message::Certificate(_) | Message::Sums(..) | Message::Endorsed(..)), _) => {
                Fate::Drop
            }
            _ => Fate::Pass,
        }
    }

    fn inbound(&mut self, plot: &mut Plot, from: Operator, envelope: &Envelope) -> bool {
        let Some((interval, vote)) = votes::read(envelope) else { return true };
        if !plot.is_liar(from) {
            plot.scene(interval).last_votes.insert(from, vote.view());
            if let Vote::Nullify(_) = vote {
                second(plot, interval, from, vote.view());
            }
        }
        // The worker inside would add its own vote to finalize, decide, and stop.
        !matches!(vote, Vote::Finalize(_))
    }
}

/// Seconds an honest operator's vote to give up a view, if that needs the liars.
fn second(plot: &mut Plot, interval: Interval, voter: Operator, view: View) {
    let ballots = &plot.scene(interval).ballots;
    let (was_held, vote) = (ballots.is_led_by_a_colluder(view), ballots.nullify(view.get()));
    plot.score.heard += u64::from(was_held);
    if let Some(vote) = vote.filter(|_| is_anyone_behind(plot, interval, view)) {
        plot.lie(voter, &vote);
    }
}

fn help_or_hold(plot: &mut Plot, interval: Interval, vote: &Vote, first_view_held: View) -> Fate {
    let (view, honest) = (vote.view(), plot.honest().len());
    // In the first two views nobody has had time to vote, so only the lanes show who is behind.
    let is_usual_start = view.get() <= 2 && plot.scene(interval).ended.len() == honest;
    let is_racing = view < first_view_held && !is_usual_start && is_anyone_behind(plot, interval, view);
    let ballots = &plot.scene(interval).ballots;
    match vote {
        Vote::Notarize(_) if is_racing => Fate::Pass,
        // A vote for a block that nobody has stops the leader's timer, and leaves the longer one.
        Vote::Notarize(_) if ballots.leads(view) => {
            let votes = ballots.support(&ballots.block(view.get(), Default::default()));
            votes.into_iter().next().map_or(Fate::Drop, Fate::Swap)
        }
        _ => Fate::Drop,
    }
}

/// Whether some honest operator has voted neither in this view nor in the two before.
fn is_anyone_behind(plot: &mut Plot, interval: Interval, view: View) -> bool {
    let (honest, last_votes) = (plot.honest().len(), &plot.scene(interval).last_votes);
    last_votes.values().filter(|last| last.next().next() >= view).count() < honest
}
