//! One machine: its disk, and the worker that runs on it whenever it is up.

use crate::disk::Disk;
use crate::judge::Rule;
use crate::machine::{Machine, Process, elapsed_ms};
use crate::meters::Datagram;
use crate::network::{Event, Network, Port};
use crate::plan::{Anchors, Effect, Plan};
use crate::record::KeptRecord;
use crate::socket::{self, Socket};
use crate::stock::{self, Pick, Stock};
use crate::town;
use crate::town::Term;
use crate::{amending, anchor, liar, log, tcp};
use bytes::Bytes;
use commonware_runtime::{Clock, Handle, Spawner, Supervisor};
use gridsum_aggregator::{Counters, Disowned, Phase, Progress};
use gridsum_anchor::Owner;
use gridsum_node::membership::{MembershipWriter, WorkerIdentity};
use gridsum_node::peers::{Inbox, Links};
use gridsum_node::round::ForceRefusal;
use gridsum_node::worker::{Parts, Worker};
use gridsum_node::{BackgroundPool, Cores, Retention};
use gridsum_protocol::Interval;
use gridsum_protocol::keys::PublicKey;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// How long a host that has lost its pad cache takes to make it again.
const DERIVING: Duration = Duration::from_millis(400);

/// How often a reader asks each worker for what is new.
const READ_PERIOD: Duration = Duration::from_millis(250);

/// A report has reached a worker if the machine is still well this long after the report was read.
pub(crate) const SPOOLED: Duration = Duration::from_millis(800);

pub(crate) struct Host {
    pub index: usize,
    pub disk: Arc<Mutex<Disk>>,
    pub plan: Arc<Plan>,
    pub stock: Arc<Stock>,
    pub network: Arc<Network>,
    pub record: Mutex<KeptRecord>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The process, if there is one, and its first task.
    run: Option<(Arc<Process>, Handle<()>)>,
    serving: Option<Serving>,
    /// Counts the moments after which what the worker had taken in may be lost, or held up.
    upsets: u64,
    upset: bool,
    /// The process has ended by itself, and waits to be started again.
    exited: bool,
    /// It has lost its pads with its disk.
    cold: bool,
    /// The first epoch's secrets are gone. They were with the operator's keys, so no fault of the disk brings them back.
    erased: bool,
    lag_ms: u64,
    /// Until then something may lie unread for longer than an idle reader leaves it.
    busy_until_ms: u64,
    skew_ms: i64,
    /// The least that `skew_ms` has been since the process started, leaving out jumps that it may not believe.
    slowest_skew_ms: i64,
    /// How often its clock has been set.
    clock_steps: u64,
}

/// When something reached a machine.
#[derive(Clone, Copy)]
pub(crate) struct Arrived {
    /// By the true time.
    pub at_ms: u64,
    /// By the machine's own clock.
    clock_ms: u64,
    clock_steps: u64,
}

/// A worker that has started, and what has been seen of it since.
struct Serving {
    machine: Machine,
    worker: Arc<Worker<Machine>>,
    inbox: Inbox<Machine>,
    socket: Socket,
    /// The intervals whose totals and list it has served.
    served: BTreeSet<Interval>,
    counters: BTreeMap<Interval, Counters>,
}

impl Host {
    pub fn new(index: usize, plan: Arc<Plan>, stock: Arc<Stock>, network: Arc<Network>) -> Arc<Self> {
        let disk = network.judge.disks[index].clone();
        let record = Mutex::new(KeptRecord::new(plan.is_newcomer(index)));
        Arc::new(Self { index, disk, plan, stock, network, record, state: Mutex::default() })
    }

    /// Brings the machine into line with the faults that are on it.
    pub fn adjust(self: &Arc<Self>) {
        let (mut down, mut paused, mut full, mut sync_ms, mut skew_ms, mut lag_ms) =
            (false, false, false, self.plan.sync_ms, 0, 0);
        let (mut fails_syncs, mut read_errors_percent) = (false, 0);
        for effect in self.network.effects(self.index) {
            match effect {
                Effect::Kill(_) => down = true,
                Effect::Pause => paused = true,
                Effect::Busy { lag_ms: busy_ms } => lag_ms = lag_ms.max(busy_ms),
                Effect::FullDisk => full = true,
                Effect::FailingSyncs => fails_syncs = true,
                Effect::ReadErrors { percent } => read_errors_percent = percent.max(read_errors_percent),
                Effect::SlowDisk { sync_ms: slow_ms } => sync_ms = sync_ms.max(slow_ms),
                Effect::Skew { ahead_ms } => skew_ms = ahead_ms,
                Effect::ForceSeal
                | Effect::Anchor(_)
                | Effect::Rejoin(_)
                | Effect::Recover
                | Effect::Corrupt
                | Effect::LoseReports(_)
                | Effect::LoseVotes(_)
                | Effect::Lose { .. }
                | Effect::Withhold { .. }
                | Effect::Dawdle
                | Effect::DenyBoots
                | Effect::Delay { .. } => {}
            }
        }
        let (mut disk, mut state) = (self.disk.lock(), self.state.lock());
        (disk.full, disk.sync_ms, disk.creation_syncs) = (full, sync_ms, self.plan.creation_syncs);
        (disk.fails_syncs, disk.read_errors_percent) = (fails_syncs, read_errors_percent);
        down |= state.exited;
        disk.is_slow = sync_ms > self.plan.sync_ms;
        let has_bad_disk = full || fails_syncs || read_errors_percent > 0 || disk.is_slow;
        state.upset = down || paused || has_bad_disk;
        state.upsets += u64::from(state.upset);
        state.clock_steps += u64::from(state.skew_ms != skew_ms);
        (state.skew_ms, state.lag_ms) = (skew_ms, lag_ms);
        // A process that starts during a jump ahead goes by the time that it inherits.
        let has_time = || self.plan.recalls_time || self.record.lock().has_kept_time();
        let inherits = skew_ms > 0 && is_jump(0, skew_ms) && has_time();
        if state.run.is_none() && !inherits {
            state.slowest_skew_ms = skew_ms;
        } else if !is_jump(state.slowest_skew_ms, skew_ms) || self.plan.may_start_on_a_wrong_clock() {
            state.slowest_skew_ms = state.slowest_skew_ms.min(skew_ms);
        }
        if down {
            return state.stop();
        }
        let (cold, erased) = (state.cold, state.erased);
        let (process, _) = state.run.get_or_insert_with(|| {
            let clock_ms = elapsed_ms(&self.network.context).saturating_add_signed(skew_ms.min(0));
            self.network.judge.note_start(self.index, self.plan.schedule.last_opened(clock_ms));
            disk.note_start();
            self.start(cold, erased)
        });
        process.set_frozen(paused);
        process.set_skew(skew_ms);
    }

    pub fn stop(&self) {
        self.state.lock().stop();
    }

    /// Gives the command as its operator would, if the worker is up.
    pub fn force_seal(&self, interval: Interval) {
        if let Some((machine, worker)) = self.connect() {
            // It counts until it is refused, since the process may obey and be killed before it answers.
            let network = self.network.clone();
            network.judge.note_forcing(interval, 1);
            machine.spawn(async move |_| {
                let is_obeyed = matches!(
                    worker.force_seal(interval).await,
                    Ok(()) | Err(ForceRefusal::Restrained | ForceRefusal::Deferred)
                );
                network.judge.note_forcing(interval, -i32::from(!is_obeyed));
                log::count(if is_obeyed { "round.forced" } else { "round.refused_to_force" }, 1);
            });
        }
    }

    /// Likewise.
    pub fn rejoin(&self, interval: Interval) {
        if let Some((machine, worker)) = self.connect().filter(|(_, it)| it.sitting_out().contains(&interval))
        {
            machine.spawn(async move |_| {
                log::count("round.rejoined", worker.rejoin(interval).await.is_ok().into())
            });
        }
    }

    /// Likewise.
    pub fn recover(&self) {
        if let Some((machine, worker)) = self.connect() {
            machine.spawn(async move |_| {
                log::count("anchor.recoveries_refused", worker.recover(0).await.is_err().into())
            });
        }
    }

    pub fn set_exited(self: &Arc<Self>, exited: bool) {
        self.state.lock().exited = exited;
        self.adjust();
    }

    pub fn lose_pads(&self) {
        self.state.lock().cold = true;
    }

    pub fn has_first_secrets(&self) -> bool {
        !self.plan.is_newcomer(self.index) && !self.state.lock().erased
    }

    pub fn erase_first_secrets(&self) {
        self.state.lock().erased = true;
    }

    pub fn deliver(&self, from: usize, bytes: Bytes) {
        self.network.judge.note_delivery(from, self.index, &bytes);
        if let Some(serving) = &mut self.state.lock().serving {
            serving.inbox.deliver(self.network.keys[from], bytes);
        }
    }

    /// Puts a datagram in the socket, if there is one.
    pub fn receive(&self, datagram: Datagram) {
        let arrived = self.arrived();
        if let Some(Serving { worker, socket, .. }) = &self.state.lock().serving {
            let _ = socket.send((datagram, worker.ingress.stamp(), arrived));
        }
    }

    pub fn arrived(&self) -> Arrived {
        let (at_ms, state) = (elapsed_ms(&self.network.context), self.state.lock());
        // A worker may keep to its earlier time while a jump ahead waits to be confirmed.
        let has_jumped = is_jump(state.slowest_skew_ms, state.skew_ms);
        let skew_ms = if has_jumped { state.slowest_skew_ms.min(state.skew_ms) } else { state.skew_ms };
        Arrived { at_ms, clock_ms: at_ms.saturating_add_signed(skew_ms), clock_steps: state.clock_steps }
    }

    /// How long what has arrived is now to lie unread.
    pub fn lag(&self) -> Duration {
        let mut state = self.state.lock();
        if state.lag_ms > 0 {
            state.busy_until_ms = state.busy_until_ms.max(elapsed_ms(&self.network.context) + state.lag_ms);
        }
        Duration::from_millis(state.lag_ms)
    }

    /// Tells the judge that the worker is being handed a report. Returns whether it must take it, if it is well.
    ///
    /// A stamp says nothing once the clock has been set, so nothing is owed for what lay unread then.
    pub fn read(&self, pick: Pick, arrived: Arrived) -> bool {
        let cutoff_ms = self.plan.schedule.cutoff(pick.interval);
        let overdue = arrived.at_ms <= cutoff_ms && elapsed_ms(&self.network.context) > cutoff_ms + 200;
        log::count("meter.read_after_the_cutoff", u64::from(overdue));
        let has_place = self.network.judge.hand_over(self.index, pick, arrived.clock_ms);
        has_place && arrived.clock_steps == self.state.lock().clock_steps
    }

    /// Tells the judge of a report that its gateway has marked as late. It may count only if the worker reads it by its own
    /// cutoff, which a slow clock allows. Nothing is owed for it.
    pub fn read_marked(&self, pick: Pick, Arrived { clock_ms, .. }: Arrived) {
        if clock_ms <= self.plan.schedule.cutoff(pick.interval) {
            self.network.judge.hand_over(self.index, pick, clock_ms);
        }
    }

    /// The worker, and a place for a task of its process, if it is up.
    pub fn connect(&self) -> Option<(Machine, Arc<Worker<Machine>>)> {
        self.state
            .lock()
            .serving
            .as_ref()
            .map(|serving| (serving.machine.child("door"), serving.worker.clone()))
    }

    /// A number that stays the same for as long as the machine is well.
    pub fn health(&self) -> Option<u64> {
        let state = self.state.lock();
        (!state.upset).then_some(state.upsets)
    }

    /// What the worker still owes its readers, unless it is down, or has left the committee and is no longer heard.
    pub fn debt(&self) -> Option<String> {
        let (boundary, has_first_secrets) = (self.network.judge.boundary(), self.has_first_secrets());
        let state = self.state.lock();
        if state.exited {
            return Some("it has exited".into());
        }
        state.run.as_ref().filter(|_| boundary.is_none() || self.plan.is_member(self.index, 1))?;
        let Some(Serving { worker, served, .. }) = &state.serving else {
            return Some("it has not started".into());
        };
        let end = boundary.map_or(0, |first| first + 1).max(self.plan.intervals);
        let Some(interval) = (self.plan.first_owed..end).find(|interval| !served.contains(interval)) else {
            return (boundary.is_some() && has_first_secrets)
                .then(|| "it keeps the old epoch's secrets".into());
        };
        let lacks = if worker.archive().is_published(interval) { "list" } else { "totals" };
        let round = worker.progress().get(&interval).map(|progress| {
            let awaited: Vec<_> = progress.waiting_for.iter().map(|operator| operator.0).collect();
            format!("{:?}, waiting for operators {awaited:?}", progress.phase)
        });
        Some(format!(
            "it lacks the {lacks} of interval {interval} (round: {})",
            round.as_deref().unwrap_or("none")
        ))
    }

    fn start(self: &Arc<Self>, cold: bool, erased: bool) -> (Arc<Process>, Handle<()>) {
        let peer = self.plan.hosts[self.index];
        let process = Arc::new(Process::new(self.index, self.disk.clone()).on(self.network.clone()));
        let context = &self.network.context;
        let machine = Machine::new(context.child("host").with_attribute("host", self.index), process.clone());
        let identity = self.identity(cold, erased);
        let links = self
            .plan
            .links
            .are_real
            .then(|| Links::new(&identity.key.link_key(peer.slice), tcp::address(self.index)));
        let transport = links.as_ref().map(Links::transport);
        let owner = Owner {
            deployment: identity.first.fingerprint(),
            operator: identity.key.public(),
            slice: peer.slice,
        };
        let anchor = (self.plan.anchors != Anchors::Declined)
            .then(|| anchor::client(machine.child("anchor"), self.network.clone(), self.index, owner));
        let parts = Parts {
            anchor,
            first_anchor: anchor::first(&self.plan, self.index),
            identity,
            transport: Arc::new(Port { network: self.network.clone(), host: self.index, links: transport }),
            cores: Cores::inline(),
            background: BackgroundPool::inline(),
            tuning: self.plan.tuning,
            retention: Retention { reports: self.plan.reports_kept, ..Retention::default() },
            disk: Arc::new(gridsum_node::Unmeasured),
            participation: self.record.lock().open(&machine),
            hook: liar::hook(&machine, &self.plan, &self.stock, peer.operator),
        };
        liar::fish(&machine, &self.plan, &self.stock, &self.network, self.index);
        let host = self.clone();
        let task = machine.spawn(async move |machine| {
            // A start may fail with any read or sync. After that only a failed sync needs a new process.
            let (failure, has_cause) = match Worker::start(machine.child("worker"), parts).await {
                Ok((worker, membership_writer, tasks)) => tokio::select! {
                    biased;
                    _ = tasks => ("a task of its worker ended".into(), host.disk.lock().has_failed_sync),
                    failure = host.clone().receive_over(links, machine.child("links"), worker.clone()) => (failure, false),
                    never = host.serve(&machine, worker, membership_writer) => (never, false),
                },
                Err(error) => (error.to_string(), host.disk.lock().failures > 0),
            };
            host.exit(&failure, has_cause);
        });
        (process, task)
    }

    /// Ends the process, to be started again. With no cause in its disk, that breaks a rule.
    fn exit(&self, failure: &str, has_cause: bool) {
        if !has_cause {
            return self.network.judge.fail(Rule::Crash, format!("host {} gave up: {failure}", self.index));
        }
        log::count("host.exits", 1);
        log::trace(format_args!("EXIT: {failure}"));
        self.network.schedule(elapsed_ms(&self.network.context), Event::Exit(self.index));
    }

    /// Does what a real node does with its links, if the run has them. Ends only if they fail.
    async fn receive_over(
        self: Arc<Self>,
        links: Option<Links<Machine>>,
        machine: Machine,
        worker: Arc<Worker<Machine>>,
    ) -> String {
        let Some(links) = links else { return std::future::pending().await };
        let keys = self.network.keys.clone();
        let host_of = move |key: &PublicKey| keys.iter().position(|it| it == key);
        let sender = host_of.clone();
        let route = move |key: &_, _: &_| Some(tcp::address(host_of(key)?).to_string());
        let deliver = move |from, bytes| self.deliver(sender(&from).expect("links admit only hosts"), bytes);
        let Err(error) = links.run(machine, worker.membership.peers(), route, deliver).await;
        format!("its links failed: {error}")
    }

    fn identity(&self, cold: bool, erased: bool) -> WorkerIdentity {
        let (peer, stock) = (self.plan.hosts[self.index], &self.stock);
        if erased || self.plan.is_newcomer(self.index) {
            let key = stock.epochs[usize::from(self.plan.is_newcomer(self.index))].secrets
                [peer.operator.index()]
            .signing
            .clone();
            return WorkerIdentity {
                outgoing: None,
                first: stock.committee(Term::First).clone(),
                key,
                slice: peer.slice,
                seat: None,
            };
        }
        if cold { Arc::new(stock.cold_seat(peer, Term::First)) } else { stock.seat(peer, Term::First) }.into()
    }

    /// Opens the worker to peers and meters, and shows the judge all that a reader could fetch from it.
    async fn serve(
        self: &Arc<Self>,
        machine: &Machine,
        worker: Arc<Worker<Machine>>,
        membership_writer: MembershipWriter,
    ) -> String {
        self.state.lock().serving = Some(Serving {
            machine: machine.child("serving"),
            worker: worker.clone(),
            inbox: Inbox::new(machine.child("inbox"), worker.router.clone()),
            socket: socket::open(machine, self, &worker),
            served: BTreeSet::new(),
            counters: BTreeMap::new(),
        });
        if self.plan.has_registers {
            let disowned = town::SILENT_DISOWNED.chain([town::DISOWNED]).collect();
            let (name, renamed) = town::DISTRICTS[town::RENAMED].clone();
            let disowned = [(town::DISTRICTS[0].0.into(), disowned), (name.into(), renamed.collect())];
            membership_writer.disown(Disowned::from(disowned).into());
        }
        if self.plan.amendment_to.is_some() {
            amending::start(machine, self, &worker, membership_writer);
        }
        // As a real node does, in the background. Until then it cannot check tickets.
        let deriver = worker.clone();
        machine.child("pads").spawn(async move |machine| {
            machine.sleep(DERIVING).await;
            let seat = deriver.membership.seat(deriver.membership.oldest_live());
            seat.iter().for_each(|seat| stock::warm(seat));
        });
        let (judge, archive) = (&self.network.judge, worker.archive());
        let (mut served, mut audited, mut rounds) = (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
        let mut overdue = BTreeSet::new();
        if elapsed_ms(machine.world()) > 0 {
            machine.sleep(Duration::from_millis(self.plan.unread_ms)).await;
        }
        loop {
            machine.sleep(READ_PERIOD).await;
            let end = archive.held().borrow().latest().map_or(0, |latest| latest + 1);
            for interval in (0..end).filter(|interval| !served.contains(interval)).collect::<Vec<_>>() {
                let Some(totals) = archive.totals(interval).await else { continue };
                let list = archive.lists().whole(interval).await.ok();
                judge.read(self.index, &totals, list.as_ref());
                // A newcomer owes the totals from before its epoch, but not their lists.
                let owes_list = self.plan.is_member(self.index, judge.term(interval).epoch());
                served.extend((list.is_some() || !owes_list).then_some(interval));
            }
            for interval in served.difference(&audited).copied().collect::<Vec<_>>() {
                if !archive.has_reports(interval) {
                    continue;
                }
                let failures = self.disk.lock().failures;
                if let Ok(Some(stubs)) = archive.stubs(interval, 0..usize::MAX).await {
                    judge.read_stubs(self.index, interval, &stubs);
                }
                // An auditor whose request met a failed read asks again.
                audited.extend((self.disk.lock().failures == failures).then_some(interval));
            }
            for interval in archive.intervals_with_evidence(..) {
                archive
                    .evidence(interval)
                    .await
                    .iter()
                    .for_each(|proof| judge.read_evidence(self.index, proof));
            }
            let progress = worker.progress();
            self.check_admission(&progress, &mut overdue);
            for (interval, progress) in &progress {
                let before = rounds.insert(*interval, progress.phase);
                if progress.phase == Phase::Recovering && before != Some(Phase::Recovering) {
                    log::count("round.recoveries", 1);
                }
            }
            if let Some(serving) = &mut self.state.lock().serving {
                serving.served.clone_from(&served);
                serving
                    .counters
                    .extend(progress.iter().map(|(interval, progress)| (*interval, progress.counters)));
            }
        }
    }

    /// Two readings in a row, with ticks between them, may not both find an undisturbed round admitting after its
    /// cutoff. `overdue` holds what the last reading found.
    fn check_admission(
        &self,
        progress: &BTreeMap<Interval, Progress>,
        overdue: &mut BTreeSet<(Interval, u64, u64)>,
    ) {
        let (now, health) = (self.arrived(), self.health());
        // Reports that came in time may still lie in a socket, or behind a sync that began while the disk was slow.
        let slow_until_ms = self.disk.lock().slow_until_ms;
        let health = health.filter(|_| self.state.lock().busy_until_ms.max(slow_until_ms) < now.at_ms);
        let admitting = progress.iter().filter(|(interval, progress)| {
            progress.phase == Phase::Collecting && now.clock_ms > self.plan.schedule.cutoff(**interval)
        });
        let found: BTreeSet<_> =
            admitting.filter_map(|(interval, _)| Some((*interval, health?, now.clock_steps))).collect();
        if let Some((interval, ..)) = found.intersection(overdue).next() {
            let late_ms = now.clock_ms - self.plan.schedule.cutoff(*interval);
            let detail = format!("it still admits for interval {interval}, {late_ms} ms after the cutoff");
            self.network.judge.blame(self.plan.hosts[self.index].operator, Rule::Cutoff, detail);
        }
        *overdue = found;
    }
}

/// Whether a change of a clock is too large for a worker to follow at once.
fn is_jump(from_ms: i64, to_ms: i64) -> bool {
    from_ms.abs_diff(to_ms) > gridsum_node::recovery::CLOCK_STEP_MS_MAX
}

impl State {
    fn stop(&mut self) {
        if let Some((process, task)) = self.run.take() {
            // An abort takes a moment to reach every task, and none may take another step.
            process.set_frozen(true);
            task.abort();
        }
        for counters in self.serving.take().into_iter().flat_map(|serving| serving.counters.into_values()) {
            log::count("round.fetched", counters.fetched);
            log::count("round.forged", counters.forged);
            log::count("round.invalid", counters.invalid);
            log::count("round.conflicts", counters.conflicts);
            log::count("round.forks", counters.forks);
            log::count("round.batches_backfilled", counters.batches_backfilled);
            log::count("round.pulls", counters.pulls);
            log::count("round.ids_asked", counters.ids_asked);
            log::count("round.wrong_reconstructions", counters.wrong_reconstructions);
            log::count("round.unreadable", counters.unreadable);
            log::count("round.declared_lost", counters.declared_lost);
            log::count("round.corrections", counters.corrections);
        }
    }
}
