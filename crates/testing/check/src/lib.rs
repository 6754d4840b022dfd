//! Judges a run record against each promise, from the scenario's and the record's plain files alone.
//!
//! The fault list decides what each interval is owed (`owed`), and so do shared `links`. Each meter's readings, answers and listings
//! are then laid side by side and judged (`readings`), which also yields the sums that the totals must equal
//! (`totals`). Last, the run must show that its faults really struck (`summary`).

mod committee;
mod fault;
mod figures;
mod links;
mod owed;
mod readings;
mod record;
mod rule;
mod scenario;
mod summary;
mod table;
mod totals;
mod verdict;

pub use figures::{Figures, IntervalFigures, Percentiles, Punctuality};
pub use links::LinkFigures;
pub use rule::Rule;
pub use verdict::{Finding, Verdict};

use committee::Committee;
use links::SharedLinks;
use owed::Owed;
use record::Record;
use scenario::Scenario;
use std::path::Path;
use totals::Totals;
use verdict::Findings;

/// The fewest meters that a total may cover.
const METERS_MIN: u64 = 50;

/// How the run was made.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Outside tools applied the scenario's faults, so the record cannot confirm them.
    pub external_faults: bool,
    /// What lay between the meters and the nodes.
    pub links: Links,
}

/// What the time of a send, which a record shows, says about the time of arrival, which it does not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Links {
    /// Too slow on purpose, so sending early proves nothing.
    Slow,
    /// They meet the sizing table: what is sent 3 s before the cutoff is on time.
    #[default]
    Adequate,
    /// All ran on one machine: what is sent 250 ms before the cutoff is on time.
    Local,
}

/// Judges the record of one run. An error means that a file could not be read, never that a promise broke.
pub fn check(scenario_dir: &Path, record_dir: &Path, options: Options) -> anyhow::Result<Verdict> {
    let scenario = Scenario::read(scenario_dir, Committee::read(record_dir)?, options)?;
    let record = Record::read(record_dir, &scenario)?;
    let mut findings = Findings::new();
    let mut links = SharedLinks::judge(scenario_dir, record_dir, &scenario, &record, &mut findings)?;
    let mut intervals = Vec::new();

    for interval in 0..scenario.intervals {
        let owed = Owed::new(&scenario, interval);
        let totals = Totals::new(&record, &owed);
        let (sums, punctuality) =
            readings::judge(&scenario, &record, &owed, &totals, &mut links, &mut findings);
        totals.judge(&scenario, &sums, &mut findings);
        intervals.push(IntervalFigures::new(&scenario, &owed, &totals, &sums, punctuality));
    }
    for stray in &record.strays.examples {
        findings.judge(Rule::NoStrays, false, || stray.clone());
    }
    findings.count(Rule::NoStrays, record.row_count(), record.strays.beyond_examples);

    let figures = Figures::new(&record, intervals, links.into_figures());
    if !options.external_faults {
        summary::judge(record_dir, &scenario, &figures, &mut findings)?;
    }
    Ok(Verdict::new(findings, figures))
}
