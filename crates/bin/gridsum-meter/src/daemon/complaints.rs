//! Logs what a source passed over. A live fault repeats with every telegram, so each kind is logged once a minute.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const PAUSE: Duration = Duration::from_secs(60);
/// A file's bad rows come all at once, and each needs mending. So this many of a kind are named.
const ROWS_MAX: u64 = 20;
const KINDS_MAX: usize = 32;

#[derive(Default)]
pub(crate) struct Complaints {
    kinds: BTreeMap<String, Kind>,
    last: Option<String>,
}

struct Kind {
    since: Instant,
    count: u64,
}

impl Complaints {
    /// Returns the line to log, if any.
    pub fn note(&mut self, reason: String, now: Instant) -> Option<String> {
        self.kinds.retain(|_, kind| now.duration_since(kind.since) < PAUSE);
        let (key, reason) = (kind_of(&reason), self.last.insert(reason));
        if self.kinds.len() >= KINDS_MAX && !self.kinds.contains_key(&key) {
            return None;
        }
        let kind = self.kinds.entry(key).or_insert(Kind { since: now, count: 0 });
        kind.count += 1;
        match (kind.count, reason.starts_with("line ")) {
            (ROWS_MAX, true) => Some(format!("{reason}; more rows like it are skipped without a word")),
            (1, _) | (..ROWS_MAX, true) => Some(reason.clone()),
            _ => None,
        }
    }

    pub fn last(&self) -> Option<&str> {
        self.last.as_deref()
    }
}

/// A complaint without its numbers and its quotations.
fn kind_of(reason: &str) -> String {
    let is_number = |word: &str| word.chars().all(|c| c.is_ascii_hexdigit() || c.is_ascii_punctuation());
    reason.split('"').step_by(2).flat_map(str::split_whitespace).filter(|word| !is_number(word)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many lines come of one complaint a second, for 150 s.
    fn logged(reason: impl Fn(u64) -> String) -> usize {
        let (mut complaints, start) = (Complaints::default(), Instant::now());
        (0..150).filter_map(|s| complaints.note(reason(s), start + Duration::from_secs(s))).count()
    }

    #[test]
    fn each_kind_is_logged_once_a_minute_whatever_its_numbers() {
        let clock = |s| format!("the meter's clock is {s} s from this machine's");
        let checksum = |s| format!("it says \"g{s}\", but gives {:04X}", 0xaaaa + s);
        assert_eq!([logged(clock), logged(checksum)], [3, 3]);
        assert_eq!(logged(|s| if s % 2 == 0 { clock(s) } else { checksum(s) }), 6);
        assert_eq!(logged(|s| format!("line {s}: it is bad")), 60);
    }
}
