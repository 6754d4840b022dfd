//! What the engine needs from a round: proposals to make, and opinions on those of others.

use super::Round;
use crate::message::Message;
use crate::{Action, Decision, Peer, Record, reach};
use bytes::Bytes;
use gridsum_protocol::lane::{Batch, Head, Proposal};
use gridsum_protocol::{Hash, Operator, OperatorSet, UnixMs};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Vote {
    pub started: bool,
    pub decision: Option<Decision>,
    /// The amendments to vote for, and the one to propose.
    pub amendments: Vec<Hash>,
    pub motion: Option<Hash>,
    /// How often this worker has led.
    leads: u64,
    /// The leaders that the engine has been told to refuse.
    deposed: OperatorSet,
    /// Proposals on disk, each with the heads of its seals.
    proposals: BTreeMap<Hash, (Proposal, Vec<Head>)>,
    /// The proposal on which the engine awaits an opinion. It asks about one at a time.
    examining: Option<Hash>,
    next_request: UnixMs,
}

impl Round {
    /// A proposal, if it and every batch that it reaches are at hand.
    pub(super) fn resolved(&self, digest: &Hash) -> Option<&Proposal> {
        let (proposal, seals) = self.vote.proposals.get(digest)?;
        seals.iter().all(|seal| self.reaches.is_resolved(seal)).then_some(proposal)
    }

    pub(super) fn advance_vote(&mut self) {
        if self.count.is_some() || (self.reaches.is_empty() && self.wanted().is_none()) {
            return;
        }
        self.obtain_proposal();
        self.reaches.advance(&self.lanes);
        for (peer, request) in self.reaches.requests(self.now, self.tuning.retry_ms, &self.lanes) {
            self.send(peer, request);
        }
        if !self.recovered || self.vote.decision.is_some() {
            return;
        }
        self.depose_cheats();
        if !self.vote.started && self.choose_seals().is_some() {
            self.vote.started = true;
            self.actions.push_back(Action::StartEngine);
        }
        let acceptable = |proposal: &Proposal| {
            proposal.amendment.is_none_or(|amendment| self.vote.amendments.contains(&amendment))
        };
        if let Some(digest) =
            self.vote.examining.filter(|digest| self.resolved(digest).is_some_and(acceptable))
        {
            self.vote.examining = None;
            self.actions.push_back(Action::Approve(digest));
        }
    }

    /// A leader is given time because it may be honest and slow. One whose own signatures show that it cheats gets
    /// none. Refusing is always safe, and only liars and operators that lost their disks can have frozen lanes.
    fn depose_cheats(&mut self) {
        for operator in self.lanes.those(|lane| lane.frozen).iter() {
            if operator != self.me && !self.vote.deposed.contains(operator) {
                self.vote.deposed.insert(operator);
                self.actions.push_back(Action::Depose(Peer { operator, slice: self.scope.slice }));
            }
        }
    }

    pub(super) fn lead(&mut self) {
        let Some(seals) = self.choose_seals() else { return };
        // Liars can promise a motion their votes and withhold them, so after its first try a leader leaves it out
        // every other time. Which times depends on the interval, or slow links could keep it out for ever.
        let moves = self.vote.leads == 0 || (self.vote.leads + self.scope.interval % 2).is_multiple_of(2);
        self.vote.leads += 1;
        let amendment = self.vote.motion.filter(|_| moves && self.scope.slice == 0);
        let proposal = Proposal { seals, amendment };
        let digest = proposal.digest(&self.scope);
        self.record(Record::Proposed(proposal.clone()));
        self.broadcast(Message::Proposal(proposal.clone()));
        self.keep_proposal(proposal);
        self.actions.push_back(Action::Propose(digest));
    }

    /// A quorum of resolved seals, preferring those that will cost the voters no fetching.
    fn choose_seals(&self) -> Option<Vec<Batch>> {
        let mut resolved: Vec<_> = self.reaches.resolved().collect();
        if resolved.len() < self.threshold.quorum() {
            return None;
        }
        resolved.sort_by_key(|reach| (self.lanes.lane(reach.seal.author).frozen, reach.strays));
        let mut by_author = BTreeMap::new();
        for reach in resolved {
            by_author.entry(reach.seal.author).or_insert(&reach.seal);
            if by_author.len() == self.threshold.quorum() {
                return Some(by_author.into_values().cloned().collect());
            }
        }
        None
    }

    pub(super) fn examine(&mut self, digest: Hash) {
        self.vote.examining = Some(digest);
        self.vote.next_request = 0;
    }

    pub(super) fn decide(&mut self, decision: Decision) {
        if self.vote.decision.is_none() {
            self.record(Record::Decided(decision.clone()));
            self.actions.push_back(Action::StopEngine);
            self.vote.decision = Some(decision);
            self.vote.next_request = 0;
        }
    }

    pub(super) fn receive_certificate(&mut self, certificate: Bytes) {
        if self.vote.decision.is_none() {
            self.actions.push_back(Action::CheckCertificate(certificate));
        }
    }

    /// A proposal is only written down once the engine names it, so liars cannot fill the disk with them.
    pub(super) fn receive_proposal(&mut self, from: Operator, proposal: Proposal) {
        if self.count.is_none() && self.is_valid(&proposal) {
            self.peers[from.index()].proposal = Some((proposal.digest(&self.scope), proposal));
        }
    }

    pub(super) fn serve_proposal(&mut self, to: Operator, digest: &Hash) {
        if let Some((proposal, _)) = self.vote.proposals.get(digest) {
            self.send(to, Message::Proposal(proposal.clone()));
        }
    }

    /// The proposal that matters now, if it is not at hand.
    fn wanted(&self) -> Option<Hash> {
        let digest = self.vote.decision.as_ref().map(|decision| decision.proposal).or(self.vote.examining);
        digest.filter(|digest| !self.vote.proposals.contains_key(digest))
    }

    fn obtain_proposal(&mut self) {
        let Some(wanted) = self.wanted() else { return };
        let sent =
            self.peers.iter_mut().find_map(|peer| peer.proposal.take_if(|(digest, _)| *digest == wanted));
        if let Some((_, proposal)) = sent {
            self.record(Record::Proposed(proposal.clone()));
            self.keep_proposal(proposal);
        } else if self.now >= self.vote.next_request {
            self.vote.next_request = self.now + self.tuning.status_ms;
            self.broadcast(Message::WantProposal(wanted));
        }
    }

    pub(super) fn keep_proposal(&mut self, proposal: Proposal) {
        let heads: Vec<_> = proposal.seals.iter().map(|seal| seal.head(&self.scope)).collect();
        heads.iter().zip(&proposal.seals).for_each(|(head, seal)| self.reaches.add(*head, seal, &self.lanes));
        self.vote.proposals.insert(proposal.digest(&self.scope), (proposal, heads));
    }

    /// Any `2f + 1` seals include one of the `f + 1` honest operators that acked a saved report.
    pub(super) fn is_valid(&self, proposal: &Proposal) -> bool {
        let is_seal = |seal: &Batch| {
            self.lanes.is_well_formed(seal)
                && !reach::heads(seal).is_empty()
                && self.seat.committee.signed_by(seal.author, &seal.head(&self.scope).digest, &seal.signature)
        };
        let sealers: OperatorSet = proposal.seals.iter().map(|seal| seal.author).collect();
        proposal.seals.len() == self.threshold.quorum()
            && sealers.len() == proposal.seals.len()
            && (proposal.amendment.is_none() || self.scope.slice == 0)
            && proposal.seals.iter().all(is_seal)
    }
}
