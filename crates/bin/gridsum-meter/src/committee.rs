//! `gridsum-meter committee`.

use anyhow::Context;
use gridsum_cli::Trust;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    trust: Trust,
    /// Also write it to this file, in the binary form that firmware is given
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub fn run(Args { trust, out }: Args) -> anyhow::Result<ExitCode> {
    let committee = trust.committee()?;
    if let Some(out) = out {
        std::fs::write(&out, committee.encode())
            .with_context(|| format!("cannot write {}", out.display()))?;
    }
    println!("Epoch {}, with fingerprint {}.", committee.terms().epoch, committee.fingerprint());
    Ok(ExitCode::SUCCESS)
}
