//! One file for each command.

mod audit;
mod check;
mod export;
mod totals;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Fetch an interval's totals, verify their signatures, and print them.
    Totals(totals::Args),
    /// Check one interval from public data: signatures, lists, every listed report, and every sum.
    Audit(audit::Args),
    /// Audit one interval, and save its public data to be audited again at any later time.
    Export(export::Args),
    /// Judge the record of a run against each promise.
    Check(check::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Totals(args) => totals::run(args),
            Self::Audit(args) => audit::run(args),
            Self::Export(args) => export::run(args),
            Self::Check(args) => check::run(args),
        }
    }
}
