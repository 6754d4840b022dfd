//! `gridsum lab-node`.

use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// The node.toml in a folder that the lab has prepared
    #[arg(long)]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    super::node::start_logging();
    gridsum_lab::tapped::serve(&args.config)?;
    Ok(ExitCode::SUCCESS)
}
