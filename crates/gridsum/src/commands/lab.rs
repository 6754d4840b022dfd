//! `gridsum lab`: the steps of a run on many machines, besides `node` and `fleet`.

use crate::lab::{self, KeyArgs};
use anyhow::Context;
use gridsum_lab::cache::Cache;
use gridsum_lab::flood::{Flood, Junk};
use gridsum_lab::folder::NodeFolder;
use gridsum_lab::keys::Keys;
use gridsum_lab::remote::{self, Host, Placement};
use gridsum_lab::scenario::Scenario;
use gridsum_protocol::Operator;
use std::collections::HashSet;
use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Derive one worker's roster and pads; with --zero-at, also write its folder for one run.
    Prepare(Prepare),
    /// Fetch every total and list, gather the fleet's outcomes, and write the record.
    Observe(Observe),
    /// Flood the doors of a committee on this machine with junk.
    Flood(Flooding),
    /// Run a command that dies with its parent.
    #[command(hide = true)]
    Tether {
        parent: u32,
        #[arg(last = true)]
        arguments: Vec<OsString>,
    },
}

#[derive(clap::Args)]
struct Prepare {
    /// A folder with scenario.toml, meters.csv and readings.csv
    scenario_dir: PathBuf,
    /// Every worker's HOST[:PORT[:PEER_PORT]], operator 1's workers first. The ports default to 7400 and 7401
    #[arg(long, value_delimiter = ',', required = true)]
    hosts: Vec<Host>,
    /// Which of --hosts this is, counted from 0
    #[arg(long)]
    index: usize,
    /// Where the roster and the pads are kept
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    /// When interval 0 closes. It must be the same on every machine
    #[arg(long, value_name = "UNIX_MS", requires = "dir")]
    zero_at: Option<u64>,
    /// The worker's folder. The data of an earlier run in it is deleted
    #[arg(long, requires = "zero_at")]
    dir: Option<PathBuf>,
    /// Threads for the node [default: its own]
    #[arg(long)]
    threads: Option<usize>,
    #[command(flatten)]
    keys: KeyArgs,
}

#[derive(clap::Args)]
struct Observe {
    /// A folder with scenario.toml, meters.csv and readings.csv
    scenario_dir: PathBuf,
    /// The committee file, or the URL of a node to fetch it from
    #[arg(long, value_name = "FILE|URL")]
    committee: String,
    /// The folder for the record
    #[arg(long, value_name = "RECORD_DIR")]
    out: PathBuf,
    /// Listen here for the outcomes that `gridsum fleet --upload` sends
    #[arg(long, value_name = "IP:PORT", requires = "parts")]
    gather: Option<SocketAddr>,
    /// How many parts to wait for
    #[arg(long, requires = "gather")]
    parts: Option<usize>,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
struct Flooding {
    /// The scenario that the committee plays, for its meters' names
    scenario_dir: PathBuf,
    /// The committee file, or the URL of a node to fetch it from
    #[arg(long, value_name = "FILE|URL")]
    committee: String,
    /// What to send
    #[arg(long)]
    junk: Junk,
    /// The aggregators to flood [default: all]
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u8).range(1..=10))]
    nodes: Vec<u8>,
    /// Requests under way at once, for each aggregator
    #[arg(long, default_value_t = 16)]
    connections: usize,
    /// For how long
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// The seed of the run's keys
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    match args.step {
        Step::Prepare(args) => prepare(args),
        Step::Observe(args) => observe(&args),
        Step::Flood(args) => flood(&args),
        Step::Tether { parent, arguments } => match gridsum_lab::testbed::tether(parent, &arguments)? {},
    }
}

fn prepare(args: Prepare) -> anyhow::Result<ExitCode> {
    lab::log();
    let keys = args.keys.keys()?;
    let scenario = Scenario::load(&args.scenario_dir, keys.threshold)?;
    let placement = Placement { hosts: args.hosts, position: args.index };
    let provisions = placement.provision(&scenario, keys, &Cache::open(&args.state)?)?;
    if let Some((zero, dir)) = args.zero_at.zip(args.dir) {
        let folder = NodeFolder::at(&dir)?;
        let committee = placement.install(&folder, &provisions, &scenario, zero, args.threads)?;
        println!(
            "Committee {}. Start: gridsum node --config {}",
            committee.fingerprint(),
            folder.config().display()
        );
    }
    Ok(ExitCode::SUCCESS)
}

fn flood(args: &Flooding) -> anyhow::Result<ExitCode> {
    lab::until_interrupted(async {
        let committee = remote::committee(&args.committee).await?;
        let threshold = committee.threshold();
        let scenario = Scenario::load(&args.scenario_dir, threshold)?;
        let mut meters: Vec<_> = scenario.meters.iter().map(|meter| (meter.id, meter.class)).collect();
        if args.junk == Junk::Signed {
            // A meter with rows is owed its readings, as far as the checker knows.
            let busy: HashSet<_> = scenario.rows.iter().map(|row| row.meter).collect();
            let idle = (0..meters.len()).find(|meter| !busy.contains(meter));
            meters.swap(0, idle.context("signed junk needs a meter with no row in readings.csv; add one")?);
        }
        let victims = match &args.nodes[..] {
            [] => threshold.operators().collect(),
            nodes => nodes.iter().copied().map(Operator).collect(),
        };
        let flood = Flood::new(committee, Keys { seed: args.seed, threshold }, meters, args.junk)?;
        let volume = flood.run(victims, args.connections, Duration::from_secs(args.seconds)).await?;
        println!("Sent {} requests and {} MB.", volume.requests, volume.bytes / 1_000_000);
        Ok(ExitCode::SUCCESS)
    })
}

fn observe(args: &Observe) -> anyhow::Result<ExitCode> {
    lab::log();
    lab::until_interrupted(async {
        let committee = remote::committee(&args.committee).await?;
        let scenario = Scenario::load(&args.scenario_dir, committee.threshold())?;
        let ending = remote::observe(&scenario, committee, args.gather.zip(args.parts), &args.out).await?;
        lab::print_ending(&ending, args.json)?;
        Ok(ExitCode::SUCCESS)
    })
}
