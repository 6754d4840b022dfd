//! The thread that owns the processes, and strikes each fault on time.
//!
//! Faults overlap, so none is undone directly. At every change the supervisor works out what state each
//! process should be in under all the faults in force, and puts it there.

use super::process::Process;
use super::snapshot::Snapshot;
use super::traffic::Connections;
use crate::clock::{Clock, Ms, seconds};
use crate::record::{Struck, Usage};
use crate::scenario::{Fault, FaultKind};
use anyhow::Result;
use gridsum_protocol::Slice;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;
use tokio::sync::watch;

const SAMPLE_MS: Ms = 250;

/// What a testbed's nodes used, and what was done to them.
#[derive(Clone, Debug)]
pub struct Accounts {
    /// Operator 1 first.
    pub aggregators: Vec<Usage>,
    /// In the order in which they were given.
    pub faults: Vec<Struck>,
}

pub(super) struct Supervisor {
    pub processes: Vec<Process>,
    pub slices: Slice,
    pub clock: Clock,
    /// The faults in force, for the proxies.
    pub active: watch::Sender<Vec<Fault>>,
    pub faults: Vec<Tracked>,
    pub sampled_ms: Ms,
}

/// A fault and its progress.
pub(super) struct Tracked {
    fault: Fault,
    /// One for each process that it hits, once they are taken.
    snapshots: Option<Vec<Snapshot>>,
    struck_ms: Option<Ms>,
    ended_ms: Option<Ms>,
}

impl Tracked {
    fn next_ms(&self) -> Option<Ms> {
        match (self.fault.kind, self.struck_ms, self.ended_ms) {
            (FaultKind::Rollback(snapshot_ms), None, _) if self.snapshots.is_none() => Some(snapshot_ms),
            (_, None, _) => Some(self.fault.at_ms),
            (_, Some(_), None) => self.fault.until_ms,
            (_, Some(_), Some(_)) => None,
        }
    }
}

impl Supervisor {
    /// Runs until `orders`, which brings further faults, is closed. Every process dies with it.
    pub fn run(mut self, orders: &Receiver<Vec<Fault>>) -> Result<Accounts> {
        loop {
            self.processes.iter_mut().try_for_each(Process::check)?;
            self.advance()?;
            // One sample falls on time zero, to tell set-up from work.
            let sample_ms = (self.sampled_ms.div_euclid(SAMPLE_MS) + 1) * SAMPLE_MS;
            let next_ms = self.faults.iter().filter_map(Tracked::next_ms).fold(sample_ms, Ms::min);
            match orders.recv_timeout(self.clock.until(next_ms).min(Duration::from_secs(1))) {
                Ok(faults) => self.add(faults)?,
                Err(RecvTimeoutError::Timeout) if next_ms == sample_ms => self.sample(),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return self.close(),
            }
        }
    }

    fn add(&mut self, faults: Vec<Fault>) -> Result<()> {
        let track = |fault| Tracked { fault, snapshots: None, struck_ms: None, ended_ms: None };
        self.faults.extend(faults.into_iter().map(track));
        let all: Vec<_> = self.faults.iter().map(|tracked| tracked.fault).collect();
        self.processes.iter().try_for_each(|process| process.folder.write_faults(&all))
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
        for process in &mut self.processes {
            let hits = active.iter().filter(|fault| fault.hits(process.operator, process.slice, self.slices));
            let kinds: Vec<_> = hits.map(|fault| fault.kind).collect();
            if kinds.contains(&FaultKind::Pause) {
                process.set_paused(true)?;
            } else if !kinds.iter().any(|kind| kind.kills()) {
                process.run()?;
            }
        }
        Ok(())
    }

    fn step(&mut self, index: usize) -> Result<()> {
        let Tracked { fault, struck_ms, .. } = self.faults[index];
        if fault.kind.kills() && struck_ms.is_none() {
            self.sample();
        }
        let hit = |process: &&mut Process| fault.hits(process.operator, process.slice, self.slices);
        let mut victims: Vec<_> = self.processes.iter_mut().filter(hit).collect();
        let (tracked, now) = (&mut self.faults[index], self.clock.now());
        let nodes: Vec<_> = fault.nodes.iter().map(|node| node.0).collect();
        if struck_ms.is_some() {
            tracing::info!("{:.2} s: {} of {nodes:?} ends", seconds(now), fault.kind.name());
            tracked.ended_ms = Some(now);
            return Ok(());
        }
        if matches!(fault.kind, FaultKind::Rollback(_)) && tracked.snapshots.is_none() {
            let name = format!("snapshot-{index}");
            tracked.snapshots = Some(victims.iter_mut().map(|v| v.snapshot(&name)).collect::<Result<_>>()?);
            return Ok(());
        }
        tracing::info!("{:.2} s: {} strikes {nodes:?}", seconds(now), fault.kind.name());
        tracked.struck_ms = Some(now);
        if fault.kind.kills() {
            victims.iter_mut().for_each(|victim| victim.kill());
            victims.iter_mut().for_each(|victim| victim.reap());
        }
        if matches!(fault.kind, FaultKind::Wipe | FaultKind::Rollback(_)) {
            victims.iter_mut().try_for_each(|victim| victim.discard_data())?;
        }
        for (victim, snapshot) in victims.iter().zip(tracked.snapshots.take().unwrap_or_default()) {
            snapshot.restore(&victim.folder.data())?;
        }
        Ok(())
    }

    fn sample(&mut self) {
        let connections = Connections::sample();
        let counted = self.sampled_ms >= 0;
        self.sampled_ms = self.clock.now();
        self.processes.iter_mut().for_each(|process| process.sample(&connections, counted));
    }

    fn close(mut self) -> Result<Accounts> {
        self.processes.iter_mut().try_for_each(Process::check)?;
        self.sample();
        self.processes.iter_mut().for_each(Process::kill);
        let operators = self.processes.chunks(self.slices.into());
        let usage = |workers: &[Process]| workers.iter().fold(Usage::default(), |sum, w| sum + w.usage());
        let score = |index: usize, fault: &Fault| {
            let scores = self.processes.iter().map(|process| process.folder.score(index));
            matches!(fault.kind, FaultKind::Lie(_)).then(|| scores.sum::<gridsum_liars::Score>())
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
        Ok(Accounts { aggregators: operators.map(usage).collect(), faults })
    }
}
