//! Reading the engine's votes, and forging them with every colluder's key.

use crate::plot::Plot;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{
    self, Certificate, Finalize, Notarization, Notarize, Nullify, Proposal as Block,
};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::sha256::Digest;
use commonware_parallel::Sequential;
use commonware_utils::iter::NonEmpty;
use gridsum_aggregator::Seat;
use gridsum_aggregator::message::Message;
use gridsum_node::peers::{EngineChannel, Envelope};
use gridsum_protocol::keys::SigningKey;
use gridsum_protocol::lane::{Batch, Proposal};
use gridsum_protocol::{Interval, Operator, ProposalDigest};
use std::collections::BTreeMap;

pub(crate) type Vote = types::Vote<Scheme, Digest>;

/// The vote in an envelope, if it holds one.
pub(crate) fn read(envelope: &Envelope) -> Option<(Interval, Vote)> {
    let Envelope::Engine(interval, EngineChannel::Votes, bytes) = envelope else { return None };
    Some((*interval, Vote::decode(bytes.clone()).ok()?))
}

/// The colluders' means to vote in one interval.
pub(crate) struct Ballots {
    interval: Interval,
    mine: Scheme,
    all: Vec<Scheme>,
    /// Honest votes, by the view and the proposal that they are for.
    heard: BTreeMap<(View, Digest), BTreeMap<Operator, Notarize<Scheme, Digest>>>,
}

impl Ballots {
    pub fn new(seat: &Seat, interval: Interval, keys: &BTreeMap<Operator, SigningKey>) -> Self {
        let scheme = |key| gridsum_node::voting_scheme(&seat.committee, &seat.scope(interval), key);
        let mine = scheme(&seat.secrets.signing).expect("a seat's key is in its committee file");
        Self { interval, mine, all: keys.values().filter_map(scheme).collect(), heard: BTreeMap::new() }
    }

    /// Whether this colluder leads a view.
    pub fn leads(&self, view: View) -> bool {
        self.is_leader(&self.mine, view)
    }

    /// Whether any colluder leads a view.
    pub fn is_led_by_a_colluder(&self, view: View) -> bool {
        self.all.iter().any(|colluder| self.is_leader(colluder, view))
    }

    fn is_leader(&self, voter: &Scheme, view: View) -> bool {
        let leader = self.interval.wrapping_add(view.get()) % voter.participants().len() as u64;
        voter.me().and_then(|me| me.signer()).is_some_and(|me| u64::from(me.get()) == leader)
    }

    /// Votes to notarize and to finalize a block.
    pub fn support(&self, block: &Block<Digest>) -> Vec<Envelope> {
        let notarize = Notarize::sign(&self.mine, block.clone()).map(Vote::Notarize);
        let finalize = Finalize::sign(&self.mine, block.clone()).map(Vote::Finalize);
        notarize.iter().chain(&finalize).map(|vote| self.wrap(EngineChannel::Votes, vote)).collect()
    }

    /// A vote to give up a view.
    pub fn nullify(&self, view: u64) -> Option<Envelope> {
        let round = Round::new(Epoch::new(self.interval), View::new(view));
        Some(self.wrap(EngineChannel::Votes, &Vote::Nullify(Nullify::sign::<Digest>(&self.mine, round)?)))
    }

    /// The view that this envelope proves to have failed, if it holds such a certificate.
    pub fn failed_view(&self, envelope: &Envelope) -> Option<View> {
        let Envelope::Engine(_, EngineChannel::Certificates, bytes) = envelope else { return None };
        match Certificate::<Scheme, Digest>::decode_cfg(bytes.clone(), &self.mine.participants().len()) {
            Ok(Certificate::Nullification(proof)) => Some(proof.round.view()),
            _ => None,
        }
    }

    /// The first block of a chain, in any view.
    pub fn block(&self, view: u64, proposal: ProposalDigest) -> Block<Digest> {
        Block::new(Round::new(Epoch::new(self.interval), View::new(view)), View::zero(), Digest(proposal.0))
    }

    /// Notes an honest vote. If the colluders' own would make it a quorum, returns that certificate.
    pub fn complete(&mut self, from: Operator, vote: Notarize<Scheme, Digest>) -> Option<Envelope> {
        let block = vote.proposal.clone();
        let heard = self.heard.entry((block.round.view(), block.payload)).or_default();
        heard.insert(from, vote);
        let own = self.all.iter().filter_map(|scheme| Notarize::sign(scheme, block.clone()));
        let votes = NonEmpty::try_new(heard.values().cloned().chain(own))?;
        let notarization = Notarization::from_owned_notarizes(&self.mine, votes, &Sequential).ok()?;
        Some(self.wrap(EngineChannel::Certificates, &Certificate::Notarization(notarization)))
    }

    fn wrap(&self, channel: EngineChannel, message: &impl Encode) -> Envelope {
        Envelope::Engine(self.interval, channel, message.encode())
    }
}

impl Plot {
    /// If this is the vote with which the worker inside makes a new proposal as leader: the interval and view.
    pub fn as_lead(&mut self, envelope: &Envelope) -> Option<(Interval, u64)> {
        let (interval, Vote::Notarize(Notarize { proposal, .. })) = read(envelope)? else { return None };
        let view = proposal.round.view();
        (proposal.parent.is_zero() && self.scene(interval).ballots.leads(view))
            .then(|| (interval, view.get()))
    }

    /// Once, when every honest operator has sealed: the views of the first turn that this colluder leads.
    ///
    /// It is for a liar whose worker inside is too confused to start its engine.
    pub fn views_to_lead(&mut self, interval: Interval) -> Vec<u64> {
        let (honest, views) = (self.honest().len(), 1..=self.seat.threshold().size() as u64);
        let scene = self.scene(interval);
        let is_due = scene.seals.len() >= honest && !std::mem::replace(&mut scene.has_led, true);
        views.filter(|&view| is_due && scene.ballots.leads(View::new(view))).collect()
    }

    /// Proposes these seals to one peer.
    pub fn propose(&mut self, interval: Interval, view: u64, to: Operator, seals: Vec<Batch>) {
        self.put_forward(interval, view, to, Proposal { seals, amendment: None });
    }

    /// Proposes anything to one peer.
    pub fn put_forward(&mut self, interval: Interval, view: u64, to: Operator, proposal: Proposal) {
        let digest = proposal.digest(&self.seat.scope(interval));
        self.lie(to, &Envelope::Round(interval, Message::Proposal(proposal)));
        let ballots = &self.scene(interval).ballots;
        ballots.support(&ballots.block(view, digest)).iter().for_each(|vote| self.lie(to, vote));
    }
}
