//! Times in columns that nothing reads. The Python client has the same rule.
//!
//! In a file whose rows hold from some time on, such a column may say when a row begins or ends. To pass over it would
//! give a wrong figure that looks right.

use crate::{Row, SheetError};

/// A heading with one of these words is of times, however those are written.
const TIME_WORDS: [&str; 11] =
    ["from", "to", "until", "till", "since", "start", "begin", "end", "date", "time", "valid"];
/// So is one that ends with one of these, as `EndDate` does.
const TIME_ENDINGS: [&str; 5] = ["date", "time", "until", "from", "validto"];
const MONTHS: [&str; 12] =
    ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];
/// A heading that begins with one of these is for people alone.
const REMARKS: [&str; 3] = ["note", "remark", "comment"];

impl Row {
    /// Refuses a row that has a time in another column than those that are `read`.
    pub fn refuse_unread_time(&self, header: &Self, read: &[usize], remedy: &str) -> Result<(), SheetError> {
        let mut columns = header.cells.iter().zip(&self.cells).enumerate();
        match columns.find(|(at, (heading, cell))| !read.contains(at) && is_time(heading, cell)) {
            None => Ok(()),
            Some((_, (heading, _))) => Err(self.error(format!(
                "column {heading:?} has a time, which is not read. {remedy}. \
                 If it is only a remark, begin its heading with `note`"
            ))),
        }
    }
}

fn is_time(heading: &str, cell: &str) -> bool {
    if !cell.contains(|c: char| c.is_ascii_digit()) {
        return false;
    }
    let heading = heading.to_lowercase();
    let has_time_word = heading.split(|c: char| !c.is_alphanumeric()).any(|word| TIME_WORDS.contains(&word));
    (has_time_word || TIME_ENDINGS.iter().any(|it| heading.ends_with(it)) || is_date(&cell.to_lowercase()))
        && !REMARKS.iter().any(|word| heading.starts_with(word))
}

/// A day as exports write it, and perhaps a time of day. The text is in lower case.
fn is_date(cell: &str) -> bool {
    let numbered = MONTHS.iter().fold(cell.to_owned(), |text, month| {
        text.replace(&format!(" {month} "), "-1-").replace(&format!("-{month}-"), "-1-")
    });
    let (date, time) = numbered.split_once(['t', ' ']).unwrap_or((&numbered, "0"));
    let digits = |part: &str| if part.bytes().all(|it| it.is_ascii_digit()) { part.len() } else { 0 };
    let is_day = match Vec::from_iter(date.split(['-', '.', '/']).map(digits))[..] {
        [4, 1..=2, 1..=2] | [1..=2, 1..=2, 2 | 4] => true,
        [8] => date.starts_with("20") && &date[4..5] < "2" && &date[6..7] < "4",
        _ => false,
    };
    is_day && time.starts_with(|c: char| c.is_ascii_digit())
}
