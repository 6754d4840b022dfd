//! A source whose rows come when a register moves.

use gridsum_client::now_ms;
use gridsum_fixtures::played::nowhere;
use gridsum_fixtures::process::Guarded;
use gridsum_meter::home::Home;
use gridsum_protocol::committee::Committee;
use gridsum_protocol::schedule::Schedule;
use rustix::process::Signal;
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use tempfile::TempDir;

/// Starts a new meter whose first interval, of 4 s, closes 7 s from now. No server answers.
fn run(options: &str) -> (TempDir, Guarded) {
    let mut all = nowhere();
    all.terms.schedule = Schedule::new(now_ms() + 7000, 4000, 3000);
    let folder = crate::folder(&all.sign().unwrap(), 1);
    let mut command = crate::meter(&folder, &format!("run --paced-by-use --timeout 1 {options}"));
    (folder, Guarded::start(command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped())))
}

#[test]
fn a_home_that_uses_nothing_has_a_reading_from_one_row_and_empty_lines() {
    let (_folder, mut run) = run("--csv");
    let (mut input, output) = (run.0.stdin.take().unwrap(), BufReader::new(run.0.stdout.take().unwrap()));
    writeln!(input, "time,import_wh,export_wh\n{},1001,0", now_ms() / 1000).unwrap();
    std::thread::spawn(move || {
        while input.write_all(b"\r\n").is_ok() {
            std::thread::sleep(Duration::from_millis(200));
        }
    });
    let (tell, told) = mpsc::channel();
    std::thread::spawn(move || tell.send(output.lines().next()));
    let outcome = told.recv_timeout(Duration::from_secs(120));
    assert!(outcome.unwrap().unwrap().unwrap().contains(": none"));
}

#[test]
fn a_source_that_gives_no_sign_of_life_is_refused() {
    for options in ["--csv", "--tcp 127.0.0.1:1"] {
        let (_folder, mut run) = run(options);
        let _ = writeln!(run.0.stdin.take().unwrap(), "time,import_wh,export_wh\n1000,1,0\n1036,2,0");
        let log = std::io::read_to_string(run.0.stderr.take().unwrap()).unwrap();
        assert!(!run.0.wait().unwrap().success() && log.contains("no sign of life"), "{options}: {log}");
    }
}

/// The home uses 1 Wh in each ms. The program is paused from early in an interval until just after its close.
#[test]
fn a_pause_gives_no_reading_from_a_row_that_has_waited() {
    let (folder, mut run) = run("--csv");
    let committee = std::fs::read_to_string(folder.path().join("committee.toml")).unwrap();
    let committee = Arc::new(Committee::from_toml(&committee).unwrap());
    let (schedule, mut input) = (*committee.schedule(), run.0.stdin.take().unwrap());
    writeln!(input, "time,import_wh,export_wh").unwrap();
    let mut write_until = |end_ms: u64| {
        while now_ms() < end_ms {
            input.write_all(format!("{},{},0\n\n", now_ms() / 1000, now_ms()).as_bytes()).unwrap();
            std::thread::sleep(Duration::from_millis(100 + now_ms() % 7));
        }
    };

    write_until(schedule.close(0) + 500);
    run.signal(Signal::STOP);
    write_until(schedule.close(1) + 300);
    run.signal(Signal::CONT);
    write_until(schedule.close(2) + 500);
    drop(run);
    let home = Home::open(&folder.path().join("meter"), committee, |_| {}).unwrap();
    let readings = home.peek(|meter| [1, 2].map(|interval| meter.reading(interval)));
    // Each sample may be up to half an interval late.
    assert!(readings.iter().flatten().all(|wh| (1900..6100).contains(wh)), "{readings:?}");
}
