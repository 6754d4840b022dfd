//! `gridsum-lab simulate`: plays seeds in the deterministic simulator.

use anyhow::{Context, ensure};
use gridsum_sim::{Anchors, Failure, Plan, Summary};
use std::io::Write;
use std::ops::Range;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// The seeds to play: from A up to but not including B.
    #[arg(long, value_name = "A..B", default_value = "0..100", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Play this one seed instead, with its plan, its faults and the nodes' logs on standard error.
    #[arg(long, value_name = "SEED", conflicts_with = "seeds")]
    replay: Option<u64>,
    /// How many seeds to play at once. By default, one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Stop once this many seeds have failed.
    #[arg(long, default_value_t = 100)]
    failures_max: usize,
    /// Give every operator such an anchor, in place of what the seed says.
    #[arg(long, value_parser = ["kept", "forgetful"])]
    anchors: Option<String>,
    /// Print the summary as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let draw = |seed| match args.anchors.as_deref() {
        None => Plan::from_seed(seed),
        Some("kept") => Plan::from_seed(seed).with_anchors(Anchors::Kept),
        Some(_) => Plan::from_seed(seed).with_anchors(Anchors::Forgetful),
    };
    let summary = match args.replay {
        Some(seed) => replay(seed, &draw(seed)),
        None => rayon::ThreadPoolBuilder::new()
            .num_threads(args.threads.unwrap_or(0))
            .stack_size(8 << 20)
            .build()?
            .install(|| gridsum_sim::campaign_of(draw, args.seeds, args.failures_max)),
    };
    let mut out = std::io::stdout().lock();
    if args.json {
        writeln!(out, "{}", serde_json::to_string_pretty(&summary)?)?;
    } else {
        summary.counts.iter().try_for_each(|(name, count)| writeln!(out, "{name:<28}{count:>12}"))?;
        for Failure { seed, violation } in &summary.failures {
            writeln!(out, "seed {seed} failed: {violation}")?;
        }
        writeln!(out, "{} seeds played, {} failed", summary.seeds, summary.failures.len())?;
    }
    Ok(if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn replay(seed: u64, plan: &Plan) -> Summary {
    eprintln!("{plan}");
    let outcome = gridsum_sim::run(plan, true);
    eprintln!("fingerprint {}", outcome.fingerprint);
    Summary::of(seed, outcome)
}

fn parse_seeds(text: &str) -> anyhow::Result<Range<u64>> {
    let (start, end) = text.split_once("..").context("expected A..B, as in 0..1000")?;
    let seeds = start.parse()?..end.parse()?;
    ensure!(!seeds.is_empty(), "there is no seed in {text}; B is not included");
    Ok(seeds)
}
