//! Committees that come from a real ceremony, and change while they run.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

mod billing;
mod clocks;
mod coverage;
mod deployment;
mod device;
mod disowned;
mod gateway;
mod handing_in;
mod hidden_handover;
mod liars;
mod office;
mod outages;
mod overlap;
mod pads;
mod privacy;
mod refusals;
mod rosters;
mod rotation;
mod rows;
mod stalls;
#[path = "../support/mod.rs"]
mod support;
mod timetable;
mod town;
mod workers;

use gridsum_fixtures::process::expect;
use gridsum_lab::testbed::Port;
use std::path::Path;
use std::process::Command;

#[test]
fn the_example_takes_seven_operators_through_a_roll_out_rotations_and_a_lost_key_without_missing_an_interval()
{
    let _turn = support::Turn::wait();
    let ports: Vec<_> = (0..27).map(|_| Port::reserve().unwrap()).collect();
    let numbers: Vec<_> = ports.iter().map(|port| port.address().port().to_string()).collect();
    let folder = tempfile::tempdir().unwrap();
    let mut example = example("seven-operators.sh", folder.path());
    // The example starts its own mirrors, as an operator would.
    example.env("PORTS", numbers.join(" ")).env(gridsum_lab::mirror::OFF_VARIABLE, "1");
    // Two weeks end while the rest is played. The third would only add a minute of waiting.
    example.env("WEEKS", "2");
    // A real meter has its own disk. This one is shared with every other test, and stalls for longer than the cutoff.
    let homes = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    example.env("HOMES", homes.path());
    assert!(expect(0, &mut example).contains("and 2 more were billed. No interval was missed."));
}

/// It plays the measured homes if they are at hand, and otherwise generated ones.
#[test]
fn the_example_bills_a_week_as_the_plain_readings_would() {
    let (_turn, folder) = (support::Turn::wait(), tempfile::tempdir().unwrap());
    let text = expect(0, &mut example("bills.sh", folder.path()));
    for verdict in ["All 105 invoices are equal", "Harbour closes in every band", "Hill shows its cheat"] {
        assert!(text.contains(verdict), "{text}");
    }
}

#[test]
fn the_example_does_a_days_work_on_a_running_committee() {
    let (_turn, folder) = (support::Turn::wait(), tempfile::tempdir().unwrap());
    let ports: Vec<_> = (0..15).map(|_| Port::reserve().unwrap()).collect();
    let numbers: Vec<_> = ports.iter().map(|port| port.address().port().to_string()).collect();
    let mut example = example("daily-work.sh", folder.path());
    example.env("PORTS", numbers.join(" ")).env(gridsum_lab::mirror::OFF_VARIABLE, "1");
    let memory = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    example.env("FOLDER", memory.path().join("day"));
    assert!(expect(0, &mut example).contains("Done: roster silent audit backup"));
}

/// A script in `examples/`, which finds the programs by way of `folder`.
fn example(name: &str, folder: &Path) -> Command {
    let mut example = Command::new(format!("{}/../../../examples/{name}", env!("CARGO_MANIFEST_DIR")));
    let programs = gridsum_lab::demo::stand_ins(folder, support::PROGRAM.as_ref()).unwrap();
    example.env("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap()));
    example
}
