//! One worker's process, through all its restarts, and what it and its mirror and its anchor have used.

use super::anchor::Anchor;
use super::snapshot::{self, Snapshot};
use super::switch::Switch;
use super::tether::tethered;
use crate::folder::NodeFolder;
use crate::gauge::{Gauge, Sockets};
use crate::record::Usage;
use anyhow::{Context, Result, anyhow};
use gridsum_fixtures::process::{Guarded, Logged, tail};
use gridsum_protocol::{Operator, Slice};
use rustix::process::{Pid, Signal, setpriority_process};
use std::fs::{self};
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::{Duration, Instant};

pub(super) struct Process {
    pub operator: Operator,
    pub slice: Slice,
    pub folder: NodeFolder,
    pub switch: Arc<Switch>,
    /// An operator's first worker has it.
    pub anchor: Option<Anchor>,
    program: PathBuf,
    /// Whether it runs as a lab node, which can skew and lie.
    hooked: bool,
    log: PathBuf,
    life: Option<Life>,
    usage: Usage,
    /// Whether there has been a sample since time zero. Until then only the peaks count.
    counting: bool,
    discarded: usize,
}

/// One run of the program, and its counters at the last sample.
struct Life {
    child: Guarded,
    gauge: Gauge,
    mirror: Option<Gauge>,
}

impl Process {
    pub fn new(
        worker: (Operator, Slice),
        folder: NodeFolder,
        program: PathBuf,
        hooked: bool,
        log: PathBuf,
    ) -> Self {
        let (operator, slice) = worker;
        Self {
            operator,
            slice,
            folder,
            switch: Arc::default(),
            anchor: None,
            program,
            hooked,
            log,
            life: None,
            usage: Usage::default(),
            counting: false,
            discarded: 0,
        }
    }

    /// Starts it, unless another kill has struck since this was asked for.
    pub fn start(&mut self) -> Result<()> {
        self.anchor.iter_mut().try_for_each(|anchor| anchor.start(&self.program))?;
        if !self.switch.is_on() {
            return Ok(());
        }

        let mut command = tethered(&self.program);
        command.arg(if self.hooked { "lab-node" } else { "node" }).arg("--config").arg(self.folder.config());
        command.env("RUNTIME_DIRECTORY", self.folder.memory());
        let child = Logged::start(&mut command, self.log.clone())?.child;
        let life = self.life.insert(Life { gauge: Gauge::new(child.0.id()), child, mirror: None });
        self.switch.attach(&life.child.0)
    }

    /// Makes sure that it is dead, and waits until it has let go of its ports and files. Fails if it had died
    /// of something else first.
    pub fn reap(&mut self) -> Result<()> {
        self.switch.detach();
        let Some(life) = &mut self.life else { return Ok(()) };
        // This fails only if it is gone already.
        let _ = life.child.0.kill();
        hasten(life.child.0.id());
        // Its CPU time can still be read, though its memory and connections cannot.
        self.sample(&Sockets::default(), self.counting);
        match self.life.take().and_then(|mut life| life.child.0.wait().ok()) {
            Some(status) if status.signal() != Some(Signal::KILL.as_raw()) => Err(self.died(status)),
            _ => Ok(()),
        }
    }

    /// Fails, with the end of its log, if it has exited although nobody killed it.
    pub fn check(&mut self) -> Result<()> {
        self.anchor.iter_mut().try_for_each(Anchor::check)?;
        let Some(status) = self.life.as_mut().and_then(|life| self.switch.unexpected_exit(&mut life.child.0))
        else {
            return Ok(());
        };
        self.life = None;
        Err(self.died(status))
    }

    fn died(&self, status: ExitStatus) -> anyhow::Error {
        let (operator, slice) = (self.operator, self.slice);
        anyhow!("aggregator {operator}, worker {slice}, exited by itself ({status}). {}", tail(&self.log))
    }

    /// Copies the data folder, once the switch's hold has reached the process.
    pub fn snapshot(&self, name: &str) -> Result<Snapshot> {
        let patience = Instant::now() + Duration::from_secs(5);
        while self.life.as_ref().is_some_and(|life| !life.gauge.is_stopping()) && Instant::now() < patience {
            std::thread::sleep(Duration::from_millis(1));
        }
        let snapshot = Snapshot::take(&self.folder.data(), self.folder.path().join(name));
        snapshot.with_context(|| format!("cannot copy {}", self.folder.data().display()))
    }

    /// Takes the data folder away. Deleting gigabytes would hold up the restart, so that is done aside.
    pub fn discard_data(&mut self) -> Result<()> {
        self.discarded += 1;
        let bin = self.folder.path().join(format!("discarded-{}", self.discarded));
        if self.folder.data().exists() {
            fs::rename(self.folder.data(), &bin)?;
            std::thread::spawn(move || fs::remove_dir_all(bin));
        }
        Ok(())
    }

    /// Adds what was used since the last sample, if that was `after_zero` too.
    pub fn sample(&mut self, sockets: &Sockets, after_zero: bool) {
        let counted = std::mem::replace(&mut self.counting, after_zero);
        let disk_bytes =
            snapshot::size(&self.folder.data()) + self.anchor.as_ref().map_or(0, Anchor::disk_bytes);
        self.usage.disk_bytes = self.usage.disk_bytes.max(disk_bytes);
        let mut spent = self.anchor.as_mut().map(|anchor| anchor.read(sockets)).unwrap_or_default();
        if let Some(life) = &mut self.life {
            let mirror = crate::mirror::pid(&self.folder.config());
            if mirror != life.mirror.as_ref().map(Gauge::pid) {
                life.mirror = mirror.map(Gauge::new);
            }
            let mirror = life.mirror.as_mut().map(|gauge| gauge.read(sockets)).unwrap_or_default();
            spent = spent + life.gauge.read(sockets) + mirror;
        }
        self.usage.peak_rss_mb = self.usage.peak_rss_mb.max(spent.peak_rss_mb);
        if counted {
            self.usage = self.usage + Usage { peak_rss_mb: 0.0, ..spent };
        }
    }

    pub fn usage(&self) -> Usage {
        self.usage
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.reap();
    }
}

/// A killed process keeps its ports until each thread has had a turn, which those that yield to all else may not get for
/// seconds. Without the right to raise a priority, this does nothing.
fn hasten(pid: u32) {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    for thread in threads.filter_map(|thread| Pid::from_raw(thread.file_name().to_str()?.parse().ok()?)) {
        let _ = setpriority_process(Some(thread), 0);
    }
}
