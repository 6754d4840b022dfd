//! The thread that strikes each fault on time.
//!
//! Faults overlap, so none is undone directly. At every change the supervisor works out what state each
//! process should be in under all the faults in force, and puts it there. It only sends signals: whatever can be
//! slow on a starved machine is left to the keepers and the sampler.

use super::keeper::Keeper;
use super::process::Process;
use super::sampler::Sampler;
use crate::clock::{Clock, Ms, seconds};
use crate::record::{Struck, Usage};
use crate::scenario::{Fault, FaultKind};
use anyhow::Result;
use gridsum_protocol::Slice;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;
use tokio::sync::watch;

const CHECK_PERIOD: Duration = Duration::from_millis(250);

/// What a testbed's nodes used, and what was done to them.
#[derive(Clone, Debug)]
pub struct Accounts {
    /// Operator 1 first.
    pub aggregators: Vec<Usage>,
    /// In the order in which they were given.
    pub faults: Vec<Struck>,
    /// One for each gateway.
    pub gateways: Vec<Usage>,
}

pub(super) struct Supervisor {
    keepers: Vec<Keeper>,
    sampler: Sampler,
    slices: Slice,
    clock: Clock,
    /// The faults in force, for the proxies.
    active: watch::Sender<Vec<Fault>>,
    faults: Vec<Tracked>,
}

/// A fault and its progress.
struct Tracked {
    fault: Fault,
    has_snapshots: bool,
    struck_ms: Option<Ms>,
    ended_ms: Option<Ms>,
}

impl Tracked {
    fn next_ms(&self) -> Option<Ms> {
        match (self.fault.kind, self.struck_ms, self.ended_ms) {
            (FaultKind::Rollback(snapshot_ms), None, _) if !self.has_snapshots => Some(snapshot_ms),
            (_, None, _) => Some(self.fault.at_ms),
            (_, Some(_), None) => self.fault.until_ms,
            (_, Some(_), Some(_)) => None,
        }
    }
}

impl Supervisor {
    pub fn new(
        processes: Vec<Process>,
        slices: Slice,
        clock: Clock,
        active: watch::Sender<Vec<Fault>>,
    ) -> Result<Self> {
        let keepers: Vec<_> = processes.into_iter().map(Keeper::new).collect::<Result<_>>()?;
        let sampler = Sampler::start(clock, keepers.iter().map(|keeper| keeper.process.clone()).collect())?;
        Ok(Self { keepers, sampler, slices, clock, active, faults: Vec::new() })
    }

    /// Runs until `orders`, which brings further faults, is closed. Every process dies with it.
    pub fn run(mut self, orders: &Receiver<Vec<Fault>>) -> Result<Accounts> {
        loop {
            self.keepers.iter_mut().try_for_each(Keeper::check)?;
            self.advance()?;
            let waits = self.faults.iter().filter_map(Tracked::next_ms).map(|ms| self.clock.until(ms));
            match orders.recv_timeout(waits.fold(CHECK_PERIOD, Duration::min)) {
                Ok(faults) => self.add(faults)?,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return self.close(),
            }
        }
    }

    fn add(&mut self, faults: Vec<Fault>) -> Result<()> {
        let track = |fault| Tracked { fault, has_snapshots: false, struck_ms: None, ended_ms: None };
        self.faults.extend(faults.into_iter().map(track));
        let all: Vec<_> = self.faults.iter().map(|tracked| tracked.fault).collect();
        self.keepers.iter().try_for_each(|keeper| keeper.folder.write_faults(&all))
    }

    /// Takes every step that is due, the earliest first, and then settles the processes and links.
    fn advance(&mut self) -> Result<()> {
        let now = self.clock.now();
        let step = |(index, tracked): (usize, &Tracked)| Some((tracked.next_ms()?, index));
        while let Some((_, index)) =
            self.faults.iter().enumerate().filter_map(step).min().filter(|s| s.0 <= now)
        {
            self.step(index)?;
        }
        let in_force = self.faults.iter().filter(|t| t.struck_ms.is_some() && t.ended_ms.is_none());
        let active: Vec<_> = in_force.map(|tracked| tracked.fault).collect();
        self.active.send_if_modified(|old| std::mem::replace(old, active.clone()) != active);
        for keeper in &self.keepers {
            let hits = active.iter().filter(|fault| fault.hits(keeper.operator, keeper.slice, self.slices));
            let kinds: Vec<_> = hits.map(|fault| fault.kind).collect();
            if kinds.contains(&FaultKind::Pause) {
                keeper.pause()?;
            } else if !kinds.iter().any(|kind| kind.kills()) {
                keeper.run()?;
            }
        }
        Ok(())
    }

    fn step(&mut self, index: usize) -> Result<()> {
        let Tracked { fault, struck_ms, .. } = self.faults[index];
        let hit = |keeper: &&Keeper| fault.hits(keeper.operator, keeper.slice, self.slices);
        let victims: Vec<_> = self.keepers.iter().filter(hit).collect();
        let (tracked, now) = (&mut self.faults[index], self.clock.now());
        let nodes: Vec<_> = fault.nodes.iter().map(|node| node.0).collect();
        if struck_ms.is_some() {
            tracing::info!("{:.2} s: {} of {nodes:?} ends", seconds(now), fault.kind.name());
            tracked.ended_ms = Some(now);
            return Ok(());
        }
        let rolls_back = matches!(fault.kind, FaultKind::Rollback(_));
        if rolls_back && !std::mem::replace(&mut tracked.has_snapshots, true) {
            return victims.iter().try_for_each(|victim| victim.snapshot(index));
        }
        if fault.kind.kills() {
            victims.iter().try_for_each(|victim| victim.kill())?;
        }
        let now = self.clock.now();
        tracked.struck_ms = Some(now);
        if rolls_back || fault.kind == FaultKind::Wipe {
            victims.iter().for_each(|victim| victim.wipe());
        }
        if rolls_back {
            victims.iter().for_each(|victim| victim.restore(index));
        }
        tracing::info!("{:.2} s: {} strikes {nodes:?}", seconds(now), fault.kind.name());
        Ok(())
    }

    fn close(mut self) -> Result<Accounts> {
        self.sampler.finish();
        self.keepers.iter().try_for_each(|keeper| keeper.process.lock().check())?;
        self.keepers.iter().try_for_each(Keeper::kill)?;
        self.keepers.iter_mut().try_for_each(Keeper::finish)?;
        let operators = self.keepers.chunks(self.slices.into());
        let usage = |workers: &[Keeper]| {
            workers.iter().fold(Usage::default(), |sum, worker| sum + worker.process.lock().usage())
        };
        let score = |index: usize, fault: &Fault| {
            let scores = self.keepers.iter().map(|keeper| keeper.folder.score(index));
            matches!(fault.kind, FaultKind::Lie(_)).then(|| scores.sum::<gridsum_adversary::Score>())
        };
        let struck = |(index, Tracked { fault, struck_ms, ended_ms, .. }): (usize, &Tracked)| Struck {
            kind: fault.kind.name(),
            nodes: fault.nodes.iter().map(|node| node.0).collect(),
            struck_s: struck_ms.map(seconds),
            ended_s: ended_ms.map(seconds),
            lies_sent: score(index, fault).map(|score| score.sent),
            lies_heard: score(index, fault).map(|score| score.heard),
        };
        let faults = self.faults.iter().enumerate().map(struck).collect();
        Ok(Accounts { aggregators: operators.map(usage).collect(), faults, gateways: Vec::new() })
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;
    use crate::folder::NodeFolder;
    use gridsum_protocol::Operator;
    use std::fs::{self, File};
    use std::os::unix::fs::PermissionsExt;
    use std::process::Command;

    fn until<T>(what: &str, ask: impl Fn() -> Option<T>) -> T {
        gridsum_fixtures::process::poll(Duration::from_secs(60), 10, ask)
            .unwrap_or_else(|| panic!("gave up waiting until {what}"))
    }

    #[test]
    fn a_snapshot_that_hangs_holds_up_no_other_fault() {
        let root = tempfile::tempdir().unwrap();
        let (program, log) = (root.path().join("program"), |node| root.path().join(format!("{node}.log")));
        let folder = |node| NodeFolder::at(&root.path().join(format!("{node}"))).unwrap();
        fs::write(&program, "#!/bin/sh\necho $$\nexec sleep 600\n").unwrap();
        fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
        (1..=2).for_each(|node| fs::create_dir_all(folder(node).data()).unwrap());
        // Opening a pipe waits for a writer.
        let pipe = folder(1).data().join("pipe");
        assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());

        let process =
            |node| Process::new((Operator(node), 0), folder(node), program.clone(), false, log(node));
        let clock = Clock { zero: gridsum_client::now_ms() };
        let supervisor = Supervisor::new(vec![process(1), process(2)], 1, clock, watch::Sender::default());
        let (orders, inbox) = std::sync::mpsc::channel();
        let supervisor = std::thread::spawn(move || supervisor?.run(&inbox));
        let pid = |node, life| fs::read_to_string(log(node)).ok()?.lines().nth(life).map(str::to_owned);
        until("both run", || pid(1, 0).and(pid(2, 0)));

        let fault = |kind, node, at_ms, until_ms| Fault {
            kind,
            nodes: [Operator(node)].into_iter().collect(),
            worker: None,
            at_ms,
            until_ms,
        };
        let faults =
            [fault(FaultKind::Rollback(0), 1, 3_600_000, None), fault(FaultKind::Wipe, 2, 1, Some(2))];
        orders.send(faults.into()).unwrap();
        until("the second is back", || pid(2, 1));
        assert!(!folder(2).data().exists());

        drop(File::options().write(true).open(pipe).unwrap());
        let error = supervisor.join().unwrap().unwrap_err().to_string();
        assert!(error.starts_with("cannot copy"), "{error}");
    }
}
