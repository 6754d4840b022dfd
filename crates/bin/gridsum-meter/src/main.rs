//! The program for a home.

use clap::Parser;
use std::process::ExitCode;

/// Report a home's energy to a gridsum committee, so that no operator sees a reading.
#[derive(Parser)]
#[command(name = "gridsum-meter", version, after_long_help = gridsum_cli::EXIT_CODES)]
struct Cli {
    #[command(subcommand)]
    command: gridsum_cli::WithManuals<gridsum_meter_cli::Command>,
}

fn main() -> ExitCode {
    let cli = Cli::try_parse().unwrap_or_else(|error| gridsum_cli::without_password(error).exit());
    gridsum_cli::exit(cli.command.run::<Cli>(gridsum_meter_cli::Command::run))
}
