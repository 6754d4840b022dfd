//! Lab nodes: the ordinary node, with a [`Tap`] at its boundary that acts out `skew` and `lie` faults.

mod cues;

pub use cues::{Cues, Lie};

use crate::folder::NodeFolder;
use crate::scenario::{Fault, FaultKind};
use anyhow::{Context, Result, ensure};
use gridsum_node::{Config, Tap};
use gridsum_protocol::committee::Committee;
use gridsum_protocol::keys::OperatorSecrets;
use std::fs;
use std::path::Path;
use std::sync::Arc;

/// Runs a lab node until it is told to stop. Its `node.toml` must be in a [`NodeFolder`].
pub fn serve(config_file: &Path) -> Result<()> {
    let config = Config::load(config_file)?;
    let folder =
        NodeFolder::at(std::path::absolute(config_file)?.parent().context("--config names no file")?)?;
    let read =
        |path: &Path| fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
    let committee = Committee::from_toml(&read(&config.committee)?)?;
    let secrets = OperatorSecrets::from_toml(&read(&config.key_file)?)?;
    check_supported(&folder.read_faults()?)?;
    let cues = Cues::follow(folder, &committee, committee.identify(&secrets)?, config.worker)?;
    gridsum_node::serve(&config, Arc::new(Actor { cues }))
}

/// Fails if a lab node could not act out one of these faults.
pub fn check_supported(faults: &[Fault]) -> Result<()> {
    let lies = faults.iter().any(|fault| matches!(fault.kind, FaultKind::Lie(_)));
    ensure!(!lies, "this build has no liars, so it cannot play a fault of kind \"lie\"");
    Ok(())
}

/// Does what its cues say. Liars belong in the rest of [`Tap`], for as long as [`Cues::lies`] names a lie.
struct Actor {
    cues: Arc<Cues>,
}

impl Tap for Actor {
    fn clock_offset_ms(&self) -> i64 {
        self.cues.skew_ms()
    }
}
