//! `gridsum-lab lab-node`.

use gridsum_cli::Log;
use gridsum_lab::week::WoundClock;
use std::path::{Path, PathBuf};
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
    let mut config = gridsum_node::Config::load(&args.config)?;
    equip(&args.config, &mut config)?;
    match args.clock {
        Some(file) => WoundClock(file).serve(&config)?,
        None => gridsum_lab::hooked::serve(&args.config, &config, &args.accomplice)?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Starts the processes that an operator would start beside a node.
pub fn equip(file: &Path, config: &mut gridsum_node::Config) -> anyhow::Result<()> {
    gridsum_lab::mirror::keep_running(file)?;
    gridsum_lab::anchor::provide(file, config)
}
