//! `gridsum lab-node`.

use crate::service::Log;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// The node.toml in a folder that the lab has prepared
    #[arg(long)]
    config: PathBuf,
    #[command(flatten)]
    log: Log,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.log.start()?;
    gridsum_lab::tapped::serve(&args.config)?;
    Ok(ExitCode::SUCCESS)
}
