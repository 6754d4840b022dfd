//! The utility and the operators, each a process whose screen the test reads and whose keyboard it has.

use crate::support::{self};
use gridsum_ceremony::{Exchange, KeyFolder};
use gridsum_fixtures::process::{Guarded, expect, poll};
use gridsum_lab::testbed::Port;
use gridsum_meter::MeterSecret;
use gridsum_protocol::roster::Class;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use tempfile::{NamedTempFile, TempDir};

pub const FIRST: &str = "--utility-key utility.key --meters meters.csv --first-close 2127-01-01T00:15:00Z";
const PATIENCE: Duration = Duration::from_secs(120);

/// A folder with `meters.csv`, in which operator N has the folder `opN`.
pub struct Site {
    folder: TempDir,
    port: Port,
}

impl Site {
    pub fn new() -> Self {
        let site = Self { folder: tempfile::tempdir().unwrap(), port: Port::reserve().unwrap() };
        site.enrol(&["Harbour", "Harbour", "Old Town"]);
        site
    }

    /// One meter for each name.
    pub fn enrol(&self, districts: &[&str]) {
        let row = |(district, meter): (_, u8)| {
            let keys = MeterSecret::from_bytes([meter; 32]).enrolment(meter.into(), Class::Household);
            let [signing, exchange] = [keys.signing_key.0, keys.exchange_key.0].map(hex::encode);
            format!("{meter},{district},household,{signing},{exchange}\n")
        };
        std::fs::write(self.path("meters.csv"), String::from_iter(districts.iter().zip(1..).map(row)))
            .unwrap();
    }

    /// Starts the utility's relay, and returns the URL to join it by.
    pub fn host(&self, arguments: &str) -> (Party, String) {
        let host = self.start(&format!("host --url http://{} {arguments}", self.port.address()));
        let url = host.line_after("ceremony join ");
        (host, url)
    }

    pub fn join(&self, relay: &str, operator: usize) -> Party {
        self.start(&format!("join {relay} --take-utilitys-word --no-anchor {}", details(operator)))
    }

    pub fn card(&self, exchange: &str, operator: usize) {
        self.run(0, &format!("card --exchange {exchange} {}", details(operator)));
    }

    pub fn start(&self, arguments: &str) -> Party {
        let screen = NamedTempFile::new().unwrap();
        let output = || screen.as_file().try_clone().unwrap();
        let mut command = self.command(arguments);
        Party {
            process: Guarded::start(command.stdin(Stdio::piped()).stdout(output()).stderr(output())),
            screen,
        }
    }

    #[track_caller]
    pub fn run(&self, code: i32, arguments: &str) -> String {
        expect(code, &mut self.command(arguments))
    }

    /// Checks that these operators hold their secrets for the utility's committee file, and no ceremony key.
    #[track_caller]
    pub fn assert_finished(&self, exchange: &str, operators: &[usize]) {
        let committee =
            gridsum_ceremony::files::read_committee(&self.path(exchange).join("committee.toml")).unwrap();
        assert_eq!(committee.threshold().size(), operators.len());
        for &operator in operators {
            let keys = self.keys(operator);
            assert!(keys.secrets(&committee).is_ok() && keys.participant().is_err());
            assert!(keys.approved(0).iter().any(|approved| approved.file() == committee.file()));
        }
    }

    pub fn keys(&self, operator: usize) -> KeyFolder {
        KeyFolder::around(self.path(&format!("op{operator}/keys/operator.key")))
    }

    pub fn exchange(&self, name: &str) -> Exchange {
        Exchange(self.path(name))
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn command(&self, arguments: &str) -> Command {
        let mut command = support::gridsum(&format!("ceremony {arguments}"));
        command.current_dir(self.folder.path());
        command
    }
}

pub fn details(operator: usize) -> String {
    format!(
        "--dir op{operator} --name Op{operator} --url https://op{operator}.example:7100 --authority public"
    )
}

/// It is killed when this is dropped.
pub struct Party {
    process: Guarded,
    screen: NamedTempFile,
}

impl Party {
    pub fn code(&self) -> String {
        self.line_after("your code: ")
    }

    /// Waits for a whole line with these words, and returns the rest of it.
    #[track_caller]
    pub fn line_after(&self, words: &str) -> String {
        let start = Instant::now();
        loop {
            let screen = self.screen();
            if let Some((rest, _)) = screen.split_once(words).and_then(|(_, rest)| rest.split_once('\n')) {
                return rest.into();
            }
            assert!(start.elapsed() < PATIENCE && !screen.contains("error: "), "no {words:?} in:\n{screen}");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    /// A party that has stopped hears nothing.
    pub fn hear(&mut self, line: &str) {
        let _ = writeln!(self.process.0.stdin.as_mut().unwrap(), "{line}");
    }

    /// Waits for it to exit with `code`, and returns all that it printed.
    #[track_caller]
    pub fn ends(mut self, code: i32) -> String {
        let status = poll(PATIENCE, 10, || self.process.0.try_wait().unwrap());
        assert_eq!(status.map(|it| it.code()), Some(Some(code)), "{}", self.screen());
        self.screen()
    }

    pub fn screen(&self) -> String {
        std::fs::read_to_string(self.screen.path()).unwrap()
    }
}

/// Each operator reads out its code, and the others type it in.
pub fn roll_call(operators: &mut [Party]) {
    for speaker in 0..operators.len() {
        let code = operators[speaker].code();
        let others = operators.iter_mut().enumerate().filter(|(listener, _)| *listener != speaker);
        others.for_each(|(_, listener)| listener.hear(&code));
    }
}

/// A whole ceremony, once everyone has joined.
pub fn carry_through(host: Party, mut operators: Vec<Party>) -> Vec<String> {
    roll_call(&mut operators);
    operators.into_iter().chain([host]).map(|party| party.ends(0)).collect()
}

#[track_caller]
pub fn appears(file: &Path) {
    assert!(poll(PATIENCE, 10, || file.metadata().ok()).is_some(), "there is still no {}", file.display());
}
