//! Reading a CSV file in which a bad row costs nothing but itself.

use anyhow::{Context, bail};
use std::fmt;
use std::path::{Path, PathBuf};

/// A row that was left out, and why.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BadRow {
    /// The file.
    pub path: PathBuf,
    /// The line on which the row starts, counted from 1.
    pub line: u64,
    /// What is wrong with it.
    pub why: String,
}

impl fmt::Display for BadRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, line {}: {}", self.path.display(), self.line, self.why)
    }
}

/// Gives `take` each row's line and its values in these columns, and returns the rows that it, or the syntax, refused.
pub(crate) fn read<const N: usize>(
    path: &Path,
    columns: [&str; N],
    mut take: impl FnMut(u64, [&str; N]) -> Result<(), String>,
) -> anyhow::Result<Vec<BadRow>> {
    let unreadable = || format!("cannot read {}", path.display());
    let reader = csv::ReaderBuilder::new().flexible(true).trim(csv::Trim::All).from_path(path);
    let mut reader = reader.with_context(unreadable)?;
    let header = reader.byte_headers().with_context(unreadable)?.clone();
    let positions = columns.map(|name| header.iter().position(|field| field == name.as_bytes()));
    if positions.contains(&None) {
        bail!("{}, line 1: the header must name the columns {}", path.display(), columns.join(","));
    }
    let mut bad = Vec::new();
    for record in reader.byte_records() {
        let record = record.with_context(unreadable)?;
        let line = record.position().map_or(0, csv::Position::line);
        let outcome = match csv::StringRecord::from_byte_record(record) {
            Err(_) => Err("the row is not UTF-8".into()),
            Ok(row) if row.len() != header.len() => {
                Err(format!("the row has {} values, and the header {}", row.len(), header.len()))
            }
            Ok(row) => take(line, positions.map(|at| at.and_then(|at| row.get(at)).unwrap_or_default())),
        };
        bad.extend(outcome.err().map(|why| BadRow { path: path.into(), line, why }));
    }
    Ok(bad)
}

/// Parses one value, or says what its column expects.
pub(crate) fn parse<T: std::str::FromStr>(text: &str, expected: &str) -> Result<T, String> {
    text.parse().map_err(|_| format!("{text:?} is not {expected}"))
}
