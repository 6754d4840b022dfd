//! `gridsum-meter submit`.

use anyhow::Context;
use gridsum_meter::Error::{Forgotten, OtherFormat, OutOfRange, SecondReading};
use gridsum_meter::home::HomeError;
use gridsum_meter_daemon::DaemonError;
use gridsum_protocol::Interval;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    /// The interval's net energy in Wh, negative for export
    #[arg(long, allow_negative_numbers = true)]
    wh: i64,
    /// The interval's number. The default is the one that closed last, if the operators confirm this machine's clock
    #[arg(long, value_name = "K")]
    interval: Option<Interval>,
    #[command(flatten)]
    reporting: crate::Reporting,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let daemon = args.reporting.daemon(None, |_| {})?;
    let interval =
        args.interval.or(daemon.last_closed()).context("no interval has closed yet; --interval 0 waits")?;
    match crate::runtime()?.block_on(daemon.submit(interval, args.wh, args.interval.is_none())) {
        Err(DaemonError::Home(HomeError::Meter(
            refusal @ (SecondReading | Forgotten | OtherFormat | OutOfRange),
        ))) => {
            eprintln!("refused: {refusal}");
            Ok(ExitCode::FAILURE)
        }
        outcome => Ok(args.reporting.announce(&outcome?).into()),
    }
}
