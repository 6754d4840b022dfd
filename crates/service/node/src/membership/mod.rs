//! Which committee and roster hold for an interval, and what this worker's place and peers are under them.
//!
//! Two words are used throughout. An interval is *settled* once the worker has read its totals, and so knows whether
//! they adopted a change. A *term* is a run of intervals with the same committee and roster. It is named by its first
//! interval, and has one seat.
//!
//! `reconfiguration` changes it by the committee's decisions, and the `writer` by what [`io`] makes of the operator's files.

pub(crate) mod discounts;
pub mod io;
pub(crate) mod reconfiguration;
pub(crate) mod writer;

pub use discounts::{ByTerm, Discounts};
pub use reconfiguration::{AmendmentSubmitter, Applied, Confirmation, Preparation, SubmitError};
pub use writer::MembershipWriter;

use gridsum_aggregator::{Disowned, Peer, Seat};
use gridsum_protocol::committee::{self, Committee};
use gridsum_protocol::datagram::{Response, Wanted};
use gridsum_protocol::history::{COMING_TERMS_MAX, History};
use gridsum_protocol::keys::{PublicKey, SigningKey};
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Hash, Interval, Slice, UnixMs};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio::sync::watch;

/// In a stall only so many terms after the first unsettled interval's get a seat, since each has every meter's pads.
const COMING_SEATS_MAX: usize = COMING_TERMS_MAX + 1;

/// Who a worker is, in every epoch.
pub struct WorkerIdentity {
    /// The committee of epoch 0, which the worker need not be in.
    pub first: Arc<Committee>,
    /// For a worker that joins later, the committee that it takes over from. Its members are asked for the history
    /// until the worker has caught up with that epoch, but are trusted with nothing.
    pub outgoing: Option<Arc<Committee>>,
    /// Its operator's key.
    pub key: SigningKey,
    /// Its number among its operator's workers.
    pub slice: Slice,
    /// Its seat under the first roster. Other seats come through [`MembershipWriter::take_seat`].
    pub seat: Option<Arc<Seat>>,
}

impl From<Arc<Seat>> for WorkerIdentity {
    fn from(seat: Arc<Seat>) -> Self {
        let (first, key) = (Arc::new(seat.committee.clone()), seat.secrets.signing.clone());
        Self { first, outgoing: None, key, slice: seat.me.slice, seat: Some(seat) }
    }
}

/// The history, and how far it is known to be complete.
#[derive(Clone, Debug)]
pub struct Configuration {
    /// Every adoption before `settled`.
    pub history: Arc<History>,
    /// The first interval whose totals have yet to be looked at.
    pub settled: Interval,
    /// The first interval that may adopt a change which the history lacks. It is later than `settled` only while a quorum has
    /// abstained there.
    pub foreseen: Interval,
    /// The intervals before `foreseen` that have no totals yet, in order.
    pub stuck: Vec<Interval>,
}

impl Configuration {
    /// The first interval whose term gets no seat until more are settled. Its reports wait, as they do beyond the horizon.
    pub fn first_unseated(&self) -> Interval {
        let coming = || {
            self.history
                .terms()
                .rev()
                .take_while(|from| *from > self.settled)
                .filter(|from| !self.has_passed(*from))
        };
        coming().take(coming().count().saturating_sub(COMING_SEATS_MAX)).last().unwrap_or(Interval::MAX)
    }

    /// Whether all of a term has been published beyond a stuck interval.
    fn has_passed(&self, term: Interval) -> bool {
        term > self.settled
            && term < self.history.term_of(self.foreseen)
            && self.stuck.iter().all(|interval| self.history.term_of(*interval) != term)
    }

    /// The first interval whose committee and roster are not yet certain, since a change adopted with unsettled totals
    /// could hold from then.
    pub fn horizon(&self) -> Interval {
        self.foreseen.saturating_add(self.history.committee_chain().trusted().terms().notice_intervals)
    }
}

/// A worker's committees, seats and peers, for reading. Each changes only through its one owner.
#[derive(Clone)]
pub struct Membership {
    key: Arc<SigningKey>,
    link_key: PublicKey,
    slice: Slice,
    /// The first committee's schedule. Openings and closes are the same in every epoch, but cutoffs are not: see
    /// [`Self::cutoff`].
    schedule: Schedule,
    first_fingerprint: Hash,
    outgoing: Option<Arc<Committee>>,
    configuration: watch::Receiver<Configuration>,
    peers: watch::Receiver<Peers>,
    oldest_live: watch::Receiver<Interval>,
    seats: watch::Receiver<BTreeMap<Interval, Arc<Seat>>>,
    approved: watch::Receiver<Vec<Arc<Committee>>>,
    grounds: watch::Receiver<Grounds>,
}

/// What a worker needs, beside an approval, before it signs for a change, and what its register says of the roster.
#[derive(Default)]
pub(crate) struct Grounds {
    /// The changes whose pads it has on disk.
    pub prepared: Vec<Preparation>,
    /// The seats that hold the pads of changes which may come. No round uses them.
    pub coming_seats: Vec<Arc<Seat>>,
    pub confirmation: Option<Confirmation>,
    /// What its operator's register disowns, by district.
    pub discounts: Discounts,
    /// Whether it newly disowns a mass of meters.
    pub is_mass: bool,
    pub awaits_confirmation: bool,
    pub awaits_register: bool,
}

/// The address of each worker that this one talks to.
pub(crate) type Peers = BTreeMap<PublicKey, String>;

/// The writing ends of a [`Membership`]'s channels. Each is handed to the one part that owns it.
pub(crate) struct MembershipSenders {
    /// These two are for `reconfiguration`.
    pub configuration: watch::Sender<Configuration>,
    pub peers: watch::Sender<Peers>,
    /// For the `supervisor`.
    pub oldest_live: OldestLive,
    /// These three are for [`MembershipWriter`].
    pub seats: watch::Sender<BTreeMap<Interval, Arc<Seat>>>,
    pub approved: watch::Sender<Vec<Arc<Committee>>>,
    pub grounds: watch::Sender<Grounds>,
}

/// The writing end of [`Membership::oldest_live`]. The peers depend on that, and change with it in one step.
pub(crate) struct OldestLive {
    interval: watch::Sender<Interval>,
    peers: watch::Sender<Peers>,
}

impl OldestLive {
    pub fn publish(&self, membership: &Membership, oldest: Interval) {
        if oldest != membership.oldest_live() {
            self.peers.send_if_modified(|peers| {
                self.interval.send_replace(oldest);
                membership.refresh(peers)
            });
        }
    }
}

impl Membership {
    pub(crate) fn new(
        WorkerIdentity { first, outgoing, key, slice, .. }: &WorkerIdentity,
    ) -> (Self, MembershipSenders) {
        let history = Arc::new(History::new(first.clone()));
        let configuration =
            watch::Sender::new(Configuration { history, settled: 0, foreseen: 0, stuck: Vec::new() });
        let (peers, interval, seats, approved, grounds) = Default::default();
        let oldest_live = OldestLive { interval, peers: watch::Sender::clone(&peers) };
        let owners = MembershipSenders { configuration, peers, oldest_live, seats, approved, grounds };
        let membership = Self {
            key: Arc::new(key.clone()),
            link_key: key.link_key(*slice).public(),
            slice: *slice,
            schedule: *first.schedule(),
            first_fingerprint: first.fingerprint(),
            outgoing: outgoing.clone(),
            configuration: owners.configuration.subscribe(),
            peers: owners.peers.subscribe(),
            oldest_live: owners.oldest_live.interval.subscribe(),
            seats: owners.seats.subscribe(),
            approved: owners.approved.subscribe(),
            grounds: owners.grounds.subscribe(),
        };
        (membership, owners)
    }

    /// Its operator's key.
    pub(crate) fn key(&self) -> &Arc<SigningKey> {
        &self.key
    }

    /// The fingerprint of the first committee file, which is the same at every worker of every epoch.
    pub(crate) fn first_fingerprint(&self) -> Hash {
        self.first_fingerprint
    }

    /// When operators start to take an interval's reports.
    pub fn opening(&self, interval: Interval) -> UnixMs {
        self.schedule.opening(interval)
    }

    /// The newest interval for which they take reports at `now`, if there is one.
    pub fn last_opened(&self, now: UnixMs) -> Option<Interval> {
        self.schedule.last_opened(now)
    }

    /// The history as this worker knows it.
    pub fn configuration(&self) -> Configuration {
        self.configuration.borrow().clone()
    }

    /// Whether the register disowns a mass of meters, and the operator has yet to say that it is right.
    pub(crate) fn awaits_confirmation(&self) -> bool {
        self.grounds.borrow().awaits_confirmation
    }

    /// Whether the operator has a register, and this worker has no snapshot of it.
    pub(crate) fn awaits_register(&self) -> bool {
        self.grounds.borrow().awaits_register
    }

    /// Whether the register lets an unpublished interval have a round. A lane that names no meter vouches for all.
    /// A mass holds back only rounds that are new.
    pub(crate) fn may_open(&self, interval: Interval, is_new: bool) -> bool {
        let is_held = |grounds: &Grounds| (grounds.is_mass && is_new) || grounds.awaits_register;
        let is_held = is_held(&self.grounds.borrow());
        !is_held && self.disowned(interval).is_some()
    }

    /// Which meters the operator's register disowns in an interval, if its roster has been checked.
    pub(crate) fn disowned(&self, interval: Interval) -> Option<Arc<Disowned>> {
        let history = self.configuration.borrow().history.clone();
        self.grounds.borrow().discounts.of(&history, interval).cloned()
    }

    /// The committee in charge of an interval, as far as this worker knows.
    pub fn committee_at(&self, interval: Interval) -> Arc<Committee> {
        self.configuration.borrow().history.committee_chain().committee_at(interval).clone()
    }

    /// A piece of a handover, for a meter that has only datagrams.
    pub(crate) fn piece(&self, wanted: Wanted) -> Response {
        self.configuration.borrow().history.committee_chain().piece(wanted)
    }

    /// An interval's cutoff, which its own committee sets.
    pub fn cutoff(&self, interval: Interval) -> UnixMs {
        self.configuration.borrow().history.committee_chain().cutoff(interval)
    }

    /// The latest that an interval's cutoff can turn out to be, since a coming committee may be in charge of it. The
    /// worker may have missed the announcement of one that its operator has agreed to.
    pub(crate) fn latest_cutoff(&self, interval: Interval) -> UnixMs {
        let configuration = self.configuration.borrow();
        let chain = configuration.history.committee_chain();
        let announced = chain.successor_at(interval).map(|it| it.schedule().cutoff(interval));
        let approved = self.approved.borrow().iter().map(|it| it.schedule().cutoff(interval)).max();
        let coming = announced.max(approved).filter(|_| interval >= configuration.horizon());
        chain.cutoff(interval).max(coming.unwrap_or(0))
    }

    /// This worker's number among its operator's.
    pub fn slice(&self) -> Slice {
        self.slice
    }

    /// This worker's place in a committee, if it has one.
    pub fn place_in(&self, committee: &Committee) -> Option<Peer> {
        let operator = committee.operator_of(&self.key.public())?;
        (self.slice() < committee.slices()).then_some(Peer { operator, slice: self.slice() })
    }

    /// The seat from which this worker serves an interval, if its terms are certain and the seat is at hand.
    pub fn seat(&self, interval: Interval) -> Option<Arc<Seat>> {
        let configuration = self.configuration();
        let term = (interval < configuration.horizon()).then(|| configuration.history.term_of(interval))?;
        self.seats.borrow().get(&term).cloned()
    }

    /// The oldest seat at hand in an interval's epoch. A meter's tickets are the same in all, unless its keys have changed.
    pub(crate) fn seat_in_epoch_of(&self, interval: Interval) -> Option<Arc<Seat>> {
        let epoch = self.committee_at(interval).terms().epoch;
        self.seats.borrow().values().find(|seat| seat.committee.terms().epoch == epoch).cloned()
    }

    /// Waits until the worker has a seat, and returns the newest.
    pub(crate) async fn any_seat(&self) -> Option<Arc<Seat>> {
        self.seats.clone().wait_for(|seats| !seats.is_empty()).await.ok()?.values().next_back().cloned()
    }

    /// The seat for an interval by the newest terms that are known, and have one.
    pub(crate) fn likely_seat(&self, interval: Interval) -> Option<Arc<Seat>> {
        let (configuration, seats) = (self.configuration(), self.seats.borrow());
        match interval < configuration.first_unseated() {
            true => seats.get(&configuration.history.term_of(interval)).cloned(),
            false => seats.range(..=interval).next_back().map(|(_, seat)| seat.clone()),
        }
    }

    /// Whether that seat is sure to have the terms that hold.
    pub(crate) fn is_certain(&self, interval: Interval) -> bool {
        let configuration = self.configuration.borrow();
        interval < configuration.horizon().min(configuration.first_unseated())
    }

    /// The terms for which this worker needs a seat: those of the live intervals and of the next one, and the first of
    /// any coming epoch, whose pads take long to derive. The set changes when an interval is published, which is when
    /// the worker is least busy.
    ///
    /// A worker that is back from an outage still has its old rounds while it reads the totals of many terms. Of those
    /// that are over it needs only the oldest and the last, and a seat for each would multiply its memory.
    pub fn terms_needed(&self, now: UnixMs) -> BTreeSet<Interval> {
        let configuration = self.configuration();
        let (history, oldest) = (&configuration.history, self.oldest_live());
        let opened = self.last_opened(now).unwrap_or(0).min(configuration.horizon());
        let starts = history.terms().rev();
        let last_over = history.term_of(history.term_of(configuration.settled).saturating_sub(1));
        let live = starts.take_while(|from| *from > oldest && *from >= last_over).filter(|from| {
            *from <= opened.max(configuration.foreseen + 1) && *from < configuration.first_unseated()
        });
        let last_passed = history.term_of(history.term_of(configuration.foreseen).saturating_sub(1));
        let live = live.filter(|from| *from == last_passed || !configuration.has_passed(*from));
        let epochs = history.committee_chain().epochs().map(|(from, _)| from).filter(|from| *from > oldest);
        let terms = live.chain(epochs).chain([history.term_of(oldest)]);
        terms.filter(|term| self.place_in(history.committee_chain().committee_at(*term)).is_some()).collect()
    }

    /// How many adopted epochs, from an interval's on, include this worker though it has no seat for them.
    ///
    /// If that lasts for more than a moment, the worker lacks those epochs' secrets. Someone who has stolen its
    /// operator's identity may have made the keys in its place.
    pub(crate) fn epochs_without_seat(&self, interval: Interval) -> usize {
        let (history, seats) = (self.configuration().history, self.seats.borrow());
        let present = history.committee_chain().committee_at(interval).terms().epoch;
        let mine =
            history.committee_chain().epochs().map(|(_, it)| it).filter(|it| self.place_in(it).is_some());
        let epochs = mine.map(|committee| committee.terms().epoch).filter(|epoch| *epoch >= present);
        epochs.filter(|epoch| seats.values().all(|seat| seat.committee.terms().epoch != *epoch)).count()
    }

    /// Committees yet to be adopted that the operator has agreed to, now and as that changes.
    pub(crate) fn approved(&self) -> watch::Receiver<Vec<Arc<Committee>>> {
        self.approved.clone()
    }

    /// Whether this process has been told yet which those are.
    pub(crate) fn knows_approvals(&self) -> bool {
        self.approved.has_changed().unwrap_or(true)
    }

    /// The changes whose pads this worker has on disk.
    pub(crate) fn prepared(&self) -> Vec<Preparation> {
        self.grounds.borrow().prepared.clone()
    }

    /// Whether something holds for the seat of any change that may come.
    pub(crate) fn any_coming_seat(&self, holds: impl Fn(&Seat) -> bool) -> bool {
        self.grounds.borrow().coming_seats.iter().any(|seat| holds(seat))
    }

    /// The application that the operator has grounds for, if any.
    pub(crate) fn confirmation(&self) -> Option<Confirmation> {
        self.grounds.borrow().confirmation
    }

    /// The first interval that is unsettled, or that still has a round. No earlier interval needs its secrets any more.
    pub fn oldest_live(&self) -> Interval {
        *self.oldest_live.borrow()
    }

    /// The workers to keep links with, as a channel that follows changes. Messages from any other are dropped.
    pub fn peers(&self) -> watch::Receiver<BTreeMap<PublicKey, String>> {
        self.peers.clone()
    }

    /// The public key by which its peers know this worker, in every epoch.
    pub fn link_key(&self) -> PublicKey {
        self.link_key
    }

    /// That of its operator's lead worker, unless it is the lead.
    pub(crate) fn lead_link_key(&self) -> Option<PublicKey> {
        (self.slice > 0).then(|| self.key.link_key(0).public())
    }

    pub(crate) fn is_peer(&self, key: &PublicKey) -> bool {
        self.peers.borrow().contains_key(key)
    }

    pub(crate) fn peer_keys(&self) -> Vec<PublicKey> {
        self.peers.borrow().keys().copied().collect()
    }

    /// The committee that this worker serves in at an interval, or else the next that it will.
    pub(crate) fn current_or_next_committee(&self, interval: Interval) -> Option<(Arc<Committee>, Peer)> {
        self.committees_from(interval).into_iter().find_map(|c| self.place_in(&c).map(|me| (c, me)))
    }

    /// Brings the peers up to date, and says whether they changed. It is called under their channel's lock, so that an
    /// older view never overwrites a newer.
    pub(crate) fn refresh(&self, peers: &mut Peers) -> bool {
        std::mem::replace(peers, self.peers_wanted()) != *peers
    }

    /// The workers that this one should have links with: its neighbours in the present committee and in all later ones.
    ///
    /// Links span epochs so that a newcomer can learn the history from those that it is about to join. A retired worker
    /// keeps them too, as it may be the only one with the totals that its successors start from. Inside an operator they
    /// outlast an epoch by one, since a worker that was dropped erases its secrets only once its lead has given it the
    /// last totals.
    fn peers_wanted(&self) -> Peers {
        let (oldest, mut peers) = (self.oldest_live(), BTreeMap::new());
        let (key, slice) = (self.key.public(), self.slice());
        let history = self.configuration().history;
        let chain = history.committee_chain();
        let (newest, present) = (chain.newest().terms().epoch, chain.committee_at(oldest).terms().epoch);
        let ended = chain.epochs().map(|(_, it)| it.terms()).rfind(|terms| terms.epoch < present);
        let own_before = ended.and_then(|terms| terms.members.iter().find(|member| member.key == key));
        let mut committees = self.committees_from(oldest);
        committees.extend(self.outgoing.clone().filter(|outgoing| outgoing.terms().epoch > newest));
        for member in committees.iter().flat_map(|committee| &committee.terms().members).chain(own_before) {
            for (worker, theirs) in member.workers.iter().zip(0..) {
                if are_neighbours(member.key == key, slice, theirs) {
                    peers.entry(worker.link_key).or_insert_with(|| worker.peer_address.clone());
                }
            }
        }
        peers
    }

    /// The committee of an interval, those adopted or announced after it, and those approved after them.
    fn committees_from(&self, interval: Interval) -> Vec<Arc<Committee>> {
        let history = self.configuration().history;
        let (committee_chain, epoch) =
            (history.committee_chain(), |committee: &Committee| committee.terms().epoch);
        let adopted = committee_chain.epochs().map(|(_, committee)| committee);
        let adopted =
            adopted.filter(|committee| epoch(committee) >= epoch(committee_chain.committee_at(interval)));
        let approved = self.approved.borrow();
        adopted
            .chain(committee_chain.announced().map(|(_, committee)| committee))
            .chain(approved.iter().filter(|next| epoch(next) > epoch(committee_chain.last_fixed())))
            .cloned()
            .collect()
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
