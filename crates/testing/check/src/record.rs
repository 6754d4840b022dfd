//! A record folder: the meters' answers, the inclusion lists and the totals, each split by interval.

use crate::fault::Nodes;
use crate::scenario::Scenario;
use crate::table::{for_each_row, number, read_text};
use crate::verdict::EXAMPLES_MAX;
use anyhow::{Context, Result, bail, ensure};
use rayon::slice::ParallelSliceMut;
use serde::Deserialize;
use std::hash::{DefaultHasher, Hasher};
use std::path::{Path, PathBuf};

pub struct Record {
    /// Sorted by meter.
    pub answers: Vec<Vec<Answer>>,
    /// Sorted by meter.
    pub listings: Vec<Vec<Listing>>,
    pub totals: Vec<Vec<Total>>,
    pub strays: Strays,
}

/// A row of `outcomes.csv`.
#[derive(Clone, Copy)]
pub struct Answer {
    pub meter: u64,
    pub wh: i64,
    pub id: ReportId,
    pub sent_ms: i32,
    pub outcome_ms: i32,
    pub outcome: Outcome,
    pub ackers: Nodes,
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Outcome {
    Saved,
    None,
    Late,
    Conflict,
    Invalid,
}

impl Outcome {
    pub const ALL: [Self; 5] = [Self::Saved, Self::None, Self::Late, Self::Conflict, Self::Invalid];

    pub fn name(self) -> &'static str {
        ["saved", "none", "late", "conflict", "invalid"][self as usize]
    }

    pub fn is_rejection(self) -> bool {
        !matches!(self, Self::Saved | Self::None)
    }
}

/// A row of `included.csv`.
#[derive(Clone, Copy)]
pub struct Listing {
    pub meter: u64,
    pub id: ReportId,
    pub district: u32,
}

/// A digest of an id's text. Only one meter's ids for one interval are compared, so 64 bits are plenty.
#[derive(Clone, Copy, PartialEq)]
pub struct ReportId(u64);

impl ReportId {
    fn new(text: &str) -> Self {
        let mut hasher = DefaultHasher::new();
        hasher.write(text.as_bytes());
        Self(hasher.finish())
    }
}

/// A line of `totals.jsonl`.
#[derive(Clone, Deserialize)]
pub struct Total {
    interval: usize,
    /// `None` for the system's total.
    pub district: Option<String>,
    pub status: Status,
    pub wh: Option<i64>,
    pub meters: u64,
    pub signers: Vec<u32>,
    pub from: u32,
    pub seen_ms: f64,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    Published,
    Refused,
}

/// Rows about an interval or a district that the scenario does not have.
#[derive(Default)]
pub struct Strays {
    pub examples: Vec<String>,
    pub beyond_examples: u64,
}

impl Strays {
    fn add(&mut self, file: &str, interval: usize, subject: &str) {
        if self.examples.len() < EXAMPLES_MAX {
            self.examples.push(format!("{file}: the scenario has no interval {interval} of {subject}"));
        } else {
            self.beyond_examples += 1;
        }
    }
}

impl Record {
    pub fn read(dir: &Path, scenario: &Scenario) -> Result<Self> {
        let mut record = Self {
            answers: vec![Vec::new(); scenario.intervals],
            listings: vec![Vec::new(); scenario.intervals],
            totals: vec![Vec::new(); scenario.intervals],
            strays: Strays::default(),
        };
        let outcomes = parts(dir, "outcomes")?;
        ensure!(!outcomes.is_empty(), "{} holds no outcomes*.csv: is it a run's record?", dir.display());
        for part in outcomes {
            record.read_answers(&part, scenario)?;
        }
        record.read_listings(&dir.join("included.csv"), scenario)?;
        record.read_totals(&dir.join("totals.jsonl"), scenario)?;
        record.answers.iter_mut().for_each(|rows| rows.par_sort_unstable_by_key(|row| row.meter));
        record.listings.iter_mut().for_each(|rows| rows.par_sort_unstable_by_key(|row| row.meter));
        Ok(record)
    }

    pub fn row_count(&self) -> u64 {
        let rows = |k: usize| self.answers[k].len() + self.listings[k].len() + self.totals[k].len();
        (0..self.totals.len()).map(rows).sum::<usize>() as u64
    }

    fn read_answers(&mut self, path: &Path, scenario: &Scenario) -> Result<()> {
        let columns = ["meter", "interval", "wh", "report_id", "sent_ms", "outcome", "outcome_ms", "ackers"];
        for_each_row(path, columns, |[meter, interval, wh, id, sent_ms, outcome, outcome_ms, ackers]| {
            let Some(outcome) = Outcome::ALL.into_iter().find(|known| known.name() == outcome) else {
                bail!("unknown outcome `{outcome}`");
            };
            let answer = Answer {
                meter: number(meter)?,
                wh: number(wh)?,
                id: ReportId::new(id),
                sent_ms: number(sent_ms)?,
                outcome_ms: number(if outcome == Outcome::None { sent_ms } else { outcome_ms })?,
                outcome,
                ackers: scenario.committee.among(Nodes::parse(ackers)?)?,
            };
            let interval: usize = number(interval)?;
            match self.answers.get_mut(interval) {
                Some(answers) => answers.push(answer),
                None => self.strays.add("outcomes", interval, meter),
            }
            Ok(())
        })
    }

    fn read_listings(&mut self, path: &Path, scenario: &Scenario) -> Result<()> {
        for_each_row(path, ["interval", "district", "meter", "report_id"], |[interval, name, meter, id]| {
            let interval: usize = number(interval)?;
            match (self.listings.get_mut(interval), scenario.roster.district_numbers.get(name)) {
                (Some(listings), Some(&district)) => {
                    listings.push(Listing { meter: number(meter)?, id: ReportId::new(id), district });
                }
                _ => self.strays.add("included.csv", interval, name),
            }
            Ok(())
        })
    }

    fn read_totals(&mut self, path: &Path, scenario: &Scenario) -> Result<()> {
        for (index, line) in read_text(path)?.lines().enumerate().filter(|(_, line)| !line.is_empty()) {
            let total: Total = serde_json::from_str(line)
                .with_context(|| format!("{}, line {}", path.display(), index + 1))?;
            let name = total.district.as_deref();
            let known = name.is_none_or(|name| scenario.roster.district_numbers.contains_key(name));
            match self.totals.get_mut(total.interval) {
                Some(totals) if known => totals.push(total),
                _ => self.strays.add("totals.jsonl", total.interval, name.unwrap_or("the system")),
            }
        }
        Ok(())
    }
}

/// A fleet on many machines leaves one `STEM*.csv` for each.
pub fn parts(dir: &Path, stem: &str) -> Result<Vec<PathBuf>> {
    let mut parts = Vec::new();
    for entry in dir.read_dir().with_context(|| format!("cannot read {}", dir.display()))? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(|n| n.starts_with(stem) && n.ends_with(".csv")) {
            parts.push(entry.path());
        }
    }
    parts.sort();
    Ok(parts)
}
