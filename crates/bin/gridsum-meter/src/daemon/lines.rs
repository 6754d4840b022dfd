//! CSV in which each line is a row by itself, so that a damaged one takes no other with it.

use gridsum_sheet::{Row, Sheet, SheetError};
use std::io::{self, BufReader, Bytes, Read};

/// The most that a line may take, and the header together with the empty lines before it.
const BYTES_MAX: usize = 64 << 10;

/// Ends a line at CR, LF or both, and never waits for a byte after that.
pub(crate) struct Lines<R> {
    input: Bytes<BufReader<R>>,
    last: u8,
    number: u64,
    /// Whether the last line was too long, and its end is still to come.
    is_cut: bool,
    /// The text up to the end of the header, which shows what separates cells.
    head: Vec<u8>,
}

pub(crate) enum Line {
    Blank,
    /// It has separators, and nothing between them.
    EmptyCells,
    Row(Row),
    Damaged(SheetError),
}

impl<R: Read> Lines<R> {
    pub fn new(input: R) -> Self {
        Self { input: BufReader::new(input).bytes(), last: 0, number: 0, is_cut: false, head: Vec::new() }
    }

    /// Does what [`Sheet::header`] does.
    pub fn header<const N: usize>(&mut self, columns: [&str; N]) -> Result<(Row, [usize; N]), SheetError> {
        while self.head.len() < BYTES_MAX && self.sheet(b"")?.next().is_none() {
            let Some(text) = self.text().map_err(SheetError::Io)? else { break };
            self.head.extend(text);
        }
        self.sheet(b"")?.header(columns)
    }

    pub fn next(&mut self) -> io::Result<Option<Line>> {
        let Some(text) = self.text()? else { return Ok(None) };
        let damaged = |why: &str| Line::Damaged(SheetError::Row { line: self.number, why: why.into() });
        Ok(Some(match self.sheet(&text).and_then(|mut sheet| sheet.nth(1).transpose()) {
            _ if self.is_cut => damaged("the row is over 64 KiB long"),
            Ok(None) if text.iter().all(|byte| b" \n".contains(byte)) => Line::Blank,
            Ok(None) => Line::EmptyCells,
            Ok(Some(mut row)) => {
                row.line = self.number;
                Line::Row(row)
            }
            Err(SheetError::Row { why, .. }) => damaged(&why),
            Err(_) => damaged("a quotation mark is not closed on its line"),
        }))
    }

    fn sheet<'a>(&'a self, text: &'a [u8]) -> Result<Sheet<impl Read + 'a>, SheetError> {
        Sheet::new(self.head.as_slice().chain(text)).map_err(SheetError::Io)
    }

    /// The next line, ended by LF.
    fn text(&mut self) -> io::Result<Option<Vec<u8>>> {
        let mut text = Vec::new();
        loop {
            let Some(byte) = self.input.next().transpose()? else {
                if text.is_empty() {
                    return Ok(None);
                }
                break;
            };
            match (std::mem::replace(&mut self.last, byte), byte) {
                (b'\r', b'\n') => {}
                (_, b'\r' | b'\n') if self.is_cut => self.is_cut = false,
                (_, b'\r' | b'\n') => break,
                _ if self.is_cut => {}
                _ if text.len() == BYTES_MAX => {
                    self.is_cut = true;
                    break;
                }
                _ => text.push(byte),
            }
        }
        self.number += 1;
        text.push(b'\n');
        Ok(Some(text))
    }
}
