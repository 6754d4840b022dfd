//! Real meters and gateways, as processes, against a committee of processes.

#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

mod gateway;
mod run;
mod submit;
#[path = "../support/mod.rs"]
mod support;
mod transport;

use gridsum_fixtures::process::Guarded;
use gridsum_lab::scenario::{Scenario, Script};
use gridsum_meter::Identity;
use gridsum_protocol::MeterId;
use gridsum_protocol::receipt::Receipt;
use gridsum_protocol::roster::Class;
use std::io::{BufRead, BufReader, Lines};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;
use support::{Running, gridsum, town};

const DAEMON_PATIENCE: Duration = Duration::from_secs(300);
/// The lab plays meters 1 to 50, and meter `m` sends `m` Wh.
const OTHERS_WH: i64 = 50 * 51 / 2;

/// A committee for one district, whose meters 51 to 100 are the test's to play.
fn committee() -> Running {
    Running::start(&scenario())
}

fn scenario() -> Scenario {
    let mut scenario = town(&[("North", 100)]);
    scenario.rows.truncate(50);
    scenario.script = Script::new(60.0, 20.0, 1, Vec::new()).unwrap();
    scenario
}

/// Interval 0's total, and how many meters it counts.
fn total(running: &Running) -> (i64, u64) {
    let publication = running.publication(0);
    let schedule = running.testbed.committee().schedule();
    let classes = gridsum_protocol::estimate::Classes::Unknown;
    let row = gridsum_protocol::row::Row::new(schedule, &publication, &publication.statements[0], classes);
    (row.net_wh.unwrap(), row.counted_meters)
}

/// A meter's folder, with the key that the roster knows.
struct Home {
    folder: PathBuf,
    committee: PathBuf,
}

impl Home {
    fn new(running: &Running, meter: MeterId) -> Self {
        let folder = running.folder.path().join(format!("meter-{meter}"));
        let secret = running.keys.meter(meter);
        Identity { meter, district: "North".into(), class: Class::Household, secret }
            .establish(&folder)
            .unwrap();
        Self { folder, committee: running.committee_file() }
    }

    fn receipt(&self) -> Receipt {
        gridsum_meter::store::read(&self.folder.join("receipts/0.json")).unwrap().unwrap()
    }

    fn meter(&self, arguments: &str) -> Command {
        let mut command = gridsum(&format!("meter {arguments}"));
        command.arg("--dir").arg(&self.folder).arg("--committee").arg(&self.committee);
        command
    }
}

/// A process that runs until this is dropped, and is then killed.
struct Daemon {
    child: Guarded,
    output: Lines<BufReader<std::io::PipeReader>>,
}

impl Daemon {
    fn start(mut command: Command) -> Self {
        let (reader, writer) = std::io::pipe().unwrap();
        let child =
            Guarded::start(command.stdin(Stdio::piped()).stdout(writer.try_clone().unwrap()).stderr(writer));
        Self { child, output: BufReader::new(reader).lines() }
    }

    /// Reads on to the next line that holds `text`. A program that never says it is killed, so that the test fails.
    fn wait_for(&mut self, text: &str) -> String {
        let ((_waiting, ended), kill) = (mpsc::channel::<()>(), format!("kill -9 {}", self.child.0.id()));
        std::thread::spawn(move || {
            if ended.recv_timeout(DAEMON_PATIENCE) == Err(mpsc::RecvTimeoutError::Timeout) {
                let _ = Command::new("sh").args(["-c", &kill]).status();
            }
        });
        let mut lines = self.output.by_ref().map(Result::unwrap).inspect(|line| eprintln!("{line}"));
        lines.find(|line| line.contains(text)).unwrap_or_else(|| panic!("it ended without saying {text:?}"))
    }
}
