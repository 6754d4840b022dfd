//! `gridsum-lab run`.

use crate::lab::{self, KeyArgs};
use gridsum_lab::run::Run;
use gridsum_lab::transport::Transport;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// A folder with scenario.toml, meters.csv and readings.csv
    scenario_dir: PathBuf,
    /// The folder for the record
    #[arg(long, value_name = "RECORD_DIR")]
    out: PathBuf,
    /// Keep keys, pads and reports here, so that later runs with the same meters start sooner
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// Processes for each aggregator
    #[arg(long, default_value_t = 1, value_name = "K")]
    workers: u16,
    /// Threads for each of those processes [default: the node's own]
    #[arg(long)]
    threads: Option<usize>,
    #[command(flatten)]
    transport: Transport,
    /// Play the meters that have no row as hacked, at their worst just before each cutoff
    #[arg(long)]
    hacked: bool,
    #[command(flatten)]
    keys: KeyArgs,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

/// Succeeds whenever the record is written. What the record shows is for `gridsum-lab check` to judge.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    lab::log();
    let Args { scenario_dir, out, state, workers, threads, transport, hacked, keys, json } = args;
    let run = Run {
        program: std::env::current_exe()?,
        keys: keys.keys()?,
        workers,
        threads,
        transport,
        hacked,
        state,
    };
    lab::until_interrupted(async {
        lab::print_ending(&run.play(&scenario_dir, &out).await?, json)?;
        Ok(ExitCode::SUCCESS)
    })
}
