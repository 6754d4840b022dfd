//! The program for operators, the utility and readers.

use clap::Parser;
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
    let cli = Cli::try_parse().unwrap_or_else(|error| gridsum_cli::without_password(error).exit());
    gridsum_cli::exit(cli.command.run::<Cli>(gridsum::Command::run))
}
