//! A scenario folder: who the meters are, what each sends, and which faults strike.

use crate::committee::Committee;
use crate::fault::{Fault, Nodes};
use crate::table::{for_each_row, number, read_text};
use crate::{Links, Options};
use anyhow::{Context, Result, bail, ensure};
use rayon::slice::ParallelSliceMut;
use serde::Deserialize;
use std::{collections::HashMap, path::Path};

pub struct Scenario {
    pub committee: Committee,
    pub interval_ms: f64,
    pub cutoff_ms: f64,
    pub intervals: usize,
    pub coverage_min_percent: u8,
    pub faults: Vec<Fault>,
    /// Whether the faults' times are known well enough to say what a node cannot have done.
    pub faults_are_timed: bool,
    pub links: Links,
    pub roster: Roster,
    /// For each interval, the distinct readings by meter, then value, then the genuine one first.
    pub readings: Vec<Vec<Reading>>,
}

#[derive(Deserialize)]
struct Settings {
    interval_s: f64,
    cutoff_s: f64,
    intervals: u16,
    #[serde(default)]
    coverage_min_percent: u8,
    #[serde(default)]
    fault: Vec<Fault>,
}

impl Scenario {
    pub fn read(dir: &Path, committee: Committee, options: Options) -> Result<Self> {
        let path = dir.join("scenario.toml");
        let settings: Settings =
            toml::from_str(&read_text(&path)?).with_context(|| format!("in {}", path.display()))?;
        ensure!(
            settings.coverage_min_percent <= 100,
            "in {}: coverage_min_percent is over 100",
            path.display()
        );
        for fault in &settings.fault {
            committee.among(fault.nodes).with_context(|| format!("in {}", path.display()))?;
        }
        let roster = Roster::read(&dir.join("meters.csv"))?;
        let intervals = usize::from(settings.intervals);
        Ok(Self {
            committee,
            interval_ms: settings.interval_s * 1000.0,
            cutoff_ms: settings.cutoff_s * 1000.0,
            intervals,
            coverage_min_percent: settings.coverage_min_percent,
            faults: settings.fault,
            faults_are_timed: !options.external_faults,
            links: options.links,
            readings: read_readings(&dir.join("readings.csv"), &roster, committee, intervals)?,
            roster,
        })
    }
}

#[derive(Default)]
pub struct Roster {
    pub districts: Vec<String>,
    /// The meters enrolled in each district.
    pub sizes: Vec<u64>,
    pub district_numbers: HashMap<String, u32>,
    pub meters: HashMap<u64, Meter>,
}

#[derive(Clone, Copy)]
pub struct Meter {
    pub district: u32,
    industrial: bool,
}

impl Roster {
    fn read(path: &Path) -> Result<Self> {
        let mut roster = Self::default();
        for_each_row(path, ["meter", "district", "class"], |[meter, name, class]| {
            let industrial = match class {
                "household" => false,
                "industrial" => true,
                _ => bail!("the class must be `household` or `industrial`, not `{class}`"),
            };
            let district = *roster.district_numbers.entry(name.to_owned()).or_insert_with(|| {
                roster.districts.push(name.to_owned());
                roster.sizes.push(0);
                roster.districts.len() as u32 - 1
            });
            roster.sizes[district as usize] += 1;
            let earlier = roster.meters.insert(number(meter)?, Meter { district, industrial });
            ensure!(earlier.is_none(), "meter {meter} is enrolled twice");
            Ok(())
        })?;
        Ok(roster)
    }
}

impl Meter {
    fn allows(self, wh: i64) -> bool {
        if self.industrial { i32::try_from(wh).is_ok() } else { i16::try_from(wh).is_ok() }
    }
}

/// One distinct reading that is sent. A `conflict` or `amend` row makes two.
#[derive(Clone, Copy)]
pub struct Reading {
    pub meter: u64,
    pub wh: i64,
    pub send_ms: i32,
    pub nature: Nature,
    pub targets: Nodes,
    /// Whether the sender lives on and retries until it has a final answer.
    pub retries: bool,
    /// How often it sets out on the run's path, and to how many nodes it goes straight.
    pub sends: u8,
    pub aimed: u8,
}

#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Nature {
    Valid,
    BadShare,
    OutOfRange,
    Forged,
}

/// A fraction of a millisecond is finer than any record.
fn milliseconds(text: &str) -> Result<i32> {
    let time = text.parse::<f64>().ok().filter(|time| time.abs() <= f64::from(i32::MAX));
    Ok(time.with_context(|| format!("`{text}` is not a time in milliseconds"))? as i32)
}

fn read_readings(
    path: &Path,
    roster: &Roster,
    committee: Committee,
    intervals: usize,
) -> Result<Vec<Vec<Reading>>> {
    let mut readings = vec![Vec::new(); intervals];
    let columns = ["meter", "interval", "wh", "send_ms", "behaviour"];
    for_each_row(path, columns, |[meter, interval, wh, send_ms, behaviour]| {
        let (meter, wh, send_ms) = (number(meter)?, number(wh)?, milliseconds(send_ms)?);
        let enrolled = roster.meters.get(&meter).context("the meter is not in meters.csv")?;
        let list = readings.get_mut(number::<usize>(interval)?).context("there is no such interval")?;
        let signed = |wh| {
            let nature = if enrolled.allows(wh) { Nature::Valid } else { Nature::OutOfRange };
            Reading {
                meter,
                wh,
                send_ms,
                nature,
                targets: committee.all(),
                retries: true,
                sends: 1,
                aimed: 0,
            }
        };
        let first = signed(wh);
        let mut parts = behaviour.splitn(3, ':');
        match (parts.next(), parts.next(), parts.next()) {
            (Some("ok"), None, None) => list.push(first),
            (Some("repeat"), Some(times), None) => {
                list.push(Reading { sends: times.parse().unwrap_or(u8::MAX).saturating_add(1), ..first });
            }
            (Some("partial"), Some(targets), None) => {
                let targets = committee.among(Nodes::parse(targets)?)?;
                list.push(Reading {
                    targets,
                    retries: false,
                    sends: 0,
                    aimed: targets.count() as u8,
                    ..first
                });
            }
            (Some("conflict"), Some(_), Some(other)) => {
                list.extend([Reading { aimed: committee.size as u8, ..first }, signed(number(other)?)]);
            }
            (Some("amend"), Some(after_ms), Some(other)) => {
                let send_ms = send_ms.saturating_add(milliseconds(after_ms)?);
                list.extend([first, Reading { send_ms, ..signed(number(other)?) }]);
            }
            (Some("bad-share"), Some(_), None) => list.push(Reading { nature: Nature::BadShare, ..first }),
            (Some("out-of-range"), None, None) => {
                ensure!(first.nature == Nature::OutOfRange, "{wh} Wh is inside the meter's class");
                list.push(first);
            }
            (Some("forged"), None, None) => {
                list.push(Reading { nature: Nature::Forged, retries: false, ..first });
            }
            _ => bail!("unknown behaviour `{behaviour}`"),
        }
        Ok(())
    })?;
    for list in &mut readings {
        list.par_sort_unstable_by_key(|reading| (reading.meter, reading.wh, reading.nature, reading.send_ms));
        // Signing one value twice gives the same report.
        list.dedup_by_key(|reading| (reading.meter, reading.wh, reading.nature));
    }
    Ok(readings)
}
