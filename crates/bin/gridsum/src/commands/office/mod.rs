//! `gridsum office`.

mod database;
mod invoices;
mod run;
mod series;
mod silent;
mod table;
mod view;

use crate::stray_password::file_name;
use anstream::println;
use clap::builder::{PathBufValueParser, TypedValueParser};
use gridsum_office::settlement::ALLOWANCE_DEFAULT;
use gridsum_office::{BadRow, Days, Location, Recorded, Settlement, Store};
use jiff::civil::Date;
use std::io::{self, BufWriter};
use std::path::PathBuf;
use std::process::ExitCode;
use table::Format;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// An SQLite file, a URL like postgres://user@host/gridsum, or pairs like host=db. Give a password in PGPASSWORD or ~/.pgpass
    /// [default: office.sqlite, or in the service's folder the service's]
    #[arg(long, global = true, value_name = "FILE|URL")]
    #[arg(env = "GRIDSUM_DATABASE", hide_env_values = true)]
    database: Option<String>,
    /// The journal, from which a restored database catches up. It must be on other storage than the database, and `run` needs it on PostgreSQL
    /// [default: the one that the office last ran with, or at first office.journal beside its SQLite file or its key]
    #[arg(long, global = true, value_name = "FILE", env = "GRIDSUM_JOURNAL")]
    journal: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Follow the committee, take meters' statements, and keep both in the database.
    Run(Box<run::Args>),
    /// Serve the settlement view: a period's progress, reconciliation and bills, in a browser.
    View(view::Args),
    /// List the periods, with how many totals and statements are in.
    Status(Format),
    /// List the meters that are not being counted, since when, and why. It shows who may be away, so guard it as you do bills.
    Silent(silent::Args),
    /// Record the days on which homes changed hands.
    Moves {
        /// CSV with the columns meter and day, which is the new household's first
        #[arg(value_parser = PathBufValueParser::new().try_map(file_name))]
        file: PathBuf,
        /// Forget these moves, which were recorded by mistake
        #[arg(long)]
        undo: bool,
    },
    /// Record what displays showed when a household or a device came and went. That settles its estimates.
    Displays {
        /// CSV with the columns meter, opened, opening_import, opening_export, closed, closing_import and closing_export, and ratio for a meter that has one
        #[arg(value_parser = PathBufValueParser::new().try_map(file_name))]
        file: PathBuf,
        /// Forget these figures, which were recorded by mistake
        #[arg(long)]
        undo: bool,
    },
    /// Write a journal from the database, in place of one that is lost or damaged.
    NewJournal {
        /// Where to. It must not exist
        #[arg(value_parser = PathBufValueParser::new().try_map(file_name))]
        file: PathBuf,
    },
    /// Let meters pass days that will never have a calendar. Those days can then never be billed.
    GiveUp {
        /// Any of the days, which `status` names
        #[arg(value_parser = day)]
        day: Date,
    },
    /// Price a period's statements, and estimate the silent meters. Exits with 1 if the tariff lacks a price for merged bands that are billed.
    Invoices(invoices::Args),
    /// Print each meter's kWh by band, without prices, as CSV for a billing system.
    Export {
        #[command(flatten)]
        period: Which,
        /// Print a Green Button feed in place of CSV
        #[arg(long)]
        green_button: bool,
    },
    /// Print each district's final series, which adds up to what was billed, as CSV. Exits with 1 if one is withheld, does not close or rests on many estimates.
    Series(series::Args),
    /// Compare statements with signed totals, by district and band. Exits with 1 unless all close that are large enough.
    Reconcile {
        #[command(flatten)]
        period: Which,
        /// How many times a typical reading a missed one may be, and how many times its estimate a silent meter
        #[arg(long, value_name = "FACTOR", default_value_t = ALLOWANCE_DEFAULT, value_parser = factor)]
        allowance: f64,
        #[command(flatten)]
        format: Format,
    },
    /// Compare what feeders delivered to each district with what is billed there. Exits with 1 if too few have stated.
    Losses {
        /// CSV with the columns district, feeder, start, end and kwh
        #[arg(value_parser = PathBufValueParser::new().try_map(file_name))]
        feeders: PathBuf,
        #[command(flatten)]
        period: Which,
        #[command(flatten)]
        format: Format,
    },
}

#[derive(clap::Args)]
struct Which {
    /// Any day of the period [default: the latest for which most meters have stated]
    #[arg(long, value_name = "DATE", value_parser = day)]
    period: Option<Date>,
}

impl Which {
    async fn open(&self, database: &Location) -> anyhow::Result<Settlement> {
        let store = database.open().await?;
        let settlement = Settlement::open(&store, self.period).await?;
        name_holes(&store).await?;
        Ok(settlement)
    }
}

pub fn run(Args { command, database, journal }: Args) -> anyhow::Result<ExitCode> {
    let database = database::locate(database, journal)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        match command {
            Command::Run(args) => run::run(*args, &database).await,
            Command::View(args) => view::run(args, database).await,
            Command::Invoices(args) => invoices::run(args, &database).await,
            Command::Silent(args) => silent::run(args, &database).await,
            Command::Series(args) => series::run(args, &database).await,
            Command::Export { period, green_button } => {
                let (settlement, out) = (period.open(&database).await?, BufWriter::new(io::stdout()));
                settlement.ensure_over(None).await?;
                let notices = match green_button {
                    true => settlement.export_green_button(out).await?,
                    false => settlement.export_csv(out).await?,
                };
                notices.to_string().lines().skip(1).for_each(|line| eprintln!("{line}"));
                Ok(ExitCode::SUCCESS)
            }
            Command::Status(format) => {
                let store = database.open().await?;
                format.print(&store.progress().await?, table::progress)?;
                if let Err(why) = store.check_journal().await {
                    eprintln!("This may not be all: {why:#}.");
                }
                name_holes(&store).await?;
                Ok(ExitCode::SUCCESS)
            }
            Command::GiveUp { day } => {
                println!("Gave up {}.", database.open().await?.give_up(day).await?);
                Ok(ExitCode::SUCCESS)
            }
            Command::Moves { file, undo } => {
                let (good, bad) = gridsum_office::record_moves(&database.open().await?, &file, undo).await?;
                println!("{} {good} move(s).", if undo { "Forgot" } else { "Recorded" });
                Ok(report(&bad))
            }
            Command::Displays { file, undo } => {
                let Recorded { good, bad, unused } =
                    gridsum_office::record_displays(&database.open().await?, &file, undo).await?;
                println!("{} {good} row(s) of figures.", if undo { "Forgot" } else { "Recorded" });
                unused.iter().for_each(|row| eprintln!("warning: recorded, but not used so far: {row}"));
                Ok(report(&bad))
            }
            Command::NewJournal { file } => {
                database.open().await?.new_journal(&file).await?;
                println!("Wrote {}. Run the office with that as its --journal.", file.display());
                Ok(ExitCode::SUCCESS)
            }
            Command::Reconcile { period, allowance, format } => {
                let balances = period.open(&database).await?.reconcile(allowance).await?;
                format.print(&balances, table::balance)?;
                Ok(u8::from(balances.iter().any(|balance| !balance.verdict.is_settled())).into())
            }
            Command::Losses { feeders, period, format } => {
                let settlement = period.open(&database).await?;
                let (losses, bad) =
                    settlement.losses(&settlement.reconcile(ALLOWANCE_DEFAULT).await?, &feeders)?;
                format.print(&losses, table::loss)?;
                let code = report(&bad);
                Ok(if losses.iter().any(|it| it.awaits_statements) { ExitCode::FAILURE } else { code })
            }
        }
    })
}

async fn name_holes(store: &Store) -> anyhow::Result<()> {
    for hole in store.holes(&store.periods().await?).await? {
        let what = match hole.has_room() {
            true => format!(
                "Meters wait for a calendar of {hole}, and state no later period. Publish one, or if none is to come,"
            ),
            false => format!(
                "No invoice has the energy of {hole}, which is too short for a calendar. Bill it by hand, and"
            ),
        };
        eprintln!("{what} run `gridsum office give-up {}`.", hole.days.start());
    }
    Ok(())
}

fn report(bad: &[BadRow]) -> ExitCode {
    bad.iter().for_each(|row| eprintln!("left out: {row}"));
    u8::from(!bad.is_empty()).into()
}

fn day(text: &str) -> Result<Date, String> {
    Days::default().parse(text)
}

fn factor(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|factor| (1.0..=1000.0).contains(factor))
        .ok_or("expected a number from 1 to 1000")
}
