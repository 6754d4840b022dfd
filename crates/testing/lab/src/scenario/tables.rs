//! `meters.csv`, `readings.csv` and `links.csv`.

use super::behaviour::milliseconds;
use super::{Behaviour, DistrictLink, Meter, Row, Scenario};
use anyhow::{Context, Result, bail, ensure};
use foldhash::HashMap;
use gridsum_protocol::roster::{Class, DISTRICT_NAME_MAX, DISTRICTS_MAX};
use gridsum_protocol::{Interval, MeterId, Threshold};
use std::path::Path;
use std::str::FromStr;

const METERS: [&str; 3] = ["meter", "district", "class"];
const READINGS: [&str; 5] = ["meter", "interval", "wh", "send_ms", "behaviour"];
const LINKS: [&str; 3] = ["district", "kbit_s", "queue_ms"];

/// `meters.csv`.
pub(super) struct MeterTable {
    pub districts: Vec<String>,
    pub meters: Vec<Meter>,
    positions: HashMap<MeterId, usize>,
}

pub(super) fn read_meters(path: &Path) -> Result<MeterTable> {
    let (mut names, mut meters) = (Vec::new(), Vec::new());
    let (mut districts, mut positions) = (HashMap::default(), HashMap::default());
    read_table(path, METERS, |[meter, name, class]| {
        let id = number("meter", meter)?;
        ensure!(positions.insert(id, meters.len()).is_none(), "meter {id} is listed twice");
        let class = match class.trim() {
            "household" => Class::Household,
            "industrial" => Class::Industrial,
            other => bail!("class {other:?} is neither household nor industrial"),
        };
        if !districts.contains_key(name) {
            let fits = (1..=DISTRICT_NAME_MAX).contains(&name.len());
            ensure!(fits, "a district's name must be 1 to {DISTRICT_NAME_MAX} bytes long");
            ensure!(names.len() < DISTRICTS_MAX, "there may be at most {DISTRICTS_MAX} districts");
            districts.insert(name.to_owned(), names.len());
            names.push(name.to_owned());
        }
        meters.push(Meter { id, district: districts[name], class });
        Ok(())
    })?;
    Ok(MeterTable { districts: names, meters, positions })
}

pub(super) fn read_rows(
    path: &Path,
    MeterTable { meters, positions, .. }: &MeterTable,
    intervals: Interval,
    threshold: Threshold,
) -> Result<Vec<Row>> {
    let mut rows = Vec::<Row>::with_capacity(meters.len());
    read_table(path, READINGS, |[meter, interval, wh, send_ms, behaviour]| {
        let id = number("meter", meter)?;
        // Rows mostly come in the meters' order, and among millions a look-up costs more than the rest of the line.
        let next = rows.last().map(|last| last.meter + 1);
        let position = next.filter(|&next| meters.get(next).is_some_and(|meter| meter.id == id));
        let position = position.or_else(|| positions.get(&id).copied());
        let row = Row {
            meter: position.with_context(|| format!("meter {id} is not in meters.csv"))?,
            interval: number("interval", interval)?,
            wh: number("wh", wh)?,
            send_ms: milliseconds(send_ms.trim()).context("send_ms")?,
            behaviour: behaviour.trim().parse().with_context(|| format!("behaviour {behaviour:?}"))?,
        };
        ensure!(row.interval < intervals, "interval {interval} is not played: intervals = {intervals}");
        if let Some(node) = row.behaviour.named().iter().find(|&node| !threshold.has(node)) {
            bail!("{behaviour} names aggregator {node}, but there are {}", threshold.size());
        }
        check_range(&row, meters[row.meter].class)?;
        rows.push(row);
        Ok(())
    })?;
    Ok(rows)
}

pub(super) fn read_links(path: &Path, districts: &[String]) -> Result<Vec<DistrictLink>> {
    let mut links = Vec::new();
    if !path.exists() {
        return Ok(links);
    }
    let mut unlinked: HashMap<_, _> = districts.iter().map(String::as_str).zip((0..).map(Some)).collect();
    read_table(path, LINKS, |[name, kbit_s, queue_ms]| {
        let district =
            unlinked.get_mut(name).with_context(|| format!("district {name:?} is not in meters.csv"))?;
        let district = district.take().with_context(|| format!("district {name:?} is listed twice"))?;
        let rate =
            kbit_s.trim().parse().ok().with_context(|| format!("kbit_s {kbit_s:?} is not a number"))?;
        links.push(DistrictLink::new(district, rate, milliseconds(queue_ms.trim()).context("queue_ms")?)?);
        Ok(())
    })?;
    Ok(links)
}

fn check_range(row: &Row, class: Class) -> Result<()> {
    let range = class.range();
    let outside = [row.wh].into_iter().chain(row.behaviour.second_wh()).find(|wh| !range.contains(wh));
    match (row.behaviour, outside) {
        (Behaviour::OutOfRange, None) => bail!("{} Wh is inside the meter's class, not out of range", row.wh),
        (Behaviour::OutOfRange | Behaviour::Forged | Behaviour::BadShare(_), _) | (_, None) => Ok(()),
        (_, Some(wh)) => bail!(
            "{wh} Wh is outside the meter's class ({} to {}); change the class, or mark it out-of-range",
            range.start(),
            range.end()
        ),
    }
}

/// Hands `each` the named columns of every row, and puts the place in front of any error.
fn read_table<const N: usize>(
    path: &Path,
    columns: [&str; N],
    mut each: impl FnMut([&str; N]) -> Result<()>,
) -> Result<()> {
    let place = |line: u64| format!("{}, line {line}", path.display());
    let mut reader = csv::ReaderBuilder::new()
        .flexible(true)
        .from_path(path)
        .with_context(|| format!("cannot read {}", path.display()))?;
    let header = reader.headers().with_context(|| place(1))?.clone();
    let mut positions = [0; N];
    for (position, column) in positions.iter_mut().zip(columns) {
        *position = header.iter().position(|name| name.trim() == column).with_context(|| {
            format!("{}: no column {column:?}; the header must be {}", place(1), columns.join(","))
        })?;
    }
    let mut record = csv::StringRecord::new();
    while reader.read_record(&mut record).with_context(|| path.display().to_string())? {
        let place = || place(record.position().map_or(0, csv::Position::line));
        ensure!(record.len() == header.len(), "{}: {} fields, not {}", place(), record.len(), header.len());
        each(positions.map(|position| &record[position])).with_context(place)?;
    }
    Ok(())
}

fn number<T: FromStr>(column: &str, text: &str) -> Result<T> {
    let number = text.trim().parse().ok();
    number.with_context(|| format!("{column} {text:?} is not a whole number that fits the column"))
}

pub(super) fn write_meters(path: &Path, scenario: &Scenario) -> Result<()> {
    let mut writer = csv::Writer::from_path(path)?;
    writer.write_record(METERS)?;
    for meter in &scenario.meters {
        writer.serialize((meter.id, &scenario.districts[meter.district], meter.class))?;
    }
    Ok(writer.flush()?)
}

/// Without links there is no file, not even an earlier scenario's.
pub(super) fn write_links(path: &Path, scenario: &Scenario) -> Result<()> {
    if scenario.links.is_empty() {
        return if path.exists() { Ok(std::fs::remove_file(path)?) } else { Ok(()) };
    }
    let mut writer = csv::Writer::from_path(path)?;
    writer.write_record(LINKS)?;
    for link in &scenario.links {
        writer.serialize((&scenario.districts[link.district], link.kbit_s.to_string(), link.queue_ms))?;
    }
    Ok(writer.flush()?)
}

pub(super) fn write_rows(path: &Path, scenario: &Scenario) -> Result<()> {
    let mut writer = csv::Writer::from_path(path)?;
    writer.write_record(READINGS)?;
    for row in &scenario.rows {
        let meter = scenario.meters[row.meter].id;
        writer.serialize((meter, row.interval, row.wh, row.send_ms, row.behaviour.to_string()))?;
    }
    Ok(writer.flush()?)
}
