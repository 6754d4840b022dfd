//! A week of net energy for each home: measured, or made up.

use super::story::{DISTRICTS, HOUR_MS, HOURS};
use crate::demo::reading;
use anyhow::{Context, Result, ensure};
use gridsum_protocol::MeterId;
use gridsum_protocol::roster::Class;
use std::path::Path;

const HOMES: usize = DISTRICTS[0].1 + DISTRICTS[1].1;
const QUARTERS: usize = HOURS as usize * 4;
const SWISS: &str = "swiss-15min-2018-w47.csv";
const SOLAR: &str = "ausgrid-solar-30min-2011.csv";
/// A Monday in the Australian spring.
const SOLAR_FROM: &str = "2011-10-17";

/// Each meter with its Wh in each interval. The first has solar panels.
pub(super) struct Loads(pub Vec<(MeterId, Vec<i64>)>);

impl Loads {
    /// From a folder with the two files of measurements, or without one from the demo's formula.
    pub fn new(households: Option<&Path>, interval_ms: u64) -> Result<Self> {
        let quarters = households.map_or_else(|| Ok(generated()), measured)?;
        let length = (interval_ms * 4 / HOUR_MS) as usize;
        let gather = |(meter, wh): (_, Vec<i64>)| {
            (meter, Vec::from_iter(wh.chunks(length).map(|quarters| quarters.iter().sum::<i64>())))
        };
        let fits = |(_, wh): &(_, Vec<i64>)| wh.iter().all(|wh| Class::Household.range().contains(wh));
        let homes = Vec::from_iter(quarters.into_iter().map(gather).filter(fits).take(HOMES));
        ensure!(homes.len() == HOMES, "a week takes {HOMES} homes, and there are {}", homes.len());
        Ok(Self(homes))
    }
}

fn generated() -> Vec<(MeterId, Vec<i64>)> {
    let home = |position: u64| {
        // One in ten heats with electricity.
        let (meter, factor) = (1001 + position, if position % 10 == 9 { 4 } else { 1 });
        let wh = |hour| factor * reading(meter, Class::Household, f64::from(position == 0), hour);
        (meter, (0..HOURS).flat_map(|hour| split::<4>(wh(hour))).collect())
    };
    (0..HOMES as u64).map(home).collect()
}

/// The Swiss week is an hour shorter than ours, so its first hour is played again at the end.
fn measured(folder: &Path) -> Result<Vec<(MeterId, Vec<i64>)>> {
    let (solar, swiss) = (folder.join(SOLAR), folder.join(SWISS));
    let mut homes = vec![read_solar(&solar).with_context(|| solar.display().to_string())?];
    homes.extend(read_columns(&swiss).with_context(|| swiss.display().to_string())?);
    Ok(homes.into_iter().map(|(id, wh)| (id, wh.into_iter().cycle().take(QUARTERS).collect())).collect())
}

fn read_solar(path: &Path) -> Result<(MeterId, Vec<i64>)> {
    let rows: Vec<(MeterId, String, i64)> =
        csv::Reader::from_path(path)?.deserialize().collect::<Result<_, _>>()?;
    let week = Vec::from_iter(rows.iter().filter(|(_, start, _)| start.as_str() >= SOLAR_FROM));
    let (meter, ..) = week.first().with_context(|| format!("it ends before {SOLAR_FROM}"))?;
    Ok((*meter, week.iter().flat_map(|(.., wh)| split::<2>(*wh)).collect()))
}

fn read_columns(path: &Path) -> Result<Vec<(MeterId, Vec<i64>)>> {
    let mut reader = csv::Reader::from_path(path)?;
    let meters = reader.headers()?.iter().skip(1).map(|name| Ok((name.parse()?, Vec::new())));
    let mut homes = meters.collect::<Result<Vec<_>>>()?;
    let rows: Vec<(String, Vec<i64>)> = reader.deserialize().collect::<Result<_, _>>()?;
    ensure!(!rows.is_empty(), "it has no readings");
    rows.into_iter().for_each(|(_, row)| homes.iter_mut().zip(row).for_each(|((_, all), wh)| all.push(wh)));
    Ok(homes)
}

/// Parts that add up to the whole.
fn split<const N: usize>(wh: i64) -> [i64; N] {
    std::array::from_fn(|part| (wh + part as i64).div_euclid(N as i64))
}
