//! The hooks through which Simplex asks what to propose and what to vote for.

use crate::peers::keys::link_key;
use commonware_actor::Feedback;
use commonware_consensus::simplex::Plan;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{Activity, Certificate, Context, Finalization};
use commonware_consensus::{Automaton, CertifiableAutomaton, Relay, Reporter};
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::sha256::Digest;
use gridsum_protocol::{ProposalDigest, keys};
use tokio::sync::{mpsc, oneshot};

/// A question or a report from the Simplex instance to the engine's task.
pub(super) enum Signal {
    Lead(oneshot::Sender<Digest>),
    Examine(Examination),
    Finalized(Box<Finalization<Scheme, Digest>>),
    /// A quorum has voted for a view's block, or given the view up. Restarts and peers repeat these, in any order.
    ViewEnded(Box<Certificate<Scheme, Digest>>),
}

/// A new proposal on which Simplex awaits the round's opinion. If none is given, the view times out.
pub(super) struct Examination {
    pub leader: keys::PublicKey,
    pub proposal: ProposalDigest,
    pub reply: oneshot::Sender<bool>,
}

#[derive(Clone)]
pub(super) struct SimplexHooks(mpsc::Sender<Signal>);

impl SimplexHooks {
    pub fn new() -> (Self, mpsc::Receiver<Signal>) {
        let (sender, receiver) = mpsc::channel(256);
        (Self(sender), receiver)
    }
}

/// The proposal that a block must repeat, unless it is the first of its chain.
fn inherited(context: &Context<Digest, PublicKey>) -> Option<Digest> {
    let (view, digest) = context.parent;
    (!view.is_zero()).then_some(digest)
}

impl Automaton for SimplexHooks {
    type Context = Context<Digest, PublicKey>;
    type Digest = Digest;

    async fn propose(&mut self, context: Self::Context) -> oneshot::Receiver<Digest> {
        let (reply, receiver) = oneshot::channel();
        match inherited(&context) {
            Some(digest) => drop(reply.send(digest)),
            None => drop(self.0.send(Signal::Lead(reply)).await),
        }
        receiver
    }

    async fn verify(&mut self, context: Self::Context, payload: Digest) -> oneshot::Receiver<bool> {
        let (reply, receiver) = oneshot::channel();
        match inherited(&context) {
            // A quorum voted for the parent, so `f + 1` honest operators already hold all that it reaches.
            Some(digest) => drop(reply.send(digest == payload)),
            None => {
                let (leader, proposal) = (link_key(&context.leader), ProposalDigest(payload.0));
                drop(self.0.send(Signal::Examine(Examination { leader, proposal, reply })).await)
            }
        }
        receiver
    }
}

/// Simplex lets an application veto a block after a quorum has voted for it. This keeps the default, which never does.
impl CertifiableAutomaton for SimplexHooks {}

/// Simplex's hook for broadcasting a proposal does nothing, since rounds send proposals to each other themselves.
impl Relay for SimplexHooks {
    type Digest = Digest;
    type PublicKey = PublicKey;
    type Plan = Plan<PublicKey>;

    fn broadcast(&mut self, _: Digest, _: Self::Plan) -> Feedback {
        Feedback::Ok
    }
}

impl Reporter for SimplexHooks {
    type Activity = Activity<Scheme, Digest>;

    /// Passes on finalizations and the ends of views. One is dropped if the queue is full, which is harmless, since the
    /// next view brings another.
    fn report(&mut self, activity: Self::Activity) -> Feedback {
        let signal = match activity {
            Activity::Finalization(finalization) => Signal::Finalized(Box::new(finalization)),
            Activity::Notarization(votes) => Signal::ViewEnded(Box::new(Certificate::Notarization(votes))),
            Activity::Nullification(votes) => Signal::ViewEnded(Box::new(Certificate::Nullification(votes))),
            _ => return Feedback::Ok,
        };
        let _ = self.0.try_send(signal);
        Feedback::Ok
    }
}
