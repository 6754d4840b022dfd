//! Committees that come from a real ceremony, and change while they run.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

mod billing;
mod consent;
mod deployment;
mod device;
mod handing_in;
mod liars;
mod office;
mod outages;
mod privacy;
mod refusals;
#[path = "../support/mod.rs"]
mod support;
mod timetable;
mod town;
mod workers;

use gridsum_lab::testbed::Port;
use std::process::Command;

#[test]
fn the_example_takes_seven_operators_through_two_epochs_without_missing_an_interval() {
    let _turn = support::Turn::wait();
    let ports: Vec<_> = (0..18).map(|_| Port::reserve().unwrap()).collect();
    let numbers: Vec<_> = ports.iter().map(|port| port.address().port().to_string()).collect();
    let mut example =
        Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples/seven-operators.sh"));
    let folder = tempfile::tempdir().unwrap();
    let programs = gridsum_lab::demo::stand_ins(folder.path(), support::PROGRAM.as_ref()).unwrap();
    let path = format!("{}:{}", programs.display(), std::env::var("PATH").unwrap());
    example.env("PATH", path).env("PORTS", numbers.join(" "));
    assert!(support::expect(0, &mut example).contains("No interval was missed."));
}
