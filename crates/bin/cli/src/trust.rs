//! The committee file, from which everything else is verified.

use anyhow::{Context, ensure};
use clap::builder::BoolishValueParser;
use gridsum_protocol::committee::Committee;
use std::path::PathBuf;

/// The options that say which committee to trust.
#[derive(Clone, clap::Args)]
pub struct Trust {
    /// The committee file. Its keys hide readings and verify every answer, so get it from a source that you trust
    #[arg(long, value_name = "FILE", env = "GRIDSUM_COMMITTEE")]
    pub(crate) committee: PathBuf,
    /// Accept a committee that gridsum-lab made, although anyone can open its readings and forge its totals
    #[arg(long, env = "GRIDSUM_ALLOW_LAB_KEYS", value_parser = BoolishValueParser::new())]
    allow_lab_keys: bool,
}

impl Trust {
    /// Reads the committee file, and verifies it.
    pub fn committee(&self) -> anyhow::Result<Committee> {
        let read = || {
            let committee = Committee::from_toml(&std::fs::read_to_string(&self.committee)?)?;
            ensure!(
                self.allow_lab_keys || !committee.has_lab_keys(),
                "it has lab keys, so anyone can open its readings and forge its totals; \
                 for an experiment, add --allow-lab-keys"
            );
            Ok(committee)
        };
        read().with_context(|| format!("cannot use the committee file {}", self.committee.display()))
    }
}
