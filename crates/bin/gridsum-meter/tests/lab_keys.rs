//! A home does not hide its readings under keys that everyone has. Tests of running committees are the lab's.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

use gridsum_protocol::rehearsal::{Rehearsal, lab_utility};
use gridsum_protocol::{Hash, Threshold};
use std::process::Command;
use tempfile::TempDir;

const REFUSAL: &str = "has lab keys";

#[test]
fn no_reading_is_signed_for_lab_keys_unless_that_is_asked_for() {
    let folder = folder();
    assert_eq!(run(&folder, "init --meter 1 --district North").0, Some(0));
    for arguments in ["submit --interval 0 --wh 1", "run --csv", "request --interval 0 --wh 1 --out payload"]
    {
        let (code, error) = run(&folder, arguments);
        assert!(code == Some(3) && error.contains(REFUSAL), "{arguments}: {error}");
    }
    // Had a reading of 1 Wh been signed, this one would be refused as a second.
    assert_eq!(run(&folder, "request --interval 0 --wh 2 --out payload --allow-lab-keys").0, Some(0));
}

/// A folder with a lab committee's file, at whose addresses nobody listens.
fn folder() -> TempDir {
    let nowhere = |_, _| ("127.0.0.1:1".into(), "http://127.0.0.1:1".into());
    let mut rehearsal =
        Rehearsal::new(Threshold::new(4).unwrap(), 1, Hash::default(), nowhere, &mut rand::rng());
    rehearsal.terms.utility = lab_utility().public();
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("committee.toml"), rehearsal.sign().unwrap().to_toml()).unwrap();
    folder
}

/// The exit code, and the standard error.
fn run(folder: &TempDir, arguments: &str) -> (Option<i32>, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_gridsum-meter"));
    command.env_clear().env("GRIDSUM_COMMITTEE", "committee.toml").current_dir(folder);
    let output = command.args(arguments.split(' ')).output().unwrap();
    (output.status.code(), String::from_utf8(output.stderr).unwrap())
}
