//! `gridsum roster`.

use crate::amending::Amending;
use crate::remote::Connection;
use crate::roster_csv;
use anyhow::Context;
use gridsum_client::reader::Reader;
use gridsum_protocol::Interval;
use gridsum_protocol::amendment::Change;
use gridsum_protocol::history::History;
use gridsum_protocol::roster::Roster;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// The utility: add, move, re-key, re-class or remove meters, in bulk and without a restart.
    Change(ChangeArgs),
    /// Anyone: print the roster as CSV, verified from the first committee file.
    Show(ShowArgs),
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("rows").required(true).multiple(true))]
struct ChangeArgs {
    /// A CSV of `meter,district,class,signing_key,exchange_key`. For an enrolled meter, an empty field keeps its value
    #[arg(long, value_name = "FILE", group = "rows")]
    enrol: Option<PathBuf>,
    /// A CSV whose first column is the meters to remove
    #[arg(long, value_name = "FILE", group = "rows")]
    remove: Option<PathBuf>,
    /// Only say what would change
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    amending: Amending,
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
            Command::Change(args) => change(args).await,
            Command::Show(args) => {
                let (.., roster) = fetch(&args.connection, args.interval.unwrap_or(Interval::MAX)).await?;
                roster_csv::print(&roster).map(|()| ExitCode::SUCCESS)
            }
        }
    })
}

async fn change(args: ChangeArgs) -> anyhow::Result<ExitCode> {
    let read = |path: &Option<PathBuf>| path.as_deref().map_or(Ok(Vec::new()), roster_csv::read_rows);
    let (enrol, remove) = (read(&args.enrol)?, read(&args.remove)?);
    let (reader, history, roster) = fetch(&args.amending.connection, Interval::MAX).await?;
    let (pieces, tally) = roster_csv::changes(&roster, &enrol, &remove)?;
    let meters = |roster: &Roster| roster.districts().iter().map(|d| d.meters.len()).sum::<usize>();
    let expected = meters(&roster) + tally.added - tally.removed;
    eprintln!("{tally}. The roster will have {expected} meters.");
    if args.dry_run || pieces.is_empty() {
        if args.amending.json {
            println!("{}", serde_json::to_string(&tally)?);
        }
        return Ok(ExitCode::SUCCESS);
    }
    args.amending.amend(&reader, history, pieces.into_iter().map(Change::Roster).collect()).await
}

async fn fetch(connection: &Connection, interval: Interval) -> anyhow::Result<(Reader, History, Roster)> {
    let (reader, history) = connection.history().await?;
    let first = reader.first_roster().await.context("cannot fetch the first roster")?;
    let roster = history.roster_at(first, interval);
    Ok((reader, history, roster))
}
