//! `gridsum-lab week`.

use crate::lab;
use anyhow::Context;
use gridsum_lab::week::Week;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// A new folder, for every party's files
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The folder of measured homes that docs/testing.md describes [default: generated homes]
    #[arg(long, value_name = "DIR")]
    households: Option<PathBuf>,
    /// Report once an hour, and not every 15 minutes
    #[arg(long)]
    hourly: bool,
}

pub fn run(Args { out, households, hourly }: Args) -> anyhow::Result<ExitCode> {
    std::fs::create_dir(&out).with_context(|| format!("cannot make the folder {}", out.display()))?;
    let (program, folder) = (std::env::current_exe()?, std::path::absolute(out)?);
    lab::until_interrupted(async {
        Week { program, folder, households, is_hourly: hourly }.play(|news| println!("{news}")).await?;
        Ok(ExitCode::SUCCESS)
    })
}
