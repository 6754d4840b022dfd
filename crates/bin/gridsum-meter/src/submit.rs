//! `gridsum-meter submit`.

use crate::unanswered::Unanswered;
use anyhow::Context;
use gridsum_meter::Error::{Forgotten, OtherFormat, OutOfRange, SecondReading};
use gridsum_meter::home::HomeError;
use gridsum_meter_daemon::{DaemonError, MeterDaemon, ReportOutcome};
use gridsum_protocol::Interval;
use std::process::ExitCode;
use std::time::Duration;

const NEVER_COUNTS: u8 = 1;
const NEEDS_INTERVAL: u8 = 2;
const NOT_KNOWN: u8 = 3;
/// A reading whose interval closes later than this was dated by a wrong clock, which no operator has confirmed.
const AHEAD_MAX: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct Args {
    /// The interval's net energy in Wh, negative for export
    #[arg(long, allow_negative_numbers = true)]
    wh: i64,
    /// The interval's number. The default is the one that closed last, if the operators confirm this machine's clock. After exit code 3, it is that try's interval
    #[arg(long, value_name = "K")]
    interval: Option<Interval>,
    #[command(flatten)]
    reporting: crate::Reporting,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (daemon, folder) = (args.reporting.daemon(None, |_| {})?, &args.reporting.folder.dir);
    let interval =
        args.interval.or(daemon.last_closed()).context("no interval has closed yet; --interval 0 waits")?;
    let earlier = Unanswered::load(folder, daemon.waiting().first().copied())?.filter(|it| {
        it.until.is_none_or(|until| interval <= until)
            && daemon.until_close(it.until.unwrap_or(it.interval)) <= AHEAD_MAX
    });
    let is_first_try = args.interval.is_none() && earlier.is_none();
    if is_first_try {
        Unanswered { interval, until: None }.store(folder)?;
    }
    if let Some(earlier) = earlier.filter(|it| args.interval.is_none() && it.interval != interval) {
        return retry(&args, daemon, earlier.interval, interval).map(Into::into);
    }
    // The refusal of another reading does not answer the one that is kept.
    let is_same = daemon.reading(interval).is_none_or(|wh| wh == args.wh);
    let code = submit(&args, daemon, interval)?;
    if code != NOT_KNOWN && (is_first_try || (is_same && earlier.is_some_and(|it| it.interval == interval))) {
        Unanswered::remove(folder)?;
    }
    Ok(code.into())
}

fn submit(args: &Args, daemon: MeterDaemon, interval: Interval) -> anyhow::Result<u8> {
    let receipt = daemon.receipt_path(interval);
    match crate::runtime()?.block_on(daemon.submit(interval, args.wh, args.interval.is_none())) {
        Err(DaemonError::Home(HomeError::Meter(refusal @ (SecondReading | OutOfRange)))) => {
            eprintln!("refused: {refusal}");
            Ok(NEVER_COUNTS)
        }
        Err(DaemonError::Home(HomeError::Meter(doubt @ (Forgotten | OtherFormat)))) => {
            eprintln!("it is not known whether the reading counts: {doubt}");
            if receipt.exists() {
                eprintln!("`gridsum audit --receipt {}` says what became of that one", receipt.display());
            }
            Ok(NOT_KNOWN)
        }
        outcome => Ok(announce(args, &outcome?)),
    }
}

/// Takes the command to be about an earlier reading, though `last_closed` has closed since.
fn retry(args: &Args, daemon: MeterDaemon, interval: Interval, last_closed: Interval) -> anyhow::Result<u8> {
    let (folder, kept_wh) = (&args.reporting.folder.dir, daemon.reading(interval));
    let outcome = match kept_wh {
        Some(_) => Some(crate::runtime()?.block_on(daemon.resend(interval))?),
        None => None,
    };
    let is_over = outcome.as_ref().is_none_or(|it| it.answer.as_ref().err().is_none_or(|it| it.is_lasting));
    if is_over {
        Unanswered { interval, until: Some(last_closed) }.store(folder)?;
    }
    if kept_wh.is_some_and(|wh| wh != args.wh) {
        eprintln!(
            "refused: the reading for interval {interval} had no answer, so this command was taken for its retry, but \
             it has another value. If that is for the interval that closed last, give --interval {last_closed}"
        );
        return Ok(NEVER_COUNTS);
    }
    match outcome.map_or(NOT_KNOWN, |outcome| announce(args, &outcome)) {
        NOT_KNOWN if is_over => {
            eprintln!(
                "this command cannot learn what became of the reading for interval {interval}, so do not repeat it. \
                 Give --interval {interval} for that reading, or --interval {last_closed} for a new one"
            );
            Ok(NEEDS_INTERVAL)
        }
        NOT_KNOWN => Ok(NOT_KNOWN),
        code => Ok(Unanswered::remove(folder).map(|()| code)?),
    }
}

fn announce(args: &Args, outcome: &ReportOutcome) -> u8 {
    let code = args.reporting.announce(outcome);
    if code == NOT_KNOWN {
        eprintln!("to learn whether it counts, run the command again with --interval {}", outcome.interval);
    }
    code
}
