//! `gridsum-meter submit`.

use crate::daemon::{DaemonError, Dating, MeterDaemon, ReportOutcome};
use crate::unanswered::Unanswered;
use anyhow::Context;
use gridsum_meter::Error::{Forgotten, NoReading, OtherFormat, OutOfRange, SecondReading};
use gridsum_meter::home::HomeError;
use gridsum_protocol::{Interval, UnixMs};
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

const NEVER_COUNTS: u8 = 1;
const NEEDS_INTERVAL: u8 = 2;
const NOT_KNOWN: u8 = 3;
/// A note that is to end later than this was ended by a wrong clock.
const AHEAD_MAX: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct Args {
    /// The interval's net energy in Wh, negative for export
    #[arg(long, allow_negative_numbers = true)]
    wh: i64,
    /// When it was measured, by this machine's clock: RFC 3339 with an offset, or Unix seconds. It is for the interval that had just closed, if the operators confirm that clock. The command can be repeated at any time
    #[arg(long, value_name = "TIME", conflicts_with = "interval", value_parser = parse_time)]
    at: Option<UnixMs>,
    /// The interval's number, which you vouch for. The default is the one that closed last, if the operators confirm this machine's clock. After exit code 3, it is that try's interval
    #[arg(long, value_name = "K")]
    interval: Option<Interval>,
    #[command(flatten)]
    reporting: crate::Reporting,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    if let Some(at_ms) = args.at {
        return submit_at(&args, at_ms).map(Into::into);
    }
    let folder = &args.reporting.folder.dir;
    let ended = attempt(&args);
    if ended.as_ref().is_ok_and(|&code| code != NOT_KNOWN) {
        return ended.map(Into::into);
    }
    // Exit code 3 asks for a retry, which only the note keeps from passing for a later interval's reading.
    let open = Unanswered::load(folder, None).ok().flatten().filter(|it| it.until.is_none());
    if let Some(interval) = args.interval.filter(|_| open.is_none_or(|it| it.is_named)) {
        // The same command is safe without it.
        let _ = Unanswered { interval, until: None, is_named: true }.store(folder);
    }
    if args.interval.is_some() || open.is_some() {
        return ended.map(Into::into);
    }
    let _ = gridsum_cli::exit(ended.map(Into::into));
    eprintln!("this try could not be noted, so after the next close repeat it only with --interval");
    Ok(NEEDS_INTERVAL.into())
}

fn parse_time(text: &str) -> Result<UnixMs, &'static str> {
    crate::daemon::parse_time(text)
        .ok_or("expected a time such as 2027-01-10T19:00:00+01:00, or Unix seconds")
}

/// The time tells a retry from the next reading, so this needs no note of what is unanswered.
fn submit_at(args: &Args, at_ms: UnixMs) -> anyhow::Result<u8> {
    let mut daemon = args.reporting.daemon(None, |_| {})?;
    let interval = daemon.ended_at(at_ms).context("no interval had closed by that time")?;
    let runtime = crate::runtime()?;
    let submitted = runtime.block_on(daemon.submit(interval, args.wh, Dating::At(at_ms)));
    let has_outcome = submitted.is_ok();
    let code = tell(args, submitted, &daemon.receipt_path(interval))?;
    if has_outcome {
        runtime.block_on(daemon.stay(interval));
    }
    Ok(code)
}

fn attempt(args: &Args) -> anyhow::Result<u8> {
    let (mut daemon, folder) = (args.reporting.daemon(None, |_| {})?, &args.reporting.folder.dir);
    let interval =
        args.interval.or(daemon.last_closed()).context("no interval has closed yet; --interval 0 waits")?;
    let earlier = Unanswered::load(folder, daemon.waiting().first().copied())?.filter(|it| {
        it.until.is_none_or(|until| interval <= until && daemon.until_close(until) <= AHEAD_MAX)
    });
    let other = earlier.filter(|it| it.interval != interval);
    match other {
        Some(other) if args.interval.is_none() => return retry(args, daemon, other.interval, interval),
        Some(_) => {}
        None => {
            let is_named = args.interval.is_some() && earlier.is_none_or(|it| it.is_named);
            Unanswered { interval, until: None, is_named }.store(folder)?;
        }
    }
    // The refusal of another reading does not answer the one that is kept.
    let is_same = daemon.reading(interval).is_none_or(|wh| wh == args.wh);
    let runtime = crate::runtime()?;
    let dating = if args.interval.is_some() { Dating::Vouched } else { Dating::Now };
    let submitted = runtime.block_on(daemon.submit(interval, args.wh, dating));
    let has_outcome = submitted.is_ok();
    let code = tell(args, submitted, &daemon.receipt_path(interval))?;
    if code != NOT_KNOWN && other.is_none() && (earlier.is_none() || is_same) {
        Unanswered::remove(folder)?;
    }
    // The note is gone by now, so that the next reading is not taken for a retry if this is cut short.
    if has_outcome {
        runtime.block_on(daemon.stay(interval));
    }
    Ok(code)
}

fn tell(args: &Args, submitted: Result<ReportOutcome, DaemonError>, receipt: &Path) -> anyhow::Result<u8> {
    match submitted {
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
fn retry(
    args: &Args,
    mut daemon: MeterDaemon,
    interval: Interval,
    last_closed: Interval,
) -> anyhow::Result<u8> {
    let (folder, kept_wh) = (&args.reporting.folder.dir, daemon.reading(interval));
    let runtime = crate::runtime()?;
    let outcome = match kept_wh.map(|_| runtime.block_on(daemon.resend(interval))).transpose() {
        // It was never signed, and is forgotten now that the clock has been put back.
        Err(DaemonError::Home(HomeError::Meter(NoReading))) => None,
        outcome => outcome?,
    };
    // One that is still unsigned may never be dated, and would hold up a day's readings.
    let signed = outcome.as_ref().filter(|it| it.report.is_some());
    let is_signed = signed.is_some();
    let is_over = signed.is_none_or(|it| it.answer.as_ref().err().is_none_or(|it| it.is_lasting));
    Unanswered { interval, until: is_over.then_some(last_closed), is_named: false }.store(folder)?;
    // Another process may have replaced it meanwhile.
    if daemon.reading(interval).or(kept_wh).is_some_and(|wh| wh != args.wh) {
        eprintln!(
            "refused: the reading for interval {interval} had no answer, so this command was taken for its retry, but \
             it has another value. If that is a new reading, give --at, as a script always should, or --interval"
        );
        return Ok(NEVER_COUNTS);
    }
    match outcome.map_or(NOT_KNOWN, |outcome| announce(args, &outcome)) {
        NOT_KNOWN if is_over => {
            let fate = if is_signed { "learn what became of it" } else { "send it" };
            eprintln!(
                "this command was taken for the retry of an earlier reading, and cannot {fate}, so do not repeat it. \
                 Until the next close, a new reading needs --interval"
            );
            Ok(NEEDS_INTERVAL)
        }
        NOT_KNOWN => Ok(NOT_KNOWN),
        code => Ok(Unanswered::remove(folder).map(|()| code)?),
    }
}

fn announce(args: &Args, outcome: &ReportOutcome) -> u8 {
    let code = args.reporting.announce(outcome);
    // To name an interval is to vouch for it, so one that only the clock has chosen is never advised.
    if code == NOT_KNOWN && outcome.report.is_some() && args.at.is_none() {
        eprintln!("to learn whether it counts, run the command again with --interval {}", outcome.interval);
    }
    code
}
