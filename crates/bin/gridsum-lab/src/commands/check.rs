//! `gridsum-lab check`: judges a run record against each promise.

use gridsum_check::{Links, Options};
use std::io::Write;
use std::{path::PathBuf, process::ExitCode};

#[derive(clap::Args)]
pub struct Args {
    /// The scenario that was played.
    scenario_dir: PathBuf,
    /// The record of the run. Every outcomes*.csv in it is read.
    record_dir: PathBuf,
    /// Print the verdict as JSON.
    #[arg(long)]
    json: bool,
    /// Outside tools applied the scenario's faults, so summary.json need not confirm them.
    #[arg(long)]
    external_faults: bool,
    /// The links were too slow on purpose: a reading sent in time may be told `late`. All else must hold.
    #[arg(long)]
    slow_links: bool,
    /// Meters and nodes shared a machine: a reading sent 250 ms before the cutoff must count.
    #[arg(long, conflicts_with = "slow_links")]
    local_links: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let links = match (args.slow_links, args.local_links) {
        (true, _) => Links::Slow,
        (_, true) => Links::Local,
        _ => Links::Adequate,
    };
    let options = Options { external_faults: args.external_faults, links };
    let verdict = gridsum_check::check(&args.scenario_dir, &args.record_dir, options)?;
    let text = if args.json { serde_json::to_string_pretty(&verdict)? } else { verdict.to_string() };
    writeln!(std::io::stdout(), "{text}")?;
    Ok(if verdict.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
