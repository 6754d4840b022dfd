//! Rosters and changes to them as CSV: `meter,district,class,signing_key,exchange_key`.

use anyhow::{Context, ensure};
use gridsum_crypto::Point;
use gridsum_protocol::MeterId;
use gridsum_protocol::roster::{Class, DISTRICT_NAME_MAX, District, Enrolment, Roster};
use rayon::prelude::*;
use std::io::ErrorKind;
use std::path::Path;

const COLUMNS: [&str; 5] = ["meter", "district", "class", "signing_key", "exchange_key"];

/// One line. In a change, an empty field keeps what the roster has.
#[derive(serde::Deserialize)]
pub struct Row {
    pub meter: MeterId,
    #[serde(default)]
    district: Option<String>,
    #[serde(default)]
    class: Option<Class>,
    #[serde(default)]
    signing_key: Option<Point>,
    #[serde(default)]
    exchange_key: Option<Point>,
}

impl Row {
    /// The meter's district and enrolment, given what they have been so far.
    pub fn resolve<'a>(&'a self, old: Option<(&'a str, &Enrolment)>) -> anyhow::Result<(&'a str, Enrolment)> {
        let missing = |column| format!("meter {} is not enrolled yet, so it needs a {column}", self.meter);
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

    pub fn has_district_and_keys(&self) -> bool {
        self.district.is_some() && self.signing_key.is_some() && self.exchange_key.is_some()
    }

    fn check(&self) -> anyhow::Result<()> {
        let (meter, mut keys) = (self.meter, self.signing_key.iter().chain(&self.exchange_key));
        ensure!(keys.all(Point::is_usable), "a key of meter {meter} is unusable; was the row copied whole?");
        let name = self.district.as_deref().unwrap_or_default();
        ensure!(
            name.len() <= DISTRICT_NAME_MAX,
            "meter {meter}'s district is over {DISTRICT_NAME_MAX} bytes"
        );
        Ok(())
    }
}

/// Reads a file in which every row is complete.
pub fn read_roster(path: &Path) -> anyhow::Result<Roster> {
    let rows = read_rows(path)?;
    let roster = || {
        let meters: Vec<_> = rows.iter().map(|row| row.resolve(None)).collect::<anyhow::Result<_>>()?;
        anyhow::Ok(Roster::new(meters)?)
    };
    roster().with_context(|| format!("cannot use {}", path.display()))
}

/// A first line that names columns is optional. With one, any but `meter` may be left out.
pub fn read_rows(path: &Path) -> anyhow::Result<Vec<Row>> {
    let read = || {
        let mut format = csv::ReaderBuilder::new();
        let mut csv = format.has_headers(false).flexible(true).trim(csv::Trim::All).from_path(path)?;
        let (mut header, mut rows) = (None, Vec::new());
        for record in csv.records() {
            let record = record?;
            if rows.is_empty() && record.get(0) == Some("meter") {
                ensure!(
                    record.iter().all(|name| COLUMNS.contains(&name)),
                    "the columns are {}",
                    COLUMNS.join(",")
                );
                header = Some(record);
            } else {
                rows.push(record.deserialize::<Row>(header.as_ref())?);
            }
        }
        rows.par_iter().try_for_each(Row::check)?;
        Ok(rows)
    };
    read().with_context(|| format!("cannot use {}", path.display()))
}

/// Prints a roster in the form that [`read_roster`] reads.
pub fn print(roster: &Roster) -> anyhow::Result<()> {
    let mut csv = csv::Writer::from_writer(std::io::stdout().lock());
    let mut write = || {
        csv.write_record(COLUMNS)?;
        for (district, e) in roster.districts().iter().flat_map(District::enrolments) {
            csv.serialize((e.meter, district, e.class, e.signing_key, e.exchange_key))?;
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
