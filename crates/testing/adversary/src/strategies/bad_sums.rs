//! Signs wrong partial sums and wrong totals, different for each peer, and serves wrong archives.
//!
//! A node keeps one proof against an operator for each interval, so the peers are sorted into three audiences:
//! one gets wrong sums, one gets two roots, and one gets a single false root.

use super::{Attack, Fate};
use crate::plot::Plot;
use gridsum_aggregator::message::Message;
use gridsum_crypto::{Scalar, Share};
use gridsum_node::peers::{ArchiveMessage, Envelope};
use gridsum_protocol::sums::PartialSums;
use gridsum_protocol::totals::{Outcome, Summary};
use gridsum_protocol::{Hash, Operator, ReportId};
use rand::RngExt;

pub(super) struct BadSums;

impl Attack for BadSums {
    fn outbound(&mut self, plot: &mut Plot, to: Operator, envelope: &Envelope) -> Fate {
        let audience = plot.rank(to) % 3;
        match envelope {
            _ if plot.is_liar(to) => Fate::Pass,
            Envelope::Round(interval, Message::Sums(piece, sums)) => {
                let basis = if audience == 0 { sums.basis } else { Hash(plot.rng.random()) };
                let sums = PartialSums::sign(plot.me, basis, skewed(plot, &sums.shares), plot.key());
                Fate::Swap(Envelope::Round(*interval, Message::Sums(*piece, sums)))
            }
            Envelope::Round(_, Message::Endorsed(..)) if audience == 0 => Fate::Drop,
            Envelope::Round(interval, Message::Endorsed(summary, _)) => {
                // Colluders agree on the false root, as if to gather a quorum for it.
                let summary = Summary { root: plot.phantom(0, to.0.into()).id.into(), ..*summary };
                let endorsed = Message::Endorsed(summary, plot.key().sign(&summary.digest()));
                if plot.rank(to) == 1 {
                    // A peer that has published convicts on a false root at once, and never waits for a second.
                    // So one peer hears the true root first, and sees two however late they come.
                    plot.transmit(to, envelope);
                    return Fate::Swap(Envelope::Round(*interval, endorsed));
                }
                plot.lie(to, &Envelope::Round(*interval, endorsed));
                if audience == 1 { Fate::Pass } else { Fate::Drop }
            }
            Envelope::Archive(ArchiveMessage::Totals(totals)) => {
                let mut totals = totals.clone();
                for statement in &mut totals.statements {
                    statement.outcome = Outcome::Published { wh: plot.rng.random(), blinding: [0; 32] };
                }
                Fate::Swap(Envelope::Archive(ArchiveMessage::Totals(totals)))
            }
            Envelope::Archive(ArchiveMessage::ListPiece { interval, after, counts, entries }) => {
                let mut entries = entries.clone();
                entries.iter_mut().take(1).for_each(|listed| listed.report = ReportId(plot.rng.random()));
                Fate::Swap(Envelope::Archive(ArchiveMessage::ListPiece {
                    interval: *interval,
                    after: *after,
                    counts: counts.clone(),
                    entries,
                }))
            }
            _ => Fate::Pass,
        }
    }

    fn inbound(&mut self, plot: &mut Plot, from: Operator, envelope: &Envelope) -> bool {
        if let Envelope::Round(_, Message::Status(status)) = envelope {
            plot.score.heard += u64::from(!plot.is_liar(from) && status.sums.contains(plot.me));
        }
        true
    }
}

/// Moves energy from every other set to the first, which spoils each, and which a check of the plain sum of all sets would miss.
fn skewed(plot: &mut Plot, shares: &[[[u8; 32]; 2]]) -> Vec<[[u8; 32]; 2]> {
    let mut shares: Vec<_> = shares.iter().filter_map(Share::from_bytes).collect();
    let wh = Scalar::from(plot.rng.random_range(1..1000u64));
    match &mut shares[..] {
        [] => shares.push(Share::default()),
        [only] => only.value += wh,
        [first, others @ ..] => others
            .iter_mut()
            .for_each(|other| (first.value, other.value) = (first.value + wh, other.value - wh)),
    }
    shares.iter().map(Share::to_bytes).collect()
}
