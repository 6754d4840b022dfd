//! A scenario's folder and its record, read as plain text and with none of the lab's code.

use crate::support::{Turn, gridsum, print_logs};
use gridsum_fixtures::process::expect;
use serde_json::Value;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use tempfile::TempDir;

pub type Table = Vec<HashMap<String, String>>;

/// Holds the folders `scenario` and `record`. Commands run in it.
pub struct Played(TempDir);

impl Played {
    pub fn empty() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    /// Generates a scenario with a short cutoff, unless the options name one.
    pub fn generate(options: &str) -> Self {
        let played = Self::empty();
        let timetable = if options.contains("--cutoff-s") { "" } else { "--interval-s 4 --cutoff-s 3" };
        expect(
            0,
            &mut played.gridsum(&format!("scenario --out scenario --window-s 1 {timetable} {options}")),
        );
        played
    }

    pub fn gridsum(&self, arguments: &str) -> Command {
        let mut command = gridsum(arguments);
        command.current_dir(self.0.path());
        command
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn text(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    /// Adds faults, each given as its fields with `;` between them.
    pub fn with_faults(self, faults: &[&str]) -> Self {
        let entries = faults.iter().map(|fields| format!("\n[[fault]]\n{}\n", fields.replace("; ", "\n")));
        let script = self.text("scenario/scenario.toml") + &entries.collect::<String>();
        fs::write(self.path("scenario/scenario.toml"), script).unwrap();
        self
    }

    #[track_caller]
    pub fn run(&self, options: &str) -> &Self {
        let _turn = Turn::wait();
        expect(0, &mut self.gridsum(&format!("run scenario --out record --threads 2 {options}")));
        self
    }

    /// Has the checker judge the record.
    #[track_caller]
    pub fn check(&self) -> &Self {
        expect(0, &mut self.gridsum("check scenario record --local-links"));
        self
    }

    pub fn table(&self, name: &str) -> Table {
        csv::Reader::from_path(self.path(name)).unwrap().deserialize().map(Result::unwrap).collect()
    }

    pub fn totals(&self) -> Vec<Value> {
        self.text("record/totals.jsonl").lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    pub fn summary(&self) -> Value {
        serde_json::from_str(&self.text("record/summary.json")).unwrap()
    }

    /// Who served the system's total of an interval.
    pub fn servers(&self, interval: u64) -> Vec<u64> {
        let system =
            self.totals().into_iter().filter(|t| t["district"].is_null() && t["interval"] == interval);
        let mut servers: Vec<_> = system.map(|total| total["from"].as_u64().unwrap()).collect();
        servers.sort_unstable();
        servers
    }

    /// The checker asks only that liars sent lies. This asks that an honest node was seen to get one.
    #[track_caller]
    pub fn assert_lies_were_heard(&self) {
        let summary = self.summary();
        let lie = summary["faults"].as_array().unwrap().iter().find(|fault| fault["kind"] == "lie").unwrap();
        assert!(lie["lies_sent"].as_u64() > Some(0) && lie["lies_heard"].as_u64() > Some(0), "{lie}");
    }

    /// Every saved reading is listed, no rejected one is, and every total is the sum of its list.
    #[track_caller]
    pub fn assert_exact(&self) {
        let (outcomes, included) = (self.table("record/outcomes.csv"), self.table("record/included.csv"));
        let listed: HashSet<_> = included.iter().map(|row| &row["report_id"]).collect();
        for row in outcomes.iter().filter(|row| row["outcome"] != "none") {
            assert_eq!(listed.contains(&row["report_id"]), row["outcome"] == "saved", "{row:?}");
        }
        let sent: HashMap<_, i64> =
            outcomes.iter().map(|row| (&row["report_id"], row["wh"].parse().unwrap())).collect();
        let mut lists = BTreeMap::<(u64, &str), Vec<i64>>::new();
        for row in &included {
            let list = lists.entry((row["interval"].parse().unwrap(), &row["district"])).or_default();
            list.push(sent[&row["report_id"]]);
        }
        assert!(!self.totals().is_empty());
        for total in self.totals() {
            let of_interval = lists.iter().filter(|((interval, _), _)| total["interval"] == *interval);
            let pool: usize =
                of_interval.clone().map(|(_, list)| list.len()).filter(|&length| length < 50).sum();
            let covered = of_interval.filter(|((_, name), list)| match total["district"].as_str() {
                Some(district) => *name == district,
                None => list.len() >= 50 || pool >= 50,
            });
            let readings: Vec<_> = covered.flat_map(|(_, list)| list).copied().collect();
            assert_eq!(total["meters"], readings.len(), "{total}");
            assert_eq!(
                total["wh"].as_i64(),
                (readings.len() >= 50).then(|| readings.iter().sum()),
                "{total}"
            );
        }
    }
}

impl Drop for Played {
    fn drop(&mut self) {
        if std::thread::panicking() {
            print_logs(&self.path("record/logs"));
        }
    }
}
