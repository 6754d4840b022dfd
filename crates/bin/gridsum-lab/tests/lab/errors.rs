//! Bad input is explained, and a run leaves no process behind however it ends.

use crate::played::Played;
use crate::support::Turn;
use gridsum_fixtures::process::{expect, poll};
use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

#[test]
fn bad_input_is_named_before_anything_starts() {
    let played = Played::generate("--meters 60");
    let refusal = |arguments| expect(3, &mut played.gridsum(arguments));
    assert!(refusal("run nowhere --out record").contains("nowhere/scenario.toml"));
    assert!(refusal("run scenario --out record --operators 5").contains("4, 7 or 10"));
    assert!(refusal("run scenario --out record --workers 0").contains("1 to 64 workers"));
    assert!(refusal("scenario --out other --dying 2").contains("between 0 and 1"));
    assert!(refusal("fleet scenario --out record --committee none.toml").contains("none.toml"));
    expect(2, &mut played.gridsum("fleet scenario --out record --committee none.toml --part 3/2"));

    fs::write(played.path("scenario/readings.csv"), played.text("scenario/readings.csv") + "1,0,5,0,ok\n")
        .unwrap();
    assert!(
        refusal("run scenario --out record").contains("readings.csv, line 62: meter 1 is not in meters.csv")
    );
}

#[cfg(target_os = "linux")]
#[test]
fn no_node_outlives_its_run() {
    let _turn = Turn::wait();
    for (signal, code) in [("-INT", Some(130)), ("-KILL", None)] {
        let played = Played::generate("--meters 60 --intervals 30")
            .with_faults(&["kind = 'pause'; nodes = [1]; at_s = -1"]);
        let (mut run, nodes) = start(&played, "pause strikes");
        assert_eq!(nodes.len(), 14, "seven nodes and their anchors");
        kill(signal, &run.id().to_string());
        assert_eq!(run.wait().unwrap().code(), code);
        let lives = |pid| fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| !line.is_empty());
        let gone = poll(Duration::from_secs(60), 50, || (!nodes.iter().any(lives)).then_some(()));
        assert!(gone.is_some(), "a node survived {signal}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_node_that_dies_unbidden_fails_the_run() {
    let (_turn, played) = (Turn::wait(), Played::generate("--meters 60 --intervals 30"));
    let (mut run, nodes) = start(&played, "the committee is ready");
    kill("-KILL", &nodes[0]);
    let mut log = String::new();
    run.stderr.take().unwrap().read_to_string(&mut log).unwrap();
    assert_eq!(run.wait().unwrap().code(), Some(3));
    assert!(log.contains("exited by itself") && log.contains(".log"), "{log}");
}

/// Starts a run, waits for it to say `cue`, and returns it with its children's ids.
fn start(played: &Played, cue: &str) -> (Child, Vec<String>) {
    let mut run =
        played.gridsum("run scenario --out record --threads 1").stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(run.stderr.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains(cue)));
    let is_child = |pid: &String| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        status.contains(&format!("\nPPid:\t{}\n", run.id()))
    };
    let pids =
        fs::read_dir("/proc").unwrap().map(|entry| entry.unwrap().file_name().to_string_lossy().into_owned());
    let nodes = pids.filter(is_child).collect();
    (run, nodes)
}

fn kill(signal: &str, pid: &str) {
    expect(0, Command::new("sh").args(["-c", &format!("kill {signal} {pid}")]));
}
