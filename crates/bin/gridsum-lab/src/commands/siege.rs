//! `gridsum-lab lab siege`.

use crate::lab;
use gridsum_lab::remote;
use gridsum_lab::scenario::Scenario;
use gridsum_lab::siege::Siege;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Args {
    /// The scenario that the committee plays, for something to ask about
    scenario_dir: PathBuf,
    /// The committee file, or the URL of a node to fetch it from
    #[arg(long, value_name = "FILE|URL")]
    committee: String,
    /// How many addresses each keep a connection to every worker
    #[arg(long, default_value_t = 1000)]
    addresses: u16,
    /// For how long
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Besiege only this port of this machine, in a committee that is spread over several; may be repeated
    #[arg(long, value_name = "PORT")]
    local_port: Vec<u16>,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    lab::until_interrupted(async {
        let committee = remote::committee(&args.committee).await?;
        let scenario = Scenario::load(&args.scenario_dir, committee.threshold())?;
        let mut siege = Siege::of_every_route(&committee, &scenario);
        if !args.local_port.is_empty() {
            siege = siege.only_at(&args.local_port);
        }
        drop(scenario);
        println!("{}", siege.run(args.addresses, Duration::from_secs(args.seconds)).await?);
        Ok(ExitCode::SUCCESS)
    })
}
