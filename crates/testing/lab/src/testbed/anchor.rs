//! One operator's anchor in a testbed. It starts with the operator's first worker, and outlives all of its faults.

use super::snapshot;
use crate::anchor::Site;
use crate::gauge::{Gauge, Sockets};
use crate::record::Usage;
use anyhow::Result;
use gridsum_anchor::Key;
use gridsum_fixtures::process::Logged;
use std::fs::{self};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

/// Dropping it kills the process.
pub(super) struct Anchor {
    site: Site,
    log: PathBuf,
    life: Option<(Logged, Gauge)>,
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
            let child = Logged::start_afresh(&mut self.site.command(program), self.log.clone())?;
            let gauge = Gauge::new(child.child.0.id());
            self.life = Some((child, gauge));
        }
        Ok(())
    }

    /// Fails, with the end of its log, if it has exited.
    pub fn check(&mut self) -> Result<()> {
        self.life.iter_mut().try_for_each(|(child, _)| child.check("an anchor"))
    }

    /// What it has used since the last reading, and its peak of memory.
    pub fn read(&mut self, sockets: &Sockets) -> Usage {
        self.life.as_mut().map(|(_, gauge)| gauge.read(sockets)).unwrap_or_default()
    }

    pub fn disk_bytes(&self) -> u64 {
        snapshot::size(&self.site.data())
    }
}
