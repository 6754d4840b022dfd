//! The program for operators, the utility and readers.

use clap::Parser;
use clap::error::ErrorKind;
use std::process::ExitCode;

/// The system allocator keeps a burst's buffers long after it is over.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Exact energy totals while no party sees one household's reading.
///
/// This program is for operators, the utility and readers. A home runs gridsum-meter. The demo and all
/// experiments are in gridsum-lab.
#[derive(Parser)]
#[command(name = "gridsum", version, after_long_help = gridsum_cli::EXIT_CODES)]
struct Cli {
    #[command(subcommand)]
    command: gridsum_cli::WithManuals<gridsum::Command>,
}

fn main() -> ExitCode {
    gridsum::tune_allocator();
    let cli = Cli::try_parse().unwrap_or_else(|error| without_password(error).exit());
    gridsum_cli::exit(cli.command.run::<Cli>(gridsum::Command::run))
}

/// A connection string that the shell has split leaves its password as an argument of its own.
fn without_password(error: clap::Error) -> clap::Error {
    let is_stray = matches!(error.kind(), ErrorKind::UnknownArgument | ErrorKind::InvalidSubcommand);
    let arguments = Vec::from_iter(std::env::args_os().map(|it| it.to_string_lossy().into_owned()));
    let mut database = arguments.iter().skip_while(|it| !it.starts_with("--database"));
    if is_stray && database.any(|it| it.contains(['=', ':'])) {
        let advice = "an argument is unexpected, and is not shown, since it may be a password. \
                      Put the value of --database in quotes, or try --help\n";
        return clap::Error::raw(error.kind(), advice);
    }
    error
}
