//! One worker's process, through all its restarts, and what it has used.

use super::snapshot::{self, Snapshot};
use super::switch::Switch;
use super::tether;
use super::traffic::Connections;
use crate::folder::NodeFolder;
use crate::record::Usage;
use anyhow::{Context, Result, anyhow};
use gridsum_protocol::{Operator, Slice};
use rustix::process::Signal;
use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

const LOG_LINES_SHOWN: usize = 30;

pub(super) struct Process {
    pub operator: Operator,
    pub slice: Slice,
    pub folder: NodeFolder,
    pub switch: Arc<Switch>,
    program: PathBuf,
    /// Whether it runs as a lab node, which can skew and lie.
    tapped: bool,
    log: PathBuf,
    life: Option<Life>,
    usage: Usage,
    /// Whether there has been a sample since time zero. Until then only the peaks count.
    counting: bool,
    discarded: usize,
}

/// One run of the program, and its counters at the last sample.
struct Life {
    child: Child,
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
            switch: Arc::default(),
            program,
            tapped,
            log,
            life: None,
            usage: Usage::default(),
            counting: false,
            discarded: 0,
        }
    }

    /// Starts it, unless another kill has struck since this was asked for.
    pub fn start(&mut self) -> Result<()> {
        if !self.switch.is_on() {
            return Ok(());
        }
        let log = File::options().create(true).append(true).open(&self.log)?;
        let mut command = tether::command(&self.program);
        command.arg(if self.tapped { "lab-node" } else { "node" }).arg("--config").arg(self.folder.config());
        let child = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn();
        let child = child.with_context(|| format!("cannot start {}", self.program.display()))?;
        let life = self.life.insert(Life { child, cpu_s: 0.0, connections: HashMap::new() });
        self.switch.attach(&life.child)
    }

    /// Makes sure that it is dead, and waits until it has let go of its ports and files. Fails if it had died
    /// of something else first.
    pub fn reap(&mut self) -> Result<()> {
        self.switch.detach();
        let Some(life) = &mut self.life else { return Ok(()) };
        // This fails only if it is gone already.
        let _ = life.child.kill();
        // Its CPU time can still be read, though its memory and connections cannot.
        self.sample(&Connections::default(), self.counting);
        match self.life.take().and_then(|mut life| life.child.wait().ok()) {
            Some(status) if status.signal() != Some(Signal::KILL.as_raw()) => Err(self.died(status)),
            _ => Ok(()),
        }
    }

    /// Fails, with the end of its log, if it has exited although nobody killed it.
    pub fn check(&mut self) -> Result<()> {
        let Some(status) = self.life.as_mut().and_then(|life| self.switch.unexpected_exit(&mut life.child))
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

    /// Copies the data folder, once every thread has obeyed the switch's hold.
    pub fn snapshot(&self, name: &str) -> Result<Snapshot> {
        let patience = Instant::now() + Duration::from_secs(5);
        while self.life.as_ref().is_some_and(|life| !life.is_still()) && Instant::now() < patience {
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
    pub fn sample(&mut self, connections: &Connections, after_zero: bool) {
        let counted = std::mem::replace(&mut self.counting, after_zero);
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
        let _ = self.reap();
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
