//! Drives the two sides of [relaying](gridsum_aggregator::relay): gives them the time and what has come, signs their
//! verdicts, and sends what they have to say. `receiving` checks peers' messages first, in their senders' tasks.

mod receiving;
mod unpacking;

use super::{AnswerReceiver, Ingress};
use crate::Runtime;
use crate::net::Envelope;
use gridsum_aggregator::relay::message::{GroupSignature, RelayMessage, SIGNATURES_MAX};
use gridsum_aggregator::relay::{
    self, Answers, OpenForward, OpenForwards, Recipient, RelayMarks, RelayRequest,
};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::{Interval, Operator};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

/// The length of each of the relay's two queues. That is a second of batches from each of a few sockets, and as many
/// messages from peers.
const QUEUE_MAX: usize = 4096;

/// A worker's relay, which all its sockets share. `A` is an address.
pub struct Relay<E: Runtime, A> {
    ingress: Arc<Ingress<E>>,
    to_self: mpsc::Sender<Vec<RelayRequest<A>>>,
    from_meters: mpsc::Receiver<Vec<RelayRequest<A>>>,
    from_peers: mpsc::Receiver<FromPeer>,
    link_key: PublicKey,
    relay: relay::Relay<A>,
    answering: OpenForwards<AnswerReceiver>,
}

/// A peer's message, once it has been checked.
pub(super) enum FromPeer {
    /// A peer's forward with this number has been admitted. The last field is present if the peer wants verdicts on any
    /// of its groups.
    Forward(PublicKey, u64, Option<OpenForward<AnswerReceiver>>),
    Received(PublicKey, u64),
    Verdicts(Vec<(Operator, GroupSignature)>),
}

impl<E: Runtime, A: Copy> Relay<E, A> {
    /// Makes the worker's relay, and panics if it already has one. The caller must run it, preferably on a thread of
    /// its own.
    pub fn new(ingress: Arc<Ingress<E>>) -> Self {
        let ((to_self, from_meters), (for_peers, from_peers)) =
            (mpsc::channel(QUEUE_MAX), mpsc::channel(QUEUE_MAX));
        assert!(ingress.relay.set(for_peers).is_ok(), "a worker has one relay");
        let link_key = ingress.membership.link_key();
        let relay = relay::Relay::new(link_key, ingress.membership.slice(), ingress.services.monotonic_ms());
        Self {
            ingress,
            to_self,
            from_meters,
            from_peers,
            link_key,
            relay,
            answering: OpenForwards::default(),
        }
    }

    /// What a socket's intake needs: the worker's ingress, and the queue on which to send this relay requests.
    pub(super) fn handles(&self) -> (Arc<Ingress<E>>, mpsc::Sender<Vec<RelayRequest<A>>>) {
        (self.ingress.clone(), self.to_self.clone())
    }

    /// Runs the relay for ever. Once in each period it calls `send` with the datagrams that are ready for meters.
    pub async fn run(mut self, mut send: impl FnMut(Vec<(A, Vec<u8>)>)) {
        loop {
            if self.relay.is_idle() && self.answering.is_idle() {
                tokio::select! {
                    biased;
                    Some(requests) = self.from_meters.recv() => self.relay.take_requests(requests),
                    Some(news) = self.from_peers.recv() => self.receive(news),
                }
            }
            self.ingress.services.context.sleep(Duration::from_millis(relay::PERIOD_MS)).await;
            send(self.turn());
        }
    }

    /// Does one period's work, and returns the datagrams for meters.
    fn turn(&mut self) -> Vec<(A, Vec<u8>)> {
        let now_ms = self.ingress.services.monotonic_ms();
        for _ in 0..self.from_meters.len() {
            if let Ok(requests) = self.from_meters.try_recv() {
                self.relay.take_requests(requests);
            }
        }
        for _ in 0..self.from_peers.len() {
            if let Ok(news) = self.from_peers.try_recv() {
                self.receive(news);
            }
        }
        for (recipient, forward) in self.relay.forward(&*self.ingress, now_ms) {
            match recipient {
                Recipient::Peer(peer) => self.send(peer, RelayMessage::Forward(forward)),
                Recipient::Own(me) => {
                    if let Ok(Some(asked)) = self.ingress.take_forward(me, forward) {
                        self.answering.add(self.link_key, asked);
                    }
                }
            }
        }
        self.send_verdicts();
        self.relay.respond(&*self.ingress, now_ms, self.ingress.services.now())
    }

    fn receive(&mut self, news: FromPeer) {
        match news {
            // Receipt is confirmed here and not on arrival, so that all of one period's messages to a peer share a
            // write.
            FromPeer::Forward(relay, number, asked) => {
                self.send(relay, RelayMessage::Received(number));
                if let Some(asked) = asked {
                    self.answering.add(relay, asked);
                }
            }
            FromPeer::Received(peer, number) => {
                self.relay.take_received(peer, number, self.ingress.services.monotonic_ms())
            }
            FromPeer::Verdicts(verdicts) => {
                verdicts.iter().for_each(|(operator, signed)| self.relay.take_verdict(*operator, signed))
            }
        }
    }

    fn send_verdicts(&mut self) {
        let now = self.ingress.services.context.current();
        for (relay, frames) in self.answering.take_due(now, |answers| answers.try_recv().ok()) {
            for (_, frame) in &frames {
                self.ingress.services.metrics().note_answers(frame.answer, frame.members.count_ones());
            }
            let answers = Answers::sign(&frames, self.ingress.membership.key());
            if relay == self.link_key {
                self.relay.take_own_answers(answers);
            } else {
                for signatures in answers.signatures.chunks(SIGNATURES_MAX) {
                    self.send(relay, RelayMessage::Verdicts(signatures.into()));
                }
            }
        }
    }

    fn send(&self, peer: PublicKey, message: RelayMessage) {
        self.ingress.services.outbox.send([peer], &Envelope::Relay(message));
    }
}

impl<E: Runtime> relay::Host for Ingress<E> {
    fn committee(&self, interval: Interval) -> Arc<Committee> {
        self.membership.committee_at(interval)
    }

    fn marks(&self, interval: Interval) -> Option<Arc<RelayMarks>> {
        self.rounds.get(interval).map(|round| round.admission.relayed.clone())
    }

    fn backlog_ms(&self, interval: Interval) -> u64 {
        self.rounds.get(interval).map_or(0, |round| round.admission.backlog_ms())
    }
}
