//! Reads CSV as people's spreadsheets save it, and writes CSV that a spreadsheet will not take for formulas.
//!
//! A file may have a byte order mark, any line endings, rows and columns of empty cells, and headings in capitals.
//! Commas, semicolons or tabs may part its cells.

mod lines;
mod number;
mod row;
mod status;
#[cfg(test)]
mod tests;
mod times;
mod writer;

pub use number::DecimalMarks;
pub use row::{Row, composed, is_no_value, names};
pub use status::Status;
pub use writer::{Guarded, writer};

use csv::{ByteRecord, Reader, ReaderBuilder};
use lines::Lines;
use std::io::{self, BufRead, BufReader, Chain, Cursor, Read};

/// The separator is looked for in so much of the file.
const SNIFF_BYTES_MAX: u64 = 4096;

type Input<R> = Chain<Cursor<Vec<u8>>, BufReader<Lines<R>>>;

/// The rows that are not empty, each as soon as it is whole. They may differ in length.
pub struct Sheet<R> {
    reader: Reader<Input<R>>,
    separator: u8,
    record: ByteRecord,
}

impl<R: Read> Sheet<R> {
    /// Reads as far as the first line that is not blank, which shows what separates cells.
    pub fn new(input: R) -> io::Result<Self> {
        let (mut input, mut start) = (BufReader::new(Lines::new(input)), Vec::new());
        let mut head = input.by_ref().take(SNIFF_BYTES_MAX);
        while without_mark(&start).trim_ascii().is_empty() && head.read_until(b'\n', &mut start)? > 0 {}
        if start.contains(&0) || start.starts_with(b"PK\x03\x04") || start.starts_with(b"\xd0\xcf\x11\xe0") {
            return Err(io::Error::other("it is a workbook, or UTF-16; save it as \"CSV UTF-8\""));
        }
        let separator = if let [b's', b'e', b'p', b'=', separator, b'\n'] = *without_mark(&start) {
            // Excel's own way to name it.
            start = b"\n".into();
            separator
        } else {
            let mut unquoted = start.split(|&byte| byte == b'"').step_by(2).flatten().copied();
            unquoted.find(|byte| b",;\t".contains(byte)).unwrap_or(b',')
        };
        let reader = ReaderBuilder::new()
            .delimiter(separator)
            .has_headers(false)
            .flexible(true)
            .from_reader(Cursor::new(start).chain(input));
        Ok(Self { reader, separator, record: ByteRecord::new() })
    }

    /// Reads the row of headings, and finds these columns in it. It may have others.
    pub fn header<const N: usize>(&mut self, columns: [&str; N]) -> Result<(Row, [usize; N]), SheetError> {
        let header = self.next().transpose()?.unwrap_or(Row { line: 1, ..Row::default() });
        let mut positions = [0; N];
        for (position, name) in positions.iter_mut().zip(columns) {
            *position = header.column(name)?.ok_or_else(|| header.lacks(name, &columns))?;
        }
        Ok((header, positions))
    }

    fn read(&mut self) -> Result<Option<Row>, SheetError> {
        loop {
            if !self.reader.read_byte_record(&mut self.record).map_err(|it| SheetError::Io(it.into()))? {
                return Ok(None);
            }
            let row = self.row();
            if !row.as_ref().is_ok_and(|row| row.cells.as_slice().is_empty()) {
                self.lines().start_row();
                return row.map(Some);
            }
        }
    }

    fn row(&mut self) -> Result<Row, SheetError> {
        // Every line has an end, so only a row that is still within quotes reaches the end of the file.
        let is_unclosed = self.lines().has_ended();
        let count = |text: &[u8], wanted| text.iter().filter(|&&byte| byte == wanted).count();
        let breaks = count(self.record.as_slice(), b'\n');
        let line = self.reader.position().line().saturating_sub(breaks as u64 + u64::from(!is_unclosed));
        // A remark may have several lines. But one that looks like a row was swallowed between two stray quotes.
        let is_like_row = |text: &[u8]| count(text, self.separator) >= self.record.len().max(2) - 1;
        let has_rows = |cell: &[u8]| cell.split(|&byte| byte == b'\n').skip(1).any(is_like_row);
        if is_unclosed || (breaks > 0 && self.record.iter().any(has_rows)) {
            let why =
                format!("line {line}: a quotation mark is not closed, so the rows after it are in one cell");
            return Err(SheetError::Io(io::Error::other(why)));
        }
        let cells = self.record.iter().map(|cell| str::from_utf8(cell).map(bare)).collect();
        match cells {
            Ok(cells) => Ok(Row { line, cells, separator: self.separator }),
            Err(_) => Err(SheetError::Row {
                line,
                why: "the row is not UTF-8; save the file as \"CSV UTF-8\"".into(),
            }),
        }
    }

    fn lines(&mut self) -> &mut Lines<R> {
        self.reader.get_mut().get_mut().1.get_mut()
    }
}

impl<R: Read> Iterator for Sheet<R> {
    type Item = Result<Row, SheetError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read().transpose()
    }
}

fn without_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
}

/// A cell without the blanks around it, the quotes that came after a space, or the guard that [`writer`] gave it.
fn bare(cell: &str) -> &str {
    let text = cell.trim_matches(|c: char| c.is_whitespace() || matches!(c, '\u{200b}' | '\u{feff}'));
    let unquoted = || text.strip_prefix('"')?.strip_suffix('"').filter(|_| !cell.starts_with('"'));
    let text = unquoted().unwrap_or(text);
    text.strip_prefix('\'').filter(|rest| writer::needs_guard(rest.as_bytes())).unwrap_or(text)
}

/// Why there is no row.
#[derive(Debug, thiserror::Error)]
pub enum SheetError {
    /// Nothing more can be read.
    #[error(transparent)]
    Io(io::Error),
    /// This row is unusable, and the next may be read.
    #[error("line {line}: {why}")]
    Row {
        /// Where it starts, counted from 1.
        line: u64,
        /// What is wrong with it.
        why: String,
    },
}
