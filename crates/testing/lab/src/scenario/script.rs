//! `scenario.toml`: the timetable and the faults.

use super::Fault;
use crate::clock::{MS_MAX, Ms, ms_from_seconds, seconds};
use anyhow::{Context, Result, bail, ensure};
use gridsum_protocol::cover::COVERAGE_DEFAULT_PERCENT;
use gridsum_protocol::schedule::Schedule;
use gridsum_protocol::{Interval, Threshold, UnixMs};
use serde::{Deserialize, Serialize};
use std::path::Path;

/// When intervals close and faults strike.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Script {
    /// The time from one close to the next.
    pub interval_ms: Ms,
    /// Readings are on time until this long after the close.
    pub cutoff_ms: Ms,
    /// The timetable's window, by which meters work out their share of a link, if it is not half of the cutoff.
    pub window_ms: Option<Ms>,
    /// How many intervals are played: at least one.
    pub intervals: Interval,
    /// The share of its meters that a district must count to be in any total.
    pub coverage_min_percent: u8,
    /// The intervals from a change's adoption to its effect, if the lab is not to choose.
    pub notice_intervals: Option<Interval>,
    /// They may overlap, and all apply.
    pub faults: Vec<Fault>,
}

impl Script {
    /// Checks a timetable that is given in seconds. The coverage is production's.
    pub fn new(interval_s: f64, cutoff_s: f64, intervals: Interval, faults: Vec<Fault>) -> Result<Self> {
        let interval_ms = ms_from_seconds("interval_s", interval_s)?;
        let cutoff_ms = ms_from_seconds("cutoff_s", cutoff_s)?;
        ensure!(interval_ms > 0, "interval_s must be above 0");
        ensure!(cutoff_ms > 0, "cutoff_s must be above 0");
        let most = (MS_MAX / interval_ms).cast_unsigned().min(100_000);
        ensure!((1..=most).contains(&intervals), "intervals must be 1 to {most}");
        Ok(Self {
            interval_ms,
            cutoff_ms,
            window_ms: None,
            intervals,
            coverage_min_percent: COVERAGE_DEFAULT_PERCENT,
            notice_intervals: None,
            faults,
        })
    }

    /// Reads the file, for a committee of the given size.
    pub fn load(path: &Path, threshold: Threshold) -> Result<Self> {
        let read = || {
            let file: File = toml::from_str(&std::fs::read_to_string(path)?)?;
            for (fault, number) in file.fault.iter().zip(1..) {
                if let Some(node) = fault.nodes.iter().find(|&node| !threshold.has(node)) {
                    bail!("fault {number} names aggregator {node}, but there are {}", threshold.size());
                }
            }
            ensure!(file.coverage_min_percent <= 100, "coverage_min_percent must be at most 100");
            let script = Self::new(file.interval_s, file.cutoff_s, file.intervals, file.fault)?;
            let window_ms = file.window_s.map(|it| ms_from_seconds("window_s", it)).transpose()?;
            ensure!(
                window_ms.is_none_or(|it| (0..script.cutoff_ms).contains(&it)),
                "window_s must end before the cutoff"
            );
            Ok(Self {
                window_ms,
                coverage_min_percent: file.coverage_min_percent,
                notice_intervals: file.notice_intervals,
                ..script
            })
        };
        read().with_context(|| path.display().to_string())
    }

    /// Writes the text of the file.
    pub fn to_toml(&self) -> String {
        let file = File {
            interval_s: seconds(self.interval_ms),
            cutoff_s: seconds(self.cutoff_ms),
            window_s: self.window_ms.map(seconds),
            intervals: self.intervals,
            coverage_min_percent: self.coverage_min_percent,
            notice_intervals: self.notice_intervals,
            fault: self.faults.clone(),
        };
        toml::to_string(&file).expect("the file holds only tables, strings and small numbers")
    }

    /// When an interval closes, counted from time zero.
    pub fn close_ms(&self, interval: Interval) -> Ms {
        interval.cast_signed() * self.interval_ms
    }

    /// The committee's timetable, once time zero is chosen.
    pub fn schedule(&self, zero: UnixMs) -> Schedule {
        let usual = Schedule::new(zero, self.interval_ms.cast_unsigned(), self.cutoff_ms.cast_unsigned());
        Schedule { window_ms: self.window_ms.map_or(usual.window_ms, Ms::cast_unsigned), ..usual }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    interval_s: f64,
    cutoff_s: f64,
    window_s: Option<f64>,
    intervals: Interval,
    #[serde(default)]
    coverage_min_percent: u8,
    notice_intervals: Option<Interval>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    fault: Vec<Fault>,
}
