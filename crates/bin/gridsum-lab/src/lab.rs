//! What the lab's commands have in common.

use gridsum_lab::keys::Keys;
use gridsum_lab::record::FleetFigures;
use gridsum_lab::run::Ending;
use gridsum_protocol::Threshold;
use std::io::IsTerminal;
use std::process::ExitCode;
use tracing_subscriber::EnvFilter;

/// What a shell reports for a program that Ctrl-C ended.
const INTERRUPTED: u8 = 130;

#[derive(clap::Args)]
pub struct KeyArgs {
    /// All keys follow from this. They protect nothing from anyone who knows it
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The size of the committee: 4, 7 or 10
    #[arg(long, default_value_t = 7)]
    operators: usize,
}

impl KeyArgs {
    pub fn keys(&self) -> anyhow::Result<Keys> {
        Ok(Keys { seed: self.seed, threshold: Threshold::new(self.operators)? })
    }
}

/// Reports progress on standard error.
pub fn log() {
    let filter = EnvFilter::try_from_env("GRIDSUM_LOG").unwrap_or_else(|_| "warn,gridsum_lab=info".into());
    let format =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).with_target(false);
    format
        .with_ansi(std::io::stderr().is_terminal())
        .with_timer(tracing_subscriber::fmt::time::uptime())
        .init();
}

/// Runs `work` to its end, or until a signal asks us to stop. Then it is dropped, which cleans up after it.
pub fn until_interrupted(work: impl Future<Output = anyhow::Result<ExitCode>>) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        let interrupted = gridsum_http::stop_signal()?;
        tokio::select! {
            biased;
            () = interrupted => Ok(ExitCode::from(INTERRUPTED)),
            result = work => result,
        }
    });
    // Proofs may still be in the making, and nobody wants them now.
    runtime.shutdown_background();
    result
}

pub fn print_ending(ending: &Ending, json: bool) -> anyhow::Result<()> {
    if json {
        println!("{}", serde_json::to_string(&ending.summary)?);
        return Ok(());
    }
    print_fleet(&ending.summary.fleet);
    for (interval, publish_ms) in ending.summary.publish_ms.iter().enumerate() {
        match publish_ms {
            Some(ms) => println!("Interval {interval} was published {ms} ms after its close."),
            None => println!("Interval {interval} was not published."),
        }
    }
    if !ending.complete {
        println!("The run reached its deadline with totals or answers still missing.");
    }
    Ok(())
}

pub fn print_fleet(FleetFigures { readings, saved, ack_ms, .. }: &FleetFigures) {
    println!(
        "{saved} of {readings} readings were saved: half within {} ms, 99% within {} ms, all within {} ms.",
        ack_ms.p50, ack_ms.p99, ack_ms.max
    );
}
