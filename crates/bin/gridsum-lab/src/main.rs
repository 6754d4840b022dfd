//! The program for experiments. It is the only one that holds liars, the simulator, or keys made from a seed.

mod commands;
mod lab;

use clap::Parser;
use std::process::ExitCode;

/// The system allocator keeps a burst's buffers long after it is over.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Try gridsum, and try to break it: the demo, scenarios, liars, the simulator and the checker.
///
/// Its keys protect nothing. So that it needs no other program, it also has the commands of gridsum-meter (under
/// `meter`) and of gridsum (from `totals` on).
#[derive(Parser)]
#[command(name = "gridsum-lab", version, after_long_help = gridsum_cli::EXIT_CODES)]
struct Cli {
    #[command(subcommand)]
    command: gridsum_cli::WithManuals<commands::Command>,
}

fn main() -> ExitCode {
    gridsum::tune_allocator();
    gridsum_cli::exit(Cli::parse().command.run::<Cli>(commands::Command::run))
}
