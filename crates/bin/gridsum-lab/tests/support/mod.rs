//! What tests of real processes have in common: the program, a running committee, and scenarios to play.

#![allow(dead_code, reason = "each test program uses a part of this")]
#![allow(clippy::unwrap_used, reason = "a failure here fails the test")]

use gridsum_client::access::Access;
use gridsum_client::reader::{Reader, WAIT_MAX, Which};
use gridsum_fixtures::process::{expect, tail};
use gridsum_lab::cache::Cache;
use gridsum_lab::fleet::{Fleet, Lossy, Part, Route, RunningFleet};
use gridsum_lab::keys::Keys;
use gridsum_lab::provisions::Provisions;
use gridsum_lab::scenario::{Behaviour, Meter, Row, Scenario, Script};
use gridsum_lab::testbed::{Setting, Testbed};
use gridsum_protocol::roster::Class;
use gridsum_protocol::totals::Publication;
use gridsum_protocol::{Interval, OperatorSet, Threshold};
use parking_lot::{Condvar, Mutex};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};
use tempfile::TempDir;
use tokio::runtime::Runtime;

/// It has the commands of all three programs, and is the only one that Cargo keeps fresh for these tests.
pub const PROGRAM: &str = env!("CARGO_BIN_EXE_gridsum-lab");

/// The program, willing to use lab keys, with arguments that hold no spaces.
pub fn gridsum(arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(arguments.split_whitespace()).env("GRIDSUM_ALLOW_LAB_KEYS", "1");
    command
}

/// Until the wall clock shows this many milliseconds.
pub fn sleep_until(time_ms: u64) {
    std::thread::sleep(Duration::from_millis(time_ms.saturating_sub(gridsum_client::now_ms())));
}

/// Copies a file or a folder, with its owners, modes and times.
#[track_caller]
pub fn copy_whole(from: &Path, to: &Path) {
    expect(0, Command::new("cp").arg("-a").args([from, to]));
}

/// Permission to run a committee. A small machine runs few at once, so that they do not starve each other.
pub struct Turn(());

static RUNNING: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

impl Turn {
    pub fn wait() -> Self {
        let most = std::thread::available_parallelism().map_or(2, usize::from).clamp(2, 8);
        let mut running = RUNNING.0.lock();
        RUNNING.1.wait_while(&mut running, |running| *running >= most);
        *running += 1;
        Self(())
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *RUNNING.0.lock() -= 1;
        RUNNING.1.notify_one();
    }
}

/// Households numbered from 1, in districts of these sizes. Meter `m` sends `m` Wh in interval 0, at its close.
///
/// Edit the result to choose other meters, readings, times or faults. A meter with no row is the test's to play.
pub fn town(districts: &[(&str, usize)]) -> Scenario {
    let places = districts.iter().enumerate().flat_map(|(district, &(_, size))| vec![district; size]);
    let meters: Vec<_> =
        places.zip(1..).map(|(district, id)| Meter { id, district, class: Class::Household }).collect();
    let row =
        |meter: usize| Row { meter, interval: 0, wh: meter as i64 + 1, send_ms: 0, behaviour: Behaviour::Ok };
    Scenario {
        script: Script::new(10.0, 3.0, 1, Vec::new()).unwrap(),
        districts: districts.iter().map(|(name, _)| (*name).to_owned()).collect(),
        links: Vec::new(),
        rows: (0..meters.len()).map(row).collect(),
        meters,
    }
}

/// Those of a [`Running`] committee of this size.
pub fn keys(operators: usize) -> Keys {
    Keys { seed: 0, threshold: Threshold::new(operators).unwrap() }
}

/// A committee of real processes, playing a scenario. Dropping it stops them.
pub struct Running {
    /// The scenario's meters.
    pub running_fleet: RunningFleet,
    /// The committee, the clock, each node's folder, and more faults on request.
    pub testbed: Testbed,
    /// Every meter's and operator's secrets.
    pub keys: Keys,
    pub reader: Reader,
    pub runtime: Runtime,
    /// Holds `committee.toml` and `logs/`, and has room for the test's own files.
    pub folder: TempDir,
    _turn: Turn,
}

impl Running {
    /// Seven operators with one worker each. Returns a moment before interval 0 closes.
    pub fn start(scenario: &Scenario) -> Self {
        Self::start_with(scenario, 7, 1)
    }

    pub fn start_with(scenario: &Scenario, operators: usize, workers: u16) -> Self {
        Self::start_routed(scenario, operators, workers, OperatorSet::default(), |_| Route::default())
    }

    /// The same as [`Self::start`], but each meter sends its own datagrams.
    pub fn start_direct(scenario: &Scenario) -> Self {
        Self::start_routed(scenario, 7, 1, OperatorSet::default(), |testbed| {
            Route::Datagrams(testbed.network(Lossy::default()))
        })
    }

    /// The same as [`Self::start`], with lab nodes.
    pub fn start_hooked(scenario: &Scenario) -> Self {
        Self::start_routed(scenario, 7, 1, keys(7).threshold.operators().collect(), |_| Route::default())
    }

    fn start_routed(
        scenario: &Scenario,
        operators: usize,
        workers: u16,
        hooked: OperatorSet,
        route: fn(&Testbed) -> Route,
    ) -> Self {
        let turn = Turn::wait();
        let folder = tempfile::tempdir().unwrap();
        let keys = keys(operators);
        let cache = Cache::open(&folder.path().join("cache")).unwrap();
        let provisions = Provisions::prepare(scenario, keys, workers, None, &cache).unwrap();
        let fleet = Fleet::prepare(scenario, Part::WHOLE, keys, None).unwrap();
        let setting = Setting {
            program: PROGRAM.into(),
            folder: folder.path().to_owned(),
            logs: folder.path().join("logs"),
            threads: Some(2),
            hooked,
            gateways: 0,
            links: Vec::new(),
        };
        let runtime = Runtime::new().unwrap();
        let (testbed, running_fleet) = runtime.block_on(async {
            let testbed = Testbed::start(&setting, &provisions, &scenario.script).await.unwrap();
            let running_fleet =
                RunningFleet::launch(fleet, testbed.committee().clone(), route(&testbed)).unwrap();
            (testbed, running_fleet)
        });
        // Nodes that were slow to start are given a late time zero, and take no reports until shortly before it.
        let opening = testbed.committee().schedule().opening(0);
        sleep_until(opening);
        let reader = Reader::new(testbed.committee().clone(), &Access::default()).unwrap();
        Self { running_fleet, testbed, keys, reader, runtime, folder, _turn: turn }
    }

    /// What to give `--committee`.
    pub fn committee_file(&self) -> PathBuf {
        self.folder.path().join("committee.toml")
    }

    /// Waits for an interval's verified totals.
    pub fn publication(&self, interval: Interval) -> Publication {
        let deadline = Instant::now() + Duration::from_secs(180);
        loop {
            match self.runtime.block_on(self.reader.publication(Which::Interval(interval), WAIT_MAX)) {
                Ok(publication) => return publication,
                Err(error) => assert!(Instant::now() < deadline, "interval {interval}: {error}"),
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}

impl Drop for Running {
    /// A failing test shows the nodes' logs.
    fn drop(&mut self) {
        if std::thread::panicking() {
            print_logs(&self.folder.path().join("logs"));
        }
    }
}

pub fn print_logs(folder: &Path) {
    for log in std::fs::read_dir(folder).into_iter().flatten().flatten() {
        eprintln!("{}", tail(&log.path()));
    }
}

/// What `gridsum status` prints. An idle committee is soon in outage, so the exit code must only agree with the text.
#[track_caller]
pub fn status_text(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    let is_alarmed = text.contains("OUTAGE") || text.contains("LATE");
    assert_eq!(
        output.status.code(),
        Some(is_alarmed.into()),
        "{text}{}",
        String::from_utf8_lossy(&output.stderr)
    );
    text
}
