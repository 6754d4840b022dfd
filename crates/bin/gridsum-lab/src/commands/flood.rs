//! `gridsum-lab lab flood`.

use crate::lab::{self, KeyArgs};
use anyhow::{Context, ensure};
use gridsum_lab::cache::Cache;
use gridsum_lab::fleet::{Fleet, Part};
use gridsum_lab::flood::{DatagramFlood, Exchange, Fake, Flood, Junk};
use gridsum_lab::remote;
use gridsum_lab::scenario::Scenario;
use gridsum_protocol::Operator;
use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

/// A large run makes proofs for many minutes before it writes its committee file.
const COMMITTEE_PATIENCE: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
pub struct Args {
    /// The scenario that the committee plays, for its meters' names
    scenario_dir: PathBuf,
    /// The committee file, or the URL of a node to fetch it from. Either is waited for
    #[arg(long, value_name = "FILE|URL")]
    committee: String,
    /// What to send over HTTP
    #[arg(long, required_unless_present = "datagrams", conflicts_with = "datagrams")]
    junk: Option<Junk>,
    /// Requests under way at once, for each aggregator
    #[arg(long, default_value_t = 16, conflicts_with = "datagrams")]
    connections: usize,
    /// What to send as datagrams, from time zero on. Several kinds take turns
    #[arg(long, value_delimiter = ',', requires = "rate")]
    datagrams: Vec<Fake>,
    /// Datagrams a second, for each aggregator
    #[arg(long, requires = "datagrams")]
    rate: Option<u64>,
    /// The run's --state, which has the reports to replay. Otherwise they are made again
    #[arg(long, value_name = "DIR", requires = "datagrams")]
    state: Option<PathBuf>,
    /// The aggregators to flood [default: all]
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u8).range(1..=10))]
    nodes: Vec<u8>,
    /// For how long
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    #[command(flatten)]
    keys: KeyArgs,
    /// Print what datagrams sent and drew as JSON
    #[arg(long, requires = "datagrams")]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    lab::log();
    let keys = args.keys.keys()?;
    let scenario = Scenario::load(&args.scenario_dir, keys.threshold)?;
    let mut meters: Vec<_> = scenario.meters.iter().map(|meter| (meter.id, meter.class)).collect();
    if args.junk == Some(Junk::Signed) {
        // A meter with rows is owed its readings, as far as the checker knows.
        let busy: HashSet<_> = scenario.rows.iter().map(|row| row.meter).collect();
        let idle = (0..meters.len()).find(|meter| !busy.contains(meter));
        meters.swap(0, idle.context("signed junk needs a meter with no row in readings.csv; add one")?);
    }
    let cache = args.state.as_deref().map(Cache::open).transpose()?;
    let overhear = || Fleet::prepare(&scenario, Part::WHOLE, keys, cache.as_ref());
    let overheard = args.datagrams.contains(&Fake::Replayed).then(overhear).transpose()?;
    let victims = match &args.nodes[..] {
        [] => keys.threshold.operators().collect(),
        nodes => nodes.iter().copied().map(Operator).collect(),
    };
    let duration = Duration::from_secs(args.seconds);
    lab::until_interrupted(async {
        await_file(&args.committee).await;
        let committee = remote::committee(&args.committee).await?;
        ensure!(committee.keyset() == keys.keyset(), "give the flood the run's --seed and --operators");
        if let Some(junk) = args.junk {
            let volume =
                Flood::new(committee, keys, meters, junk)?.run(victims, args.connections, duration).await?;
            println!("Sent {} requests and {} MB.", volume.requests, volume.bytes / 1_000_000);
        } else {
            let flood = DatagramFlood::new(committee, meters, overheard)?;
            let (fakes, rate) = (args.datagrams.clone(), args.rate.unwrap_or_default());
            let exchange =
                tokio::task::spawn_blocking(move || flood.run(&fakes, victims, rate, duration)).await??;
            print(exchange, args.seconds * victims.len() as u64, args.json)?;
        }
        Ok(ExitCode::SUCCESS)
    })
}

async fn await_file(source: &str) {
    let is_missing = || !source.contains("://") && !Path::new(source).exists();
    if is_missing() {
        eprintln!("waiting for {source} to appear");
    }
    let appears = async {
        while is_missing() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let _ = tokio::time::timeout(COMMITTEE_PATIENCE, appears).await;
}

fn print(exchange: Exchange, victim_seconds: u64, json: bool) -> anyhow::Result<()> {
    let Exchange { sent, bytes_sent, drawn, bytes_drawn } = exchange;
    if json {
        println!("{}", serde_json::to_string(&exchange)?);
    } else {
        let rate = sent / victim_seconds.max(1);
        println!("Sent {sent} datagrams and {bytes_sent} bytes, {rate} a second to each aggregator.");
        println!("They drew {drawn} datagrams and {bytes_drawn} bytes.");
    }
    Ok(())
}
