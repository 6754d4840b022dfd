//! The network as one Simplex instance sees it: three channels inside the worker's envelopes.

use super::votes;
use super::votes::Artifact;
use crate::Participation;
use crate::peers::keys::link_key;
use crate::peers::{EngineChannel, Envelope, Outbox};
use crate::round::gate::Gate;
use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::Viewable;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;
use commonware_p2p::{BlockedSubscription, Blocker, CheckedSender, LimitedSender, Message, Recipients};
use commonware_runtime::IoBufs;
use commonware_utils::NZUsize;
use commonware_utils::channel::ring;
use commonware_utils::ordered::Set;
use gridsum_protocol::{Interval, keys};
use parking_lot::Mutex;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::SystemTime;
use tokio::sync::{mpsc, watch};

const CAPACITY: NonZeroUsize = NZUsize!(1024);

/// The engine's only way out for what may hold a vote of this worker's.
#[derive(Clone)]
pub(super) struct Outlet {
    pub outbox: Outbox,
    pub gate: Option<Arc<Gate>>,
    pub interval: Interval,
}

impl Outlet {
    pub fn send(&self, to: Vec<keys::PublicKey>, channel: EngineChannel, bytes: Bytes) {
        let (outbox, envelope) = (self.outbox.clone(), Envelope::Engine(self.interval, channel, bytes));
        let send = move || outbox.send(to, &envelope);
        match &self.gate {
            Some(gate) => gate.after_votes(send),
            None => send(),
        }
    }
}

#[derive(Clone)]
pub(super) struct ChannelSender {
    pub outlet: Outlet,
    pub participation: Participation,
    /// While this names a peer, no vote is sent.
    pub seconding: watch::Receiver<Option<keys::PublicKey>>,
    pub channel: EngineChannel,
    pub recipients: Vec<PublicKey>,
    /// The size of the committee.
    pub members: usize,
}

impl ChannelSender {
    /// What the journal has of a message, if anything.
    ///
    /// A certificate is needed as well as the votes. A worker that has voted to finalize a view can never give it up, so
    /// if it alone had the notarization and lost it, the view could not end.
    fn artifact(&self, bytes: Bytes) -> Option<Artifact> {
        let decoded: Result<types::Artifact<Scheme, Digest>, _> = match self.channel {
            EngineChannel::Votes => types::Vote::decode(bytes).map(Into::into),
            EngineChannel::Certificates => {
                types::Certificate::decode_cfg(bytes, &self.members).map(Into::into)
            }
            _ => return None,
        };
        let artifact = decoded.expect("Simplex has just encoded it");
        Some(Artifact { view: artifact.view().get(), bytes: artifact.encode() })
    }
}

impl LimitedSender for ChannelSender {
    type PublicKey = PublicKey;
    type Checked<'a> = Self;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Self, SystemTime> {
        let mut checked = self.clone();
        checked.recipients.retain(|peer| match &recipients {
            Recipients::All => true,
            Recipients::Some(peers) => peers.contains(peer),
            Recipients::One(one) => one == peer,
        });
        Ok(checked)
    }
}

impl CheckedSender for ChannelSender {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.recipients.clone()
    }

    fn send(self, message: impl Into<IoBufs> + Send, _priority: bool) -> Unreliable<Feedback> {
        let bytes: Bytes = message.into().coalesce().into();
        // Simplex has counted a vote already, so it is anchored even if it is not sent.
        if let Some(gate) = &self.outlet.gate
            && let Some(artifact) = self.artifact(bytes.clone())
        {
            gate.note_artifact(artifact);
        }
        if self.channel == EngineChannel::Votes {
            let (id, is_seconding) = (votes::id(&bytes), self.seconding.borrow().is_some());
            if is_seconding || self.participation.note_vote(self.outlet.interval, id).is_err() {
                return Unreliable::Outcome(Feedback::Ok);
            }
        }
        self.outlet.send(self.recipients.iter().map(link_key).collect(), self.channel, bytes);
        Unreliable::Outcome(Feedback::Ok)
    }
}

#[derive(Debug)]
pub(super) struct ChannelReceiver(mpsc::Receiver<(PublicKey, Bytes)>);

pub(super) fn receiver() -> (mpsc::Sender<(PublicKey, Bytes)>, ChannelReceiver) {
    let (sender, receiver) = mpsc::channel(CAPACITY.get());
    (sender, ChannelReceiver(receiver))
}

impl commonware_p2p::Receiver for ChannelReceiver {
    type Error = super::Stopped;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, Self::Error> {
        self.0.recv().await.map(|(from, bytes)| (from, bytes.into())).ok_or(super::Stopped)
    }

    fn capacity(&self) -> NonZeroUsize {
        CAPACITY
    }
}

/// Ignores Simplex's requests to block a peer. One that has lost its disk may vote twice in one interval, and is needed
/// again in the next. What a liar can cost is already bounded by its budget in the inbox.
#[derive(Clone, Default)]
pub(super) struct NeverBlock(Arc<Mutex<Vec<ring::Sender<Set<PublicKey>>>>>);

impl Blocker for NeverBlock {
    type PublicKey = PublicKey;

    fn block(&mut self, _: PublicKey) -> Feedback {
        Feedback::Ok
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        let (sender, receiver) = ring::channel(NZUsize!(1));
        self.0.lock().push(sender);
        receiver
    }
}
