//! The `gridsum` program. Each command parses its arguments, calls a library and prints the result.

mod amending;
mod commands;
mod exposure;
mod files;
mod flapping;
mod lab;
mod remote;
mod roster_csv;
mod sending;
mod service;

use clap::Parser;
use std::process::ExitCode;

/// The system allocator keeps a burst's buffers long after it is over.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Exact energy totals while no party sees one household's reading.
///
/// Exit codes: 0 success; 1 the answer is no (a check failed, a reading was rejected); 2 a wrong command
/// line; 3 the command could not do its work.
#[derive(Parser)]
#[command(name = "gridsum", version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    Cli::parse().command.run().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(3)
    })
}
