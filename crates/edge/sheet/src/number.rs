//! Numbers, whose decimal mark may be a point or a comma. The other mark may set off thousands.

use crate::{Row, SheetError};

const MARKS: [char; 2] = ['.', ','];

/// The decimal marks that a file's numbers are seen to have.
#[derive(Clone, Copy, Debug, Default)]
pub struct DecimalMarks {
    point: bool,
    comma: bool,
}

impl<'a> FromIterator<&'a str> for DecimalMarks {
    fn from_iter<I: IntoIterator<Item = &'a str>>(cells: I) -> Self {
        let mut seen = Self::default();
        for cell in cells.into_iter().filter(|cell| doubtful_mark(cell).is_none()) {
            let Some((whole, _)) = cell.rsplit_once(MARKS).filter(|(_, rest)| is_digits(rest)) else {
                continue;
            };
            let last = char::from(cell.as_bytes()[whole.len()]);
            // A mark that comes twice sets off thousands.
            match (last == '.') != whole.contains(last) {
                true => seen.point = true,
                false => seen.comma = true,
            }
        }
        seen
    }
}

impl Row {
    /// A cell that should hold a number, with a point for its decimal mark. It goes by this row alone.
    pub fn number(&self, at: usize) -> Result<String, SheetError> {
        self.number_among(at, DecimalMarks::default())
    }

    /// The same, in a file whose numbers have these marks.
    ///
    /// Spreadsheets part cells by commas where the decimal mark is a point, and by semicolons where it is a comma. Tabs
    /// go with either.
    pub fn number_among(&self, at: usize, seen: DecimalMarks) -> Result<String, SheetError> {
        let cell = self.cells.get(at).unwrap_or_default().replace('\u{2212}', "-");
        if let Some(mark) = doubtful_mark(&cell) {
            let is_decimal = match (mark, self.separator) {
                ('.', b';') => false,
                ('.', b'\t') => seen.point && !seen.comma,
                ('.', _) => !seen.comma,
                (_, b';') => !seen.point,
                _ => false,
            };
            if !is_decimal {
                return Err(self.error(format!(
                    "in this file, a number like 1{mark}234 may be in thousands; \
                     write it without that mark, or with a fourth decimal"
                )));
            }
        }
        let has_comma = matches!(self.separator, b';' | b'\t') && parts(&cell, ',').is_some();
        Ok(if has_comma { cell.replace(',', ".") } else { cell })
    }
}

/// The mark of a number that could be read either way.
fn doubtful_mark(cell: &str) -> Option<char> {
    let is_doubtful = |(whole, rest): (&str, &str)| rest.len() == 3 && whole.len() <= 3 && whole != "0";
    MARKS.into_iter().find(|&mark| parts(cell, mark).is_some_and(is_doubtful))
}

/// The digits before and after a number's only mark.
fn parts(cell: &str, mark: char) -> Option<(&str, &str)> {
    let parts = cell.trim_start_matches(['-', '\u{2212}', '+']).split_once(mark);
    parts.filter(|(whole, fraction)| is_digits(whole) && is_digits(fraction))
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
