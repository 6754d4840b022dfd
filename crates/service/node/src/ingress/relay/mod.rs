//! Drives the two sides of [relaying](gridsum_aggregator::relay).
//!
//! The relay's own thread only keeps books, and only for the meters that have picked it. All else is spread over the runtime's
//! threads: `receiving` admits peers' forwards in their senders' tasks, an `answerer` for each relay signs this worker's
//! verdicts, and peers' signatures are checked in tasks of their own if there are many.

mod answerer;
mod receiving;
mod unpacking;

pub(crate) use answerer::Answerer;

use super::Ingress;
use crate::Runtime;
use crate::peers::{DropReason, Envelope};
use gridsum_aggregator::relay::message::{GroupCustody, GroupSignature, Holding, RelayMessage};
use gridsum_aggregator::relay::{self, Answers, Check, Recipient, RelayMarks, RelayRequest};
use gridsum_protocol::Interval;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::lane::Slot;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tokio::sync::mpsc;

/// The length of each of the relay's two queues. That is a second of batches from each of a few sockets, and as many
/// messages from peers.
const QUEUE_MAX: usize = 4096;
/// How many signatures one thread checks in a row: a millisecond or two of work.
const TASK_CHECKS: usize = 256;
/// Forwards that take less than this to reach a quorum do not count as lagging.
const LAG_MS_MIN: u64 = 1_000;

/// A worker's relay, which all its sockets share. `A` is an address.
pub struct Relay<E: Runtime, A> {
    ingress: Arc<Ingress<E>>,
    to_self: mpsc::Sender<Vec<RelayRequest<A>>>,
    from_meters: mpsc::Receiver<Vec<RelayRequest<A>>>,
    from_peers: mpsc::Receiver<News>,
    link_key: PublicKey,
    relay: relay::Relay<A>,
    /// The relays whose answerers have their tasks.
    answered: BTreeSet<PublicKey>,
}

/// What the rest of the ingress has of relaying.
#[derive(Default)]
pub(super) struct RelayHandle {
    /// It is set when the relay is made.
    news: OnceLock<mpsc::Sender<News>>,
    /// By the link key of each committee member that has forwarded anything.
    answerers: Mutex<BTreeMap<PublicKey, Arc<Answerer>>>,
    lag_ms: AtomicU64,
    sending_ms: AtomicU64,
    is_link_busy: AtomicBool,
    is_behind: AtomicBool,
}

impl RelayHandle {
    /// Whether this relay could bring a meter no note just now.
    fn is_stalled(&self) -> bool {
        self.is_behind.load(Relaxed) || self.lag_ms() > 0
    }

    /// How far the relay's forwards are behind. Its peers' are likely to be too, so a report that has not come may be on its way.
    pub fn lag_ms(&self) -> u64 {
        Some(self.lag_ms.load(Relaxed)).filter(|&lag_ms| lag_ms >= LAG_MS_MIN).unwrap_or(0)
    }

    pub fn is_link_busy(&self) -> bool {
        self.is_link_busy.load(Relaxed)
    }

    fn answerer(&self, relay: PublicKey) -> Arc<Answerer> {
        self.answerers.lock().entry(relay).or_default().clone()
    }
}

/// What a relay hears from workers, its own included.
enum News {
    /// A peer's forward with this number has been admitted.
    Forward(PublicKey, u64),
    Received(PublicKey, u64),
    Verdicts(PublicKey, Vec<GroupSignature>),
    Held(PublicKey, Vec<Holding>),
    Custody(PublicKey, Vec<GroupCustody>),
    OwnAnswers(Answers),
}

impl<E: Runtime, A: Copy> Relay<E, A> {
    /// Makes the worker's relay, and panics if it already has one. The caller must run it, preferably on a thread of
    /// its own.
    pub fn new(ingress: Arc<Ingress<E>>) -> Self {
        let ((to_self, from_meters), (for_peers, from_peers)) =
            (mpsc::channel(QUEUE_MAX), mpsc::channel(QUEUE_MAX));
        assert!(ingress.relay.news.set(for_peers).is_ok(), "a worker has one relay");
        let link_key = ingress.membership.link_key();
        let relay = relay::Relay::new(link_key, ingress.membership.slice(), ingress.services.monotonic_ms());
        Self { ingress, to_self, from_meters, from_peers, link_key, relay, answered: BTreeSet::new() }
    }

    /// What a socket's intake needs: the worker's ingress, and the queue on which to send this relay requests.
    pub(super) fn handles(&self) -> (Arc<Ingress<E>>, mpsc::Sender<Vec<RelayRequest<A>>>) {
        (self.ingress.clone(), self.to_self.clone())
    }

    /// Runs the relay for ever. Once in each period it calls `send` with the datagrams that are ready for meters.
    /// Its other tasks run under `context`.
    pub async fn run(mut self, context: E, mut send: impl FnMut(Vec<(A, Vec<u8>)>)) {
        self.start_answerer(&context, self.link_key);
        loop {
            if self.relay.is_idle() {
                tokio::select! {
                    biased;
                    Some(requests) = self.from_meters.recv() => self.relay.take_requests(requests),
                    Some(news) = self.from_peers.recv() => self.receive(&context, news),
                }
            }
            context.sleep(Duration::from_millis(relay::PERIOD_MS)).await;
            send(self.turn(&context).await);
        }
    }

    /// Does one period's work, and returns the datagrams for meters.
    async fn turn(&mut self, context: &E) -> Vec<(A, Vec<u8>)> {
        let now_ms = self.ingress.services.monotonic_ms();
        for _ in 0..self.from_meters.len() {
            if let Ok(requests) = self.from_meters.try_recv() {
                self.relay.take_requests(requests);
            }
        }
        for _ in 0..self.from_peers.len() {
            if let Ok(news) = self.from_peers.try_recv() {
                self.receive(context, news);
            }
        }
        for (recipient, forward) in self.relay.forward(&*self.ingress, now_ms) {
            match recipient {
                Recipient::Peer(peer) => self.send(peer, RelayMessage::Forward(forward)),
                Recipient::Own(me) => _ = self.ingress.take_forward((me, self.link_key), forward),
            }
        }
        while self.check_signatures(context).await {}
        let responses = self.relay.respond(&*self.ingress, now_ms, self.ingress.services.now());
        self.ingress.relay.lag_ms.store(self.relay.lag_ms(now_ms), Relaxed);
        self.ingress.relay.is_behind.store(self.relay.is_behind(now_ms), Relaxed);
        responses
    }

    fn receive(&mut self, context: &E, news: News) {
        match news {
            // Receipt is confirmed here and not on arrival, so that all of one period's messages to a peer share a
            // write.
            News::Forward(relay, number) => {
                self.send(relay, RelayMessage::Received(number));
                self.start_answerer(context, relay);
            }
            News::Received(peer, number) => {
                self.relay.take_received(peer, number, self.ingress.services.monotonic_ms())
            }
            News::Verdicts(peer, signatures) => self.relay.take_verdicts(peer, &signatures),
            News::Held(peer, holdings) => self.relay.take_held(peer, &holdings),
            News::Custody(worker, groups) => self.relay.take_custody(worker, &groups),
            News::OwnAnswers(answers) => self.relay.take_own_answers(answers),
        }
    }

    fn start_answerer(&mut self, context: &E, relay: PublicKey) {
        if self.answered.insert(relay) {
            let (answerer, ingress) = (self.ingress.relay.answerer(relay), self.ingress.clone());
            context.child("answerer").spawn(move |_| answerer.run(ingress, relay));
        }
    }

    /// Checks the signatures that receipts wait for. Returns whether one was forged, so that others may now be needed.
    async fn check_signatures(&mut self, context: &E) -> bool {
        let checks = self.relay.checks();
        let (own, rest) = checks.split_at(checks.len().min(TASK_CHECKS));
        let tasks = Vec::from_iter(rest.chunks(TASK_CHECKS).map(|checks| {
            let (ingress, checks) = (self.ingress.clone(), checks.to_vec());
            context.child("checks").spawn(async move |_| ingress.run_checks(&checks))
        }));
        let mut results = self.ingress.run_checks(own);
        for task in tasks {
            let Ok(more) = task.await else { break };
            results.extend(more);
        }
        for (check, &is_good) in checks.iter().zip(&results) {
            self.relay.take_check(check, is_good);
            if !is_good {
                self.ingress.services.metrics().note_drop(DropReason::ForgedVerdict);
            }
        }
        results.contains(&false)
    }

    fn send(&self, peer: PublicKey, message: RelayMessage) {
        self.ingress.services.outbox.send([peer], &Envelope::Relay(message));
    }
}

impl<E: Runtime> Ingress<E> {
    /// Notes how long receipts wait for the link, which meters must be told too.
    pub(crate) fn note_sending_backlog(&self, backlog_ms: u64) {
        self.relay.sending_ms.store(backlog_ms, Relaxed);
    }

    /// Notes whether so many requests come that the link has no room to answer each several times.
    pub(crate) fn note_link_busy(&self, is_busy: bool) {
        self.relay.is_link_busy.store(is_busy, Relaxed);
    }

    fn run_checks(&self, checks: &[Check]) -> Vec<bool> {
        let mut results = Vec::with_capacity(checks.len());
        for checks in checks.chunk_by(|a, b| a.interval == b.interval) {
            // An open round's copy of the committee has tables that make verifying several times as fast.
            let interval = checks[0].interval;
            let (round, plain) = (self.rounds.get(interval), self.membership.committee_at(interval));
            let committee = round.as_ref().map_or(&*plain, |round| &round.seat.committee);
            results.extend(Check::run_all(checks, committee));
        }
        results
    }

    /// Waits for room in the relay's queue.
    async fn tell_relay(&self, news: News) -> Result<(), DropReason> {
        self.relay.news.get().ok_or(DropReason::Unneeded)?.send(news).await.or(Err(DropReason::Unneeded))
    }
}

impl<E: Runtime> relay::Host for Ingress<E> {
    fn committee(&self, interval: Interval) -> Arc<Committee> {
        self.membership.committee_at(interval)
    }

    fn marks(&self, interval: Interval) -> Option<Arc<RelayMarks>> {
        self.rounds.get(interval).map(|round| round.admission.relayed.clone())
    }

    fn custodian(&self, interval: Interval) -> impl relay::Custodian {
        self.custody(interval)
    }

    fn backlog_ms(&self, interval: Interval) -> u64 {
        let checking_ms = self.rounds.get(interval).map_or(0, |round| round.admission.backlog_ms());
        checking_ms.max(self.relay.lag_ms()) + self.relay.sending_ms.load(Relaxed)
    }

    fn is_in_backlog(&self, interval: Interval, slot: Slot) -> bool {
        self.rounds.get(interval).is_some_and(|round| round.admission.is_in_backlog(slot))
    }
}
