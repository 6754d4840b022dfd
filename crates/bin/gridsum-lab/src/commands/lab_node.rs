//! `gridsum-lab lab-node`.

use gridsum_cli::Log;
use gridsum_lab::week::WoundClock;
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
    /// Strike no fault, and keep the time of `gridsum-lab week`, which it writes to this file
    #[arg(long, value_name = "FILE", conflicts_with = "accomplice", hide = true)]
    clock: Option<PathBuf>,
    #[command(flatten)]
    log: Log,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.log.start()?;
    gridsum_lab::mirror::keep_running(&args.config)?;
    match args.clock {
        Some(file) => WoundClock(file).serve(&args.config)?,
        None => gridsum_lab::hooked::serve(&args.config, &args.accomplice)?,
    }
    Ok(ExitCode::SUCCESS)
}
