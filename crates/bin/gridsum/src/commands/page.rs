//! `gridsum page`.

use crate::files::read_committee;
use anyhow::Context;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// The committee file to pin the page to
    #[arg(long, value_name = "FILE", env = "GRIDSUM_COMMITTEE")]
    committee: PathBuf,
    /// The folder to write
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let committee = read_committee(&args.committee)?;
    gridsum_page::write(&gridsum_page::Config::pinned(&committee), &args.out)
        .with_context(|| format!("cannot write the page to {}", args.out.display()))?;
    println!(
        "Serve {} from any web server. It believes committee {}.",
        args.out.display(),
        committee.fingerprint()
    );
    Ok(ExitCode::SUCCESS)
}
