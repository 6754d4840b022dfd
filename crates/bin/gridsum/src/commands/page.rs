//! `gridsum page`.

use anyhow::Context;
use gridsum_cli::Trust;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    trust: Trust,
    /// The folder to write
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let committee = args.trust.committee()?;
    gridsum_page::write(&gridsum_page::Config::pinned(&committee), &args.out)
        .with_context(|| format!("cannot write the page to {}", args.out.display()))?;
    println!(
        "Serve {} from any web server. It believes committee {}.",
        args.out.display(),
        committee.fingerprint()
    );
    Ok(ExitCode::SUCCESS)
}
