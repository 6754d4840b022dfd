//! One file for each command.

mod check;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Judge the record of a run against each promise.
    Check(check::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Check(args) => check::run(args),
        }
    }
}
