//! Playing a plan: delivering messages, striking and healing, until all that is owed has come.

use crate::anchor::Anchor;
use crate::disk::Image;
use crate::host::Host;
use crate::judge::{Judge, Rule, Violation};
use crate::machine::{elapsed_ms, moment};
use crate::meters::{self, ActiveUpload, Fleet};
use crate::network::{Event, Network};
use crate::plan::{AnchorFault, Effect, Fault, Loss, Plan, Start};
use crate::stock::Stock;
use crate::{Rng, history, log};
use commonware_runtime::deterministic::Context;
use commonware_runtime::{Clock, Supervisor};
use rand::SeedableRng;
use std::collections::BTreeMap;
use std::sync::Arc;

const REVIEW_MS: u64 = 250;

/// How soon a process that has exited is started again.
pub(crate) const RESTART_MS: u64 = 1_000;

struct World {
    plan: Arc<Plan>,
    rng: Rng,
    network: Arc<Network>,
    hosts: Vec<Arc<Host>>,
    /// By host.
    anchors: Vec<Anchor>,
    active_uploads: Vec<Arc<ActiveUpload>>,
    fleet: Fleet,
    /// By fault and host.
    snapshots: BTreeMap<(usize, usize), Image>,
    /// The last cutoff, sending or change of fault so far. The deadline counts from here.
    calm_ms: u64,
    /// When a fault last began or ended, but for a newcomer's, since no rows need it.
    last_fault_ms: u64,
    /// The same with a newcomer's, for which a handover waits.
    last_fault_of_all_ms: u64,
    /// How many reviews in a row have found nothing owed.
    reviews_passed: u32,
}

/// Returns the first violation, and the run's fingerprint.
pub(crate) async fn play(mut context: Context, plan: &Plan) -> (Option<Violation>, String) {
    let mut world = World::new(&mut context, Arc::new(plan.clone()));
    let network = world.network.clone();
    loop {
        let now_ms = elapsed_ms(&context);
        log::enter(None, || now_ms);
        match network.next(now_ms) {
            Ok(Event::Review) if world.is_over(now_ms) => break,
            Ok(event) => world.handle(now_ms, event),
            Err(next_ms) => tokio::select! {
                biased;
                () = context.sleep_until(moment(next_ms)) => {}
                () = network.bell.notified() => {}
            },
        }
    }
    world.hosts.iter().for_each(|host| host.stop());
    log::count("simulated_s", elapsed_ms(&context) / 1_000);
    (network.judge.conclude(), format!("{}-{:016x}", context.auditor().state(), network.traffic()))
}

impl World {
    fn new(context: &mut Context, plan: Arc<Plan>) -> Self {
        log::count(plan.theme, 1);
        log::count(
            ["plan.operators_4", "plan.operators_7", "plan.operators_10"][plan.threshold.faults() - 1],
            1,
        );
        log::count("plan.three_workers", u64::from(plan.workers == 3));
        log::count("plan.real_links", u64::from(plan.links.are_real));
        let stock = Stock::get(&plan);
        let judge = Arc::new(Judge::new(plan.clone(), stock.clone()));
        let network = Arc::new(Network::new(context.child("network"), plan.clone(), &stock, judge.clone()));
        let host = |index| Host::new(index, plan.clone(), stock.clone(), network.clone());
        let hosts: Vec<_> = (0..plan.hosts.len()).map(host).collect();
        hosts.iter().for_each(Host::adjust);
        for (index, fault) in plan.faults.iter().enumerate() {
            if let Effect::Kill(Loss::Since(since_ms) | Loss::Machine { since_ms, .. })
            | Effect::Anchor(
                AnchorFault::Restore { since_ms, .. } | AnchorFault::Damage { since_ms, .. },
            ) = fault.effect
            {
                network.schedule(since_ms, Event::Snapshot(index));
            }
            if let Start::At(at_ms) = fault.start {
                network.schedule(at_ms, Event::Strike(index));
            }
        }
        network.schedule(0, Event::Review);
        let sent_ms =
            plan.sendings.iter().map(|sending| sending.at_ms + sending.others_after_ms.unwrap_or(0));
        Self {
            active_uploads: meters::start_uploads(context, &plan, &stock, &hosts, &judge),
            fleet: Fleet::new(plan.clone(), stock, network.clone()),
            calm_ms: sent_ms.fold(plan.schedule.cutoff(plan.intervals - 1), u64::max),
            rng: Rng::from_rng(context),
            anchors: hosts.iter().map(|_| Anchor::default()).collect(),
            snapshots: BTreeMap::new(),
            last_fault_ms: 0,
            last_fault_of_all_ms: 0,
            reviews_passed: 0,
            plan,
            network,
            hosts,
        }
    }

    fn handle(&mut self, now_ms: u64, event: Event) {
        match event {
            Event::Deliver { from, to, .. } if self.network.loses(from, to) => {}
            Event::Deliver { from, to, bytes } => self.hosts[to].deliver(from, bytes),
            Event::Request(datagram) => self.hosts[datagram.host].receive(datagram),
            Event::Respond(meter, bytes) => self.fleet.respond(now_ms, meter, bytes),
            Event::Response(meter, bytes) => self.fleet.receive(now_ms, meter, &bytes),
            Event::Alarm(meter) => self.fleet.wake(now_ms, meter),
            Event::Call(call) => {
                let (host, owner) = (call.host, call.owner);
                let cells = self.anchors[self.plan.anchor_of(host)].take(call, &self.network, &mut self.rng);
                self.network.judge.note_cells(host, &owner, cells);
            }
            Event::Snapshot(fault) => {
                for host in self.plan.faults[fault].hosts.iter() {
                    self.anchors[host].take_snapshot(fault);
                    self.snapshots.insert((fault, host), self.hosts[host].disk.lock().image());
                    self.hosts[host].record.lock().take_snapshot(fault);
                }
            }
            Event::Strike(fault) => self.strike(now_ms, fault),
            Event::Heal(index) => {
                self.set_active(now_ms, index, false);
                if let Fault { hosts, effect: Effect::Anchor(fault), .. } = self.plan.faults[index] {
                    hosts.iter().for_each(|host| self.anchors[host].heal(index, fault, &self.network));
                }
            }
            Event::Exit(host) => {
                self.hosts[host].set_exited(true);
                self.network.schedule(now_ms + RESTART_MS, Event::Restart(host));
            }
            Event::Restart(host) => self.hosts[host].set_exited(false),
            Event::Review => self.network.schedule(now_ms + REVIEW_MS, Event::Review),
        }
    }

    fn strike(&mut self, now_ms: u64, index: usize) {
        let fault = self.plan.faults[index];
        log::count(fault.effect.name(), 1);
        if matches!(fault.effect, Effect::Kill(_)) && fault.hosts == self.plan.everyone() {
            log::count("fault.all_down_at_once", 1);
        }
        self.set_active(now_ms, index, true);
        for host in fault.hosts.iter().map(|host| &self.hosts[host]) {
            let mut disk = host.disk.lock();
            match fault.effect {
                Effect::Kill(Loss::Unsynced) => disk.cut_power(&mut self.rng),
                Effect::Kill(Loss::Since(_)) => {
                    disk.restore(self.snapshots.remove(&(index, host.index)).unwrap_or_default());
                }
                Effect::Kill(Loss::Boot) => {
                    disk.cut_power(&mut self.rng);
                    host.record.lock().lose_copy();
                }
                Effect::Kill(Loss::Move) => host.record.lock().change_machine(),
                Effect::Kill(Loss::Machine { with_memory, .. }) => {
                    disk.restore(self.snapshots.remove(&(index, host.index)).unwrap_or_default());
                    host.record.lock().restore(index, with_memory);
                }
                Effect::Kill(Loss::Everything) => {
                    disk.restore(Image::new());
                    host.lose_pads();
                }
                Effect::Anchor(fault) => {
                    self.anchors[host.index].strike(index, fault, &self.network, &mut self.rng)
                }
                Effect::ForceSeal => host.force_seal(0),
                Effect::Rejoin(interval) => host.rejoin(interval),
                Effect::Recover => host.recover(),
                Effect::Corrupt => disk.corrupt(&mut self.rng),
                Effect::LoseVotes(interval) => _ = disk.garble(&format!("votes-{interval}")),
                Effect::LoseReports(interval) => {
                    let has_unsynced = disk.garble(&format!("spool-{interval}"));
                    history::note_damage(self.plan.hosts[host.index].operator, interval, has_unsynced);
                }
                _ => {}
            }
        }
        if let Some(lasts_ms) = fault.lasts_ms {
            self.network.schedule(now_ms + lasts_ms, Event::Heal(index));
        }
    }

    fn set_active(&mut self, now_ms: u64, index: usize, active: bool) {
        let fault = self.plan.faults[index];
        log::trace(format_args!(
            "{} {:?} on {:?}",
            if active { "BEGIN" } else { "END" },
            fault.effect,
            fault.hosts
        ));
        self.calm_ms = self.calm_ms.max(now_ms);
        self.last_fault_of_all_ms = now_ms;
        if !fault.hosts.iter().all(|host| self.plan.is_newcomer(host)) {
            self.last_fault_ms = now_ms;
        }
        self.network.set_active(index, active);
        fault.hosts.iter().for_each(|host| self.hosts[host].adjust());
    }

    fn is_over(&mut self, now_ms: u64) -> bool {
        let judge = &self.network.judge;
        if now_ms < self.calm_ms || self.network.has_faults_ahead() {
            self.reviews_passed = 0;
            return judge.has_failed();
        }
        let debt = self.debt();
        // The archive is written a moment after the totals are out, and with it any evidence.
        self.reviews_passed = if debt.is_none() { self.reviews_passed + 1 } else { 0 };
        let deadline_ms = self.plan.deadline_ms;
        if let Some(debt) = debt.filter(|_| now_ms > self.calm_ms + deadline_ms) {
            judge.fail(Rule::Liveness, format!("{deadline_ms} ms after the last fault or cutoff, {debt}"));
        }
        if self.reviews_passed > 2 {
            judge.check_adoptions_were_prompt(self.last_fault_ms, self.last_fault_of_all_ms);
        }
        judge.has_failed() || self.reviews_passed > 2
    }

    /// The first thing that is still owed to a reader or to a meter.
    fn debt(&self) -> Option<String> {
        let bound =
            |host: &&Arc<Host>| self.plan.role(self.plan.hosts[host.index].operator).follows_protocol();
        let debt = |host: &Arc<Host>| Some(format!("host {} is not done: {}", host.index, host.debt()?));
        // Every fault that ends has ended by now.
        let is_dead = |host| self.network.effects(host).into_iter().any(|it| matches!(it, Effect::Kill(_)));
        let is_newcomer_gone = (0..self.hosts.len())
            .any(|host| self.plan.handover.is_some() && self.plan.is_newcomer(host) && is_dead(host));
        let to_readers = self
            .hosts
            .iter()
            .filter(bound)
            .find_map(debt)
            .or_else(|| self.network.judge.debt(is_newcomer_gone));
        to_readers
            .or_else(|| self.active_uploads.iter().find_map(|active_upload| active_upload.debt()))
            .or_else(|| self.fleet.debt())
    }
}
