//! Lies about amendments, to keep them from being adopted or to stop the totals with them.
//!
//! It never votes. It signs for changes that do not exist, and offers them. For a real change it gives a true signature
//! only where that cannot be a rival committee's fifth: for rows, and to one peer at a time, so that a leader alone may
//! hold the certificate. It passes off too few signatures as certificates, and replays the utility's old applications.
//! It claims totals that it lacks so as to be asked for what they adopt, and serves forgeries. As leader it proposes
//! another change to each peer, or with an odd seed none to all, which is decided and puts the change off.
//! And it crowds the queue of amendments.

use super::{Attack, Fate};
use crate::plot::Plot;
use gridsum_node::peers::{AmendmentMessage, ArchiveMessage, Envelope, MOTIONS_MAX, Waiting};
use gridsum_protocol::amendment::{Amendment, Change, RosterChange};
use gridsum_protocol::application::Application;
use gridsum_protocol::certificate::{Backing, Certificate, Ground, Motion};
use gridsum_protocol::lane::Proposal;
use gridsum_protocol::{Hash, Operator};
use std::collections::BTreeMap;

/// With messages that cost this much in each tick, a peer's budget for the liar is nearly spent.
const CLAIMS_US_PER_TICK: u64 = 2_500;

#[derive(Default)]
pub(super) struct Filibuster {
    /// What each honest peer last signed for.
    signed: BTreeMap<Operator, Vec<(Motion, Backing)>>,
    /// The utility's applications that honest peers have passed on, oldest first.
    applications: Vec<Application>,
    /// The changes that honest peers have signed for, oldest first. Some are long adopted.
    known: Vec<Hash>,
    ticks: usize,
}

impl Filibuster {
    /// The honest signatures for a motion, which with the liar's own for another interval look like a certificate.
    fn forge_certificate(&self, plot: &Plot, motion: Motion) -> Certificate {
        let honest = self.signed.values().flatten().filter(|(signed, _)| *signed == motion);
        let stale = back(plot, Motion { interval: motion.interval + 1, ..motion });
        let mut backings: Vec<_> = honest.map(|(_, backing)| *backing).chain([stale]).collect();
        backings.sort_by_key(|backing| backing.operator);
        Certificate { motion, backings }
    }
}

fn back(plot: &Plot, motion: Motion) -> Backing {
    motion.back(&plot.seat.committee, plot.me, Ground::Register, plot.key())
}

impl Attack for Filibuster {
    fn tick(&mut self, plot: &mut Plot) {
        self.ticks += 1;
        let is_rows =
            |motion: &Motion| self.applications.iter().any(|it| it.run.last() == Some(&motion.last));
        for (turn, (&peer, signed)) in self.signed.iter().enumerate() {
            let real: Vec<_> = signed.iter().map(|(motion, _)| *motion).collect();
            let is_favoured = self.ticks % self.signed.len() == turn;
            let backed = real.iter().copied().filter(|motion| is_favoured && is_rows(motion));
            let invented = real
                .iter()
                .map(|motion| Motion { last: plot.phantom(0, peer.0.into()).id.into(), ..*motion });
            let waiting = Waiting {
                application: self.applications.first().cloned(),
                backings: backed.chain(invented).take(MOTIONS_MAX).map(|it| (it, back(plot, it))).collect(),
                certificates: real.iter().map(|motion| self.forge_certificate(plot, *motion)).collect(),
                confirmed: None,
                prepared: Vec::new(),
            };
            let claim = Envelope::Amendment(AmendmentMessage::Waiting(Box::new(waiting)));
            (0..(CLAIMS_US_PER_TICK / claim.cost_us()).max(2)).for_each(|_| plot.lie(peer, &claim));
        }
    }

    fn outbound(&mut self, plot: &mut Plot, to: Operator, envelope: &Envelope) -> Fate {
        if let Some((interval, view)) = plot.as_lead(envelope) {
            let motions =
                [Some(&plot.phantom(0, interval).id.into()), self.known.first(), self.known.last(), None];
            let amendment = motions[(plot.rank(to) / 2 + interval as usize) % motions.len()].copied();
            let amendment = amendment.filter(|_| plot.seed.is_multiple_of(2));
            let seals = plot.seals_with(interval, &plot.empty_heads(), 0);
            plot.put_forward(interval, view, to, Proposal { seals, amendment });
            return Fate::Drop;
        }
        match envelope {
            _ if plot.is_liar(to) => Fate::Pass,
            Envelope::Amendment(AmendmentMessage::Amendment(real)) => {
                // One has the right digest and the wrong signature, and the other the reverse.
                let removal = Change::Roster(RosterChange { remove: vec![1], enrol: Vec::new() });
                let forged = match plot.rank(to) % 2 {
                    0 => Amendment::sign(real.place(), real.change().clone(), plot.key()),
                    _ => Amendment::new(real.place(), removal, real.warrant().clone()),
                };
                Fate::Swap(Envelope::Amendment(AmendmentMessage::Amendment(forged.into())))
            }
            Envelope::Archive(ArchiveMessage::Holdings {
                below,
                now_ms,
                trusted_ms,
                committee,
                time,
                ..
            }) => {
                let boast = ArchiveMessage::Holdings {
                    lacks_lists: Vec::new(),
                    below: below + 100,
                    others: Vec::new(),
                    now_ms: *now_ms,
                    trusted_ms: *trusted_ms,
                    committee: *committee,
                    time: *time,
                };
                Fate::Swap(Envelope::Archive(boast))
            }
            Envelope::Engine(..)
            | Envelope::Amendment(_)
            | Envelope::Archive(_)
            | Envelope::Relay(_)
            | Envelope::Calendar(_) => Fate::Drop,
            Envelope::Round(..) => Fate::Pass,
        }
    }

    fn inbound(&mut self, plot: &mut Plot, from: Operator, envelope: &Envelope) -> bool {
        match envelope {
            _ if plot.is_liar(from) => {}
            Envelope::Amendment(AmendmentMessage::Waiting(waiting)) => {
                self.signed.insert(from, waiting.backings.clone());
                let application = waiting.application.clone();
                self.applications.extend(application.filter(|it| !self.applications.contains(it)));
                for (motion, _) in &waiting.backings {
                    if !self.known.contains(&motion.last) {
                        self.known.push(motion.last);
                    }
                }
            }
            // A peer asks only for what the liar has claimed to have.
            Envelope::Amendment(AmendmentMessage::Want(_))
            | Envelope::Archive(ArchiveMessage::WantTotals { .. }) => plot.score.heard += 1,
            _ => {}
        }
        true
    }
}
