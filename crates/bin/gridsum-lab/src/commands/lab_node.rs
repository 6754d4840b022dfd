//! `gridsum-lab lab-node`.

use gridsum_cli::Log;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// The node.toml in a folder that the lab has prepared
    #[arg(long)]
    config: PathBuf,
    /// The key file of an operator to lie with, if the keys are not the lab's; may be repeated
    #[arg(long, value_name = "FILE")]
    accomplice: Vec<PathBuf>,
    #[command(flatten)]
    log: Log,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.log.start()?;
    gridsum_lab::hooked::serve(&args.config, &args.accomplice)?;
    Ok(ExitCode::SUCCESS)
}
