//! A scenario: a folder that says what every meter does and which faults strike.

mod behaviour;
mod fault;
mod script;
mod tables;

pub use behaviour::{Behaviour, digits};
pub use fault::{Fault, FaultKind, Strategy};
pub use script::Script;

use crate::clock::Ms;
use anyhow::{Context, Result, ensure};
use gridsum_protocol::roster::Class;
use gridsum_protocol::{Interval, MeterId, Threshold};
use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;

/// The files of a scenario, in memory.
#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    /// The timetable and the faults.
    pub script: Script,
    /// The districts' names.
    pub districts: Vec<String>,
    /// The meters, each once.
    pub meters: Vec<Meter>,
    /// What they send. A meter may have any number of rows for an interval.
    pub rows: Vec<Row>,
    /// At most one for each district. The other districts have no limit.
    pub links: Vec<DistrictLink>,
}

/// One row of `links.csv`: a link that carries all that a district's meters send and receive, first in, first out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DistrictLink {
    /// A position in [`Scenario::districts`].
    pub district: usize,
    /// Its rate, for both directions together.
    pub kbit_s: f64,
    /// It drops what would wait longer than this.
    pub queue_ms: Ms,
}

impl DistrictLink {
    /// Checks the rate and the queue.
    pub fn new(district: usize, kbit_s: f64, queue_ms: Ms) -> Result<Self> {
        ensure!((0.001..=1e12).contains(&kbit_s), "a link's rate must be 0.001 to 1e12 kbit/s, not {kbit_s}");
        ensure!(queue_ms >= 0, "queue_ms must not be negative");
        Ok(Self { district, kbit_s, queue_ms })
    }

    /// The loopback address from which a gateway hears the meters of the link at this position.
    pub(crate) fn source(number: usize) -> Ipv4Addr {
        Ipv4Addr::from_bits(Ipv4Addr::new(127, 64, 0, 1).to_bits() + number as u32)
    }
}

/// One row of `meters.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Meter {
    /// Its number.
    pub id: MeterId,
    /// A position in [`Scenario::districts`].
    pub district: usize,
    /// What it may report.
    pub class: Class,
}

/// One row of `readings.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    /// A position in [`Scenario::meters`].
    pub meter: usize,
    /// The interval.
    pub interval: Interval,
    /// Net energy, negative for export.
    pub wh: i64,
    /// When the meter first sends, counted from the interval's close.
    pub send_ms: Ms,
    /// How it sends.
    pub behaviour: Behaviour,
}

impl Scenario {
    /// Reads a folder, for a committee of the given size.
    pub fn load(folder: &Path, threshold: Threshold) -> Result<Self> {
        let script = Script::load(&folder.join("scenario.toml"), threshold)?;
        let table = tables::read_meters(&folder.join("meters.csv"))?;
        let rows = tables::read_rows(&folder.join("readings.csv"), &table, script.intervals, threshold)?;
        let links = tables::read_links(&folder.join("links.csv"), &table.districts)?;
        Ok(Self { script, districts: table.districts, meters: table.meters, rows, links })
    }

    /// Reads all but the readings, which nodes are not told.
    pub fn load_without_rows(folder: &Path, threshold: Threshold) -> Result<Self> {
        let script = Script::load(&folder.join("scenario.toml"), threshold)?;
        let table = tables::read_meters(&folder.join("meters.csv"))?;
        let links = tables::read_links(&folder.join("links.csv"), &table.districts)?;
        Ok(Self { script, districts: table.districts, meters: table.meters, rows: Vec::new(), links })
    }

    /// Writes a folder.
    pub fn write(&self, folder: &Path) -> Result<()> {
        let write = || {
            fs::create_dir_all(folder)?;
            fs::write(folder.join("scenario.toml"), self.script.to_toml())?;
            tables::write_meters(&folder.join("meters.csv"), self)?;
            tables::write_links(&folder.join("links.csv"), self)?;
            tables::write_rows(&folder.join("readings.csv"), self)
        };
        write().with_context(|| format!("cannot write the scenario to {}", folder.display()))
    }

    /// The positions of the meters that have no row in an interval.
    pub fn idle(&self, interval: Interval) -> impl Iterator<Item = usize> + use<> {
        let mut is_idle = vec![true; self.meters.len()];
        self.rows.iter().filter(|row| row.interval == interval).for_each(|row| is_idle[row.meter] = false);
        is_idle.into_iter().enumerate().filter_map(|(position, is_idle)| is_idle.then_some(position))
    }

    /// For each district, the position of its link.
    pub(crate) fn link_numbers(&self) -> Vec<Option<usize>> {
        let mut numbers = vec![None; self.districts.len()];
        self.links.iter().enumerate().for_each(|(number, link)| numbers[link.district] = Some(number));
        numbers
    }

    /// The last cutoff or send, counted from time zero.
    pub fn last_work_ms(&self) -> Ms {
        let last_send =
            |row: &Row| self.script.close_ms(row.interval) + row.send_ms + row.behaviour.last_send_ms();
        let last_cutoff = self.script.close_ms(self.script.intervals - 1) + self.script.cutoff_ms;
        self.rows.iter().map(last_send).fold(last_cutoff, Ms::max)
    }

    /// When a run stops waiting: three minutes after the last cutoff, send or change of fault, or 15 with shared links.
    pub fn deadline_ms(&self) -> Ms {
        let patience_ms = if self.links.is_empty() { 180_000 } else { 900_000 };
        self.script.faults.iter().flat_map(Fault::changes).fold(self.last_work_ms(), Ms::max) + patience_ms
    }
}

#[cfg(test)]
mod tests;
