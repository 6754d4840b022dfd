//! `gridsum-lab lab stand-ins`.

use crate::lab::{self, KeyArgs};
use anyhow::Context;
use gridsum_ceremony::files::read_committee;
use gridsum_lab::cache::Cache;
use gridsum_lab::fleet::{Fleet, Part};
use gridsum_lab::scenario::Scenario;
use gridsum_protocol::roster::Roster;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// A scenario in which each meter has one reading
    scenario_dir: PathBuf,
    /// Operator 1's folder, from `gridsum-lab lab prepare`. Start its node, and no other
    #[arg(long)]
    dir: PathBuf,
    /// Where the reports are kept
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    /// The most readings that are sent and not yet both passed and acked
    #[arg(long, default_value_t = 500_000)]
    backlog: usize,
    #[command(flatten)]
    keys: KeyArgs,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    lab::log();
    let (keys, roster) = (args.keys.keys()?, args.dir.join("roster"));
    let committee = read_committee(&args.dir.join("committee.toml"))?;
    let roster = Roster::decode(
        &std::fs::read(&roster).with_context(|| format!("cannot read {}", roster.display()))?,
    )?;
    let scenario = Scenario::load(&args.scenario_dir, keys.threshold)?;
    let fleet = Fleet::prepare(&scenario, Part::WHOLE, keys, Some(&Cache::open(&args.state)?))?;
    let throughput = gridsum_lab::stand_ins::run(committee, &roster, fleet, keys, args.backlog)?;
    println!("{}", serde_json::to_string(&throughput)?);
    Ok(ExitCode::SUCCESS)
}
