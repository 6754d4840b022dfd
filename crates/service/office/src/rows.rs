//! Reading a CSV file in which a bad row costs nothing but itself.

use anyhow::{Context, anyhow};
use gridsum_sheet::{DecimalMarks, Row, Sheet, SheetError, is_no_value};
use std::fmt;
use std::fs::File;
use std::path::{Path, PathBuf};

/// Why a row cannot be undone.
pub(crate) const NOT_RECORDED: &str = "it is not recorded, so nothing was forgotten";

/// A row that was left out, and why.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BadRow {
    /// The file.
    pub path: PathBuf,
    /// The line on which the row starts, counted from 1.
    pub line: u64,
    /// What is wrong with it.
    pub why: String,
    /// Its cells, if it was refused while it was read, and has any.
    pub(crate) cells: Vec<String>,
}

impl BadRow {
    pub(crate) fn new(path: &Path, line: u64, why: String) -> Self {
        Self { path: path.into(), line, why, cells: Vec::new() }
    }
}

impl fmt::Display for BadRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, line {}: {}", self.path.display(), self.line, self.why)
    }
}

/// A column, by its heading. Numbers are given with a decimal point.
#[derive(Clone, Copy)]
pub(crate) enum Column {
    Text(&'static str),
    Number(&'static str),
    /// A number that a row may lack.
    Sparse(&'static str),
    /// One that the file may lack too.
    Optional(&'static str),
}

impl Column {
    fn name(self) -> &'static str {
        let (Self::Text(name) | Self::Number(name) | Self::Sparse(name) | Self::Optional(name)) = self;
        name
    }
}

/// Gives `take` each row's line and its values in these columns, and returns the rows that it, or the syntax, refused.
pub(crate) fn read<const N: usize>(
    path: &Path,
    columns: [Column; N],
    take: impl FnMut(u64, [&str; N]) -> Result<(), String>,
) -> anyhow::Result<Vec<BadRow>> {
    read_lasting(path, columns, None, take)
}

/// The same. With `until`, which says how long a row holds, a time in any other column makes a row bad.
pub(crate) fn read_lasting<const N: usize>(
    path: &Path,
    columns: [Column; N],
    until: Option<&str>,
    mut take: impl FnMut(u64, [&str; N]) -> Result<(), String>,
) -> anyhow::Result<Vec<BadRow>> {
    let unreadable = || format!("cannot read {}", path.display());
    let mut sheet = File::open(path).and_then(Sheet::new).with_context(unreadable)?;
    let unusable = |error| anyhow!("{}, {error}", path.display());
    let (header, []) = sheet.header([]).map_err(unusable)?;
    let needed =
        Vec::from_iter(columns.iter().filter(|it| !matches!(it, Column::Optional(_))).map(|it| it.name()));
    let find = |column: &Column| match header.column(column.name())? {
        None if needed.contains(&column.name()) => Err(header.lacks(column.name(), &needed)),
        at => Ok((*column, at)),
    };
    let columns: Vec<_> = columns.iter().map(find).collect::<Result<_, _>>().map_err(unusable)?;
    let mut all = Vec::new();
    for row in sheet {
        match row {
            Err(SheetError::Io(error)) => return Err(error).with_context(unreadable),
            row => all.push(row),
        }
    }
    let numbers = columns.iter().filter(|it| !matches!(it.0, Column::Text(_))).filter_map(|it| it.1);
    let cells = |at| all.iter().flatten().filter_map(move |row| row.cells.get(at));
    let marks = DecimalMarks::from_iter(numbers.flat_map(cells));
    let read = Vec::from_iter(columns.iter().filter_map(|it| it.1));
    let mut take = |row: Row| {
        until.map(|remedy| row.refuse_unread_time(&header, &read, remedy)).transpose()?;
        let value = |&(column, at): &(Column, Option<usize>)| match (
            column,
            at.filter(|&at| !is_no_value(&row.cells[at])),
        ) {
            (Column::Text(_), Some(at)) => Ok(row.cells[at].into()),
            (_, Some(at)) => row.number_among(at, marks),
            (Column::Sparse(_) | Column::Optional(_), None)
                if at.is_none_or(|at| row.cells[at].is_empty()) =>
            {
                Ok(String::new())
            }
            (_, None) => {
                let (name, cell) = (column.name(), at.map_or("", |at| &row.cells[at]));
                Err(row.error(format!("column `{name}` needs a value, and has {cell:?}")))
            }
        };
        let values: Vec<_> = columns.iter().map(value).collect::<Result<_, _>>()?;
        take(row.line, std::array::from_fn(|at| &*values[at])).map_err(|why| row.error(why))
    };
    let mut bad = Vec::new();
    for row in all {
        let cells = row.iter().flat_map(|row| &row.cells).map(Into::into).collect();
        if let Err(SheetError::Row { line, why }) = row.and_then(|row| take(row.under(&header)?)) {
            bad.push(BadRow { cells, ..BadRow::new(path, line, why) });
        }
    }
    Ok(bad)
}

/// Parses one value, or says what its column expects.
pub(crate) fn parse<T: std::str::FromStr>(text: &str, expected: &str) -> Result<T, String> {
    text.parse().map_err(|_| format!("{text:?} is not {expected}"))
}
