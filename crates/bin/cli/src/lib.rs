//! What the three programs have in common: exit codes, the log, manuals, and the options that name a committee.

mod credentials;
mod log;
mod manuals;
mod sending;
mod trust;

pub use credentials::{read_ca, read_tokens};
pub use log::Log;
pub use manuals::WithManuals;
pub use sending::Sending;
pub use trust::Trust;

use std::process::ExitCode;

/// The end of each program's `--help`.
pub const EXIT_CODES: &str = "Exit codes: 0 success; 1 the answer is no (a check failed, a reading was rejected); \
                              2 a wrong command line; 3 the command could not do its work.";

/// The exit code of a command, after printing its error if it could not do its work.
pub fn exit(outcome: anyhow::Result<ExitCode>) -> ExitCode {
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(3)
    })
}
