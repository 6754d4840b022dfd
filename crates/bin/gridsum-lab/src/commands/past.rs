//! `gridsum-lab past`.

use crate::lab;
use anyhow::Context;
use gridsum_lab::past::Past;
use gridsum_protocol::Interval;
use gridsum_protocol::roster::DISTRICTS_MAX;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// Where to write the committee file
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// How many days ago the committee began
    #[arg(long, default_value_t = 400)]
    days: u16,
    /// How many districts it has
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..=DISTRICTS_MAX as i64))]
    districts: u32,
    /// An interval that was never published
    #[arg(long, value_name = "K")]
    gap: Option<Interval>,
    /// The length of an interval. A new one is published at each cutoff
    #[arg(long, value_name = "SECONDS", default_value_t = 900, value_parser = clap::value_parser!(u64).range(1..=3600))]
    interval_s: u64,
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    lab::until_interrupted(async {
        let committee = Past::serve(args.days, args.districts, args.gap, 1000 * args.interval_s).await?;
        std::fs::write(&args.out, committee.to_toml())
            .with_context(|| format!("cannot write {}", args.out.display()))?;
        println!("Control room: {}", committee.terms().members[0].workers[0].url);
        std::future::pending().await
    })
}
