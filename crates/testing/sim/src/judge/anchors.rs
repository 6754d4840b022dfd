//! Nothing leaves a worker before its anchor has taken what it rests on.
//!
//! A word that leaves too early does harm only if a copy of the machine then says another. So the order of events is judged,
//! and not their outcome.

use super::wire::own_batches;
use super::{Judge, Rule};
use crate::log;
use crate::plan::{Anchors, Effect, Role};
use bytes::Bytes;
use gridsum_aggregator::Anchored;
use gridsum_aggregator::message::Message;
use gridsum_anchor::{Cells, Owner, Topic};
use gridsum_node::peers::{EngineChannel, Envelope};
use gridsum_protocol::{Interval, wire};
use std::collections::BTreeMap;

/// A vote ends with its signature, which a certificate repeats.
const SIGNATURE_BYTES: usize = 64;
/// The first byte of a vote for a proposal.
const NOTARIZE: u8 = 0;

/// By host and interval.
pub(super) type Notes = BTreeMap<(usize, Interval), Noted>;

/// All that a host's anchor has ever held of an interval, whatever it has since forgotten.
#[derive(Default)]
pub(super) struct Noted {
    /// By lane, the most batches.
    batches: BTreeMap<usize, u32>,
    /// Each vote, with its view, and how many certificates the host had sent before it was anchored.
    votes: BTreeMap<[u8; 8], (u64, usize)>,
    /// What it has sent in each view: a vote for a proposal, and apart from that one to give the view up or to finalize it.
    sent: BTreeMap<(u64, bool), Bytes>,
    certificates: Vec<Bytes>,
}

impl Judge {
    /// Looks at an anchor that has just answered a host.
    pub fn note_cells(&self, host: usize, owner: &Owner, cells: &Cells) {
        for (topic, cell) in cells.of(owner).filter(|(topic, _)| *topic != Topic::STANCES) {
            let Topic::Interval(interval) = topic else { continue };
            let Anchored { heads, votes, .. } =
                wire::decode_versioned(&cell.content).expect("a node wrote it");
            let notes = &mut *self.anchored.lock();
            let noted = notes.entry((host, interval)).or_default();
            for (lane, head) in heads.iter().enumerate() {
                let batches = noted.batches.entry(lane).or_default();
                *batches = head.batches.max(*batches);
            }
            votes.iter().for_each(|vote| {
                _ = noted.votes.entry(vote.id).or_insert((vote.view, noted.certificates.len()))
            });
        }
    }

    /// Whether a host's anchor is sound throughout, and nobody tells it to go on regardless.
    fn remembers_votes(&self, host: usize) -> bool {
        let mut faults = self.plan.faults.iter().filter(|fault| fault.hosts.contains(host));
        self.plan.anchors == Anchors::Kept
            && self.plan.role(self.plan.hosts[host].operator) == Role::Honest
            && !faults.any(|fault| matches!(fault.effect, Effect::Anchor(_) | Effect::Rejoin(_)))
    }

    pub(super) fn require_anchored(&self, host: usize, envelope: &Envelope) {
        let (Envelope::Round(interval, _) | Envelope::Engine(interval, ..)) = envelope else { return };
        if self.plan.anchors == Anchors::Declined {
            return;
        }
        let (notes, operator) = (&mut *self.anchored.lock(), self.plan.hosts[host].operator);
        let noted = notes.entry((host, *interval)).or_default();
        let has = |lane: usize, batches: u32| batches <= noted.batches.get(&lane).copied().unwrap_or(0);
        let (deed, is_anchored) = match envelope {
            Envelope::Round(_, Message::Status(status)) => {
                ("a status", status.heads.iter().enumerate().all(|(lane, head)| has(lane, head.batches)))
            }
            Envelope::Engine(_, EngineChannel::Certificates | EngineChannel::Repair, bytes)
            | Envelope::Round(_, Message::Certificate(bytes)) => {
                return noted.certificates.push(bytes.clone());
            }
            Envelope::Round(_, message) => (
                "a batch",
                own_batches(operator, message).all(|batch| has(operator.index(), batch.place().1 + 1)),
            ),
            Envelope::Engine(_, EngineChannel::Votes, vote) => {
                let signature = &vote[vote.len() - SIGNATURE_BYTES..];
                let lacks_it =
                    |certificate: &Bytes| certificate.windows(SIGNATURE_BYTES).all(|it| it != signature);
                let earlier = noted.votes.get(&gridsum_node::vote_id(vote)).copied();
                if let Some((view, _)) = earlier.filter(|_| self.remembers_votes(host))
                    && noted.sent.entry((view, vote[0] == NOTARIZE)).or_insert_with(|| vote.clone()) != vote
                {
                    self.fail(
                        Rule::Anchor,
                        format!("host {host} voted twice in view {view} of interval {interval}"),
                    );
                }
                (
                    "a vote, or a certificate with it,",
                    earlier.is_some_and(|(_, count)| noted.certificates[..count].iter().all(lacks_it)),
                )
            }
            _ => return,
        };
        log::count("anchor.deeds_checked", 1);
        if !is_anchored {
            self.fail(
                Rule::Anchor,
                format!("host {host} sent {deed} in interval {interval} before its anchor had it"),
            );
        }
    }
}
