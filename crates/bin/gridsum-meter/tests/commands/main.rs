//! The program by itself. Its tests against a real committee are in `gridsum-lab`.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

mod inputs;
mod lab_keys;
mod paced_by_use;
mod submit;

#[allow(dead_code, reason = "the core's own tests use the rest")]
#[path = "../../../../edge/meter/tests/core/flash.rs"]
mod flash;
#[allow(dead_code, reason = "the core's own tests use the rest")]
#[path = "../../../../edge/meter/tests/core/town.rs"]
mod town;
#[allow(dead_code, reason = "the core's own tests use the rest")]
#[path = "../../../../edge/meter/tests/core/world.rs"]
mod world;

use gridsum_fixtures::process::expect;
use gridsum_protocol::committee::Committee;
use std::process::Command;
use tempfile::TempDir;

/// A folder with this committee's file, and a new meter of this number.
fn folder(committee: &Committee, number: u64) -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("committee.toml"), committee.to_toml()).unwrap();
    expect(0, &mut meter(&folder, &format!("init --meter {number} --district North")));
    folder
}

/// The program, in such a folder.
fn meter(folder: &TempDir, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_gridsum-meter"));
    command.env_clear().env("GRIDSUM_COMMITTEE", "committee.toml").env("RUNTIME_DIRECTORY", folder.path());
    command.current_dir(folder).args(arguments.split_whitespace());
    command
}
