//! `gridsum roster`.

mod applying;
mod backlog;
mod change;
mod last_sound;
mod overlaps;
mod review;
mod sync;
mod tally;

use crate::remote::{Connection, fetch_history};
use anyhow::Context;
use gridsum_client::reader::Reader;
use gridsum_protocol::Interval;
use gridsum_protocol::history::History;
use gridsum_protocol::roster::Roster;
use gridsum_register::roster_csv;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// The utility: bring the roster to the one in a file, with swaps at their dates, and see which rows wait.
    Sync(sync::Args),
    /// The utility: add, re-key, re-class, move or remove meters, in bulk and without a restart.
    Change(change::Args),
    /// An operator: see the rows that your node does not sign for by itself, why, and what they would do to privacy.
    Review(review::Args),
    /// An operator: see the rows that wait and approve them, so that your node signs for them.
    Approve(review::ApproveArgs),
    /// Anyone: print the roster as CSV, verified from the first committee file.
    Show(ShowArgs),
}

#[derive(clap::Args)]
struct ShowArgs {
    #[command(flatten)]
    connection: Connection,
    /// The roster of this interval. By default, with every change that has been adopted
    #[arg(long, value_name = "K")]
    interval: Option<Interval>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    tokio::runtime::Runtime::new()?.block_on(async {
        match args.command {
            Command::Sync(args) => sync::run(args).await,
            Command::Change(args) => change::run(args).await,
            Command::Review(args) => review::review(&args),
            Command::Approve(args) => review::approve(&args),
            Command::Show(args) => {
                let (_, history, first) = fetch(&args.connection.reader()?).await?;
                let last = history.amendments_at(args.interval.unwrap_or(Interval::MAX)).next_back();
                let registry = history.registry(&first, last.map_or(0, |it| it.next_place().sequence));
                roster_csv::print(registry.districts()).map(|()| ExitCode::SUCCESS)
            }
        }
    })
}

/// The whole history, and the roster that it starts from.
async fn fetch(reader: &Reader) -> anyhow::Result<(Reader, History, Roster)> {
    let (reader, history) = fetch_history(reader).await?;
    let first = reader.first_roster().await.context("cannot fetch the first roster")?;
    Ok((reader, history, first))
}
