//! `gridsum demo`.

use crate::lab;
use gridsum_lab::demo::{Demo, Prepared, Round, Town};
use gridsum_lab::scenario::{FaultKind, Strategy, digits};
use std::io::{IsTerminal, Write};
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// How many meters
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(200..))]
    meters: u32,
    /// How many intervals to play
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..))]
    intervals: u64,
    /// Play on until Ctrl-C
    #[arg(long, conflicts_with = "intervals")]
    keep_running: bool,
    /// Kill two of the aggregators for every second interval
    #[arg(long)]
    crash: bool,
    /// Make two aggregators lie in the first interval, and in every second one after it
    #[arg(long)]
    lie: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    lab::until_interrupted(async {
        println!("{} meters are each splitting a reading into seven shares, with a proof.", args.meters);
        let town = Town::new(args.meters as usize)?;
        let first = town.prepare(0).await?;
        println!("Starting seven aggregators. No two of them together can see any reading.");
        let demo = Demo::start(std::env::current_exe()?, town).await?;
        println!("From another terminal: gridsum totals --committee {}", demo.committee_file().display());
        let all_right = play(&args, &demo, first).await;
        // If an aggregator has failed, its log says more than the error that followed.
        demo.stop()?;
        println!("\nThe aggregators are stopped, and their files removed.");
        Ok(if all_right? { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    })
}

async fn play(args: &Args, demo: &Demo, first: Prepared) -> anyhow::Result<bool> {
    let schedule = *demo.testbed().committee().schedule();
    let (mut next, mut interval, mut all_right) = (Some(first), 0, true);
    while let Some(prepared) = next {
        println!(
            "\nInterval {interval}: meters have {} s from its close to report.",
            schedule.cutoff_ms / 1000
        );
        if args.crash && interval % 2 == 1 {
            println!("Aggregators 6 and 7 are killed, and will miss it.");
            demo.disrupt(FaultKind::Kill, (schedule.interval_ms + 2000).cast_signed());
        }
        if args.lie && interval % 2 == 0 {
            println!("Aggregators 6 and 7 collude, and lie in every way that they know.");
            demo.disrupt(FaultKind::Lie(Strategy::All), schedule.interval_ms.cast_signed());
        }
        interval += 1;
        let show = async {
            let round = demo.play(prepared, show_progress).await?;
            show_round(&round);
            anyhow::Ok(round.is_right())
        };
        let prepare_next = async {
            let more = args.keep_running || interval < args.intervals;
            if more { demo.town().prepare(interval).await.map(Some) } else { Ok(None) }
        };
        let right;
        (right, next) = tokio::try_join!(show, prepare_next)?;
        all_right &= right;
    }
    Ok(all_right)
}

fn show_progress(saved: usize, readings: usize) {
    if std::io::stdout().is_terminal() {
        print!("[{:40}] {saved} saved\r", "#".repeat(40 * saved / readings.max(1)));
        let _ = std::io::stdout().flush();
    }
}

fn show_round(round: &Round) {
    let Round { fleet, after_cutoff_ms, true_wh, audit } = round;
    println!(
        "{} of {} readings were saved; a few meters died mid-send or cheated.",
        fleet.saved, fleet.readings
    );
    println!(
        "Totals came {after_cutoff_ms} ms after the cutoff, signed by aggregators {}.\n",
        digits(audit.signers)
    );
    println!("  {:8}  {:>6}  {:>10}  {:>10}", "district", "meters", "signed Wh", "true Wh");
    for (statement, &true_wh) in audit.publication.statements.iter().zip(true_wh) {
        let (signed, remark) = match statement.wh() {
            Some(wh) => (wh.to_string(), if wh == true_wh { "exact" } else { "WRONG" }),
            None => ("refused".to_owned(), "too few meters to hide each one"),
        };
        let name = statement.district.as_deref().unwrap_or("system");
        println!("  {name:8}  {:>6}  {signed:>10}  {true_wh:>10}  {remark}", statement.counted);
    }
    if audit.passed() {
        println!(
            "\nAudit passed, on public data alone: {} signed reports add up to these totals.",
            audit.reports
        );
    }
    audit.findings.iter().for_each(|finding| println!("AUDIT FAILED: {finding}"));
}
