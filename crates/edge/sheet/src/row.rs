//! A row, and what its cells mean.

use crate::SheetError;
use csv::StringRecord;
use std::borrow::Cow;
use unicode_normalization::{UnicodeNormalization, is_nfc};

/// What databases, spreadsheets, R and Python write for no value.
const NO_VALUES: &[&str] = &[
    "null",
    "(null)",
    "<null>",
    "[null]",
    "\\N",
    "na",
    "<na>",
    "n/a",
    "n.a.",
    "#n/a",
    "#nv",
    "nan",
    "none",
    "nil",
    "undefined",
    "-",
    "--",
    "?",
    "#null!",
    "#ref!",
    "#value!",
    "#name?",
    "#div/0!",
    "#num!",
];

/// One row.
#[derive(Debug, Default)]
pub struct Row {
    /// Where it starts, counted from 1.
    pub line: u64,
    /// Its cells, without the spaces around them.
    pub cells: StringRecord,
    pub(crate) separator: u8,
}

impl Row {
    /// In a row of headings, the position of the one that [`names`] this column. Two are an error.
    pub fn column(&self, name: &str) -> Result<Option<usize>, SheetError> {
        let mut found = (0..self.cells.len()).filter(|&at| names(&self.cells[at], name));
        match (found.next(), found.next()) {
            (position, None) => Ok(position),
            _ => Err(self.error(format!("column `{name}` is there twice"))),
        }
    }

    /// The error for a row of headings that has no such column. It quotes no cell, since the row may be one of readings.
    pub fn lacks(&self, name: &str, columns: &[&str]) -> SheetError {
        let cause = match self.width() {
            0 => "the file is empty".into(),
            1 if columns.len() > 1 => {
                "this line has one cell; delete any title above the header, and put commas, semicolons or tabs between cells".into()
            }
            _ => format!("column `{name}` is missing; the header must be the first row"),
        };
        self.error(format!("the header must name the columns {}, but {cause}", columns.join(",")))
    }

    /// Refuses a row that has not a cell for each heading, or has a value beyond them.
    pub fn under(self, header: &Self) -> Result<Self, SheetError> {
        let (values, headings) = (self.cells.len(), header.width());
        if values < headings {
            return Err(self.error(format!("the row has {values} values, and the header {headings}")));
        }
        self.within(headings).map(|()| self)
    }

    /// Refuses a row that has a value beyond so many columns. Its cells may have been shifted.
    pub fn within(&self, columns: usize) -> Result<(), SheetError> {
        match self.width() {
            values if values <= columns => Ok(()),
            values => Err(self.error(format!(
                "the row has {values} values, and the header {columns}; give each column a heading, \
                 and put quotation marks around a value that holds a separator"
            ))),
        }
    }

    /// How many cells it has, without the empty ones at its end.
    pub fn width(&self) -> usize {
        (0..self.cells.len()).rfind(|&at| !self.cells[at].is_empty()).map_or(0, |last| last + 1)
    }

    /// Says what is wrong with this row.
    pub fn error(&self, why: impl Into<String>) -> SheetError {
        SheetError::Row { line: self.line, why: why.into() }
    }
}

/// Whether a heading, such as `Signing key` or `signingKey`, stands for a column, such as `signing_key`.
pub fn names(heading: &str, column: &str) -> bool {
    fn letters(text: &str) -> impl Iterator<Item = char> {
        text.chars().filter(|c| c.is_alphanumeric()).map(|c| c.to_ascii_lowercase())
    }
    letters(heading).eq(letters(column))
}

/// A name with each accent joined to its letter (NFC), as keyboards type it. Some systems save them apart.
pub fn composed(name: &str) -> Cow<'_, str> {
    if is_nfc(name) { name.into() } else { name.nfc().collect() }
}

/// Whether a cell is empty, or has a word that stands for that, such as `NULL` or `#N/A`.
pub fn is_no_value(cell: &str) -> bool {
    cell.is_empty() || NO_VALUES.iter().any(|word| word.eq_ignore_ascii_case(cell))
}
