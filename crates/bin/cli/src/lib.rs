//! What the three programs have in common: exit codes, the log, manuals, and the options that name a committee.

mod credentials;
mod log;
mod manuals;
mod output;
mod sending;
mod stray_password;
mod trust;
mod unprinted;

pub use credentials::{follow_ca, read_ca};
pub use gridsum_client::read_text;
pub use log::Log;
pub use manuals::WithManuals;
pub use output::{Stream, never_wait_for_output};
pub use sending::{Sending, UtilityCa};
pub use stray_password::{holds_password, without_password};
pub use trust::Trust;

use gridsum_protocol::quoted::without_secrets;
use std::process::ExitCode;

/// The end of each program's `--help`.
pub const EXIT_CODES: &str = "Exit codes: 0 success; 1 the answer is no (a check failed, a reading was rejected); \
                              2 a wrong command line; 3 the command could not do its work.";

/// An error with its causes, fit for a terminal. A parser's error quotes the file, which an attacker may have written.
pub fn printable(error: &anyhow::Error) -> String {
    const LINES_MAX: usize = 24;
    const LINE_CHARS_MAX: usize = 2000;
    // Some errors quote their cause, so that it is shown where the chain is not.
    let mut causes = Vec::from_iter(error.chain().map(ToString::to_string));
    causes.dedup_by(|cause, effect| effect.ends_with(&format!(": {cause}")));
    let text = without_secrets(&causes.join(": "));
    let line = |line: &str| {
        let mut shown: String = line.chars().take(LINE_CHARS_MAX).collect();
        shown += if shown.len() < line.len() { "..." } else { "" };
        shown.replace(char::is_control, "\u{fffd}")
    };
    let more = text.lines().nth(LINES_MAX).map(|_| "...".into());
    Vec::from_iter(text.lines().take(LINES_MAX).map(line).chain(more)).join("\n")
}

/// The exit code of a command, after printing its error if it could not do its work.
pub fn exit(outcome: anyhow::Result<ExitCode>) -> ExitCode {
    let code = outcome.unwrap_or_else(|error| {
        eprintln!("error: {}", printable(&error));
        ExitCode::from(3)
    });
    output::finish();
    if code == ExitCode::SUCCESS && output::has_lost_output() {
        return exit(Err(anyhow::anyhow!("cannot write all of the output")));
    }
    code
}
