//! `gridsum calendar`.

mod pending;
mod propose;
mod table;

use crate::commands::ceremony::Folder;
use crate::remote::Connection;
use anstream::println;
use anyhow::Context;
use gridsum_billing::file::{Compiled, Standing};
use gridsum_ceremony::files::write_public;
use gridsum_protocol::committee::Committee;
use serde_json::json;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// An operator: see the days and bands that a standing file makes.
    Review {
        #[command(flatten)]
        source: Source,
        /// Show this period alone, counted from 0 [default: the first, and each in which a band names a date]
        #[arg(long, value_name = "N")]
        period: Option<u32>,
        /// Also print the band of every interval, as CSV
        #[arg(long, conflicts_with = "json")]
        intervals: bool,
        #[command(flatten)]
        trust: gridsum_cli::Trust,
    },
    /// An operator: let your node sign every calendar that a standing file makes, in place of any earlier file's.
    Approve {
        #[command(flatten)]
        source: Source,
        #[command(flatten)]
        folder: Folder,
    },
    /// The utility: have the calendars that are due signed and published. A timer can run it.
    Propose(propose::Args),
    /// Anyone: verify and print the calendars that are published.
    List(Connection),
}

#[derive(clap::Args)]
struct Source {
    /// The standing file, as docs/billing.md describes it
    file: PathBuf,
    /// Your own CSV of spot prices, if the bands are made from them
    #[arg(long, value_name = "FILE", env = "GRIDSUM_SPOT_PRICES")]
    prices: Option<PathBuf>,
}

pub fn run(Args { command, json }: Args) -> anyhow::Result<ExitCode> {
    match command {
        Command::Review { source, period, intervals, trust } => {
            let (standing, committee) = (Standing::read(&source.file)?, trust.committee()?);
            standing.check_periods(&committee)?;
            for number in period.map_or_else(|| standing.distinct_periods(), |number| Ok(vec![number]))? {
                if let Some(compiled) = source.show(&standing, number, &committee, json)?
                    && intervals
                {
                    table::print_intervals(&compiled.calendar)?;
                }
            }
        }
        Command::Approve { source, folder } => approve(&source, &folder, json)?,
        Command::Propose(args) => return tokio::runtime::Runtime::new()?.block_on(propose::run(args, json)),
        Command::List(connection) => tokio::runtime::Runtime::new()?.block_on(list(&connection, json))?,
    }
    Ok(ExitCode::SUCCESS)
}

/// What is kept is the very text that was shown.
fn approve(source: &Source, folder: &Folder, json: bool) -> anyhow::Result<()> {
    folder.refuse_root()?;
    let (standing, committee, path) =
        (Standing::read(&source.file)?, folder.adopted()?, folder.keys().standing_file());
    standing.check_periods(&committee)?;
    for number in standing.distinct_periods()? {
        source.show(&standing, number, &committee, json)?;
    }
    write_public(&path, standing.text().as_bytes())?;
    let extent = if standing.repeats() { "this calendar and those that follow" } else { "this calendar" };
    eprintln!("Approved: your node will sign {extent}. To take that back, remove {}.", path.display());
    if standing.spot_bands().is_some() {
        eprintln!(
            "Its settings need `spot_prices`. Take that file from the market, and not from the utility."
        );
    }
    Ok(())
}

async fn list(connection: &Connection, json: bool) -> anyhow::Result<()> {
    let reader = connection.reader()?.follow().await;
    let published = reader.calendars(0).await.context("cannot fetch the calendars")?;
    if published.is_empty() {
        eprintln!("No calendar is published. `gridsum calendar propose` has the operators' nodes sign one.");
    } else if !reader.have_spread(&published).await {
        eprintln!("Too few operators serve all of these yet, so a later list may lack one.");
    }
    for signed in published {
        table::print(&signed.calendar, None, json)?;
        if let Err(error) = signed.verify(reader.committee_chain().newest()) {
            eprintln!("Since the handover, meters refuse it until it is proposed again: {error}.");
        }
    }
    Ok(())
}

impl Source {
    /// Prints one period. Spot bands are known only afterwards, so without prices it prints all but them.
    fn show(
        &self,
        standing: &Standing,
        number: u32,
        committee: &Committee,
        json: bool,
    ) -> anyhow::Result<Option<Compiled>> {
        let outline = standing.outlines(committee).nth(number as usize);
        let (_, outline) = outline.context("the file has no such period")??;
        if let Some(bands) = standing.spot_bands().filter(|_| self.prices.is_none()) {
            let (days, office) = (table::days(&outline)?, Standing::office_line(&outline.office));
            match json {
                true => println!("{}", json!({ "first_interval": outline.first, "spot_bands": bands })),
                false => println!("{days}\n{bands} bands by spot price.\nStatements go to {office}"),
            }
            return Ok(None);
        }
        let compiled = standing.compile(number, committee, self.prices.as_deref())?;
        table::print(&compiled.calendar, compiled.mean_prices.as_deref(), json)?;
        Ok(Some(compiled))
    }
}
