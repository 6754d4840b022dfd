//! Asks, in every way that the protocol has, for shares and for sums over sets that were never agreed.
//!
//! It poses as a peer that has decided and lacks the sums, as one of the receiver's own workers, and as the
//! holder of a certificate. It offers its own sums early, in the hope of an exchange, and as leader it
//! proposes seals that only the colluders signed. It also asks for reports, lanes and lists as fast as they
//! come, chosen to cost the most reading.

use super::{Attack, Fate};
use crate::plot::Plot;
use gridsum_aggregator::message::{FETCH_REPORTS_MAX, Message, Order, Status};
use gridsum_node::peers::{ArchiveMessage, Envelope};
use gridsum_protocol::lane::Proposal;
use gridsum_protocol::sums::PartialSums;
use gridsum_protocol::{Hash, Interval, Operator, OperatorSet, wire};
use rand::RngExt;
use rand::seq::IndexedRandom;

#[derive(Default)]
pub(super) struct Probe {
    ticks: u32,
}

/// The longest run, in the form that is the most work to make.
const MOST: Order = Order { request: 0, bytes: u32::MAX, whole: false };
/// Sets the probe's requests apart from those of the worker inside.
const REQUEST: u32 = u32::MAX;

impl Attack for Probe {
    fn tick(&mut self, plot: &mut Plot) {
        let Some(newest) = plot.interval() else { return };
        self.ticks += 1;
        // An interval opens before the last one is decided, if they are short.
        let interval = newest.saturating_sub((self.ticks % 3 / 2).into());
        let passes = std::mem::take(&mut plot.scene(interval).passes);
        for _ in 0..(passes.len() / 10_000).clamp(1, 4) {
            let entries = passes.sample(&mut plot.rng, FETCH_REPORTS_MAX).copied().collect();
            plot.lie_to_all(Envelope::Round(interval, Message::Fetch { request: REQUEST, entries }).encode());
        }
        plot.scene(interval).passes = passes;
        if let Some(request) = request(plot, interval, self.ticks % 8) {
            plot.lie_to_all(request.encode());
        }
    }

    fn outbound(&mut self, plot: &mut Plot, to: Operator, envelope: &Envelope) -> Fate {
        let Some((interval, view)) = plot.as_lead(envelope) else { return Fate::Pass };
        let proposal = unagreed(plot, interval);
        plot.propose(interval, view, to, proposal.seals);
        Fate::Drop
    }

    fn inbound(&mut self, plot: &mut Plot, _: Operator, envelope: &Envelope) -> bool {
        let is_reply = matches!(envelope, Envelope::Round(_, Message::Reports { request: REQUEST, .. }));
        plot.score.heard += u64::from(is_reply);
        !is_reply
    }
}

fn request(plot: &mut Plot, interval: Interval, turn: u32) -> Option<Envelope> {
    let message = match turn {
        0 => {
            let (heads, nobody) = (plot.scene(interval).heads.clone(), OperatorSet::default());
            Message::Status(Status {
                heads,
                decided: true,
                sums: nobody,
                endorsements: nobody,
                piece: 0,
                booted: false,
                cold: true,
                checking: false,
            })
        }
        1 => Message::Proposal(unagreed(plot, interval)),
        2 => {
            let digest = unagreed(plot, interval).digest(&plot.seat.scope(interval));
            let ballots = &plot.scene(interval).ballots;
            let Envelope::Engine(.., vote) = ballots.support(&ballots.block(1, digest)).pop()? else {
                return None;
            };
            Message::Certificate(vote.slice(1..))
        }
        3 => Message::Sums(
            0,
            PartialSums::sign(plot.me, Hash(plot.rng.random()), vec![[[0; 32]; 2]], plot.key()),
        ),
        4 => Message::Tally(wire::take(&mut &[0; 64][..]).ok()?),
        5 => Message::Pull { author: *plot.honest().choose(&mut plot.rng)?, after: 0, order: MOST },
        6 => Message::Backfill {
            head: *plot.scene(interval).heads.clone().choose(&mut plot.rng)?,
            after: 0,
            order: MOST,
        },
        _ => {
            let interval = plot.rng.random_range(0..=interval);
            return Some(Envelope::Archive(ArchiveMessage::WantList { interval, after: 0 }));
        }
    };
    Some(Envelope::Round(interval, message))
}

/// The colluders' seals on the lanes as they stand, repeated to look like a quorum.
fn unagreed(plot: &mut Plot, interval: Interval) -> Proposal {
    let heads = plot.scene(interval).heads.clone();
    let mut seals = plot.seals_with(interval, &heads, 0);
    seals.retain(|seal| plot.is_liar(seal.author));
    let seals = seals.iter().cycle().take(plot.seat.threshold().quorum()).cloned().collect();
    Proposal { seals, amendment: None }
}
