//! `gridsum node`.

use gridsum_cli::Log;
use gridsum_node::{Config, NoFaults};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

#[derive(clap::Args)]
pub struct Args {
    /// The node's settings, in TOML. Variables override them: GRIDSUM_NODE_LIMITS__IDLE_S sets `limits.idle_s`
    #[arg(long, value_name = "FILE", env = "GRIDSUM_CONFIG")]
    config: PathBuf,
    #[command(flatten)]
    log: Log,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.log.start()?;
    gridsum_node::serve(&Config::load(&args.config)?, Arc::new(NoFaults))?;
    Ok(ExitCode::SUCCESS)
}
