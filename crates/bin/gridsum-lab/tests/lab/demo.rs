//! The demo, and what the README asks of a newcomer.

use crate::support::{Turn, gridsum};
use gridsum_fixtures::process::expect;
use rustix::process::{Pid, Signal, kill_process_group};
use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

#[test]
fn the_demo_is_right_and_leaves_nothing_behind() {
    let (_turn, temporary) = (Turn::wait(), tempfile::tempdir().unwrap());
    let text = expect(0, gridsum("demo --meters 300 --intervals 1").env("TMPDIR", temporary.path()));
    assert!(text.contains("exact") && text.contains("refused") && text.contains("Audit passed"), "{text}");
    assert!(!text.contains("did not send"), "{text}");
    let (_, ending) = text.split_once("The bill of a solar home").expect(&text);
    let verdict =
        |district| ending.lines().find(|line| line.contains(district) && line.contains("(all)")).unwrap();
    assert!(
        verdict("Harbour").ends_with("closes") && verdict("Hill").ends_with("TOO LITTLE STATED"),
        "{text}"
    );
    assert_eq!(fs::read_dir(temporary.path()).unwrap().count(), 0);
}

#[test]
fn a_visitors_reading_is_counted_and_ctrl_c_cleans_up() {
    let (_turn, temporary) = (Turn::wait(), tempfile::tempdir().unwrap());
    let (mut demo, mut lines, settings) = start(temporary.path());

    let steps = r#". "$0"
        gridsum-meter submit --wh 420 --interval 1
        gridsum totals --interval 1 --wait 180
        gridsum audit --wait 180 --receipt "$GRIDSUM_METER_DIR/receipts/1.json""#;
    expect(0, Command::new("sh").args(["-ec", steps, &settings]));
    let mut round = lines.by_ref().skip_while(|line| !line.starts_with("Interval 1:"));
    let largest = round.find(|line| line.contains("Ashford")).unwrap();
    assert!(largest.ends_with("exact"), "{largest}");

    assert_eq!(demo.ctrl_c(), Some(130));
    assert_eq!(fs::read_dir(temporary.path()).unwrap().count(), 0);
}

/// The demo cannot see what a copy of the visitor's folder signs, any more than what firmware with its key does.
#[test]
fn the_demo_plays_on_after_a_reading_that_it_knows_nothing_of() {
    let (_turn, temporary) = (Turn::wait(), tempfile::tempdir().unwrap());
    let (mut demo, lines, settings) = start(temporary.path());

    let steps = r#". "$0"
        cp -a "$GRIDSUM_METER_DIR" "$GRIDSUM_METER_DIR-copy"
        GRIDSUM_METER_DIR=$GRIDSUM_METER_DIR-copy gridsum-meter submit --wh 420 --interval 1"#;
    expect(0, Command::new("sh").args(["-ec", steps, &settings]));
    let mut round = lines.skip_while(|line| !line.starts_with("Interval 1:"));
    let mut next = |word| round.find(|line| line.contains(word)).expect("the demo has ended");
    assert!(next("Ashford").ends_with("has a reading that the demo did not send"));
    assert!(next("Hawbury").ends_with("exact"));
    assert!(next("udit").starts_with("Audit passed"));
    assert_eq!(demo.ctrl_c(), Some(130));
}

/// Starts a demo that plays until Ctrl-C. Returns it, the rest of its output, and the file that it says to `source`.
fn start(temporary: &Path) -> (Foreground, impl Iterator<Item = String> + use<>, String) {
    let mut command = gridsum("demo --meters 300 --keep-running --no-bills");
    command.env("TMPDIR", temporary).stdout(Stdio::piped()).process_group(0);
    let mut demo = Foreground(command.spawn().unwrap());
    let mut lines = BufReader::new(demo.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    let settings = lines.find_map(|line| Some(line.split_once("source ")?.1.to_owned())).unwrap();
    (demo, lines, settings)
}

/// A process with a group of its own, as a shell would start it.
struct Foreground(Child);

impl Foreground {
    /// Returns the exit code.
    fn ctrl_c(&mut self) -> Option<i32> {
        if self.0.try_wait().ok()?.is_none() {
            kill_process_group(Pid::from_child(&self.0), Signal::INT).ok()?;
        }
        self.0.wait().ok()?.code()
    }
}

impl Drop for Foreground {
    fn drop(&mut self) {
        self.ctrl_c();
    }
}
