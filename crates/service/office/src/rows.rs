//! Reading a CSV file in which a bad row costs nothing but itself.

use anyhow::{Context, anyhow};
use gridsum_sheet::{Row, Sheet, SheetError};
use std::fmt;
use std::fs::File;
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
///
/// A column whose name ends in `wh` holds numbers, which are given with a decimal point.
pub(crate) fn read<const N: usize>(
    path: &Path,
    columns: [&str; N],
    mut take: impl FnMut(u64, [&str; N]) -> Result<(), String>,
) -> anyhow::Result<Vec<BadRow>> {
    let unreadable = || format!("cannot read {}", path.display());
    let mut sheet = File::open(path).and_then(Sheet::new).with_context(unreadable)?;
    let (header, positions) =
        sheet.header(columns).map_err(|error| anyhow!("{}, {error}", path.display()))?;
    let mut bad = Vec::new();
    let mut take = |row: Row| {
        let value = |(name, at): (&str, usize)| {
            if name.ends_with("wh") { row.number(at) } else { Ok(row.cells[at].into()) }
        };
        let values: Vec<_> = columns.into_iter().zip(positions).map(value).collect::<Result<_, _>>()?;
        take(row.line, std::array::from_fn(|at| &*values[at])).map_err(|why| row.error(why))
    };
    for row in sheet {
        match row.and_then(|row| take(row.under(&header)?)) {
            Ok(()) => {}
            Err(SheetError::Row { line, why }) => bad.push(BadRow { path: path.into(), line, why }),
            Err(SheetError::Io(error)) => return Err(error).with_context(unreadable),
        }
    }
    Ok(bad)
}

/// Parses one value, or says what its column expects.
pub(crate) fn parse<T: std::str::FromStr>(text: &str, expected: &str) -> Result<T, String> {
    text.parse().map_err(|_| format!("{text:?} is not {expected}"))
}
