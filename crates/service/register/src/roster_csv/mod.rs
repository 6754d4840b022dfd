//! Rosters and changes to them as CSV: `meter,district,class,signing_key,exchange_key`.

mod dates;
mod layout;
mod wanted;

pub(crate) use gridsum_sheet::Status;
pub(crate) use wanted::WantedLine;
pub use wanted::WantedRoster;

use anyhow::{Context, anyhow, ensure};
use gridsum_crypto::Point;
use gridsum_protocol::MeterId;
use gridsum_protocol::label::{LETTERED_FIRST, Label};
use gridsum_protocol::roster::{
    Class, DISTRICT_NAME_MAX, DISTRICTS_MAX, District, Enrolment, Roster, RosterError,
};
use gridsum_sheet::{Row as Record, SheetError, composed, is_no_value};
use layout::{COLUMNS, Layout, Line, open};
use rayon::prelude::*;
use serde::Deserialize;
use serde::de::IntoDeserializer;
use serde::de::value::Error;
use std::collections::HashMap;
use std::fs::File;
use std::io::{ErrorKind, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};

/// Keys are slow to check, so lines are parsed on all cores, this many at a time.
const BATCH_LINES: usize = 50_000;

/// One line. In a change, an empty field keeps what the roster has.
pub struct Row {
    /// The meter.
    pub meter: MeterId,
    /// Its district, if the line gives one.
    pub district: Option<String>,
    class: Option<Class>,
    signing_key: Option<Point>,
    exchange_key: Option<Point>,
}

impl Row {
    /// The meter's district and enrolment, given what they have been so far.
    pub fn resolve<'a>(&'a self, old: Option<(&'a str, &Enrolment)>) -> anyhow::Result<(&'a str, Enrolment)> {
        let missing =
            |column| format!("meter {} is not enrolled yet, so it needs a {column}", Label(self.meter));
        let (district, old) = old.unzip();
        let key = |new: Option<Point>, old, column| new.or(old).with_context(|| missing(column));
        let enrolment = Enrolment {
            meter: self.meter,
            class: self.class.or(old.map(|old| old.class)).with_context(|| missing("class"))?,
            signing_key: key(self.signing_key, old.map(|old| old.signing_key), "signing_key")?,
            exchange_key: key(self.exchange_key, old.map(|old| old.exchange_key), "exchange_key")?,
        };
        Ok((self.district.as_deref().or(district).with_context(|| missing("district"))?, enrolment))
    }

    /// Spells its district with composed accents, so that a name which looks the same is the same. One that `is_known`
    /// as it is written stays so. No other may be a word for no value.
    pub fn settle_district(&mut self, is_known: impl Fn(&str) -> bool) -> anyhow::Result<()> {
        if let Some(name) = self.district.as_mut().filter(|name| !is_known(name)) {
            ensure!(
                !is_no_value(name),
                "the district of meter {} is {name:?}, which stands for no value; fill it in, or write the name out",
                Label(self.meter)
            );
            *name = composed(name).into_owned();
        }
        Ok(())
    }

    fn parse(line: &Line<'_>, checks_keys: bool) -> anyhow::Result<Self> {
        line.record.within(line.layout.width)?;
        let district = |name: &str| {
            ensure!(name.len() <= DISTRICT_NAME_MAX, "a name has at most {DISTRICT_NAME_MAX} bytes");
            Ok(name.to_owned())
        };
        let key = |hex: &str| {
            let key = hex::FromHex::from_hex(hex).map(Point);
            let key = key.map_err(|_| anyhow!("expected 64 hex digits; was the row copied whole?"))?;
            ensure!(!checks_keys || key.is_usable(), "the key is unusable; was the row copied whole?");
            Ok(key)
        };
        let class = |name: &str| {
            let class = Class::deserialize(IntoDeserializer::<Error>::into_deserializer(name.to_lowercase()));
            class.map_err(|_| anyhow!("expected household or industrial, not {name:?}"))
        };
        Ok(Self {
            meter: line.meter()?,
            district: line.cell("district", district)?,
            class: line.cell("class", class)?,
            signing_key: line.cell("signing_key", key)?,
            exchange_key: line.cell("exchange_key", key)?,
        })
    }
}

/// Reads a file in which every row is complete.
pub fn read_roster(path: &Path) -> anyhow::Result<Roster> {
    let read = || {
        let mut by_name = HashMap::<String, Vec<_>>::new();
        read_each_row(path, |mut row| {
            row.settle_district(|_| false)?;
            let (_, enrolment) = row.resolve(None)?;
            by_name.entry(row.district.unwrap_or_default()).or_default().push(enrolment);
            ensure!(by_name.len() <= DISTRICTS_MAX, RosterError::TooLarge);
            Ok(())
        })?;
        ensure!(!by_name.is_empty(), "it names no meter");
        let mut districts =
            Vec::from_iter(by_name.into_iter().map(|(name, meters)| District { name, meters }));
        districts.sort_unstable_by(|a, b| a.name.cmp(&b.name));
        districts.par_iter_mut().for_each(|it| it.meters.sort_unstable_by_key(|row| row.meter));
        anyhow::Ok(Roster::from_districts(districts)?)
    };
    read().with_context(|| format!("cannot use {}", path.display()))
}

/// Reads meters to enrol. A first line that names columns is optional. With one, they may come in any order, only
/// `meter` must, and others are passed over.
pub fn read_rows(path: &Path) -> anyhow::Result<Vec<Row>> {
    let mut rows = Vec::new();
    let read = read_each_row(path, |row| {
        rows.push(row);
        Ok(())
    });
    read.map(|()| rows).with_context(|| format!("cannot use {}", path.display()))
}

fn read_each_row(path: &Path, take: impl FnMut(Row) -> anyhow::Result<()>) -> anyhow::Result<()> {
    let (header, records) = open(File::open(path)?)?;
    let layout = Layout::new(header.as_ref())?;
    let parse = |record: &Record| {
        let line = Line { record, layout: &layout };
        ensure!(
            line.status()? != Status::Removed,
            "line {}: a removed meter cannot be enrolled",
            record.line
        );
        ensure!(
            line.status()? != Status::Planned,
            "line {}: a planned meter would be enrolled at once; `gridsum roster sync` keeps to its date",
            record.line
        );
        Row::parse(&line, true)
    };
    parse_on_all_cores(records, parse, take)
}

/// `take` gets the lines in order, so that the error is always the first line's. The next are read meanwhile.
fn parse_on_all_cores<T: Send>(
    mut records: impl Iterator<Item = Result<Record, SheetError>>,
    parse: impl Fn(&Record) -> anyhow::Result<T> + Sync,
    mut take: impl FnMut(T) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut next_batch = || records.by_ref().take(BATCH_LINES).collect::<Result<Vec<_>, _>>();
    let (mut batch, mut parsed) = (next_batch()?, Vec::new());
    while !batch.is_empty() {
        let next = rayon::in_place_scope(|scope| {
            scope.spawn(|_| batch.par_iter().map(&parse).collect_into_vec(&mut parsed));
            next_batch()
        });
        parsed.drain(..).try_for_each(|line| take(line?))?;
        batch = next?;
    }
    Ok(())
}

/// The ids that may have become this one in a spreadsheet, which keeps 15 digits.
fn unrounded(meter: MeterId) -> Range<MeterId> {
    let step = 10u64.pow(meter.max(1).ilog10().saturating_sub(14));
    if step > 1 && meter < LETTERED_FIRST && meter.is_multiple_of(step) {
        meter - step / 2..meter + step
    } else {
        meter..meter
    }
}

/// A file that only names meters.
#[derive(Default)]
pub struct MeterList {
    path: PathBuf,
    /// Each one's line, and the meter.
    meters: Vec<(u64, MeterId)>,
}

impl MeterList {
    /// Reads the column `meter`, or else the first.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            let (header, records) = open(File::open(path)?)?;
            let column = |name| header.as_ref().map_or(Ok(None), |header| header.column(name));
            let (meter, status) = (column("meter")?, column("status")?);
            // The first column may only number the rows.
            let mut later = header.iter().flat_map(|header| header.cells.iter().skip(1));
            let is_doubtful =
                meter.is_none() && later.any(|heading| heading.to_lowercase().contains("meter"));
            ensure!(!is_doubtful, "it is unclear which column holds the meters; name that one `meter`");
            let width = header.as_ref().map_or(usize::MAX, Record::width);
            let layout = Layout {
                positions: [meter.or(Some(0)), None, None, None, None, None, None],
                width,
                unread_headings: Vec::new(),
                has_header: header.is_some(),
            };
            let parse = |record: Result<Record, _>| {
                let record = &record?;
                record.within(width)?;
                // It may be a whole register, given by mistake.
                let status = status.and_then(|at| record.cells.get(at)).unwrap_or_default();
                ensure!(
                    !status.eq_ignore_ascii_case("installed"),
                    "line {}: its status is installed",
                    record.line
                );
                Ok((record.line, Line { record, layout: &layout }.meter()?))
            };
            records.map(parse).collect::<anyhow::Result<_>>()
        };
        Ok(Self {
            path: path.into(),
            meters: read().with_context(|| format!("cannot use {}", path.display()))?,
        })
    }

    /// The meters, in the file's order.
    pub fn meters(&self) -> impl Iterator<Item = MeterId> {
        self.meters.iter().map(|(_, meter)| *meter)
    }

    /// Names the lines whose meters are unknown, since a slip would leave out the meter that was meant.
    pub fn check(&self, is_known: impl Fn(MeterId) -> bool, otherwise: &str) -> anyhow::Result<()> {
        const NAMED_MAX: usize = 10;
        let unknown = Vec::from_iter(self.meters.iter().filter(|(_, meter)| !is_known(*meter)));
        let name = |&&(line, meter): &&(u64, MeterId)| {
            let hint = if !unrounded(meter).is_empty() { "; has a spreadsheet rounded its id?" } else { "" };
            format!("{}, line {line}: meter {} {otherwise}{hint}", self.path.display(), Label(meter))
        };
        let more = (unknown.len() > NAMED_MAX).then(|| format!("and {} more", unknown.len() - NAMED_MAX));
        let lines = Vec::from_iter(unknown.iter().take(NAMED_MAX).map(name).chain(more));
        ensure!(lines.is_empty(), "{}", lines.join("\n"));
        Ok(())
    }
}

/// Gives each line of a register, its status, and its cell in the column `also`.
///
/// A register's keys are only ever compared with keys that have been checked, so a node spends no time on them.
pub(crate) fn read_register(
    csv: impl Read,
    mut take: impl FnMut(Row, Status, &str) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (header, records) = open(csv)?;
    let layout = Layout::new(header.as_ref())?;
    // It is none of the layout's columns, or a heading such as `DSO` would be taken for a slip.
    let also = header.as_ref().map_or(Ok(None), |header| header.column("also"))?;
    for record in records {
        let line = Line { record: &record?, layout: &layout };
        let also = also.and_then(|at| line.record.cells.get(at)).unwrap_or_default();
        take(Row::parse(&line, false)?, line.status()?, also)?;
    }
    if !layout.has("status") {
        Status::may_be_absent(layout.unread_headings.iter().map(|it| &**it)).map_err(anyhow::Error::msg)?;
    }
    Ok(())
}

/// Prints a roster in the form that [`read_roster`] reads.
pub fn print(districts: impl Iterator<Item = District>) -> anyhow::Result<()> {
    let mut csv = gridsum_sheet::writer(std::io::stdout().lock(), false);
    let write = || {
        csv.write_record(&COLUMNS[..5])?;
        for District { name, meters } in districts {
            for e in meters {
                csv.serialize((Label(e.meter), &name, e.class, e.signing_key, e.exchange_key))?;
            }
        }
        csv::Result::Ok(csv.flush()?)
    };
    match write() {
        // Whoever reads the output, such as `head`, has had enough.
        Err(error) if matches!(error.kind(), csv::ErrorKind::Io(io) if io.kind() == ErrorKind::BrokenPipe) => {
            Ok(())
        }
        written => Ok(written?),
    }
}
