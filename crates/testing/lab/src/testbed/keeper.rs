//! The thread that does a fault's slow work for one process: starting, reaping, copying and wiping.
//!
//! Signals go out at once, from whoever calls. The rest follows in order, so a process never starts before
//! its disk is as the faults have left it.

use super::process::Process;
use super::switch::Switch;
use crate::folder::NodeFolder;
use anyhow::{Context, Result, anyhow};
use gridsum_protocol::{Operator, Slice};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

const CHECK_PERIOD: Duration = Duration::from_millis(250);

/// Dropping it kills the process.
pub(super) struct Keeper {
    pub operator: Operator,
    pub slice: Slice,
    pub folder: NodeFolder,
    /// Locked for as long as a chore takes.
    pub process: Arc<Mutex<Process>>,
    switch: Arc<Switch>,
    /// Each fault adds four at most, which is its bound.
    chores: Option<Sender<Chore>>,
    thread: Option<JoinHandle<Result<()>>>,
}

/// Snapshots are named by the number of their fault.
enum Chore {
    Start,
    Reap,
    Wipe,
    Snapshot(usize),
    Restore(usize),
}

impl Keeper {
    /// The process is not started yet.
    pub fn new(process: Process) -> Result<Self> {
        let (operator, slice, folder) = (process.operator, process.slice, process.folder.clone());
        let (switch, process) = (process.switch.clone(), Arc::new(Mutex::new(process)));
        let ((chores, inbox), kept) = (mpsc::channel(), process.clone());
        let thread = std::thread::Builder::new().name("keeper".into()).spawn(move || work(&kept, &inbox))?;
        Ok(Self { operator, slice, folder, process, switch, chores: Some(chores), thread: Some(thread) })
    }

    /// Starts it, or wakes it, unless it is running.
    pub fn run(&self) -> Result<()> {
        self.switch.set_paused(false)?;
        if self.switch.turn_on() {
            self.order(Chore::Start);
        }
        Ok(())
    }

    pub fn pause(&self) -> Result<()> {
        self.switch.set_paused(true)
    }

    /// Waits for a start or a snapshot that is under way. Killing sooner would be a milder fault than was asked
    /// for, and the record would not show it; a late strike it does show.
    pub fn kill(&self) -> Result<()> {
        while self.switch.is_behind() && !self.has_stopped() {
            std::thread::sleep(Duration::from_millis(1));
        }
        self.switch.turn_off().map(|()| self.order(Chore::Reap))
    }

    /// Follows a kill.
    pub fn wipe(&self) {
        self.order(Chore::Wipe);
    }

    /// Stops the process now, and lets it go on once its data folder is copied.
    pub fn snapshot(&self, fault: usize) -> Result<()> {
        self.switch.hold().map(|()| self.order(Chore::Snapshot(fault)))
    }

    /// Follows a wipe.
    pub fn restore(&self, fault: usize) {
        self.order(Chore::Restore(fault));
    }

    /// Fails if a chore has, or if the process has exited by itself.
    pub fn check(&mut self) -> Result<()> {
        if self.has_stopped() { self.finish() } else { Ok(()) }
    }

    /// Waits for the chores that are left, and kills the process.
    pub fn finish(&mut self) -> Result<()> {
        self.chores = None;
        let Some(thread) = self.thread.take() else { return Ok(()) };
        thread.join().map_err(|_| anyhow!("a keeper panicked"))?
    }

    fn has_stopped(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    fn order(&self, chore: Chore) {
        // If the thread is gone, `check` says why.
        let _ = self.chores.as_ref().map(|chores| chores.send(chore));
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        let _ = self.switch.turn_off();
        let _ = self.finish();
    }
}

/// The process is tethered to this thread, and dies when it ends.
fn work(process: &Mutex<Process>, chores: &Receiver<Chore>) -> Result<()> {
    let mut snapshots = BTreeMap::new();
    loop {
        let chore = chores.recv_timeout(CHECK_PERIOD);
        let mut process = process.lock();
        process.check()?;
        match chore {
            Ok(Chore::Start) => process.start()?,
            Ok(Chore::Reap) => process.reap()?,
            Ok(Chore::Wipe) => process.discard_data()?,
            Ok(Chore::Snapshot(fault)) => {
                snapshots.insert(fault, process.snapshot(&format!("snapshot-{fault}"))?);
                process.switch.release()?;
            }
            Ok(Chore::Restore(fault)) => {
                let snapshot = snapshots.remove(&fault).context("a rollback came before its snapshot")?;
                snapshot.restore(&process.folder.data())?;
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return process.reap(),
        }
    }
}
