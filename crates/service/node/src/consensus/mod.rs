//! Agreement: one short-lived instance of Commonware's Simplex for each interval.
//!
//! The instance starts when there is something to decide and stops once that is decided, so it never idles
//! and its timeouts can be short. Its first block names a proposal, and every later block must repeat its
//! parent's. All finalized blocks lie on one chain, so any one finalization proves the decision by itself.
//!
//! While it runs, the engine pings its peers. `timeouts` says from their echoes how long a view should last, and
//! `clock` slows Simplex's time to match. It skips the wait for a leader that has hung up, or is a proven cheat.

mod application;
mod channels;
mod clock;
mod disk_pace;
mod sections;
mod timeouts;
pub(crate) mod votes;

pub(crate) use disk_pace::DiskPace;
pub use votes::id as vote_id;

use crate::peers::keys::{link_key, private_key, public_key};
use crate::peers::{DropReason, EngineChannel, Envelope, Outbox};
use crate::round::gate::Gate;
use crate::storage::{RoundFolder, StoreError};
use crate::{Participation, Runtime};
use application::{Examination, Signal, SimplexHooks};
use bytes::Bytes;
use channels::{ChannelSender, NeverBlock, Outlet};
use clock::ManualClock;
use commonware_codec::{Decode, Encode};
use commonware_consensus::Viewable;
use commonware_consensus::simplex::elector::{self, Elector, RoundRobin};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{Certificate, Finalization};
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipBudget, SkipPolicy};
use commonware_consensus::types::{Epoch, Round, View, ViewDelta};
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::ed25519;
use commonware_cryptography::sha256::{Digest, Sha256};
use commonware_parallel::Sequential;
use commonware_runtime::Handle;
use commonware_utils::ordered::Set;
use commonware_utils::{NZDuration, NZUsize};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture};
use gridsum_aggregator::{Decision, Event, Seat};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::{PublicKey, SigningKey};
use gridsum_protocol::lane::Scope;
use gridsum_protocol::{Hash, ProposalDigest, wire};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::discriminant;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use timeouts::{Timeouts, VIEW_TIMEOUT};
use tokio::sync::{mpsc, oneshot, watch};

/// How long a view waits for its leader's proposal on ordinary links, which is what a silent leader costs. A leader that
/// proposes and then stalls costs a whole `VIEW_TIMEOUT`.
pub const LEADER_TIMEOUT: Duration = Duration::from_millis(500);
/// How often Simplex's clock is moved.
const TICK: Duration = Duration::from_millis(25);
/// The most time that one tick counts for. A process that was paused has not been waiting for its peers, so the pause
/// must not time a view out.
const TICK_MAX: Duration = Duration::from_millis(250);
const PING_PERIOD: Duration = Duration::from_millis(200);
/// How many echoes are held back for one peer: more than it can have pinged for meanwhile.
const ECHOES_MAX: usize = 64;
/// How many certificates are kept for peers that return. Simplex fetches any older ones that they need.
const CERTIFICATES_KEPT: usize = 64;
/// How many of a peer's messages are kept for an instance that has not started yet.
const EARLY_MESSAGES_MAX: usize = 32;

type Leaders = RoundRobin<Sha256>;

/// What the round, and peers, tell an interval's engine.
#[derive(Debug)]
pub(crate) enum EngineCommand {
    Start,
    /// Send no votes, and take none from this peer. `None` ends that.
    Second(Option<PublicKey>),
    Propose(ProposalDigest),
    Approve(ProposalDigest),
    RefuseLeader(PublicKey),
    CheckCertificate(Bytes),
    Stop,
    Message(PublicKey, EngineChannel, Bytes),
}

/// Runs the instance for one interval, on behalf of its round.
pub(crate) struct ConsensusEngine<E> {
    context: E,
    scope: Scope,
    scheme: Scheme,
    participants: Set<ed25519::PublicKey>,
    me: PublicKey,
    outbox: Outbox,
    outlet: Outlet,
    participation: Participation,
    instance: Option<Instance>,
    /// How long the instance had run at the last tick, and when that was by the runtime's clock.
    uptime: Duration,
    last_tick: Option<SystemTime>,
    next_ping: Duration,
    timeouts: Timeouts,
    clock: ManualClock,
    last_failed_view: u64,
    /// The last view that has ended, or whose leader has been skipped.
    last_spent_view: u64,
    /// The certificates that ended the last views, newest first, each with the uptime at which it came.
    ended: VecDeque<(Duration, Bytes)>,
    early: BTreeMap<PublicKey, VecDeque<(EngineChannel, Bytes)>>,
    /// Echoes that are held back, each with the uptime at which its ping came.
    echoes: VecDeque<(Duration, PublicKey, Bytes)>,
    proposing: Option<oneshot::Sender<Digest>>,
    examining: Option<Examination>,
    refused_leaders: BTreeSet<PublicKey>,
    /// While there is such a peer, its votes are dropped, and this worker's are not sent.
    seconding_without: watch::Sender<Option<PublicKey>>,
}

struct Instance {
    task: Handle<()>,
    channels: [mpsc::Sender<(ed25519::PublicKey, Bytes)>; 3],
    signals: mpsc::Receiver<Signal>,
}

/// The instance stopped by itself, which it does when it cannot use its journal.
///
/// Any write may be the first to find a disk full, so all of them tell the operator the same.
#[derive(Debug, thiserror::Error)]
#[error("the engine stopped: {}", StoreError::Failed("the record of votes".into()))]
pub(crate) struct Stopped;

impl<E: Runtime> ConsensusEngine<E> {
    pub fn new(
        context: E,
        seat: &Seat,
        scope: Scope,
        outbox: Outbox,
        (participation, gate): (Participation, Option<Arc<Gate>>),
    ) -> Self {
        let scheme = voting_scheme(&seat.committee, &scope, &seat.secrets.signing)
            .expect("a seat's link key is in its committee file");
        let participants = scheme.participants().clone();
        let (me, early) = (seat.secrets.signing.link_key(scope.slice).public(), BTreeMap::new());
        let peers = participants.iter().map(link_key).filter(|key| *key != me);
        let timeouts = Timeouts::new(seat.committee.threshold().faults(), peers);
        Self {
            context,
            scope,
            scheme,
            participants,
            me,
            outlet: Outlet { outbox: outbox.clone(), gate, interval: scope.interval },
            outbox,
            participation,
            instance: None,
            uptime: Duration::ZERO,
            last_tick: None,
            next_ping: Duration::ZERO,
            timeouts,
            clock: ManualClock::new(),
            last_failed_view: 0,
            last_spent_view: 0,
            ended: VecDeque::new(),
            early,
            echoes: VecDeque::new(),
            proposing: None,
            examining: None,
            refused_leaders: BTreeSet::new(),
            seconding_without: watch::Sender::default(),
        }
    }

    /// Carries out commands, and passes the instance's questions to the round, until it is told to stop.
    pub async fn run(
        mut self,
        mut commands: mpsc::Receiver<EngineCommand>,
        round: mpsc::Sender<Event>,
    ) -> Result<(), Stopped> {
        // The round may be waiting for its writer, and the writer for this task. To avoid a deadlock this task never
        // waits for the round, and keeps events here until the round's queue has room.
        let mut unsent = VecDeque::new();
        let mut tick = Box::pin(self.context.sleep(Duration::ZERO));
        let (mut prepared, mut pause) = (0, Box::pin(self.context.sleep(sections::pause(false))));
        // Simplex counts its own vote before it is anchored. So a decision waits until the votes before it are.
        let mut decision: Option<BoxFuture<Event>> = None;
        loop {
            let event = tokio::select! {
                biased;
                Ok(room) = round.reserve(), if !unsent.is_empty() => {
                    if let Some(event) = unsent.pop_front() {
                        room.send(event);
                    }
                    None
                }
                Some(decided) = OptionFuture::from(decision.as_mut()) => {
                    decision = None;
                    replace_moot(&mut unsent, decided);
                    None
                }
                () = &mut tick, if self.instance.is_some() => {
                    tick.set(self.context.sleep(TICK));
                    self.tick();
                    None
                }
                signal = next_signal(&mut self.instance) => self.react(signal?),
                command = commands.recv() => match command {
                    None | Some(EngineCommand::Stop) => break,
                    Some(command) => self.obey(command),
                },
                // The instance cannot start meanwhile, and so never finds a section open.
                () = &mut pause, if self.instance.is_none() && prepared < sections::SECTIONS => {
                    prepared += 1;
                    sections::prepare(&self.context, self.scope.interval, prepared).await;
                    pause.set(self.context.sleep(sections::pause(!self.outbox.disk.view_timeout().is_zero())));
                    None
                }
            };
            match (event, self.outlet.gate.clone()) {
                (Some(decided @ Event::Decided(_)), Some(gate)) => {
                    let mark = gate.last_vote();
                    decision
                        .get_or_insert(Box::pin(async move { gate.passed(mark).map(|()| decided).await }));
                }
                (Some(event), _) => replace_moot(&mut unsent, event),
                (None, _) => {}
            }
        }
        self.stop().await;
        Ok(())
    }

    /// Advances Simplex's clock, and pings the peers when that is due. The clock runs slow by just enough that
    /// Simplex's fixed timeout for a view lasts as long as [`Timeouts`] says that it should.
    fn tick(&mut self) {
        let now = self.context.current();
        let passed = self.last_tick.replace(now).and_then(|last| now.duration_since(last).ok());
        let passed = passed.unwrap_or_default().min(TICK_MAX);
        self.uptime += passed;
        self.clock.advance(passed.mul_f64(VIEW_TIMEOUT.div_duration_f64(self.view_timeout())));
        self.skip_futile_leader();
        let came_by = self.uptime.saturating_sub(self.outbox.disk.echo_delay());
        while let Some((_, peer, bytes)) = self.echoes.pop_front_if(|(came, ..)| *came < came_by) {
            self.send([peer], EngineChannel::Echo, bytes);
        }
        if self.uptime >= self.next_ping {
            self.next_ping = self.uptime + PING_PERIOD;
            let peers = self.participants.iter().map(link_key).filter(|key| *key != self.me);
            self.send(peers, EngineChannel::Ping, wire::encode(&(self.uptime.as_millis() as u64)).into());
        }
    }

    /// Runs out the wait for a leader whose proposal cannot come, or would be refused.
    ///
    /// That must not cut another view short. So Simplex must be idle, with all its signals read. Nor is it done after a
    /// block has had a quorum, since the vote to finalize that may be still to come.
    fn skip_futile_leader(&mut self) {
        let view = self.last_failed_view + 1;
        let is_idle =
            self.clock.is_awaited() && self.instance.as_ref().is_some_and(|it| it.signals.is_empty());
        if view <= self.last_spent_view || !is_idle {
            return;
        }
        let elector = elector::Config::<Scheme>::build(Leaders::default(), &self.participants);
        let index = elector.elect(Round::new(Epoch::new(self.scope.interval), View::new(view)), ());
        let leader = link_key(&self.participants[usize::from(index)]);
        if self.refused_leaders.contains(&leader) || self.outbox.transport.has_hung_up(&leader) {
            self.last_spent_view = view;
            let has_proposed = self.examining.as_ref().is_some_and(|asked| asked.leader == leader);
            let is_futile = has_proposed && self.refused_leaders.contains(&leader);
            self.clock.advance(if is_futile { VIEW_TIMEOUT } else { LEADER_TIMEOUT });
        }
    }

    fn view_timeout(&self) -> Duration {
        self.timeouts.view_timeout(self.uptime).max(self.outbox.disk.view_timeout())
    }

    fn echo(&mut self, to: PublicKey, bytes: Bytes) {
        if self.outbox.disk.echo_delay().is_zero() {
            self.send([to], EngineChannel::Echo, bytes);
        } else if self.echoes.iter().filter(|(_, peer, _)| *peer == to).count() < ECHOES_MAX {
            self.echoes.push_back((self.uptime, to, bytes));
        }
    }

    fn send(&self, to: impl IntoIterator<Item = PublicKey>, channel: EngineChannel, bytes: Bytes) {
        self.outbox.send(to, &Envelope::Engine(self.scope.interval, channel, bytes));
    }

    fn obey(&mut self, command: EngineCommand) -> Option<Event> {
        match command {
            EngineCommand::Start if self.instance.is_none() => self.start(),
            EngineCommand::Second(without) => _ = self.seconding_without.send_replace(without),
            EngineCommand::Propose(digest) => self.proposing.take()?.send(Digest(digest.0)).ok()?,
            EngineCommand::Approve(digest) => {
                self.open_question().filter(|asked| *asked == digest)?;
                self.examining.take()?.reply.send(true).ok()?
            }
            EngineCommand::RefuseLeader(leader) => _ = self.refused_leaders.insert(leader),
            EngineCommand::CheckCertificate(certificate) => match self.check(certificate) {
                None => self.outbox.metrics.note_drop(DropReason::ForgedCertificate),
                decided => return decided,
            },
            EngineCommand::Message(from, channel @ (EngineChannel::Ping | EngineChannel::Echo), bytes) => {
                self.measure(from, channel, bytes)
            }
            EngineCommand::Message(from, channel, bytes) => self.deliver(from, channel, bytes),
            EngineCommand::Start | EngineCommand::Stop => {}
        }
        None
    }

    fn react(&mut self, signal: Signal) -> Option<Event> {
        match signal {
            Signal::Lead(reply) => {
                self.proposing = Some(reply);
                Some(Event::Lead)
            }
            Signal::Examine(examination) => {
                self.examining = Some(examination);
                self.open_question().map(Event::Examine)
            }
            Signal::Finalized(finalization) => Some(decided(&finalization)),
            Signal::ViewEnded(certificate) => {
                self.note_end(&certificate);
                None
            }
        }
    }

    fn note_end(&mut self, certificate: &Certificate<Scheme, Digest>) {
        let view = certificate.view().get();
        self.last_spent_view = self.last_spent_view.max(view);
        self.ended.push_front((self.uptime, certificate.encode()));
        self.ended.truncate(CERTIFICATES_KEPT);
        if matches!(certificate, Certificate::Nullification(_)) && view > self.last_failed_view {
            self.last_failed_view = view;
            let (interval, timeout) = (self.scope.interval, self.view_timeout());
            tracing::info!(interval, view, ?timeout, "a leader failed; trying the next");
        }
    }

    /// The proposal under examination, unless its leader is a proven cheat. Simplex then gets no verdict, since it takes `false`
    /// to mean that every honest operator finds the proposal invalid, and peers may not have the proof.
    fn open_question(&self) -> Option<ProposalDigest> {
        let asked = self.examining.as_ref()?;
        (!self.refused_leaders.contains(&asked.leader)).then_some(asked.proposal)
    }

    /// Verifies a peer's certificate of the decision, and returns the event that tells the round.
    fn check(&mut self, certificate: Bytes) -> Option<Event> {
        let finalization =
            Finalization::<Scheme, Digest>::decode_cfg(certificate, &self.participants.len()).ok()?;
        finalization.verify(&mut self.context, &self.scheme, &Sequential).then(|| decided(&finalization))
    }

    /// Answers a peer's ping, or takes its echo. Only a running engine answers, so an echo shows that its sender is
    /// there to vote.
    fn measure(&mut self, from: PublicKey, channel: EngineChannel, bytes: Bytes) {
        match wire::decode::<u64>(&bytes) {
            Err(_) => self.outbox.metrics.note_drop(DropReason::Undecodable),
            Ok(_) if self.instance.is_none() => self.outbox.metrics.note_drop(DropReason::Unneeded),
            Ok(_) if channel == EngineChannel::Ping => self.echo(from, bytes),
            Ok(sent) => self.take_echo(from, Duration::from_millis(sent)),
        }
    }

    /// Records a peer's echo. If that peer has missed pings, it is sent the certificates of the views that ended
    /// meanwhile, newest first, since it cannot vote without them. Simplex would tell it the view only after a timeout,
    /// and it might then ask the liars for the rest.
    fn take_echo(&mut self, from: PublicKey, sent: Duration) {
        let before = self.timeouts.answered(&from);
        self.timeouts.note_echo(self.uptime, &from, sent);
        if self.timeouts.answered(&from) - before > 2 * PING_PERIOD {
            for (_, certificate) in self.ended.iter().take_while(|(came, _)| *came >= before) {
                self.outlet.send(vec![from], EngineChannel::Certificates, certificate.clone());
            }
        }
    }

    fn deliver(&mut self, from: PublicKey, channel: EngineChannel, bytes: Bytes) {
        let Some(instance) = &self.instance else {
            let early = self.early.entry(from).or_default();
            early.push_back((channel, bytes));
            if early.len() > EARLY_MESSAGES_MAX {
                early.pop_front();
                self.outbox.metrics.note_drop(DropReason::Overflow);
            }
            return;
        };
        if channel == EngineChannel::Votes && *self.seconding_without.borrow() == Some(from) {
            return self.outbox.metrics.note_drop(DropReason::Unneeded);
        }
        let inlet = &instance.channels[channel as usize];
        let sent = match self.participants.iter().find(|key| link_key(key) == from) {
            Some(from) => inlet.try_send((from.clone(), bytes)).or(Err(DropReason::Overflow)),
            None => Err(DropReason::Misdirected),
        };
        sent.unwrap_or_else(|why| self.outbox.metrics.note_drop(why));
    }

    fn start(&mut self) {
        let (application, signals) = SimplexHooks::new();
        let config = simplex::Config {
            scheme: self.scheme.clone(),
            // The epoch shifts the rotation of leaders, so each interval has another first leader.
            epoch: Epoch::new(self.scope.interval),
            elector: Leaders::default(),
            floor: Floor::Genesis(Digest(namespace(&self.scope).0)),
            blocker: NeverBlock::default(),
            automaton: application.clone(),
            relay: application.clone(),
            reporter: application,
            leader_timeout: LEADER_TIMEOUT,
            certification_timeout: VIEW_TIMEOUT,
            timeout_retry: LEADER_TIMEOUT,
            skip: SkipPolicy::Enabled { timeout: 2 * VIEW_TIMEOUT, budget: SkipBudget::Participants },
            fetch_timeout: NZDuration!(VIEW_TIMEOUT),
            fetch_retry_delay: Duration::from_millis(100),
            view_retention: ViewDelta::new(4),
            forward: ForwardPolicy::Disabled,
            track_historical_votes: false,
            strategy: Sequential,
            partition: RoundFolder::Votes.name(self.scope.interval),
            mailbox_size: NZUsize!(256),
            replay_buffer: NZUsize!(1 << 14),
            write_buffer: NZUsize!(1 << 14),
            page_cache: votes::page_cache(),
        };
        let others: Vec<_> =
            self.participants.iter().filter(|key| link_key(key) != self.me).cloned().collect();
        let open = |channel| {
            let (inlet, receiver) = channels::receiver();
            let sender = ChannelSender {
                outlet: self.outlet.clone(),
                participation: self.participation.clone(),
                seconding: self.seconding_without.subscribe(),
                channel,
                recipients: others.clone(),
                members: self.participants.len(),
            };
            (inlet, (sender, receiver))
        };
        let [votes, certificates, repair] =
            [EngineChannel::Votes, EngineChannel::Certificates, EngineChannel::Repair].map(open);
        let context = self.clock.drive(self.context.child("simplex"));
        let task = simplex::Engine::new(context, config).start(votes.1, certificates.1, repair.1);
        self.instance = Some(Instance { task, channels: [votes.0, certificates.0, repair.0], signals });
        for (from, messages) in std::mem::take(&mut self.early) {
            messages.into_iter().for_each(|(channel, bytes)| self.deliver(from, channel, bytes));
        }
    }

    async fn stop(&mut self) {
        if let Some(instance) = self.instance.take() {
            instance.task.abort();
            let _ = instance.task.await;
        }
    }
}

/// A newer event of the same kind makes an older one moot, which bounds the queue.
fn replace_moot(unsent: &mut VecDeque<Event>, event: Event) {
    unsent.retain(|older| discriminant(older) != discriminant(&event));
    unsent.push_back(event);
}

async fn next_signal(instance: &mut Option<Instance>) -> Result<Signal, Stopped> {
    let Some(instance) = instance else { return std::future::pending().await };
    tokio::select! {
        biased;
        Some(signal) = instance.signals.recv() => Ok(signal),
        _ = &mut instance.task => Err(Stopped),
    }
}

fn decided(finalization: &Finalization<Scheme, Digest>) -> Event {
    Event::Decided(Decision {
        proposal: ProposalDigest(finalization.proposal.payload.0),
        certificate: finalization.encode(),
    })
}

/// How the operator with this key signs and checks votes. `None` if it is not a member.
pub fn voting_scheme(committee: &Committee, scope: &Scope, key: &SigningKey) -> Option<Scheme> {
    let workers =
        committee.threshold().operators().filter_map(|operator| committee.worker(operator, scope.slice));
    let participants = Set::from_iter_dedup(workers.filter_map(|worker| public_key(&worker.link_key)));
    Scheme::signer(&namespace(scope).0, participants, private_key(&key.link_key(scope.slice)))
}

/// Keeps the votes of each committee, interval and slice apart.
fn namespace(scope: &Scope) -> Hash {
    wire::digest("gridsum/1 votes", scope)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::worker::tests::NoLinks;
    use crate::worker::tests::anchor::anchored;
    use commonware_runtime::{Runner as _, deterministic::Runner};

    #[test]
    fn a_proven_cheats_proposal_gets_no_verdict_whether_the_proof_comes_before_it_or_after() {
        for is_known in [true, false] {
            Runner::default().start(async |context| {
                let (seat, (leader, proposal)) =
                    (anchored().0, (PublicKey([2; 32]), ProposalDigest([3; 32])));
                let outbox = Outbox::new(
                    Arc::new(NoLinks),
                    Arc::new(crate::NoFaults),
                    crate::worker::metrics::Metrics::new().into(),
                );
                let mut engine =
                    ConsensusEngine::new(context, &seat, seat.scope(0), outbox, Default::default());
                let (reply, mut verdict) = oneshot::channel();
                is_known.then(|| engine.obey(EngineCommand::RefuseLeader(leader)));
                let asked = engine.react(Signal::Examine(Examination { leader, proposal, reply }));
                assert_eq!(asked.is_none(), is_known);
                engine.obey(EngineCommand::RefuseLeader(leader));
                engine.obey(EngineCommand::Approve(proposal));
                assert_eq!(verdict.try_recv(), Err(oneshot::error::TryRecvError::Empty));
            });
        }
    }
}
