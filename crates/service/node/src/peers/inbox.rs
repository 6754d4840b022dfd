//! The way in from peers. Each has its own queues and its own budgets, so a flood costs only its sender.
//!
//! A peer has a queue for each [`Topic`], so that neither its catching up nor the reports that it relays delay its votes.
//! Its requests for what it missed wait for the disk, and so are kept apart from its heartbeats and its answers too.

use super::{DropReason, Envelope, Router, TrafficKind};
use crate::Runtime;
use crate::worker::bucket::Bucket;
use bytes::Bytes;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::wire::DecodeError;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// What one peer may have waiting in a queue. Beyond that its messages are dropped, as a full link would drop them.
const OPEN_BYTES_MAX: usize = 32 << 20;
const RELAY_BYTES_MAX: usize = 16 << 20;
const OTHER_BYTES_MAX: usize = 8 << 20;
const QUEUE_MESSAGES_MAX: usize = 4096;
/// A list of empty lists takes up to this many times its length on the link. Only an overlong one has enough to matter.
const DECODED_GROWTH_MAX: usize = 8;
/// A peer's messages on one topic may keep a thread busy for one part in this many of the time.
const BUDGET_SHARE: u32 = 6;
/// The same for its messages about relaying, whose work is shared among several threads.
const RELAY_BUDGET_SHARE: u32 = 2;
/// The time over which those shares are averaged, which sets how long a burst may be.
const BUDGET_WINDOW: Duration = Duration::from_secs(3);
/// A burst of relaying may be longer by this much for each of the worker's meters. That pays for all that an honest relay
/// sends in an interval with `f` others away, however fast it comes.
const RELAY_BURST_PER_METER: Duration = Duration::from_micros(3);
/// How fast a peer is sent what it missed.
const CATCH_UP_BYTES_PER_S: u32 = 32 << 20;
/// The same between an interval's close and its totals, when the open round needs the link.
const CATCH_UP_BUSY_BYTES_PER_S: u32 = 2 << 20;

/// Hands what arrives from authenticated peers to a worker.
pub struct Inbox<E: Runtime> {
    context: E,
    router: Arc<Router<E>>,
    queues: BTreeMap<(PublicKey, Topic), PeerQueue>,
}

/// Which of its sender's queues a message waits in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Topic {
    OpenIntervals,
    Relaying,
    Serving,
    Other,
}

impl Topic {
    /// Tells the topic from the [`Envelope`]'s variant tag, without decoding the rest: 0 is `Round`, 1 is `Engine`, and
    /// 4 is `Relay`. Under 2, `Archive`, and 3, `Amendment`, the next tag shows the requests that the router serves.
    fn of(bytes: &[u8]) -> Self {
        match bytes {
            [_version, 0 | 1, ..] => Self::OpenIntervals,
            [_version, 4, ..] => Self::Relaying,
            [_version, 2, 1 | 3 | 6 | 12, ..] | [_version, 3, 1 | 5, ..] => Self::Serving,
            _ => Self::Other,
        }
    }

    fn bytes_max(self) -> usize {
        match self {
            Self::OpenIntervals => OPEN_BYTES_MAX,
            Self::Relaying => RELAY_BYTES_MAX,
            Self::Serving | Self::Other => OTHER_BYTES_MAX,
        }
    }

    fn budget_share(self) -> u32 {
        if self == Self::Relaying { RELAY_BUDGET_SHARE } else { BUDGET_SHARE }
    }

    /// How much longer than [`BUDGET_WINDOW`] a burst may be.
    fn extra_burst(self, meters: usize) -> Duration {
        if self == Self::Relaying { RELAY_BURST_PER_METER * meters as u32 } else { Duration::ZERO }
    }
}

struct PeerQueue {
    messages: mpsc::Sender<Queued>,
    room: Arc<Semaphore>,
    requests: WaitingRequests,
}

/// The requests that wait in a queue. A peer repeats one that is slow to be served, and to serve each repeat would be slower still.
type WaitingRequests = Arc<Mutex<BTreeSet<Bytes>>>;

type Queued = (Bytes, OwnedSemaphorePermit);

impl<E: Runtime> Inbox<E> {
    /// Its tasks run under `context`.
    pub fn new(context: E, router: Arc<Router<E>>) -> Self {
        Self { context, router, queues: BTreeMap::new() }
    }

    /// Queues a message, without waiting.
    pub fn deliver(&mut self, from: PublicKey, bytes: Bytes) {
        let topic = Topic::of(&bytes);
        let queue = self.queues.entry((from, topic)).or_insert_with(|| {
            let (queue, receiver) = PeerQueue::new(topic.bytes_max());
            let (router, waiting) = (self.router.clone(), (receiver, queue.requests.clone()));
            self.context.child("peer").spawn(move |context| drain(context, router, from, topic, waiting));
            queue
        });
        let (metrics, length) = (self.router.metrics(), bytes.len());
        let queued = match topic {
            Topic::Serving => queue.push_once(bytes),
            _ => queue.push(bytes),
        };
        if let Err(why) = queued {
            metrics.note_received(TrafficKind::Other, length);
            metrics.note_drop(why);
        }
    }
}

impl PeerQueue {
    fn new(bytes_max: usize) -> (Self, mpsc::Receiver<Queued>) {
        let (messages, receiver) = mpsc::channel(QUEUE_MESSAGES_MAX);
        (Self { messages, room: Arc::new(Semaphore::new(bytes_max)), requests: Arc::default() }, receiver)
    }

    fn push(&self, bytes: Bytes) -> Result<(), DropReason> {
        let room = self.room.clone().try_acquire_many_owned(bytes.len() as u32);
        room.ok().and_then(|room| self.messages.try_send((bytes, room)).ok()).ok_or(DropReason::Overflow)
    }

    fn push_once(&self, request: Bytes) -> Result<(), DropReason> {
        let mut waiting = self.requests.lock();
        if waiting.contains(&request) {
            return Err(DropReason::Unneeded);
        }
        self.push(request.clone()).map(|()| _ = waiting.insert(request))
    }
}

/// Routes the messages of one peer's queue in order, no faster than that peer's budget allows.
async fn drain<E: Runtime>(
    context: E,
    router: Arc<Router<E>>,
    from: PublicKey,
    topic: Topic,
    (mut queue, requests): (mpsc::Receiver<Queued>, WaitingRequests),
) {
    let mut budget = Budget::new(topic);
    while let Some((bytes, _room)) = queue.recv().await {
        requests.lock().remove(&bytes);
        let envelope = Envelope::decode(&bytes);
        router
            .metrics()
            .note_received(envelope.as_ref().map_or(TrafficKind::Other, TrafficKind::of), bytes.len());
        let is_overlong = envelope.as_ref().is_ok_and(Envelope::is_overlong);
        if is_overlong {
            router.note_junk(from, bytes.len());
        }
        let cost_us = bytes.len() as u64 / 1000 + envelope.as_ref().map_or(10, Envelope::cost_us);
        if let Some(excess) = budget.spend(context.current(), cost_us, || router.meters()) {
            context.sleep(excess).await;
        }
        if let Ok(Envelope::Round(interval, _)) = envelope {
            router.await_room(interval, bytes.len() * if is_overlong { DECODED_GROWTH_MAX } else { 1 }).await;
        }
        let routed = match envelope {
            Ok(envelope) => router.receive(from, envelope).await,
            Err(DecodeError::Version(protocol)) => Err(router.note_other_protocol(from, protocol)),
            Err(_) => Err(DropReason::Undecodable),
        };
        match routed {
            Ok(0) => {}
            Ok(sent) => budget.note_reply(context.current(), sent, router.is_busy()),
            Err(why) => {
                router.metrics().note_drop(why);
                if why.is_junk() {
                    router.note_junk(from, bytes.len());
                }
            }
        }
    }
}

/// Limits the time that is spent on one of a peer's queues.
struct Budget {
    topic: Topic,
    bucket: Bucket,
}

impl Budget {
    fn new(topic: Topic) -> Self {
        Self { topic, bucket: Bucket::new(BUDGET_WINDOW) }
    }

    /// Charges a message's cost, and returns how long it must wait, if at all.
    fn spend(&mut self, now: SystemTime, cost_us: u64, meters: impl FnOnce() -> usize) -> Option<Duration> {
        let excess = self.bucket.charge(now, Duration::from_micros(cost_us) * self.topic.budget_share())?;
        excess.checked_sub(self.topic.extra_burst(meters()))
    }

    /// Charges the time that a reply of this length takes at the rate for catching up.
    fn note_reply(&mut self, now: SystemTime, bytes: usize, is_busy: bool) {
        let bytes_per_s = if is_busy { CATCH_UP_BUSY_BYTES_PER_S } else { CATCH_UP_BYTES_PER_S };
        self.bucket.charge(now, Duration::from_secs(bytes as u64) / bytes_per_s);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peers::{AmendmentMessage, ArchiveMessage, EngineChannel, PublicFile};
    use gridsum_aggregator::message::Message;
    use gridsum_aggregator::relay::message::{Forward, Forwarded, ForwardedGroup, RelayMessage};
    use gridsum_protocol::Hash;
    use gridsum_protocol::ticket::ShortTicket;

    #[test]
    fn catching_up_relaying_and_open_intervals_have_a_queue_each() {
        let (archive, amendment) = (Envelope::Archive, Envelope::Amendment);
        for (envelope, topic) in [
            (Envelope::Round(1, Message::WantProposal(Default::default())), Topic::OpenIntervals),
            (Envelope::Engine(1, EngineChannel::Votes, Bytes::new()), Topic::OpenIntervals),
            (Envelope::Relay(RelayMessage::Received(1)), Topic::Relaying),
            (archive(ArchiveMessage::WantTotals { interval: 1, piece: 0 }), Topic::Serving),
            (archive(ArchiveMessage::WantList { interval: 1, after: 0 }), Topic::Serving),
            (archive(ArchiveMessage::WantFile(PublicFile::Stubs(1), 0)), Topic::Serving),
            (archive(ArchiveMessage::WantEvidence(1, Vec::new())), Topic::Serving),
            (amendment(AmendmentMessage::Want(Hash::default())), Topic::Serving),
            (amendment(AmendmentMessage::WantOutline(1)), Topic::Serving),
            (archive(ArchiveMessage::WantTime(1)), Topic::Other),
            (amendment(AmendmentMessage::Waiting(Box::default())), Topic::Other),
        ] {
            assert_eq!(Topic::of(&envelope.encode()), topic, "{envelope:?}");
        }
    }

    #[test]
    fn a_queue_is_bounded_in_bytes_and_in_messages() {
        for (bytes, fit) in [(1 << 20, 8), (1, QUEUE_MESSAGES_MAX)] {
            let (queue, _receiver) = PeerQueue::new(OTHER_BYTES_MAX);
            assert_eq!((0..5000).take_while(|_| queue.push(vec![0; bytes].into()).is_ok()).count(), fit);
        }
    }

    #[test]
    fn one_of_five_relays_never_waits_at_a_million_readings_a_second_unless_it_goes_on_without_end() {
        const METERS: usize = 15_000_000;
        let member = (Forwarded::Report(vec![0; 342].into()), ShortTicket::default());
        let groups = vec![ForwardedGroup::new(Some(0), vec![member; 16]); 8];
        let forward = Envelope::Relay(RelayMessage::Forward(Forward { number: 0, interval: 0, groups }));
        let verdict = gridsum_protocol::wire::take(&mut &[0; 256][..]).unwrap();
        let verdicts = Envelope::Relay(RelayMessage::Verdicts(vec![verdict; 8]));
        let cost_us = forward.encode().len() as u64 / 1000 + forward.cost_us() + verdicts.cost_us();
        let mut budget = Budget::new(Topic::Relaying);
        let waits = |readings: &usize| {
            let now = SystemTime::UNIX_EPOCH + Duration::from_micros(*readings as u64);
            budget.spend(now, cost_us, || METERS).is_some()
        };
        let first_wait = (0..100 * METERS).step_by(5 * 8 * 16).find(waits);
        assert!(first_wait > Some(METERS), "{first_wait:?}");
    }

    #[test]
    fn a_peer_that_asks_without_end_gets_only_so_much_time_and_so_many_bytes() {
        let served_in_a_minute = |reply_bytes, is_busy| {
            let (start, mut served) = (SystemTime::UNIX_EPOCH, 0);
            let (mut budget, mut now) = (Budget::new(Topic::Serving), start);
            while now < start + Duration::from_secs(60) {
                now += budget.spend(now, 5000, || 2_000_000).unwrap_or_default();
                budget.note_reply(now, reply_bytes, is_busy);
                served += 1;
            }
            served
        };
        assert_eq!(served_in_a_minute(0, false), 2100);
        assert!((1000..1100).contains(&served_in_a_minute(1 << 20, false)));
        assert!((110..126).contains(&served_in_a_minute(1 << 20, true)));
    }
}
