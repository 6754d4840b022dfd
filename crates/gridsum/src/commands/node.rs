//! `gridsum node`.

use gridsum_node::{Config, NoTap};
use std::io::IsTerminal;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use tracing_subscriber::EnvFilter;

#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration file.
    #[arg(long, env = "GRIDSUM_CONFIG")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    start_logging();
    gridsum_node::serve(&Config::load(&args.config)?, Arc::new(NoTap))?;
    Ok(ExitCode::SUCCESS)
}

/// Logs to standard error, at the levels in `GRIDSUM_LOG`.
pub fn start_logging() {
    let filter =
        EnvFilter::try_from_env("GRIDSUM_LOG").unwrap_or_else(|_| EnvFilter::new("error,gridsum=info"));
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr);
    logger.with_ansi(std::io::stderr().is_terminal()).init();
}
