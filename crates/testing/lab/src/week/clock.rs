//! A clock that the lab winds on, for nodes that are to live through a week in a minute.

use anyhow::{Context, Result};
use gridsum_client::now_ms;
use gridsum_node::{Config, FaultHook};
use gridsum_protocol::UnixMs;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

const POLL_PERIOD: Duration = Duration::from_millis(10);

/// A file that says how far the nodes' time is from this machine's. Between settings it runs at the usual speed.
pub struct WoundClock(pub PathBuf);

impl WoundClock {
    /// Runs an ordinary node by this clock, until it is told to stop.
    pub fn serve(self, config: &Config) -> Result<()> {
        let offset = Arc::new(Offset(self.read()?.into()));
        let followed = offset.clone();
        std::thread::Builder::new().name("clock".into()).spawn(move || {
            loop {
                std::thread::sleep(POLL_PERIOD);
                self.read().into_iter().for_each(|offset_ms| followed.0.store(offset_ms, Relaxed));
            }
        })?;
        gridsum_node::serve(config, offset)
    }

    /// Sets the time. No node sees half a file.
    pub(super) fn set(&self, time: UnixMs) -> Result<()> {
        let draft = self.0.with_extension("new");
        fs::write(&draft, time.wrapping_sub(now_ms()).cast_signed().to_string())?;
        Ok(fs::rename(draft, &self.0)?)
    }

    fn read(&self) -> Result<i64> {
        let read = || anyhow::Ok(fs::read_to_string(&self.0)?.parse()?);
        read().with_context(|| self.0.display().to_string())
    }
}

struct Offset(AtomicI64);

impl FaultHook for Offset {
    fn skipped_ms(&self) -> i64 {
        self.0.load(Relaxed)
    }
}
