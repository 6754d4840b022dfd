//! `gridsum status`.

use crate::remote;
use gridsum_client::access::Access;
use gridsum_client::reader::Reader;
use gridsum_client::survey::Survey;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

/// Exits with 1 if a total is late.
#[derive(clap::Args)]
pub struct Args {
    /// The committee file
    #[arg(long, value_name = "FILE", env = "GRIDSUM_COMMITTEE")]
    committee: PathBuf,
    /// Trust these certificate authorities (PEM) for https, instead of the system's
    #[arg(long, value_name = "FILE", env = "GRIDSUM_CA")]
    ca: Option<PathBuf>,
    /// A bearer token to show to the operators
    #[arg(long, env = "GRIDSUM_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Call a total late this long after its cutoff
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    late_after: u32,
    /// Print the findings and every worker's own account as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let access = Access { ca_pem: args.ca.as_deref().map(remote::read_ca).transpose()?, token: args.token };
    let reader = Reader::new(Arc::new(remote::read_committee(&args.committee)?), &access)?;
    let late_after_ms = u64::from(args.late_after) * 1000;
    let survey = tokio::runtime::Runtime::new()?
        .block_on(async { Survey::take(&reader.follow().await, late_after_ms).await });
    if args.json {
        println!("{}", serde_json::to_string(&survey)?);
    } else {
        print!("{survey}");
    }
    anyhow::ensure!(survey.workers.iter().any(|worker| worker.status.is_some()), "no worker answered");
    Ok(if survey.late.is_some() { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}
