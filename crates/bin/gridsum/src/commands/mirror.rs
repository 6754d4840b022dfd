//! `gridsum mirror`.

use gridsum_api::mirror::Config;
use gridsum_cli::Log;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// The node's settings, of which it reads `data_dir`, `listen`, `tls`, `access` and `limits`
    #[arg(long, value_name = "FILE", env = "GRIDSUM_CONFIG")]
    config: PathBuf,
    #[command(flatten)]
    log: Log,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.log.start()?;
    gridsum_api::mirror::serve(&Config::load(&args.config)?)?;
    Ok(ExitCode::SUCCESS)
}
