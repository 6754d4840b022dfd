//! `gridsum-lab demo`.

mod bills;
mod verdict;

use crate::lab;
use futures::{StreamExt, TryStreamExt, stream};
use gridsum_lab::demo::{Demo, Prepared, Round, Stage, Town};
use gridsum_lab::scenario::{FaultKind, Strategy, digits};
use std::future::pending;
use std::io::{IsTerminal, Write};
use std::path::Path;
use std::process::ExitCode;
use tokio::sync::watch;

/// A round that faults have slowed must not make the next one's meters late, so this many may overlap.
const ROUNDS_OPEN_MAX: usize = 4;
/// A round's table shows this many districts, half of them the largest and half the smallest.
const DISTRICTS_SHOWN: usize = 8;
/// So many rounds come before the bills, unless --intervals says otherwise.
const ROUNDS_DEFAULT: u64 = 2;

/// What has the screen.
#[derive(Clone, Copy, PartialEq)]
enum Act {
    Rounds,
    Bills,
    /// The town plays on for the control room, in one line that leaves the bills in sight.
    Encore,
}

#[derive(clap::Args)]
pub struct Args {
    /// How many meters [default: 250 for each core, from 500 to 2000]
    #[arg(long, value_parser = clap::value_parser!(u32).range(200..))]
    meters: Option<u32>,
    /// How many districts [default: one for 100 meters, from 4 to 400]
    #[arg(long)]
    districts: Option<usize>,
    /// Seconds for each interval, which plays one hour of a summer day
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(2..))]
    interval_s: u16,
    /// How many intervals to play [default: on a terminal, until Ctrl-C; otherwise 2]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    intervals: Option<u64>,
    /// Play on until Ctrl-C, even when not on a terminal
    #[arg(long, conflicts_with = "intervals")]
    keep_running: bool,
    /// Kill two of the aggregators for every second interval
    #[arg(long)]
    crash: bool,
    /// Make two aggregators lie in the first interval, and in every second one after it
    #[arg(long)]
    lie: bool,
    /// Leave out the week of billing, and print every interval's table
    #[arg(long)]
    no_bills: bool,
}

pub fn run(mut args: Args) -> anyhow::Result<ExitCode> {
    let is_watched = std::io::stdin().is_terminal() && std::io::stdout().is_terminal();
    if !args.keep_running && !is_watched {
        args.intervals.get_or_insert(ROUNDS_DEFAULT);
    }
    lab::until_interrupted(async {
        let meters = args.meters.map_or_else(meters_default, |meters| meters as usize);
        let town = Town::new(meters, args.districts, args.interval_s.into())?;
        println!("{meters} meters are each splitting a reading into seven shares, with a proof.");
        let first = town.prepare(0).await?;
        println!("Starting seven aggregators. No two of them together can see any reading.");
        let demo = Demo::start(std::env::current_exe()?, town).await?;
        let (stage, wishes) = Stage::open(&demo).await?;
        println!("\nControl room: {}", stage.url());
        println!("Open it to watch, to crash two aggregators, or to make them lie.");
        show_settings(&demo);
        let (act, week) = (watch::Sender::new(Act::Rounds), tempfile::TempDir::with_prefix("gridsum-week-")?);
        let both = async {
            tokio::try_join!(
                play(&args, &demo, &stage, &act, first),
                bill(&args, &demo, &stage, &act, week.path())
            )
        };
        let all_right = tokio::select! {
            ended = both => ended.map(|(all_right, ())| all_right),
            served = wishes.obey(&demo) => served.map(|()| false),
        };
        // If an aggregator has failed, its log says more than the error that followed.
        demo.stop()?;
        println!("\nThe aggregators are stopped, and their files removed.");
        Ok(if all_right? { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    })
}

/// This one machine makes every meter's proof, and checks them as all seven aggregators, within each interval.
fn meters_default() -> usize {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    (250 * cores).clamp(500, 2000)
}

async fn bill(
    args: &Args,
    demo: &Demo,
    stage: &Stage,
    act: &watch::Sender<Act>,
    folder: &Path,
) -> anyhow::Result<()> {
    if args.no_bills {
        return Ok(());
    }
    let view =
        bills::show(folder, async { drop(act.subscribe().wait_for(|act| *act == Act::Bills).await) }).await?;
    if args.intervals.is_none() {
        println!("\nSettlement view: {}", view.url()?);
        show_ways_in(demo, stage);
        act.send_replace(Act::Encore);
        view.serve(pending()).await?;
    }
    Ok(())
}

async fn play(
    args: &Args,
    demo: &Demo,
    stage: &Stage,
    act: &watch::Sender<Act>,
    first: Prepared,
) -> anyhow::Result<bool> {
    let (clock, interval_ms) = (demo.testbed().clock(), i64::from(args.interval_s) * 1000);
    let close_ms = |interval: u64| interval.cast_signed() * interval_ms;
    let is_on_stage = || *act.borrow() == Act::Rounds;
    let say = |news: String| is_on_stage().then(|| println!("\n{news}"));
    let later = stream::iter(1..args.intervals.unwrap_or(u64::MAX)).then(async |interval| {
        clock.sleep_until(close_ms(interval - 1)).await;
        demo.town().prepare(interval).await
    });
    let play_round = async |(interval, prepared): (usize, anyhow::Result<Prepared>)| {
        clock.sleep_until(close_ms(interval as u64) - interval_ms / 8).await;
        if args.crash && interval % 2 == 1 {
            say(format!("Aggregators 6 and 7 are killed, and will miss interval {interval}."));
            demo.disrupt(FaultKind::Kill, interval_ms);
        }
        if args.lie && interval % 2 == 0 {
            say(format!(
                "Aggregators 6 and 7 collude in interval {interval}, and lie in every way that they know."
            ));
            demo.disrupt(FaultKind::Lie(Strategy::All), interval_ms);
        }
        demo.play(prepared?, |saved, readings| {
            if is_on_stage() {
                show_progress(saved, readings)
            }
        })
        .await
    };
    let show = async |all_right: bool, round: Round| {
        stage.reveal(&round);
        let (now, interval) = (*act.borrow(), round.audit.publication.interval());
        if now == Act::Rounds || !round.is_right() {
            show_round(&round);
        } else if now == Act::Encore {
            show_briefly(&round);
        }
        if args.no_bills && args.intervals.is_none() {
            show_ways_in(demo, stage);
        } else if !args.no_bills && interval + 1 == args.intervals.unwrap_or(ROUNDS_DEFAULT) {
            act.send_replace(Act::Bills);
        }
        Ok(all_right && round.is_right())
    };
    let rounds = stream::iter([Ok(first)]).chain(later).enumerate().map(play_round);
    rounds.buffered(ROUNDS_OPEN_MAX).try_fold(true, show).await
}

fn show_ways_in(demo: &Demo, stage: &Stage) {
    println!("Control room: {}  (Ctrl-C ends the demo)", stage.url());
    show_settings(demo);
    println!();
}

fn show_settings(demo: &Demo) {
    println!(
        "To send a reading or check a total, in another terminal: source {}",
        demo.settings_file().display()
    );
}

fn show_progress(saved: usize, readings: usize) {
    if std::io::stdout().is_terminal() {
        print!("[{:40}] {saved} saved\r", "#".repeat(40 * saved / readings.max(1)));
        let _ = std::io::stdout().flush();
    }
}

fn show_briefly(Round { fleet, audit, true_wh, .. }: &Round) {
    // On a terminal, each line takes the place of the last, which may be longer.
    let end = if std::io::stdout().is_terminal() { "\x1b[K\r" } else { "\n" };
    let (publication, saved, readings) = (&audit.publication, fleet.saved, fleet.readings);
    let totals = verdict::of_totals(publication.statements.iter().map(|it| it.wh()).zip(true_wh.clone()));
    print!("Interval {}: {saved} of {readings} readings saved; {totals}.{end}", publication.interval());
    let _ = std::io::stdout().flush();
}

fn show_round(round: &Round) {
    let Round { fleet, after_cutoff_ms, true_wh, audit } = round;
    println!(
        "\nInterval {}: {} of {} readings were saved; {}.",
        audit.publication.interval(),
        fleet.saved,
        fleet.readings,
        if 10 * fleet.saved >= 9 * fleet.readings {
            "a few meters died mid-send or cheated"
        } else {
            "this machine was too busy to send the rest in time"
        }
    );
    println!(
        "Totals came {after_cutoff_ms} ms after the cutoff, signed by aggregators {}.\n",
        digits(audit.signers)
    );
    println!("  {:12}  {:>6}  {:>10}  {:>10}", "district", "meters", "signed Wh", "true Wh");
    let mut rows: Vec<_> = audit.publication.statements.iter().zip(true_wh).collect();
    rows.sort_by_key(|(statement, _)| (statement.district.is_none(), std::cmp::Reverse(statement.enrolled)));
    let middle = DISTRICTS_SHOWN / 2..audit.publication.districts().len().saturating_sub(DISTRICTS_SHOWN / 2);
    for (position, (statement, &true_wh)) in rows.into_iter().enumerate() {
        let remark = match (statement.wh(), true_wh) {
            (None, _) => "too few meters to hide each one",
            (Some(_), None) => "has a reading that the demo did not send",
            (signed_wh, true_wh) if signed_wh == true_wh => "exact",
            _ => "WRONG",
        };
        let signed = statement.wh().map_or("refused".to_owned(), |wh| wh.to_string());
        let true_wh = true_wh.map_or("unknown".to_owned(), |wh| wh.to_string());
        let name = statement.district.as_deref().unwrap_or("system");
        if !middle.contains(&position) || remark == "WRONG" {
            println!("  {name:12}  {:>6}  {signed:>10}  {true_wh:>10}  {remark}", statement.counted);
        } else if position == middle.start {
            println!("  ({} more)", middle.len());
        }
    }
    if audit.passed() {
        println!(
            "\nAudit passed, on public data alone: {} signed reports add up to these totals.",
            audit.reports
        );
    }
    audit.findings.iter().for_each(|finding| println!("AUDIT FAILED: {finding}"));
}
