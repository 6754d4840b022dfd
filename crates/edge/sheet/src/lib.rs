//! Reads CSV as people's spreadsheets save it: with a byte order mark, either line ending, rows of empty cells, and
//! headings in capitals. Where the decimal mark is a comma, they put semicolons between cells, and that is read too.

use csv::{ByteRecord, ByteRecordsIntoIter, ReaderBuilder, StringRecord, Terminator, Trim};
use std::io::{self, BufRead, BufReader, Chain, Cursor, Read};

/// The first separator is looked for in so much of the first line.
const SNIFF_BYTES_MAX: u64 = 1024;

/// The rows that are not empty, each as soon as it is whole. They may differ in length.
pub struct Sheet<R> {
    records: ByteRecordsIntoIter<Chain<Cursor<Vec<u8>>, BufReader<R>>>,
    has_semicolons: bool,
}

impl<R: Read> Sheet<R> {
    /// Reads as far as the first line, which shows what separates cells.
    pub fn new(input: R) -> io::Result<Self> {
        let (mut input, mut first) = (BufReader::new(input), Vec::new());
        input.by_ref().take(SNIFF_BYTES_MAX).read_until(b'\n', &mut first)?;
        if first.contains(&0) || first.starts_with(b"PK\x03\x04") {
            return Err(io::Error::other("it is a workbook, or UTF-16; save it as \"CSV UTF-8\""));
        }
        let separator = first.iter().copied().find(|byte| b",;".contains(byte)).unwrap_or(b',');
        let reader = ReaderBuilder::new()
            .delimiter(separator)
            // A row that ended at `\r` would leave the next one its `\n`, and with it the wrong line number.
            .terminator(Terminator::Any(b'\n'))
            .has_headers(false)
            .flexible(true)
            .trim(Trim::All)
            .from_reader(Cursor::new(first).chain(input));
        Ok(Self { records: reader.into_byte_records(), has_semicolons: separator == b';' })
    }

    fn row(&self, record: ByteRecord) -> Result<Row, SheetError> {
        let line = record.position().map_or(0, csv::Position::line);
        let bad = |why| SheetError::Row { line, why };
        let mut cells = StringRecord::from_byte_record(record)
            .map_err(|_| bad("the row is not UTF-8; save the file as \"CSV UTF-8\"".into()))?;
        if self.has_semicolons {
            cells = cells.iter().map(with_decimal_point).collect::<Result<_, _>>().map_err(bad)?;
        }
        Ok(Row { line, cells })
    }
}

impl<R: Read> Iterator for Sheet<R> {
    type Item = Result<Row, SheetError>;

    fn next(&mut self) -> Option<Self::Item> {
        let record = self.records.find(|record| !record.as_ref().is_ok_and(|it| it.as_slice().is_empty()))?;
        Some(record.map_err(|error| SheetError::Io(error.into())).and_then(|record| self.row(record)))
    }
}

/// A cell from between semicolons, where a point may be a decimal mark or may set off thousands.
fn with_decimal_point(cell: &str) -> Result<String, String> {
    let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
    let fraction = |mark| {
        let (whole, fraction) = cell.trim_start_matches(['-', '+']).split_once(mark)?;
        (is_digits(whole) && is_digits(fraction)).then_some(fraction)
    };
    if fraction('.').is_some_and(|fraction| fraction.len() == 3) {
        return Err(format!("between semicolons, {cell:?} may be in thousands; write it without the point"));
    }
    Ok(if fraction(',').is_some() { cell.replace(',', ".") } else { cell.into() })
}

/// One row.
#[derive(Debug, Default)]
pub struct Row {
    /// Where it starts, counted from 1.
    pub line: u64,
    /// Its cells, without the spaces around them.
    pub cells: StringRecord,
}

impl Row {
    /// In a row of headings, the position of the one that [`names`] this column.
    pub fn column(&self, name: &str) -> Option<usize> {
        self.cells.iter().position(|heading| names(heading, name))
    }

    /// Refuses a row that has not a cell for each heading.
    pub fn under(self, header: &Self) -> Result<Self, SheetError> {
        let (values, headings) = (self.cells.len(), header.cells.len());
        if values == headings {
            return Ok(self);
        }
        let why = format!("the row has {values} values, and the header {headings}");
        Err(SheetError::Row { line: self.line, why })
    }
}

/// Whether a heading, such as `Signing key`, stands for a column, such as `signing_key`.
pub fn names(heading: &str, column: &str) -> bool {
    heading.replace(' ', "_").eq_ignore_ascii_case(column)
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

#[cfg(test)]
mod tests {
    use super::*;

    fn read(bytes: &[u8]) -> Vec<String> {
        let show = |row: Row| format!("{}: {}", row.line, Vec::from_iter(&row.cells).join("|"));
        Sheet::new(bytes).unwrap().map(|row| row.map_or_else(|error| error.to_string(), show)).collect()
    }

    #[test]
    fn a_belgian_spreadsheet_reads_as_a_plain_file_does() {
        let plain = read(b"district,kwh\n\"Hill, north\",-81.20\n,\n1.5,7");
        assert_eq!(plain, ["1: district|kwh", "2: Hill, north|-81.20", "4: 1.5|7"]);
        assert_eq!(read(b"\xef\xbb\xbfdistrict;kwh\r\nHill, north;\"-81,20\"\r\n;\r\n1.5;7\r\n\r\n"), plain);
    }

    #[test]
    fn a_number_that_could_be_two_is_refused() {
        assert!(read(b"a;798.113")[0].contains("may be in thousands"));
        assert_eq!(read(b"a,798.113"), ["1: a|798.113"]);
    }

    #[test]
    fn another_encoding_is_met_with_what_to_do() {
        assert_eq!(
            read(b"1,Li\xe8ge\n2,Hill"),
            ["line 1: the row is not UTF-8; save the file as \"CSV UTF-8\"", "2: 2|Hill"]
        );
        for start in [&b"\xff\xfem\0e\0"[..], b"PK\x03\x04\x14"] {
            assert!(Sheet::new(start).err().unwrap().to_string().contains("CSV UTF-8"));
        }
    }

    #[test]
    fn headings_are_found_whatever_their_case() {
        let header = Sheet::new(&b"Meter,Signing key"[..]).unwrap().next().unwrap().unwrap();
        assert_eq!(["signing_key", "meter", "day"].map(|name| header.column(name)), [Some(1), Some(0), None]);
    }
}
