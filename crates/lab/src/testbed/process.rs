//! One worker's process, through all its restarts, and what it has used.

use super::snapshot::{self, Snapshot};
use super::tether;
use super::traffic::Connections;
use crate::folder::NodeFolder;
use crate::record::Usage;
use anyhow::{Context, Result, bail};
use gridsum_protocol::{Operator, Slice};
use rustix::process::{Pid, Signal, kill_process};
use std::collections::HashMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

const LOG_LINES_SHOWN: usize = 30;

pub(super) struct Process {
    pub operator: Operator,
    pub slice: Slice,
    pub folder: NodeFolder,
    program: PathBuf,
    /// Whether it runs as a lab node, which can skew and lie.
    tapped: bool,
    log: PathBuf,
    life: Option<Life>,
    usage: Usage,
    discarded: usize,
}

/// One run of the program, and its counters at the last sample.
struct Life {
    child: Child,
    paused: bool,
    cpu_s: f64,
    connections: HashMap<u64, [u64; 2]>,
}

impl Process {
    pub fn new(
        worker: (Operator, Slice),
        folder: NodeFolder,
        program: PathBuf,
        tapped: bool,
        log: PathBuf,
    ) -> Self {
        let (operator, slice) = worker;
        Self {
            operator,
            slice,
            folder,
            program,
            tapped,
            log,
            life: None,
            usage: Usage::default(),
            discarded: 0,
        }
    }

    /// Starts it, or wakes it, unless it is running.
    pub fn run(&mut self) -> Result<()> {
        if self.life.is_some() {
            return self.set_paused(false);
        }
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = tether::command(&self.program);
        command.arg(if self.tapped { "lab-node" } else { "node" }).arg("--config").arg(self.folder.config());
        let child = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn();
        let child = child.with_context(|| format!("cannot start {}", self.program.display()))?;
        self.life = Some(Life { child, paused: false, cpu_s: 0.0, connections: HashMap::new() });
        Ok(())
    }

    pub fn set_paused(&mut self, paused: bool) -> Result<()> {
        if let Some(life) = self.life.as_mut().filter(|life| life.paused != paused) {
            kill_process(Pid::from_child(&life.child), if paused { Signal::STOP } else { Signal::CONT })?;
            life.paused = paused;
        }
        Ok(())
    }

    /// Sends SIGKILL. What it used since the last sample is not counted.
    pub fn kill(&mut self) {
        if let Some(life) = &mut self.life {
            // This fails only if it is gone already.
            let _ = life.child.kill();
        }
    }

    /// Waits until a killed process has let go of its ports and files.
    pub fn reap(&mut self) {
        if let Some(mut life) = self.life.take() {
            let _ = life.child.wait();
        }
    }

    /// Fails, with the end of its log, if it has exited although nobody killed it.
    pub fn check(&mut self) -> Result<()> {
        let Some(Ok(Some(status))) = self.life.as_mut().map(|life| life.child.try_wait()) else {
            return Ok(());
        };
        self.life = None;
        let (operator, slice) = (self.operator, self.slice);
        bail!("aggregator {operator}, worker {slice}, exited by itself ({status}). {}", tail(&self.log))
    }

    /// Copies the data folder, with every thread held still for the moment that this takes.
    pub fn snapshot(&mut self, name: &str) -> Result<Snapshot> {
        let was_paused = self.life.as_ref().is_some_and(|life| life.paused);
        self.set_paused(true)?;
        let patience = Instant::now() + Duration::from_secs(5);
        while self.life.as_ref().is_some_and(|life| !life.is_still()) && Instant::now() < patience {
            std::thread::sleep(Duration::from_millis(1));
        }
        let snapshot = Snapshot::take(&self.folder.data(), self.folder.path().join(name));
        self.set_paused(was_paused)?;
        snapshot.with_context(|| format!("cannot copy {}", self.folder.data().display()))
    }

    /// Takes the data folder away. Deleting gigabytes would hold up the next fault, so that is done aside.
    pub fn discard_data(&mut self) -> Result<()> {
        self.discarded += 1;
        let bin = self.folder.path().join(format!("discarded-{}", self.discarded));
        if self.folder.data().exists() {
            fs::rename(self.folder.data(), &bin)?;
            std::thread::spawn(move || fs::remove_dir_all(bin));
        }
        Ok(())
    }

    /// Adds what was used since the last sample. Before time zero, only the peaks are `counted`.
    pub fn sample(&mut self, connections: &Connections, counted: bool) {
        self.usage.disk_bytes = self.usage.disk_bytes.max(snapshot::size(&self.folder.data()));
        let Some(life) = &mut self.life else { return };
        self.usage.peak_rss_mb = self.usage.peak_rss_mb.max(life.peak_rss_mb().unwrap_or_default());
        let cpu_s = life.cpu_s().unwrap_or(life.cpu_s);
        let mut spent =
            Usage { cpu_s: cpu_s - std::mem::replace(&mut life.cpu_s, cpu_s), ..Usage::default() };
        for (inode, [received, sent]) in connections.of(life.child.id()) {
            let [received_before, sent_before] =
                life.connections.insert(inode, [received, sent]).unwrap_or_default();
            spent.bytes_in += received.saturating_sub(received_before);
            spent.bytes_out += sent.saturating_sub(sent_before);
        }
        if counted {
            self.usage = self.usage + spent;
        }
    }

    pub fn usage(&self) -> Usage {
        self.usage
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        self.reap();
    }
}

impl Life {
    fn cpu_s(&self) -> Option<f64> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.child.id())).ok()?;
        let user_and_system = stat_fields(&stat).skip(11).take(2);
        let ticks: u64 = user_and_system.filter_map(|ticks| ticks.parse::<u64>().ok()).sum();
        Some(ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
    }

    fn peak_rss_mb(&self) -> Option<f64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.child.id())).ok()?;
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
        Some(line.split_whitespace().next()?.parse::<f64>().ok()? / 1024.0)
    }

    /// A thread in the middle of a write finishes it before it stops.
    fn is_still(&self) -> bool {
        let threads = fs::read_dir(format!("/proc/{}/task", self.child.id())).into_iter().flatten().flatten();
        let mut stats = threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
        stats.all(|stat| matches!(stat_fields(&stat).next(), Some("T" | "Z")))
    }
}

/// The last lines of a log, for an error message.
pub(super) fn tail(path: &Path) -> String {
    let log = String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned();
    let lines: Vec<_> = log.lines().collect();
    let tail = lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n");
    format!("The end of {}:\n{tail}", path.display())
}

/// The fields after the program's name, which may itself hold spaces.
fn stat_fields(stat: &str) -> impl Iterator<Item = &str> {
    stat.rsplit(')').next().unwrap_or_default().split_whitespace()
}
