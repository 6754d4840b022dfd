//! `gridsum-meter erase-statements`.

use gridsum_billing::civil;
use gridsum_meter::home::{Home, statements};
use gridsum_protocol::Interval;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    folder: crate::Folder,
    #[command(flatten)]
    trust: gridsum_cli::Trust,
    /// Only those that end before this day, such as the day on which the next household moved in
    #[arg(long, value_name = "YYYY-MM-DD")]
    before: Option<jiff::civil::Date>,
}

pub fn run(Args { folder, trust, before }: Args) -> anyhow::Result<ExitCode> {
    let home = Home::open(&folder.dir, trust.committee()?.into(), |_| {})?;
    home.copy_statements()?;
    let mut until = if before.is_some() { 0 } else { Interval::MAX };
    if let Some(day) = before {
        for (answer, calendar) in statements(&folder.dir)? {
            if *civil::dates(&calendar, answer.statement.stay)?.end() < day {
                until = answer.until;
            }
        }
    }
    println!("{} statement(s) erased.", home.erase_statements(until)?);
    let unsent = home.with(|meter| meter.answers())?.iter().filter(|it| it.until <= until).count();
    if unsent > 0 {
        println!("{unsent} are kept, since the utility has yet to sign for them. Erase again once it has.");
    }
    Ok(u8::from(unsent > 0).into())
}
