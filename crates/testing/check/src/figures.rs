//! The run's measurements, recomputed from the record's rows.

use crate::LinkFigures;
use crate::owed::Owed;
use crate::record::{Outcome, Record};
use crate::scenario::Scenario;
use crate::totals::{Sum, Totals};
use serde::Serialize;
use std::{collections::BTreeMap, fmt};

const LINKS_SHOWN: usize = 10;

/// What the run measured.
#[derive(Debug, Serialize)]
pub struct Figures {
    /// The distinct readings that were sent.
    pub readings: u64,
    /// How many ended with each outcome.
    pub outcomes: BTreeMap<&'static str, u64>,
    /// From first send to fifth ack, if any reading was saved.
    pub ack_ms: Option<Percentiles>,
    /// One entry for each interval.
    pub intervals: Vec<IntervalFigures>,
    /// One entry for each shared link.
    pub links: Vec<LinkFigures>,
}

/// Nearest-rank percentiles.
#[derive(Debug, Serialize)]
pub struct Percentiles {
    /// The median.
    pub p50: u32,
    /// Where the slowest 1% begins.
    pub p99: u32,
    /// The slowest.
    pub max: u32,
}

/// What one interval was owed, and what it got.
#[derive(Debug, Serialize)]
pub struct IntervalFigures {
    /// The interval's number.
    pub interval: usize,
    /// The aggregators that were faulty or cut off at some time between the close and the deadline.
    pub faulty: Vec<u32>,
    /// Whether totals were owed within two minutes of the close.
    pub deadline_owed: bool,
    /// Whether totals and final answers were owed by the end of the run.
    pub completion_owed: bool,
    /// False if more than two aggregators lied or lost their disks. Safety is judged all the same.
    pub safety_promised: bool,
    /// The readings on the inclusion lists.
    pub listed: u64,
    /// From the cutoff until an observer had every total, if it ever did.
    pub cutoff_to_last_total_ms: Option<f64>,
    /// How sharp the cutoff was.
    #[serde(flatten)]
    pub punctuality: Punctuality,
}

/// The readings that ended on the wrong side of the cutoff, whether or not a fault or a slow link excuses them.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Punctuality {
    /// Valid readings sent 3 s or more before the cutoff, each the only one that its meter signed. That of a
    /// dying meter is left out unless it went to three honest nodes.
    pub early: u64,
    /// Those of them that are on no list.
    pub early_not_counted: u64,
    /// Listed readings that were first sent after the cutoff.
    pub late_counted: u64,
    /// How long after the cutoff the last of those was sent.
    pub latest_counted_ms: Option<f64>,
}

impl Punctuality {
    pub(crate) fn add_early(&mut self, listed: bool) {
        self.early += 1;
        self.early_not_counted += u64::from(!listed);
    }

    pub(crate) fn add_late_counted(&mut self, after_cutoff_ms: f64) {
        self.late_counted += 1;
        self.latest_counted_ms = Some(self.latest_counted_ms.unwrap_or(0.0).max(after_cutoff_ms));
    }
}

impl Figures {
    pub(crate) fn new(record: &Record, intervals: Vec<IntervalFigures>, links: Vec<LinkFigures>) -> Self {
        let mut counts = [0; Outcome::ALL.len()];
        let mut waits_ms = Vec::new();
        for answer in record.answers.iter().flatten() {
            counts[answer.outcome as usize] += 1;
            if answer.outcome == Outcome::Saved {
                waits_ms.push(answer.outcome_ms.abs_diff(answer.sent_ms));
            }
        }
        waits_ms.sort_unstable();
        let rank = |percent: usize| waits_ms[(waits_ms.len() * percent).div_ceil(100) - 1];
        Self {
            readings: counts.iter().sum(),
            outcomes: Outcome::ALL.map(Outcome::name).into_iter().zip(counts).collect(),
            ack_ms: waits_ms.last().map(|&max| Percentiles { p50: rank(50), p99: rank(99), max }),
            intervals,
            links,
        }
    }

    /// The busiest links.
    fn write_links(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let bytes = |link: &LinkFigures| link.bytes_up as f64 + link.bytes_down as f64;
        let mut links = Vec::from_iter(self.links.iter().map(|it| (it.sending_ms(bytes(it)) / 1000.0, it)));
        links.sort_by(|a, b| b.0.total_cmp(&a.0));
        if !links.is_empty() {
            writeln!(f, "\nshared link   kbit/s  readings  listed  bytes each  dropped   busy  last answer")?;
        }
        for (busy_s, link) in links.iter().take(LINKS_SHOWN) {
            let LinkFigures { district, kbit_s, readings, listed, dropped, .. } = link;
            let (each, last_s) = (bytes(link) / (*readings).max(1) as f64, link.last_answer_ms / 1000);
            let note = if link.overloaded.is_empty() { "" } else { "  (below the sizing table)" };
            writeln!(
                f,
                "{district:<11} {kbit_s:>8} {readings:>9} {listed:>7} {each:>11.0} {dropped:>8} {busy_s:>4.0} s {last_s:>10} s{note}"
            )?;
        }
        match links.len().saturating_sub(LINKS_SHOWN) {
            0 => Ok(()),
            more => writeln!(f, "and {more} more, which --json gives"),
        }
    }
}

impl IntervalFigures {
    pub(crate) fn new(
        scenario: &Scenario,
        owed: &Owed,
        totals: &Totals,
        sums: &[Sum],
        punctuality: Punctuality,
    ) -> Self {
        Self {
            interval: owed.interval,
            faulty: owed.faulty.iter().collect(),
            deadline_owed: owed.deadline,
            completion_owed: owed.completion,
            safety_promised: owed.untrusted.count() <= owed.committee.faults(),
            listed: sums.iter().map(|sum| sum.meters).sum(),
            cutoff_to_last_total_ms: totals.last_seen_ms(scenario).map(|ms| ms - scenario.cutoff_ms),
            punctuality,
        }
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let outcomes =
            Outcome::ALL.map(|outcome| format!("{} {}", self.outcomes[outcome.name()], outcome.name()));
        writeln!(f, "{} readings: {}", self.readings, outcomes.join(", "))?;
        if let Some(Percentiles { p50, p99, max }) = self.ack_ms {
            writeln!(f, "first send to fifth ack: p50 {p50} ms, p99 {p99} ms, max {max} ms")?;
        }
        writeln!(f, "\ninterval     listed  cutoff to last total  totals owed  faulty")?;
        for figures in &self.intervals {
            let IntervalFigures { interval, listed, faulty, .. } = figures;
            let last = figures.cutoff_to_last_total_ms.map_or("never".into(), |ms| format!("{ms:.0} ms"));
            let owed = match (figures.deadline_owed, figures.completion_owed) {
                (true, _) => "in 120 s",
                (false, true) => "in the end",
                (false, false) => "no",
            };
            let note =
                if figures.safety_promised { "" } else { " (over two lied or lost a disk: no promise)" };
            writeln!(f, "{interval:>8} {listed:>10} {last:>21}  {owed:<11}  {faulty:?}{note}")?;
        }
        self.write_links(f)?;
        let sum = |count: fn(&Punctuality) -> u64| -> u64 {
            self.intervals.iter().map(|figures| count(&figures.punctuality)).sum()
        };
        let (lost, early) = (sum(|each| each.early_not_counted), sum(|each| each.early));
        writeln!(f, "\nsent 3 s or more before the cutoff and not counted: {lost} of {early}")?;
        write!(f, "sent after the cutoff and counted: {}", sum(|each| each.late_counted))?;
        let latest = self.intervals.iter().filter_map(|figures| figures.punctuality.latest_counted_ms);
        match latest.reduce(f64::max) {
            Some(ms) => writeln!(f, ", the latest {ms:.0} ms after it"),
            None => writeln!(f),
        }
    }
}
