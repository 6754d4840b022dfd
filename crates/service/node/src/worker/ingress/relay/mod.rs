//! Relaying: a meter sends its report to one operator, which passes it on to the rest and brings back the receipt.
//!
//! The socket's reader has already admitted the report. So everything here can be lost without losing a reading, since
//! peers fetch any report that they were not sent.
//!
//! `gathering` sorts meters' requests into groups. Each `group` is sent to every operator, which signs it as a whole. A
//! *forward* is one message with several groups, and a `window` limits the forwards in flight to each peer. `receiving`
//! and `answering` are the peer's side, and a relay asks its own worker through them too. `marks` bounds the work that
//! one meter or one relay can cause.

mod answering;
mod gathering;
mod group;
mod marks;
mod receiving;
mod window;

pub(super) use gathering::GroupingKey;
pub(crate) use marks::RelayMarks;

use super::Ingress;
use super::responder::{FOLLOW_UP, Question};
use crate::Runtime;
use crate::net::Envelope;
use crate::net::relay::{FORWARD_GROUPS_MAX, Forward, GroupSignature, RelayMessage, SIGNATURES_MAX};
use answering::{Answers, OpenForwards};
use bytes::Bytes;
use gathering::{GATHER_MS, Gathering};
use gridsum_protocol::datagram::{HOLD_MS, relay_group_reports};
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::lane::Slot;
use gridsum_protocol::ticket::{ShortTicket, ShortTickets};
use gridsum_protocol::{Interval, Operator};
use group::RelayedGroup;
use receiving::AdmittedForward;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;
use window::Window;

/// How often forwards, verdicts and receipts go out.
const PERIOD_MS: u64 = 20;
/// How often the groups are checked for expiry.
const SWEEP_MS: u64 = 500;
/// After the cutoff, a group that is older than this is no longer forwarded. A peer that has been away needs its time
/// to catch up with the totals, and would otherwise get half a minute of the whole fleet's questions. Those meters will
/// ask again.
const STALE_MS: u64 = 5_000;
/// A forward stops growing at this size, so that a vote behind it in a slow stream does not wait long.
const FORWARD_BYTES: usize = 40 << 10;
/// The most forwards that one peer is sent in a period. A link drops messages beyond 4,000 a second.
const FORWARDS_PER_PERIOD_MAX: usize = 16;
/// Beyond this many open requests, some 200 MB, the oldest are given up early. Their meters have gone on to other
/// relays, whereas the newest must get their notices, or they would ask again all the sooner. Their reports are still
/// forwarded, since the roster bounds those.
const REQUESTS_MAX: usize = 1 << 20;
/// The length of each of the relay's two queues. That is a second of batches from each of a few sockets, and as many
/// messages from peers.
const QUEUE_MAX: usize = 4096;

/// A worker's relay, which all its sockets share. `A` is an address.
pub struct Relay<E: Runtime, A> {
    ingress: Arc<Ingress<E>>,
    to_self: mpsc::Sender<Vec<RelayRequest<A>>>,
    from_meters: mpsc::Receiver<Vec<RelayRequest<A>>>,
    from_peers: mpsc::Receiver<FromPeer<E>>,
    gathering: Gathering<A>,
    /// By serial number, and so in order of age.
    groups: BTreeMap<u64, RelayedGroup<A>>,
    next_serial: u64,
    /// The serial number of the first group whose meters have not yet been sent a notice.
    next_notice: u64,
    /// How many requests are being gathered or are in a group.
    requests: usize,
    windows: BTreeMap<PublicKey, Window>,
    answering: OpenForwards<E>,
    responses: Vec<(A, Vec<u8>)>,
}

/// One meter's request, whose credential has been checked.
pub(super) struct RelayRequest<A> {
    pub interval: Interval,
    pub kind: GroupingKey,
    pub question: Question<A>,
    pub tickets: ShortTickets,
    /// The short ticket with which the relay asks its own worker.
    pub own_ticket: ShortTicket,
    /// The report and its meter's slot, if this worker is the first to have it.
    pub report: Option<(Slot, Bytes)>,
}

/// A peer's message, once it has been checked.
pub(super) enum FromPeer<E> {
    /// A peer's forward with this number has been admitted. The last field is present if the peer wants verdicts on any
    /// of its groups.
    Forward(PublicKey, u64, Option<AdmittedForward<E>>),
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
        Self {
            ingress,
            to_self,
            from_meters,
            from_peers,
            gathering: Gathering::new(),
            groups: BTreeMap::new(),
            next_serial: 0,
            next_notice: 0,
            requests: 0,
            windows: BTreeMap::new(),
            answering: OpenForwards::new(),
            responses: Vec::new(),
        }
    }

    /// What a socket's intake needs: the worker's ingress, and the queue on which to send this relay requests.
    pub(super) fn handles(&self) -> (Arc<Ingress<E>>, mpsc::Sender<Vec<RelayRequest<A>>>) {
        (self.ingress.clone(), self.to_self.clone())
    }

    /// Runs the relay for ever. Once in each period it calls `send` with the datagrams that are ready for meters.
    pub async fn run(mut self, mut send: impl FnMut(Vec<(A, Vec<u8>)>)) {
        let mut last_ms = self.now_ms();
        loop {
            if self.is_idle() {
                tokio::select! {
                    biased;
                    Some(requests) = self.from_meters.recv() => self.gather(requests),
                    Some(news) = self.from_peers.recv() => self.receive(news),
                }
            }
            self.ingress.services.context.sleep(Duration::from_millis(PERIOD_MS)).await;
            let now_ms = self.now_ms();
            self.turn(last_ms, now_ms);
            last_ms = now_ms;
            send(std::mem::take(&mut self.responses));
        }
    }

    /// Does one period's work.
    fn turn(&mut self, last_ms: u64, now_ms: u64) {
        for _ in 0..self.from_meters.len() {
            if let Ok(requests) = self.from_meters.try_recv() {
                self.gather(requests);
            }
        }
        for _ in 0..self.from_peers.len() {
            if let Ok(news) = self.from_peers.try_recv() {
                self.receive(news);
            }
        }
        self.form_groups(now_ms);
        for peer in Vec::from_iter(self.windows.keys().copied()) {
            self.forward(peer, now_ms.saturating_sub(last_ms), now_ms);
        }
        self.send_verdicts(now_ms);
        self.send_notices(now_ms);
        if now_ms / SWEEP_MS != last_ms / SWEEP_MS {
            self.sweep(now_ms);
        }
    }

    fn gather(&mut self, requests: Vec<RelayRequest<A>>) {
        self.requests += requests.len();
        requests.into_iter().for_each(|request| self.gathering.add(request));
    }

    fn receive(&mut self, news: FromPeer<E>) {
        let now_ms = self.now_ms();
        match news {
            // Receipt is confirmed here and not on arrival, so that all of one period's messages to a peer share a
            // write.
            FromPeer::Forward(relay, number, asked) => {
                self.ingress.services.outbox.send([relay], &Envelope::Relay(RelayMessage::Received(number)));
                if let Some(asked) = asked {
                    self.answering.add(relay, asked, now_ms);
                }
            }
            FromPeer::Received(peer, number) => {
                let serials = self.windows.get_mut(&peer).map(|window| window.note_received(number, now_ms));
                serials.into_iter().flatten().for_each(|serial| self.note_received(serial, peer));
            }
            FromPeer::Verdicts(verdicts) => {
                verdicts.iter().for_each(|(operator, signed)| self.take_verdict(*operator, signed))
            }
        }
    }

    /// Makes groups of the meters that fill one or have waited long enough, and asks this worker about them.
    fn form_groups(&mut self, now_ms: u64) {
        let size = |interval| relay_group_reports(self.ingress.membership.committee_at(interval).threshold());
        for (interval, requests) in self.gathering.take_due(now_ms, size) {
            let (committee, first) = (self.ingress.membership.committee_at(interval), self.next_serial);
            let (own_key, slice) = (self.ingress.membership.link_key(), self.ingress.membership.slice());
            let Ok(me) = self.ingress.counterpart(&committee, own_key) else {
                self.requests -= requests.len();
                continue;
            };
            let mut requests = requests.into_iter();
            while requests.len() > 0 {
                let group = RelayedGroup::new(
                    committee.clone(),
                    me,
                    interval,
                    requests.by_ref().take(relay_group_reports(committee.threshold())),
                    now_ms,
                );
                self.groups.insert(self.next_serial, group);
                self.next_serial += 1;
            }
            for operator in committee.threshold().operators() {
                match committee.worker(operator, slice).map(|worker| worker.link_key) {
                    Some(key) if key == own_key => self.ask_self(operator, key, interval, first),
                    Some(key) => self.windows.entry(key).or_default().unsent.extend(first..self.next_serial),
                    None => {}
                }
            }
        }
    }

    /// Asks this worker for its verdicts on the groups from `first` on.
    fn ask_self(&mut self, me: Operator, key: PublicKey, interval: Interval, first: u64) {
        let groups: Vec<_> = (self.groups.range_mut(first..))
            .map(|(serial, group)| {
                group.unreceived.remove(me);
                group.forward(*serial, me, None)
            })
            .collect();
        for groups in groups.chunks(FORWARD_GROUPS_MAX) {
            if let Ok(Some(asked)) =
                self.ingress.take_forward(me, Forward { number: 0, interval, groups: groups.into() })
            {
                self.answering.add(key, asked, self.now_ms());
            }
        }
    }

    /// Sends a peer as many of its groups as its window has room for.
    fn forward(&mut self, peer: PublicKey, passed_ms: u64, now_ms: u64) {
        let Some(window) = self.windows.get_mut(&peer) else { return };
        window.tick(passed_ms, now_ms);
        for _ in 0..FORWARDS_PER_PERIOD_MAX {
            let is_needless = |serial: &mut u64| self.groups.get(serial).is_none_or(|group| group.is_stale);
            while window.unsent.pop_front_if(is_needless).is_some() {}
            let next = window
                .unsent
                .front()
                .and_then(|serial| self.groups.get(serial))
                .filter(|_| window.has_room());
            let Some(RelayedGroup { committee, interval, .. }) = next else { return };
            let Ok(to) = self.ingress.counterpart(committee, peer) else { return window.unsent.clear() };
            let round = self.ingress.rounds.get(*interval);
            let marks = round.as_ref().map(|round| &round.admission.relayed);
            let (mut serials, mut groups, mut bytes) = (Vec::new(), Vec::new(), 0);
            let fits =
                |serial: &mut u64| self.groups.get(serial).is_none_or(|group| group.interval == *interval);
            while bytes < FORWARD_BYTES
                && groups.len() < FORWARD_GROUPS_MAX
                && let Some(serial) = window.unsent.pop_front_if(fits)
            {
                let Some(group) = self.groups.get(&serial).map(|it| it.forward(serial, to, marks)) else {
                    continue;
                };
                bytes += borsh::object_length(&group).unwrap_or(0);
                serials.push(serial);
                groups.push(group);
            }
            let forward =
                Forward { number: window.send(serials, bytes, now_ms), interval: *interval, groups };
            self.ingress.services.outbox.send([peer], &Envelope::Relay(RelayMessage::Forward(forward)));
        }
    }

    fn note_received(&mut self, serial: u64, peer: PublicKey) {
        let Some(group) = self.groups.get_mut(&serial) else { return };
        if let Ok(operator) = self.ingress.counterpart(&group.committee, peer) {
            group.unreceived.remove(operator);
        }
        if group.unreceived.is_empty() {
            group.drop_reports();
        }
    }

    fn send_verdicts(&mut self, now_ms: u64) {
        let own_key = self.ingress.membership.link_key();
        for (relay, Answers { signatures, forged }) in self.answering.sign(now_ms, SIGNATURES_MAX) {
            if relay != own_key {
                let messages = signatures.chunks(SIGNATURES_MAX).map(|it| RelayMessage::Verdicts(it.into()));
                messages.for_each(|message| {
                    self.ingress.services.outbox.send([relay], &Envelope::Relay(message))
                });
                continue;
            }
            for (serial, members) in forged {
                if let Some(group) = self.groups.get_mut(&serial) {
                    group.refuse_forged(members, &mut self.responses);
                }
            }
            for signed in signatures {
                let group = self.groups.get(&signed.serial);
                if let Some(me) = group.and_then(|it| self.ingress.counterpart(&it.committee, own_key).ok()) {
                    self.take_verdict(me, &signed);
                }
            }
        }
    }

    fn take_verdict(&mut self, operator: Operator, signed: &GroupSignature) {
        if let Some(group) = self.groups.get_mut(&signed.serial) {
            group.take_verdict(operator, signed, &mut self.responses);
        }
    }

    /// Answers the meters whose receipts are not ready within the time that a request may be held.
    fn send_notices(&mut self, now_ms: u64) {
        let is_due = |group: &RelayedGroup<A>| {
            now_ms.saturating_sub(group.since_ms) + GATHER_MS + 2 * PERIOD_MS >= HOLD_MS
        };
        for (serial, group) in
            self.groups.range_mut(self.next_notice..).take_while(|(_, group)| is_due(group))
        {
            let backlog_ms =
                self.ingress.rounds.get(group.interval).map_or(0, |round| round.admission.backlog_ms());
            group.send_notices(backlog_ms, &mut self.responses);
            self.next_notice = serial + 1;
        }
    }

    /// Gives up on old requests, and removes the groups that are finished.
    ///
    /// It also stops forwarding reports once the cutoff has passed. Peers then fetch all that they lack at full speed,
    /// so they would get each report twice.
    fn sweep(&mut self, now_ms: u64) {
        let time_of_day = self.ingress.services.now();
        self.groups.retain(|serial, group| {
            let is_in_the_way = self.requests > REQUESTS_MAX && *serial < self.next_notice;
            if is_in_the_way || now_ms.saturating_sub(group.since_ms) >= FOLLOW_UP.as_millis() as u64 {
                group.give_up(&mut self.responses);
            }
            if time_of_day > group.committee.schedule().cutoff(group.interval) {
                group.drop_reports();
                group.is_stale = now_ms.saturating_sub(group.since_ms) >= STALE_MS;
            }
            let is_finished = group.is_finished();
            self.requests -= if is_finished { group.len() } else { 0 };
            !is_finished
        });
        if self.groups.is_empty() {
            self.windows.retain(|_, window| !window.is_idle());
        }
    }

    fn is_idle(&self) -> bool {
        self.requests == 0 && self.windows.is_empty() && self.answering.is_idle()
    }

    fn now_ms(&self) -> u64 {
        self.ingress.services.monotonic_ms()
    }
}
