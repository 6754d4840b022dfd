//! The commands that need no running committee.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

mod backups;
mod lab_keys;
mod output;
mod rosters;

use std::process::Command;
use tempfile::TempDir;

/// The program, in this folder and with nothing in its environment.
fn gridsum(folder: &TempDir, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_gridsum"));
    command.env_clear().current_dir(folder).args(arguments.split(' '));
    command
}
