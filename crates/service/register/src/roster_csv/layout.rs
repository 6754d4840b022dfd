//! Which cell of a line holds which column.

use super::Status;
use anyhow::Context;
use gridsum_protocol::MeterId;
use gridsum_protocol::label::Label;
use gridsum_sheet::{Row as Record, Sheet, SheetError};
use std::io::Read;
use std::iter::Peekable;

/// In the order of a file that has no header. A register has a `status`, and only a wanted roster has `from`.
pub(super) const COLUMNS: [&str; 7] =
    ["meter", "district", "class", "signing_key", "exchange_key", "status", "from"];
/// A heading that is so few letters from an absent column's name is taken for a slip.
const SLIPS_MAX: usize = 2;

/// The header, if the file has one, and the lines after it.
pub(super) fn open<R: Read>(csv: R) -> anyhow::Result<(Option<Record>, Peekable<Sheet<R>>)> {
    let mut records = Sheet::new(csv)?.peekable();
    let header = records.next_if(|first| first.as_ref().is_ok_and(is_header)).transpose()?;
    Ok((header, records))
}

/// Every meter's id has a digit. So may a heading, as in `EAN18`, but a line that has a key is no header.
fn is_header(record: &Record) -> bool {
    let (first, cells) = (&record.cells[0], || record.cells.iter());
    let names_meter = cells().any(|heading| gridsum_sheet::names(heading, "meter"));
    let is_key = |cell: &str| cell.len() == 64 && cell.chars().all(|c| c.is_ascii_hexdigit());
    match first.find(|c: char| c.is_ascii_digit()) {
        None => !first.is_empty() || names_meter,
        Some(0) => false,
        Some(_) => names_meter && !cells().any(is_key),
    }
}

pub(super) struct Layout {
    /// Where each of [`COLUMNS`] is.
    pub positions: [Option<usize>; COLUMNS.len()],
    /// How many columns the file has, with those that are not read.
    pub width: usize,
    /// The headings of those.
    pub unread_headings: Vec<String>,
    pub has_header: bool,
}

impl Layout {
    pub fn new(header: Option<&Record>) -> Result<Self, SheetError> {
        Self::of(header, &COLUMNS[..COLUMNS.len() - 1])
    }

    /// The same, with the column `from`.
    pub fn dated(header: Option<&Record>) -> Result<Self, SheetError> {
        Self::of(header, &COLUMNS)
    }

    /// Passes over other columns, unless one may be meant for ours: an absent column is no error, so a slip would be unseen.
    fn of(header: Option<&Record>, columns: &[&'static str]) -> Result<Self, SheetError> {
        let positions = std::array::from_fn(|at| (at < columns.len()).then_some(at));
        let mut layout = Self {
            positions,
            width: columns.len(),
            unread_headings: Vec::new(),
            has_header: header.is_some(),
        };
        let Some(header) = header else { return Ok(layout) };
        layout.width = header.width();
        for (position, name) in layout.positions.iter_mut().zip(columns) {
            *position = header.column(name)?;
        }
        if layout.positions[0].is_none() {
            return Err(header.lacks("meter", &COLUMNS[..5]));
        }
        let absent = Vec::from_iter(columns.iter().copied().filter(|name| layout.position(name).is_none()));
        for heading in layout.unread(header).filter(|heading| !heading.is_empty()) {
            let lowered: String = heading.to_lowercase().chars().take(40).collect();
            let is_meant =
                |name: &&&str| lowered.contains(**name) || strsim::osa_distance(&lowered, name) <= SLIPS_MAX;
            let advice = match absent.iter().find(is_meant) {
                Some(name) => format!("name it `{name}` if that is meant, and otherwise less like it"),
                None if absent.len() + 1 == columns.len() => format!("the columns are {}", columns.join(",")),
                None => continue,
            };
            return Err(header.error(format!("there is no column {lowered:?}; {advice}")));
        }
        layout.unread_headings = layout.unread(header).map(str::to_owned).collect();
        Ok(layout)
    }

    pub fn has(&self, column: &str) -> bool {
        self.position(column).is_some()
    }

    fn position(&self, column: &str) -> Option<usize> {
        COLUMNS.iter().zip(self.positions).find(|(name, _)| **name == column)?.1
    }

    fn unread<'a>(&self, record: &'a Record) -> impl Iterator<Item = &'a str> {
        let is_unread = |(at, _): &(usize, _)| !self.positions.contains(&Some(*at));
        record.cells.iter().enumerate().take(self.width).filter(is_unread).map(|(_, text)| text)
    }
}

pub(super) struct Line<'a> {
    pub record: &'a Record,
    pub layout: &'a Layout,
}

impl Line<'_> {
    /// None if the cell is empty or absent.
    pub fn cell<T>(
        &self,
        column: &str,
        parse: impl Fn(&str) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<T>> {
        let text = self.layout.position(column).and_then(|at| self.record.cells.get(at));
        let text = text.filter(|text| !text.is_empty());
        text.map(|text| parse(text).with_context(|| self.place(column))).transpose()
    }

    /// Each cell that is not read, after its heading.
    pub fn unread(&self) -> impl Iterator<Item = (&str, &str)> {
        self.layout.unread_headings.iter().map(String::as_str).zip(self.layout.unread(self.record))
    }

    /// Whether it reaches to each of the roster's own columns that the file has.
    pub fn has_every_cell(&self) -> bool {
        self.layout.positions[..5].iter().flatten().all(|at| *at < self.record.cells.len())
    }

    /// Whether it reaches to the column `from`, if the file's header has one.
    pub fn reaches_its_date(&self) -> bool {
        !self.layout.has_header || self.layout.position("from").is_none_or(|at| at < self.record.cells.len())
    }

    pub fn meter(&self) -> anyhow::Result<MeterId> {
        let meter = self.cell("meter", |id| Ok(id.parse::<Label>()?.0))?;
        meter.with_context(|| format!("{} is empty", self.place("meter")))
    }

    pub fn status(&self) -> anyhow::Result<Status> {
        let cell = self.layout.position("status").and_then(|at| self.record.cells.get(at));
        Status::of(self.record.line, cell.unwrap_or_default(), self.layout.unread(self.record))
            .map_err(anyhow::Error::msg)
    }

    fn place(&self, column: &str) -> String {
        format!("line {}, column `{column}`", self.record.line)
    }
}
