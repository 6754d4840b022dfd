//! A source whose rows come when a register moves.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

use gridsum_client::now_ms;
use gridsum_meter::home::Home;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::rehearsal::Rehearsal;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Hash, Threshold};
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::time::Duration;

/// Starts a new meter whose first interval, of 4 s, closes 7 s from now. No server answers.
fn run(folder: &Path, options: &str) -> Child {
    let nowhere = |_, _| ("127.0.0.1:1".into(), "http://127.0.0.1:1".into());
    let mut all = Rehearsal::new(Threshold::new(4).unwrap(), 1, Hash::default(), nowhere, &mut rand::rng());
    all.terms.schedule = Schedule::new(now_ms() + 7000, 4000, 3000);
    std::fs::write(folder.join("committee.toml"), all.sign().unwrap().to_toml()).unwrap();
    let meter = |arguments: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_gridsum-meter"));
        command.env_clear().env("GRIDSUM_COMMITTEE", "committee.toml").current_dir(folder);
        command.args(arguments.split(' ')).stdin(Stdio::piped());
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    };
    assert!(meter("init --meter 1 --district North").wait_with_output().unwrap().status.success());
    meter(&format!("run --paced-by-use --timeout 1 {options}"))
}

#[test]
fn a_home_that_uses_nothing_has_a_reading_from_one_row_and_empty_lines() {
    let folder = tempfile::tempdir().unwrap();
    let mut run = run(folder.path(), "--csv");
    let (mut input, output) = (run.stdin.take().unwrap(), BufReader::new(run.stdout.take().unwrap()));
    writeln!(input, "time,import_wh,export_wh\n{},1001,0", now_ms() / 1000).unwrap();
    std::thread::spawn(move || {
        while input.write_all(b"\r\n").is_ok() {
            std::thread::sleep(Duration::from_millis(200));
        }
    });
    let (tell, told) = mpsc::channel();
    std::thread::spawn(move || tell.send(output.lines().next()));
    let outcome = told.recv_timeout(Duration::from_secs(120));
    run.kill().and_then(|()| run.wait()).unwrap();
    assert!(outcome.unwrap().unwrap().unwrap().contains(": none"));
}

#[test]
fn a_source_that_gives_no_sign_of_life_is_refused() {
    for options in ["--csv", "--tcp 127.0.0.1:1"] {
        let folder = tempfile::tempdir().unwrap();
        let mut run = run(folder.path(), options);
        let _ = writeln!(run.stdin.take().unwrap(), "time,import_wh,export_wh\n1000,1,0\n1036,2,0");
        let output = run.wait_with_output().unwrap();
        let log = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && log.contains("no sign of life"), "{options}: {log}");
    }
}

/// The home uses 1 Wh in each ms. The program is paused from early in an interval until just after its close.
#[test]
fn a_pause_gives_no_reading_from_a_row_that_has_waited() {
    let folder = tempfile::tempdir().unwrap();
    let mut run = run(folder.path(), "--csv");
    let committee = std::fs::read_to_string(folder.path().join("committee.toml")).unwrap();
    let committee = Arc::new(Committee::from_toml(&committee).unwrap());
    let (schedule, mut input) = (*committee.schedule(), run.stdin.take().unwrap());
    writeln!(input, "time,import_wh,export_wh").unwrap();
    let mut write_until = |end_ms: u64| {
        while now_ms() < end_ms {
            input.write_all(format!("{},{},0\n\n", now_ms() / 1000, now_ms()).as_bytes()).unwrap();
            std::thread::sleep(Duration::from_millis(100 + now_ms() % 7));
        }
    };
    let signal = |name: &str| {
        assert!(
            Command::new("sh")
                .arg("-c")
                .arg(format!("kill -{name} {}", run.id()))
                .status()
                .unwrap()
                .success()
        );
    };
    write_until(schedule.close(0) + 500);
    signal("STOP");
    write_until(schedule.close(1) + 300);
    signal("CONT");
    write_until(schedule.close(2) + 500);
    run.kill().and_then(|()| run.wait()).unwrap();
    let home = Home::open(&folder.path().join("meter"), committee, |_| {}).unwrap();
    let readings = home.peek(|meter| [1, 2].map(|interval| meter.reading(interval)));
    // Each sample may be up to half an interval late.
    assert!(readings.iter().flatten().all(|wh| (1900..6100).contains(wh)), "{readings:?}");
}
