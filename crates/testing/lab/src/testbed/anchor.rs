//! One operator's anchor in a testbed. It starts with the operator's first worker, and outlives all of its faults.

use super::process::tail;
use super::snapshot;
use crate::anchor::Site;
use crate::gauge::{Gauge, Sockets};
use crate::record::Usage;
use anyhow::{Context, Result, bail};
use gridsum_anchor::Key;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

/// Dropping it kills the process.
pub(super) struct Anchor {
    site: Site,
    log: PathBuf,
    life: Option<(Child, Gauge)>,
}

impl Anchor {
    /// Prepares a blank one.
    pub fn new(folder: PathBuf, key: &Key, log: PathBuf) -> Result<Self> {
        let _ = fs::remove_dir_all(&folder);
        let site = Site::at(folder)?;
        key.write(&site.key_file())?;
        Ok(Self { site, log, life: None })
    }

    pub fn address(&self) -> SocketAddr {
        self.site.port.address()
    }

    /// Starts it, unless it has been. It dies with the calling thread.
    pub fn start(&mut self, program: &Path) -> Result<()> {
        if self.life.is_none() {
            let (mut command, log) = (self.site.command(program), File::create(&self.log)?);
            let child = command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn();
            let child = child.with_context(|| format!("cannot start {}", program.display()))?;
            let gauge = Gauge::new(child.id());
            self.life = Some((child, gauge));
        }
        Ok(())
    }

    /// Fails, with the end of its log, if it has exited.
    pub fn check(&mut self) -> Result<()> {
        match self.life.as_mut().map(|(child, _)| child.try_wait()).transpose()?.flatten() {
            Some(status) => bail!("an anchor exited by itself ({status}). {}", tail(&self.log)),
            None => Ok(()),
        }
    }

    /// What it has used since the last reading, and its peak of memory.
    pub fn read(&mut self, sockets: &Sockets) -> Usage {
        self.life.as_mut().map(|(_, gauge)| gauge.read(sockets)).unwrap_or_default()
    }

    pub fn disk_bytes(&self) -> u64 {
        snapshot::size(&self.site.data())
    }
}

impl Drop for Anchor {
    fn drop(&mut self) {
        let _ = self.life.take().map(|(mut child, _)| child.kill().and_then(|()| child.wait()));
    }
}
