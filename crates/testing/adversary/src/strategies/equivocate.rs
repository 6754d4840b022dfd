//! Tells each peer a different story: in its lane, in its statuses, and in the engine.
//!
//! A fork is noticed within a status or two, so an early one is cheap for the committee. The costly one comes
//! at the last moment: each peer gets a long branch of its own just before it seals, and then every honest
//! operator must fetch all the others' branches. The intervals take turns at the three [`Style`]s.
//!
//! In the engine it proposes different seals to different peers, votes for a block to one peer and against it
//! to the others, and shows the certificates that the colluders can complete to one peer only.

use super::{Attack, Fate};
use crate::plot::Plot;
use crate::votes::{self, Vote};
use gridsum_aggregator::message::Message;
use gridsum_node::peers::Envelope;
use gridsum_protocol::lane::{BATCH_ENTRIES_MAX, Body, Slot};
use gridsum_protocol::{Hash, Interval, Operator};
use rand::RngExt;

/// The last-moment branches are signed this long before the cutoff...
const PREPARE_MS: u64 = 700;
/// ...and sent this long before it, while the lanes are about to end.
const STRIKE_MS: u64 = 100;
/// About as many as a peer's budget lets through at once.
const CRUMBS_MAX: usize = 4000;

#[derive(Default)]
pub(super) struct Equivocate {
    /// The newest interval whose last-moment branches are made.
    struck: Option<Interval>,
}

#[derive(PartialEq)]
enum Style {
    /// At the last moment, with one entry to a batch: the most signatures and round trips.
    Crumbs,
    /// At the last moment, with an entry for every meter: the most bytes.
    Bulk,
    /// From the first batch on, with other passes for each peer.
    Early,
}

impl Style {
    fn of(interval: Interval) -> Self {
        match interval % 3 {
            0 => Self::Crumbs,
            1 => Self::Bulk,
            _ => Self::Early,
        }
    }
}

impl Attack for Equivocate {
    fn tick(&mut self, plot: &mut Plot) {
        let schedule = *plot.seat.committee.schedule();
        let due = schedule.last_closed((plot.now + PREPARE_MS).saturating_sub(schedule.cutoff_ms));
        let Some(interval) = due.filter(|&k| due > self.struck && Style::of(k) != Style::Early) else {
            return;
        };
        self.struck = due;
        let delay_ms = schedule.cutoff(interval).saturating_sub(plot.now + STRIKE_MS);
        plot.honest().into_iter().for_each(|peer| strike(plot, interval, peer, delay_ms));
    }

    fn retell(&mut self, plot: &mut Plot, interval: Interval, to: Operator, body: Body) -> Vec<Body> {
        match body {
            _ if self.struck >= Some(interval) && Style::of(interval) != Style::Early => Vec::new(),
            Body::Attested { mut passes, fails } if Style::of(interval) == Style::Early => {
                let denied = passes.iter_mut().filter(|entry| (entry.slot + Slot::from(to.0)) % 3 == 0);
                denied.for_each(|entry| *entry = plot.phantom(entry.slot, to.0.into()));
                vec![Body::Attested { passes, fails }]
            }
            // A second fail for a meter would get the last-moment branch cut off there.
            Body::Attested { passes, .. } if passes.is_empty() => Vec::new(),
            Body::Attested { passes, .. } => vec![Body::Attested { passes, fails: Vec::new() }],
            body => vec![body],
        }
    }

    fn outbound(&mut self, plot: &mut Plot, to: Operator, envelope: &Envelope) -> Fate {
        if let Some((interval, view)) = plot.as_lead(envelope) {
            // Three honest voters for one proposal and two for another: the colluders hold the balance.
            let seals = plot.seals_with(interval, &plot.empty_heads(), plot.rank(to) % 2);
            plot.propose(interval, view, to, seals);
            return Fate::Drop;
        }
        match envelope {
            Envelope::Engine(..) => Fate::Drop,
            // Half of the peers get their story in short, in case a fork can hide there.
            Envelope::Round(interval, Message::Batches(batches)) if plot.rank(to) % 2 == 1 => {
                match &batches[..] {
                    [batch] if batch.author == plot.me => {
                        Fate::Swap(Envelope::Round(*interval, Message::announcing(batch)))
                    }
                    _ => Fate::Pass,
                }
            }
            Envelope::Round(interval, Message::Status(status)) if plot.rng.random_ratio(1, 4) => {
                let mut status = status.clone();
                let slandered = plot.rng.random_range(0..status.heads.len());
                status.heads[slandered].digest = Hash(plot.rng.random());
                status.heads[to.index()].batches += plot.rng.random_range(0..3);
                status.decided = plot.rng.random();
                Fate::Swap(Envelope::Round(*interval, Message::Status(status)))
            }
            _ => Fate::Pass,
        }
    }

    fn inbound(&mut self, plot: &mut Plot, from: Operator, envelope: &Envelope) -> bool {
        let vote = votes::read(envelope).filter(|_| !plot.is_liar(from));
        let Some((interval, Vote::Notarize(vote))) = vote else { return true };
        let (is_favourite, ballots) = (plot.rank(from) == 0, &mut plot.scene(interval).ballots);
        let agreement = match is_favourite {
            true => ballots.support(&vote.proposal),
            false => Vec::from_iter(ballots.nullify(vote.proposal.round.view().get())),
        };
        let certificate = ballots.complete(from, vote);
        agreement.iter().for_each(|vote| plot.lie(from, vote));
        if let (Some(certificate), Some(&last)) = (certificate, plot.honest().last()) {
            plot.lie(last, &certificate);
        }
        true
    }
}

/// Gives one peer a branch that nobody else has. The branches differ in length too.
fn strike(plot: &mut Plot, interval: Interval, peer: Operator, delay_ms: u64) {
    let Some(base) = plot.scene(interval).branch(peer).map(|branch| branch.head()) else { return };
    let (most, per_batch) = match Style::of(interval) {
        Style::Crumbs => (plot.meters().min(CRUMBS_MAX), 1),
        _ => (plot.meters(), BATCH_ENTRIES_MAX),
    };
    let count = (most - most * plot.rank(peer) / 16) as Slot;
    let entries: Vec<_> = (0..count).map(|slot| plot.phantom(slot, peer.0.into())).collect();
    let judged = |fails: &[_]| Body::Attested { passes: Vec::new(), fails: fails.to_vec() };
    let branch = plot.forge(interval, plot.me, base, entries.chunks(per_batch).map(judged));
    let mut sent = base.batches;
    while let Some(run) = branch.run_after(sent).filter(|run| !run.is_empty()) {
        sent += run.len() as u32;
        plot.lie_later(delay_ms, peer, Envelope::Round(interval, Message::Batches(run)));
    }
}
