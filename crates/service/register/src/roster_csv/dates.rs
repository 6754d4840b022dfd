//! Recognises dates as other systems export them. They are only grounds for refusing a file, and never date a line.

use gridsum_protocol::period::Moment;

/// How the months' names begin in English, German and Dutch.
const MONTHS: [&str; 12] = [
    "jan",
    "feb",
    "mar mär mrz maa mrt",
    "apr",
    "may mai mei",
    "jun",
    "jul",
    "aug",
    "sep",
    "oct okt",
    "nov",
    "dec dez",
];

/// Each moment that a cell may stand for.
pub(super) fn readings_of(text: &str) -> Vec<Moment> {
    // The year 9999 stands for no end.
    if text.get(4..5) == Some("-")
        && !text.starts_with("9999")
        && let Ok(moment) = text.parse()
    {
        return vec![moment];
    }
    let text = text.to_lowercase();
    let parts = parts(&text);
    let [a, b, c, ref time @ ..] = parts[..] else { return Vec::new() };
    let mut orders = vec![(c, b, a), (c, a, b)];
    // A short year never comes first with dots, or before a month's name.
    if a.len() == 4 || (is_number(b) && !text.starts_with(&format!("{a}."))) {
        orders.push((a, b, c));
    }
    let moment = |(year, month, day): (&str, &str, &str)| {
        format!("{}-{:02}-{day:0>2}T{}", year_of(year)?, month_of(month)?, time_of(time)).parse().ok()
    };
    orders.into_iter().filter_map(moment).collect()
}

/// The numbers and words from the first that can begin a date, which leaves out a weekday.
fn parts(text: &str) -> Vec<&str> {
    let mut parts = Vec::new();
    for word in text.split(|it: char| !it.is_alphanumeric()) {
        let (digits, rest) = word.split_at(word.find(|it: char| !it.is_ascii_digit()).unwrap_or(word.len()));
        // Only this century's are taken for dates without separators, since serial numbers look alike.
        if parts.is_empty() && [8, 12, 14].contains(&digits.len()) && digits.starts_with("20") {
            parts.push(&digits[..4]);
            parts.extend((4..digits.len()).step_by(2).map(|at| &digits[at..at + 2]));
        } else if !digits.is_empty() {
            parts.push(digits);
        }
        let rest = rest.strip_prefix('t').filter(|it| it.starts_with(char::is_numeric)).unwrap_or(rest);
        if !["", "st", "nd", "rd", "th"].contains(&rest) && (!parts.is_empty() || month_of(rest).is_some()) {
            parts.push(rest);
        }
    }
    parts
}

fn is_number(part: &str) -> bool {
    part.bytes().all(|it| it.is_ascii_digit())
}

/// Short years are read as POSIX reads them.
fn year_of(part: &str) -> Option<u16> {
    match (part.len(), part.parse().ok()?) {
        (2, year @ ..69) => Some(2000 + year),
        (4, year @ ..9999) => Some(year),
        _ => None,
    }
}

fn month_of(part: &str) -> Option<usize> {
    let named = || MONTHS.iter().position(|names| names.split(' ').any(|name| part.starts_with(name)));
    part.parse().ok().or_else(|| Some(named()? + 1))
}

/// A day alone stands for its midnight, and one with a time that cannot be read for its end.
fn time_of(parts: &[&str]) -> String {
    let number = |at: usize| parts.get(at)?.parse::<u8>().ok();
    let (hour, minute) = match number(0).zip(number(1)) {
        _ if parts.is_empty() => (0, 0),
        Some((hour @ ..12, minute @ ..60)) if parts.contains(&"pm") => (hour + 12, minute),
        Some((12, minute @ ..60)) if parts.contains(&"am") => (0, minute),
        Some(time @ (..24, ..60)) => time,
        _ => (23, 59),
    };
    format!("{hour:02}:{minute:02}")
}
