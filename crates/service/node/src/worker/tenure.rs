//! Which committee and roster hold for an interval, and what that makes of this worker.

use super::Worker;
use crate::Runtime;
use gridsum_aggregator::{Peer, Seat};
use gridsum_protocol::committee::{self, Committee};
use gridsum_protocol::datagram::{Response, Wanted};
use gridsum_protocol::history::History;
use gridsum_protocol::keys::{PublicKey, SigningKey};
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Hash, Interval, Slice, UnixMs};
use parking_lot::RwLock;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use tokio::sync::watch;

/// Who a worker is, in every epoch.
pub struct Post {
    /// The committee of epoch 0, which the worker need not be in.
    pub first: Arc<Committee>,
    /// Its operator's key.
    pub key: SigningKey,
    /// Its number among its operator's workers.
    pub slice: Slice,
    /// Its seat under the first roster. Other seats come through [`Worker::take_seat`].
    pub seat: Option<Arc<Seat>>,
}

impl From<Arc<Seat>> for Post {
    fn from(seat: Arc<Seat>) -> Self {
        let (first, key) = (Arc::new(seat.committee.clone()), seat.secrets.signing.clone());
        Self { first, key, slice: seat.me.slice, seat: Some(seat) }
    }
}

/// The history, and how far it is known to be complete.
#[derive(Clone, Debug)]
pub struct Standing {
    /// Every adoption before `settled`.
    pub history: Arc<History>,
    /// The first interval whose totals have yet to be looked at.
    pub settled: Interval,
}

impl Standing {
    /// The first interval whose terms an unseen decision could still change.
    pub fn horizon(&self) -> Interval {
        self.settled.saturating_add(self.history.charter().trusted().terms().notice_intervals)
    }
}

/// The part of a worker that amendments change.
pub(super) struct Tenure {
    pub key: Arc<SigningKey>,
    pub slice: Slice,
    /// The first committee's. Only its closes hold in every epoch: see [`Worker::cutoff`].
    schedule: Schedule,
    /// The fingerprint of the first committee file, which is the same at every worker of every epoch.
    pub first: Hash,
    pub standing: RwLock<Standing>,
    /// The first interval that is unsettled, or that still has a round.
    pub oldest_live: AtomicU64,
    /// Committees yet to be adopted that the operator has agreed to.
    pub approved: RwLock<Vec<Arc<Committee>>>,
    /// By term.
    seats: RwLock<BTreeMap<Interval, Arc<Seat>>>,
    /// The address of each worker that this one talks to.
    peers: watch::Sender<BTreeMap<PublicKey, String>>,
}

impl Tenure {
    pub fn new(Post { first, key, slice, seat }: Post) -> Self {
        Self {
            key: Arc::new(key),
            slice,
            schedule: *first.schedule(),
            first: first.fingerprint(),
            standing: RwLock::new(Standing { history: Arc::new(History::new(first)), settled: 0 }),
            oldest_live: AtomicU64::new(0),
            approved: RwLock::default(),
            seats: RwLock::new(seat.map(|seat| (0, seat)).into_iter().collect()),
            peers: watch::Sender::default(),
        }
    }

    /// When operators start to take an interval's reports.
    pub fn opening(&self, interval: Interval) -> UnixMs {
        self.schedule.opening(interval)
    }

    /// The newest interval for which they take reports at `now`, if there is one.
    pub fn last_opened(&self, now: UnixMs) -> Option<Interval> {
        self.schedule.last_opened(now)
    }
}

impl<E: Runtime> Worker<E> {
    /// The history as this worker knows it.
    pub fn standing(&self) -> Standing {
        self.tenure.standing.read().clone()
    }

    /// The committee in charge of an interval, as far as this worker knows.
    pub fn committee_at(&self, interval: Interval) -> Arc<Committee> {
        self.tenure.standing.read().history.charter().committee_at(interval).clone()
    }

    /// A piece of a handover, for a meter that has only datagrams.
    pub(crate) fn piece(&self, wanted: Wanted) -> Response {
        self.tenure.standing.read().history.charter().piece(wanted)
    }

    /// An interval's cutoff, which its own committee sets.
    pub fn cutoff(&self, interval: Interval) -> UnixMs {
        self.tenure.standing.read().history.charter().cutoff(interval)
    }

    /// This worker's number among its operator's.
    pub fn slice(&self) -> Slice {
        self.tenure.slice
    }

    /// This worker's place in a committee, if it has one.
    pub fn place_in(&self, committee: &Committee) -> Option<Peer> {
        let operator = committee.operator_of(&self.tenure.key.public())?;
        (self.slice() < committee.slices()).then_some(Peer { operator, slice: self.slice() })
    }

    /// The seat from which this worker serves an interval, if its terms are certain and the seat is at hand.
    pub fn seat(&self, interval: Interval) -> Option<Arc<Seat>> {
        let standing = self.standing();
        let term = (interval < standing.horizon()).then(|| standing.history.term_of(interval))?;
        self.tenure.seats.read().get(&term).cloned()
    }

    /// The terms that need a seat: those of live intervals, of the next one, and the first of a coming epoch,
    /// whose pads take long to derive. The set changes when an interval is published, so in the lull.
    pub fn terms_needed(&self) -> BTreeSet<Interval> {
        let standing = self.standing();
        let (history, oldest) = (&standing.history, self.oldest_live());
        let opened = self.tenure.last_opened(self.now()).unwrap_or(0).min(standing.horizon());
        let starts = history.adoptions().iter().rev().map(|adoption| history.holds_from(adoption));
        let live =
            starts.take_while(|from| *from > oldest).filter(|from| *from <= opened.max(standing.settled + 1));
        let epochs = history.charter().epochs().map(|(from, _)| from).filter(|from| *from > oldest);
        let terms = live.chain(epochs).chain([history.term_of(oldest)]);
        terms.filter(|term| self.place_in(history.charter().committee_at(*term)).is_some()).collect()
    }

    /// Supplies the seat for a term.
    pub fn take_seat(&self, term: Interval, seat: Arc<Seat>) {
        self.outbox.tap.attach(term, &seat, self.outbox.transport.clone());
        self.tenure.seats.write().insert(term, seat);
    }

    /// Lets go of the seat for a term.
    pub fn leave_seat(&self, term: Interval) {
        self.tenure.seats.write().remove(&term);
    }

    /// Says which coming committees this worker may vote for. The utility's signature is not enough: whoever
    /// stole its key could otherwise hand every later reading to a committee of its own.
    pub fn approve(&self, committees: Vec<Arc<Committee>>) {
        *self.tenure.approved.write() = committees;
        self.relink();
    }

    /// No interval before this one needs a secret any more.
    pub fn oldest_live(&self) -> Interval {
        self.tenure.oldest_live.load(Ordering::Relaxed)
    }

    /// The workers to keep links with, now and as that changes. No other is heard.
    pub fn peers(&self) -> watch::Receiver<BTreeMap<PublicKey, String>> {
        self.tenure.peers.subscribe()
    }

    pub(super) fn is_peer(&self, key: &PublicKey) -> bool {
        self.tenure.peers.borrow().contains_key(key)
    }

    pub(super) fn peer_keys(&self) -> Vec<PublicKey> {
        self.tenure.peers.borrow().keys().copied().collect()
    }

    /// The committee that this worker serves in at an interval, or else the next that it will.
    pub(super) fn engagement(&self, interval: Interval) -> Option<(Arc<Committee>, Peer)> {
        self.committees_from(interval).into_iter().find_map(|c| self.place_in(&c).map(|me| (c, me)))
    }

    /// Links span epochs, so that a newcomer can learn the history from those it is about to join. A
    /// retired worker keeps them too, as it may be the only one with the totals that its successors start from.
    pub(super) fn relink(&self) {
        let (oldest, mut peers) = (self.oldest_live(), BTreeMap::new());
        let (key, slice) = (self.tenure.key.public(), self.slice());
        let committees = self.committees_from(oldest);
        for member in committees.iter().flat_map(|committee| &committee.terms().members) {
            for (worker, theirs) in member.workers.iter().zip(0..) {
                if are_neighbours(member.key == key, slice, theirs) {
                    peers.entry(worker.link_key).or_insert_with(|| worker.peer_address.clone());
                }
            }
        }
        self.contacts.lock().retain(|key, _| peers.contains_key(key));
        self.tenure.peers.send_if_modified(|old| std::mem::replace(old, peers) != *old);
    }

    /// The committee of an interval, those adopted after it, and those approved after them.
    fn committees_from(&self, interval: Interval) -> Vec<Arc<Committee>> {
        let history = self.standing().history;
        let (charter, epoch) = (history.charter(), |committee: &Committee| committee.terms().epoch);
        let adopted = charter.epochs().map(|(_, committee)| committee);
        let adopted = adopted.filter(|committee| epoch(committee) >= epoch(charter.committee_at(interval)));
        let approved = self.tenure.approved.read();
        adopted.chain(approved.iter().filter(|next| epoch(next) > epoch(charter.newest()))).cloned().collect()
    }
}

/// The workers of a committee that `me` talks to.
pub fn neighbours(committee: &Committee, me: Peer) -> impl Iterator<Item = (Peer, &committee::Worker)> {
    let members = committee.threshold().operators().zip(&committee.terms().members);
    let workers = members.flat_map(|(operator, member)| {
        member.workers.iter().zip(0..).map(move |(worker, slice)| (Peer { operator, slice }, worker))
    });
    workers.filter(move |(peer, _)| are_neighbours(peer.operator == me.operator, me.slice, peer.slice))
}

/// A worker talks to its counterparts at other operators, and inside an operator the lead talks to the others.
fn are_neighbours(same_operator: bool, one: Slice, other: Slice) -> bool {
    if same_operator { (one == 0) != (other == 0) } else { one == other }
}
