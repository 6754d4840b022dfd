//! `gridsum page`.

use anyhow::Context;
use gridsum_areas::Areas;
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
    /// Show these areas too. FILE is CSV with the column district, any of feeder, substation, area and region, and perhaps from
    #[arg(long, value_name = "FILE", value_parser = Areas::open)]
    areas: Option<Areas>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let committee = args.trust.committee()?;
    let areas = args.areas.map(|areas| serde_json::to_value(areas.rows())).transpose()?;
    gridsum_api::page::write(
        &gridsum_api::page::Config { areas, ..gridsum_api::page::Config::pinned(&committee) },
        &args.out,
    )
    .with_context(|| format!("cannot write the page to {}", args.out.display()))?;
    println!(
        "Serve {} from any web server. It believes committee {}.",
        args.out.display(),
        committee.fingerprint()
    );
    Ok(ExitCode::SUCCESS)
}
