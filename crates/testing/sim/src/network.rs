//! The links between workers, and the agenda on which their messages wait among the datagrams and the faults.

use crate::anchor::Call;
use crate::judge::Judge;
use crate::machine::elapsed_ms;
use crate::meters::Datagram;
use crate::plan::{Cue, Effect, Loss, Plan, Start};
use crate::stock::Stock;
use crate::tcp::Backlog;
use crate::{Rng, log};
use bytes::Bytes;
use commonware_runtime::deterministic::Context;
use gridsum_aggregator::message::{Message, Status};
use gridsum_node::peers::{EngineChannel, Envelope, Transport};
use gridsum_protocol::Interval;
use gridsum_protocol::compact::Form;
use gridsum_protocol::keys::PublicKey;
use gridsum_protocol::lane::{Batch, Body};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::sync::Arc;
use tokio::sync::Notify;

/// Something for the world to do. Faults go by their position in the plan.
pub(crate) enum Event {
    Deliver {
        from: usize,
        to: usize,
        bytes: Bytes,
    },
    /// A datagram reaches a host.
    Request(Datagram),
    /// A response leaves a host for this meter of the fleet, and then reaches it.
    Respond(usize, Bytes),
    Response(usize, Bytes),
    /// A meter of the fleet may have something to send.
    Alarm(usize),
    /// A request reaches an anchor.
    Call(Call),
    Snapshot(usize),
    Strike(usize),
    Heal(usize),
    /// A host's process has ended by itself, and is then started again.
    Exit(usize),
    Restart(usize),
    Review,
}

pub(crate) struct Network {
    pub context: Context,
    pub judge: Arc<Judge>,
    /// By host.
    pub keys: Vec<PublicKey>,
    /// Rings when the agenda has a new first event.
    pub bell: Notify,
    /// The hosts that take connections, by address.
    pub listeners: Mutex<BTreeMap<SocketAddr, (usize, Backlog)>>,
    pub plan: Arc<Plan>,
    state: Mutex<State>,
}

struct State {
    rng: Rng,
    /// By time, and then in the order that they were added.
    agenda: BTreeMap<(u64, u64), Event>,
    added: u64,
    /// For each link, its delay, and when its last message arrives.
    links: Vec<Vec<(u64, u64)>>,
    active: BTreeSet<usize>,
    /// The faults that still wait for their cue.
    uncued: Vec<usize>,
    traffic: u64,
}

impl Network {
    pub fn new(context: Context, plan: Arc<Plan>, stock: &Stock, judge: Arc<Judge>) -> Self {
        let mut rng = Rng::seed_from_u64(!plan.seed);
        let mut links_from =
            |_| plan.hosts.iter().map(|_| (rng.random_range(1..=plan.links.delay_ms), 0)).collect();
        let links = plan.hosts.iter().map(&mut links_from).collect();
        let uncued =
            (0..plan.faults.len()).filter(|&index| matches!(plan.faults[index].start, Start::On { .. }));
        let (agenda, active, uncued) = (BTreeMap::new(), BTreeSet::new(), uncued.collect());
        let workers = plan.hosts.iter().enumerate().filter_map(|(host, peer)| {
            stock.epochs[usize::from(plan.is_newcomer(host))].committee.worker(peer.operator, peer.slice)
        });
        let keys = workers.map(|worker| worker.link_key).collect();
        let state = Mutex::new(State { rng, agenda, added: 0, links, active, uncued, traffic: 0 });
        Self { context, judge, keys, bell: Notify::new(), listeners: Mutex::default(), plan, state }
    }

    pub fn schedule(&self, at_ms: u64, event: Event) {
        let state = &mut *self.state.lock();
        if state.agenda.first_key_value().is_none_or(|((first_ms, _), _)| at_ms < *first_ms) {
            self.bell.notify_one();
        }
        state.added += 1;
        state.agenda.insert((at_ms, state.added), event);
    }

    /// Takes the next event if it is due, and otherwise says when it will be.
    pub fn next(&self, now_ms: u64) -> Result<Event, u64> {
        match self.state.lock().agenda.first_entry() {
            Some(first) if first.key().0 <= now_ms => Ok(first.remove()),
            first => Err(first.map_or(now_ms + 1_000, |first| first.key().0)),
        }
    }

    /// Whether a fault is still to begin or to end, apart from those that have had no cue.
    pub fn has_faults_ahead(&self) -> bool {
        self.state.lock().agenda.values().any(|event| matches!(event, Event::Strike(_) | Event::Heal(_)))
    }

    pub fn set_active(&self, fault: usize, active: bool) {
        let faults = &mut self.state.lock().active;
        if active {
            faults.insert(fault);
        } else {
            faults.remove(&fault);
        }
    }

    /// The faults that are on a host now.
    pub fn effects(&self, host: usize) -> Vec<Effect> {
        let state = self.state.lock();
        let faults = state.active.iter().map(|&index| &self.plan.faults[index]);
        faults.filter(|fault| fault.hosts.contains(host)).map(|fault| fault.effect).collect()
    }

    /// Decided on arrival, so that a cut also takes the messages that are under way.
    pub fn loses(&self, from: usize, to: usize) -> bool {
        self.effects(from).into_iter().any(|effect| {
            matches!(effect, Effect::Lose { to: hosts, percent }
                if hosts.contains(to) && self.state.lock().rng.random_ratio(percent, 100))
        })
    }

    /// A machine without power cannot even close its connections.
    pub fn has_no_power(&self, host: usize) -> bool {
        self.effects(host).iter().any(|effect| matches!(effect, Effect::Kill(loss) if *loss != Loss::Memory))
    }

    /// A hash of every byte that was sent.
    pub fn traffic(&self) -> u64 {
        self.state.lock().traffic
    }

    pub fn send(&self, from: usize, to: &[PublicKey], mut bytes: Bytes) {
        for effect in self.effects(from) {
            bytes = match effect {
                Effect::Dawdle => dawdle(bytes),
                Effect::DenyBoots => reword(bytes, |status| Status { cold: false, ..status }),
                _ => bytes,
            };
        }
        for to in self.tap(from, to, &bytes) {
            self.schedule(self.arrival_ms(from, to), Event::Deliver { from, to, bytes: bytes.clone() });
        }
    }

    /// Shows a message to the judge and to the faults that wait for a cue. Returns the hosts that it is to go to.
    fn tap(&self, from: usize, to: &[PublicKey], bytes: &Bytes) -> Vec<usize> {
        let (plan, now_ms) = (&self.plan, elapsed_ms(&self.context));
        // A twin's workers talk to their own copy's, and every message for a twin goes to both.
        let addressed = |&host: &usize| {
            let sibling = plan.are_siblings(host, from);
            to.contains(&self.keys[host]) && (!sibling || plan.is_second(host) == plan.is_second(from))
        };
        let mut hosts: Vec<_> = (0..plan.hosts.len()).filter(addressed).collect();
        let envelope = Envelope::decode(bytes).ok();
        if let Some(Envelope::Round(interval, _) | Envelope::Engine(interval, ..)) = envelope
            && interval > plan.last_interval_heard
        {
            return Vec::new();
        }
        self.judge.overhear(&self.context, from, &hosts, bytes, envelope.as_ref());
        let kind = envelope.as_ref().and_then(cue).map(|(cue, interval)| {
            self.give_cue(now_ms, from, cue, interval);
            cue
        });
        for effect in self.effects(from) {
            if let Effect::Withhold { to, kind: withheld } = effect
                && kind == Some(withheld)
            {
                hosts.retain(|&host| !to.contains(host));
            }
        }
        log::count("messages", hosts.len() as u64);
        let traffic = &mut self.state.lock().traffic;
        *traffic = foldhash::quality::FixedState::with_seed(*traffic).hash_one((from, bytes));
        hosts
    }

    /// When what is sent now arrives, unless it is lost.
    pub fn arrival_ms(&self, from: usize, to: usize) -> u64 {
        let delay = |effect| match effect {
            Effect::Delay { to: hosts, ms } if hosts.contains(to) => ms,
            _ => 0,
        };
        let (links, slow_ms) = (self.plan.links, self.effects(from).into_iter().map(delay).sum::<u64>());
        let mut state = self.state.lock();
        let sent_ms = elapsed_ms(&self.context) + state.rng.random_range(0..=links.jitter_ms) + slow_ms;
        let (delay_ms, last_ms) = &mut state.links[from][to];
        *last_ms = (sent_ms + *delay_ms).max(if links.reorder { 0 } else { *last_ms });
        *last_ms
    }

    fn give_cue(&self, now_ms: u64, from: usize, given: Cue, during: Interval) {
        let mut uncued = std::mem::take(&mut self.state.lock().uncued);
        uncued.retain(|&index| match self.plan.faults[index].start {
            Start::On { cue, interval, by, after_ms }
                if (cue, interval) == (given, during) && by.contains(from) =>
            {
                self.schedule(now_ms + after_ms, Event::Strike(index));
                false
            }
            _ => true,
        });
        self.state.lock().uncued = uncued;
    }
}

fn cue(envelope: &Envelope) -> Option<(Cue, Interval)> {
    Some(match envelope {
        Envelope::Round(interval, message) => {
            let cue = match message {
                Message::Batches(batches) => step(batches.last()?),
                Message::Run { batches, .. } => match batches.last()? {
                    Form::Whole(batch) => step(batch),
                    Form::Compact(_) => Cue::Pass,
                },
                Message::Compact(_) => Cue::Pass,
                Message::Proposal(_) => Cue::Proposal,
                Message::Sums(..) | Message::Tally(_) => Cue::Sums,
                Message::Endorsed(..) => Cue::Endorsement,
                Message::Status(_) => Cue::Status,
                Message::Reports { .. } => Cue::Reports,
                _ => return None,
            };
            (cue, *interval)
        }
        Envelope::Engine(interval, EngineChannel::Votes, _) => (Cue::Vote, *interval),
        Envelope::Engine(interval, EngineChannel::Certificates, _) => (Cue::Certificate, *interval),
        Envelope::Archive(gridsum_node::peers::ArchiveMessage::Lives(_)) => (Cue::Status, 0),
        Envelope::Archive(_) => (Cue::Archive, 0),
        _ => return None,
    })
}

/// The same message, but if it is a status, one that says that its sender is still checking reports.
pub(crate) fn dawdle(bytes: Bytes) -> Bytes {
    reword(bytes, |status| Status { checking: true, ..status })
}

fn reword(bytes: Bytes, change: impl FnOnce(Status) -> Status) -> Bytes {
    match Envelope::decode(&bytes) {
        Ok(Envelope::Round(interval, Message::Status(status))) => {
            Envelope::Round(interval, Message::Status(change(status))).encode()
        }
        _ => bytes,
    }
}

fn step(batch: &Batch) -> Cue {
    match batch.body {
        Body::Attested { .. }
        | Body::Lost(_)
        | Body::Disowned(_)
        | Body::Annexed(..)
        | Body::Afar(_)
        | Body::Booted
        | Body::Named(_) => Cue::Pass,
        Body::End => Cue::End,
        Body::Seal(_) => Cue::Seal,
    }
}

/// One host's way onto the network.
pub(crate) struct Port {
    pub network: Arc<Network>,
    pub host: usize,
    /// The node's own links, if the run has them.
    pub links: Option<Arc<dyn Transport>>,
}

impl Transport for Port {
    fn send(&self, to: &[PublicKey], bytes: Bytes, urgent: bool) {
        let Some(links) = &self.links else { return self.network.send(self.host, to, bytes) };
        let hosts = self.network.tap(self.host, to, &bytes);
        links.send(&Vec::from_iter(hosts.into_iter().map(|host| self.network.keys[host])), bytes, urgent);
    }

    fn note_junk(&self, peer: &PublicKey, bytes: usize) {
        self.links.iter().for_each(|links| links.note_junk(peer, bytes));
    }

    fn has_hung_up(&self, peer: &PublicKey) -> bool {
        let Some(links) = &self.links else {
            let network = &self.network;
            let mut hosts = (0..network.keys.len()).filter(|&host| network.keys[host] == *peer);
            return hosts.all(|host| network.effects(host).contains(&Effect::Kill(Loss::Memory)));
        };
        links.has_hung_up(peer)
    }
}
