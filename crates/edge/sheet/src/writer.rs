//! CSV whose text stays text in a spreadsheet.
//!
//! A spreadsheet runs a cell that starts with `=`, `+`, `-` or `@`, and a district's name comes from someone else. So
//! such a cell gets an apostrophe before it, unless it is a negative number. [`crate::Sheet`] takes that off again.

use std::io::{self, Write};

/// Writes CSV, with a header from the first row's fields if asked.
pub fn writer<W: Write>(out: W, has_header: bool) -> csv::Writer<Guarded<W>> {
    let guarded = Guarded { out, text: Vec::new(), cell_start: 0, is_quoted: false };
    csv::WriterBuilder::new().has_headers(has_header).from_writer(guarded)
}

/// Passes on each cell once it is whole. It guards the bytes, so that no field of any row can be forgotten.
pub struct Guarded<W> {
    out: W,
    text: Vec<u8>,
    cell_start: usize,
    is_quoted: bool,
}

impl<W> Guarded<W> {
    /// What it has written to.
    pub fn into_inner(self) -> W {
        self.out
    }
}

impl<W: Write> Write for Guarded<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        for &byte in bytes {
            self.is_quoted ^= byte == b'"';
            if matches!(byte, b',' | b'\n') && !self.is_quoted {
                let start = self.cell_start + usize::from(self.text.get(self.cell_start) == Some(&b'"'));
                if needs_guard(&self.text[start..]) {
                    self.text.insert(start, b'\'');
                }
                self.cell_start = self.text.len() + 1;
            }
            self.text.push(byte);
        }
        self.out.write_all(self.text.drain(..std::mem::take(&mut self.cell_start)).as_slice())?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

/// Text that starts with an apostrophe before such a sign needs one too, or it would lose its own when it is read.
pub(crate) fn needs_guard(cell: &[u8]) -> bool {
    let is_number = |text| str::from_utf8(text).is_ok_and(|text| text.parse().is_ok_and(f64::is_finite));
    match cell.iter().find(|byte| !byte.is_ascii_whitespace() && **byte != b'\'') {
        Some(b'-') => !is_number(cell),
        sign => matches!(sign, Some(b'=' | b'+' | b'@')),
    }
}
