//! `gridsum-meter committee`.

use anyhow::Context;
use gridsum_cli::Trust;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    trust: Trust,
    /// Where to write it
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub fn run(Args { trust, out }: Args) -> anyhow::Result<ExitCode> {
    let committee = trust.committee()?;
    std::fs::write(&out, committee.encode()).with_context(|| format!("cannot write {}", out.display()))?;
    println!("Wrote epoch {}, fingerprint {}.", committee.terms().epoch, committee.fingerprint());
    Ok(ExitCode::SUCCESS)
}
